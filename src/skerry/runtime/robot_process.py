"""A robot as a process."""

from typing import NoReturn

from skerry.runtime.assembly import Assembly
from skerry.runtime.drivers.interfaces import Clock, LinkDriver, RadioDriver, VehicleDriver, node_clock
from skerry.runtime.event_loop import Feed, run_loop


def run_robot(
    assembly: Assembly,
    *,
    radio: RadioDriver,
    dock: LinkDriver,
    vehicle: VehicleDriver,
    clock: Clock = node_clock,
) -> NoReturn:
    robot = assembly.robot(radio, dock, vehicle)
    run_loop(robot, radio, [Feed(vehicle, robot.on_vehicle), Feed(dock, robot.on_dock)], clock)
