"""A *manoeuvre* is one thing that a robot does in traffic. It can put another before itself, and starts anew
when that one is over. Here are the two that only get a robot away from where it is.
"""

from math import inf
from typing import Final

from skerry.floors.floor import Cell
from skerry.floors.layout import Role
from skerry.robot.traffic.driver import Driver

NEARBY = 400  # cells

_A_ROOM = 20  # cells. A robot that can reach fewer passes a light to get away
_WELL_AWAY_M, _NEARER_S_PER_M = 10.0, 1.2
_OPEN = (Role.ROAD, Role.PARKING)


class Manoeuvre:
    is_settled = False
    """It may stand where it is for as long as it likes."""
    is_queueing = False
    """It waits for the berth or the charger that its robot wants."""
    makes_room = False
    """It is finished even if the robot's job changes."""

    def __init__(self, driver: Driver) -> None:
        self._driver = driver

    def start(self) -> "Manoeuvre | None":
        """Gives the driver a route, or names a manoeuvre that has to come first."""
        raise NotImplementedError

    def step(self) -> "Manoeuvre | None":
        """Names a manoeuvre that has to come first, or is `OVER`."""
        raise NotImplementedError


OVER: Final = Manoeuvre.__new__(Manoeuvre)


class DriveOff(Manoeuvre):
    """To a cell on the road, only to get away from where it is."""

    makes_room = True

    def __init__(self, driver: Driver, cell: Cell, barred: Cell | None = None) -> None:
        super().__init__(driver)
        self._cell = cell
        self._barred = barred
        self._has_started = False

    def start(self) -> Manoeuvre | None:
        if self._has_started:
            return OVER
        self._has_started = True
        self._driver.head_for(self._cell, barred=self._barred)
        return None

    def step(self) -> Manoeuvre | None:
        driver = self._driver
        if self._cell in (driver.here, driver.blocker) or driver.has_arrived:
            return OVER
        driver.get_round()
        return None


class LeaveJam(Manoeuvre):
    """Gets well away from where it is, in whichever direction is open."""

    makes_room = True

    def __init__(self, driver: Driver, *, is_queueing: bool = False) -> None:
        super().__init__(driver)
        self.is_queueing = is_queueing
        self._clear_since = inf

    def start(self) -> Manoeuvre | None:
        self._driver.escape_to(self._way_out)
        return None

    def step(self) -> Manoeuvre | None:
        driver = self._driver
        if driver.has_arrived or driver.trail.since_on(driver.here, driver.now) >= self._clear_since:
            driver.trail.since = max(driver.trail.since, self._clear_since)  # a room may be too small
            return OVER
        driver.get_round(self._way_out)
        return None

    def _way_out(self) -> Cell:
        """The cheapest cell that is well away, or if there is none, the dearest."""
        driver, trail, apart_m = self._driver, self._driver.trail, self._driver.road_map.floor.apart_m
        best, least_s, self._clear_since = driver.here, inf, driver.now
        for cell, cost_s in road_nearby(driver).items():
            if cost_s >= least_s:
                break
            nearness_s = _NEARER_S_PER_M * max(0.0, _WELL_AWAY_M - apart_m(cell, driver.here))
            if trail.since_on(cell, driver.now) == driver.now and cost_s + nearness_s < least_s:
                best, least_s = cell, cost_s + nearness_s
            elif least_s == inf:
                best = cell
        return best


def road_nearby(driver: Driver) -> dict[Cell, float]:
    """Cells of the road that may be free, with the seconds that each costs, the cheapest first."""
    roles, reached = driver.road_map.roles, driver.ways_out(NEARBY)
    if len(reached) < _A_ROOM:
        reached = driver.ways_out(NEARBY, passes_lights=True)
    return {
        cell: cost_s
        for cell, cost_s in reached.items()
        if roles[cell] in _OPEN and cell != driver.here and not driver.has_seen(cell)
    }
