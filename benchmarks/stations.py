"""Times six real induct stations, each on a loopback address of its own, through their HTTP API.

    python benchmarks/stations.py slow     # syncs that take 10, 50 and 200 ms; it needs a C compiler
    python benchmarks/stations.py rows     # lists and restarts, with 850 and 17,500 rows in each ledger
    python benchmarks/stations.py flood    # more and more clients keep sending batches to one station
    python benchmarks/stations.py wear     # bytes written for a delivered parcel; $TMPDIR must be on a disk

Each task is saved and then cancelled, so that no belt fills, but for `wear`. In the end every task that was
acknowledged has to be listed, with its outcome.
"""

import asyncio
import itertools
import json
import os
import random
import re
import subprocess
import sys
import tempfile
from collections import Counter
from collections.abc import Awaitable
from pathlib import Path
from statistics import median
from time import monotonic as now
from typing import Any
from urllib.parse import quote

import aiohttp
import psutil

SKERRY = [sys.executable, "-m", "skerry"]
INDUCTS = [f"induct-{number}" for number in range(6)]
EJECTS = [f"eject-{number}" for number in range(3)]  # no ledger serves without its keepers
MAP = "type octile\nheight 3\nwidth 12\nmap\nE.E.E.E.E.E.\n............\nS...S...S...\n"
PEAK_PER_S = 1 / 12  # at each of Hallbrook's stations
SLOW_SYNCS = """#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <unistd.h>
static int slowly(const char *name, int file) {
    char us[32] = {0};
    if (readlink(getenv("SYNC_US"), us, 31) > 0) usleep(atoi(us));
    return ((int (*)(int))dlsym(RTLD_NEXT, name))(file);
}
int fsync(int file) { return slowly("fsync", file); }
int fdatasync(int file) { return slowly("fdatasync", file); }
"""


