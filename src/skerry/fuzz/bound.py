"""The failure bound: of a station and its mirrors, only one may lose its disk until it has caught up.

On these small floors every two induct stations share a ledger, so it is one for the whole site. A station
that is retired takes its disk with it, and so uses up the allowance for good; a lone station has none. A
crash that would go beyond the bound still happens, with the disk kept. Robots and eject stations are not
bound.
"""

import math

from skerry.fuzz.case import Case
from skerry.hub.names import NodeId
from skerry.hub.orders import Verdict
from skerry.induct import Induct
from skerry.induct.answers import Query
from skerry.sim import Simulation
from skerry.world.scenario import DiskFate

_NOTICE_S = 3.0  # for the others to notice that a mirror which they thought in step has restarted


class Bound:
    def __init__(self, simulation: Simulation, case: Case) -> None:
        self._simulation = simulation
        self._inducts = simulation.cast.inducts
        self._spent = len(self._inducts) == 1 or case.loses_a_station
        self._behind: NodeId | None = None
        self._well_since_s = math.inf

    def allow(self, node: NodeId, fate: DiskFate) -> DiskFate:
        if node not in self._inducts or fate == "kept":
            return fate
        if self._spent or self._behind not in (None, node):
            return "kept"
        self._behind, self._well_since_s = node, math.inf
        return fate

    def spend(self) -> bool:
        """Whether a station may be lost for good now. If so, it has used up the allowance."""
        allowed = not self._spent and self._behind is None
        self._spent |= allowed
        return allowed

    def watch(self) -> None:
        """Call it every second. One has caught up once all are ready, and answer for their mirrors."""
        if self._behind is None:
            return
        now = self._simulation.timeline.now
        self._well_since_s = min(self._well_since_s, now) if all(map(self._well, self._inducts)) else math.inf
        if now >= self._well_since_s + _NOTICE_S:
            self._behind = None

    def _well(self, induct: NodeId) -> bool:
        host = self._simulation.hosts[induct]
        if host.paused or not isinstance(host.node, Induct):
            return False
        station, now = host.node, host.clock()
        return station.health(now).ready and all(
            station.page(Query(induct=owner, limit=1), now).verdict is Verdict.OK
            for owner in station.mirrored()
        )
