"""A robot as a process."""

from typing import NoReturn

from skerry.model.ports import Disk, NodeContext
from skerry.model.strategy import Strategy
from skerry.robot import RobotConfig, RobotNode
from skerry.runtime.drivers.interfaces import Clock, LinkDriver, RadioDriver, VehicleDriver, node_clock
from skerry.runtime.event_loop import Feed, run_loop


def run_robot(
    context: NodeContext,
    strategy: Strategy,
    config: RobotConfig | None = None,
    *,
    radio: RadioDriver,
    dock: LinkDriver,
    vehicle: VehicleDriver,
    disk: Disk,
    clock: Clock = node_clock,
) -> NoReturn:
    robot = RobotNode(context, strategy.bidder(context, radio), vehicle, dock, disk, config)
    run_loop(robot, radio, [Feed(vehicle, robot.on_vehicle), Feed(dock, robot.on_dock)], clock)
