"""The failure bound: how many of a ledger's replicas may have lost their disks and not yet caught up.

It is one, or two on a fixed site with five induct stations or more, where answers must still be right. On
these small floors nearly every two induct stations share a ledger, so it is counted over the whole site. A
station that is retired takes its disk with it, and so uses up one for good; a lone station has none until
another has joined it. A crash that would go beyond the bound still happens, with the disk kept. Robots and
eject stations are not bound.
"""

import math
from collections.abc import Sequence

from skerry.induct import InductNode
from skerry.ledger.placement import ENOUGH_REPLICAS
from skerry.model.node_names import NodeId
from skerry.model.requests import Protection
from skerry_testbed.fuzz.random_scenario import Case
from skerry_testbed.sim import Simulation
from skerry_testbed.world.scenario import DiskFate

_NOTICE_S = 3.0  # for the others to notice that a mirror which they thought in step has restarted


class DiskLossLimit:
    def __init__(self, simulation: Simulation, case: Case) -> None:
        self._simulation = simulation
        self._inducts = simulation.fleet_setup.ledger_stations
        self._allowed = 2 if len(self._inducts) >= ENOUGH_REPLICAS else 1
        self._alone = len(self._inducts) == 1
        self._spent = int(case.loses_a_station)
        self._behind: set[NodeId] = set()
        self._well_since_s = math.inf

    def begin_with(self, inducts: Sequence[NodeId]) -> None:
        """The site is going to change, and its first plan has only these stations."""
        self._allowed, self._alone = 1, len(inducts) == 1

    def reserve_all(self) -> None:
        """For an operator who decides on every lost disk, and keeps within the bound itself."""
        self._allowed = 0

    def allow(self, node: NodeId, fate: DiskFate) -> DiskFate:
        if node not in self._inducts or fate == "kept":
            return fate
        if self._alone or self._spent + len(self._behind | {node}) > self._allowed:
            return "kept"
        self._behind.add(node)
        self._well_since_s = math.inf
        return fate

    def spend(self) -> bool:
        """Whether a station may be lost for good now. If so, it has used up one of the allowance."""
        allowed = not self._alone and self._spent + len(self._behind) < self._allowed
        self._spent += allowed
        return allowed

    def watch(self) -> None:
        """Call it every second. Lost disks have caught up once all are ready and answer as mirrors."""
        if len(self._inducts) == 1 or not (self._behind or self._alone):
            return
        now = self._simulation.timeline.now
        self._well_since_s = min(self._well_since_s, now) if all(map(self._well, self._inducts)) else math.inf
        if now >= self._well_since_s + _NOTICE_S:
            self._behind, self._alone = set(), False

    def _well(self, induct: NodeId) -> bool:
        host = self._simulation.hosts[induct]
        if host.paused or not isinstance(host.node, InductNode):
            return False
        station, now = host.node, host.clock()
        health = station.requests.health(now)
        if not health.ready or health.protection is Protection.DEGRADED:
            return False
        return station.requests.mirrors_have_recovered
