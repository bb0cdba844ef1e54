"""A *manoeuvre* is one thing that a robot does in traffic. It can put another before itself, and starts anew
when that one is over. Here are those that have no line: driving off, leaving a jam, and resting.
"""

from math import inf
from typing import Final

from skerry.floors.floor import Cell
from skerry.floors.layout import Role
from skerry.robot.traffic.driver import Driver
from skerry.robot.traffic.trail import ACROSS_M

LEAST_STAY_S = 5.5
"""A robot that has settled for less than this has only passed through."""

_NEARBY = 400  # cells
_FAR_SEARCHES = (_NEARBY, 4_000, 40_000)
_LONG_REST_S = 15.0
_LEGS_TO_START, _LONGER_IF_LATE = 4, 5
"""The longer it has taken to get out of a crowd, the thicker that is, and the longer the rest after it."""
_CHOICES = 4  # of the nearest parking cells, and so many more for each that it has found taken
_MOST_TRIES = 8
_IN_THE_WAY_S = 0.5
_WELL_AWAY_M, _NEARER_S_PER_M = 10.0, 1.2
_LEAST_GAIN = 0.99  # of the time for which it has got nowhere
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

    @property
    def is_at_its_queue(self) -> bool:
        """It stands in the queue for which it has come, or just behind that."""
        return False

    @property
    def has_a_turn(self) -> bool:
        """It is about to be let into a block, which will end its stand."""
        return False

    @property
    def is_spare(self) -> bool:
        """It is near a station at which no parcel waits for it."""
        return False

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
        self._driver.escape_to(self._way_out())
        return None

    def step(self) -> Manoeuvre | None:
        driver = self._driver
        if driver.has_arrived or driver.trail.since_on(driver.here, driver.now) >= self._clear_since:
            return OVER
        driver.get_round(self._way_out)
        return None

    def _way_out(self) -> Cell:
        """The cheapest cell that is well away, or if there is none, the dearest."""
        driver, trail, apart_m = self._driver, self._driver.trail, self._driver.road_map.floor.apart_m
        best, least_s, self._clear_since = driver.here, inf, driver.now
        for cell, cost_s in _road_nearby(driver).items():
            if cost_s >= least_s:
                break
            nearness_s = _NEARER_S_PER_M * max(0.0, _WELL_AWAY_M - apart_m(cell, driver.here))
            if trail.since_on(cell, driver.now) == driver.now and cost_s + nearness_s < least_s:
                best, least_s = cell, cost_s + nearness_s
            elif least_s == inf:
                best = cell
        return best


class Rest(Manoeuvre):
    """Parks for a while, or for good. It finds a free parking cell by driving to one and looking.

    Where there is none it stands on the road, and moves on whenever another stops beside it. A short rest is
    then only a drive round. A robot that will soon be wanted here again looks only nearby.
    """

    def __init__(
        self, driver: Driver, for_s: float = inf, *, parked_s: float = LEAST_STAY_S, is_queueing: bool = False
    ) -> None:
        """It lasts `for_s` from now, and at least `parked_s` from reaching a parking cell."""
        super().__init__(driver)
        self.is_queueing = is_queueing
        self._until = driver.now + for_s
        self._starts_by = driver.now + _LEGS_TO_START * driver.road_map.pace.leg_s
        self._parked_s = parked_s
        self._cell = driver.here
        self._tried: set[Cell] = set()
        self._arrived_at = self._move_on_at = inf

    @property
    def _is_parking(self) -> bool:
        return self._driver.road_map.roles[self._cell] == Role.PARKING

    @property
    def _has_an_errand(self) -> bool:
        return self._until < inf or self._driver.state.deck is not None

    def cut_short(self, at: float = -inf) -> None:
        self._until = min(self._until, at)

    def start(self) -> Manoeuvre | None:
        self._until += _LONGER_IF_LATE * max(0.0, self._driver.now - self._starts_by)
        self._starts_by = inf
        if self._driver.now >= self._until:
            return OVER
        self.is_settled, self._arrived_at, self._move_on_at = False, inf, inf
        cell = self._parking_cell()
        self._cell = self._road_cell() if cell is None else cell
        self._driver.escape_to(self._cell)
        return None

    def step(self) -> Manoeuvre | None:
        driver, is_parking = self._driver, self._is_parking
        has_driven_round = not is_parking and self._cell in (driver.here, driver.blocker)
        if self._until == -inf or (driver.now >= self._until and has_driven_round):
            return OVER
        if driver.has_arrived:
            self.is_settled = is_parking or not self._has_an_errand
            self._arrived_at = min(self._arrived_at, driver.now)
            is_in_the_way = driver.has_a_neighbour and not is_parking
            self._move_on_at = min(self._move_on_at, driver.now + _IN_THE_WAY_S) if is_in_the_way else inf
            if driver.is_past(max(self._until, self._arrived_at + self._parked_s * is_parking)):
                return OVER
            return self.start() if driver.is_past(self._move_on_at) else None
        if driver.has_seen(self._cell):
            if len(self._tried) < _MOST_TRIES:
                self._tried.add(self._cell)
            return self.start()
        driver.get_round()
        return None

    def _parking_cell(self) -> Cell | None:
        driver, road_map = self._driver, self._driver.road_map
        if not road_map.layout.parking or len(self._tried) >= _MOST_TRIES:
            return None
        if road_map.roles[driver.here] == Role.PARKING and driver.stands:
            return driver.here
        is_long = driver.state.deck is None and self._until > driver.now + _LONG_REST_S
        for count in _FAR_SEARCHES[: 1 + is_long + (not self._has_an_errand)]:
            cells = [cell for cell in driver.ways_out(count) if road_map.roles[cell] == Role.PARKING]
            if cells := [cell for cell in cells if not (cell in self._tried or driver.has_seen(cell))]:
                return driver.random.choice(cells[: _CHOICES * (1 + len(self._tried)) ** 2])
        return None

    def _road_cell(self) -> Cell:
        driver = self._driver
        nearby = [cell for cell in _road_nearby(driver) if driver.road_map.roles[cell] == Role.ROAD]
        cells = [cell for cell in nearby if driver.road_map.floor.apart_m(cell, driver.here) > ACROSS_M]
        cells = cells or nearby[::-1] or [driver.here]
        wide = [cell for cell in cells if cell not in driver.road_map.narrow]
        return driver.random.choice((wide or cells)[: _NEARBY // 10])


def _road_nearby(driver: Driver) -> dict[Cell, float]:
    """Cells of the road that may be free, with the seconds that each costs, the cheapest first."""
    roles = driver.road_map.roles
    return {
        cell: cost_s
        for cell, cost_s in driver.ways_out(_NEARBY).items()
        if roles[cell] in _OPEN and cell != driver.here and not driver.has_seen(cell)
    }
