"""Which dock or charger a robot without a parcel should head for.

A dock is worth the waiting that the robot would save there, less the cost of the drive. A charger is worth
the same for its station, as if the robot came on after a short stay, plus the charge gained in that stay. So
a robot stays on its charger for as long as its station is unlikely to be short in the next few seconds.

A robot with capabilities is worth more besides for the special parcels. It can stand by for those near a
station, where it is not loaded with the next ordinary one.

News takes a second or two to spread, and in that time dozens of robots could answer one shortage. So a robot
looks at only a few stations, needs a margin to change, and in a crowd takes a small gain only now and then.
Where stations give advice (`adviser`), it mostly follows that, and seldom looks at other stations itself.
"""

import math
from bisect import bisect_right
from collections.abc import Callable
from typing import NamedTuple

from skerry.auction.rebalancing.advert_kinds import ADVICE_LASTS_S, Special
from skerry.auction.rebalancing.adverts import Adverts, StationDemand, Target
from skerry.auction.rebalancing.bay_room import BayRoom
from skerry.auction.rebalancing.chargers import STANDBY_S, chargers_of
from skerry.auction.rebalancing.charging import Charging
from skerry.auction.rebalancing.config import RebalancingConfig
from skerry.auction.rebalancing.marginal_value import Supply, table_for
from skerry.auction.rebalancing.supply import Outlook, SupplyView
from skerry.auction.trip_times import Trips, nearest
from skerry.model.node_names import NOBODY, NodeId
from skerry.model.ports import NodeContext

NEGLECTED_S = 20.0
"""A station whose parcel has waited this long is weighed at every look, and an idle robot charges for it."""
_CROWD = 10.0
"""So many robots bound for each of the nearest stations make a crowd."""
_MOST_ADVISED_TURNS = 10
"""On one drive, so that no station can keep a robot from arriving."""
_MOST_FORGIVEN_S = 10.0
_FRESH_S = 4.0
_CLEAR_FOR_S = 15.0
"""A robot that is farther from a dock than this is in nobody's way yet."""
_CLEAR_AT_MOST_S = 90.0
"""No line is kept clear for a parcel that has waited this long, since no capable robot may be working."""
_IN_LINE_S = 7.0
"""A bay keeps its pace only if each robot is in its line this long before its turn."""


class _Option(NamedTuple):
    net: float
    target: Target


class _Look:
    def __init__(self, target: Target, trips: Trips, price: float, logical_now_s: float) -> None:
        """`target` is the one in hand, and `price` that of a second of charging."""
        self.target, self.trips, self.price, self.logical_now_s = target, trips, price, logical_now_s


class _Place:
    """A dock, a charger, or standing by."""

    def __init__(
        self, target: Target, drive_s: float, ready_s: float, stay_s: float = 0.0, charged_s: float = 0.0
    ) -> None:
        self.target = target
        self.drive_s = drive_s  # there, and on to the dock
        self.ready_s = ready_s  # when the robot could be loaded if it didn't stay, in the outlook's time
        self.stay_s = stay_s
        self.charged_s = charged_s  # discounted like a value


