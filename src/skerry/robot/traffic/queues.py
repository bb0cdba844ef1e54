"""The manoeuvres in which a robot waits for its turn: at a station, at a charger, and before a block.

A robot can't see a line until it stands beside it. So it tries one place, and if that is taken, the tail. If
the tail stays taken too, the line is full, and it rests nearby and tries again.

In a line it moves up, and drives round nobody. But if it is awaited, and the line has not moved for longer
than a berth's turn takes, the robot ahead may be dead, and it tries to pass. Those further back wait
longer, so the first to try is the one just behind the dead robot.
"""

from collections.abc import Sequence
from math import inf

from skerry.model.floor import Cell
from skerry.model.layout import Bay, Mouth
from skerry.model.layout.capacity import cycle_s, usual_pace
from skerry.model.ports import Docking, NodeContext
from skerry.robot.berth_yielding import DRAINED_AWAY_S, Turns, turn_s
from skerry.robot.traffic.driver import Driver
from skerry.robot.traffic.manoeuvres import OVER, DriveOff, Manoeuvre, Rest

_FIRST_TRY = 3  # the place in the line. Nearer the head it is often taken, and further back is a longer way
_AT_THE_SIDE_S = 0.5
_AT_THE_TAIL_S = 2.0
_MOVE_UP_S = 3.0
_FURTHER_BACK_S = 1.0
_UNAWAITED_S = 120.0  # an empty robot stands in a line for as long as no parcel comes
_IDLE_TURN_S = (30.0, 45.0)
_RETRY_S = (5.5, 9.0)
_MOST_RETRY_FACTOR = 4
_TRIES_PER_PASS = 3
_AT_A_CHARGER_S = (6.0, 12.0)
_SHOW_S = 1.5  # at the first place before a block, so that the next robot sees it there
_LONGEST_GATE_S = 40.0  # robots use only so many of the places that none stands there for longer
_OVERSTAY_S = 8.0
_TRIES_PER_GATE = 3


class Errand(Manoeuvre):
    """To a place that takes one robot. If that lies in a block, the robot first queues before the block."""

    def __init__(self, driver: Driver, context: NodeContext, goal: Cell) -> None:
        super().__init__(driver)
        self.turns = Turns(parking=False, stands=False, asked=False)
        self.is_at_the_gate = False
        """A `Gate` comes before it, so it may enter the block when it starts again."""
        self.stay_s = 0.0
        """For how long a robot keeps the block in which the goal lies. 0 if it lies in none."""
        self._context = context
        self._goal = goal
        self._refusals = 0

    def _gate(self) -> Manoeuvre | None:
        driver, road_map = self._driver, self._driver.road_map
        block, may_enter = road_map.inside.get(self._goal), self.is_at_the_gate
        self.is_at_the_gate = False
        if block is None or may_enter or road_map.inside.get(driver.here) is block:
            return None
        driver.head_for(self._goal)
        entry = max((at for at, cell in enumerate(driver.route) if cell in road_map.mouths), default=None)
        if entry is None:
            return None
        context, speed_m_s = self._context, driver.state.speed_m_s
        drive_s = (len(driver.route) - entry) * road_map.floor.cell_m / speed_m_s
        self.stay_s = 2 * (drive_s + context.equipment.leg_overhead_s(speed_m_s)) + context.handling_s
        self.is_at_the_gate = True
        return Gate(driver, road_map.mouths[driver.route[entry]][1], behind_s=self.stay_s)

    def try_later(self) -> Manoeuvre:
        self._refusals += 1
        factor = 1 if self.turns.awaited else min(self._refusals, _MOST_RETRY_FACTOR)
        return Rest(self._driver, factor * self._driver.random.uniform(*_RETRY_S), is_queueing=True)


