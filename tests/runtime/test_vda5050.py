"""The pilot, told what a vehicle says, on explicit time."""

import json
from unittest.mock import ANY, Mock

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from skerry.floors.floor import Floor, parse_floor, read_floor
from skerry.model.node_names import Kind, id_of
from skerry.model.ports import UNKNOWN_PARCEL, Docking, Label
from skerry.model.standing_orders import StandingOrders
from skerry.runtime.config_files import Vda5050
from skerry.runtime.drivers.vda5050.pilot import Pilot
from skerry.transfer import ChassisVehicle
from skerry.transfer.deck import Deck, read_deck
from skerry.transfer.hardware import Lift, Pose
from skerry.transfer.interlock import Ended, Go
from tests.runtime.bench import MAP
from tests.runtime.transfer_site import Memory
from tests.transfer.decks import deck_with

FLOOR = read_floor(MAP)
FAR = FLOOR.ejects[1]
PICK = Lift("7", "pick", 0, "induct-0")
IDLE = {
    "orderId": "",
    "nodeStates": [],
    "edgeStates": [],
    "actionStates": [],
    "driving": False,
    "operatingMode": "AUTOMATIC",
    "safetyState": {"eStop": "NONE", "fieldViolation": False},
    "errors": [],
    "agvPosition": {"x": 0.0, "y": 0.0, "positionInitialized": True},
}


class Talk:
    def __init__(self, floor=FLOOR, memory=None, **more):
        config = Vda5050(broker="b:1", manufacturer="m", serial_number="s", map_id="hall", **more)
        self.sent, self.header_id, self.order_id = [], 0, ""
        self.memory = memory or Memory()
        self.pilot = Pilot(floor, config, lambda topic, body: self.sent.append(body), self.memory)

    def say(self, now, state):
        """A vehicle that has forgotten its order has restarted, and counts its states anew.

        Each state echoes a request that has just been sent, so it is known to be new."""
        had_an_order, self.order_id = self.order_id, state.get("orderId")
        self.header_id = 0 if had_an_order and not self.order_id else self.header_id + 1
        self.pilot._polling.on_sent(request := f"request at {now}", now)
        header = {"headerId": self.header_id, "instantActionStates": [action(request, "FINISHED")]}
        self.pilot.on_message("state", json.dumps(header | IDLE | state).encode(), now)

    def turn(self, now, aim, **state):
        self.say(now, state)
        self.pose = self.pilot.pursue(aim, now)
        return self.sent.pop() if self.sent else None


def test_an_order_names_the_corners_and_a_lost_one_is_repeated_under_its_id():
    talk = Talk()
    task_request = talk.turn(0, FAR)
    places = [(node["nodePosition"]["x"], node["nodePosition"]["y"]) for node in task_request["nodes"]]
    assert places == [(0, 0), (0, -4), (4, -4)]
    assert talk.turn(0.5, FAR) is None
    assert talk.turn(1.1, FAR) == task_request


def test_a_new_goal_cancels_first_and_so_does_a_restarted_pilot():
    talk = Talk()
    busy = {"orderId": talk.turn(0, FAR)["orderId"], "nodeStates": [{}]}
    assert action_in(Talk().turn(1, FAR, **busy)) == "cancelOrder"
    assert talk.turn(1, FAR, **busy) is None
    assert talk.turn(2, 4, **busy)["actions"][0]["actionType"] == "cancelOrder"
    assert talk.turn(2.1, 4, orderId=busy["orderId"])["orderId"].startswith("to-4-")


def test_a_paused_vehicles_order_is_cancelled_only_once_it_has_been_resumed():
    """Bug 497. A `cancelOrder` ends the pause of vda-5050-lib's vehicle."""
    talk = Talk()
    busy = {"orderId": talk.turn(0, FAR)["orderId"], "nodeStates": [{}]}
    assert talk.turn(2, 4, paused=True, **busy) is None
    assert talk.turn(3, 4, **busy)["actions"][0]["actionType"] == "cancelOrder"


def test_it_is_not_standing_while_an_order_may_be_on_its_way():
    talk = Talk()
    talk.turn(0, FAR)
    talk.turn(0.1, 0)
    assert not talk.pose.done


