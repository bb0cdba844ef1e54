"""An emulated chassis and conveyor, joined to the world as a driver joins them."""

import pytest

from skerry.model.node_names import Kind
from skerry.model.ports import Label
from skerry.transfer.hardware import Lift, Sensed
from skerry_testbed.world.emulated_hardware import EmulatedChassis, EmulatedConveyor
from skerry_testbed.world.hardware import Hardware, Sensors
from skerry_testbed.world.physical_events import FaultChange, Loaded
from skerry_testbed.world.physics import Physics
from tests.world.floors import fleet_setup_of

INDUCT, EJECT = Kind.INDUCT + 0, Kind.EJECT + 0
A, CHUTE = Label("A", INDUCT, EJECT), 6
PICK = Lift("1", "pick", 0, "induct-0", "A")


class World:
    def __init__(self, settings=""):
        self.facts, self.told, self.now, self.reports = [], [], 0.0, 0
        self.physics = Physics(fleet_setup_of(["E.....S", "......."], settings, [(0, 0)]), self.facts.append)
        self.hardware = Hardware(self.physics)
        self.chassis = EmulatedChassis(1.5, self._tell)
        self.belt = EmulatedConveyor(lambda call: self.hardware.serve(INDUCT, call, self.now))
        self.belt.admit(A)
        self.pursue(None, 0)

    def _tell(self, call):
        self.told.append(call.aim)
        self.hardware.pursue(0, call.aim, self.now)

    def pursue(self, aim, for_s):
        """Asks the chassis now, and at each report."""
        until_s, pose = self.now + for_s, self.chassis.pursue(aim, self.now)
        while self.physics.next_s <= until_s:
            self.now = max(self.now, self.physics.next_s)
            for _, report in self.hardware.reports(self.now):
                self.reports += 1
                self.chassis.on_report(report)
                pose = self.chassis.pursue(aim, self.now)
        self.now = until_s
        return pose


@pytest.mark.parametrize(("wrong", "gone", "left"), [(None, 1, ["A", ""]), (0, 0, ["", "B"])])
def test_each_position_is_lifted_and_sensed_by_itself(wrong, gone, left):
    world = World("fleet.load_positions = 2")
    world.belt.admit(second := Label("B", INDUCT, EJECT))
    world.pursue(PICK, 3)
    pick = Lift("2", "pick", 0, "induct-0", "B", position=1)
    assert world.pursue(pick, 2.9).positions == (Sensed(True, "A", A), Sensed(False))
    assert world.pursue(pick, 0.2).positions == (Sensed(True, "A", A), Sensed(True, "B", second))
    world.physics.wrong_position = lambda robot, lift: wrong
    pose = world.pursue(Lift("3", "drop", CHUTE, "eject-0", "B", position=1), 10)
    assert pose.done and [one.load_id for one in pose.positions] == left
    assert (world.facts[-1].position, world.facts[-1].label.task) == (gone, "AB"[gone])


def test_a_chassis_is_told_each_aim_once_and_is_silent_while_it_stands():
    world = World()
    assert not world.pursue(CHUTE, 3).done and world.pursue(CHUTE, 2).done
    reports = world.reports
    assert world.pursue(None, 600).done and world.pursue(CHUTE, 600).done
    assert (world.told, world.reports) == ([CHUTE], reports) and reports < 10


def test_a_new_aim_is_not_reached_just_because_the_last_report_says_done():
    assert not World().chassis.pursue(PICK, 0.0).done


def test_after_a_pause_it_is_told_its_aim_again():
    world = World()
    world.pursue(CHUTE, 1)
    world.physics.apply(FaultChange(world.now, 0, "pause", (0,)))
    world.pursue(CHUTE, 20)
    world.physics.apply(FaultChange(world.now, 0, "pause", (0,), on=False))
    assert (world.pursue(CHUTE, 10).cell, world.told) == (CHUTE, [CHUTE, CHUTE])


def test_a_lift_is_made_once_however_often_it_is_asked_for():
    world = World()
    world.belt.open("A", 0, "token")
    assert not world.pursue(PICK, 2.9).done and world.belt.has_passed("A") is False
    pose = world.pursue(PICK, 0.2)
    assert (pose.done, pose.label, pose.last_lift, world.belt.has_passed("A")) == (True, A, "1", True)
    world.pursue(1, 5)
    assert world.pursue(PICK, 10).done
    assert [fact.token for fact in world.facts if isinstance(fact, Loaded)] == ["token"]


def test_hardware_without_sensors_tells_nothing():
    world = World()
    world.hardware.sensors[0] = world.hardware.sensors[INDUCT] = Sensors(False, False, False, False, False)
    pose = world.pursue(PICK, 4)
    assert (pose.done, pose.loaded, pose.load_id, pose.label) == (True, None, "", None)
    assert (world.belt.scan(), world.belt.has_passed("A")) == (None, None)
