"""An induct station's logic in the same thread as the routes of its API, which run on asyncio.

The logic has a loop of its own (`station_loop`), in which asyncio does its waiting. This module joins the
two, and turns the station's callbacks into something that a request can await.

If the logic raises, its state can no longer be trusted. This module then ends the process, which the
protocol survives like any crash, and clients see a lost connection: "unknown, repeat the request".
"""

import asyncio
from collections.abc import Callable, Coroutine, Sequence
from contextlib import closing
from functools import partial
from math import inf
from selectors import DefaultSelector, SelectorKey
from typing import Any

from skerry.induct import InductNode
from skerry.model.requests import AnyAnswer, Reply
from skerry.model.tasks import StatusCode, TaskResponse
from skerry.runtime.drivers.interfaces import Clock, RadioInbox
from skerry.runtime.event_loop import Feed
from skerry.runtime.station_loop import FollowUp, StationLoop
from skerry.runtime.workers import Workers


class _Selector(DefaultSelector):
    wait: Callable[[float], None] | None = None  # in its place, for at most so long

    def select(self, timeout: float | None = None) -> list[tuple[SelectorKey, int]]:
        if self.wait is None:
            return super().select(timeout)
        self.wait(inf if timeout is None else timeout)
        return super().select(0)


class _EventLoop(asyncio.SelectorEventLoop):
    """It ends the station's wait when the logic gives it something to do, such as an answer to send."""

    station_loop: StationLoop | None = None

    def call_soon(self, *arguments: Any, **options: Any) -> asyncio.Handle:  # type: ignore[override]
        if self.station_loop:
            self.station_loop.server_has_work = True
        return super().call_soon(*arguments, **options)

    def call_at(self, *arguments: Any, **options: Any) -> asyncio.TimerHandle:  # type: ignore[override]
        if self.station_loop:
            self.station_loop.server_has_work = True
        return super().call_at(*arguments, **options)


class AsyncStation:
    """Steps the station whenever input arrives or its alarm is due."""

    station: InductNode  # from `start` on, so a route must not read it before its first request

    def __init__(self, clock: Clock) -> None:
        self.clock = clock

    def run(self, main: Coroutine[Any, Any, None]) -> None:
        """As `asyncio.run`. All other methods are for calls from within `main`."""
        self._selector = _Selector()
        self._loop = _EventLoop(self._selector)
        self.failure: asyncio.Future[None] = self._loop.create_future()
        with closing(Workers()) as self._workers, asyncio.Runner(loop_factory=lambda: self._loop) as runner:
            try:
                runner.run(main)
            finally:
                self._selector.wait = None

    def start(
        self, station: InductNode, radio: RadioInbox, feeds: Sequence[Feed], follow_up: FollowUp | None = None
    ) -> None:
        self.station = station
        workers = self._workers.bell, self._workers.take_results
        self._station_loop = self._loop.station_loop = StationLoop(
            station, follow_up, radio, feeds, self.clock, self._selector.fileno(), workers
        )
        self._station_loop.step(False, False)
        self._loop.call_soon(self._take_over_the_waiting)

    def _take_over_the_waiting(self) -> None:
        self._selector.wait = partial(self._guarded, self._station_loop.run_for)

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
            self._station_loop.needs_step = True
        return answer

    def offload(self, wait_s: float, work: Callable[[], str], done: Callable[[str], None]) -> None:
        """An `Offload`, to a thread."""
        if wait_s:
            self._loop.call_later(wait_s, self._guarded, self._workers.begin, work, done)
        else:
            self._workers.begin(work, done)

    def every(self, period_s: float, action: Callable[[], None]) -> None:
        self._guarded(self._station_loop.every, period_s, action)

    def _guarded(self, action: Callable[..., None], *arguments: object) -> None:
        if self.failure.done():
            self._selector.wait = None
            return
        try:
            action(*arguments)
        except Exception as error:
            self.failure.set_exception(error)
