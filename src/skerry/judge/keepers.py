"""When a ledger could not settle anything, by what the world did to its three keepers (docs/ledger.md).

A keeper is *out* while it is stopped, off the wire, short of a working disk or retired, and after a start
until it has had a moment with both of the others. No other station's trouble has any bearing.
"""

import math
from itertools import permutations

from skerry.hub.names import NodeId
from skerry.judge.evidence import Evidence
from skerry.judge.spans import Span, common, gaps, union

_CATCH_UP_S = 3.0


class Keepers:
    def __init__(self, evidence: Evidence, induct: NodeId) -> None:
        self._outages = evidence.outages
        self._own = induct
        self._mirrors = evidence.setup.mirrors_of.get(induct, ()) if evidence.setup else ()
        self.nodes = (induct, *self._mirrors)
        self._retired_s = {node: event.t for node, event in evidence.retired.items()}

    def unable_to_save(self) -> list[Span]:
        """The station takes a task if it is in service itself, and one mirror is."""
        own = self._own
        drains = [outage.span for outage in self._outages.of(own) if outage.kind == "drain"]
        alone = common(*(self._out(mirror, own) for mirror in self._mirrors)) if self._mirrors else []
        return union([*self._out(own, own), *drains, *alone, *self._damaged()])

    def unable_to_clear(self, eject: NodeId) -> list[Span]:
        """An unloading needs one keeper that the eject station can reach, and another that this one can."""
        if not self._mirrors:
            return self._out(self._own, eject)
        pairs = permutations(self.nodes, 2)
        return common(*([*self._out(asked, eject), *self._out(other, asked)] for asked, other in pairs))

    def _out(self, keeper: NodeId, viewer: NodeId) -> list[Span]:
        retired = self._retired_s.get(keeper, math.inf), math.inf
        return [*self._outages.away(keeper, [viewer]), *self._catching_up(keeper), retired]

    def _catching_up(self, keeper: NodeId) -> list[Span]:
        hindered = self._outages.away(keeper)
        for peer in self.nodes:
            awaited = [(-math.inf, self._retired_s.get(peer, math.inf))]
            hindered += common(self._outages.away(peer, [keeper]), awaited)
        spans = []
        for start in (0.0, *(outage.end for outage in self._outages.of(keeper) if outage.kind == "crash")):
            chances = (a + _CATCH_UP_S for a, b in gaps(hindered, start) if b - a >= _CATCH_UP_S)
            spans.append((start, next(chances, math.inf)))
        return spans

    def _damaged(self) -> list[Span]:
        """Once the station's own disk and a mirror's are lost, it may stay shut until an operator comes."""
        own, *mirrors = map(self._disk_lost_s, self.nodes)
        return [(max(own, min(mirrors, default=math.inf)), math.inf)]

    def _disk_lost_s(self, keeper: NodeId) -> float:
        losses = (outage.start for outage in self._outages.of(keeper) if outage.disk != "kept")
        return min([self._retired_s.get(keeper, math.inf), *losses])
