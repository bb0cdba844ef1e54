"""A robot as a process."""

import time
from typing import NoReturn

from skerry.hub.ports import Disk, Setting
from skerry.hub.strategy import Strategy
from skerry.robot import Robot, RobotRules
from skerry.site.drivers import Clock, LineDriver, RadioDriver, VehicleDriver
from skerry.site.loop import Feed, run_loop


def run_robot(
    setting: Setting,
    strategy: Strategy,
    rules: RobotRules | None = None,
    *,
    radio: RadioDriver,
    dock: LineDriver,
    vehicle: VehicleDriver,
    disk: Disk,
    clock: Clock = time.monotonic,
) -> NoReturn:
    robot = Robot(setting, strategy.bidder(setting, radio), vehicle, dock, disk, rules)
    run_loop(robot, radio, [Feed(vehicle, robot.on_vehicle), Feed(dock, robot.on_dock)], clock)
