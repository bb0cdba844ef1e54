"""A captured robot says whatever it likes at every dock, about labels and tokens that it has overheard."""

import math

import pytest

from skerry.model.node_names import NodeId
from skerry.model.ports import Label, Transfer
from skerry.net import dock as said
from skerry.net.wire.messages import Receipt
from tests.induct.fake_site import EJECT, FIRST, HOME, FakeSite
from tests.induct.fakes import Point, PowerCut

THIEF, HONEST = 0, 1


class Site(FakeSite):
    """The thief's own logic is replaced by this script. The honest robot is off until it is started."""

    def __init__(self) -> None:
        super().__init__(4, robots=2, late=[HONEST])
        self.bidders[THIEF].goal = None

    def capture(self) -> None:
        self.dock, self.visit = self.nodes[THIEF]._dock, 0
        self.nodes[THIEF] = self

    def step(self, now: float, frames: object) -> float:
        return math.inf

    def on_vehicle(self, state: object, now: float) -> None: ...

    def on_dock(self, message: bytes, now: float) -> None:
        if (heard := self.dock.receive(message, now)) and isinstance(heard.message, said.Wait):
            self.visit = heard.message.visit

    def overhear(self) -> None:
        [row] = (row for row in self.nodes[FIRST]._held[HOME].ledger.rows.values() if not row.is_page)
        self.label, self.token = Label(row.task, HOME, EJECT), row.token(THIEF)

    def say(self, station: NodeId, message: said.Message, for_s: float = 0.2) -> None:
        self.vehicles[THIEF].cell = self.floor.cell_of(station)
        for _ in range(round(for_s / 0.2)):
            self.call(THIEF, lambda _, now: (self.dock.advance(now), self.dock.send(station, message)))
            self.run(0.2)

    def arrive(self, token: str = "") -> None:
        for _ in range(30):
            self.say(EJECT, said.Arrived(self.label, token, self.visit))

    def take_the_vehicles_word(self) -> None:
        self.hardware[EJECT].take = lambda *_: True


def with_a_parcel_on_the_belt() -> Site:
    site = Site()
    site.capture()
    site.run(5)
    site.submit("p")
    site.overhear()
    return site


def with_a_parcel_that_the_chute_refuses() -> Site:
    site = Site()
    site.submit("p")
    site.bidders[THIEF].goal = HOME
    site.run(1)
    site.capture()
    site.vehicles[THIEF].stop()
    site.overhear()
    site.hardware[EJECT].busy_until = math.inf
    site.arrive(site.token)
    assert site.counts["chute_refused"]
    return site


def assert_that_it_is_still_carried_by_the_honest_robot(site: Site) -> None:
    assert (site.outcome("p"), list(site.hardware[HOME].belt)) == ("waiting", ["p"])
    site.start(HONEST)
    site.run(30)
    assert (site.outcome("p"), site.status("p").robot, site.delivered) == ("delivered", HONEST, ["p"])


@pytest.mark.parametrize("overheard_the_salt", [False, True])
@pytest.mark.parametrize("chute_has_a_sensor", [True, False])
def test_its_word_moves_no_parcel_that_is_on_the_belt(
    overheard_the_salt: bool, chute_has_a_sensor: bool
) -> None:
    site = with_a_parcel_on_the_belt()
    if not chute_has_a_sensor:
        site.take_the_vehicles_word()
    site.arrive(site.token * overheard_the_salt)
    for station in (EJECT, HOME, FIRST):
        site.say(station, said.Dropped(site.label), 3)
        site.say(station, said.Rejected(site.label), 3)
    vars(site.hardware[EJECT]).pop("take", None)
    assert_that_it_is_still_carried_by_the_honest_robot(site)


def test_nor_does_it_when_the_first_question_to_the_belts_station_is_lost() -> None:
    site = with_a_parcel_on_the_belt()
    site.take_the_vehicles_word()
    site.cut.add(HOME)
    site.at(site.now + 0.6, site.cut.clear)
    site.arrive()
    assert site.outcome("p") == "waiting"


def test_a_visit_while_the_belts_station_is_down_is_no_pickup() -> None:
    site = with_a_parcel_on_the_belt()
    site.crash(HOME)
    site.arrive()
    assert site.counts["uncleared_parcel"]
    site.say(FIRST, said.Dropped(site.label), 5)
    site.start(HOME)
    site.run(10)
    assert_that_it_is_still_carried_by_the_honest_robot(site)


def test_a_chute_without_a_sensor_takes_no_parcel_that_is_on_the_belt_of_a_station_that_is_down() -> None:
    """Bug 83. A row names its carrier before the loading."""
    site = with_a_parcel_on_the_belt()
    site.crash(HOME)
    site.take_the_vehicles_word()
    site.arrive()
    assert site.outcome("p", FIRST) == "waiting"


def test_it_settles_no_loading_of_another_robot() -> None:
    site = with_a_parcel_on_the_belt()
    site.hardware[HOME].hides_results = True
    site.start(HONEST)
    site.run(1)
    site.arrive()
    assert site.outcome("p") == "waiting"
    site.run(30)
    assert (site.outcome("p"), site.status("p").robot) == ("delivered", HONEST)


