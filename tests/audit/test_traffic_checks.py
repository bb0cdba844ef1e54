"""The audit's own geometry finds contacts and long stands, and nothing in records that have none."""

import math

import pytest

from audit.bodies import Box, close_passes, gap_m
from audit.run import loaded_stands, wrong_parcels
from tests.audit.test_site_checks import broken, line, record


def poses(t, x, loaded=()):
    return line(t, "poses", poses={"robot-0": [x, 0, 0], "robot-1": [0, 0, 0]}, loaded=loaded)


def found(*middle):
    events = sorted(record([], "cancelled") + list(middle), key=lambda event: event["t"])
    return {promise for promise in broken(events) if promise in ("N1", "N10")}


def test_a_turned_corner_reaches_further_than_a_side():
    assert gap_m(Box(0, 0), Box(0.8, 0)) == pytest.approx(0.1)
    assert gap_m(Box(0, 0), Box(0.8, math.pi / 4)) == pytest.approx(0.8 - 0.35 - 0.35 * math.sqrt(2))


def test_a_contact_between_two_frames_is_found():
    frames = [(t, {"a": Box(0, 0), "b": Box(0.8, theta)}) for t, theta in enumerate([0, math.pi / 2])]
    assert [one.gap_m < 0 for one in close_passes(frames)] == [True]


@pytest.mark.parametrize(("x", "failed"), [(0.71, set()), (0.69, {"N1"})])
def test_bodies_that_overlap_break_promise_9(x, failed):
    assert found(poses(1, 1.0), poses(1.1, x)) == failed


@pytest.mark.parametrize(
    ("loaded", "swing_m", "faults", "failed"),
    [
        (["robot-0"], 2, [], {"N10"}),
        (["robot-0"], 4, [], set()),
        ([], 2, [], set()),
        (["robot-0"], 2, [line(30, "episode", t0=10, kind="a pause", nodes=[])], set()),
        (["robot-0"], 2, [line(15, "episode", t0=10, kind="a pause", nodes=[])], {"N10"}),
    ],
)
def test_a_loaded_vehicle_that_gets_nowhere_breaks_promise_7(loaded, swing_m, faults, failed):
    assert found(*(poses(t, 5 + swing_m * (t % 2), loaded) for t in range(70)), *faults) == failed


@pytest.mark.parametrize(("down", "longest"), [([], 69), ([line(20, "down", node="a")], 19)])
def test_a_run_counts_a_stand_only_while_the_robot_runs(down, longest):
    events = [line(1, "handover", robot="a", task="P"), *down, line(70, "end")]
    assert max(loaded_stands(events, [(t, {"a": Box(0, 0)}) for t in range(80)]))[0] == longest


PICK, DROP = line(3, "handover", task="P"), line(4, "drop", task="P", at="eject-0")
DELIVERED = line(5, "outcome", task="P", state="delivered", eject="eject-0")


@pytest.mark.parametrize(
    ("story", "findings"),
    [
        ([PICK, DROP, DELIVERED], 0),
        ([PICK, PICK, DROP, DELIVERED], 1),
        ([PICK, DELIVERED], 1),
        ([PICK, DROP], 1),
        ([PICK, DROP, DELIVERED | {"state": "undeliverable"}], 1),
        ([PICK, DROP | {"at": "eject-1"}, DELIVERED | {"eject": "eject-1"}], 1),
    ],
)
def test_a_run_is_held_against_its_parcels(story, findings):
    saved = [line(1, "submit", task="P", ejects=["eject-0"]), line(2, "ack", task="P")]
    assert len(list(wrong_parcels(saved + story))) == findings
