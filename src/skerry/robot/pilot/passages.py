"""Gets a vehicle leave to omit a creep: from the plan along a main axis, or else from a crossing's owner.

`grants/holder.py` keeps that safe. This module only chooses when to ask, and for how long to wait. It asks
only for the next step beyond the base, since a grant that is held early keeps others waiting.
"""

from itertools import pairwise, takewhile
from math import inf
from typing import NamedTuple

from skerry.floors.floor import Cell
from skerry.grants.beacons import Beacons
from skerry.grants.messages import ALONE, Call, Grant, Report, ThisPlan
from skerry.robot.pilot.alarm import Alarm
from skerry.robot.pilot.base import Base

_REPEAT_S = 0.2
_LOSSY_S = 5.0  # for so long after a request was lost, a step is spent on repeating the next in time
_ANSWER_S = 0.8  # after this it creeps, and no longer waits for owners until one has answered
_TURN_S = 1.5  # likewise, for a crossing that seems free while its owner says that another is passing
_KNOT_S = 5.0  # in place of that on tracks, where a passage and a creep both take longer


class _Request(NamedTuple):
    step: tuple[Cell, Cell]
    number: int
    since: float  # when the step was first asked for
    said_at: float


class Passages:
    def __init__(self, base: Base, beacons: Beacons, alarm: Alarm) -> None:
        self.has_news = False
        """For the next beacon."""
        self._base, self._holder, self._beacons = base, base.holder, beacons
        self._alarm = alarm
        self._request: _Request | None = None
        self._in_line: int | None = None  # the request that an owner has last told to wait
        self._hears_owners = True
        self._lost_at = self._kept_until = -inf
        self._was_wary = False  # in the last step that it has released

    @property
    def crawls_needlessly(self) -> bool:
        """The vehicle is on a step that was released before the plan was confirmed, as it now is."""
        return (
            self._was_wary
            and self._base.steps > 0
            and self._holder.is_ready
            and not self._beacons.terms.crawls
        )

    def on_plan(self) -> None:
        self._holder.on_plan(self._beacons.terms.plan)
        self._request = None

    def listen(self) -> None:
        for answer in self._beacons.take_answers():
            if isinstance(answer, Call):
                self._holder.on_call(answer)
            elif isinstance(answer, ThisPlan):
                self._holder.on_this_plan(answer)
            elif isinstance(answer, Grant):
                self._holder.on_grant(answer)
                self._hears_owners = True
            else:
                self._hears_owners, self._in_line = True, answer.number

    def report(self) -> Report:
        self.has_news = False
        return self._holder.take_report()

    def ask(self) -> None:
        """For the next step, if that needs a grant. It withdraws a request for any other. One that has had
        no answer is made anew, since only a new one is sent at once."""
        limits, step, now = self._base.limits, self._base.next_step, self._alarm.now
        if request := self._asked():
            is_answered = request.number == self._in_line or self._holder.is_granted(request.number)
            if is_answered or not self._hears_owners or now > request.since + _ANSWER_S:
                return
            if now < request.said_at + _REPEAT_S:
                return
        self.withdraw()
        if (limit := limits.step(*step)).needs_a_grant:
            if limit.crossing is None:
                number = self._holder.ask(step[1], limits.floor.ground.heading_after(*step))
            else:
                number = self._holder.ask(limit.crossing, ALONE)
            if number is not None:
                self._request = _Request(step, number, request.since if request else now, now)
                self.has_news, self._lost_at = True, now if request else self._lost_at
                if self._hears_owners and now < self._lost_at + _LOSSY_S:
                    self._alarm.is_past(now + _REPEAT_S)

    def do_without(self) -> None:
        """The next step is not due, or not free. A vehicle inside a crossing keeps its grant for a while."""
        base = self._base
        if not (len(base.way) > base.steps + 1 and self._asked() and self._alarm.now < self._kept_until):
            self.withdraw()

    def withdraw(self) -> None:
        self._kept_until = -inf
        if self._request:
            self._holder.withdraw(self._request.number)
            self._request, self.has_news = None, True

    def is_granted(self) -> bool:
        return (request := self._asked()) is not None and self._holder.is_granted(request.number)

    def waits_until(self, free_since: float) -> float:
        """For a grant that has not come. Since `free_since`, no other has been heard to be in the way."""
        if not (request := self._asked()) or not self._hears_owners:
            return -inf
        if request.number == self._in_line:
            return max(request.since, free_since) + (_KNOT_S if self._base.limits.floor.tracks else _TURN_S)
        return request.since + _ANSWER_S

    def release(self) -> None:
        """Adds the next step to the base, as fast as the vehicle has leave to drive it."""
        base, request = self._base, self._asked()
        step = base.limits.step(*base.next_step)
        number: int | None
        goes_on = False
        if request and self._holder.is_granted(request.number):
            number, profile, self._request = request.number, step.granted, None
            goes_on = step.crossing is not None and self._goes_on(step.crossing)
        else:
            self._hears_owners &= request is None or request.number == self._in_line
            self.withdraw()
            number = None if self._beacons.terms.crawls else self._holder.take_main_axis()
            profile = step.wary if number is None else step.creeping
        base.add_step(profile, is_crossed=step.is_crossed)
        self._was_wary = number is None and (self._beacons.terms.crawls or not self._holder.is_ready)
        if number is not None:
            is_ordered = self._holder.order(number, base.last_point, goes_on=goes_on)
            assert is_ordered
        if request and goes_on:
            self._request, self._kept_until = request._replace(step=base.next_step), self._alarm.now + _KNOT_S

    def _goes_on(self, crossing: Cell) -> bool:
        """Whether the way needs this crossing's grant again after the next step, before it has left it."""
        base = self._base
        steps = (base.limits.step(*step) for step in pairwise(base.way[base.steps + 1 :]))
        return any(step.needs_a_grant for step in takewhile(lambda step: step.crossing == crossing, steps))

    def _asked(self) -> _Request | None:
        return self._request if self._request and self._request.step == self._base.next_step else None