def test_a_failed_pick_is_tried_again_only_once_it_is_wanted_anew_and_a_finished_one_never():
    """Bug 1129."""
    talk = Talk()
    first = talk.turn(0, PICK, loads=[])["orderId"]
    failed = {"orderId": first, "actionStates": [{"actionId": first, "actionStatus": "FAILED"}], "loads": []}
    assert [talk.turn(now, PICK, **failed) for now in range(2, 100)] == [None] * 98
    assert (talk.turn(100, None, **failed), talk.pose.fumbled_lift) == (None, PICK.id)
    second = talk.turn(101, PICK, **failed)
    assert second["orderId"] != first and second["nodes"][-1]["actions"][0]["actionType"] == "pick"
    finished = [{"actionId": second["orderId"], "actionStatus": "FINISHED"}]
    restarted = Talk()
    assert restarted.turn(4, PICK, orderId=second["orderId"], actionStates=finished) is None
    assert restarted.pose.done


def test_a_restarted_pilot_learns_the_last_lift_from_the_vehicle_however_far_it_has_driven():
    order_id = Talk().turn(0, PICK)["orderId"]
    for goal in (FAR, 4, FAR):
        talk = Talk()
        order_id = talk.turn(0, goal, orderId=order_id)["orderId"]
        assert talk.pose.last_lift == PICK.id


def test_an_old_deck_file_does_not_repeat_a_pick_that_a_later_order_has_wiped_from_the_vehicles_state():
    """Bug 185. The vehicle has no load sensor, and was stopped before it had left the station's cell."""
    pick = Talk().turn(0, PICK)["orderId"]
    drive = Talk().turn(0, FAR, orderId=pick)["orderId"]
    talk, memory = Talk(), Memory()
    talk.pilot.on_message("state", json.dumps(IDLE | {"orderId": drive}).encode(), 0)
    memory.commit({"deck": msgpack.encode(deck_with(Label("P", 0, 0), PICK, PICK.cell))})
    vehicle = ChassisVehicle(
        Mock(floor=FLOOR, handling_s=1.0, orders=StandingOrders()), talk.pilot, Mock(), memory
    )
    states = [state for _ in range(3) for state in vehicle.step(0.0)]
    assert (talk.sent, states[-1].deck) == ([], UNKNOWN_PARCEL)


class Carrier(Talk):
    """A robot that starts on this deck file."""

    def __init__(self, deck, **settings):
        super().__init__(**settings)
        self.memory = Memory()
        self.memory.commit({"deck": msgpack.encode(deck)})
        context = Mock(floor=FLOOR, handling_s=1.0, orders=StandingOrders())
        self.now, self.decks = 0.0, []
        self.vehicle = ChassisVehicle(context, self.pilot, Mock(), self.memory, trust_lifts=True)

    def hear(self, **state):
        """The ids of the orders that it then gives."""
        self.sent.clear()
        for _ in range(4):
            self.now += 1
            self.say(self.now, state)
            self.decks += [one.deck for one in self.vehicle.step(self.now)]
        return [body["orderId"] for body in self.sent if "orderId" in body]


PARCEL = Label("P", 0, 0)
DROP_HOLD = b"hold"
DROP = Lift(DROP_HOLD.hex(), "drop", 0, "eject-0")


def after_a_drop(**state):
    carrier = Carrier(deck_with(PARCEL, DROP, DROP.cell, last_lift="7"))
    order_id = carrier.hear(orderId="to-0-1.7")[-1]
    carrier.hear(orderId=order_id, actionStates=[{"actionId": order_id, "actionStatus": "FINISHED"}], **state)
    assert carrier.decks[-1] is None
    return read_deck(carrier.memory)


@pytest.mark.parametrize(
    "deck",
    [
        pytest.param(after_a_drop, id="after a drop"),
        pytest.param(lambda: deck_with(PARCEL, PICK, PICK.cell), id="of its first pick"),
        pytest.param(Deck, id="empty"),
    ],
)
def test_a_vehicle_without_a_sensor_that_has_forgotten_its_orders_may_have_anything_aboard(deck):
    """Bug 234."""
    carrier = Carrier(deck())
    assert not carrier.hear()
    assert carrier.decks[-1] == UNKNOWN_PARCEL


def test_one_that_reports_no_loads_until_its_first_pick_is_not_sent_to_drop_nothing():
    """As vda-5050-lib's does, whose drop would fail."""
    for deck in (Deck(), after_a_drop(loads=[])):
        carrier = Carrier(deck, load_sensor=True)
        assert (carrier.hear(), carrier.decks[-1]) == ([], None)


def picking():
    """A vehicle that says nothing of `loads` until it has one, in its first pick."""
    carrier = Carrier(Deck(), load_sensor=True)
    carrier.hear()
    carrier.vehicle.end.begin(deck_with(PARCEL, replace(PICK, id="50"), PICK.cell, holds=((b"P", True),)))
    order_id = carrier.hear()[-1]
    carrier.hear(orderId=order_id, actionStates=[{"actionId": order_id, "actionStatus": "RUNNING"}])
    return carrier, order_id


