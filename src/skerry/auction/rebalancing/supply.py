"""A station as one node sees it from the adverts: its surplus, and the robots that will add to it.

A station is seen as of its last advert, however old: the robots that stood there then, those that were still
to come, and the parcels that may have come since. Its *reserve* is the robots that top up on its chargers or
stand by beside it. They count as a few seconds away.

Special parcels are a second queue, which only capable robots serve. One that goes to the dock is soon loaded
with some other parcel, so it counts only for a special parcel that is waiting. Those that have yet to come
depend on the reserve.
"""

import math
from bisect import insort

from skerry.auction.rebalancing.advert_kinds import RENEWED_WITHIN_S
from skerry.auction.rebalancing.adverts import USUAL_RATE, Adverts, StationDemand, Target
from skerry.auction.rebalancing.chargers import STANDBY_S, chargers_of
from skerry.auction.rebalancing.config import RebalancingConfig
from skerry.auction.rebalancing.marginal_value import Supply
from skerry.floors import guard
from skerry.model.capabilities import covers
from skerry.model.node_names import NodeId
from skerry.model.ports import NodeContext

NOMINAL_SPEED_M_S = 1.5
"""A station assumes it for the few seconds from a charger to the dock, and for how near others are."""
_GUARDS_FOR_ADVICE = 2.0
_OLDEST_S = 100.0
_ROBOTS_AT_A_DOCK = 3

_Robots = list[tuple[float, NodeId]]  # each after a time


class Outlook:
    """A station without the node that looks at it. Times run from `lag_s` ago, when its counts held."""

    def __init__(self, lag_s: float, supply: Supply, docked: int, bound_s: list[float]) -> None:
        self.lag_s, self.supply, self.docked = lag_s, supply, docked
        self.bound_s = bound_s
        """When each robot that is bound for the dock will be there, in order."""
        self.special: Supply | None = None
        """None unless it has special parcels that this node could take."""


