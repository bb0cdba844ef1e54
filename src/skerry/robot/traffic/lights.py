"""How one robot keeps to the lights that `floors.layout.timetables` times, and to its turn in their lines.

A robot heeds a door's light unless it seems to have the floor to itself: nobody has held it up on this trip,
or for some of the light's periods before. It heeds any light for some minutes after it has met another there,
in the passage or in its line.

It waits in a line only if its green will come before it has got nowhere for a minute. Otherwise it takes a
*ticket*, which is the time at which its trip began, and comes back for a later green. Nobody hears
of that ticket. But an older ticket comes back sooner before the green, and so is further ahead in the line.
Where each green admits one robot, it may also stand further back, so it gets the place that the green frees.
"""

from math import ceil, inf
from typing import NamedTuple

from skerry.floors.floor import Cell
from skerry.floors.layout import Role
from skerry.floors.layout.timetables import Entry, Light
from skerry.model.ports import NodeContext
from skerry.net.radio.logical_clock import LogicalClock
from skerry.robot.traffic.driver import Driver

_LINE = 8  # cells
_NEAR = 3  # cells before a door, from which a robot goes on green without stopping first
_HEEDED_S = 900.0
_LONGEST_WAIT_S, _LONGEST_WAIT_IN_FILE_S = 52.0, 30.0  # those behind it there have to get away too
_TOO_FAR_OFF_S = 40.0  # it doesn't even drive up to a line whose green comes later than this
_ALONE_AFTER_S, _ALONE_AFTER_PERIODS = 120.0, 4  # whichever is longer. Lights keep robots from meeting
_EARLY_S = (10.0, 25.0)  # for a door's green
_EARLIER_S, _OLDEST = 10.0, 2  # for each period of its ticket's age at that green, up to so many
_LEGS_AWAY = 8  # the shortest absence that is long enough to park
_FIRST_SKIPS, _LIKE_LAST_TIME = 1, 0.5
"""With a new ticket it lets so many greens pass, or this share of those that it missed last time."""
_GREENS_A_PLACE = 2  # for each so many that it has missed, it may stand one place further back
_EARLIEST, _LATER_IF_NEW, _SENIOR_AFTER = 0.8, 1.2, 8  # two shares of a period, and greens
_ROUNDING_S = 1e-3


class Wait(NamedTuple):
    """What a robot in a line does."""

    until: float
    """By then the line should have moved."""
    dead_at: float = inf
    """If it has not moved by then, the robot ahead is taken for dead."""


class ComeBack(NamedTuple):
    in_s: float