class Site:
    def __init__(self, folder: Path, session: aiohttp.ClientSession, queue: int) -> None:
        self.folder, self.session, self.env = folder / "site", session, dict(os.environ)
        self.running: dict[str, subprocess.Popen[bytes]] = {}
        self.saved: dict[str, set[str]] = {name: set() for name in INDUCTS}
        self._stamps, self._numbers = dict.fromkeys(INDUCTS, "none"), itertools.count()
        (folder / "hall.map").write_text(MAP)
        net = f"127.{random.randint(1, 250)}.{random.randint(1, 250)}"
        self._command("init", folder / "hall.map", "--out", self.folder, "--robots", 8, "--host", f"{net}.99")
        text = (self.folder / "site.toml").read_text()
        text = re.sub(r"induct-(\d)\]\n(.+\n)*", lambda its: its[0].replace(".99:", f".1{its[1]}:"), text)
        (self.folder / "site.toml").write_text(text.replace("queue = 16", f"queue = {queue}"))
        self._command("plan", "apply", "--yes", "--accept", "never-started", "--site", self.folder)
        self._endpoints = json.loads((self.folder / "endpoints.json").read_text())

    def _command(self, *words: object) -> None:
        subprocess.run([*SKERRY, *map(str, words)], check=True, stdout=subprocess.DEVNULL)

    def allow_slow_syncs(self) -> None:
        library = self.folder / "slow.so"
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=SLOW_SYNCS.encode(), check=True
        )
        self.env |= {"LD_PRELOAD": str(library), "SYNC_US": str(self.folder / "sync")}

    def set_sync(self, ms: int) -> None:
        (self.folder / "sync").unlink(missing_ok=True)
        (self.folder / "sync").symlink_to(str(1000 * ms))

    async def start(self, *names: str) -> None:
        for name in names:
            command = [*SKERRY, "node", self.folder / f"{name}.toml"]
            self.running[name] = subprocess.Popen(command, env=self.env, stderr=subprocess.DEVNULL)
        for name in INDUCTS:
            while {one["protection"] for one in (await self.ask(name, "/v1/station"))["ledgers"]} != {"full"}:
                await asyncio.sleep(0.25)
            await self.ask(name, "/readyz")

    def kill(self, *names: str) -> None:
        for name in names:
            self.running[name].kill()
            self.running.pop(name).wait()

    async def restart_the_first(self) -> None:
        await asyncio.sleep(1)
        self.kill(INDUCTS[0])
        await asyncio.sleep(1)
        await self.start(INDUCTS[0])
        await asyncio.sleep(1)

    async def ask(self, name: str, path: str, method: str = "GET", body: object = None) -> Any:
        """Repeats as a client has to."""
        url, give_up_at = self._endpoints["inducts"][name] + path, now() + 120
        while now() < give_up_at:
            headers = {"Skerry-Station": name, "Skerry-Stamp": self._stamps[name]}
            headers["Authorization"] = f"Bearer {self._endpoints['token']}"
            try:
                async with self.session.request(method, url, json=body, headers=headers) as answer:
                    self._stamps[name] = answer.headers.get("Skerry-Stamp", self._stamps[name])
                    if answer.ok:
                        return await (answer.json() if "json" in answer.content_type else answer.text())
                    assert answer.status in (412, 428, 429, 503), await answer.text()
                    await asyncio.sleep(0.1 * (answer.status >= 429))
            except aiohttp.ClientError:
                await asyncio.sleep(0.1)
        raise TimeoutError(url)

    async def save(self, name: str, *, cancel: bool = True) -> float:
        """The time to its acknowledgement."""
        began_at, barcode = now(), f"P{random.getrandbits(24):06x}{next(self._numbers):06}"
        await self.ask(name, "/v1/tasks", "POST", {"id": barcode, "eject": f"eject-{random.randrange(3)}"})
        took_s = now() - began_at
        self.saved[name].add(barcode)
        if cancel:
            await self.ask(name, f"/v1/tasks/{barcode}/cancel?attempt=1", "POST")
        return took_s

    async def flat_out(self, for_s: float, rows: int = 10**9) -> float:
        """Tasks a second, with eight clients at each station."""
        began_at, before = now(), sum(map(len, self.saved.values()))

        async def client(name: str) -> None:
            while now() < began_at + for_s and len(self.saved[name]) < rows:
                await self.save(name)

        await asyncio.gather(*map(client, INDUCTS * 8))
        return (sum(map(len, self.saved.values())) - before) / (now() - began_at)

    async def keep_sending_batches(self, clients: int, for_s: float) -> str:
        """To the first station. Each client cancels what it has got saved, and repeats the undecided."""
        name, until, answers, times = INDUCTS[0], now() + for_s, Counter[int](), []

        async def decided(verb: str, tasks: list[dict[str, object]]) -> list[str]:
            accepted = []
            while tasks:
                began_at = now()
                batch = await self.ask(name, f"/v1/batch/{verb}", "POST", {"tasks": tasks})
                pairs = list(zip(tasks, (one["status"] for one in batch["answers"]), strict=True))
                if verb == "submit" and now() < until:
                    answers.update(status for _, status in pairs)
                    times.append(now() - began_at)
                accepted += [str(task["id"]) for task, status in pairs if status < 300]
                tasks = [task for task, status in pairs if status in (412, 428, 503)]
                assert now() < until + 120, "the station does not recover"
            return accepted

        async def client() -> None:
            while now() < until:
                barcodes = (f"B{next(self._numbers)}" for _ in range(100))
                saved = await decided("submit", [{"id": one, "eject": "eject-0"} for one in barcodes])
                self.saved[name].update(saved)
                await decided("cancel", [{"id": one, "attempt": 1} for one in saved])

        await asyncio.gather(*(client() for _ in range(clients)))
        rates = ", ".join(f"{count / for_s:.0f} of {status}" for status, count in sorted(answers.items()))
        return f"{rates} a second; a batch's answer {median(times):.2f} s, at worst {max(times):.2f} s"

    async def worst_of_the_others(
        self, per_s: float, during: Awaitable[None], *, cancel: bool = True
    ) -> float:
        """The slowest acknowledgement at any station but the first, while each gets so many tasks."""
        story, saves = asyncio.ensure_future(during), []
        while not story.done():
            name = random.choice(INDUCTS)
            saves.append((name, asyncio.ensure_future(self.save(name, cancel=cancel))))
            await asyncio.sleep(random.expovariate(per_s * len(INDUCTS)))
        await story
        return max([await save * (name != INDUCTS[0]) for name, save in saves])

    async def check(self, state: str) -> None:
        for name, saved in self.saved.items():
            listed, path = set(), f"/v1/tasks?state={state}"
            page = {"next": ""}
            while page["next"] is not None:
                page = await self.ask(name, path + f"&after={quote(page['next'])}" * bool(page["next"]))
                listed |= {task["id"] for task in page["tasks"]}
            assert listed == saved, f"{name} is wrong about {len(listed ^ saved)} tasks"


