"""Who may look at a site's console, and the operator's commands.

The console's own token is used only to read. A command goes to the stations with the visitor's token, and
they decide whether it is strong enough. To look, a visitor needs any token that the stations accept, unless
the browser is on the console's own machine.
"""

import asyncio
import hmac
import threading
import time
from collections.abc import AsyncIterator
from ipaddress import ip_address
from math import inf
from pathlib import Path
from typing import Annotated

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler
from msgspec import Meta, Struct

from skerry.client import Client, Refused, Unknown
from skerry.console.server import as_json, page_application, problem
from skerry.console.site_view import SiteView
from skerry.model.errors import BadInput

_PATIENCE_S = 4.0
_TRUST_S = 60.0  # a token that a station accepted is asked about again after this
_TOKENS_KEPT = 256


class _Drain(Struct, tag="drain", tag_field="command"):
    node: str
    on: bool


class _Cancel(Struct, tag="cancel", tag_field="command"):
    barcode: Annotated[str, Meta(min_length=1)]
    induct: str
    attempt: int


class _Redirect(_Cancel, tag="redirect"):
    eject: str


def site_application(site: Path, ca_file: Path | None, token: str | None) -> web.Application:
    """It starts though no station answers, but not if they refuse its token."""
    client = Client(site, ca_file, patience_s=0.0, token=token)
    view = SiteView((site if site.is_dir() else site.parent).resolve().name, client)
    view.survey_once()
    if view.survey.floor is None and view.survey.refusal is not None:
        place = "SKERRY_TOKEN" if token else f"{site}: token"
        raise BadInput(f"{place}: the stations refuse it: {view.survey.refusal}")
    visitors = _Visitors(site, ca_file, client, view)

    async def polling(_: web.Application) -> AsyncIterator[None]:
        view.start(stopped := threading.Event())
        yield
        stopped.set()

    app = page_application(view)
    app.cleanup_ctx.append(polling)
    app.middlewares.append(visitors.admit)
    app.router.add_post("/api/commands", visitors.command)
    return app


class _Visitors:
    def __init__(self, site: Path, ca_file: Path | None, client: Client, view: SiteView) -> None:
        self._site = site
        self._ca_file = ca_file
        self._client = client
        self._view = view
        self._accepted_at: dict[str, float] = {}

    @web.middleware
    async def admit(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        is_open = not request.path.startswith("/api/") or _is_local(request)
        if not is_open and not await self._may_look(_token_of(request)):
            raise problem(web.HTTPUnauthorized, "enter one of the site's tokens")
        return await handler(request)

    async def command(self, request: web.Request) -> web.Response:
        if not (token := _token_of(request)):
            raise problem(web.HTTPUnauthorized, "that needs a token")
        try:
            command = msgspec.json.decode(await request.read(), type=_Drain | _Cancel | _Redirect)
            return as_json({"detail": await asyncio.to_thread(self._carry_out, command, token)})
        except (msgspec.DecodeError, BadInput) as error:
            raise problem(web.HTTPUnprocessableEntity, str(error)) from None
        except Refused as refusal:
            return as_json({"status": refusal.status, "detail": refusal.detail}, refusal.status)
        except Unknown as error:
            detail = f"It may or may not have been done, so try again: {error}"
            raise problem(web.HTTPServiceUnavailable, detail) from None

    def _carry_out(self, command: _Drain | _Cancel, token: str) -> str:
        with Client(self._site, self._ca_file, _PATIENCE_S, token) as hub:
            if isinstance(command, _Drain):
                hub.drain(command.node, command.on)
                return f"{command.node} is {'drained' if command.on else 'back in service'}."
            if isinstance(command, _Redirect):
                task = hub.redirect(command.barcode, command.induct, command.eject, command.attempt)
            else:
                task = hub.cancel(command.barcode, command.induct, command.attempt)
        self._view.tasks.add([task], task.induct)
        return f"{task.id} is cancelled." if task.ended else f"{task.id} now goes to {task.eject}."

    async def _may_look(self, token: str) -> bool:
        if not token:
            return False
        if hmac.compare_digest(token.encode(errors="replace"), self._client.token.encode()):
            return True
        if time.monotonic() < self._accepted_at.get(token, -inf) + _TRUST_S:
            return True
        accepted = await asyncio.to_thread(self._stations_accept, token)
        was_accepted = self._accepted_at.pop(token, None) is not None
        if accepted or (accepted is None and was_accepted):  # an outage shuts out nobody who was let in
            self._accepted_at[token] = time.monotonic()
            if len(self._accepted_at) > _TOKENS_KEPT:
                del self._accepted_at[next(iter(self._accepted_at))]
        return token in self._accepted_at

    def _stations_accept(self, token: str) -> bool | None:
        """None if no station answers."""
        try:
            with Client(self._site, self._ca_file, 0.0, token) as hub:
                reply = hub.insist_at_any(self._view.answering[:2], "GET", "/v1/station")
        except BadInput:
            return False
        return None if reply.unknown else reply.ok


def _token_of(request: web.Request) -> str:
    return request.headers.get("Authorization", "").removeprefix("Bearer").strip()


def _is_local(request: web.Request) -> bool:
    """The Host header counts too, or a web page could reach the console by pointing its name at loopback."""
    forwarded = "Forwarded" in request.headers or "X-Forwarded-For" in request.headers
    try:
        host = request.url.host
        is_ours = host == "localhost" or ip_address(host or "").is_loopback
        return is_ours and not forwarded and ip_address(request.remote or "").is_loopback
    except ValueError:
        return False
