"""Rounds, cascades and merge storms, as the fleet grows: `python benchmarks/three_failures.py`.

A strategy's real bidders and auctioneers run on virtual time over the world's real links, loss and airtime
cap. The fleet stands still, on a corner of Hallbrook cut to keep its density. Computing takes no virtual
time, which flatters a costly strategy, so the CPU time is given too.

The story: one task for every two robots arrives at once. When that has settled, the western third of the
fleet is cut off until every lease has run out, and then the two sides meet again. Only the largest group is
looked at. It has *settled* when its views are identical and none changes for QUIET_S.
"""

import time
from collections import Counter, defaultdict
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, replace
from math import sqrt
from pathlib import Path

import click
import numpy as np

from skerry.floors.floor import Floor, parse_floor
from skerry.model.node_names import NOBODY, NodeId
from skerry.model.ports import LEASE_S, RADIO_GAP_S, NodeContext
from skerry.model.strategy import Availability, Participant
from skerry.runtime.assembly import Assembly
from skerry.strategies import strategy_named
from skerry_testbed.sim import Failpoints
from skerry_testbed.sim.disk import MemoryDisk
from skerry_testbed.sim.timeline import Timeline
from skerry_testbed.world.fleet_setup import FleetSetup
from skerry_testbed.world.load import Load
from skerry_testbed.world.radio_links import Links, Mesh
from skerry_testbed.world.radio_model import RadioModel
from skerry_testbed.world.scenario import BurstSpec, ClocksSpec, FleetSpec, Scenario
from skerry_testbed.world.scenario_site import ScenarioSite

HALLBROOK = Path(__file__).parents[1] / "scenarios" / "hallbrook.map"
TICK_S = 0.002
QUIET_S = 2.0
PATIENCE_S = 30.0


def corner(robots: int) -> Floor:
    rows = HALLBROOK.read_text().splitlines()[4:]
    scale = sqrt(robots / 600)
    height, width = round(len(rows) * scale), round(len(rows[0]) * scale)
    grid = "\n".join(row[:width] for row in rows[:height])
    return parse_floor(f"type octile\nheight {height}\nwidth {width}\nmap\n{grid}")


class Ports:
    """One node's radio and recorder."""

    def __init__(self, fleet: "StillFleet", place: int) -> None:
        self.mtu, self.kbit_s = fleet.fleet_setup.scenario.radio.mtu, fleet.fleet_setup.scenario.radio.kbit_s
        self.names: dict[int, NodeId] = {}
        self._fleet, self._place = fleet, place

    def send(self, frame: bytes) -> None:
        self._fleet.carry(self._place, frame)

    def sleep_through(self, digest: bytes) -> None: ...

    def view(self, task_key: int, claimant: NodeId) -> None:
        self._fleet.on_view(self._place, task_key, self.names.get(task_key, NOBODY), claimant)
        self.names[task_key] = claimant

    def task_key(self, task_key: int, task: str) -> None:
        self._fleet.station_of[task_key] = self._place

    def event(self, ev: str, **fields: object) -> None:
        pass

    def count(self, counter: str, by: int = 1) -> None:
        self._fleet.counts[counter] += by


