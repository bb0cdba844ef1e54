"""The virtual-time driver: a whole site's node logic in one process. One seed gives one history.

    history = simulate(read_scenario(path), strategy)

A `simulation` joins the world to one `node_process` for each node. These sleep on a `timeline` of whole
milliseconds, and their nodes act through `ports`. Nothing here reads a real clock or iterates over a set.
Only links and `hardware` are emulated: the nodes and their transfer protocol are those of a site.
"""

from skerry_testbed.sim.failpoints import Failpoints
from skerry_testbed.sim.fleet import ConfigOverrides
from skerry_testbed.sim.simulation import Simulation, simulate

__all__ = ["ConfigOverrides", "Failpoints", "Simulation", "simulate"]