@pytest.mark.parametrize("is_seen", [False, True])
def test_one_that_restarts_empty_in_a_pick_counts_as_empty_only_if_its_belt_sees_the_parcel(is_seen):
    """Bugs 359 and 1129."""
    carrier, _ = picking()
    carrier.pilot.on_lost()
    assert not carrier.hear() + carrier.hear()
    assert carrier.vehicle.end.answer(0, Go(b"nonce", b"P", PARCEL, "P", is_waiting=is_seen)) is None
    assert not any(carrier.hear() for _ in range(4))
    assert (carrier.decks[-1], read_deck(carrier.memory).lift) == (None if is_seen else UNKNOWN_PARCEL, None)


def dropping():
    carrier = Carrier(deck_with(PARCEL, last_lift="7"), load_sensor=True)
    carrier.hear(orderId="to-0-1.7", loads=[{}])
    carrier.vehicle.end.begin(deck_with(PARCEL, DROP, DROP.cell, holds=((DROP_HOLD, True),)))
    order_id = carrier.hear(orderId="to-0-1.7", loads=[{}])[-1]
    running = [{"actionId": order_id, "actionStatus": "RUNNING"}]
    carrier.hear(orderId=order_id, actionStates=running, loads=[{}])
    return carrier, order_id


@pytest.mark.parametrize("keeps_its_order_id", [False, True])
def test_one_that_says_nothing_of_its_load_as_it_restarts_in_a_drop_has_not_dropped_it(keeps_its_order_id):
    """Bug 448."""
    carrier, order_id = dropping()
    carrier.pilot.on_lost()
    carrier.hear(orderId=order_id if keeps_its_order_id else "", operatingMode="SERVICE")
    assert read_deck(carrier.memory).dropped is None
    assert carrier.decks[-1] == (PARCEL if keeps_its_order_id else UNKNOWN_PARCEL)


def action(action_id, status):
    return {"actionId": action_id, "actionStatus": status}


ELSEWHERE = {"agvPosition": {"x": 0.0, "y": -3.0, "positionInitialized": True}}


@pytest.mark.parametrize("how", ["after a power cut", "with its drop failed", "on its way back"])
def test_one_that_is_found_empty_away_from_the_chute_has_not_dropped_its_parcel(how):
    """Bug 493."""
    carrier, order_id = dropping()
    state = {
        "after a power cut": {},
        "with its drop failed": {"orderId": order_id, "actionStates": [action(order_id, "FAILED")]},
        "on its way back": {"orderId": order_id, "actionStates": [action(order_id, "WAITING")]},
    }[how]
    carrier.hear(loads=[], **state, **ELSEWHERE)
    carrier.hear(loads=[], orderId=order_id, actionStates=[action(order_id, "FAILED")])
    assert carrier.vehicle.end._account_for(Go(b"nonce", DROP_HOLD, None, "P"), Kind.EJECT) is None
    assert carrier.decks[-1] in (None, UNKNOWN_PARCEL) and read_deck(carrier.memory).dropped is None


def test_nor_has_one_that_is_found_loaded_away_from_the_belt_picked_its_parcel():
    """Bug 493."""
    carrier, _ = picking()
    carrier.hear(loads=[{}], **ELSEWHERE)
    assert carrier.decks[-1] == UNKNOWN_PARCEL


def test_a_load_is_no_newer_than_the_last_state_that_showed_it():
    """Bug 1654."""
    talk = Talk()
    talk.pilot.on_message("state", json.dumps(IDLE | {"loads": [{}]}).encode(), 0)
    assert talk.pilot.pursue(None, 0).loaded
    pose = talk.pilot.pursue(None, 3.5)
    assert not pose.loaded or pose.load_lag_s > 3.5


def test_one_that_leaves_the_cell_in_the_course_of_its_drop_has_made_it():
    carrier, order_id = dropping()
    for status in ("RUNNING", "FINISHED"):
        carrier.hear(orderId=order_id, actionStates=[action(order_id, status)], loads=[], **ELSEWHERE)
    assert carrier.vehicle.end._account_for(Go(b"nonce", DROP_HOLD, None, "P"), Kind.EJECT) == Ended(
        b"nonce", True
    )