async def slow(site: Site) -> None:
    site.allow_slow_syncs()
    await site.start(*INDUCTS, *EJECTS)
    print(f"no delay: {await site.flat_out(4):.0f} tasks a second")
    for ms in (10, 50):
        site.set_sync(ms)
        lone_s = [await asyncio.sleep(ms / 125) or await site.save(INDUCTS[0]) for _ in range(9)]
        most = await site.flat_out(4)
        print(f"{ms} ms: a lone acknowledgement {1000 * median(lone_s):.1f} ms, {most:.0f} tasks a second")
    site.set_sync(200)
    await asyncio.sleep(2)
    print(f"200 ms: worst in a restart {await site.worst_of_the_others(1, site.restart_the_first()):.2f} s")
    site.set_sync(0)
    await site.check("cancelled")


async def rows(site: Site) -> None:
    async def timed_ms(name: str, path: str) -> str:
        times = [now()] + [await site.ask(name, path) and now() for _ in range(21)]
        return f"{1000 * median(b - a for a, b in itertools.pairwise(times)):.1f}"

    await site.start(*INDUCTS, *EJECTS)
    for count in (850, 17_500):
        await site.flat_out(900, count)
        paths = (
            "/v1/tasks?limit=100",
            "/v1/tasks?open=true",
            "/v1/tasks?limit=100&induct=induct-1",
            "/metrics",
        )
        print(count, "rows: ms for a list, open tasks, a mirror's list, metrics:", end=" ")
        print(*[await timed_ms(INDUCTS[0], path) for path in paths])
        worst = [await site.worst_of_the_others(3, site.restart_the_first()) for _ in range(2)]
        print(count, "rows: worst in a restart", *(f"{one:.2f} s" for one in worst))
    await site.check("cancelled")


async def flood(site: Site) -> None:
    await site.start(*INDUCTS, *EJECTS)
    for clients in (1, 4, 40, 200):
        print(f"{clients} clients: {await site.keep_sending_batches(clients, 6)}", flush=True)
    await site.check("cancelled")


async def wear(site: Site) -> None:
    def written() -> int:
        return sum(psutil.Process(site.running[name].pid).io_counters().write_bytes for name in INDUCTS)

    await site.start(*INDUCTS, *EJECTS, *(f"robot-{n}" for n in range(8)))
    before = written()
    await site.worst_of_the_others(PEAK_PER_S, asyncio.sleep(180), cancel=False)
    for name in INDUCTS:
        while (await site.ask(name, "/v1/tasks?open=true"))["tasks"]:
            await asyncio.sleep(0.5)
    parcels = sum(map(len, site.saved.values()))
    print(f"{(written() - before) / parcels / 1000:.0f} kB for each of {parcels} parcels")
    await site.check("delivered")


async def main() -> None:
    for story in [{"slow": slow, "rows": rows, "flood": flood, "wear": wear}[word] for word in sys.argv[1:]]:
        with tempfile.TemporaryDirectory() as folder:
            async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as session:
                site = Site(Path(folder), session, 160 if story is flood else 16)
                try:
                    await story(site)
                finally:
                    site.kill(*site.running)


if __name__ == "__main__":
    asyncio.run(main())
