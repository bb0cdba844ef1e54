"""An induct station's HTTP server, in a thread of its own that outlives the station's incarnations.

A station's thread may be held up by a long step, and between two incarnations it has no event loop. So the
listener and the connections belong to a second thread, which touches no state of the station. It hands each
request to the station's event loop, where the middleware and the routes run as they would under any server.
If no answer begins in time, or the incarnation ends first, this thread answers 503, which means "unknown".

    server thread                                 station's thread
    `_relay`   ── a request, or its end ───────▶  `serve_until_cancelled`
               ◀─ a `_Call`, one at a time ─────  `_Request.receive`, `_Request.send`

A request that has been given up is forgotten if the station has not begun it, and cancelled otherwise. So a
station that stalls is left no backlog. One that it has begun may still act, like any late copy. That is why
such a 503 has no stamp: a stamp says that the station is done with the request.
"""

import asyncio
import signal
import socket
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future
from contextlib import suppress
from dataclasses import dataclass, field
from typing import Any, NamedTuple, NoReturn

from starlette.types import ASGIApp, Message, Receive, Scope, Send

from skerry.http_server import HttpServer, note_token, problem
from skerry.model.errors import RunFailed

GRACE_S = 1.0
"""The wait beyond `answer_s`. The station's own 503 is the better one, since it says what is missing."""

_BODY_WAIT_S = 0.02  # a body that comes so soon goes along with its head, which saves the station a turn
_LAST_ANSWERS_S = 0.05
_NO_ANSWER = "the station's process runs, but gave no answer in time: its disk may be slow, or it restarts"


class _Call(NamedTuple):
    """Has the server send these messages. With none, it is to receive the next part of the body."""

    messages: tuple[Message, ...]
    done: Future[Message]


def _is_last(message: Message) -> bool:
    return not message.get("more_body")


@dataclass(eq=False)
class _Request:
    """It is made in the server's thread, and its methods are for the station's."""

    scope: Scope
    server_loop: asyncio.AbstractEventLoop
    calls: asyncio.Queue[_Call | None] = field(default_factory=asyncio.Queue)  # None: there are no more
    unread: Message | None = None
    task: asyncio.Task[None] | None = None
    _has_body: bool = False
    _head: tuple[Message, ...] = ()

    async def run(self, app: ASGIApp) -> None:
        await app(self.scope, self.receive, self.send)

    async def receive(self) -> Message:
        if self._has_body:  # the end of the connection cancels the request, so there is nothing more to tell
            await asyncio.Event().wait()
        message, self.unread = self.unread or await asyncio.wrap_future(self._call()), None
        self._has_body = _is_last(message)
        return message

    async def send(self, message: Message) -> None:
        """The head waits for the body, or a stall between the two would leave the client half an answer."""
        if message["type"] == "http.response.start":
            self._head = (message,)
            return
        sent, self._head = self._call(*self._head, message), ()
        if not _is_last(message):
            await asyncio.wrap_future(sent)

    def end(self, *_: object) -> None:
        self.server_loop.call_soon_threadsafe(self.calls.put_nowait, None)

    def _call(self, *messages: Message) -> Future[Message]:
        call = _Call(messages, Future())
        call.done.set_running_or_notify_cancel()  # so that only the server's thread can end it
        self.server_loop.call_soon_threadsafe(self.calls.put_nowait, call)
        return call.done


class Incarnation(NamedTuple):
    """What the server is given of a station. Its thread calls the last three, so they must be safe there."""

    app: ASGIApp
    has_token: Callable[[Scope], bool]  # the middleware alone decides what the request may do
    answer_s: Callable[[], float]
    count_answer: Callable[[str, int, float], None]  # the method, the status, and how long it took


