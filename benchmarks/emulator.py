"""What the radio path costs and adds, with nodes that do nothing else: `python benchmarks/emulator.py`.

Each of Hallbrook's 640 radios is a process with the real loop and the real driver, on the opening mesh. Nodes
send beacons that wake nobody, and relay each flood once, as soon as they hear it. Every load is run twice: as
processes, and on `sim`'s network. So the table also shows whether the two agree on loss and delay.
"""

import argparse
import math
import mmap
import os
import signal
import struct
import tempfile
import time
from collections import Counter
from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path
from random import Random
from types import SimpleNamespace
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from skerry.runtime.event_loop import run_loop
from skerry.strategies import DEFAULT, STRATEGIES
from skerry_testbed.history import events, read_history
from skerry_testbed.link_emulator.node_radio import EmulatedRadio
from skerry_testbed.link_emulator.processes import emulator_processes
from skerry_testbed.link_emulator.traffic_stats import TALLY_S
from skerry_testbed.machine.addresses import Machines
from skerry_testbed.machine.child_process import fork, fork_helper
from skerry_testbed.machine.run_context import RunContext
from skerry_testbed.sim.failpoints import Failpoints
from skerry_testbed.sim.network import Network
from skerry_testbed.sim.timeline import Timeline
from skerry_testbed.world.fleet_setup import FleetSetup
from skerry_testbed.world.physics import Physics
from skerry_testbed.world.radio_links import TICK_S, Links
from skerry_testbed.world.scenario import read_scenario

PEAK = Path(__file__).parents[1] / "scenarios" / "peak.toml"
START_S, SECONDS = 1.0, 8.0


class Load(NamedTuple):
    """Rates are for each node, a second."""

    name: str
    beacons: float
    floods: float  # of frames that wake their hearers
    waking: float  # that nobody relays
    size: int


LOADS = (
    Load("peak", 3, 3, 0, 100),
    Load("scattered", 3, 0, 3, 100),
    Load("burst", 3, 3, 40, 300),
    Load("storm", 3, 3, 100, 1200),
)

HEAD = struct.Struct("<dIHd")  # the flood's start, or 0; a digest of 0 or 1; its hops so far; sent at
STEPS, HEARD, WAKING, AGE_S, HOPS, FLOOD_S = range(6)


class Chatter:
    def __init__(self, place: int, radios: int, load: Load, radio, clock: Callable[[], float], sums) -> None:
        self._radio, self._clock, self._sums = radio, clock, sums
        self._padding = bytes(load.size - HEAD.size)
        self._rng = Random(place)
        self._rates = (load.beacons, load.waking, load.floods / radios)
        self._due = [self._after(START_S, rate) for rate in self._rates]
        self._floods = {0.0}
        radio.sleep_through(bytes(4))

    def _after(self, now: float, rate: float) -> float:
        due = now + self._rng.expovariate(rate) if rate else math.inf
        return due if due < START_S + SECONDS else math.inf

    def _send(self, waking: bool, flood: float = 0.0, hops: int = 0) -> None:
        self._floods.add(flood)
        self._radio.send(HEAD.pack(flood, waking, hops, self._clock()) + self._padding)

    def step(self, now: float, frames: Sequence[bytes]) -> float:
        sums, due = self._sums, self._due
        sums[STEPS] += 1
        sums[HEARD] += len(frames)
        for frame in frames:
            flood, waking, hops, sent_s = HEAD.unpack_from(frame)
            if waking:
                sums[WAKING] += 1
                sums[AGE_S] += now - sent_s
                if flood not in self._floods:
                    sums[HOPS] += hops + 1
                    sums[FLOOD_S] += now - flood
                    self._send(True, flood, hops + 1)
        while (first := min(due)) <= now:
            kind = due.index(first)
            self._send(kind > 0, first if kind == 2 else 0.0)
            due[kind] = self._after(first, self._rates[kind])
        return min(first, now + 1)


def shared_sums(radios: int) -> tuple[list[memoryview], np.ndarray]:
    memory = memoryview(mmap.mmap(-1, radios * 64)).cast("d")
    return [memory[8 * place : 8 * place + 8] for place in range(radios)], np.asarray(memory).reshape(-1, 8)


def describe(sums: np.ndarray, lost: int) -> str:
    total = sums.sum(axis=0)
    hop = f"{1000 * total[FLOOD_S] / total[HOPS]:7.2f}" if total[HOPS] else " " * 7
    return (
        f"{total[HEARD] / SECONDS:9,.0f} {lost / (lost + total[HEARD]):7.1%} "
        f"{1000 * total[AGE_S] / total[WAKING]:7.2f} {hop} {total[STEPS] / SECONDS / len(sums):8.1f}"
    )


