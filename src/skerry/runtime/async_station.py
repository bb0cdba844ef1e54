"""An induct station's logic on asyncio, in the same thread as the routes of its API.

It does for an induct station what `event_loop` does for the other nodes, and it also turns the station's
callbacks into something that a request can await. All requests of one turn of the event loop are followed by
one step, so twenty at once can share a write to the disk. A request takes several turns to be accepted, read
and answered. So after a slow step the server has the loop to itself for that many.

A station whose alarms keep ringing late is short of processor time. Its polls, retries and radio would use
all that it gets, and every message and request would wait behind them. So it then leaves some *slack*: a gap
between the steps that only an alarm or a frame causes.

If the logic raises, its state can no longer be trusted. This module then ends the process, which the
protocol survives like any crash, and clients see a lost connection: "unknown, repeat the request".
"""

import asyncio
import math
from collections import deque
from collections.abc import Callable, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial

from skerry.induct import InductNode
from skerry.model.requests import AnyAnswer, Reply
from skerry.model.tasks import StatusCode, TaskResponse
from skerry.runtime.drivers.interfaces import Clock, RadioInbox
from skerry.runtime.event_loop import LONGEST_WAIT_S, Feed, by_descriptor

_SLOW_STEP_S = 0.25
_SERVER_TURNS = 32
_LATE_S = 0.004
_LATE_ALARMS = 3  # in a row
_SLACK = 4  # times their lateness
_LONGEST_SLACK_S = 0.25


class AsyncStation:
    """Steps the station whenever input arrives or its alarm is due."""

    station: InductNode  # from `start` on, so a route must not read it before its first request

    def __init__(self, clock: Clock) -> None:
        self.clock = clock
        self._step_queued = False
        self._threads = ThreadPoolExecutor(thread_name_prefix="disk")
        self._server_turns = 0  # still to come before the next step
        self._alarm: asyncio.TimerHandle | None = None
        self._alarm_at = self._wake_at = math.inf
        self._rest: asyncio.TimerHandle | None = None
        self._late_s = deque([0.0], maxlen=_LATE_ALARMS)
        self._slack_s = 0.0

    def start(self, station: InductNode, radio: RadioInbox, feeds: Sequence[Feed]) -> None:
        self._loop = asyncio.get_running_loop()
        self.failure: asyncio.Future[None] = self._loop.create_future()
        self.station = station
        self._radio = radio
        for fd, sharing in by_descriptor(feeds).items():
            self._loop.add_reader(fd, self._guarded, self._feed, sharing)
        self._listen()
        self._step()

    def ask(self, call: Callable[[float, Reply], None]) -> asyncio.Future[TaskResponse]:
        """Makes one of the station's client calls at once, given the time and a reply."""
        return self.ask_for(TaskResponse, call)

    def ask_for(
        self, kind: type[AnyAnswer], call: Callable[[float, Callable[[AnyAnswer], None]], None]
    ) -> asyncio.Future[AnyAnswer]:
        answer: asyncio.Future[AnyAnswer] = self._loop.create_future()

        def reply(given: AnyAnswer) -> None:
            if not answer.done():
                answer.set_result(given)

        if self.failure.done():
            reply(kind(StatusCode.UNAVAILABLE, detail="the station is stopping"))
        else:
            self._guarded(call, self.clock(), self.station.gated(reply))
            self._queue_step()
        return answer

    def offload(self, wait_s: float, work: Callable[[], str], done: Callable[[str], None]) -> None:
        """An `Offload`, to a thread."""
        loop = asyncio.get_running_loop()

        def finish(result: Future[str]) -> None:
            done(result.result())

        if wait_s:
            loop.call_later(wait_s, self._guarded, self.offload, 0.0, work, done)
        else:
            # `run_in_executor` would take one more turn of the event loop to give the result.
            loop.set_default_executor(self._threads)  # so that the loop's end waits for the work
            tell = partial(loop.call_soon_threadsafe, self._guarded, finish)
            self._threads.submit(work).add_done_callback(tell)

    def every(self, period_s: float, action: Callable[[], None]) -> None:
        self._guarded(action)
        self._loop.call_later(period_s, self.every, period_s, action)

    def _guarded(self, action: Callable[..., None], *arguments: object) -> None:
        if self.failure.done():
            return
        try:
            action(*arguments)
        except Exception as error:
            self.failure.set_exception(error)

    def _feed(self, feeds: Sequence[Feed]) -> None:
        for inbox, take in feeds:
            for item in inbox.drain():
                take(item, self.clock())
        if not self._step_queued:
            self._step()

    def _listen(self) -> None:
        self._rest = None
        self._loop.add_reader(self._radio.fileno(), self._guarded, self._step, True)

    def _queue_step(self) -> None:
        if not self._step_queued:
            self._step_queued = True
            self._loop.call_soon(self._guarded, self._step)

    def _step(self, woken: bool = False) -> None:
        if self._server_turns:
            return
        self._step_queued = False
        frames = self._radio.drain()
        now = self.clock()  # a frame that was sent after `now` would push the fleet's logical clock ahead
        wake = self.station.step(now, frames)
        if self.clock() - now >= _SLOW_STEP_S:
            self._make_way(_SERVER_TURNS)
        if rest_s := max(self._radio.rest_s(woken, wake - now), self._slack_s if woken else 0.0):
            if self._rest:
                self._rest.cancel()
            self._loop.remove_reader(self._radio.fileno())
            self._rest = self._loop.call_later(rest_s, self._listen)
        # An alarm that rings early is set again, which is cheaper than moving it at every step.
        self._wake_at = wake
        if wake < self._alarm_at:
            self._set_alarm()

    def _set_alarm(self) -> None:
        if self._alarm:
            self._alarm.cancel()
        self._alarm_at = self._wake_at
        wait_s = max(self._slack_s, min(self._wake_at - self.clock(), LONGEST_WAIT_S))
        self._alarm = self._loop.call_later(wait_s, self._guarded, self._ring)

    def _make_way(self, turns: int) -> None:
        self._server_turns = turns
        if turns:
            self._loop.call_soon(self._make_way, turns - 1)
        else:
            self._guarded(self._step)

    def _ring(self) -> None:
        assert self._alarm
        self._late_s.append(self._loop.time() - self._alarm.when())
        self._slack_s = min(_SLACK * max(min(self._late_s) - _LATE_S, 0.0), _LONGEST_SLACK_S)
        self._alarm, self._alarm_at = None, math.inf
        if self.clock() < self._wake_at:
            self._set_alarm()
        else:
            self._step()