class StillFleet:
    def __init__(self, strategy_name: str, robots: int, seed: int) -> None:
        scenario = Scenario(
            seed=seed,
            fleet=FleetSpec(robots=robots),
            clocks=ClocksSpec(skew_s=300),
            burst=(BurstSpec(tasks=robots // 2, induct_zipf=0.3),),
        )
        fleet_setup = self.fleet_setup = FleetSetup(scenario, corner(robots))
        self.mesh = Links(fleet_setup).at(0.0)
        groups = self.mesh.groups()
        self.members = set(np.flatnonzero(groups == np.bincount(groups).argmax()).tolist())
        self.air = RadioModel(fleet_setup, scenario.rng("air"))
        self.air.tune(self.mesh)
        self.now = 0.0
        self.counts: Counter[str] = Counter()
        self.station_of: dict[int, int] = {}
        self.named_by: dict[int, Counter[NodeId]] = defaultdict(Counter)
        self.changed_at: dict[int, float] = {}
        self._tick = 0
        self._in_flight: dict[int, list[tuple[int, bytes]]] = defaultdict(list)
        self._inboxes: list[list[bytes]] = [[] for _ in fleet_setup.radios]
        self._wake_at = [0.0] * len(fleet_setup.radios)
        self._listen_at = [0.0] * len(fleet_setup.radios)
        self._ports = [Ports(self, place) for place in range(len(fleet_setup.radios))]
        strategy = strategy_named(strategy_name)
        self._site = ScenarioSite(fleet_setup, strategy, bytes(32))
        bidders = [strategy.bidder(self._context(r), self._ports[r]) for r in fleet_setup.robots]
        self._auctioneers = {
            n: strategy.auctioneer(self._context(n), self._ports[fleet_setup.place[n]])
            for n in fleet_setup.inducts
        }
        for bidder, cell, speed in zip(bidders, fleet_setup.start_cells, fleet_setup.speeds_m_s, strict=True):
            bidder.on_availability(Availability(cell, speed, cell, 0.0, halted=True, available=True), 0.0)
        for auctioneer in self._auctioneers.values():
            auctioneer.open(1, 0.0)
        self._parties: Sequence[Participant] = [*bidders, *self._auctioneers.values()]

    def _context(self, node: NodeId) -> NodeContext:
        fleet_setup = self.fleet_setup
        skew_s, rng = fleet_setup.clocks[node].skew_s, fleet_setup.scenario.rng(f"node/{node}")
        ports = self._ports[fleet_setup.place[node]]
        site, disk = self._site, MemoryDisk(node, Timeline(), Failpoints())
        return Assembly(
            node, site.computer(node, site.plan, disk, rng, lambda: self.now + skew_s, ports)
        ).context

    def carry(self, sender: int, frame: bytes) -> None:
        self.counts["bytes"] += len(frame)
        for receiver, delay_s in self.air.carry(sender, len(frame), self.now):
            self._in_flight[self._tick + max(1, round(delay_s / TICK_S))].append((receiver, frame))

    def on_view(self, place: int, task_key: int, old: NodeId, new: NodeId) -> None:
        if place not in self.members or old == new:
            return
        self.named_by[task_key][old] -= 1
        self.named_by[task_key][new] += 1
        self.changed_at[task_key] = self.now
        self.counts["view changes"] += 1
        self.counts["bids"] += new == place
        self.counts["changes at the station"] += place == self.station_of[task_key] and old != NOBODY

    def claimants(self, task_key: int) -> list[int]:
        """How many members name each robot that anyone names."""
        return [nodes for robot, nodes in self.named_by[task_key].items() if nodes > 0 and robot != NOBODY]

    def submit(self) -> list[int]:
        """Offers the burst, and gives the task keys of the stations in the group."""
        for arrival in Load(self.fleet_setup).arrivals:
            self._auctioneers[arrival.induct].offer(
                arrival.task, arrival.eject, self.now, self.now, fresh=True
            )
            self._wake_at[self.fleet_setup.place[arrival.induct]] = self.now
        return [task_key for task_key, place in self.station_of.items() if place in self.members]

    def split_mesh(self) -> Mesh:
        fleet_setup, mesh = self.fleet_setup, self.mesh
        xs = np.array([*fleet_setup.start_cells, *fleet_setup.floor.inducts]) % fleet_setup.floor.width
        west = xs <= np.quantile(xs[: len(fleet_setup.robots)], 1 / 3)
        kept = west[mesh.a] == west[mesh.b]
        return replace(mesh, a=mesh.a[kept], b=mesh.b[kept], loss=mesh.loss[kept])

    def run(self, seconds: float) -> None:
        inboxes, wake_at, listen_at = self._inboxes, self._wake_at, self._listen_at
        for _ in range(round(seconds / TICK_S)):
            self._tick += 1
            now = self.now = self._tick * TICK_S
            for receiver, frame in self._in_flight.pop(self._tick, ()):
                inboxes[receiver].append(frame)
            for place, participant in enumerate(self._parties):
                if now >= wake_at[place] or (inboxes[place] and now >= listen_at[place]):
                    frames, inboxes[place] = inboxes[place], []
                    wake_at[place] = participant.step(now, frames)
                    if frames:
                        listen_at[place] = now + RADIO_GAP_S

    def settle(self, task_keys: Sequence[int]) -> "Settling":
        began_s, began_cpu_s = self.now, time.process_time()
        self.counts.clear()
        while self.now < began_s + PATIENCE_S:
            self.run(0.1)
            agreed = [self.claimants(task_key) == [len(self.members)] for task_key in task_keys]
            if (
                all(agreed)
                and self.now >= max(began_s, *map(self.changed_at.__getitem__, task_keys)) + QUIET_S
            ):
                break
        took_s = self.now - began_s
        times_s = [
            max(0.0, self.changed_at[task_key] - began_s) if done else np.inf
            for task_key, done in zip(task_keys, agreed, strict=True)
        ]
        robot_s = len(self.fleet_setup.robots) * took_s
        cores = (time.process_time() - began_cpu_s) / took_s
        return Settling(sorted(times_s), self.counts.copy(), self.counts["bytes"] / robot_s, cores)


@dataclass(frozen=True)
class Settling:
    times_s: list[float]  # for each task, until its last change; infinite if the group never agreed
    counts: Counter[str]
    robot_bytes_s: float
    cores: float


def measure(strategy: str, robots: int, seed: int) -> dict[str, float]:
    fleet = StillFleet(strategy, robots, seed)
    fleet.run(3)
    task_keys = fleet.submit()
    burst = fleet.settle(task_keys)
    fleet.air.tune(fleet.split_mesh())
    fleet.run(LEASE_S + 8)
    conflicts = sum(len(fleet.claimants(task_key)) > 1 for task_key in task_keys)
    fleet.air.tune(fleet.mesh)
    merge = fleet.settle(task_keys)
    return {
        "nodes in the group": len(fleet.members),
        "tasks": len(task_keys),
        "rounds: half the tasks settled, s": burst.times_s[len(task_keys) // 2],
        "rounds: all settled, s": burst.times_s[-1],
        "rounds: bytes sent a robot a second": burst.robot_bytes_s,
        "rounds: cores to keep up": burst.cores,
        "cascades: bids a task": burst.counts["bids"] / len(task_keys),
        "cascades: tail releases a task (cbba)": burst.counts["cbba_released"] / len(task_keys),
        "cascades: claimants lost a task, at its station": burst.counts["changes at the station"]
        / len(task_keys),
        "cascades: view changes a task a node": burst.counts["view changes"]
        / len(task_keys)
        / len(fleet.members),
        "merge: tasks with two claimants": conflicts,
        "merge: all settled, s": merge.times_s[-1],
        "merge: new bids": merge.counts["bids"],
        "merge: view changes": merge.counts["view changes"],
    }


@click.command(help=__doc__)
@click.option("--strategy", default="cbba", show_default=True)
@click.option("--robots", "sizes", multiple=True, default=(75, 150, 300, 600), type=int, show_default=True)
@click.option("--seeds", default=3, show_default=True, help="Gives the median of seeds 1 to N.")
@click.option("--jobs", default=4, show_default=True)
def main(strategy: str, sizes: tuple[int, ...], seeds: int, jobs: int) -> None:
    with ProcessPoolExecutor(jobs) as pool:
        runs = [[pool.submit(measure, strategy, n, seed + 1) for seed in range(seeds)] for n in sizes]
        columns = [[run.result() for run in column] for column in runs]
    print("| robots | " + " | ".join(map(str, sizes)) + " |\n|" + " --- |" * (len(sizes) + 1))
    for figure in columns[0][0]:
        medians = [float(np.median([run[figure] for run in column])) for column in columns]
        print(f"| {figure} | " + " | ".join(f"{m:,.0f}" if m >= 100 else f"{m:.3g}" for m in medians) + " |")


if __name__ == "__main__":
    main()
