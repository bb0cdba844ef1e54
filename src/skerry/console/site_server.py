"""Who may look at a site's console, and the operator's commands.

The console's own token is used only to read. A command goes to the stations with the visitor's token, and
they decide whether it is strong enough. To look, a visitor needs any token that the stations accept, or the
*view key* in the address that the console has printed. That key is made at each start, and allows nothing
else. Where a request comes from counts for nothing, since a proxy on this machine passes on anybody's.

The console passes the station's stamp to the page and back, and never repeats a command itself. So a command
that was held up on either side of it is a late copy to the station (see `induct.requests.request_stamps`).
"""

import asyncio
import hmac
import time
from functools import partial
from math import inf
from pathlib import Path
from typing import Annotated
from urllib.parse import urlencode

import msgspec
from fastapi import Depends, FastAPI, HTTPException, Request, Response
from msgspec import Meta, Struct

from skerry.api_schema import Done
from skerry.archive import archive_of
from skerry.client import Client, Refused, Task, Unknown
from skerry.client.orders import pause_path
from skerry.client.transport import task_path
from skerry.console.server import as_json, page_application
from skerry.console.site_view import SiteView
from skerry.http_server import note_token, problem, read_body
from skerry.model.csv_file import names_in
from skerry.model.errors import BadInput
from skerry.model.node_labels import looks_like_a_name
from skerry.model.node_names import Kind, id_of, kind_of, name_of
from skerry.model.tasks import NO_STAMP, STAMP_HEADER, StatusCode

_TRUST_S = 60.0  # while no station answers, a token that was let in is asked about only this often
_TOKENS_KEPT = 256
_VIEW_KEY_HEADER = "Skerry-View-Key"


class _Drain(Struct, tag="drain", tag_field="command", forbid_unknown_fields=True):
    node: str
    on: bool


class _Pause(Struct, tag="pause", tag_field="command", forbid_unknown_fields=True):
    place: str | None
    on: bool


class _Send(Struct, tag="send", tag_field="command", forbid_unknown_fields=True):
    robot: str
    place: str


class _NameHead(Struct, tag="name_head", tag_field="command", forbid_unknown_fields=True):
    induct: str
    stop: int
    head: str | None


class _AboutATask(Struct, tag_field="command", kw_only=True, forbid_unknown_fields=True):
    uid: str = ""


class _Cancel(_AboutATask, tag="cancel"):
    barcode: Annotated[str, Meta(min_length=1)]
    induct: str
    attempt: int


class _Redirect(_Cancel, tag="redirect"):
    eject: str  # one name or several


class _Prioritise(_Cancel, tag="prioritise"):
    priority: int


_Command = _Drain | _Pause | _Send | _NameHead | _Cancel | _Redirect | _Prioritise


def site_application(
    site: Path, ca_file: Path | None, token: str | None, view_key: str, archive: Path | None = None
) -> FastAPI:
    """It starts though no station answers, but not if they refuse its token."""
    client = Client(site, ca_file, patience_s=0.0, token=token)
    view = SiteView(
        (site if site.is_dir() else site.parent).resolve().name, client, archive or archive_of(site)
    )
    view.poll_status_once()
    if view.poller.floor is None and view.poller.refusal is not None:
        source = "SKERRY_TOKEN" if token else f"{site}: token"
        raise BadInput(f"{source}: the stations refuse it: {view.poller.refusal}")
    visitors = _Visitors(site, ca_file, client, view, view_key)

    async def on_belts(destination: str) -> Response:
        return as_json(await view.on_belts(destination))

    app = page_application(view, dependencies=[Depends(visitors.admit)])
    app.add_api_route("/api/commands", visitors.command, methods=["POST"])
    app.add_api_route("/api/waiting", on_belts)
    view.start()
    return app


