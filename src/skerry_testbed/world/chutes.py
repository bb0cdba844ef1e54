"""How full each chute is. One that its parcels have filled stays full until somebody has emptied it."""

from skerry.model.node_names import NodeId
from skerry_testbed.world.fleet_setup import FleetSetup


class ChuteLevels:
    def __init__(self, fleet_setup: FleetSetup) -> None:
        scenario = fleet_setup.scenario
        self._spec = spec = scenario.chutes
        filling = [eject for eject in fleet_setup.ejects if spec.holds and eject != fleet_setup.overflow]
        # A stream for each, so that its nth emptying takes as long under any strategy.
        self._rngs = {eject: scenario.rng(f"chute/{eject}") for eject in filling}
        self._levels = {eject: rng.randrange(spec.holds) for eject, rng in self._rngs.items()}
        self.emptied_at: dict[NodeId, float] = {}
        """Of the chutes that are full."""

    def can_fill(self, eject: NodeId) -> bool:
        return eject in self._levels

    def add_parcel(self, eject: NodeId, now: float) -> None:
        if self.can_fill(eject):
            self._levels[eject] += 1
            if self._levels[eject] == self._spec.holds:
                self.emptied_at[eject] = now + self._rngs[eject].uniform(*self._spec.empty_s)

    def empty(self, eject: NodeId) -> None:
        del self.emptied_at[eject]
        self._levels[eject] = 0