class ServerThread:
    """Serves from the first `attach` until `close`. `options` are for `server`."""

    def __init__(
        self,
        name: str,
        listener: socket.socket,
        server: Callable[..., HttpServer] = HttpServer,
        **options: Any,
    ) -> None:
        self._no_answer = problem(503, _NO_ANSWER, name=name, phase="stalled")  # so it isn't taken for dead
        self._listener = listener
        self._server = server(self._relay, listener, **options)
        self._thread = threading.Thread(target=self._run, name="http", daemon=True)
        self._closing: Future[None] = Future()
        self._strangers_turn = asyncio.Lock()
        self._stranger_served_at = time.monotonic()
        self._lock = threading.Lock()  # for the next three, and each request's `task`
        self._waiting: dict[_Request, None] = {}  # the oldest first, and at most one for each connection
        self._wake: Callable[[], object] | None = None  # only while the station's side sleeps
        self._failure: BaseException | None = None

    def attach(self, incarnation: Incarnation) -> None:
        self._incarnation = incarnation
        if self._thread.ident is None:
            self._thread.start()

    def close(self) -> None:
        """Those who wait get their 503, and then every connection is dropped."""
        if not self._closing.done():
            self._closing.set_result(None)
        if self._thread.is_alive():
            self._thread.join()
        self._listener.close()

    async def serve_until_cancelled(self) -> NoReturn:
        """Runs the requests in the caller's event loop. Later ones wait for the next incarnation."""
        loop, woken = asyncio.get_running_loop(), asyncio.Event()
        running: set[asyncio.Task[None]] = set()  # the event loop holds them only weakly
        try:
            while True:
                with self._lock:
                    if self._failure:
                        raise RunFailed("the station's HTTP server stopped") from self._failure
                    for request in self._waiting:
                        request.task = loop.create_task(request.run(self._incarnation.app))
                        request.task.add_done_callback(request.end)
                        request.task.add_done_callback(running.discard)
                        running.add(request.task)
                    self._waiting.clear()
                    self._wake = lambda: loop.call_soon_threadsafe(woken.set)
                await woken.wait()
                woken.clear()
        finally:
            with self._lock:
                self._wake = None

    def _run(self) -> None:
        signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGTERM, signal.SIGALRM})  # they wake the station
        try:
            asyncio.run(self._serve())
        except BaseException as error:
            with self._lock:
                self._failure = error
                self._wake_station()

    async def _serve(self) -> None:
        serving = asyncio.create_task(self._server.serve_until_cancelled())
        closing = asyncio.wrap_future(self._closing)
        await asyncio.wait((serving, closing), return_when=asyncio.FIRST_COMPLETED)
        if serving.done():
            raise serving.exception() or RunFailed("it ended by itself")
        for request in self._waiting:
            request.calls.put_nowait(None)
        await asyncio.sleep(_LAST_ANSWERS_S)

    def _wake_station(self) -> None:
        wake, self._wake = self._wake, None
        if wake:
            wake()

    async def _relay(self, scope: Scope, receive: Receive, send: Send) -> None:
        began = time.monotonic()
        if has_token := self._incarnation.has_token(scope):
            note_token(scope)
        # The application enters itself into the scope, which an idle connection would keep past a restart.
        request = _Request(dict(scope), asyncio.get_running_loop())
        try:
            if has_token:
                request.unread = await _early_body(scope, receive, _BODY_WAIT_S)
                first = await self._hand_over(request, began)
            else:
                first = await self._hand_over_in_turn(request, receive, began)
            is_answered = await self._carry_out(request, first, receive, send)
        finally:
            with self._lock:
                self._waiting.pop(request, None)
                task, request.task = request.task, None
            if task and not task.done():
                with suppress(RuntimeError):  # its event loop has been closed meanwhile
                    task.get_loop().call_soon_threadsafe(task.cancel)
        if not is_answered:
            self._incarnation.count_answer(scope["method"], 503, time.monotonic() - began)
            await self._no_answer(scope, receive, send)

    async def _hand_over(self, request: _Request, since: float) -> _Call | None:
        """Returns the station's first call, if that comes in time."""
        if self._closing.done():
            return None
        with self._lock:
            self._waiting[request] = None
            self._wake_station()
        return await self._next_call(request, since)

    async def _hand_over_in_turn(self, request: _Request, receive: Receive, since: float) -> _Call | None:
        """Strangers go one at a time, so their answers don't pile up, and neither do the requests that those
        set off. A line that moves is no stall. The turn ends before anything waits for the client."""
        async with self._strangers_turn:
            await asyncio.sleep(0)
            request.unread = await _early_body(request.scope, receive, 0.0)
            if call := await self._hand_over(request, max(since, self._stranger_served_at)):
                self._stranger_served_at = time.monotonic()
            return call

    async def _next_call(self, request: _Request, since: float) -> _Call | None:
        with suppress(TimeoutError):
            async with asyncio.timeout(since + self._incarnation.answer_s() + GRACE_S - time.monotonic()):
                return await request.calls.get()
        return None

    async def _carry_out(self, request: _Request, call: _Call | None, receive: Receive, send: Send) -> bool:
        """Whether an answer has begun. Time that the client takes over its body is not the station's."""
        has_begun = False
        while call:
            for message in call.messages:
                has_begun = True
                await send(message)
            call.done.set_result({} if call.messages else await receive())
            if call.messages and _is_last(call.messages[-1]):
                break
            call = await (request.calls.get() if has_begun else self._next_call(request, time.monotonic()))
        return has_begun


async def _early_body(scope: Scope, receive: Receive, wait_s: float) -> Message | None:
    """A client that waits for leave to send its body gets that only once its token has been checked."""
    if not any(name == b"expect" for name, _ in scope["headers"]):
        with suppress(TimeoutError):
            async with asyncio.timeout(wait_s):
                return await receive()
    return None