@pytest.mark.parametrize("station", [HOME, FIRST, EJECT])
@pytest.mark.parametrize("restarted", [False, True])
def test_its_word_does_not_count_against_an_eject_station_that_knows(
    station: NodeId, restarted: bool
) -> None:
    site = with_a_parcel_that_the_chute_refuses()
    if restarted:
        site.run(3)
        site.restart(EJECT)
    site.say(station, said.Dropped(site.label), 10)
    assert site.outcome("p") == "picked_up"
    site.run(300)
    assert site.outcome("p") == "carrier_lost"


def test_nor_while_the_chute_has_yet_to_say_what_came_of_an_unloading() -> None:
    site = with_a_parcel_that_the_chute_refuses()
    site.take_the_vehicles_word()
    site.hardware[EJECT].result = lambda task: Transfer.IN_DOUBT
    site.say(HOME, said.Dropped(site.label), 4)
    assert site.outcome("p") == "picked_up"


def test_its_word_about_another_robots_parcel_keeps_that_robot_from_no_chute() -> None:
    site = with_a_parcel_on_the_belt()
    site.start(HONEST)
    site.run(1)
    site.cut |= set(site.inducts)
    site.say(EJECT, said.Dropped(site.label), 1)
    site.run(20)
    assert site.nodes[HONEST]._session.was_answered


def with_the_honest_robot_at_a_chute_that_crashes_in_the_act() -> Site:
    site = with_a_parcel_on_the_belt()
    site.hardware[EJECT].busy_until = math.inf
    site.start(HONEST)
    site.run(30, until=lambda: site.counts["chute_refused"])

    def fate(point: Point) -> float:
        if point.what == "after chute":
            site.pause(HONEST)
            raise PowerCut
        return 0.0

    site.fate = fate
    return site


@pytest.mark.parametrize("witness", ["comes back", "never comes back"])
def test_its_claim_to_hold_another_robots_parcel_is_no_proof_against_an_unloading(witness: str) -> None:
    """Bug 116."""
    site = with_the_honest_robot_at_a_chute_that_crashes_in_the_act()
    site.hardware[EJECT].busy_until = 0
    site.run(3)
    site.say(EJECT, said.Arrived(site.label, ""), 1)
    site.run(3)
    if witness == "comes back":
        site.resume(HONEST)
    site.run(400)
    assert site.delivered == ["p"]
    assert site.outcome("p") == ("delivered" if witness == "comes back" else "unconfirmed")


def test_its_refused_visit_does_not_mark_another_robots_permit_as_unused() -> None:
    """Bug 116."""
    site = with_the_honest_robot_at_a_chute_that_crashes_in_the_act()
    site.arrive()
    assert site.counts["uncleared_parcel"]
    site.hardware[EJECT].busy_until = 0
    site.run(3)
    site.resume(HONEST)
    site.run(400)
    assert (site.delivered, site.outcome("p")) == (["p"], "delivered")


def test_the_answer_to_its_report_does_not_pass_for_that_to_the_station_s_receipt() -> None:
    """Bug 340. The first tries of the receipt reach nobody, as when they go to a dead owner."""
    site = with_a_parcel_that_the_chute_refuses()
    eject = site.nodes[EJECT]
    send = eject._wire.send
    eject._wire.send = lambda to, message: isinstance(message, Receipt) or send(to, message)
    site.hardware[EJECT].busy_until = 0
    site.arrive(site.token)
    site.say(EJECT, said.Rejected(site.label), 1)
    eject._wire.send = send
    site.run(10)
    assert (site.delivered, site.outcome("p")) == (["p"], "delivered")


@pytest.mark.parametrize("lie", ["it has rejected the parcel", "it still has the parcel"])
def test_its_word_does_not_make_a_parcel_lost_that_the_chute_took_as_it_crashed(lie: str) -> None:
    """Bug 341."""
    site = with_a_parcel_that_the_chute_refuses()

    def fate(point: Point) -> float:
        if point.what == "after chute":
            raise PowerCut
        return 0.0

    site.fate, site.hardware[EJECT].busy_until = fate, 0
    while not site.delivered:
        site.say(EJECT, said.Arrived(site.label, site.token, site.visit))
    if lie == "it has rejected the parcel":
        site.say(HOME, said.Rejected(site.label), 3)
    else:
        site.hardware[EJECT].busy_until = math.inf
        site.run(3)
        site.say(EJECT, said.Arrived(site.label, site.token, site.visit), 3)
    site.run(400)
    assert site.outcome("p") == "unconfirmed"


@pytest.mark.parametrize("delay_s", [2.0, math.inf])
@pytest.mark.parametrize("reported_at", [EJECT, HOME])
def test_one_cut_link_does_not_let_a_robot_overrule_the_chutes_sensor(reported_at, delay_s):
    site = FakeSite(6)
    chute = site.hardware[EJECT]
    chute.result, chute.lacks = lambda _: Transfer.IN_DOUBT, lambda _, **__: True
    reporter = site.nodes[0]._drop_reporter  # it heeds only the ledger, and not the chute's own answer
    forget = reporter.on_receipt_committed
    reporter.on_receipt_committed = lambda task: site.counts["receipt_unmatched"] and forget(task)

    def fate(point):
        if site.delivered and reported_at == HOME and (point.node, point.to) == (0, EJECT):
            return math.inf
        return delay_s if (point.node, point.to) == (HOME + 4, EJECT) else 0.0

    site.fate = fate
    site.submit("p")
    site.run(360)
    assert site.counts["receipt_unmatched"] and site.outcome("p") == "unconfirmed"
