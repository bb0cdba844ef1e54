"""Asks a live fleet through the addresses in endpoints.json, as any client would."""

import asyncio
import time
from pathlib import Path
from typing import TypeVar
from urllib.parse import quote

import aiohttp
import msgspec
from msgspec import Struct
from msgspec.structs import replace
from yarl import URL

from skerry.console.page_model import ParcelState
from skerry.model.task_id import parse_task

_ASK_EVERY_S = 4.0

T = TypeVar("T")


class Endpoints(Struct, frozen=True):
    inducts: dict[str, str]
    token: str
    control: str | None = None


class _Page(Struct):
    tasks: list[ParcelState]


class Stations:
    def __init__(self, endpoints: Path | None, session: aiohttp.ClientSession) -> None:
        self._path = endpoints
        self._session = session
        self._troubles: dict[tuple[str, str], list[ParcelState]] = {}
        self._asked_at = -_ASK_EVERY_S
        self.silent: list[str] = []

    @property
    def endpoints(self) -> Endpoints | None:
        """None until the fleet is ready."""
        try:
            return msgspec.json.decode(self._path.read_bytes(), type=Endpoints) if self._path else None
        except (OSError, msgspec.DecodeError):
            return None

    async def read(self, induct: str, task: str) -> ParcelState | None:
        """`task` is what the history calls it: a bare barcode for the first task that had it."""
        parts = parse_task(task)
        barcode, attempt = (parts.barcode, parts.attempt) if parts else (task, 1)
        path = f"/v1/tasks/{quote(barcode, safe='')}?induct={induct}&attempt={attempt}"
        found = await self._get(self.endpoints, induct, path, ParcelState)
        return found and replace(found, id=task)

    async def troubles(self) -> list[ParcelState]:
        """The overdue and the undeliverable. For a station that is silent, what it last said."""
        if time.monotonic() > self._asked_at + _ASK_EVERY_S and (endpoints := self.endpoints):
            self._asked_at = time.monotonic()
            asked = [
                (name, query)
                for name in endpoints.inducts
                for query in ("overdue=true", "state=undeliverable")
            ]
            pages = await asyncio.gather(
                *(self._get(endpoints, n, f"/v1/tasks?{q}", _Page) for n, q in asked)
            )
            self._troubles |= {key: page.tasks for key, page in zip(asked, pages, strict=True) if page}
            self.silent = sorted({name for (name, _), page in zip(asked, pages, strict=True) if not page})
        return [task for tasks in self._troubles.values() for task in tasks]

    async def _get(self, endpoints: Endpoints | None, induct: str, path: str, kind: type[T]) -> T | None:
        if not endpoints or induct not in endpoints.inducts:
            return None
        url = URL(endpoints.inducts[induct] + path, encoded=True)
        try:
            async with self._session.get(
                url, headers={"Authorization": f"Bearer {endpoints.token}"}
            ) as answer:
                return msgspec.json.decode(await answer.read(), type=kind) if answer.ok else None
        except (aiohttp.ClientError, TimeoutError, msgspec.DecodeError):
            return None
