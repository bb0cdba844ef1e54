"""How long a revoked robot's radio key is still accepted, on virtual time, with the keys of a real site.

    python benchmarks/revocation.py scenarios/peak.toml 101 102

In the middle of the load, a robot is revoked and the stations are given the new plan. A robot drops frames
under the old key from when it takes that plan, by radio or at a dock.
"""

import sys
from functools import cache
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from skerry.auction import STRATEGY
from skerry.model.node_names import Kind, NodeId, kind_of
from skerry.site_plan import Draft, Member, RadioSettings, Settings, SignedPlan, successor
from skerry.site_plan.link_keys import public_key_of, with_radio_key
from skerry.site_plan.signed_plan import Layout
from skerry_testbed.checker.metrics.figures import Spread
from skerry_testbed.history import MemoryWriter, events
from skerry_testbed.report import record_of
from skerry_testbed.sim import Simulation
from skerry_testbed.sim.deployment import Deployment, Machine
from skerry_testbed.world.fleet_setup import FleetSetup
from skerry_testbed.world.scenario import read_scenario

REVOKED, REVOKE_AT_S, WATCH_S = 0, 120, 90


def measure(path: Path, seed: int) -> None:
    scenario = replace(read_scenario(path, seed), fault=(), warmup_s=REVOKE_AT_S - 5)
    fleet_setup = FleetSetup(replace(scenario, duration_s=REVOKE_AT_S + WATCH_S), scenario.read_floor())
    secret = cache(lambda node: scenario.dice(f"secret/{node}").randbytes(32))
    radio = RadioSettings(channel="air:1", mtu=scenario.radio.mtu)
    settings = Settings(radio=radio, handling_s=scenario.fleet.handling_s, strategy=STRATEGY.name)

    def member(node: NodeId) -> Member:
        address, key = f"10.0.{node >> 8}.{node & 255}:7400", public_key_of(secret(node))
        if kind_of(node) is Kind.ROBOT:
            return Member(dock=address, public_key=key)
        return Member(dock=address, wire=address, cell=fleet_setup.floor.cell_of(node), public_key=key)

    def sign(nodes: list[NodeId], *earlier: SignedPlan) -> SignedPlan:
        draft = Draft(Layout.of(fleet_setup.floor), {node: member(node) for node in nodes}, settings)
        plan = with_radio_key(successor(draft, [signed.plan for signed in earlier]), secret("operator"))
        return SignedPlan.sign(plan, Ed25519PrivateKey.from_private_bytes(secret("operator")))

    first = sign(list(fleet_setup.nodes))
    second = sign([node for node in fleet_setup.nodes if node != REVOKED], first)
    simulation = Simulation(fleet_setup, STRATEGY, MemoryWriter)
    machines = {node: Machine(first, member(node).dock) for node in fleet_setup.nodes}
    deployment = Deployment(simulation, machines, lambda node, refusal: None, secret)
    switched_s: dict[NodeId, float] = {}

    def each_second(second_s: int) -> None:
        for station in (*fleet_setup.inducts, *fleet_setup.ejects) if second_s == REVOKE_AT_S else ():
            deployment.push(station, second)
        for robot in fleet_setup.robots:
            if (held := deployment.plan_of(robot)) and held.version == second.version:
                switched_s.setdefault(robot, second_s - REVOKE_AT_S)

    simulation.run(0, each_second)
    assert isinstance(simulation.writer, MemoryWriter)
    history = simulation.writer.history()
    delays = Spread.of(
        switched_s.get(robot, float("inf")) for robot in fleet_setup.robots if robot != REVOKED
    )
    record = record_of(history)
    waits = Spread.of(
        metrics.belt_wait_s for metrics in record.measured_parcels if metrics.t < REVOKE_AT_S + 45
    )
    print(
        f"seed {seed}: a plan of {len(second.data):,} bytes; new key after p50 {delays.p50:.1f}, "
        f"p99 {delays.p99:.1f}, max {delays.max:.1f} s. Belt wait of the {waits.count} parcels round the "
        f"change: p50 {waits.p50:.1f}, p99 {waits.p99:.1f} s. {len(history.of(events.Refuse))} refusals, "
        f"{len(record.judgement.violations)} violations",
        *record.judgement.violations[:3],
        sep="\n",
    )


if __name__ == "__main__":
    for number in sys.argv[2:]:
        measure(Path(sys.argv[1]), int(number))
