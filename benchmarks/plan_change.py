"""What a new version of the plan costs a loaded site, on virtual time, and how fast it reaches the robots.

    python benchmarks/plan_change.py scenarios/peak.toml --seeds 1 2 3

Each seed runs three ways: with no change, with plans that spread only at docks, and as shipped. The new
version is given to every station at the end of the warm-up. It has keys of the real size, and no changes.
"""

import argparse
import gc
from concurrent.futures import ProcessPoolExecutor
from itertools import product
from pathlib import Path

import numpy as np
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from skerry.auction import STRATEGY
from skerry.model.node_names import Kind, kind_of
from skerry.site_plan import Draft, Member, PlanExchange, RadioSettings, Settings, SignedPlan, successor
from skerry.site_plan.signed_plan import Layout
from skerry_testbed.checker.metrics.figures import Spread
from skerry_testbed.history import MemoryWriter, events
from skerry_testbed.report import record_of
from skerry_testbed.sim import Simulation
from skerry_testbed.sim.deployment import Deployment, Machine
from skerry_testbed.world.fleet_setup import FleetSetup
from skerry_testbed.world.scenario import read_scenario

WAYS = ("no change", "docks only", "radio too")
MEASURED_S = 120


def two_plans(fleet_setup: FleetSetup) -> tuple[SignedPlan, SignedPlan]:
    dice, nodes = fleet_setup.scenario.dice("plan"), {}
    for node in fleet_setup.nodes:
        kind, address = kind_of(node), f"host-{node}:7400"
        nodes[node] = Member(
            dock=address,
            wire="" if kind is Kind.ROBOT else address,
            cell=None if kind is Kind.ROBOT else fleet_setup.floor.cell_of(node),
            public_key=dice.randbytes(32),
            radio_key=b"" if kind is Kind.EJECT else dice.randbytes(24),
        )
    settings = Settings(radio=RadioSettings(channel="air:1"), handling_s=3.0, strategy=STRATEGY.name)
    draft = Draft(Layout.of(fleet_setup.floor), nodes, settings)
    key, first = Ed25519PrivateKey.from_private_bytes(dice.randbytes(32)), successor(draft, [])
    return SignedPlan.sign(first, key), SignedPlan.sign(successor(draft, [first]), key)


def run(path: Path, seed: int, way: str) -> str:
    gc.set_threshold(100_000, 50, 100)
    if way == "docks only":
        PlanExchange.use_radio = lambda self, radio: None
    scenario = read_scenario(path, seed)
    scenario = replace(scenario, duration_s=scenario.warmup_s + MEASURED_S)
    simulation = Simulation(
        fleet_setup := FleetSetup(scenario, scenario.read_floor()), STRATEGY, MemoryWriter
    )
    first, second = two_plans(fleet_setup)
    machines = {node: Machine(first, member.dock) for node, member in first.plan.nodes.items()}
    deployment = Deployment(simulation, machines, lambda node, error: None)
    at_s = max(1, round(scenario.warmup_s))
    taken_s: dict[int, float] = {}

    def each_second(second_s: int) -> None:
        if second_s == at_s and way != "no change":
            for station in (*fleet_setup.inducts, *fleet_setup.ejects):
                deployment.push(station, second)
        for robot in fleet_setup.robots:
            if (held := deployment.plan_of(robot)) and held.version == second.version:
                taken_s.setdefault(robot, second_s - at_s)

    simulation.run(30, each_second)
    history = simulation.writer.history()
    record = record_of(history)
    wait = Spread.of(metrics.belt_wait_s for metrics in record.measured_parcels)
    submitted_s = {submit.task: submit.t for submit in history.of(events.Submit)}
    saving_s = max(ack.t - submitted_s[ack.task] for ack in history.of(events.Ack))
    broken = sorted({violation.promise for violation in record.judgement.violations})
    line = f"seed {seed}, {way}: belt wait p99 {wait.p99:.1f} s, max {wait.max:.1f}"
    line += f"; slowest 201 {saving_s:.2f} s"
    if taken_s:
        half, most = np.percentile(list(taken_s.values()), (50, 95))
        line += (
            f"; {len(taken_s)} of {len(fleet_setup.robots)} robots got {len(second.data):,} bytes,"
            f" p50 {half:.0f} s, p95 {most:.0f} s, last {max(taken_s.values()):.0f} s"
        )
    return f"{line}; promises broken: {broken or 'none'}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1])
    parser.add_argument("--ways", nargs="+", choices=WAYS, default=WAYS)
    arguments = parser.parse_args()
    with ProcessPoolExecutor(max_tasks_per_child=1) as pool:
        runs = [
            pool.submit(run, arguments.scenario, *one) for one in product(arguments.seeds, arguments.ways)
        ]
        for one in runs:
            print(one.result(), flush=True)


if __name__ == "__main__":
    main()