@pytest.mark.parametrize(("lift", "loads"), [(PICK, []), (DROP, [{}])])
def test_a_finished_lift_that_the_sensor_contradicts_halts_the_vehicle_and_is_not_ordered_again(lift, loads):
    """Bugs 591 and 613."""
    talk = Talk()
    order_id = talk.turn(0, lift, loads=loads)["orderId"]
    finished = {"orderId": order_id, "actionStates": [action(order_id, "FINISHED")], "loads": loads}
    for now in (2, 2.1, 4):
        assert (talk.turn(now, lift, **finished), talk.pose.done) == (None, False)
    assert not talk.pose.halted
    for now, aim in enumerate([lift, None, FAR] * 100, 6):
        assert (talk.turn(now, aim, **finished), talk.pose.done, talk.pose.halted) == (None, False, True)
    talk.turn(400, lift, **finished | {"loads": [] if loads else [{}]})
    # A parcel that leaves so long after its drop has been taken off by a person.
    assert (talk.pose.done, talk.pose.restarted, talk.pose.halted) == (lift is PICK, lift is DROP, False)


def after_a_pick_that_loads_does_not_show(**settings):
    carrier = Carrier(Deck(last_lift="6"), **settings)
    carrier.hear(orderId="to-0-1.6", loads=[])
    carrier.vehicle.end.begin(deck_with(PARCEL, replace(PICK, id="50"), PICK.cell, holds=((b"P", True),)))
    order_id = carrier.hear(orderId="to-0-1.6", loads=[])[-1]
    for _ in range(30):
        assert not carrier.hear(orderId=order_id, actionStates=[action(order_id, "FINISHED")], loads=[])
    return carrier


def test_nor_is_it_once_that_vehicle_has_been_restarted_and_nobody_says_what_came_of_it():
    carrier = after_a_pick_that_loads_does_not_show()
    assert not carrier.hear(loads=[])
    assert carrier.vehicle.end.answer(0, Go(b"nonce", b"P", PARCEL, "P")) is None
    assert carrier.decks[-1] == UNKNOWN_PARCEL, "so it goes to a reject lane before it is loaded again"


def test_a_vehicle_whose_loads_are_ignored_is_taken_at_its_word():
    carrier = after_a_pick_that_loads_does_not_show(ignore_loads=True)
    assert carrier.vehicle.end.answer(0, Go(b"nonce", b"P", PARCEL, "P")) == Ended(b"nonce", True)


@pytest.mark.parametrize("loads", [[], [{}], None])
def test_a_pick_at_a_station_that_has_been_removed_is_cancelled_and_not_ordered_again(loads):
    """Bug 592. Another station may have been put on that cell."""
    carrier = Carrier(Deck())
    carrier.hear(loads=[])
    carrier.vehicle.end.begin(deck_with(PARCEL, replace(PICK, station="induct-1"), PICK.cell))
    order_id = carrier.hear(loads=[])[-1]
    floor = Floor(FLOOR.free, FLOOR.inducts, FLOOR.ejects, removed=[id_of("induct-1")])
    carrier.vehicle._context.floor = floor
    carrier.vehicle.on_plan()
    carrier.pilot.on_plan(floor)  # here no MQTT link stands between them to take it from the context
    carrier.hear(orderId=order_id, actionStates=[action(order_id, "WAITING")], loads=[])
    assert "cancelOrder" in [one["actionType"] for body in carrier.sent for one in body["actions"]]
    assert not carrier.hear(orderId=order_id, actionStates=[action(order_id, "FAILED")], loads=loads)
    assert (carrier.decks[-1], read_deck(carrier.memory).lift) == (UNKNOWN_PARCEL, None)


def restarted_in_a_cancelled_pick():
    """The last will has cancelled the pick, and the robot has started again."""
    carrier = Carrier(deck_with(PARCEL, replace(PICK, id="50"), PICK.cell, holds=((b"P", True),)))
    order_id = "pick-50-1.50"
    cancelled = [action(order_id, "FAILED"), action("cancelOrder-1", "FINISHED")]
    return carrier, order_id, {"orderId": order_id, "actionStates": cancelled, "loads": []}


def test_a_pick_that_begins_just_after_it_was_reported_as_cancelled_counts():
    """Bug 494. vda-5050-lib's vehicle does that if the cancel comes within a tick of the order."""
    carrier, order_id, cancelled = restarted_in_a_cancelled_pick()
    carrier.pilot.on_message("state", json.dumps(IDLE | cancelled).encode(), carrier.now)
    for _ in range(40):
        carrier.now += 0.05
        carrier.vehicle.step(carrier.now)
    assert carrier.vehicle.end.standing_at is None
    carrier.hear(orderId=order_id, actionStates=[action(order_id, "RUNNING")], loads=[])
    carrier.hear(orderId=order_id, actionStates=[action(order_id, "FINISHED")], loads=[{}])
    assert (carrier.decks[-1], carrier.vehicle._file.deck.used_holds) == (PARCEL, (b"P",))


