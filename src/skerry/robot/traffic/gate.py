"""The queue before a two-way block, on the places that leave the block's exit free.

Nobody can see into a block. But a robot that has queued behind another knows when that one went in. If their
goal lies in the block, it waits for as long as the other needs to come out. Otherwise it follows that one,
unless it has had to stop on the mouth.

A robot takes a place only if its turn will come before it has stood for a minute. If not, it parks for some
turns, and then tries again and again. So only those that have waited long compete for the last place.
"""

from collections.abc import Sequence
from math import inf

from msgspec.structs import replace

from skerry.floors.floor import Cell
from skerry.floors.layout import Mouth
from skerry.robot.traffic.driver import Driver
from skerry.robot.traffic.manoeuvres import OVER, LeaveJam, Manoeuvre, Rest

_SHOW_S = 1.5  # on the first place, so that the next robot sees it there
_LONGEST_STAND_S = 53.0
_SERVED_BY_S, _LEGS_TO_GO_IN = 66.0, 6  # which shortens that for a slow vehicle
_STALE_S = 22.0  # if it has got nowhere for so long, it drives off before it queues
_LEGS_TO_TRY_AGAIN = 11
_STREAM_S = 20.0  # for which robots may keep coming out of a door
_SLACK_S = 0.5
_OVERSTAY_S = 8.0  # by which a robot that keeps its place is taken for dead
_AT_THE_SIDE_S = 0.5
_AT_THE_TAIL_S = 2.0
_NEWCOMERS_PLACES = 2
_TURNS_AWAY, _LONGEST_AWAY_S = 3.5, 90.0  # after the first time that it has got no place
_LEAST_AWAY_S = 6.0
_MOST_REFUSALS = 12
_GAP = (1.4, 1.8)  # in those that come out of a door, as a multiple of the time to move up by one cell


def stay_s(driver: Driver, way_in: Sequence[Cell]) -> float:
    """From leaving the first place until the mouth is free again, without the time at the goal."""
    pace, equipment = (
        replace(driver.road_map.pace, speed_m_s=driver.state.speed_m_s),
        driver.road_map.equipment,
    )
    ground = driver.road_map.ground
    drive_s = pace.drive_s(ground.along(way_in, pace.speed_m_s / pace.cell_m)[-1])
    drive_s += len(ground.corners(way_in)) * equipment.leg_overhead_s(pace.speed_m_s)
    return pace.drive_s(1) + 3 * equipment.turn_s + 2 * drive_s + _SLACK_S