class Visit(Errand):
    """To any berth of a station."""

    def __init__(self, driver: Driver, context: NodeContext, bay: Bay) -> None:
        super().__init__(driver, context, bay.berths[0])
        self._bay = bay
        straight_on = 2 * bay.line[0] - bay.line[1] if len(bay.line) > 1 else None
        self._berths = sorted(bay.berths, key=lambda berth: berth != straight_on)
        self._way = (*reversed(bay.line), self._berths[0])  # in the order of driving
        self._entry = bay.line[:_FIRST_TRY][-1] if bay.is_off_the_road and bay.line else self._way[-1]
        self._idle_turn_s = driver.random.uniform(*_IDLE_TURN_S)
        self._passes_from: Cell | None = None
        self._awaited_at = self._in_berth_at = inf

    @property
    def is_in_berth(self) -> bool:
        return self._driver.here in self._berths and self._driver.stands

    def start(self) -> Manoeuvre | None:
        driver = self._driver
        self.is_settled = self.is_queueing = False
        self._passes_from, self._in_berth_at = None, inf
        if self.is_in_berth:
            driver.move_up([driver.here])
        elif gate := self._gate():
            return gate
        elif driver.stands and driver.here in self._bay.line:
            driver.move_up(self._way[self._way.index(driver.here) :])
        else:
            driver.head_for(self._entry, self._way)
        return None

    def step(self) -> Manoeuvre | None:
        driver = self._driver
        self._awaited_at = min(self._awaited_at, driver.now) if self.turns.awaited else inf
        if driver.here != self._passes_from:
            self._passes_from = None
        onward = driver.ahead(1)
        is_in_line = driver.here in self._bay.line and (onward in self._way or onward in self._berths)
        self.is_queueing = is_in_line and self._passes_from is None
        self.is_settled = self.is_queueing or self.is_in_berth
        if self.is_in_berth:
            return self._take_turns()
        if self.is_queueing:
            self._wait_in_line()
            return None
        if driver.blocker in self._bay.cells and self._passes_from is None:
            return self._refused()
        driver.get_round()
        return None

    def _refused(self) -> Manoeuvre | None:
        """The place at which it meant to join is taken."""
        driver, tail = self._driver, self._way[0]
        if driver.blocker != tail:
            if driver.is_past(driver.blocked_at + _AT_THE_SIDE_S):
                self._entry = tail
                driver.head_for(tail, self._way, barred=driver.blocker)
            return None
        if not driver.is_past(driver.blocked_at + _AT_THE_TAIL_S):
            return None
        # A dead robot may stand in a full line, with nobody ahead of it.
        tries_the_head = self.turns.awaited and self._refusals % _TRIES_PER_PASS == _TRIES_PER_PASS - 1
        self._entry = self._way[max(0, len(self._way) - 2) if tries_the_head else 0]
        return self.try_later()

    def _wait_in_line(self) -> None:
        driver = self._driver
        if (blocker := driver.blocker) is None:
            return
        if blocker in self._berths:
            if free := [berth for berth in self._berths if not driver.has_seen(berth)]:
                driver.move_up([driver.here, free[0]])
            return
        place = self._bay.line.index(driver.here)
        context = self._context
        pace = usual_pace(context.equipment, context.floor.cell_m, context.handling_s)
        patience_s = cycle_s(1, pace) + _MOVE_UP_S + place * _FURTHER_BACK_S
        since = min(max(driver.moved_at, self._awaited_at), driver.moved_at + _UNAWAITED_S)
        if driver.is_past(since + patience_s):
            self._context.recorder.count("robot_passed_in_line")
            self._passes_from, self._awaited_at = driver.here, inf
            beyond = self._way[self._way.index(blocker) + 1 :]
            driver.head_for(beyond[0], beyond, barred=blocker)

    def _take_turns(self) -> Manoeuvre | None:
        """It leaves by the exit and joins the line again, if it can't be served and another waits.

        So does one for which no parcel comes, since the robot behind it may be boxed in and want to leave.
        """
        driver, state, turns = self._driver, self._driver.state, self.turns
        if driver.route[-1:] != (driver.here,):
            driver.move_up([driver.here])
        is_due = bool(state.deck or turns.parking or turns.asked)
        is_idle = not turns.awaited and bool(self._bay.line)
        if not (is_due or is_idle) or turns.stands or not driver.can_drive:
            self._in_berth_at = inf
            return None
        self._in_berth_at = min(self._in_berth_at, driver.now)
        if not driver.is_past(self._in_berth_at + (turn_s(turns) if is_due else self._idle_turn_s)):
            return None
        self._entry = self._way[0]
        if turns.parking:
            return Rest(driver, DRAINED_AWAY_S)
        line = self._bay.line
        if not (turns.asked or (line[0] in state.sight if line else state.sight)):
            return None
        way_out = self._bay.exits[self._bay.berths.index(driver.here)]
        return DriveOff(driver, way_out[-1]) if way_out and line else Rest(driver, 0.0, is_queueing=True)


