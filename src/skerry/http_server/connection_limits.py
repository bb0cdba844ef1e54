"""What one client can make a server hold, and for how long, from the accept to the close.

A connection is always read, so that its end is seen at once, and that ends every request on it. While one
request waits for the answer to another, nothing more is parsed: a parsed head takes many times its bytes.

A client may close its half as soon as it has sent a request, which looks just like an end. So that one
request is still answered, unless the answer is a stream.
"""

import asyncio
import socket
import ssl
from asyncio.sslproto import SSLProtocol
from collections import deque
from contextlib import suppress
from dataclasses import dataclass
from http import HTTPStatus
from typing import Any

from httptools import HttpParserError, HttpParserUpgrade, HttpRequestParser
from starlette.types import Message, Receive, Scope, Send
from uvicorn.protocols.http.httptools_impl import HttpToolsProtocol, RequestResponseCycle

from skerry.http_server.application import BODY_BYTES, problem

_HEAD_BYTES = 16_384
_HEADERS = 100
_PIPELINED = 32
_PIPELINED_BYTES = 32_768
_UNSENT_BYTES = 4096  # above this, the next part of an answer waits
_STALLED_STRANGERS = 32  # connections with no token on which an answer waits to be read
_STALLED_CLIENTS = 64  # likewise, with a token. Each may hold two pages of a list, of up to 300 kB
_PIECE_BYTES = 256
_REQUEST_S = 10.0  # the first request's time includes the TLS handshake
_IDLE_S = 75.0  # longer than clients' pools keep a connection, so that it is they who close it
_CALLER = "skerry.caller"


@dataclass(slots=True)
class Caller:
    """Who is at the other end of a connection."""

    host: str = ""
    has_token: bool = False


def note_token(scope: Scope) -> None:
    """This request has shown a valid token, so its connection is never dropped to make room for another."""
    if caller := scope.get("state", {}).get(_CALLER):
        caller.has_token = True


class _TlsLayer(SSLProtocol):
    max_size = 16_384  # the size of each connection's buffer, which is otherwise 256 kB

    def pause_writing(self) -> None:
        """It has handed a whole answer to TCP, and so tells the connection of no stall by itself."""
        super().pause_writing()
        if isinstance(self._app_protocol, BoundedConnection):
            self._app_protocol.limit_stalls()


