"""Berths and their swap time, against scenarios/FORMAT.md."""

from skerry.model.node_names import Kind
from skerry.model.ports import Docking, Label
from skerry_testbed.world.physical_events import FaultChange, Unloaded
from skerry_testbed.world.physics import Physics
from tests.world.floors import fleet_setup_of
from tests.world.lifting import drop, pick, reject

INDUCT, EJECT = Kind.INDUCT + 0, Kind.EJECT + 0
ROWS = ["E.....S", "C......"]
BELT, CHUTE, CHARGER, AWAY = 0, 6, 7, 10


class World:
    """The physics, with a clock that runs its timers as a driver does."""

    def __init__(self, toml, *robots):
        self.facts = []
        self.physics = Physics(
            fleet_setup_of(ROWS, f"fleet.speed_m_s = [1, 1]\n{toml}", robots), self.facts.append
        )
        self.now = 0.0
        self.reports = {}
        for task in "ABCD":
            self.physics.admit(Label(task, INDUCT, EJECT), 0.0)
        self.at(0.0)

    def at(self, until_s):
        while self.physics.next_s <= until_s:
            self.now = max(self.now, self.physics.next_s)
            self.reports.update(self.physics.reports(self.now))
        self.now = until_s
        return self

    def drive(self, robot, goal):
        self.physics.drive(robot, goal, self.now)

    def load(self, robot):
        self.at(self.now)
        lifted = {began.lift.task for began in self.physics.lifts.under_way.values()}
        task = next(label.task for label in self.physics.scan(INDUCT) if label.task not in lifted)
        return pick(self.physics, INDUCT, task, robot, self.now)

    def change(self, kind, *robots, on=True):
        self.physics.apply(FaultChange(self.now, hash((len(kind), robots)), kind, robots, on))

    def linked(self, station=INDUCT):
        return [
            robot
            for robot in self.physics.fleet_setup.robots
            if self.physics.docked(robot, station, self.now)
        ]


def line_of_four(toml="stations.swap_s = 1.4"):
    """They reach the induct station a second apart, in the order 0, 3, 2, 1."""
    world = World(toml, (0, 0), (3, 0), (2, 0), (1, 0))
    for robot in (1, 2, 3):
        world.drive(robot, BELT)
    return world.at(5)


def test_only_a_robot_in_a_berth_has_the_link_and_can_be_loaded():
    world = line_of_four("stations = {berths = 2, swap_s = 1.4}")
    assert world.linked() == [0, 3]
    assert [world.reports[robot].docking for robot in (0, 2)] == [Docking.IN_BERTH, Docking.WAITING_FOR_BERTH]
    assert [world.load(robot) for robot in range(4)] == [True, False, False, True]
    assert world.physics.motion.positions(5.0)[1].tolist() == [BELT] * 4  # so it is for the radio


def test_the_next_in_line_has_the_berth_a_swap_time_after_the_last_has_left():
    world = line_of_four()
    world.load(0)
    world.drive(0, CHUTE)
    assert [world.at(at_s).linked() for at_s in (7.99, 8.24, 8.26, 9.39, 9.41)] == [[0], [0], [], [], [3]]
    assert world.reports[3].docking is Docking.IN_BERTH


def test_one_that_comes_during_the_swap_waits_for_the_rest_of_it():
    world = World("stations.swap_s = 1.4", (0, 0), (1, 0))
    world.drive(0, AWAY)
    world.drive(1, BELT)
    assert [world.at(at_s).linked() for at_s in (1.39, 1.41)] == [[], [1]]


def test_one_that_leaves_the_line_costs_no_swap_and_one_that_pauses_goes_to_the_back():
    world = line_of_four()
    world.change("pause", 3)
    world.at(6).change("pause", 3, on=False)
    world.drive(2, AWAY)
    world.at(7).drive(0, AWAY)
    assert world.at(8.41).linked() == [1]
    world.drive(1, AWAY)
    assert world.at(9.82).linked() == [3]


def test_a_crash_blocks_its_own_berth_only_until_the_robot_is_pushed_clear():
    world = line_of_four("stations = {berths = 2, swap_s = 1.4}")
    world.load(0)
    world.change("crash", 0)
    world.drive(3, AWAY)
    assert [world.at(at_s).linked() for at_s in (6.41, 14.99, 16.39, 16.41)] == [[0, 2], [0, 2], [2], [1, 2]]
    assert world.physics.state(0, 17).deck.task == "A"


def test_nobody_moves_into_a_berth_in_a_freeze():
    world = line_of_four()
    world.drive(0, AWAY)
    world.at(6).change("freeze")
    assert world.at(20).linked() == []
    world.change("freeze", on=False)
    assert world.at(20).linked() == [3]


def test_an_eject_station_has_one_berth_and_its_reject_lane_needs_none():
    world = World("stations = {berths = 2, swap_s = 1.4}", (0, 0), (0, 0))
    for robot in (0, 1):
        world.load(robot)
        world.drive(robot, CHUTE)
    assert world.at(10).linked(EJECT) == [0]
    assert not drop(world.physics, EJECT, 1, 10.0)
    assert reject(world.physics, EJECT, 1, 10.0)
    assert isinstance(world.at(13).facts[-1], Unloaded) and world.facts[-1].rejected


def test_with_no_swap_time_all_have_the_link_and_as_many_are_loaded_as_there_are_berths():
    world = line_of_four("stations.berths = 2")
    assert world.linked() == [0, 1, 2, 3]
    assert [world.load(robot) for robot in (1, 2, 3)] == [True, True, False]
    world.change("crash", 1)
    assert [world.at(8).load(robot) for robot in (3, 0)] == [True, False]
