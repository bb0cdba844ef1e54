"""A *manoeuvre* is one thing that a robot does in traffic. It can put another before itself, and starts anew
when that one is over. Here are the two that have no line: driving off, and resting out of the way.
"""

from math import inf
from typing import Final

from skerry.model.floor import Cell
from skerry.model.layout import Role
from skerry.robot.traffic.driver import Driver

_CLEAR_M = 7.0
"""A robot that has driven so far has left a jam."""

_NEARBY = 400  # cells
_FAR_SEARCHES = (_NEARBY, 4_000, 40_000)
_CHOICES = 4  # of the nearest parking cells, and so many more for each that it has found taken
_MOST_TRIES = 8
_IN_THE_WAY_S = 0.5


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


class Rest(Manoeuvre):
    """Parks for a while, or for good. It finds a free parking cell by driving to one and looking.

    Where there is none, a short rest is only a drive round. A robot with nothing to do then stands on the
    road, and moves on whenever another stops beside it.
    """

    def __init__(self, driver: Driver, for_s: float = inf, *, is_queueing: bool = False) -> None:
        super().__init__(driver)
        self.is_queueing = is_queueing
        self.makes_room = not for_s
        self._for_s = for_s
        self._cell = driver.here
        self._tried: set[Cell] = set()
        self._until = self._move_on_at = inf

    @property
    def _is_parking(self) -> bool:
        return self._driver.road_map.roles[self._cell] == Role.PARKING

    def start(self) -> Manoeuvre | None:
        self.is_settled, self._until, self._move_on_at = False, inf, inf
        cell = self._parking_cell()
        self._cell = self._road_cell() if cell is None else cell
        self._driver.head_for(self._cell)
        return None

    def step(self) -> Manoeuvre | None:
        driver, is_short = self._driver, self._for_s < inf
        if is_short and not self._is_parking and self._cell in (driver.here, driver.blocker):
            return OVER
        if driver.has_arrived:
            self.is_settled, self._until = True, min(self._until, driver.now + self._for_s)
            is_in_the_way = bool(driver.state.sight) and not self._is_parking
            self._move_on_at = min(self._move_on_at, driver.now + _IN_THE_WAY_S) if is_in_the_way else inf
            if driver.is_past(self._until):
                return OVER
            return self.start() if driver.is_past(self._move_on_at) else None
        if driver.has_seen(self._cell):
            if len(self._tried) < _MOST_TRIES:
                self._tried.add(self._cell)
            return OVER if is_short and len(self._tried) > 1 else self.start()
        driver.get_round()
        return None

    def _parking_cell(self) -> Cell | None:
        driver, road_map = self._driver, self._driver.road_map
        if not (self._for_s and road_map.layout.parking) or len(self._tried) >= _MOST_TRIES:
            return None
        if road_map.roles[driver.here] == Role.PARKING and driver.stands:
            return driver.here
        for count in _FAR_SEARCHES if self._for_s == inf else (_NEARBY,):
            cells = [cell for cell in driver.nearest(count) if road_map.roles[cell] == Role.PARKING]
            if cells := [cell for cell in cells if not (cell in self._tried or driver.has_seen(cell))]:
                return driver.random.choice(cells[: _CHOICES * (1 + len(self._tried)) ** 2])
        return None

    def _road_cell(self) -> Cell:
        driver, road_map = self._driver, self._driver.road_map
        cells = [cell for cell in driver.nearest(_NEARBY) if road_map.roles[cell] == Role.ROAD]
        cells = [cell for cell in cells if cell != driver.here and not driver.has_seen(cell)]
        clear = [cell for cell in cells if road_map.apart_m(cell, driver.here) >= _CLEAR_M]
        return driver.random.choice(clear[: _NEARBY // 10] or cells or [driver.here])