class BoundedConnection(HttpToolsProtocol):
    """One client's connection, which is refused or dropped as soon as it passes a bound."""

    def __init__(self, host: str, **arguments: Any) -> None:
        self.caller = Caller(host)
        super().__init__(app_state={_CALLER: self.caller}, **arguments)
        self._app, self.app = self.app, self._answer
        self.tasks = set()  # of this connection alone
        self._tcp: asyncio.Transport | None = None  # beneath any TLS
        self._unparsed = bytearray()
        self._unanswered: deque[RequestResponseCycle] = deque()
        self._in_body = False  # which includes the chunks' sizes, extensions and trailers
        self._part_bytes = 0  # of the head or the body that is being read
        self._ended = self._half_closed = False
        self._progress_at = self.loop.time()
        self._request_began: float | None = self._progress_at

    async def open(self, sock: socket.socket, tls: ssl.SSLContext | None) -> None:
        """Doesn't wait for the handshake, during which the connection counts like any other."""
        protocol = self if tls is None else _TlsLayer(self.loop, self, tls, None, server_side=True)  # type: ignore[arg-type]
        self._tcp, _ = await self.loop.connect_accepted_socket(lambda: protocol, sock)
        self._tcp.set_write_buffer_limits(_UNSENT_BYTES)
        if not self._tcp.is_closing():
            self.connections.add(self)

    def is_upload(self) -> bool:
        """Whether the application streams this request's body, which may then be of any size and duration."""
        return False

    def drop(self) -> None:
        self._end_requests()
        self.connections.discard(self)
        if self._tcp:
            self._tcp.abort()

    def drop_if_late(self, now: float) -> None:
        """Only the application may take its time: an answer, such as a stream, can last for ever."""
        if self._unanswered and not (self.flow.write_paused or self.transport.is_closing()):
            self._progress_at = now
        began = None if self.pipeline or self.is_upload() else self._request_began
        if now > self._progress_at + _IDLE_S or (began is not None and now > began + _REQUEST_S):
            self.drop()

    def refuse(self, status: int, detail: str) -> None:
        """What comes afterwards is read and thrown away, since a close could overtake the answer."""
        if self._ended or not self.transport or self.transport.is_closing():
            return
        owed = list(self._unanswered)
        is_next = (owed == [self.cycle] and not self.cycle.response_started) if self._in_body else not owed
        self._end_requests()
        if is_next:
            answer = problem(status, detail, {"Connection": "close"})
            lines = [f"HTTP/1.1 {status} {HTTPStatus(status).phrase}".encode()]
            lines += [b": ".join(header) for header in answer.raw_headers]
            self.transport.write(b"\r\n".join([*lines, b"", answer.body]))
        if owed and not is_next:
            self.drop()
        elif self.transport.can_write_eof():
            with suppress(OSError):
                self.transport.write_eof()

    def connection_made(self, transport: asyncio.Transport) -> None:  # type: ignore[override]
        super().connection_made(transport)
        transport.set_write_buffer_limits(_UNSENT_BYTES)

    def connection_lost(self, exc: Exception | None) -> None:
        self._end_requests()
        self._tcp, self.app = None, self._app  # or only the garbage collector could free its buffers
        if self.cycle:  # likewise, since its last request refers back to it
            self.cycle.on_response = lambda: None
        super().connection_lost(exc)

    def data_received(self, data: bytes | memoryview) -> None:
        if not self._ended:
            self._unparsed += data
            self._parse()
            pipelined = len(self.pipeline) + self._unparsed.count(b"\r\n\r\n")
            if pipelined > _PIPELINED or len(self._unparsed) > _PIPELINED_BYTES:
                self.drop()

    def eof_received(self) -> bool:  # type: ignore[override]
        """Whether the connection stays open. TLS has no halves."""
        is_whole = len(self._unanswered) == 1 and self._request_began is None
        if is_whole and not self.cycle.response_started and self.transport.can_write_eof():
            self._half_closed, self.cycle.keep_alive = True, False
            self._request_began = self.loop.time()  # the client may be gone, so the answer has a deadline
        return self._half_closed

    def pause_writing(self) -> None:
        super().pause_writing()
        self.limit_stalls()

    def limit_stalls(self) -> None:
        stalled = [
            one
            for one in self.connections
            if isinstance(one, BoundedConnection)
            and one._is_stalled()
            and one.caller.has_token == self.caller.has_token
        ]
        if len(stalled) > (_STALLED_CLIENTS if self.caller.has_token else _STALLED_STRANGERS):
            min(stalled, key=lambda one: one._progress_at).drop()

    def resume_writing(self) -> None:
        self._progress_at = self.loop.time()
        super().resume_writing()

    def on_message_begin(self) -> None:
        self._request_began = self._request_began or self.loop.time()
        super().on_message_begin()

    def on_header(self, name: bytes, value: bytes) -> None:
        if not self._in_body:  # a trailer must not pass for a header
            super().on_header(name, value)

    def on_headers_complete(self) -> None:
        if len(self.headers) > _HEADERS:  # once the application has the request, it is too late to say so
            self._refuse_head()
            raise HttpParserError  # which stops the parser
        if not self.parser.should_upgrade():
            super().on_headers_complete()
            self._in_body, self._part_bytes = True, 0
            self._unanswered.append(self.cycle)

    def on_message_complete(self) -> None:
        if self._in_body:
            self._in_body, self._part_bytes, self._request_began = False, 0, None
            super().on_message_complete()

    def on_response_complete(self) -> None:
        self._progress_at = self.loop.time()
        if self.pipeline and self._request_began:  # it was not the client that held that request up
            self._request_began = self._progress_at
        if self._unanswered:
            self._unanswered.popleft()
        super().on_response_complete()
        self._unset_keepalive_if_required()  # Uvicorn's timer would keep a lost connection in memory
        self._parse()

    async def _answer(self, scope: Scope, receive: Receive, send: Send) -> None:
        async def send_no_stream_if_half_closed(message: Message) -> None:
            await send(message)
            if self._half_closed and self.cycle.chunked_encoding:
                self.drop()

        try:
            await self._app(scope, receive, send_no_stream_if_half_closed)
        except asyncio.CancelledError:  # Uvicorn would answer 500
            if not self._ended:  # so it is the event loop that ends
                self.tasks.clear()
                self.drop()
        else:
            self._close_if_broken_off(scope)

    def _close_if_broken_off(self, scope: Scope) -> None:
        """An application leaves an answer unfinished to tell the client that it is not whole. Uvicorn would
        close the connection too, but log an error."""
        if self._unanswered and (request := self._unanswered[0]).scope is scope and request.response_started:
            request.disconnected = True
            self.transport.close()

    def _is_stalled(self) -> bool:
        is_paused = self.flow is not None and self.flow.write_paused
        return is_paused or (self._tcp is not None and self._tcp.get_write_buffer_size() > _UNSENT_BYTES)

    def _parse(self) -> None:
        # In pieces, since the parser doesn't say where in a piece one request ends and the next begins.
        while self._unparsed and not self.pipeline and not self.transport.is_closing():
            piece = bytes(self._unparsed[:_PIECE_BYTES])
            del self._unparsed[:_PIECE_BYTES]
            self._part_bytes += len(piece)
            try:
                self.parser.feed_data(piece)
            except HttpParserUpgrade as upgrade:
                self._decline_upgrade(piece[upgrade.args[0] :])
            except HttpParserError:
                self.refuse(400, "Invalid HTTP request received.")
            if self._in_body and self._part_bytes > BODY_BYTES and not self.is_upload():
                self.refuse(413, f"a body may have {BODY_BYTES} bytes at most, with its trailers")
            elif (not self._in_body and self._part_bytes >= _HEAD_BYTES) or len(
                self.headers or ()
            ) > _HEADERS:
                self._refuse_head()
        self.flow.resume_reading()

    def _refuse_head(self) -> None:
        self.refuse(431, f"a request's head may have {_HEAD_BYTES} bytes and {_HEADERS} fields at most")

    def _decline_upgrade(self, rest: bytes) -> None:
        """The parser skips the body of a request that offers another protocol, as Java's client does with
        HTTP/2. So that request is parsed again, without the offer."""
        method, version = self.parser.get_method(), self.parser.get_http_version().encode()
        if method == b"CONNECT":
            self.refuse(400, "this is no proxy")
            return
        fields = (b":".join(field) for field in self.headers if field[0] != b"upgrade")
        head = b"\r\n".join([b"%s %s HTTP/%s" % (method, self.url, version), *fields, b"", b""])
        self._unparsed[:0], self._part_bytes = head + rest, 0
        self.parser = HttpRequestParser(self)
        self.parser.set_dangerous_leniencies(lenient_data_after_close=True)  # as Uvicorn's own has

    def _end_requests(self) -> None:
        self._ended, self._request_began = True, self._request_began or self.loop.time()
        for request in self._unanswered:
            request.disconnected = True
        for task in self.tasks:
            task.cancel()
        for held in (self._unparsed, self._unanswered, self.pipeline):
            held.clear()