def test_a_restarted_robot_waits_a_moment_for_an_order_that_its_vehicle_has_yet_to_read():
    """Bug 494."""
    lift = replace(PICK, id="50")
    carrier = Carrier(deck_with(PARCEL, lift, PICK.cell, holds=((b"P", True),), last_lift="6"))
    carrier.pilot.on_message("state", json.dumps(IDLE | {"orderId": "to-0-1.6", "loads": []}).encode(), 0)
    for _ in range(10):
        carrier.now += 0.05
        carrier.vehicle.step(carrier.now)
    assert carrier.vehicle.end.standing_at is None
    carrier.hear(orderId="to-0-1.6", loads=[])
    assert (carrier.decks[-1], carrier.vehicle.end.standing_at) == (None, PICK.cell)


def test_one_that_is_made_later_still_is_not_made_again_nor_taken_for_the_next():
    """Bug 494."""
    carrier, first, cancelled = restarted_in_a_cancelled_pick()
    carrier.hear(**cancelled)
    carrier.vehicle.end.answer(0, Go(b"nonce", b"P", PARCEL, "P", is_waiting=True))
    carrier.hear(**cancelled)
    assert (carrier.decks[-1], carrier.vehicle.end._confirms(b"P")) == (None, True)
    holds = ((b"P", False), (b"Q", True))
    carrier.vehicle.end.begin(deck_with(Label("Q", 0, 0), replace(PICK, id="51"), PICK.cell, holds=holds))
    second = carrier.hear(**cancelled)[-1]
    both = [action(first, "FINISHED"), action(second, "FINISHED")]
    carrier.hear(orderId=second, actionStates=both, loads=[{}])
    assert (carrier.decks[-1], carrier.vehicle.end._confirms(b"P")) == (UNKNOWN_PARCEL, False)


def test_one_that_leaves_loads_out_whenever_it_is_empty_still_ends_its_drops():
    carrier, order_id = dropping()
    carrier.hear(orderId=order_id, actionStates=[{"actionId": order_id, "actionStatus": "FINISHED"}])
    assert (carrier.decks[-1], read_deck(carrier.memory).dropped) == (None, PARCEL)


def test_and_one_that_restarts_empty_in_a_drop_is_free_once_it_has_been_to_a_reject_lane():
    carrier, _ = dropping()
    carrier.hear()
    carrier.vehicle.end.begin(deck_with(None, replace(DROP, id="9", station="reject"), DROP.cell))
    assert (carrier.hear(), carrier.decks[-1], read_deck(carrier.memory).lift) == ([], None, None)


@pytest.mark.parametrize("robot_restarts", [False, True])
def test_so_is_one_whose_drop_keeps_failing_while_it_says_nothing_of_its_load(robot_restarts):
    """Bug 506. Its drop was cut short after the parcel had left, or it has yet to find out what it has."""
    carrier, order_id = dropping()
    if robot_restarts:
        carrier = Carrier(read_deck(carrier.memory), load_sensor=True)
    for _ in range(20):
        orders = carrier.hear(orderId=order_id, actionStates=[action(order_id, "FAILED")])
        order_id = orders[-1] if orders else order_id
    assert (orders, carrier.decks[-1], read_deck(carrier.memory).dropped) == ([], UNKNOWN_PARCEL, None)
    assert carrier.vehicle.end._account_for(Go(b"nonce", DROP_HOLD, None, "P"), Kind.EJECT) is None
    carrier.vehicle.end.begin(deck_with(None, replace(DROP, id="9", station="reject"), DROP.cell))
    assert (carrier.hear(orderId=order_id), carrier.decks[-1], carrier.vehicle.end.can_lift) == (
        [],
        None,
        True,
    )


def test_such_a_drop_stays_in_doubt_though_the_parcel_had_left_when_the_robot_was_killed():
    """A vehicle that is starting, with the parcel still aboard, may send the same states."""
    carrier, order_id = dropping()
    carrier = Carrier(read_deck(carrier.memory), load_sensor=True)
    for _ in range(20):
        orders = carrier.hear(orderId=order_id, actionStates=[action(order_id, "FAILED")])
        order_id = orders[-1] if orders else order_id
    assert read_deck(carrier.memory).dropped is None
    assert carrier.vehicle.end._account_for(Go(b"nonce", DROP_HOLD, None, "P"), Kind.EJECT) is None


