"""The site audit's checks of load positions, pauses and dispatches tell true records from false ones."""

import pytest

from tests.audit.test_site_checks import TASK, broken, lift, line, record, request, shown

PICK, DROP = lift(3, "pick", "induct-0"), lift(9, "drop", "eject-0")
LEAVES = line(5, "drove", robot="robot-0", x=1, y=1)
PAUSED = line(20, "pause_command", t0=19, place=None, on=True, exit=0, status=200)
RESUMED = line(41, "pause_command", t0=40, place=None, on=False, exit=0, status=200)
AISLE = {"place": "aisle"}
LOST_DISK = [
    line(27, "kill", node="robot-0", dead_by=27),
    line(28, "disk", node="robot-0", kind="empty"),
    line(29, "started", node="robot-0"),
]


def site(middle, *outcome, trip=7, **settings):
    events = record(middle, *(outcome or ["delivered"]))
    events[0]["began"] = 0
    events[1] |= {"has_parcels": True, "positions": {"robot-0": 2}, "places": {"aisle": [7, 3, 11, 4]}}
    events[1] |= settings
    for event in events:
        if event.get("answer", {}).get("state") == "delivered":
            event["answer"]["trip"] = trip
    return events


def new(events):
    return {promise for promise in broken(events) if promise[0] in "MF"}


def other(t, action, at, barcode="Q"):
    return lift(t, action, at) | {"uid": f"{barcode}#1@0/0"}


def tour(*barcodes):
    stops = [{"id": barcode, "state": "picked_up"} for barcode in barcodes]
    return request(6, "read", 200, shown("picked_up") | {"robot": "robot-0", "tour": stops})


def drove(t, x=8):
    return line(t, "drove", robot="robot-0", x=x, y=3)


def orders(t, is_paused):
    return request(t, "orders", 200, {"fleet_is_paused": is_paused, "paused": []}, task=None)


def parked(x, aboard=0):
    vehicle = {"robot": "robot-0", "x": x, "y": 3, "aboard": aboard}
    return line(50, "dispatched", place="aisle", vehicles=[vehicle])


def order(*speeds):
    return line(4, "order_taken", robot="robot-0", speeds=speeds, is_released=True)


SECOND = other(4, "pick", "induct-0")


@pytest.mark.parametrize(
    ("middle", "settings", "promises"),
    [
        ([SECOND, tour("P", "Q")], {}, set()),
        ([SECOND, other(4.5, "pick", "induct-0", "R")], {}, {"M2"}),
        ([SECOND | {"stacked": True}], {}, {"M2"}),
        ([other(4, "pick", "induct-1")], {}, {"M2"}),
        ([SECOND], {"belt": "fifo"}, {"M3"}),
        ([], {"trip": None}, {"M4"}),
        ([], {"positions": {"robot-0": 1}}, {"M4"}),
        ([SECOND, tour("P", "R")], {}, {"M4"}),
        ([SECOND, tour("Q")], {}, {"M4"}),
        ([PAUSED, RESUMED, drove(21), drove(42), orders(30, True), orders(50, False)], {}, set()),
        ([PAUSED, RESUMED, drove(30)], {}, {"F1"}),
        ([PAUSED, RESUMED, *LOST_DISK, drove(30)], {}, set()),
        ([PAUSED, RESUMED, *LOST_DISK, drove(36)], {}, {"F1"}),
        ([PAUSED, RESUMED, LOST_DISK[0], LOST_DISK[2], drove(30)], {}, {"F1"}),
        ([PAUSED, RESUMED, orders(30, False)], {}, {"F3"}),
        ([PAUSED, RESUMED, orders(50, True)], {}, {"F3"}),
        ([PAUSED | AISLE, drove(30, x=2), drove(33), drove(34)], {}, set()),
        ([PAUSED | AISLE, drove(30), drove(33)], {}, {"F5"}),
        ([PAUSED | AISLE, drove(30) | {"ev": "lift_began"}], {}, {"F5"}),
        ([parked(8)], {}, set()),
        ([parked(2)], {}, {"F6"}),
        ([parked(8, aboard=1)], {}, {"F6"}),
        ([order(1.0, 0.3)], {"steers_round": False}, set()),
        ([order(1.0, None)], {"steers_round": False}, {"F7"}),
    ],
)
def test_a_robot_is_judged_by_what_its_vehicle_does(middle, settings, promises):
    assert new(site([PICK, LEAVES, DROP, *middle], **settings)) == promises


def test_a_robot_that_outstays_the_dwell_is_found():
    assert new(site([PICK, LEAVES | {"t": 25}, DROP | {"t": 30}])) == {"M6"}


@pytest.mark.parametrize(("pauses", "promises"), [([PAUSED], {"F4"}), ([PAUSED, RESUMED], set())])
def test_a_carrier_is_not_given_up_in_a_pause(pauses, promises):
    assert new(site([PICK, LEAVES, *pauses], "undeliverable", "carrier_lost")) == promises


@pytest.mark.parametrize(("looked_at", "promises"), [(85, set()), (70, {"F9"})])
def test_a_carrier_far_from_a_paused_place_is_given_up(looked_at, promises):
    middle = [PICK, LEAVES, PAUSED | AISLE, line(looked_at, "out_of_reach", task=TASK)]
    assert new(site(middle, "undeliverable", "carrier_lost")) == promises


@pytest.mark.parametrize(
    ("reason", "promises"), [("unconfirmed", set()), ("carrier_lost", {"C7", "C10", "P1"})]
)
def test_a_parcel_that_fell_from_the_wrong_position_has_to_end_unconfirmed(reason, promises):
    mishap = line(8, "mishap", kind="wrong position", task=TASK, shared=True)
    astray = lift(9, "drop", "eject-1") | {"astray": True}
    assert broken(site([PICK, LEAVES, mishap, astray], "undeliverable", reason)) - {"B10"} == promises
