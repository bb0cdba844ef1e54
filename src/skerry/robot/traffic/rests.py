"""How a robot keeps out of the way: for a while, until its turn at a light, or while it has no job."""

from itertools import islice
from math import inf

from skerry.floors.floor import Cell
from skerry.floors.layout import Role
from skerry.robot.traffic.driver import Driver
from skerry.robot.traffic.manoeuvres import NEARBY, OVER, Manoeuvre, road_nearby
from skerry.robot.traffic.road_map import LEAST_QUIET
from skerry.robot.traffic.trail import ACROSS_M

LEAST_STAY_S = 5.5
"""A robot that has settled for less than this has only passed through."""

_FAR_SEARCHES = (NEARBY, 4_000, 40_000)
_LONG_REST_S = 15.0
_LEGS_TO_START, _LONGER_IF_LATE = 4, 5
"""The longer it has taken to get out of a crowd, the thicker that is, and the longer the rest after it."""
_CHOICES = 4  # of the nearest parking cells, and so many more for each that it has found taken
_ROAD_CHOICES = 150  # of the nearest cells of the road. With fewer, those that rest are a crowd themselves
_MORE_EACH_SECOND = 4  # choices, by the length of the rest
_FURTHEST_S = 55.0  # beyond the nearest. That is less than it costs to pass a robot in a passage
_DRIVES_AWAY, _LONGEST_AWAY_S = 8, 90.0
"""A rest is longer by so many times the drive to quiet road, since a large crowd takes long to thin out."""
_SEEKERS = 5  # for each parking cell, by lot. A whole fleet that sought a few would jam round them
_MOST_TRIES = 8
_IN_THE_WAY_S = 0.5
_ON_THE_ROAD_S = 25.0
_WINDING, _LEGS_BACK = 1.4, 2  # of the way back, against a straight line


class Rest(Manoeuvre):
    """Parks for a while, or for good. It finds a free parking cell by driving to one and looking.

    Where there is none it stands on the road, and moves on whenever another stops beside it. It also moves
    on after some time, if it has somewhere to go, or might bar the way to a robot that it can't see.
    A robot that will soon be wanted here again looks only nearby. If it finds no parking there, it waits on
    the floor's quiet road, since it would add to the jam by driving round in it.
    """

    _leaves_a_crowd = True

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
        share = _SEEKERS * len(driver.road_map.layout.parking) / driver.fleet_size
        self._seeks_parking = not 0 < share < 1 or driver.random.random() < share
        self._has_left = False  # for a quiet part of the floor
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
        self._driver.escape_to(self._choose_a_cell)
        return None

    def _choose_a_cell(self) -> Cell:
        cell = self._parking_cell()
        if cell is None and self._leaves_a_crowd and self._until < inf:
            cell = self._quiet_cell()
        self._cell = self._road_cell() if cell is None else cell
        return self._cell

    def step(self) -> Manoeuvre | None:
        driver, is_parking = self._driver, self._is_parking
        has_driven_round = not is_parking and self._cell in (driver.here, driver.blocker)
        if self._until == -inf or (driver.now >= self._until and has_driven_round):
            return OVER
        if driver.has_arrived:
            bars_others_unseen = driver.road_map.is_blind and driver.here in driver.road_map.narrow
            self.is_settled = is_parking or not (self._has_an_errand or bars_others_unseen)
            self._arrived_at = min(self._arrived_at, driver.now)
            is_in_the_way = driver.has_a_neighbour and not is_parking
            self._move_on_at = min(self._move_on_at, driver.now + _IN_THE_WAY_S) if is_in_the_way else inf
            if not self.is_settled and driver.is_past(driver.trail.since + _ON_THE_ROAD_S):
                return self.start()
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
        if not self._seeks_parking:
            return None
        left_s = self._until - driver.now
        searches: tuple[int, ...] = _FAR_SEARCHES[:1]
        choices = _CHOICES * (1 + len(self._tried)) ** 2
        if not self._has_an_errand:
            searches = _FAR_SEARCHES
        elif driver.state.deck is None and left_s > _LONG_REST_S:  # a herd must spread, or it fills the aisle
            searches, choices = _FAR_SEARCHES[1:2], choices + int(_MORE_EACH_SECOND * left_s)
        for count in searches:
            reached = driver.ways_out(count, passes_lights=count > NEARBY and not self._has_an_errand)
            cells = [cell for cell in reached if road_map.roles[cell] == Role.PARKING]
            if cells := [cell for cell in cells if not (cell in self._tried or driver.has_seen(cell))]:
                limit_s = reached[cells[0]] + _FURTHEST_S
                return driver.random.choice([cell for cell in cells[:choices] if reached[cell] <= limit_s])
        return None

    def _quiet_cell(self) -> Cell | None:
        driver, road_map = self._driver, self._driver.road_map
        if not road_map.quiet or driver.has_precedence:
            return None
        apart_m = road_map.floor.apart_m
        quiet = (cell for cell in driver.ways_out(_FAR_SEARCHES[1]) if cell in road_map.quiet)
        away = (cell for cell in quiet if apart_m(cell, driver.here) > ACROSS_M and not driver.has_seen(cell))
        if len(cells := list(islice(away, LEAST_QUIET))) < LEAST_QUIET:
            return None
        if not self._has_left:
            self._has_left = True
            latest = driver.now + _LONGEST_AWAY_S
            if driver.state.deck is None:  # a herd of spare robots has to stay away for longer still
                latest = max(latest, self._until)
            drive_s = apart_m(cells[0], driver.here) / driver.state.speed_m_s
            self._until = min(self._until + _DRIVES_AWAY * drive_s, latest)
        return driver.random.choice(cells)

    def _road_cell(self) -> Cell:
        driver = self._driver
        nearby = [cell for cell in road_nearby(driver) if driver.road_map.roles[cell] == Role.ROAD]
        cells = [cell for cell in nearby if driver.road_map.floor.apart_m(cell, driver.here) > ACROSS_M]
        cells = cells or nearby[::-1] or [driver.here]
        left_s = self._until - driver.now if self._until < inf else 0.0
        choices = _ROAD_CHOICES + int(_MORE_EACH_SECOND * left_s)
        wide = [cell for cell in cells if cell not in driver.road_map.narrow]
        return driver.random.choice((wide or cells)[:choices])


class RestUntil(Rest):
    """It sets off in time to be back where it began, so many seconds from now."""

    _leaves_a_crowd = False

    def __init__(self, driver: Driver, in_s: float, *, is_queueing: bool = False) -> None:
        super().__init__(driver, in_s, is_queueing=is_queueing)
        self._starts_by, self._origin = inf, driver.here
        # If it could end at once, a line would send it away again at once, and time would never pass.
        self._earliest_end = driver.now + driver.pace.leg_s

    def step(self) -> Manoeuvre | None:
        driver, pace = self._driver, self._driver.pace
        away_m = driver.road_map.floor.apart_m(driver.here, self._origin)
        way_back_s = pace.drive_s(_WINDING * away_m / pace.cell_m) + _LEGS_BACK * pace.leg_s
        ends_at = max(self._until - way_back_s, self._earliest_end)
        return OVER if driver.is_past(ends_at) else super().step()
