"""What a paused robot lets its vehicle do."""

from types import SimpleNamespace

from skerry.transfer.hardware import Pose
from skerry.transfer.paused_chassis import PausedChassis

HERE, FAR = 7, 20


class Chassis:
    def __init__(self):
        self.aims = []

    def pursue(self, aim, now):
        self.aims.append(aim)
        return Pose(HERE, done=aim == HERE)


def aims_in_a_pause(before, *goals):
    chassis, orders = Chassis(), SimpleNamespace(has_a_pause=False, fleet_is_paused=False, paused_cells=())
    paused = PausedChassis(SimpleNamespace(orders=orders), chassis)
    paused.pursue(before, 0.0)
    orders.has_a_pause = orders.fleet_is_paused = True
    for now, goal in enumerate(goals, 1):
        paused.pursue(goal, now)
    return chassis.aims[1:]


def test_a_vehicle_that_a_pause_has_stopped_does_not_drive_to_the_middle_of_its_cell():
    """Bug 3450. A robot that loses its goal heads for the cell that it is on."""
    assert aims_in_a_pause(FAR, FAR, HERE, HERE) == [None, None, None]


def test_a_paused_vehicle_keeps_the_berth_that_it_has_reached():
    assert aims_in_a_pause(HERE, HERE, HERE) == [HERE, HERE]