class Charge(Errand):
    """Onto a charger. It doesn't wait beside a taken one for long, since it may stand in the only way out."""

    _patience_s = 0.0

    def start(self) -> Manoeuvre | None:
        self.is_settled = self.is_queueing = False
        self._patience_s = self._driver.random.uniform(*_AT_A_CHARGER_S)
        if gate := self._gate():
            return gate
        self._driver.head_for(self._goal)
        return None

    def step(self) -> Manoeuvre | None:
        driver = self._driver
        self.is_settled = driver.state.docking is Docking.ON_CHARGER and driver.here == self._goal
        self.is_queueing = driver.blocker == self._goal
        if not self.is_queueing:
            driver.get_round()
        elif driver.is_past(driver.blocked_at + self._patience_s):
            return self.try_later()
        return None


class Gate(Manoeuvre):
    """Waits before a block, on the places that leave its exit free.

    Nobody can see into a block. But a robot that has queued behind another knows when that one went in, and
    then waits for `behind_s`. Otherwise it waits for `wait_s`.
    """

    def __init__(self, driver: Driver, mouth: Mouth, *, behind_s: float, wait_s: float = 0.0) -> None:
        super().__init__(driver)
        places = max(1, int(_LONGEST_GATE_S / behind_s)) if behind_s else len(mouth.waiting)
        self._way: Sequence[Cell] = mouth.waiting[:places][::-1]
        self._behind_s = behind_s
        self._wait_s = _SHOW_S + wait_s
        self._until = inf
        self._is_behind = False
        self._refusals = 0

    def start(self) -> Manoeuvre | None:
        self._until, self.is_queueing, self._is_behind = inf, False, False
        self._driver.head_for(self._way[-1], self._way)
        return None

    def step(self) -> Manoeuvre | None:
        driver = self._driver
        has_a_place = driver.here in self._way
        self.is_queueing = has_a_place and bool(self._behind_s)
        self._is_behind |= any(cell in self._way for cell in driver.state.sight if cell == driver.ahead(1))
        if driver.has_arrived:
            self._until = min(self._until, driver.now + max(self._wait_s, self._behind_s * self._is_behind))
            return OVER if driver.is_past(self._until) else None
        if driver.blocker not in self._way:
            driver.get_round()
        elif has_a_place:  # the one ahead is dead, if it stays for longer than any would
            return OVER if driver.is_past(driver.moved_at + self._behind_s + _OVERSTAY_S) else None
        elif driver.blocker != self._way[0]:
            if driver.is_past(driver.blocked_at + _AT_THE_SIDE_S):
                driver.head_for(self._way[0], self._way, barred=driver.blocker)
        elif driver.is_past(driver.blocked_at + _AT_THE_TAIL_S):
            self._refusals += 1
            if self._refusals > _TRIES_PER_GATE:  # the one on the last place may be dead
                return OVER
            return Rest(driver, driver.random.uniform(*_RETRY_S), is_queueing=bool(self._behind_s))
        return None
