"""Asks a live fleet's induct stations about parcels, as any client would. The calls block."""

import json
import time
from contextlib import suppress
from pathlib import Path

from msgspec import convert
from msgspec.structs import replace

from skerry.client.transport import Transport, task_path
from skerry.console.page_model import ParcelState
from skerry.model.errors import BadInput
from skerry.model.task_id import parse_task

_ASK_EVERY_S = 4.0
_ANSWER_S = 2.0


class Stations:
    """Has nothing to say until the fleet is ready and has written its endpoints.json."""

    def __init__(self, endpoints: Path | None) -> None:
        self._endpoints = endpoints
        self._transport: Transport | None = None
        self._troubles: dict[tuple[str, str], list[ParcelState]] = {}
        self._asked_at = -_ASK_EVERY_S
        self.silent: list[str] = []

    def control_url(self) -> str | None:
        try:
            return json.loads(self._endpoints.read_bytes()).get("control") if self._endpoints else None
        except OSError:
            return None

    def read(self, induct: str, task: str) -> ParcelState | None:
        """`task` is what the history calls it: a bare barcode for the first task that had it."""
        parts = parse_task(task)
        path = task_path(parts.barcode, parts.attempt) if parts else task_path(task, 1)
        if not (transport := self._connected()) or induct not in transport.inducts:
            return None
        reply = transport.ask(induct, "GET", f"{path}&induct={induct}", None, _ANSWER_S)
        return replace(reply.as_type(ParcelState), id=task) if reply.ok else None

    def troubles(self) -> list[ParcelState]:
        """The overdue and the undeliverable. For a station that is silent, what it last said."""
        if time.monotonic() > self._asked_at + _ASK_EVERY_S and (transport := self._connected()):
            self._asked_at = time.monotonic()
            answered = transport.each(lambda induct: self._list_troubles(transport, induct))
            self.silent = sorted(induct for induct, ok in answered.items() if not ok)
        return [task for _, tasks in sorted(self._troubles.items()) for task in tasks]

    def _list_troubles(self, transport: Transport, induct: str) -> bool:
        for query in ("overdue=true", "state=undeliverable"):
            if not (reply := transport.ask(induct, "GET", f"/v1/tasks?{query}", None, _ANSWER_S)).ok:
                return False
            self._troubles[induct, query] = convert(reply.body["tasks"], list[ParcelState])
        return True

    def _connected(self) -> Transport | None:
        if self._endpoints and not self._transport:
            with suppress(BadInput):
                self._transport = Transport(self._endpoints)
        return self._transport
