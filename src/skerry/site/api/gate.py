"""What every request passes before a route sees it: the token, the size limit, and the count.

The token is checked before the body is read, so a stranger can't make the station parse anything.
"""

import hmac
import logging
import time

from starlette.types import ASGIApp, Message, Receive, Scope, Send

from skerry.site.api.metrics import Metrics
from skerry.site.api.problems import problem

log = logging.getLogger(__name__)

BODY_BYTES = 4096
OPEN_PATHS = frozenset({"/openapi.json", "/healthz", "/readyz", "/metrics"})

_METHODS = frozenset({"GET", "POST", "PUT", "PATCH", "DELETE"})  # bounds the metrics' labels


class Gate:
    def __init__(self, app: ASGIApp, token: str, metrics: Metrics) -> None:
        self._app = app
        self._token = token.encode()
        self._metrics = metrics

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        began = time.monotonic()
        answered = False

        async def counted(message: Message) -> None:
            nonlocal answered
            if message["type"] == "http.response.start":
                answered = True
                method = scope["method"] if scope["method"] in _METHODS else "other"
                self._metrics.answered(method, message["status"], time.monotonic() - began)
            await send(message)

        try:
            await self._admit(scope, receive, counted)
        except Exception:
            log.exception("request_failed", extra={"method": scope["method"], "path": scope["path"]})
            if not answered:
                await problem(503, "the station failed to answer; see its log")(scope, receive, counted)

    async def _admit(self, scope: Scope, receive: Receive, send: Send) -> None:
        headers = dict(scope["headers"])
        scheme, _, token = headers.get(b"authorization", b"").partition(b" ")
        known = scheme.lower() == b"bearer" and hmac.compare_digest(token.strip(), self._token)
        if not known and scope["path"] not in OPEN_PATHS:
            await problem(401, "expected the header 'Authorization: Bearer TOKEN'")(scope, receive, send)
            return

        body, more = b"", True
        while more:
            message = await receive()
            if message["type"] != "http.request":
                return
            body += message.get("body", b"")
            more = message.get("more_body", False)
            if len(body) > BODY_BYTES:
                await problem(413, f"a body may have {BODY_BYTES} bytes at most")(scope, receive, send)
                return

        # Every body is JSON, so there is no reason to fail the client that forgot to say so.
        scope["headers"] = list((headers | {b"content-type": b"application/json"}).items())
        unread: list[Message] = [{"type": "http.request", "body": body}]

        async def replay() -> Message:
            return unread.pop() if unread else await receive()

        await self._app(scope, replay, send)
