"""The loop of an induct station, which runs whenever asyncio would sleep.

Nearly all that wakes a station is a datagram, a frame or its own alarm, and concerns no request. To pass
those through asyncio took a fifth of its time. So this loop waits for them itself, and for asyncio's
descriptor too, and returns as soon as asyncio has something to do.

All requests of one turn of asyncio are followed by one step, so twenty at once can share a write to the disk.
A request takes several turns to be accepted, read and answered. So after a slow step the server has the
thread to itself for that many.

A station whose alarms keep ringing late is short of processor time. Its polls, retries and radio would use
all that it gets, and every message and request would wait behind them. So it then leaves some *slack*: a gap
between the steps that only an alarm or a frame causes.
"""

from collections import deque
from collections.abc import Callable, Sequence
from math import inf

from skerry.model.ports import Node
from skerry.runtime.drivers.interfaces import Clock, RadioInbox
from skerry.runtime.event_loop import LONGEST_WAIT_S, Feed, by_descriptor
from skerry.runtime.poller import Poller

_SLOW_STEP_S = 0.25
_SERVER_TURNS = 32
_LATE_S = 0.004
_LATE_ALARMS = 3  # in a row
_SLACK = 4  # times their lateness
_LONGEST_SLACK_S = 0.25
_CHORES_WAIT_S = 0.25  # for something else to wake the station
_RADIO, _SERVER, _WORKERS, _FIRST_FEED = range(4)  # the places of the descriptors

FollowUp = Callable[[float], float]
"""Does what messages or an alarm have left to do, short of a step, and says when the next step is due."""


class StationLoop:
    def __init__(
        self,
        node: Node,
        follow_up: FollowUp | None,
        radio: RadioInbox,
        feeds: Sequence[Feed],
        clock: Clock,
        server_fd: int,
        workers: tuple[int, Callable[[], None]],
    ) -> None:
        """Without `follow_up`, a step follows every message and alarm. `workers` is a descriptor that is
        readable when other threads have results, and what takes those."""
        feeds_of = by_descriptor(feeds)
        self._poller = Poller([radio.fileno(), server_fd, workers[0], *feeds_of])
        self._groups = [[(feed.inbox.drain, feed.take) for feed in group] for group in feeds_of.values()]
        self._step_node, self._follow_up, self._take_results = node.step, follow_up, workers[1]
        self._drain_radio, self._rest_after = radio.drain, radio.rest_s
        self._clock = clock
        self._chores: list[tuple[float, float, Callable[[], None]]] = []  # when next, the period, and what
        self._late_s = deque([0.0], maxlen=_LATE_ALARMS)
        self._slack_s = 0.0
        self._wake_at = self._chores_at = inf
        self._rest_until = self._slack_until = -inf
        self._server_turns = 0  # still to come before the next step
        self.needs_step = False
        self.server_has_work = False

    def every(self, period_s: float, action: Callable[[], None]) -> None:
        self._chores.append((self._clock(), period_s, action))
        self._do_chores(self._clock())

    def run_for(self, at_most_s: float) -> None:
        """Looks at its descriptors at least once."""
        self.server_has_work = False
        self._server_turns = max(0, self._server_turns - 1)
        now = self._clock()
        until = now + at_most_s
        while True:
            rests, alarm_at = now < self._rest_until, max(self._wake_at, self._slack_until)
            due = min(alarm_at, self._rest_until if rests else inf, self._chores_at + _CHORES_WAIT_S)
            wait_s = 0.0 if self.needs_step else max(0.0, min(due, until) - now)
            ready = self._poller.wait(_SERVER if rests else _RADIO, min(wait_s, LONGEST_WAIT_S))
            self._attend(ready, alarm_at)
            if self.server_has_work or self._server_turns or ready >> _SERVER & 1:
                return
            now = self._clock()
            if now >= until or (not ready and until <= due):
                return

    def _attend(self, ready: int, alarm_at: float) -> None:
        if ready >> _WORKERS & 1:
            self._take_results()
        fed = False
        for place in range(len(self._groups) if ready >> _FIRST_FEED else 0):
            if ready >> _FIRST_FEED + place & 1:
                for drain, take in self._groups[place]:
                    for item in drain():
                        take(item, self._clock())
                        fed = True
        now, woken = self._clock(), ready >> _RADIO & 1 > 0
        if self._server_turns:
            self.needs_step = True
            return
        if rings := now >= alarm_at:
            self._note_lateness(now - alarm_at)
        if (fed or rings) and not (woken or self.needs_step):
            self._wake_at = now if self._follow_up is None else self._follow_up(now)
            self.needs_step = self._wake_at <= now
        if woken or self.needs_step:
            self.step(woken, rings)
        if now >= self._chores_at:
            self._do_chores(now)

    def step(self, woken: bool, rings: bool) -> None:
        self.needs_step = False
        frames = self._drain_radio()
        now = self._clock()  # a frame that was sent after `now` would push the fleet's logical clock ahead
        self._wake_at = self._step_node(now, frames)
        ended_at = self._clock()
        if ended_at - now >= _SLOW_STEP_S:
            self._server_turns, self.needs_step = _SERVER_TURNS, True
        rest_s = self._rest_after(woken, self._wake_at - now)
        if rest_s or (woken and self._slack_s):
            self._rest_until = ended_at + max(rest_s, self._slack_s if woken else 0.0)
        self._wake_at = max(self._wake_at, ended_at)
        if rings:
            self._slack_until = ended_at + self._slack_s

    def _note_lateness(self, late_s: float) -> None:
        self._late_s.append(late_s)
        least_s = min(self._late_s) if late_s > _LATE_S else 0.0
        self._slack_s = min(_SLACK * max(least_s - _LATE_S, 0.0), _LONGEST_SLACK_S)

    def _do_chores(self, now: float) -> None:
        """They keep their periods, but none is made up for after a pause."""
        self._chores_at = inf
        for place, (at, period_s, action) in enumerate(self._chores):
            if now >= at:
                at = max(at + period_s, now + period_s / 2)
                self._chores[place] = at, period_s, action
                action()
            self._chores_at = min(self._chores_at, at)