class _Visitors:
    """Checks each visitor's token, and carries out commands with it."""

    def __init__(
        self, site: Path, ca_file: Path | None, client: Client, view: SiteView, view_key: str
    ) -> None:
        self._site = site
        self._ca_file = ca_file
        self._transport = client.transport
        self._view, self._view_key = view, view_key.encode()
        self._unanswered_at = {client.transport.token: -inf}
        """The tokens that get in while no station answers, and when each was last asked about in vain."""
        self._strangers_turn = asyncio.Lock()

    async def admit(self, request: Request) -> None:
        if request.scope["path"].startswith("/api/"):
            has_key = hmac.compare_digest(request.headers.get(_VIEW_KEY_HEADER, "").encode(), self._view_key)
            if not has_key and not await self._may_look(_token_of(request)):
                raise HTTPException(401, "enter one of the site's tokens, or open the printed address")
            note_token(request.scope)

    async def command(self, request: Request) -> Response:
        if not (token := _token_of(request)):
            return problem(401, "that needs a token")
        try:
            command = msgspec.json.decode(await read_body(request), type=_Command)
            stamp = request.headers.get(STAMP_HEADER)
            return await asyncio.to_thread(self._carry_out, command, token, stamp)
        except msgspec.DecodeError as error:
            return problem(422, str(error))
        except Refused as refusal:
            return problem(refusal.status, refusal.detail)
        except Unknown as error:
            return problem(503, f"It may or may not have been done, so try again: {error}")

    def _carry_out(self, command: _Command, token: str, stamp: str | None) -> Response:
        station, method, path, body = self._request_for(command)
        with Client(self._site, self._ca_file, token=token) as hub:
            reply = hub.transport.ask(station, method, path, body, stamp=stamp or NO_STAMP)
        if reply.status == StatusCode.STALE:
            detail = f"this may be a late copy: repeat it with this answer's {STAMP_HEADER} header"
            fresh = {STAMP_HEADER: hub.transport.last_stamp(station)}
            return problem(int(StatusCode.STALE if stamp else StatusCode.NEEDS_STAMP), detail, fresh)
        if not isinstance(command, _AboutATask):
            return as_json({"detail": f"{self._view.labels.in_text(reply.as_type(Done).detail)}."})
        task = reply.as_type(Task)
        self._view.tasks.add([task], task.induct)
        fate = f"is {task.state}" if task.ended else f"now goes to {self._view.labels.both(task.eject)}"
        if isinstance(command, _Prioritise):
            fate = f"now has priority {task.priority}"
        return as_json({"detail": f"{task.id} {fate}."})

    def _request_for(self, command: _Command) -> tuple[str, str, str, dict[str, object] | None]:
        """The station, and the method, path and body."""
        if isinstance(command, _Drain):
            station = command.node if kind_of(id_of(command.node)) is Kind.INDUCT else self._view.fittest
            return station, "PUT" if command.on else "DELETE", f"/v1/nodes/{command.node}/drain", None
        if isinstance(command, _Pause):
            return self._view.fittest, "PUT" if command.on else "DELETE", pause_path(command.place), None
        if isinstance(command, _Send):
            robot = name_of(id_of(command.robot))
            return self._view.fittest, "PUT", f"/v1/nodes/{robot}/place", {"place": command.place}
        if isinstance(command, _NameHead):
            return command.induct, "POST", "/v1/station/head", {"stop": command.stop, "head": command.head}
        path = partial(task_path, command.barcode, command.attempt, uid=command.uid)
        station, owner = self._view.leader_of(command.induct), f"&{urlencode({'induct': command.induct})}"
        if isinstance(command, _Redirect):
            chutes = list(map(self._view.labels.name, names_in(command.eject)))
            if unknown := [name for name in chutes if not looks_like_a_name(name)]:
                raise Refused(422, f"The site has no chute named {unknown[0][:80]!r}.")
            return station, "POST", path("/redirect") + owner, {"eject": chutes}
        if isinstance(command, _Prioritise):
            return station, "PATCH", path("") + owner, {"priority": command.priority}
        return station, "POST", path("/cancel") + owner, None

    async def _may_look(self, token: str) -> bool:
        if not token:
            return False
        if not self._view.answering and time.monotonic() < self._unanswered_at.get(token, -inf) + _TRUST_S:
            return True
        accepted = await self._ask_stations(token)
        was_accepted = self._unanswered_at.pop(token, None) is not None
        if accepted or (accepted is None and was_accepted):  # an outage shuts out nobody who was let in
            self._unanswered_at[token] = -inf if accepted else time.monotonic()
            if len(self._unanswered_at) > _TOKENS_KEPT:
                del self._unanswered_at[next(iter(self._unanswered_at))]
        return token in self._unanswered_at

    async def _ask_stations(self, token: str) -> bool | None:
        """Unknown tokens take turns. A turn ends with its thread, which outlasts a closed connection."""
        if token in self._unanswered_at:
            return await asyncio.to_thread(self._stations_accept, token)
        await self._strangers_turn.acquire()
        asking = asyncio.create_task(asyncio.to_thread(self._stations_accept, token))
        asking.add_done_callback(lambda _: self._strangers_turn.release())
        return await asyncio.shield(asking)

    def _stations_accept(self, token: str) -> bool | None:
        """None if no station answers."""
        accepted = None
        # No station counts as answering once the console's own token is revoked.
        for station in self._view.answering or self._transport.not_silent or self._transport.stations[:2]:
            try:
                reply = self._transport.ask(station, "GET", "/v1/station", token=token)
            except BadInput:
                return False
            if reply.ok:
                return True
            if not reply.unknown:
                if accepted is False:  # the first to refuse it may have lacked a new plan
                    break
                accepted = False
        return accepted


def _token_of(request: Request) -> str:
    return request.headers.get("Authorization", "").removeprefix("Bearer").strip()
