"""Vehicles that turn and stop in other ways than the test world's, all of which the standard allows."""

from cmath import phase, rect
from itertools import pairwise
from math import pi, remainder, tau

import pytest

from skerry.floors.floor import map_text, parse_floor
from skerry.model.orders import SLIGHT_BEND_RAD
from skerry.model.vehicle_faults import VehicleFault
from skerry.transfer.hardware import Lift
from tests.vehicles.habits import having
from tests.vehicles.piloted import with_pilots
from tests.vehicles.rigs import Wired
from tests.vehicles.virtual_agv import Agv, place_of

ROWS = ["E...C..S", *["........"] * 4]
FLOOR = parse_floor(map_text(ROWS))


@pytest.fixture(autouse=True)
def pilots(monkeypatch):
    with_pilots(monkeypatch)


class RotatesOn(Agv):
    """It stops turning only where its base ends. `sweeps` has the angle of each turn that it has begun."""

    def __init__(self, *more):
        self.sweeps, self.is_turning = [], False
        super().__init__(*more)

    def pass_node(self, node):
        before = self.theta
        super().pass_node(node)
        if angle := abs(remainder(self.theta - before, tau)):
            self.sweeps.append(angle + (self.sweeps.pop() if self.is_turning else 0))
        self.is_turning = bool(angle and self.nodes)


@pytest.mark.parametrize(
    ("cell", "aim"),
    [
        (0, Lift("1", "pick", 0, "induct-0")),
        (7, Lift("1", "drop", 7, "eject-0")),
        (4, None),
    ],
    ids=["a belt", "a chute", "a charger"],
)
def test_a_turn_to_a_stations_heading_is_made_in_parts(cell, aim):
    """Bug 4271."""
    wired = Wired(RotatesOn, FLOOR, at=complex(cell))
    wired.agv.aboard, wired.agv.percent = int(cell == 7), 20.0
    wired.pilot.on_plan(FLOOR, {cell: pi / 2})
    assert wired.run(aim, 30, lambda pose: wired.agv.lift or wired.agv.charging)
    assert wired.agv.theta == pytest.approx(pi / 2) and max(wired.agv.sweeps) < pi / 4


def test_the_parts_of_a_turn_do_not_run_together():
    """Bug 4272."""
    wired = Wired(RotatesOn, FLOOR, at=2 + 0j)
    assert wired.reach(2 + FLOOR.width)
    assert len(wired.agv.sweeps) > 10 and max(wired.agv.sweeps) < pi / 4


class StopsOnEachNode(Agv):
    def pass_node(self, node):
        super().pass_node(node)
        self.driving &= "theta" not in node["nodePosition"]


def test_a_vehicle_that_shows_a_stop_within_a_turn_gets_the_other_parts_at_once():
    wired = Wired(StopsOnEachNode, FLOOR, at=2 + 0j)
    assert wired.reach(2 + FLOOR.width)
    assert len(wired.agv.orders) <= 4 and len(wired.agv.orders[0]["edges"]) == 2


class IsStoppedHalfway(RotatesOn):
    """Its field is violated on the first node of a turn. It then waits for its restart with a clear field."""

    stopped_at = None

    def pass_node(self, node):
        super().pass_node(node)
        if self.sweeps and self.stopped_at is None:
            self.stopped_at, self.blocked, self.driving = self.now, True, False

    def tick(self, now):
        if self.stopped_at is None or now >= self.stopped_at + 1.5:
            super().tick(now)
        else:
            self.now, self.blocked = now, now < self.stopped_at + 0.5
            self.say()


def test_a_protective_stop_within_a_turn_shows_no_stop_on_each_node():
    """Bug 4490."""
    wired = Wired(IsStoppedHalfway, FLOOR, at=2 + 0j)
    assert wired.reach(2 + FLOOR.width)
    assert len(wired.agv.sweeps) > 10 and max(wired.agv.sweeps) < pi / 4


class ReportsEarly(Agv):
    """It reports a node, and turns on it once nobody stands in its circle."""

    is_barred, owed = True, None

    def pass_node(self, node):
        before = self.theta
        super().pass_node(node)
        if self.is_barred and self.theta != before:
            self.owed, self.theta = self.theta, before

    def tick(self, now):
        if self.owed is not None and not self.is_barred:
            self.theta, self.owed = self.owed, None
        self.blocked = self.owed is not None
        super().tick(now)

    def take(self, order, nodes):
        self.owed = self.owed if order["orderUpdateId"] else None
        super().take(order, nodes)


