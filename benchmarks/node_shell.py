"""What the I/O shell costs. From the repository's root: python -m benchmarks.node_shell

wake: CPU of a node that does nothing, while frames arrive at a given rate, in each of the two loops.
ack: the time from a request to its 201, at three live stations on loopback, singly and 20 at once.
"""

import asyncio
import os
import random
import socket
import statistics
import tempfile
import time
from pathlib import Path

import aiohttp
import psutil

from skerry.runtime import event_loop
from skerry.runtime.async_station import AsyncStation
from skerry.runtime.drivers.interfaces import Napping
from skerry.runtime.drivers.udp_link import UdpInbox, bind_udp
from tests.runtime.bench import Bench, bench

SECONDS = 8


class Idle:
    def step(self, now, frames):
        return now + 0.25


class Ear(UdpInbox, Napping): ...


def poll(radio):
    event_loop.run_loop(Idle(), radio, [], time.monotonic)


def poll_without_gap(radio):
    radio.rest_s = lambda *_: 0.0
    poll(radio)


def async_station(radio):
    async_station = AsyncStation(time.monotonic)

    async def main():
        async_station.start(Idle(), radio, [])
        await async_station.failure

    async_station.run(main())


def wake(run, frames_s: int) -> float:
    ear = bind_udp(("127.0.0.1", 0))
    if not (pid := os.fork()):
        run(Ear(ear))
    mouth, rng = socket.socket(type=socket.SOCK_DGRAM), random.Random(1)
    due = began = time.monotonic()
    while (due := due + rng.expovariate(frames_s)) < began + SECONDS:
        time.sleep(max(0, due - time.monotonic()))
        mouth.sendto(bytes(200), ear.getsockname())
    os.kill(pid, 9)
    usage = os.wait4(pid, 0)[2]
    return 100 * (usage.ru_utime + usage.ru_stime) / SECONDS


async def ack(site: Bench) -> None:
    async with aiohttp.ClientSession(site.urls["induct-0"], headers=dict(site.http.headers)) as session:

        async def submit(task: str) -> float:
            began = time.perf_counter()
            async with session.post("/v1/tasks", json={"id": task, "eject": "eject-0"}) as answer:
                await answer.read()
                assert answer.status == 201, await answer.text()
            return 1000 * (time.perf_counter() - began)

        print(f"ack, the first: {await submit('first'):.1f} ms")
        for together, rounds in ((1, 100), (20, 10)):
            took_ms = []
            for turn in range(rounds):
                tasks = [f"{together}-{turn}-{n}" for n in range(together)]
                took_ms += await asyncio.gather(*map(submit, tasks))
                for task in tasks:
                    (await session.post(f"/v1/tasks/{task}/cancel")).release()
                await asyncio.sleep(0.03)
            print(
                f"ack, {together} at once: p50 {statistics.median(took_ms):.1f} ms, max {max(took_ms):.1f} ms"
            )


def main() -> None:
    for frames_s in (20, 200, 1000):
        costs = (
            f"{run.__name__} {wake(run, frames_s):.2f}%" for run in (poll, poll_without_gap, async_station)
        )
        print(f"wake, {frames_s} frames a second:", ", ".join(costs))
    with tempfile.TemporaryDirectory() as folder, bench(Path(folder), inducts=3) as site:
        with site.editing("site") as config:
            config["induct"]["queue"] = 32
            config["strategy"] = "auction"
        site.start("induct-0", "induct-1", "induct-2", "eject-0")
        site.await_ready()
        station = psutil.Process(site.running["induct-0"].pid)
        print(f"an idle induct station: {station.cpu_percent(SECONDS):.2f}% of a core")
        asyncio.run(ack(site))


if __name__ == "__main__":
    main()
