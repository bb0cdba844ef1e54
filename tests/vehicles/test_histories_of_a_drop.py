"""Every short history of a drop is held against a physical model, which knows where the parcel is.

The model's vehicle reports each event. It may finish a drop of nothing, or one in which its parcel sticks,
but it knows when a parcel that it has let go of falls short. A person takes a parcel only off a vehicle that
is held, has yet to begin, or has long ended its drop.
"""

import json
from typing import NamedTuple

import pytest

from skerry.runtime.config_files import Vda5050
from skerry.runtime.drivers.vda5050.chart import Chart
from skerry.runtime.drivers.vda5050.ids import Ids, Kind
from skerry.runtime.drivers.vda5050.lifts import Lifts, Verdict
from skerry.runtime.drivers.vda5050.polling import Polling
from skerry.runtime.drivers.vda5050.positions import Positions
from skerry.runtime.drivers.vda5050.state import read_state
from skerry.transfer.deck import Deck
from tests.runtime.test_vda5050 import DROP, FLOOR, IDLE
from tests.runtime.transfer_site import Memory

LONGEST = 6
ENDED = ("FINISHED", "FAILED", "forgotten")


class World(NamedTuple):
    status: str = "unread"
    parcel: str = "aboard"
    is_shown: bool = True  # by the sensor, which may show a delivery one event late
    is_held: bool = False
    has_waited: bool = False
    has_just_finished: bool = False


def events(world, *, says_finished):
    """Each event that can come next, with the world after it."""
    world = world._replace(is_shown=world.parcel == "aboard")
    status, is_aboard, runs = world.status, world.parcel == "aboard", not world.is_held
    gone = world._replace(is_shown=False)
    if runs and status in ("unread", "WAITING"):
        yield "reads on", world._replace(status="RUNNING" if status == "WAITING" else "WAITING")
    if runs and status == "RUNNING" and is_aboard:
        yield "delivers", gone._replace(parcel="chute")
        yield "delivers unseen", world._replace(parcel="chute")
        yield "falls short", gone._replace(parcel="floor, as it knows")
    if runs and status == "RUNNING" and world.parcel != "floor, as it knows":
        yield "finishes", world._replace(status="FINISHED" if says_finished else "unlisted")
        if is_aboard:
            end = world._replace(status="FINISHED" if says_finished else "unlisted", parcel="chute")
            yield "delivers and finishes", end
    if status in ("WAITING", "RUNNING"):
        yield "fails", world._replace(status="FAILED")
        yield "asks for a retry", world._replace(status="RETRIABLE")
    if runs and status == "RETRIABLE":
        yield "is retried", world._replace(status="RUNNING", parcel=world.parcel.split(",")[0])
    if status != "forgotten":
        yield "restarts", world._replace(status="forgotten")
    yield "is held" if runs else "is released", world._replace(is_held=runs)
    has_ended = status in ("FINISHED", "unlisted")
    if has_ended and not world.has_waited:
        yield "waits", world._replace(has_waited=True)
    is_within_reach = world.has_waited if has_ended else world.is_held or status != "RUNNING"
    if is_aboard and is_within_reach and not world.has_just_finished:
        yield "is taken off", gone._replace(parcel="hands")


def histories(world, length, **traits):
    yield ()
    for name, after in events(world, **traits) if length else ():
        if name == "finishes" and after.parcel == "aboard":  # a hand is slower than a sensor
            after = after._replace(has_just_finished=True)
        if name == "waits":
            after = after._replace(has_just_finished=False)
        yield from (((name, after), *rest) for rest in histories(after, length - 1, **traits))


class Driver:
    """`Lifts` as the pilot uses it, over a link on which every state is new."""

    CONFIG = Vda5050(broker="b:1", manufacturer="m", serial_number="s", map_id="hall")
    IDS = Ids([DROP.id])
    CHART = Chart(FLOOR, CONFIG, IDS, Memory())
    EARLIER, ORDER = IDS.new(Kind.DRIVE, "7", 0), IDS.new(Kind.DROP, DROP.id)

    def __init__(self, omits_loads):
        self.now, self.header_id, self.omits_loads, self.has_restarted = 0.0, 0, omits_loads, False
        self.polling, self.answer = Polling(None), None
        self.lifts = Lifts(Memory(), Deck(), self.polling, self.CHART, has_sensor=True, positions=0)
        self.hear(World())
        self.lifts.on_ordered(DROP, self.ORDER, self.hear(World(), after_s=5), self.now)

    def hear(self, world, after_s=0.2):
        self.now += after_s
        is_restart = world.status == "forgotten" and not self.has_restarted
        self.has_restarted |= is_restart
        self.header_id = 0 if is_restart else self.header_id + 1
        vars(self.polling).update(
            dict.fromkeys(("made_at", "heard_at", "read_up_to", "echoed_up_to"), self.now)
        )
        said = IDLE | {
            "headerId": self.header_id,
            "orderId": {"unread": self.EARLIER, "forgotten": ""}.get(world.status, self.ORDER),
            "actionStates": [{"actionId": self.ORDER, "actionStatus": world.status}] * world.status.isupper(),
            "paused": world.is_held,
            "loads": [{}] if world.is_shown else None if self.omits_loads else [],
        }
        state = read_state(json.dumps(said).encode(), self.IDS)
        Positions((), unique_load_ids=False).place_loads(state)
        self.lifts.on_state(state, self.now)
        self.lifts.note_place(DROP, DROP.cell, state)
        verdict = self.lifts.verdict(DROP, state, self.now)
        if verdict is Verdict.IN_DOUBT or self.lifts.is_stuck(DROP):
            self.answer = self.answer or "doubt"
        elif verdict is Verdict.CLEAR and not state.is_busy and self.lifts.is_done(DROP, state):
            self.answer = self.answer or "delivered"
        return state


@pytest.mark.parametrize(("says_finished", "omits_loads"), [(True, False), (True, True), (False, False)])
def test_no_history_gives_a_false_delivery_and_each_sound_one_a_true_one(says_finished, omits_loads):
    """Bug 4001."""
    answers = []
    for history in filter(None, histories(World(), LONGEST, says_finished=says_finished)):
        driver, names, last = Driver(omits_loads), [name for name, _ in history], history[-1][1]
        for name, world in history:
            for after_s in (2, 2) if name == "waits" else (0.2,):  # a sensor catches up within its lag
                driver.hear(world, after_s)
        for _ in range(2):
            driver.hear(last._replace(is_shown=last.parcel == "aboard"), 2)
        assert driver.answer != "delivered" or last.parcel == "chute", names
        is_sound = last.parcel == "chute" and last.status in ("FINISHED", "unlisted")
        if is_sound and not {"asks for a retry", "is held"} & {*names}:
            assert driver.answer == "delivered", names
        assert driver.answer or last.parcel == "aboard" or last.status not in ENDED, names
        answers.append(driver.answer)
    assert answers.count("delivered") > 50 and answers.count("doubt") > 500