def test_a_vehicle_whose_turn_is_barred_has_not_ignored_it():
    """Bug 4273."""
    wired = Wired(ReportsEarly, FLOOR, at=2 + 0j)
    wired.run(goal := 2 + FLOOR.width, 8)
    assert wired.agv.orders
    wired.agv.is_barred = False
    assert wired.reach(goal) and wired.pilot.fault() is None


def in_a_closed_aisle(**pause):
    wired = Wired(Agv, FLOOR, at=3 - 4j)
    wired.agv.theta = pi / 2
    assert wired.reach(3 + 3 * FLOOR.width)
    wired.pilot.keep_out_of(**{"paused": ()} | pause)
    wired.pilot.on_plan(parse_floor(map_text([*ROWS[:4], "@@@@@@@@"])))
    wired.agv.at, wired.agv.theta, earlier = 3 - 4j, 0.0, len(wired.agv.orders)
    wired.run(None, 20)
    return wired, wired.agv.orders[earlier:]


@pytest.mark.parametrize("pause", [{"fleet_is_paused": True}, {"paused": {3 + 4 * FLOOR.width}}])
def test_a_vehicle_leaves_a_closed_aisle_only_after_the_resume(pause):
    """Bug 4274."""
    wired, orders = in_a_closed_aisle(**pause)
    assert not orders
    wired.pilot.keep_out_of(())
    wired.run(None, 20)
    assert wired.agv.at == pytest.approx(3 - 3j)


def test_the_turn_that_leads_out_of_a_closed_aisle_is_made_in_parts():
    """Bug 4279."""
    wired, orders = in_a_closed_aisle()
    assert wired.agv.at == pytest.approx(3 - 3j)
    nodes = [node["nodePosition"] for order in orders for node in order["nodes"]]
    headings = [0.0, *(node["theta"] for node in nodes if "theta" in node), pi / 2]
    assert all(abs(b - a) < 2 * SLIGHT_BEND_RAD for a, b in pairwise(headings)), headings


class NotesEachSweep(RotatesOn):
    """`sweeps` also has the turns with which it sets off along an edge."""

    def drive(self, gap_s):
        if abs(line := place_of(self.nodes[0]) - self.at) > 0.002:
            self.sweeps.append(abs(remainder(phase(line) - self.theta, tau)))
            self.theta, self.is_turning = phase(line), False
        super().drive(gap_s)


def deep_in_a_closed_aisle(kind=NotesEachSweep, at=4 - 4j, theta=0.0):
    """The aisle is the two lowest rows, but for the cell (3, 3)."""
    rows = [*ROWS[:3], "@@@.@@@@", "........"]
    wired = Wired(kind, floor := parse_floor(map_text(rows)), at=3 - 3j)
    assert wired.reach(3 + 3 * floor.width)
    wired.pilot.on_plan(parse_floor(map_text([*rows[:4], "@@@@@@@@"])))
    wired.agv.at, wired.agv.theta = at, theta
    return wired


@pytest.mark.parametrize("at", [4 - 4j, 3.6 - 4j, 4.3 - 4.2j])
def test_no_turn_is_whole_on_the_way_out_of_a_closed_aisle_or_just_after_it(at):
    """The traffic pilot has a goal all the while, and its first order must fit the heading on arrival."""
    wired = deep_in_a_closed_aisle(at=at)
    assert wired.run(goal := 3 + FLOOR.width, 300, lambda _: abs(wired.agv.at - (3 - 3j)) < 0.05)
    assert max(wired.agv.sweeps) < 0.025
    assert wired.reach(goal) and max(wired.agv.sweeps) < pi / 8


def test_a_vehicle_is_led_out_of_a_closed_aisle_after_its_robot_has_restarted():
    """Bug 4711."""
    wired = deep_in_a_closed_aisle()
    wired.kill()
    wired.floor = parse_floor(map_text([*ROWS[:3], "@@@.@@@@", "@@@@@@@@"]))
    wired.start()
    assert wired.run(None, 300, lambda _: abs(wired.agv.at - (3 - 3j)) < 0.05)


