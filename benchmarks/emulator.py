"""What the link emulator costs and how late it is, with no nodes: `python benchmarks/emulator.py`.

A real mast and real shards carry random frames over Hallbrook's opening mesh to real sockets. The steady
stretch is a busy peak; the burst is ten times that for one second.
"""

import os
import random
import signal
import tempfile
import time
from collections import Counter
from functools import partial
from pathlib import Path

import psutil

from skerry.harness.children import fork_helper
from skerry.harness.drivers import Antenna
from skerry.harness.machines import Machines
from skerry.harness.mast import TALLY_S, Mast
from skerry.harness.shard import Shard
from skerry.harness.stage import LOOPBACK, Stage
from skerry.harness.survey import Survey
from skerry.harness.trunk import roomy
from skerry.history import MemoryWriter, events, read_history
from skerry.site.udp import bind_udp
from skerry.strategies import DEFAULT, STRATEGIES
from skerry.world.cast import Cast
from skerry.world.links import TICK_S, Links
from skerry.world.physics import Physics
from skerry.world.scenario import read_scenario

PEAK = Path(__file__).parents[1] / "scenarios" / "peak.toml"
LOADS = (("steady", 7_000, 100, TALLY_S), ("burst", 70_000, 100, 1.0), ("full burst", 70_000, 1200, 1.0))


def listen(antennas: list[Antenna]) -> None:
    while True:
        for antenna in antennas:
            antenna.drain()
        time.sleep(0.01)


def post_links(stage: Stage) -> None:
    survey = Survey(stage, Links(stage.cast), Physics(stage.cast, print), MemoryWriter(float))
    while True:
        survey.tick(0.0, 0)
        time.sleep(-time.monotonic() % TICK_S)


def serve(stage: Stage, *shard: object) -> None:
    Shard(stage, *shard).serve()


def measure(cast: Cast, folder: Path, shards: int, frames_s: int, size: int, for_s: float) -> str:
    stage = Stage(cast, STRATEGIES[DEFAULT], Machines.alone(), folder, endless=False)
    antennas = [Antenna(stage, node) for node in cast.radios]
    socks = [roomy(bind_udp(LOOPBACK)) for _ in range(shards)]
    addresses = [sock.getsockname() for sock in socks]
    pids = [fork_helper("mast", folder, lambda: Mast(stage, addresses).serve(), [stage.mast_socket.fileno()])]
    for number, sock in enumerate(socks):
        body = partial(serve, stage, sock, range(number, len(antennas), shards))
        pids.append(fork_helper("shard", folder, body, [sock.fileno()]))
    ear = fork_helper("ear", folder, partial(listen, antennas), [antenna.fileno() for antenna in antennas])
    keeper = fork_helper("keeper", folder, partial(post_links, stage))
    stage.panel.origin[0], stage.panel.serving[0] = time.monotonic(), True
    time.sleep(1.0)

    def cpu_s() -> float:
        return sum(sum(psutil.Process(pid).cpu_times()[:2]) for pid in pids)

    began, before_s, sent, frame = time.monotonic(), cpu_s(), 0, bytes(size)
    while (passed_s := time.monotonic() - began) < for_s:
        while sent < passed_s * frames_s:
            random.choice(antennas).send(frame)
            sent += 1
        time.sleep(0.000_2)
    time.sleep(2 * TALLY_S + 1.5 - for_s if for_s >= TALLY_S else TALLY_S + 1.5 - for_s)
    cores = (cpu_s() - before_s) / for_s
    for pid in (*pids, ear, keeper):
        os.kill(pid, signal.SIGKILL)
        os.waitpid(pid, 0)

    history, lags = read_history(folder), Counter[float]()
    for lag in history.of(events.Lag):
        lags.update(dict(zip(lag.ms, lag.counts, strict=True)))
    ordered = sorted(lags.elements())
    capped = sum(traffic.lost_to_airtime for traffic in history.of(events.Traffic))
    p50, p99 = ordered[len(ordered) // 2], ordered[len(ordered) * 99 // 100]
    return f"{len(ordered) / for_s:12,.0f} {capped / for_s:9,.0f} {cores:6.2f} {p50:8.2f} {p99:8.2f}"


def main() -> None:
    scenario = read_scenario(PEAK)
    cast = Cast(scenario, scenario.read_floor())
    print("load        shards deliveries/s  capped/s  cores   lag ms p50, p99")
    for name, *load in LOADS:
        for shards in (1, 2, 4, 8):
            with tempfile.TemporaryDirectory() as folder:
                print(f"{name:12} {shards:5} {measure(cast, Path(folder), shards, *load)}", flush=True)


if __name__ == "__main__":
    main()