def test_one_whose_first_pick_fails_is_empty_once_it_has_been_to_a_reject_lane():
    carrier, order_id = picking()
    for _ in range(20):
        orders = carrier.hear(
            orderId=order_id, actionStates=[{"actionId": order_id, "actionStatus": "FAILED"}]
        )
        assert not orders
    assert (carrier.decks[-1], read_deck(carrier.memory).lift) == (UNKNOWN_PARCEL, None)
    reject = replace(DROP, id="9", station="reject", is_forced=True)
    carrier.vehicle.end.begin(deck_with(None, reject, DROP.cell))
    order_id = carrier.hear(orderId=order_id)[-1]
    for _ in range(2):
        carrier.hear(orderId=order_id, actionStates=[action(order_id, "FAILED")])
    assert (carrier.decks[-1], read_deck(carrier.memory).lift) == (None, None)


@pytest.mark.parametrize(
    "deck", [Deck(), deck_with(UNKNOWN_PARCEL, last_lift="7")], ids=["lost", "from the bug"]
)
def test_one_that_knows_a_lift_and_has_picked_nothing_is_empty_whatever_its_file_says(deck):
    carrier = Carrier(deck, load_sensor=True)
    assert (carrier.hear(orderId="to-0-1.7"), carrier.decks[-1]) == ([], None)


def test_one_with_a_sensor_takes_up_no_hold_from_before_it_forgot_them():
    """Bug 234. It may have picked that parcel up and delivered it, unheard by a station that is cut off."""
    first = Carrier(Deck())
    first.hear(loads=[])
    carrier = Carrier(replace(read_deck(first.memory), holds=((b"hold", False),)))
    carrier.hear(loads=[])
    assert not read_deck(carrier.memory).holds


@pytest.mark.parametrize(("settings", "deck"), [({"unique_load_ids": True}, PARCEL), ({}, UNKNOWN_PARCEL)])
def test_one_that_names_its_load_keeps_its_parcel_through_a_power_cut_if_no_name_comes_again(settings, deck):
    carrier = Carrier(deck_with(PARCEL, load_id="4711", last_lift=PICK.id), **settings)
    carrier.hear(loads=[{"loadId": "4711"}])
    assert carrier.decks[-1] == deck


def test_a_vehicle_without_a_sensor_that_restarts_in_a_pick_is_not_told_to_pick_again():
    """Bug 235. Its robot runs on, and has not heard whether the pick was finished."""
    carrier = Carrier(deck_with(PARCEL, PICK, PICK.cell, last_lift="6"))
    order_id = carrier.hear(orderId="to-0-1.6")[-1]
    carrier.hear(orderId=order_id, actionStates=[{"actionId": order_id, "actionStatus": "RUNNING"}])
    assert (carrier.hear(), carrier.decks[-1]) == ([], UNKNOWN_PARCEL)


@pytest.mark.parametrize("robot_is_paused", [False, True])
def test_nor_is_one_that_had_no_order_id_to_forget(robot_is_paused):
    """Bugs 282 and 299. It has restarted once before, and no state has shown the pick."""
    carrier = Carrier(Deck(last_lift="6"))
    carrier.hear(orderId="to-0-1.6")
    carrier.hear()
    carrier.vehicle.end.begin(deck_with(PARCEL, PICK, PICK.cell))
    assert carrier.hear()[-1].startswith("pick")
    carrier.pilot.on_lost()
    if not robot_is_paused:
        carrier.vehicle.step(carrier.now)
    assert (carrier.hear(), carrier.decks[-1]) == ([], UNKNOWN_PARCEL)


def test_a_vehicle_that_restarts_on_its_way_is_told_its_last_lift_again():
    """Bug 235. Or its parcel would go to a reject lane when its robot restarts later."""
    carrier = Carrier(deck_with(PARCEL, last_lift=PICK.id))
    carrier.hear(orderId=f"to-0-1.{PICK.id}")
    carrier.vehicle.drive(FAR)
    order_id = carrier.hear()[-1]
    restarted = Carrier(read_deck(carrier.memory))
    restarted.hear(orderId=order_id)
    assert restarted.decks[-1] == PARCEL


@pytest.mark.parametrize(
    "state",
    [
        {"safetyState": {"eStop": "MANUAL", "fieldViolation": False}},
        {"operatingMode": "MANUAL"},
        {"paused": True},
        {"errors": [{"errorType": "battery", "errorLevel": "FATAL"}]},
        {"agvPosition": {"x": 1e300, "y": 0.0, "positionInitialized": True}},
        {"agvPosition": {"x": 3.0, "y": -2.0, "positionInitialized": True}},
    ],
)
def test_a_vehicle_that_cannot_drive_is_halted_and_gets_no_order(state):
    talk = Talk()
    talk.turn(0, None)
    assert talk.turn(1, FAR, **state) is None
    lifts = {"last_lift": ANY, "finished_picks": ANY, "begun_lift": ""}
    assert talk.pose == Pose(0, done=False, halted=True, load_lag_s=3, **lifts)


