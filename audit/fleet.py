"""A fleet of real processes, started with `skerry up` and reached only over HTTP."""

import asyncio
import os
import signal
import subprocess
import sys
import time
from collections.abc import Iterator, Mapping
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

import aiohttp
import msgspec
from msgspec import Struct
from yarl import URL

from audit.record import Exchange, LoadSample, Purpose, Record, Status

SKERRY = (sys.executable, "-m", "skerry")
ANSWER_S = 5.0
_BOOT_S = 180.0
_SAMPLE_S = 0.1
_STALE_TRIES = 20
_METHODS = {"read": "GET", "drain": "PUT", "undrain": "DELETE"}


class Endpoints(Struct):
    inducts: dict[str, str]
    token: str
    control: str


@contextmanager
def fleet_up(scenario: Path, run: Path, seed: int) -> Iterator[Endpoints]:
    announced = run / "endpoints.json"
    announced.unlink(missing_ok=True)
    process = subprocess.Popen([*SKERRY, "up", scenario, "--out", run, "--seed", str(seed)])
    try:
        deadline = time.monotonic() + _BOOT_S
        while not announced.exists():
            if process.poll() is not None or time.monotonic() > deadline:
                raise RuntimeError("the fleet did not start")
            time.sleep(0.1)
        yield msgspec.json.decode(announced.read_bytes(), type=Endpoints)
    finally:
        process.send_signal(signal.SIGINT)
        process.wait()


class Fleet:
    """Every request about a task goes through `ask`, which records it."""

    def __init__(self, session: aiohttp.ClientSession, endpoints: Endpoints, record: Record) -> None:
        self.session = session
        self.urls = endpoints.inducts
        self.record = record
        self.headers = {"Authorization": f"Bearer {endpoints.token}"}
        self.retired: set[str] = set()
        self._control = endpoints.control
        self._origin_s = 0.0
        self._stamps: dict[str, str] = {}

    def now(self) -> float:
        return time.monotonic() - self._origin_s

    async def meet(self) -> None:
        """Sets the clock by the quickest of some round trips, and learns who mirrors whom."""
        trips = []
        for _ in range(30):
            sent = time.monotonic()
            t = (await self.control("GET", "/v1/fleet"))["t"]
            half_s = (time.monotonic() - sent) / 2
            trips.append((half_s + 0.001, sent + half_s - t))
        self.record.clock_error_s, self._origin_s = min(trips)
        for station in self.urls:
            self.record.mirrors[station] = (await self.get(station, "/v1/station"))["mirrors"]

    async def control(self, method: str, path: str, body: Mapping[str, object] | None = None) -> Any:
        url = self._control + path
        async with self.session.request(method, url, json=body, headers=self.headers) as response:
            response.raise_for_status()
            return await response.json()

    async def get(self, station: str, path: str, query: Mapping[str, str] | None = None) -> Any:
        """Empty, unless the answer is 200."""
        url, timeout = self.urls[station] + path, aiohttp.ClientTimeout(ANSWER_S)
        with suppress(aiohttp.ClientError, TimeoutError):
            async with self.session.get(url, params=query, headers=self.headers, timeout=timeout) as response:
                if response.ok:
                    return await response.json()
        return {}

    async def ask(
        self, purpose: Purpose, task: str, station: str, path: str, body: Mapping[str, object] | None = None
    ) -> Exchange:
        """A write that gets 412 has changed nothing. It is sent again, with the stamp of that answer."""
        for _ in range(_STALE_TRIES):
            if (exchange := await self._try(purpose, task, station, path, body)).code != 412:
                break
        else:
            raise RuntimeError(f"{station} keeps refusing its own stamps: {purpose} of {task}")
        self.record.exchanges.append(exchange)
        return exchange

    async def _try(
        self, purpose: Purpose, task: str, station: str, path: str, body: Mapping[str, object] | None
    ) -> Exchange:
        sent_s = self.now()
        meant = {"Skerry-Station": station, "Skerry-Stamp": self._stamps.get(station, "none")}
        try:
            async with self.session.request(
                _METHODS.get(purpose, "POST"),
                URL(self.urls[station] + path, encoded=True),
                json=body,
                headers={} if purpose == "no_token" else self.headers | meant,
                timeout=aiohttp.ClientTimeout(ANSWER_S),
            ) as response:
                text = await response.text()
                self._stamps[station] = response.headers.get("Skerry-Stamp", "none")
        except (aiohttp.ClientError, TimeoutError) as error:
            exchange = Exchange(purpose, task, station, sent_s, self.now(), 0, detail=type(error).__name__)
        else:
            shows_task = response.ok and path.startswith("/v1/tasks")
            exchange = Exchange(
                purpose,
                task,
                station,
                sent_s,
                self.now(),
                response.status,
                msgspec.json.decode(text, type=Status) if shows_task else None,
                "Retry-After" in response.headers,
                response.content_type == "application/problem+json",
                "" if response.ok else text[-120:],
            )
        return exchange

    async def sample_load(self) -> None:
        while True:
            due_s = self.now() + _SAMPLE_S
            await asyncio.sleep(_SAMPLE_S)
            stall_s, cores = self.now() - due_s, os.cpu_count() or 1
            load, _, _, threads, _ = Path("/proc/loadavg").read_text().split()
            runnable = int(threads.partition("/")[0])
            self.record.load_samples.append(LoadSample(due_s, float(load) / cores, stall_s, runnable / cores))