def simulated(fleet_setup: FleetSetup, load: Load) -> str:
    timeline, (rows, sums) = Timeline(), shared_sums(len(fleet_setup.radios))
    network = Network(Physics(fleet_setup, print), timeline, Failpoints(), print)
    network.air.tune(Links(fleet_setup).at(0.0))
    for place, node in enumerate(fleet_setup.radios):
        radio = SimpleNamespace(
            send=partial(network.broadcast, node), sleep_through=network.hosts[node].sleep_through
        )
        network.hosts[node].boot(
            partial(Chatter, place, len(rows), load, radio, timeline.clock, rows[place]), 0
        )
    while timeline.now < START_S + SECONDS + 1.5:
        network.run(timeline.advance(1 << 20))
    return describe(sums, network.traffic().lost_to_airtime)


def start_emulator(run_context: RunContext, shards: int) -> list[int]:
    notice = Links(run_context.fleet_setup).at(0.0)

    def post_links() -> None:
        while True:
            run_context.shared_memory.links.post(notice)
            time.sleep(-time.monotonic() % TICK_S)

    processes = {"links": post_links, **emulator_processes(run_context, shards)}
    return [
        fork_helper(name, run_context.out, body, run_context.bell_fds) for name, body in processes.items()
    ]


def real(fleet_setup: FleetSetup, load: Load, shards: int, folder: Path) -> str:
    run_context = RunContext(fleet_setup, STRATEGIES[DEFAULT], Machines.alone(), folder, endless=False)
    rows, sums = shared_sums(len(fleet_setup.radios))
    run_context.shared_memory.origin[0] = time.monotonic() + 12.0

    def live(place: int) -> None:
        radio, clock = (
            EmulatedRadio(run_context, fleet_setup.radios[place]),
            run_context.shared_memory.true_clock(),
        )
        run_loop(Chatter(place, len(rows), load, radio, clock, rows[place]), radio, [], clock)

    def cpu_s_at(at_s: float) -> list[float]:
        time.sleep(max(0.0, run_context.shared_memory.origin[0] + at_s - time.monotonic()))
        spent_ns = [int(Path(f"/proc/{pid}/schedstat").read_text().split()[0]) for pid in (*emulator, *nodes)]
        return [sum(spent_ns[: len(emulator)]) / 1e9, sum(spent_ns[len(emulator) :]) / 1e9]

    emulator = start_emulator(run_context, shards)
    nodes = [
        fork("node", folder, partial(live, place), run_context.fds_of(node))
        for place, node in enumerate(fleet_setup.radios)
    ]
    run_context.shared_memory.serving[0] = True
    if run_context.shared_memory.true_clock()() > START_S:
        raise SystemExit("The nodes took so long to start that frames would be missing.")
    before_s = cpu_s_at(START_S)
    emulator_s, nodes_s = np.subtract(cpu_s_at(START_S + SECONDS), before_s)
    cpu_s_at(START_S + SECONDS + TALLY_S + 0.5)
    for pid in (*emulator, *nodes):
        os.kill(pid, signal.SIGKILL)
        os.waitpid(pid, 0)

    history, lags = read_history(folder), Counter[float]()
    for lag in history.of(events.Lag):
        lags.update(dict(zip(lag.ms, lag.counts, strict=True)))
    p99 = np.quantile(list(lags), 0.99, weights=list(lags.values()), method="inverted_cdf")
    lost = sum(traffic.lost_to_airtime for traffic in history.of(events.Traffic))
    step_us = 1e6 * nodes_s / sums[:, STEPS].sum()
    cores = f"{emulator_s / SECONDS:8.2f} {nodes_s / SECONDS:6.2f}"
    return f"{describe(sums, lost)} {cores} {step_us:7.0f} {p99:8.2f}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--loads", nargs="+", default=[load.name for load in LOADS])
    parser.add_argument("--macs", nargs="+", default=["cap", "csma"])
    parser.add_argument("--shards", nargs="+", type=int, default=[1, 2], help="1 runs inside the ingress")
    options, peak = parser.parse_args(), read_scenario(PEAK)
    print(f"{'':23}  heard/s    lost  age ms  hop ms  steps/s emulator  nodes  µs/step  lag p99")
    for mac in options.macs:
        scenario = replace(peak, radio=replace(peak.radio, mac=mac), clocks=type(peak.clocks)())
        fleet_setup = FleetSetup(scenario, scenario.read_floor())
        for load in (load for load in LOADS if load.name in options.loads):
            print(f"{mac:4} {load.name:9} sim      {simulated(fleet_setup, load)}", flush=True)
            for shards in options.shards:
                with tempfile.TemporaryDirectory() as folder:
                    figures = real(fleet_setup, load, shards, Path(folder))
                    print(f"{'':14} {shards} shards {figures}", flush=True)


if __name__ == "__main__":
    main()
