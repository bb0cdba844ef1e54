"""A floor of vehicles with scanners that a test gives orders to, with no robots."""

from math import inf
from random import Random

import numpy as np

from skerry.model.orders import Order, Point
from skerry.model.scanner import Scanner
from skerry_testbed.checker.evidence.contacts import find_contacts
from skerry_testbed.history.pose_rows import stretches
from skerry_testbed.world.scanner_fleet import ScannerFleet
from tests.world.floors import fleet_setup_of

OPEN = fleet_setup_of(["S" + "." * 14 + "E", *["." * 16] * 15], "fleet.robots = 1").floor
EXACT = {"order_s": (0.0, 0.0), "position_error_m": 0.0}


def at(x, y, limit_m_s=inf, **edge):
    """A point, by its column and row."""
    return Point(x, -y, round(y) * OPEN.width + round(x), limit_m_s, **edge)


def line(start, end):
    """The middles of the cells from one to another in the same row or column."""
    steps = abs(end[0] - start[0]) + abs(end[1] - start[1])
    return [at(*map(float, xy)) for xy in np.linspace(start, end, steps + 1)]


class ScannerFloor:
    def __init__(self, *places, seed=0, accel_m_s2=2.0, turn_s=0.5, **scanner):
        """All vehicles face north, and fill their square unless the data sheet lets them be smaller."""
        cells, speeds = [at(*place).cell for place in places], [1.5] * len(places)
        scanner.setdefault("least_body_m", scanner.get("body_m", Scanner().body_m))
        body = {"accel_m_s2": accel_m_s2, "turn_s": turn_s}
        self.fleet = ScannerFleet(OPEN, cells, speeds, Scanner(**scanner), **body, rng=Random(seed))
        self.now, self.blocks = 0.0, []

    def order(self, robot, points, order_id=1, first=0):
        self.fleet.release(robot, Order(order_id, tuple(points), first), self.now)

    def run(self, seconds):
        self.now += seconds
        self.blocks.append(self.fleet.poses.take(self.fleet.advance(self.now)))

    def run_until(self, holds, most_s=30):
        """Gives how long it took."""
        began = self.now
        while not holds():
            assert self.now < began + most_s
            self.run(0.05)
        return self.now - began

    def progress(self, robot=0):
        return self.fleet.vehicles[robot].progress()

    def place(self, robot=0):
        """Where its body really is, as a column and a row."""
        return self.fleet.vehicles[robot].x, -self.fleet.vehicles[robot].y

    def recorded(self, robot, times):
        """Its x, y and heading by the record."""
        (stretch,) = stretches(self.blocks, 0)
        return stretch.poses(stretch.row_at(np.full(len(times), robot), times), times)

    @property
    def contacts(self):
        return find_contacts(self.blocks)

    @property
    def protective_stops(self):
        return [robot for block in self.blocks for robot in block.protective_stops]
