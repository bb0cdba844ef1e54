"""A station as one node sees it from the adverts: its surplus, and the robots that will add to it.

A station is seen as of its last advert, however old: the robots that stood there then, those that were still
to come, and the parcels that may have come since. A robot on one of its chargers counts as a few seconds
away.
"""

import math

from skerry.auction.rebalancing.adverts import USUAL_RATE, Adverts, StationDemand, Target
from skerry.auction.rebalancing.chargers import chargers_of
from skerry.auction.rebalancing.config import RebalancingConfig
from skerry.auction.rebalancing.marginal_value import Supply
from skerry.model.node_names import NodeId
from skerry.model.ports import NodeContext

_OLDEST_S = 100.0


class SupplyView:
    def __init__(self, context: NodeContext, adverts: Adverts, config: RebalancingConfig) -> None:
        self._context = context
        self._adverts = adverts
        self._config = config
        self._chargers = chargers_of(context.floor)
        self._returns_s: dict[tuple[Target, float], float] = {}

    def demand(self, induct: NodeId) -> StationDemand:
        return self._adverts.demands.get(induct) or StationDemand(
            induct, self._adverts.listening_since_s, USUAL_RATE, 0
        )

    def supply(self, demand: StationDemand, speed_m_s: float, logical_now_s: float) -> tuple[Supply, float]:
        """The station without this node, and how long ago its surplus is taken to have held."""
        adverts, me, config = self._adverts, self._context.me, self._config
        lag_s = min(_OLDEST_S, max(0.0, logical_now_s - demand.stamp_s))
        surplus, counted_s, origin_s = demand.surplus, demand.stamp_s, logical_now_s - lag_s
        arrivals_s = []
        for other in adverts.inbound(demand.induct).values():
            arrival_s = other.arrival_s
            if other.halted:
                arrival_s += logical_now_s - other.stamp_s if arrival_s > other.stamp_s else -math.inf
            if other.robot == me:
                surplus -= arrival_s <= counted_s
            elif arrival_s > counted_s:
                arrivals_s.append(arrival_s - origin_s)
        for charger in self._chargers.beside.get(demand.induct, ()):
            for other in adverts.inbound(charger).values():
                if other.robot != me and not other.recharging:
                    there_s = max(0.0, other.remaining_s(logical_now_s))
                    arrivals_s.append(lag_s + there_s + config.dwell_s + self.return_s(charger, speed_m_s))
        arrivals_s.sort()
        return Supply(demand.rate, surplus, demand.waited_s, arrivals_s), lag_s

    def return_s(self, charger: Target, speed_m_s: float) -> float:
        """The drive from a charger to its station."""
        if (return_s := self._returns_s.get((charger, speed_m_s))) is None:
            if len(self._returns_s) > len(self._chargers.cells):  # the speed has changed
                self._returns_s.clear()
            cell, induct = self._chargers.cells[charger], self._chargers.station_of[charger]
            return_s = self._returns_s[charger, speed_m_s] = self._context.travel.to_induct_s(
                cell, induct, speed_m_s
            )
        return return_s
