"""`skerry status` and the console on three seasons' 4,320 nodes: `python benchmarks/big_status.py`.

One process stands in for all 120 induct stations, on loopback. Its answers are as large as those of a site
that has run for hours: each station has met every robot at some time, and keeps an hour of outcomes.
"""

import asyncio
import json
import re
import socket
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager
from datetime import UTC, datetime, timedelta
from functools import cache
from multiprocessing import Process
from pathlib import Path
from random import Random
from statistics import median
from tempfile import TemporaryDirectory
from urllib.parse import parse_qsl, urlsplit

import click
import httpx
import psutil
from msgspec.json import encode

from skerry import api_schema as api
from skerry.floors.layout.text import as_text
from skerry.model.node_names import id_of, name_of
from skerry.model.requests import Protection
from skerry.model.tasks import CAUGHT_UP, State
from skerry.model.telemetry import Activity
from skerry_testbed.world.fleet_setup import FleetSetup
from skerry_testbed.world.scenario import SCENARIOS, read_scenario

_UP_S = 8 * 3600.0
_PARCELS_AN_HOUR = 600  # at each station
_OPEN = 25
_HEARERS = 4  # stations that have heard a robot in the last minute
_SILENT_S = 300.0


class StandIns:
    def __init__(self, silent: int) -> None:
        scenario = read_scenario(SCENARIOS / "three-seasons.toml")
        setup, self._random = FleetSetup(scenario, scenario.read_floor()), Random(1)
        floor, self._silent, self._began = setup.floor, silent, time.time()
        self._places = [api.Place(*floor.xy(cell)) for cell in setup.layout.parking]
        self.plan = api.FloorPlan(
            rows=floor.ground_rows(),
            cell_m=floor.cell_m,
            inducts={name_of(one): api.Place(*floor.xy(floor.cell_of(one))) for one in floor.induct_ids},
            ejects={name_of(one): api.Place(*floor.xy(floor.cell_of(one))) for one in floor.eject_ids},
            closed=[],
            chargers=[api.Place(*floor.xy(cell)) for cell in floor.chargers],
            robots=list(map(name_of, setup.robots)),
            strategy="auction",
            queue=16,
            version="1",
            layout=as_text(floor, setup.layout),
        )
        self._inducts, self._ejects = list(self.plan.inducts), list(self.plan.ejects)

    def serve(self, listener: socket.socket) -> None:
        async def talk(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            while not reader.at_eof():
                try:
                    first, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().strip().split("\r\n")
                except (asyncio.IncompleteReadError, ConnectionError):
                    return
                headers = {key.lower(): value for key, _, value in (line.partition(": ") for line in lines)}
                number = self._inducts.index(headers["skerry-station"])
                body = self._answer(number, first.split()[1], int(headers.get("last-event-id", 0)))
                writer.write(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body))

        async def main() -> None:
            await (await asyncio.start_server(talk, sock=listener, backlog=1024)).serve_forever()

        asyncio.run(main())

    def _answer(self, number: int, target: str, after: int) -> bytes:
        url = urlsplit(target)
        query = dict(parse_qsl(url.query))
        ended = _PARCELS_AN_HOUR + int((time.time() - self._began) * _PARCELS_AN_HOUR / 3600 + number / 120)
        match url.path:
            case "/v1/robots":
                return self._robots(number, float(query.get("within_s", _UP_S)), query.get("only"))
            case "/v1/tasks":
                tasks = [self._task(number, ended + one, is_open=True) for one in range(1, _OPEN)]
                return encode(api.TaskPage(tasks=tasks, next=None))
            case "/v1/outcomes":
                events = (
                    b"id: %d\nevent: outcome\ndata: %s\n\n" % (one, encode(self._task(number, one)))
                    for one in range(after + 1, ended + 1)
                )
                return b"".join([*events, CAUGHT_UP.encode(), b"\n\n"])
            case "/v1/station":
                return encode(self._station(number))
            case "/v1/ejects":
                return self._chutes(number)
        return encode(self.plan)

    def _station(self, number: int) -> api.Station:
        ring, now = self._inducts * 2, datetime.now(UTC)
        ledgers = tuple(
            api.Ledger(induct=ring[first], replicas=tuple(ring[first:][:6]), protection=Protection.FULL)
            for first in ((number - back) % len(self._inducts) for back in range(6))
        )
        return api.Station(
            name=ring[number], ready=True, phase="serving", protection=Protection.FULL, time=now,
            queue=16, waiting=3, carried=_OPEN - 3, mirrors=ledgers[0].replicas[1:],
            mirrors_in_step=5, ledgers=ledgers,
        )  # fmt: skip

    @cache  # noqa: B019
    def _robots(self, number: int, within_s: float, only: str | None) -> bytes:
        robots, wanted = [], int(only, 16) if only else -1
        for name in self.plan.robots:
            robot = id_of(name)
            turn = (robot - number) % len(self._inducts)
            age_s = 3.0 + 15 * turn if turn < _HEARERS else turn * _UP_S / len(self._inducts) / 2
            age_s += _SILENT_S * (robot < self._silent)
            if age_s <= within_s and wanted >> robot & 1:
                seen = api.RobotSighting(
                    name=name, age_s=age_s, place=self._places[(robot * 7 + turn) % len(self._places)],
                    activity=Activity.DRIVING, loaded=robot % 2 == 0, charge=0.6, incarnation=turn, stamp=0,
                )  # fmt: skip
                robots.append(seen)
        return encode(
            api.RobotList(listening_s=_UP_S, silent_after_s=50, floor_version="1", robots=robots, drained=[])
        )

    @cache  # noqa: B019
    def _chutes(self, number: int) -> bytes:
        own = self._ejects[number % 30 :: 30]
        counts = {name: self._random.randrange(1, 30) for name in self._ejects}
        return encode(
            api.EjectList(
                listening_s=_UP_S,
                silent_after_s=50,
                ejects=[api.EjectSighting(name=name, age_s=4.0, queue=0) for name in own],
                delivered_by_chute=counts,
                delivered_by_destination={f"TOWN-{one}": 40 for one in range(len(counts) // 8)},
            )
        )

    def _task(self, number: int, serial: int, *, is_open: bool = False) -> api.Task:
        saved = datetime.fromtimestamp(self._began - 3700 + serial * 3600 / _PARCELS_AN_HOUR, UTC)
        barcode, chute = f"PARCEL-{number:03}-{serial:07}", (number * 31 + serial * 7) % len(self._ejects)
        return api.Task(
            id=barcode, uid=f"{barcode}~1~{number}", attempt=1, induct=self._inducts[number],
            eject=self._ejects[chute], ejects=tuple(self._ejects[chute // 8 * 8 :][:8]),
            destination=f"TOWN-{chute // 8}", state=State.PICKED_UP if is_open else State.DELIVERED,
            robot=self.plan.robots[serial * 13 % len(self.plan.robots)], saved_at=saved,
            picked_up_at=saved + timedelta(seconds=serial % 9),
            ended_at=None if is_open else saved + timedelta(seconds=90),
        )  # fmt: skip


@contextmanager
def stand_in_site(silent: int) -> Iterator[Path]:
    stand_ins = StandIns(silent)
    with TemporaryDirectory() as folder, socket.create_server(("127.0.0.1", 0), backlog=1024) as listener:
        address = f"http://127.0.0.1:{listener.getsockname()[1]}"
        endpoints = {"inducts": dict.fromkeys(stand_ins.plan.inducts, address), "token": "any"}
        Path(folder, "endpoints.json").write_text(json.dumps(endpoints))
        server = Process(target=stand_ins.serve, args=(listener,), daemon=True)
        server.start()
        try:
            yield Path(folder)
        finally:
            server.kill()


def time_status(site: Path) -> str:
    """The first run is not counted, since the stand-ins make their answers in it."""
    took_s = []
    for _ in range(4):
        began = time.monotonic()
        ran = subprocess.run([sys.executable, "-m", "skerry", "status", "--site", site], capture_output=True)
        took_s.append(time.monotonic() - began)
        robots = re.search(rb"robots: .*", ran.stdout)
        assert robots, ran.stderr
    return f"skerry status: {', '.join(f'{s:.2f}' for s in took_s[1:])} s ({robots[0].decode()})"


def time_console(site: Path, for_s: float) -> Iterator[str]:
    from playwright.sync_api import expect

    from tests.console.browser import chromium_page

    command = [sys.executable, "-m", "skerry", "console", str(site), "--port", "0"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as console, chromium_page(300) as page:
        try:
            assert console.stdout
            began, url = time.monotonic(), console.stdout.readline().split()[1]
            page.goto(url)
            expect(page.locator("#delivered")).to_have_text(
                re.compile(r"^7\d,\d+ delivered"), timeout=300_000
            )
            yield f"console: has read the last hour after {time.monotonic() - began:.0f} s"
            process, frames = psutil.Process(console.pid), set[float]()
            used_s, until = sum(process.cpu_times()[:2]), time.monotonic() + for_s
            waits_s: dict[str, list[float]] = {"frame": [], "status": [], "parcels?search=0099": []}
            page.evaluate(
                "window.gaps = []; (function next(at) { gaps.push(at); requestAnimationFrame(next) })()"
            )
            while time.monotonic() < until:
                for path, waits in waits_s.items():
                    answer = httpx.get(f"{url.partition('#')[0].rstrip('/')}/api/{path}", timeout=60)
                    waits.append(answer.elapsed.total_seconds())
                    frames |= {answer.json()["frame"]["t"]} if path == "frame" else set()
                time.sleep(0.5)
            cores = (sum(process.cpu_times()[:2]) - used_s) / for_s
            yield f"  a frame every {(max(frames) - min(frames)) / (len(frames) - 1):.1f} s"
            yield f"  {cores:.2f} cores and {process.memory_info().rss / 1e6:.0f} MB"
            for path, waits in waits_s.items():
                yield f"  /api/{path}: median {median(waits):.2f} s, longest {max(waits):.2f} s"
            yield f"  the page draws {page.evaluate('gaps.length') / for_s:.0f} pictures a second"
        finally:
            console.kill()


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--silent", default=30, help="So many robots have not been heard for five minutes.")
@click.option("--watch", "for_s", default=20.0, help="Seconds for which to watch the console; 0 for none.")
def main(silent: int, for_s: float) -> None:
    with stand_in_site(silent) as site:
        click.echo(time_status(site))
        for line in time_console(site, for_s) if for_s else ():
            click.echo(line)


if __name__ == "__main__":
    main()
