"""The virtual-time driver: a whole site's node logic in one process. One seed gives one history.

    history = simulate(read_scenario(path), strategy)

A `simulation` joins the world to one `host` for each node. Hosts sleep on a `timeline` of whole
milliseconds, and their nodes act through `ports`. Nothing here reads a real clock or iterates over a set.
"""

from skerry.sim.hazards import Hazards
from skerry.sim.simulation import Rules, Simulation, simulate

__all__ = ["Hazards", "Rules", "Simulation", "simulate"]
