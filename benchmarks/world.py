"""What the test world itself costs: a tick of links, and the virtual-time driver around idle nodes.

python benchmarks/world.py
"""

import time
from functools import partial
from pathlib import Path

from skerry_testbed.sim.failpoints import Failpoints
from skerry_testbed.sim.network import Network
from skerry_testbed.sim.timeline import Timeline
from skerry_testbed.world.fleet_setup import FleetSetup
from skerry_testbed.world.physics import Physics
from skerry_testbed.world.radio_links import TICK_S, Links
from skerry_testbed.world.scenario import read_scenario

SCENARIOS = Path(__file__).parents[1] / "scenarios"
TICKS = 100
FRAME = bytes(100)


class Beacon:
    def __init__(self, send, period_s):
        self.send, self.period_s, self.wake_s, self.steps = send, period_s, 0.0, 0

    def step(self, now, frames):
        self.steps += 1
        if now >= self.wake_s:
            self.send(FRAME)
            self.wake_s = now + self.period_s
        return self.wake_s


def measure(name):
    scenario = read_scenario(SCENARIOS / f"{name}.toml")
    fleet_setup = FleetSetup(scenario, scenario.read_floor())
    links, timeline, dice = Links(fleet_setup), Timeline(), scenario.dice("benchmark")
    physics = Physics(fleet_setup, links.apply)
    network = Network(physics, timeline, Failpoints(), print)
    for robot in fleet_setup.robots:
        physics.drive(robot, dice.choice(fleet_setup.floor.inducts), 0.0)
    for node in fleet_setup.radios:
        network.hosts[node].boot(
            partial(Beacon, partial(network.broadcast, node), dice.uniform(0.04, 0.08)), 0.0
        )
    links_s = groups_s = driver_s = 0.0
    for tick in range(1, TICKS + 1):
        marks = [time.process_time()]
        mesh = links.at(timeline.now)
        network.air.tune(mesh)
        marks.append(time.process_time())
        mesh.groups()
        marks.append(time.process_time())
        while timeline.ms < tick * 100:
            network.run(timeline.advance(tick * 100))
        links_s, groups_s = links_s + marks[1] - marks[0], groups_s + marks[2] - marks[1]
        driver_s += time.process_time() - marks[2]
    virtual_s, steps = TICKS * TICK_S, sum(network.hosts[node].node.steps for node in fleet_setup.radios)
    print(
        f"{name}: {len(fleet_setup.radios)} radios, {mesh.a.size} links;"
        f" a tick: links {links_s / TICKS * 1e3:.2f} ms, groups {groups_s / TICKS * 1e3:.2f} ms;"
        f" a virtual second: {steps / virtual_s:,.0f} steps and"
        f" {network.traffic().frames_heard / virtual_s:,.0f} deliveries"
        f" in {driver_s / virtual_s * 1e3:.0f} ms"
    )


if __name__ == "__main__":
    for name in ("small", "peak", "six-halls"):
        measure(name)
