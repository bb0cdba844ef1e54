"""A robot as a process."""

from typing import NoReturn

from skerry.robot import RobotNode
from skerry.runtime.drivers.interfaces import Clock, Inbox, LinkDriver, RadioInbox, node_clock
from skerry.runtime.event_loop import Feed, run_loop
from skerry.transfer import ChassisVehicle


def run_robot(
    robot: RobotNode,
    vehicle: ChassisVehicle,
    *,
    radio: RadioInbox,
    dock: LinkDriver,
    news: Inbox[object],
    clock: Clock = node_clock,
) -> NoReturn:
    """`news` has something whenever the vehicle is to ask its chassis."""
    run_loop(robot, radio, [Feed(news, lambda *_: vehicle.wake()), Feed(dock, robot.on_dock)], clock)