def test_so_is_one_on_another_map():
    """Bug 586."""
    talk = Talk()
    talk.turn(0, None, agvPosition=IDLE["agvPosition"] | {"mapId": "hall"})
    assert talk.turn(1, FAR, agvPosition=IDLE["agvPosition"] | {"mapId": "annex"}) is None
    assert talk.pose.halted


def test_so_is_one_that_falls_silent_or_loses_its_connection():
    talk = Talk()
    talk.pilot.pursue(None, 0)
    talk.turn(0, None, actionStates=[action(talk.sent.pop()["actions"][0]["actionId"], "FINISHED")])
    talk.pilot.on_message("state", b"\xff{", 1)
    assert not talk.pilot.pursue(None, 2).halted
    assert talk.pilot.pursue(None, 6).halted
    talk.turn(7, None)
    talk.pilot.on_message("connection", b'{"connectionState": "CONNECTIONBROKEN"}', 7)
    assert talk.pilot.pursue(None, 7).halted


ON_A_CHARGER = parse_floor("type octile\nheight 1\nwidth 4\nmap\nC.ES")


def battery(percent, charging=False):
    return {"batteryState": {"batteryCharge": percent, "charging": charging}}


def action_in(body):
    return body and body["actions"][0]["actionType"]


@pytest.mark.parametrize(("percent", "charge"), [(100, 1.0), (55, 0.5), (10, 0.0), (3, 0.0), (1e9, 1.0)])
def test_charge_is_the_share_that_is_left_of_what_it_can_drive_on(percent, charge):
    talk = Talk(empty_percent=10)
    assert talk.turn(0, None, **battery(percent)) is None
    assert (talk.pose.charge, talk.pose.docking) == (charge, Docking.NONE)
    assert talk.pilot.pursue(None, 60).charge == charge


def test_on_a_charger_it_charges_until_it_is_full():
    talk = Talk(ON_A_CHARGER)
    start = talk.turn(0, 0, **battery(3))
    assert (action_in(start), talk.pose.docking) == ("startCharging", Docking.ON_CHARGER)
    running = [{"actionId": start["actions"][0]["actionId"], "actionStatus": "RUNNING"}]
    assert talk.turn(9, None, actionStates=running, **battery(3)) is None
    assert talk.turn(40, None, **battery(9, charging=True)) is None
    assert talk.turn(900, None, **battery(99.5)) is None
    assert talk.pose == Pose(
        0,
        True,
        False,
        0.995,
        Docking.ON_CHARGER,
        last_lift=ANY,
        finished_picks=(),
        load_lag_s=3,
        begun_lift="",
    )


def test_it_gets_no_order_until_it_has_stopped_charging_even_from_a_restarted_pilot():
    talk = Talk(ON_A_CHARGER)
    starting = [{"actionId": "startCharging-1", "actionStatus": "RUNNING"}]
    assert talk.turn(0, 2, actionStates=starting, **battery(50)) is None
    assert action_in(talk.turn(1, 2, **battery(50, charging=True))) == "stopCharging"
    assert talk.turn(2, 2, **battery(50, charging=True)) is None
    assert action_in(talk.turn(5, 2, **battery(50, charging=True))) == "stopCharging"
    assert talk.turn(6, 2, **battery(50))["orderId"].startswith("to-2-")
    assert (talk.sent, talk.pose.docking) == ([], Docking.NONE)


def test_a_charger_that_gives_nothing_is_tried_again_and_then_counts_as_taken():
    talk = Talk(ON_A_CHARGER)
    assert [action_in(talk.turn(now, None, **battery(20))) for now in (0, 1, 29)] == [
        "startCharging",
        None,
        "startCharging",
    ]
    assert talk.pose.docking is Docking.ON_CHARGER
    talk.turn(30, None, **battery(20))
    assert talk.pose.docking is Docking.WAITING_FOR_CHARGER


def test_a_vehicle_that_stopped_for_want_of_charge_on_a_charger_charges_unless_a_person_has_it():
    flat = {"errors": [{"errorType": "batteryLowError", "errorLevel": "FATAL"}], **battery(0.5)}
    assert action_in(Talk(ON_A_CHARGER).turn(0, None, **flat)) == "startCharging"
    assert Talk(ON_A_CHARGER).turn(0, None, operatingMode="MANUAL", **flat) is None