class Rebalancer:
    def __init__(
        self, context: NodeContext, adverts: Adverts, charging: Charging, config: RebalancingConfig
    ) -> None:
        self._context = context
        self._adverts = adverts
        self._charging = charging
        self._config = config
        self._table = table_for(config)
        self._chargers = chargers_of(context.floor)
        self._beside = self._chargers.beside if context.equipment.battery else {}
        self._bays = BayRoom(context) if context.equipment.is_solid else None
        self._view = SupplyView(context, adverts, config)
        self._turns = self._advised_turns = 0
        """How often the robot has turned to another station on this drive, by itself and on advice."""

    def choose(
        self,
        target: Target,
        trips: Trips,
        is_barred: Callable[[NodeId], bool],
        logical_now_s: float,
        *,
        looking: bool,
    ) -> Target:
        """Between looks, only a robot that is bound for a charger decides anew, about its own station."""
        config, random = self._config, self._context.random
        station = self._chargers.station_of.get(target)
        if station is not None and is_barred(station):
            station = None
        if station is None or trips.free_in_s or not trips.drive_s(station):
            self._turns = self._advised_turns = 0
        if target == station and (advised := self._advised(station, trips, is_barred, logical_now_s)):
            return advised
        if target == station and not looking:
            return target
        look = _Look(target, trips, self._charging.price(), logical_now_s)
        held, roll = None, random.random()
        if station is not None:
            held, outlook = self._best_at(self._view.demand(station), look)
            is_content = held is not None and self._view.is_advised(outlook) and not outlook.special
            is_content &= self._view.has_charge_for_advice(self._charging.charge, station, trips.speed_m_s)
            if not looking or (is_content and roll >= config.advised_look_chance):
                return held.target if held else NOBODY
        count = config.far_choices if roll < config.far_chance else config.choices
        others = [
            self._best_at(one, look)
            for one in self._weighed(trips, count, is_barred)
            if one.induct != station
        ]
        best = max((option for option, _ in others if option), default=None)
        if best is None or held is None:
            return (best or held or _Option(0.0, NOBODY)).target
        near = others[: config.choices]
        crowd = sum(len(outlook.supply.arrivals_s) for _, outlook in near) / len(near) / _CROWD
        gain = best.net - held.net - config.least_gain
        inertia = crowd * (config.inertia_share * abs(held.net) + config.inertia)
        if gain <= 0 or random.random() * (gain + inertia) >= gain:
            return held.target
        self._turns += 1
        return best.target

    def standby_s(self, induct: NodeId) -> float:
        """How far from this dock the robot stands by. One that only keeps the line clear stays well away."""
        return (
            STANDBY_S if self._view.is_capable(self._context.me, self._view.demand(induct)) else _CLEAR_FOR_S
        )

    def standing_s(self, induct: NodeId, trips: Trips, logical_now_s: float) -> float:
        """For how long the robot can expect to stand at this dock before a parcel comes for it."""
        outlook = self._view.outlook(self._view.demand(induct), trips.speed_m_s, logical_now_s)
        arrival_s = outlook.lag_s + trips.cost_s(induct)
        place = outlook.supply.surplus + bisect_right(outlook.bound_s, arrival_s) + 1
        return max(0.0, place / outlook.supply.rate - arrival_s)

    def _advised(
        self, station: NodeId, trips: Trips, is_barred: Callable[[NodeId], bool], logical_now_s: float
    ) -> NodeId | None:
        """Another dock to which the robot has just been advised to go, if it can."""
        induct, given_s = self._adverts.advice
        if (
            induct == station
            or logical_now_s > given_s + ADVICE_LASTS_S
            or self._advised_turns >= _MOST_ADVISED_TURNS
        ):
            return None
        if induct not in self._context.floor.induct_ids or is_barred(induct):
            return None
        look = _Look(station, trips, 0.0, logical_now_s)
        outlook = self._view.outlook(demand := self._view.demand(induct), trips.speed_m_s, logical_now_s)
        if all(place.target != induct for place in self._places(demand, outlook, look)):
            return None
        self._context.recorder.count("auction_advice_taken")
        self._advised_turns += 1
        return induct

    def _weighed(self, trips: Trips, count: int, is_barred: Callable[[NodeId], bool]) -> list[StationDemand]:
        """The nearest stations. Of the farther ones, the most neglected, and those that wait for a robot with
        this one's capabilities."""
        config, context, view = self._config, self._context, self._view
        weighed: list[StationDemand] = []
        neglected, waited_s = [], NEGLECTED_S
        for induct in nearest(context.floor, trips.cell, config.far_choices):
            demand = view.demand(induct)
            if len(weighed) < count or (demand.special.waiting and view.is_capable(context.me, demand)):
                weighed += [] if is_barred(demand.induct) else [demand]
            elif demand.waited_s >= waited_s and not is_barred(demand.induct):
                neglected, waited_s = [demand], demand.waited_s + 1
        return weighed + neglected

    def _best_at(self, demand: StationDemand, look: _Look) -> tuple[_Option | None, Outlook]:
        """The best of a station's places, and the outlook by which it was chosen."""
        config, target, trips, price = self._config, look.target, look.trips, look.price
        outlook = self._view.outlook(demand, trips.speed_m_s, look.logical_now_s)
        trust = math.exp(-max(0.0, outlook.lag_s - _FRESH_S) / config.trust_s)
        # Time that has passed is not discounted in full, or a station out of reach would be neglected.
        forgiven_s = min(config.forgiven_share * outlook.lag_s, _MOST_FORGIVEN_S)
        scale = math.exp(forgiven_s / config.horizon_s + trust * demand.log_weight)
        price *= math.exp(trust * demand.log_price)
        travel_cost = config.empty_travel_cost
        if self._chargers.station_of.get(target) == demand.induct:
            # The margin grows with each turn, so that no error in the drives can keep a robot from arriving.
            margin = config.switch_hysteresis * max(1, self._turns) ** 2
            scale *= 1 + (config.loaded_hysteresis if trips.free_in_s else margin)
        else:
            travel_cost += (1 - trust) * config.stale_travel_cost
        best = None
        for place in self._places(demand, outlook, look):
            saved = self._table.value(outlook.supply, place.ready_s + place.stay_s)
            if outlook.special:
                saved += self._special_value(demand.special, outlook.special, place)
            charged_s = place.charged_s + config.charger_hysteresis_s * (place.target == target)
            net = scale * saved + price * charged_s - travel_cost * place.drive_s
            net += config.region_worth * trust * demand.log_weight
            if best is None or net > best.net:
                best = _Option(net, place.target)
        return best, outlook

    def _places(self, demand: StationDemand, outlook: Outlook, look: _Look) -> list[_Place]:
        """Those at one station that the robot may have."""
        config, charging, target, trips = self._config, self._charging, look.target, look.trips
        induct, logical_now_s, places = demand.induct, look.logical_now_s, []
        free_s, drive_s = outlook.lag_s + trips.free_in_s, trips.drive_s(induct)
        joining_s = self._view.joining_s
        served_s: float | None = free_s + drive_s
        if self._bays is not None:
            served_s = self._bays.served_s(induct, outlook, free_s + drive_s, chosen=target == induct)
        is_in_the_way = self._is_in_the_way(demand, outlook, free_s + drive_s)
        if served_s is not None and not is_in_the_way:
            ready_s = max(served_s - _IN_LINE_S, free_s + drive_s + joining_s * (drive_s > 0))
            places.append(_Place(induct, drive_s, ready_s))
        if (outlook.special or is_in_the_way) and (charging.held is None or target != charging.held):
            ready_s = free_s + max(drive_s, STANDBY_S) + joining_s
            places.append(_Place(self._chargers.standby[induct], drive_s, ready_s, config.dwell_s))
        for charger in self._beside.get(induct, ()):
            if charging.may_top_up_at(charger, logical_now_s, chosen=charger == target):
                there_s, plug_s = charging.drive_s(charger), charging.plug_s(charger, logical_now_s)
                drive_s = there_s + self._view.return_s(charger, trips.speed_m_s)
                charged_s = config.dwell_s + config.first_stay_s * (charger != charging.held or plug_s > 0)
                charged_s *= math.exp(-(trips.free_in_s + there_s + plug_s) / config.horizon_s)
                ready_s = free_s + drive_s + joining_s
                places.append(_Place(charger, drive_s, ready_s, plug_s + config.dwell_s, charged_s))
        return places

    def _is_in_the_way(self, demand: StationDemand, outlook: Outlook, arrival_s: float) -> bool:
        """Whether it would stand idle in the line, before the robot that comes for a special parcel."""
        if not demand.special.waiting or outlook.special or not self._context.equipment.has_lines:
            return False
        ordinary = demand.docked - demand.surplus - demand.special.waiting
        ahead = outlook.docked + bisect_right(outlook.bound_s, arrival_s)
        return ahead >= ordinary and arrival_s < _CLEAR_FOR_S and demand.special.waited_s < _CLEAR_AT_MOST_S

    def _special_value(self, special: Special, supply: Supply, place: _Place) -> float:
        weight, ready_s = self._config.special_weight * self._view.rarity(special.requires), place.ready_s
        if place.stay_s:  # it would cut its stay short for a parcel that has yet to come
            ready_s += place.stay_s * (supply.surplus < 0)
        elif supply.surplus + bisect_right(supply.arrivals_s, ready_s) >= 0:
            weight *= special.share  # it finds none waiting, and takes whatever comes
        return weight * self._table.value(supply, ready_s)
