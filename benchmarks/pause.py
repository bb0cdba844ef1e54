"""How soon a pause and its end reach the fleet, in simulation: `python benchmarks/pause.py peak`.

Times run from the request. A robot is *connected* if radio links join it to an induct station both then and
two seconds later. The run goes on until every parcel has ended.
"""

from collections.abc import Callable

import click
import numpy as np
from msgspec.structs import replace

from skerry.auction import STRATEGY
from skerry.induct import InductNode
from skerry.model.node_names import NodeId
from skerry.robot import RobotNode
from skerry_testbed.history import MemoryWriter
from skerry_testbed.report import record_of
from skerry_testbed.sim import Simulation
from skerry_testbed.sim.timeline import ms_of
from skerry_testbed.world.fleet_setup import FleetSetup
from skerry_testbed.world.scenario import SCENARIOS, read_scenario

_STEP_S = 0.02
_GOAL_S = 2.0


class Order:
    """Gives one order, and notes when each robot first follows it."""

    def __init__(self, simulation: Simulation, on: bool, at_s: float, until_s: float) -> None:
        self._simulation, self._on, self._at_s, self._until_s = simulation, on, at_s, until_s
        self._heard_s: dict[NodeId, float] = {}
        self._connected = set(simulation.fleet_setup.robots)
        self._later(at_s, self._give)
        self._later(at_s + _GOAL_S, self._note_links)

    def in_words(self) -> str:
        robots = self._simulation.fleet_setup.robots
        near = [self._heard_s.get(robot, np.inf) for robot in self._connected]
        others = [self._heard_s.get(robot, np.inf) for robot in robots if robot not in self._connected]
        what, late = "pause" if self._on else "resume", " ".join(f"{s:.1f}" for s in sorted(others))
        return (
            f"{what}: {len(near)} connected robots, median {np.median(near):.2f} s, last {max(near):.2f} s; "
            f"the {len(others)} others: {late}"
        )

    def _give(self) -> None:
        def request(node: object, now: float) -> None:
            assert isinstance(node, InductNode)
            node.requests.pause("", self._on, now, bool)

        self._simulation.hosts[self._simulation.fleet_setup.floor.induct_ids[0]].call(request)
        self._note_links()
        self._look()

    def _note_links(self) -> None:
        simulation, robots = self._simulation, len(self._simulation.fleet_setup.robots)
        radios = robots + len(simulation.fleet_setup.floor.induct_ids)
        groups = simulation._links.at(simulation.timeline.now).groups(radios)
        with_a_station = np.isin(groups[:robots], groups[robots:radios]) & (groups[:robots] >= 0)
        self._connected &= set(np.flatnonzero(with_a_station).tolist())

    def _look(self) -> None:
        simulation, now = self._simulation, self._simulation.timeline.now
        for robot in set(simulation.fleet_setup.robots) - self._heard_s.keys():
            node = simulation.hosts[robot].node
            if isinstance(node, RobotNode) and node._context.orders.fleet_is_paused == self._on:
                self._heard_s[robot] = now - self._at_s
        if now < self._until_s:
            self._later(_STEP_S, self._look)

    def _later(self, in_s: float, call: Callable[[], None]) -> None:
        self._simulation.timeline.after(ms_of(in_s), call)


@click.command(help=__doc__, context_settings={"show_default": True})
@click.argument("name")
@click.option("--seed", default=1)
@click.option("--at", "at_s", default=40.0, help="When to pause.")
@click.option("--for", "for_s", default=20.0, help="The pause's length. The load ends with it.")
@click.option("--drain", "drain_s", type=float, help="End the run so long after the resume.")
def main(name: str, seed: int, at_s: float, for_s: float, drain_s: float | None) -> None:
    scenario = read_scenario(SCENARIOS / f"{name}.toml")
    scenario = replace(scenario, seed=seed, duration_s=at_s + for_s, warmup_s=0.0, fault=())
    simulation = Simulation(FleetSetup(scenario, scenario.read_floor()), STRATEGY, MemoryWriter)
    end_s = at_s + for_s
    orders = Order(simulation, True, at_s, end_s), Order(simulation, False, end_s, end_s + scenario.drain_s)
    simulation.run(drain_s)
    assert isinstance(simulation.writer, MemoryWriter)
    flow = record_of(simulation.writer.history()).figures.flow
    click.echo("\n".join(order.in_words() for order in orders))
    click.echo(f"{flow.delivered} of {flow.saved} parcels delivered")


if __name__ == "__main__":
    main()
