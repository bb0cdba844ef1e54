"""Solid robots as their chassis shows them: routes, sight, berths, chargers, faults and towing."""

import pytest

from skerry.model.errors import BadInput
from skerry.model.node_names import Kind
from skerry.model.ports import Docking, Label
from skerry.transfer.hardware import Lift
from skerry_testbed.world import physical_events as facts
from skerry_testbed.world.hardware import Hardware
from skerry_testbed.world.physical_events import FaultChange
from skerry_testbed.world.radio_links import Links
from skerry_testbed.world.solid_physics import physics_of
from tests.world.floors import fleet_setup_of

ROWS = [
    "....................",
    "..........E.........",
    *["...................."] * 6,
    "...C................",
    "....................",
    "..........S.........",
    "....................",
]
INDUCT, EJECT = Kind.INDUCT + 0, Kind.EJECT + 0
BATTERY = "[battery]\nrun_s = 100\ncharge_s = 100\nplug_s = 0\nidle_share = 0.1\nstart = [0.5, 0.5]\n"


def at(x, y):
    return y * len(ROWS[0]) + x


class World:
    """Robots drive 1 m a second."""

    def __init__(self, *robots, keys="", tables="", rows=ROWS):
        toml = f"fleet.speed_m_s = [1, 1]\nstations.berths = 2\n{keys}\n[traffic]\ntow_s = 20\n{tables}"
        self.fleet_setup = fleet_setup_of(rows, toml, robots)
        self.facts, self.now, self.heard = [], 0.0, []
        self.physics = physics_of(self.fleet_setup, self.facts.append)
        self.hardware = Hardware(self.physics)
        self.bay = self.fleet_setup.layout.bays[INDUCT]

    def run(self, for_s):
        end = self.now + for_s
        while self.physics.next_s <= end:
            self.now = max(self.now, self.physics.next_s)
            self.heard += [
                (self.now, robot, report.pose) for robot, report in self.hardware.reports(self.now)
            ]
        self.now = end
        return self

    def aim(self, robot, aim):
        self.hardware.pursue(robot, aim, self.now)
        return self

    def fault(self, kind, *nodes, on=True):
        self.physics.apply(FaultChange(self.now, hash((kind, nodes)), kind, nodes, on))
        return self

    def pose(self, robot):
        """The last that it was told."""
        return [pose for _, hearer, pose in self.heard if hearer == robot][-1]

    def on(self, robot):
        return self.physics.bodies.stands_on(robot, self.now)


def test_a_goal_is_reached_as_soon_as_by_a_ghost_but_for_sensing():
    body = "fleet.accel_m_s2 = 2\nfleet.turn_s = 0.1"
    solid = World((2, 9), keys=body).aim(0, at(17, 3)).run(60)
    ghost = physics_of(fleet_setup_of(ROWS, f"fleet.speed_m_s = [1, 1]\n{body}", [(2, 9)]), print)
    ghost.drive(0, at(17, 3), 0.0)
    assert next(t for t, _, pose in solid.heard if pose.done) == pytest.approx(ghost.motion.ends_s[0] + 0.2)
    assert solid.physics.empty_m == pytest.approx(21)


def test_it_takes_the_route_that_it_is_given_even_a_loop():
    loop = at(2, 2), at(3, 2), at(3, 3), at(2, 3), at(2, 2)
    world = World((2, 2)).aim(0, loop).run(2.3)
    assert not any(pose.done for _, _, pose in world.heard) and world.pose(0).cell == at(3, 3)
    assert world.run(9).pose(0).done and world.physics.empty_m == pytest.approx(4)


@pytest.mark.parametrize(("late_s", "ends_on"), [(0, (4, 3)), (1, (5, 2))])
def test_a_new_route_is_joined_at_the_last_held_cell_or_the_vehicle_stops_there(late_s, ends_on):
    world = World((2, 2)).aim(0, at(12, 2)).run(1.5 + late_s)
    world.aim(0, (at(3, 2), at(4, 2), at(4, 3))).run(20)
    assert (world.on(0), world.pose(0).stop_cell, world.pose(0).done) == (
        at(*ends_on),
        at(*ends_on),
        not late_s,
    )


def test_told_to_stand_still_it_rolls_to_its_last_held_cell():
    assert World((2, 2)).aim(0, at(12, 2)).run(1.3).aim(0, None).run(9).on(0) == at(4, 2)


@pytest.mark.parametrize("onward", [at(4, 2), at(3, 3), at(1, 2)])
def test_a_route_that_jumps_or_goes_against_an_arrow_is_a_bug_in_the_robot(onward):
    rows = [*ROWS[:2], ".>" + ROWS[2][2:], *ROWS[3:]]
    with pytest.raises(ValueError, match="no move"):
        World((2, 2), rows=rows).aim(0, (at(2, 2), onward))


def test_a_blocked_vehicle_reports_what_it_sees_and_goes_on_by_itself():
    world = World((2, 5), (6, 5)).aim(0, at(9, 5)).run(30)
    assert (world.pose(0).cell, world.pose(0).sight, world.pose(0).done) == (at(5, 5), (at(6, 5),), False)
    assert world.pose(1).sight == (at(5, 5),)
    assert world.aim(1, at(6, 7)).run(0.3).pose(0).sight == ()
    assert world.run(9).pose(0).done