def test_the_way_out_of_a_closed_aisle_leads_round_a_stopped_vehicle():
    """Bug 4712. The aisle is two cells wide."""
    rows = [*ROWS[:2], "@@..@@@@", "........", "........"]

    wired = Wired(Agv, floor := parse_floor(map_text(rows)), at=3 - 2j)
    assert wired.reach(3 + 2 * floor.width)
    wired.pilot.on_plan(parse_floor(map_text([*rows[:3], "@@@@@@@@", "@@@@@@@@"])))
    wired.agv.at, wired.agv.theta = 6 - 3j, pi
    wired.agv.is_in_the_way = lambda at: abs(at - (4 - 3j)) < 0.85
    assert wired.run(None, 400, lambda _: abs(wired.agv.at - (3 - 2j)) < 0.05)


def test_and_to_another_mouth_if_that_one_stands_on_the_nearest_open_cell():
    rows = [*ROWS[:2], "@@..@@@@", "........", "........"]
    wired = Wired(Agv, floor := parse_floor(map_text(rows)), at=3 - 2j)
    assert wired.reach(3 + 2 * floor.width)
    wired.pilot.on_plan(parse_floor(map_text([*rows[:3], "@@@@@@@@", "@@@@@@@@"])))
    wired.agv.at, wired.agv.theta = 3 - 4j, pi / 2
    wired.agv.is_in_the_way = lambda at: abs(at - (3 - 2j)) < 0.85
    assert wired.run(None, 400, lambda _: abs(wired.agv.at - (2 - 2j)) < 0.05)


def test_the_way_out_leads_through_no_aisle_that_was_closed_earlier():
    rows = [*ROWS[:3], "@.@@@.@@", "........"]
    wired = Wired(Agv, floor := parse_floor(map_text(rows)), at=5 - 3j)
    assert wired.reach(5 + 3 * floor.width)
    wired.pilot.on_plan(parse_floor(map_text([*rows[:3], "@@@@@.@@", rows[4]])))
    wired.run(None, 5)
    wired.pilot.on_plan(parse_floor(map_text([*rows[:3], "@@@@@.@@", "@@@@@@@@"])))
    wired.agv.at, wired.agv.theta = 1 - 4j, 0.0
    assert wired.run(None, 200, lambda _: wired.agv.at.imag > -3.05)
    assert wired.agv.at.real == pytest.approx(5)


def test_a_vehicle_that_ignores_turns_is_not_led_out_of_a_closed_aisle():
    def pass_node(agv, node):
        before = agv.theta
        Agv.pass_node(agv, node)
        agv.theta = before

    wired = deep_in_a_closed_aisle(having(pass_node=pass_node))
    wired.run(None, 60)
    assert wired.agv.at == 4 - 4j and wired.pilot.fault() is VehicleFault.IGNORES_TURNS


def test_the_way_out_of_a_closed_aisle_goes_on_after_a_pause_and_a_cut():
    wired = deep_in_a_closed_aisle()
    assert wired.run(None, 100, lambda _: wired.agv.at.real < 3.8)
    wired.pilot.keep_out_of((), fleet_is_paused=True)
    wired.run(None, 1)
    at = wired.agv.at
    wired.run(None, 10)
    assert wired.agv.at == at and at.real > 3.1
    wired.pilot.keep_out_of(())
    assert wired.run(None, 100, lambda _: wired.agv.theta < 2.5 and wired.agv.at.real < 3.05)
    wired.disconnect()
    wired.run(None, 3)
    wired.connect()
    assert wired.run(None, 100, lambda _: abs(wired.agv.at - (3 - 3j)) < 0.05)
    assert max(wired.agv.sweeps) < 0.025


def stop_short(agv, gap_s):
    is_last = len(agv.nodes) == 1 or "theta" in agv.nodes[1]["nodePosition"]
    line = place_of(agv.nodes[0]) - agv.at
    if "theta" in agv.nodes[0]["nodePosition"] or (is_last and abs(line) <= 0.046):
        agv.pass_node(agv.nodes.pop(0))
    else:
        Agv.drive(agv, min(gap_s, (abs(line) - 0.045 * is_last) / agv.speed_m_s + 1e-6))


@pytest.mark.parametrize("heading", [0, pi / 2, pi])
def test_a_vehicle_that_stops_short_gets_away_from_just_off_a_middle(heading):
    """Bug 4276. A drive onto that middle is too short to move it."""
    wired = Wired(having(drive=stop_short), FLOOR, at=3 - 2j + (-0.04 + 0.035j) * rect(1, heading))
    wired.agv.theta = heading
    assert wired.reach(6 + 2 * FLOOR.width, within_s=90)