class Lights:
    def __init__(self, driver: Driver, context: NodeContext, clock: LogicalClock) -> None:
        self._driver = driver
        self._context = context
        self._clock = clock
        self._passages = driver.road_map.passages
        self._heeded_until: dict[Cell, float] = {}  # by mouth
        self._last_missed: dict[Cell, float] = {}  # by mouth: the greens for which it waited last time
        self._let_in: tuple[Cell | None, float] = None, -inf  # at this mouth, until then
        self._ticket: tuple[Cell | None, float] = None, inf
        self._started_in_company_at = driver.now if driver.state.sight else -inf
        self.ran_one = True
        """It has not entered the last passage on green."""

    def begin_a_trip(self) -> None:
        self._ticket = None, inf

    def on_meeting(self) -> None:
        self._driver.obstacles.forget(self._passages.lines)  # or it would go round a line that has moved on
        for mouth in self._passages.block_at[self._driver.here].mouths:
            self._heeded_until[mouth.cell] = self._driver.now + _HEEDED_S

    def halt(self) -> int | None:
        """The place in its route at which the robot has to stop for a light."""
        at = self._driver.at
        for entry in self._driver.entries:
            if entry.halt >= at and self._heeds(entry) and not self._may_go(entry):
                return entry.halt
            if at <= entry.halt <= at + _NEAR and not self._heeds(entry):
                self.ran_one = self._light(entry).wait_s(self._clock_s, 0) > 0
        return None

    def in_line(self) -> Wait | ComeBack | None:
        """None unless it is in the line of a light."""
        driver = self._driver
        entry = next((entry for entry in driver.entries if entry.halt >= driver.at), None)
        if entry is None or (ahead := entry.halt - driver.at) > _LINE or driver.here in self._passages.inside:
            return None
        if driver.blocker is not None and not self._may_be_in_line(driver.blocker):
            return None
        light = self._light(entry)
        if driver.blocker is not None and ahead < _NEAR:
            if driver.is_past(driver.blocked_at + light.gap_s):
                self._heeded_until[entry.mouth] = driver.now + _HEEDED_S
            elif not self._heeds(entry) or self._is_let_in(entry):
                return Wait(driver.blocked_at + light.gap_s)
        if not self._heeds(entry) or (not ahead and self._is_let_in(entry)):
            return None
        if driver.blocker is not None:
            self._heeded_until[entry.mouth] = driver.now + _HEEDED_S
            return self._behind_others(entry, light, ahead)
        wait_s = light.wait_s(self._clock_s, 0)
        if (ahead or not driver.stands) and wait_s < _TOO_FAR_OFF_S:
            return None
        return Wait(inf) if self._may_wait_until(driver.now + wait_s) else self._come_back(entry, light)

    def _may_be_in_line(self, cell: Cell) -> bool:
        return cell not in self._passages.kept_clear and self._driver.road_map.roles[cell] != Role.PARKING

    def _behind_others(self, entry: Entry, light: Light, ahead: int) -> Wait | ComeBack:
        driver = self._driver
        since, clock_s = driver.blocked_at, self._clock.at(driver.blocked_at)
        is_in_the_way = driver.here in self._passages.kept_clear and light.wait_s(self._clock_s, 0) > 0
        is_too_new = light.admits_one and ahead > self._missed(entry) / _GREENS_A_PLACE
        if (is_in_the_way or is_too_new) and driver.is_past(since + light.gap_s):
            return self._come_back(entry, light)
        a_green_has_passed_at = since + light.period_s - light.into_green_s(clock_s) + light.green_s
        if not light.admits_one and driver.is_past(a_green_has_passed_at):
            return Wait(driver.now, driver.now)
        is_moving_off = not light.admits_one and light.wait_s(self._clock_s, 0) == 0
        goes_at = driver.now - light.gap_s if is_moving_off else since + light.wait_s(clock_s, ahead)
        if not self._may_wait_until(goes_at):
            return self._come_back(entry, light)
        moves_at = since + light.wait_s(clock_s, 0) + (ahead + 1) * light.gap_s
        return Wait(moves_at, moves_at + light.gap_s)

    def _missed(self, entry: Entry) -> float:
        """How many greens it has let pass since the time on its ticket."""
        mouth, taken_at = self._ticket
        return (self._driver.now - taken_at) / self._light(entry).period_s if mouth == entry.mouth else 0.0

    def _may_wait_until(self, at: float) -> bool:
        driver = self._driver
        longest_s = _LONGEST_WAIT_IN_FILE_S if driver.here in driver.road_map.narrow else _LONGEST_WAIT_S
        return at + driver.pace.leg_s <= driver.trail.since + longest_s

    def _come_back(self, entry: Entry, light: Light) -> ComeBack:
        driver = self._driver
        if is_new := self._ticket[0] != entry.mouth:
            self._ticket = entry.mouth, driver.trip_began_at
        to_green_s = light.period_s - light.into_green_s(self._clock_s)
        least_s = _LEGS_AWAY * driver.pace.leg_s
        if not light.admits_one:
            age = min(_OLDEST, self._missed(entry) + to_green_s / light.period_s)
            early_s = driver.random.uniform(*_EARLY_S) + _EARLIER_S * age
            return ComeBack(to_green_s - (early_s if to_green_s - early_s > least_s else 0.0))
        skips = max(_FIRST_SKIPS, int(_LIKE_LAST_TIME * self._last_missed.get(entry.mouth, 0.0)))
        greens = skips * is_new - _EARLIEST + _LATER_IF_NEW / (1 + self._missed(entry) / _SENIOR_AFTER)
        away_s = to_green_s + greens * light.period_s
        return ComeBack(away_s + max(0, ceil((least_s - away_s) / light.period_s)) * light.period_s)

    def _may_go(self, entry: Entry) -> bool:
        if self._is_let_in(entry):
            return True
        driver, light = self._driver, self._light(entry)
        if entry.halt - driver.at > (0 if light.admits_one else _NEAR):
            return False
        if (into_s := light.into_green_s(self._clock_s)) >= light.green_s:
            driver.is_past(driver.now + light.period_s - into_s + _ROUNDING_S)
            return False
        # The one robot of a green may be late, since the last one may still be on the mouth.
        left_s = light.green_s - into_s + light.admits_one * light.period_s / 3
        self._let_in, self.ran_one = (entry.mouth, driver.now + max(left_s, light.gap_s / 3)), False
        self._last_missed[entry.mouth] = self._missed(entry)
        return self._is_let_in(entry)

    def _is_let_in(self, entry: Entry) -> bool:
        return self._let_in[0] == entry.mouth and not self._driver.is_past(self._let_in[1])

    def _heeds(self, entry: Entry) -> bool:
        driver = self._driver
        if driver.escapes and (self._ticket[0] is not None or not self._may_wait_until(driver.now)):
            return False  # it has been turned away, and has no other way to go
        light, met_at = self._light(entry), max(driver.blocked_at, self._started_in_company_at)
        alone_at = met_at + max(_ALONE_AFTER_S, _ALONE_AFTER_PERIODS * light.period_s)
        if not light.admits_one and driver.trip_began_at < alone_at:
            return True
        return driver.now < self._heeded_until.get(entry.mouth, -inf)

    def _light(self, entry: Entry) -> Light:
        return self._passages.light(entry, self._context.handling_s)

    @property
    def _clock_s(self) -> float:
        return self._clock.at(self._driver.now)