def test_each_berth_has_the_dock_link_for_a_robot_that_stands_in_it_and_both_load_at_once():
    world = World((15, 5), (5, 5), (10, 7))
    first, second = world.bay.berths
    world.aim(0, first).run(20).aim(1, second).run(20).aim(2, world.bay.line[0]).run(20)
    assert [world.physics.docked(robot, INDUCT, world.now) for robot in range(3)] == [True, True, False]
    assert [world.pose(robot).docking for robot in range(3)] == [*[Docking.IN_BERTH] * 2, Docking.NONE]
    for robot, berth in enumerate(world.bay.berths):
        world.physics.admit(Label(f"t{robot}", INDUCT, EJECT), world.now)
        world.aim(robot, Lift(f"l{robot}", "pick", berth, "induct-0", f"t{robot}"))
    world.run(3.01)
    assert [world.physics.parcels.deck(robot).task for robot in (0, 1)] == ["t0", "t1"]


@pytest.mark.parametrize(("place", "lifts"), [((10, 10), True), ((10, 1), False), ((9, 10), False)])
def test_the_reject_lane_is_reached_only_from_an_eject_stations_berth(place, lifts):
    world = World(place).aim(0, Lift("l", "drop", at(*place), "reject")).run(1)
    assert world.physics.handling(0, world.now) == lifts


def test_a_robot_that_drives_through_a_berth_has_no_dock_link():
    world = World((7, 10)).aim(0, at(13, 10))
    assert not any(world.run(0.1).physics.docked(0, EJECT, world.now) for _ in range(70))
    assert world.on(0) == at(13, 10)


@pytest.mark.parametrize("kind", ["crash", "pause"])
def test_a_stopped_robot_rolls_to_its_last_held_cell_and_keeps_it_until_it_is_towed(kind):
    world = World((4, 5), (2, 5)).aim(0, at(12, 5)).aim(1, at(9, 5)).run(1.3).fault(kind, 0).run(19.9)
    assert (world.on(0), world.on(1)) == (at(6, 5), at(5, 5))
    assert (world.run(9).on(0), world.on(1)) == (None, at(9, 5))
    assert [fact for fact in world.facts if isinstance(fact, facts.Towed)] == [facts.Towed(21.3, 0)]


def test_one_that_recovers_in_time_is_not_towed_and_has_lost_its_route():
    world = World((4, 5)).aim(0, at(12, 5)).run(1.3).fault("pause", 0).run(19).fault("pause", 0, on=False)
    assert world.run(60).on(0) == at(6, 5) and not world.facts


def test_a_crashed_robot_is_not_pushed_out_of_its_berth_and_comes_back_outside_the_bays():
    world = World((10, 1)).fault("crash", 0).run(19)
    assert world.physics.docked(0, INDUCT, world.now)
    assert not world.run(2).physics.docked(0, INDUCT, world.now)
    cell = world.fault("crash", 0, on=False).run(1).on(0)
    assert cell not in (*world.bay.berths, *world.bay.line) and cell in world.fleet_setup.floor.ways_out(
        at(10, 1)
    )
    assert world.aim(0, at(10, 6)).run(30).pose(0).done


def test_a_towed_robot_is_put_beside_one_that_has_taken_its_place():
    world = World((5, 5), (4, 5)).fault("crash", 0).aim(1, at(5, 5)).run(30).fault("crash", 0, on=False)
    assert (world.on(0), world.on(1)) == (at(5, 4), at(5, 5))


def test_a_freeze_stops_it_where_it_is_and_the_radio_has_its_true_position():
    world = World((2, 5)).aim(0, at(9, 5)).run(1.5).fault("freeze").run(30)
    xy_m = Links(world.fleet_setup, world.physics).layout(world.now).xy_m
    assert xy_m[:, 0].tolist() == pytest.approx([3.3, 5]) and world.pose(0).halted
    assert world.fault("freeze", on=False).run(6).pose(0).done


def test_a_charger_serves_the_robot_on_it_and_one_that_waits_behind_uses_what_standing_does():
    world = World((3, 7), (3, 4), tables=BATTERY).aim(0, at(3, 8)).aim(1, at(3, 8)).run(21.2)
    assert [world.pose(robot).docking for robot in (0, 1)] == [Docking.ON_CHARGER, Docking.NONE]
    first, second = world.physics.charges(world.now)
    assert (first, second) == (pytest.approx(0.5 - 0.0102 + 0.2), pytest.approx(0.5 - 0.03 - 0.0182))
    world.aim(0, at(6, 8)).run(9)
    assert [world.pose(robot).docking for robot in (0, 1)] == [Docking.NONE, Docking.ON_CHARGER]


def test_a_crashed_robot_charges_until_it_is_towed():
    world = World((3, 8), tables=BATTERY).run(0).fault("crash", 0).run(40)
    assert world.physics.charges(world.now) == [pytest.approx(0.7)]


def test_a_flat_robot_is_towed_for_good():
    world = World((0, 5), tables=BATTERY.replace("100", "10", 1)).aim(0, at(19, 5)).run(24)
    assert world.on(0) == at(5, 5) and world.pose(0).charge == 0
    assert world.fault("crash", 0).run(2).fault("crash", 0, on=False).run(60).on(0) is None


def test_more_robots_than_cells_are_refused():
    with pytest.raises(BadInput, match=r"fleet\.robots: expected at most 240 with \[traffic\]"):
        fleet_setup_of(ROWS, "fleet.robots = 241\n[traffic]")
