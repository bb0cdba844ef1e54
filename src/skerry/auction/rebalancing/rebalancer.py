"""Which dock or charger a robot without a parcel should head for.

A dock is worth the waiting that the robot would save there, less the cost of the drive. A charger is worth
the same for its station, as if the robot came on after a short stay, plus the charge gained in that stay. So
a robot stays on its charger for as long as its station is unlikely to be short in the next few seconds.

The discount in a value favours stations that are near where robots become free, and left alone it would keep
the others short for ever. So each station advertises its *scarcity*, a slow average of how much it has needed
one more robot, and its values are weighted by that.

News takes a second or two to spread, and in that time dozens of robots could answer one shortage. So a robot
looks at only a few stations, needs a margin to change, and in a crowd takes a small gain only now and then.
"""

import math
from collections.abc import Callable
from operator import attrgetter
from typing import NamedTuple

from skerry.auction.rebalancing.adverts import Adverts, Target
from skerry.auction.rebalancing.bay_room import BayRoom
from skerry.auction.rebalancing.chargers import chargers_of
from skerry.auction.rebalancing.charging import Charging
from skerry.auction.rebalancing.config import RebalancingConfig
from skerry.auction.rebalancing.marginal_value import table_for
from skerry.auction.rebalancing.supply import SupplyView
from skerry.auction.trip_times import Trips, nearest
from skerry.model.node_names import NOBODY, NodeId
from skerry.model.ports import NodeContext

NEGLECTED_S = 20.0
"""A station whose parcel has waited this long is weighed at every look, and an idle robot charges for it."""
_CROWD = 10.0
"""So many robots bound for each of the nearest stations make a crowd."""
_MOST_FORGIVEN_S = 10.0
_FRESH_S = 4.0


class _Option(NamedTuple):
    net: float
    target: Target


class Rebalancer:
    def __init__(
        self, context: NodeContext, adverts: Adverts, charging: Charging, config: RebalancingConfig
    ) -> None:
        self._context = context
        self._charging = charging
        self._config = config
        self._table = table_for(config)
        self._chargers = chargers_of(context.floor)
        self._beside = self._chargers.beside if context.equipment.battery else {}
        self._bays = BayRoom(context, adverts) if context.equipment.is_solid else None
        self._view = SupplyView(context, adverts, config)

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
        options: list[_Option] = []
        if station is not None and not is_barred(station):
            if target == station and not looking:
                return target
            options, _ = self._options(station, target, trips, logical_now_s)
            if not looking:
                return max(options, default=_Option(0.0, NOBODY)).target
        held = max(options, default=None)

        count = config.far_choices if random.random() < config.far_chance else config.choices
        inducts = nearest(self._context.floor, trips.cell, config.far_choices)
        inducts = [induct for induct in inducts if not is_barred(induct)]
        oldest = max(map(self._view.demand, inducts[count:]), key=attrgetter("waited_s"), default=None)
        inducts = inducts[:count] + ([oldest.induct] if oldest and oldest.waited_s >= NEGLECTED_S else [])
        others = [self._options(i, target, trips, logical_now_s) for i in inducts if i != station]
        best = max((option for options, _ in others for option in options), default=None)
        if best is None or held is None:
            return (best or held or _Option(0.0, NOBODY)).target
        near = others[: config.choices]
        crowd = sum(inbound for _, inbound in near) / len(near) / _CROWD
        gain, inertia = best.net - held.net, crowd * (config.inertia_share * abs(held.net) + config.inertia)
        return best.target if gain > 0 and random.random() * (gain + inertia) < gain else held.target

    def _options(
        self, induct: NodeId, target: Target, trips: Trips, logical_now_s: float
    ) -> tuple[list[_Option], int]:
        """A station's dock and its free chargers; and how many other robots are bound for them."""
        config, charging, value = self._config, self._charging, self._table.value
        demand = self._view.demand(induct)
        supply, lag_s = self._view.supply(demand, trips.speed_m_s, logical_now_s)
        trust = math.exp(-max(0.0, lag_s - _FRESH_S) / config.trust_s)
        # Time that has passed is not discounted in full, or a station out of reach would be neglected.
        forgiven_s = min(config.forgiven_share * lag_s, _MOST_FORGIVEN_S)
        scale = math.exp(forgiven_s / config.horizon_s + trust * demand.log_weight)
        travel_cost = config.empty_travel_cost
        if self._chargers.station_of.get(target) == induct:
            scale *= 1 + (config.loaded_hysteresis if trips.free_in_s else config.switch_hysteresis)
        else:
            travel_cost += (1 - trust) * config.stale_travel_cost

        ready_s: float | None = trips.cost_s(induct)
        if self._bays:
            ready_s = self._bays.served_in_s(
                demand, trips.cost_s(induct), logical_now_s, chosen=target == induct
            )
        options = []
        if ready_s is not None:
            net = scale * value(supply, lag_s + ready_s) - travel_cost * trips.drive_s(induct)
            options.append(_Option(net, induct))
        for charger in self._beside.get(induct, ()):
            if charging.may_top_up_at(charger, logical_now_s, chosen=charger == target):
                drive_s, return_s = charging.drive_s(charger), self._view.return_s(charger, trips.speed_m_s)
                start_s = trips.free_in_s + drive_s + charging.plug_s(charger, logical_now_s)
                net = scale * value(supply, lag_s + start_s + config.dwell_s + return_s)
                stay_s = config.dwell_s + (0.0 if charger == charging.held else config.first_stay_s)
                net += charging.price() * stay_s * math.exp(-start_s / config.horizon_s)
                options.append(_Option(net - travel_cost * (drive_s + return_s), charger))
        if self._beside:
            bonus = config.charger_hysteresis_s * charging.price()
            options = [_Option(net + bonus * (option == target), option) for net, option in options]
        return options, len(supply.arrivals_s)