class SupplyView:
    def __init__(self, context: NodeContext, adverts: Adverts, config: RebalancingConfig) -> None:
        self.joining_s = config.joining_s * context.equipment.is_solid
        self._context = context
        self._adverts = adverts
        self._config = config
        self._chargers = chargers_of(context.floor)
        self._returns_s: dict[tuple[Target, float], float] = {}

    def demand(self, induct: NodeId) -> StationDemand:
        return self._adverts.demands.get(induct) or StationDemand(
            induct, self._adverts.listening_since_s, USUAL_RATE, 0
        )

    def is_fresh(self, demand: StationDemand, logical_now_s: float) -> bool:
        return demand.induct in self._adverts.demands and logical_now_s < demand.stamp_s + RENEWED_WITHIN_S

    def is_advised(self, outlook: Outlook) -> bool:
        """Whether stations advise the robots that are bound for this one (`adviser`)."""
        is_crowded = len(outlook.supply.arrivals_s) >= self._config.advised_crowd
        return is_crowded and outlook.lag_s < RENEWED_WITHIN_S and not self._context.equipment.is_solid

    def has_charge_for_advice(self, charge: float, induct: NodeId, speed_m_s: float) -> bool:
        """A robot that is near the guard knows better than any station where it can still work."""
        context = self._context
        if (battery := context.equipment.battery) is None:
            return True
        errand_s = guard.longest_errand_s(
            context.floor, context.equipment, context.handling_s, induct, speed_m_s
        )
        return charge >= _GUARDS_FOR_ADVICE * (battery.used(errand_s) + battery.allowance)

    def is_capable(self, robot: NodeId, demand: StationDemand) -> bool:
        """Whether the station has special parcels, now or at times, and this robot could take them."""
        requires, share, waiting, *_ = demand.special
        return bool(requires and (share or waiting)) and covers(
            self._context.capabilities.of(robot), requires
        )

    def rarity(self, requires: int) -> float:
        """The chance that none of the few robots at a dock happens to meet these requirements."""
        context = self._context
        return (1 - context.capabilities.count(requires) / len(context.robots)) ** _ROBOTS_AT_A_DOCK

    def outlook(self, demand: StationDemand, speed_m_s: float, logical_now_s: float) -> Outlook:
        me, counted_s, stopped = self._context.me, demand.stamp_s, demand.stopped
        lag_s = min(_OLDEST_S, max(0.0, logical_now_s - counted_s))
        origin_s, is_counted = logical_now_s - lag_s, False
        bound_s, robots = [], []
        for other in self._adverts.arrivals(demand.induct):
            arrival_s = other.arrival_s
            if other.halted:
                arrival_s += logical_now_s - other.stamp_s if arrival_s > other.stamp_s else -math.inf
            if other.robot == me:
                is_counted = arrival_s <= counted_s
            elif arrival_s > counted_s and other.robot != stopped:
                bound_s.append(arrival_s - origin_s)
                robots.append(other.robot)
        reserve = self._reserve(demand, speed_m_s, lag_s, logical_now_s)
        surplus, special = demand.surplus - is_counted, None
        if demand.special.waiting or demand.special.share:
            bound = sorted(zip(bound_s, robots, strict=True))
            special, not_for_me = self._special(demand, bound, reserve, is_counted)
            surplus += not_for_me
        bound_s.sort()
        arrivals_s = [at_s + self.joining_s for at_s in bound_s]
        for at_s, _ in reserve:
            insort(arrivals_s, at_s + self._config.recall_s + self.joining_s)
        supply = Supply(demand.rate, surplus, demand.waited_s, arrivals_s)
        outlook = Outlook(lag_s, supply, max(0, demand.docked - is_counted), bound_s)
        outlook.special = special
        return outlook

    def _special(
        self, demand: StationDemand, bound: _Robots, reserve: _Robots, is_counted: bool
    ) -> tuple[Supply | None, int]:
        """The supply for the special parcels, if this node could take them. If it could not, how many of
        them no capable robot is coming for: those are no work for this one."""
        _, share, waiting, waited_s, docked = demand.special
        fetching_s = [at_s for at_s, robot in bound if self.is_capable(robot, demand)]
        if not self.is_capable(self._context.me, demand):
            return None, max(0, waiting - docked - len(fetching_s))
        waiting = max(0, waiting - max(0, docked - is_counted))
        reserve_s = [at_s for at_s, robot in reserve if self.is_capable(robot, demand)]
        capable_s = [at_s + self.joining_s for at_s in sorted(fetching_s[:waiting] + reserve_s)]
        return Supply(demand.rate * share, -waiting, waited_s, capable_s), 0

    def return_s(self, place: Target, speed_m_s: float) -> float:
        """The drive to its station from a charger, or from standing by."""
        if (cell := self._chargers.cells.get(place)) is None:
            return STANDBY_S
        if (return_s := self._returns_s.get((place, speed_m_s))) is None:
            if len(self._returns_s) > len(self._chargers.cells):  # the speed has changed
                self._returns_s.clear()
            return_s = self._context.travel.to_induct_s(cell, self._chargers.station_of[place], speed_m_s)
            self._returns_s[place, speed_m_s] = return_s
        return return_s

    def _reserve(
        self, demand: StationDemand, speed_m_s: float, lag_s: float, logical_now_s: float
    ) -> _Robots:
        """The soonest that each of its robots could be at the dock."""
        places = self._chargers.beside.get(demand.induct, [])
        if demand.special.requires:
            places = [*places, self._chargers.standby[demand.induct]]
        reserve = []
        for place in places:
            for other in self._adverts.arrivals(place):
                if other.robot != self._context.me and not other.recharging:
                    there_s = lag_s + max(0.0, other.remaining_s(logical_now_s))
                    reserve.append((there_s + self.return_s(place, speed_m_s), other.robot))
        return reserve