def at(x):
    return {"agvPosition": {"x": x, "y": 0.0, "positionInitialized": True}}


def halted_seconds(talk, seconds, aim, **state):
    """The seconds in which the pilot takes the vehicle for halted, while it reports this state."""
    halted = []
    for now in seconds:
        talk.turn(now, aim, **state)
        halted += [now] * talk.pose.halted
    return halted


def test_a_vehicle_that_makes_no_headway_counts_as_halted_until_it_moves():
    """Bug 586. It kept its claims, so no other robot came. Another goal, or a wobble, is no headway."""
    talk = Talk()
    busy = {"orderId": talk.turn(0, FAR)["orderId"], "nodeStates": [{}], "driving": True}
    assert halted_seconds(talk, range(1, 100), FAR, **busy, **at(0.1)) == []
    assert halted_seconds(talk, range(100, 200), 4, **busy) == list(range(118, 200))
    assert halted_seconds(talk, range(200, 210), FAR, **busy, **at(1.0)) == []


def test_a_vehicle_that_refuses_its_orders_counts_as_halted_and_is_still_given_them():
    """Bug 586."""
    talk = Talk()
    refuses = {"errors": [{"errorType": "noRouteError", "errorLevel": "WARNING"}]}
    assert halted_seconds(talk, range(200), FAR, **refuses)[-1:] == [199]
    assert talk.turn(250, FAR, **refuses)["orderId"].startswith(f"to-{FAR}-")
    assert halted_seconds(talk, range(251, 260), 0) == []  # it may still load or unload where it stands


def test_a_vehicle_in_a_slow_queue_is_not_halted():
    talk = Talk()
    for place in range(4):
        assert halted_seconds(talk, range(100 * place, 100 * place + 100), FAR, **at(place)) == []


@pytest.mark.parametrize("aim", [None, 1, ON_A_CHARGER.chargers[0], Lift("7", "pick", 2, "induct-0")])
def test_standing_idle_or_waiting_for_a_charger_or_a_lift_is_no_halt(aim):
    talk = Talk(ON_A_CHARGER)
    assert halted_seconds(talk, range(300), aim, **at(1.0)) == []
    assert halted_seconds(talk, range(300, 310), 3, **at(1.0)) == []


@pytest.mark.parametrize(
    "state", [{}, {"operatingMode": "MANUAL"}, {"agvPosition": IDLE["agvPosition"] | {"mapId": "annex"}}]
)
def test_a_robot_is_told_that_its_vehicle_has_stalled_whatever_keeps_that(state):
    """Bug 586."""
    carrier = Carrier(Deck())
    carrier.hear(loads=[])
    carrier.vehicle.drive(FAR)
    reports = []
    for _ in range(130):
        carrier.now += 1
        carrier.pilot.on_message("state", json.dumps(IDLE | state).encode(), carrier.now)
        reports += carrier.vehicle.step(carrier.now)
    assert [(report.stalled, report.goal) for report in reports] == [(False, FAR), (True, FAR)]


def test_the_facilitys_emergency_stop_does_not_count_as_a_lack_of_headway():
    talk = Talk()
    halted_seconds(talk, range(300), FAR, safetyState={"eStop": "REMOTE", "fieldViolation": False})
    assert halted_seconds(talk, range(300, 310), FAR) == []


def test_a_vehicle_that_is_blocked_inside_its_goals_cell_counts_as_halted_too():
    """Bug 607."""
    talk = Talk()
    busy = {"orderId": talk.turn(0, 1)["orderId"], "nodeStates": [{}], "driving": True}
    assert halted_seconds(talk, range(1, 200), 1, **busy, **at(0.6))[-1:] == [199]


@pytest.mark.parametrize("lag_s", [2, 5, 100])
def test_a_robot_that_restarts_while_its_load_sensor_lags_does_not_undo_the_pick(lag_s):
    """Bugs 605 and 613. The parcel then counted as the next one, and went down that one's chute."""
    carrier, order_id, _ = restarted_in_a_cancelled_pick()
    finished = {"orderId": order_id, "actionStates": [action(order_id, "FINISHED")]}
    for _ in range(10 * lag_s):
        carrier.pilot.on_message("state", json.dumps(IDLE | finished | {"loads": []}).encode(), carrier.now)
        carrier.now += 0.1
        carrier.vehicle.step(carrier.now)
    carrier.hear(**finished, loads=[{}])
    assert (carrier.decks[-1], carrier.vehicle._file.deck.used_holds) == (PARCEL, (b"P",))