class Gate(Manoeuvre):
    def __init__(
        self, driver: Driver, mouth: Mouth, *, behind_s: float = 0.0, wait_s: float = 0.0, refusals: int = 0
    ) -> None:
        """It goes in `behind_s` after the robot ahead, and not before it has been first for `wait_s`."""
        super().__init__(driver)
        self.mouth = mouth
        self.is_open = False
        self._way = mouth.waiting[::-1]
        self._behind_s = behind_s
        self._wait_s = max(wait_s, _SHOW_S * bool(behind_s))
        self._refusals = refusals
        self._has_been_away = False
        self._began_at = driver.now
        self._first_at, self._ahead_at = inf, -inf  # since when it is first, and when it last saw one ahead

    @property
    def has_a_turn(self) -> bool:
        return bool(self._behind_s) and self._driver.here in self._way

    @property
    def is_at_its_queue(self) -> bool:
        return self._driver.here in self._way or self._driver.blocker in self._way

    @property
    def _is_stale(self) -> bool:
        """One that has had to back out must have the time to be turned back once more."""
        driver = self._driver
        next_try_s = _LEGS_TO_TRY_AGAIN * driver.road_map.pace.leg_s * bool(self._refusals)
        return driver.now > driver.trail.since + min(_STALE_S, _LONGEST_STAND_S - next_try_s)

    def start(self) -> Manoeuvre | None:
        self._first_at, self._ahead_at, self.is_queueing = inf, -inf, False
        if self._behind_s and not self._has_been_away and self._is_stale:
            self._has_been_away = True  # a short dead end and its queue may all lie near one spot
            return LeaveJam(self._driver)
        expects_a_queue = self._behind_s and self._refusals
        self._driver.head_for(self._way[0 if expects_a_queue else -1], self._way, barred=self.mouth.cell)
        return None

    def step(self) -> Manoeuvre | None:
        driver, way = self._driver, self._way
        self.is_queueing = self.has_a_turn
        if way[-1] in driver.state.sight:
            self._ahead_at = inf
        elif self._ahead_at == inf:
            self._ahead_at = driver.now
        if driver.here == way[-1]:
            return self._at_the_head()
        if driver.blocker not in way:
            if driver.blocker in driver.obstacles.staying:  # no way leads round it to the queue
                return self._open()
            driver.get_round()
        elif driver.here in driver.road_map.block_at:  # nobody may wait there
            return LeaveJam(driver)
        elif driver.here in way or driver.blocker == way[0]:
            return self._behind(driver.blocker)
        elif driver.is_past(driver.blocked_at + _AT_THE_SIDE_S):
            driver.head_for(way[0], way, barred=driver.blocker)
        return None

    def _at_the_head(self) -> Manoeuvre | None:
        driver = self._driver
        if not self._behind_s:
            return self._before_a_door()
        if self._refusals and self._ahead_at == -inf:  # the block is busy, so one may just have gone in
            self._ahead_at = driver.now - driver.road_map.pace.leg_s
        if driver.stands:
            self._first_at = min(self._first_at, driver.now)
        turn_at = min(self._ahead_at + self._behind_s, driver.trail.since + self._longest_stand_s)
        return self._open() if driver.is_past(max(turn_at, self._first_at + self._wait_s)) else None

    def _before_a_door(self) -> Manoeuvre | None:
        """A robot that stands on the mouth comes out or can't get in, and more may come out after it."""
        driver = self._driver
        if not driver.stands:
            return None if self._wait_s or self._ahead_at > -inf else self._open()
        if self.mouth.cell in driver.state.sight:
            self._wait_s = driver.random.uniform(*_GAP) * driver.road_map.pace.drive_s(1)
            self._first_at, self._ahead_at = inf, -inf
            is_shut_in = driver.is_past(driver.first_saw(self.mouth.cell) + _OVERSTAY_S)
            return LeaveJam(driver) if is_shut_in else None
        self._first_at = min(self._first_at, driver.now)
        follows = self._ahead_at > -inf
        return self._open() if follows or driver.is_past(self._first_at + self._wait_s) else None

    @property
    def _longest_stand_s(self) -> float:
        return min(
            _LONGEST_STAND_S, max(_SERVED_BY_S - _LEGS_TO_GO_IN * self._driver.road_map.pace.leg_s, _STALE_S)
        )

    def _behind(self, place: Cell) -> Manoeuvre | None:
        driver, robots = self._driver, self.mouth.waiting.index(place) + 1
        still_since = min(driver.moved_at, driver.now - driver.obstacles.watched_s(place))
        if driver.is_past(still_since + (self._behind_s or _STREAM_S) + _OVERSTAY_S + robots):
            return self._open()
        if place in driver.obstacles.staying and driver.saw_life_at < self._began_at:  # so it is no crowd
            return self._open()
        if driver.here not in self._way and driver.is_past(driver.moved_at + _OVERSTAY_S):
            return self._try_later()  # it may stand in the way out
        leave_at = (
            driver.trail.since + self._longest_stand_s - robots * min(self._behind_s, _LONGEST_STAND_S / 2)
        )
        if self._behind_s and robots >= _NEWCOMERS_PLACES + self._refusals:
            leave_at = min(leave_at, driver.blocked_at + _AT_THE_TAIL_S)
        return (
            self._try_later() if driver.is_past(max(leave_at, driver.blocked_at + _AT_THE_SIDE_S)) else None
        )

    def _try_later(self) -> Manoeuvre:
        away_s = 0.0 if self._refusals else min(_TURNS_AWAY * self._behind_s, _LONGEST_AWAY_S)
        self._refusals += 1
        if self._refusals > _MOST_REFUSALS:  # the one on the last place may be dead
            return self._open()
        away_s = max(away_s, _LEAST_AWAY_S) * self._driver.random.uniform(0.8, 1.2)
        return Rest(self._driver, away_s, is_queueing=bool(self._behind_s))

    def _open(self) -> Manoeuvre:
        self.is_open = True
        if (blocker := self._driver.blocker) is not None:
            self._driver.shun(blocker, _LONGEST_STAND_S)
        return OVER
