"""A station's side of rebalancing: it advertises its rate of arrivals (`rate_estimator`) and its robots.

The station advertises its rate and its waiting parcels as the robots that they call for (`load_sizes`).

A station's *stock* is the surplus that it expects soon. Robots move only to near stations, and only for a
margin, so a whole wall could stay a little short while another had robots to spare. So each station
advertises a *weight* for its values, which is the higher the less stock there is in its part of the floor.
"""

import math
from collections.abc import Sequence
from statistics import fmean

from skerry.auction.consensus.leases import INTERVAL_S
from skerry.auction.gossip import Publisher
from skerry.auction.rebalancing.adverts import RENEW_S, Adverts, RobotIntent, StationDemand
from skerry.auction.rebalancing.bid_leases import renewal_due_s
from skerry.auction.rebalancing.charge_price import ChargePrice
from skerry.auction.rebalancing.config import RebalancingConfig
from skerry.auction.rebalancing.load_sizes import LoadSizes
from skerry.auction.rebalancing.rate_estimator import RateEstimator
from skerry.auction.rebalancing.special_demand import OnBelt, SpecialDemand
from skerry.auction.rebalancing.supply import NOMINAL_SPEED_M_S, SupplyView
from skerry.auction.trip_times import Trips, nearest
from skerry.model.node_names import NOBODY, NodeId
from skerry.model.ports import NodeContext

_COUNT_EVERY_S = 0.5
_FEW = 2
_WAITING_RENEW_S = 3.0
"""Robots bid for a station's older parcels only while they hear it, so with parcels it speaks more often."""
_IN_EARSHOT_S = 20.0
"""The renewal of a robot that is so near the dock gets here by the time that it is due."""
_LONGEST_GAP_S = 60.0
_LEAST_REGION = 4.0
"""In stations. A lone station's own shortage is in its values already, and must not count twice."""
_MOST_LOG_WEIGHT = 0.7
"""Or a deep belt, which no number of robots could shorten, would draw them all to its region."""


class DemandAdvertiser:
    def __init__(
        self, context: NodeContext, adverts: Adverts, publisher: Publisher, config: RebalancingConfig
    ) -> None:
        self._context = context
        self._me = context.me
        self._adverts = adverts
        self._publisher = publisher
        self._near = nearest(context.floor, context.floor.cell_of(context.me), config.reach)
        self._estimator = RateEstimator(config.steady_s)
        self._config = config
        self._view = SupplyView(context, adverts, config)
        trips = Trips(context, context.floor.cell_of(context.me), 0.0, NOMINAL_SPEED_M_S)
        self._nearness = {other: math.exp(-trips.drive_s(other) / config.region_s) for other in self._near}
        battery = context.equipment.battery
        self._price = ChargePrice(adverts, battery.used(config.charge_slack_s)) if battery else None
        self._special = SpecialDemand(config.steady_s)
        self.loads = LoadSizes(context)
        self._arrivals = self._special_said = 0
        self._last: StationDemand | None = None
        self._counted_s = -math.inf
        self._is_urgent = False
        self._served_s: dict[NodeId, float] = {}
        """The robots that were loaded lately, and when. Their intents may not say so yet."""

    def on_arrival(self, requires: int) -> None:
        self._special.on_arrival(requires)
        self._arrivals += 1
        self._is_urgent = True

    def on_served(self, robot: NodeId, logical_now_s: float) -> None:
        self._served_s = {r: at_s for r, at_s in self._served_s.items() if at_s > logical_now_s - 3 * RENEW_S}
        self._served_s[robot] = logical_now_s

    def inbound(self, logical_now_s: float) -> list[RobotIntent]:
        """The robots that are bound for this station or waiting at it, in order of arrival."""
        intents = (self._adverts.intents[robot] for _, robot in self._adverts.line(self._me, logical_now_s))
        return [i for i in intents if i.arrival_s > self._served_s.get(i.robot, -math.inf) + RENEW_S]

    def bidders(self, logical_now_s: float) -> list[RobotIntent]:
        """The same, after any robot that is being loaded and has room. Its intent stands for that room."""
        rooms, intents = self.loads.rooms(logical_now_s), self._adverts.inbound(self._me)
        staying = [
            intent._replace(arrival_s=min(intent.arrival_s, intent.stamp_s), bids=room, place=1)
            for robot, room in rooms.items()
            if (intent := intents.get(robot))
        ]
        return staying + [intent for intent in self.inbound(logical_now_s) if intent.robot not in rooms]

    def is_due(self, logical_now_s: float) -> bool:
        """A parcel that takes one of the last robots at the dock is told at once, to call the reserve."""
        last = self._last
        if self._is_urgent and last and last.surplus <= _FEW:
            return logical_now_s >= last.stamp_s + _COUNT_EVERY_S
        return logical_now_s >= self._counted_s + _COUNT_EVERY_S

    def update(self, parcels: Sequence[OnBelt], logical_now_s: float, *, is_blocked: bool = False) -> bool:
        """Counts, and advertises if robots could not have foreseen the count. Says whether it did."""
        self._counted_s, self._is_urgent = logical_now_s, False
        adverts, last = self._adverts, self._last
        if is_blocked:
            parcels = list({parcel.requires: parcel for parcel in sorted(parcels)}.values())  # the oldest
        docked, stopped = self._roll_call(logical_now_s)
        special = sum(parcel.requires > 0 for parcel in parcels)
        wanted = special + self.loads.robots_for(len(parcels) - special, logical_now_s)
        elapsed_s = min(_LONGEST_GAP_S, logical_now_s - last.stamp_s) if last else 0.0
        if (
            last
            and (special, stopped, is_blocked) == (self._special_said, last.stopped, last.is_blocked)
            and elapsed_s < (_WAITING_RENEW_S if parcels else RENEW_S)
            and self._me not in adverts.unusable
            and adverts.own(self._me) is not None
        ):
            inbound = adverts.inbound(self._me).values()
            arrived = sum(last.stamp_s < i.arrival_s <= logical_now_s for i in inbound)
            if len(docked) - wanted == last.surplus + arrived:
                return False
        demand = self._demand(parcels, docked, wanted, max(0.0, elapsed_s), logical_now_s)
        if is_blocked:
            demand = demand._replace(rate=0.0, log_weight=-_MOST_LOG_WEIGHT)
        self._last = demand._replace(stopped=stopped)
        self._arrivals, self._special_said = 0, special
        adverts.move_near(self._near, logical_now_s)
        self._publisher.advertise(self._last.pack(), logical_now_s)
        return True

    def _roll_call(self, logical_now_s: float) -> tuple[list[NodeId], NodeId]:
        """The robots at the dock that could be loaded, and the first on its way that renews its bids no more.

        That one's intent would stand until it was due, and meanwhile nobody would come in its place.
        """
        due_s = renewal_due_s(logical_now_s)
        docked, stopped = [], []
        for intent in self.inbound(logical_now_s):
            heard_s = max(intent.stamp_s, self._adverts.leases.renewed_s(intent.robot))
            is_silent = intent.bids > 0 and not intent.halted and heard_s < due_s
            if (remaining_s := intent.remaining_s(logical_now_s)) <= 0:
                docked += [] if is_silent or intent.halted else [intent.robot]
            elif is_silent and remaining_s < _IN_EARSHOT_S and heard_s >= due_s - 3 * INTERVAL_S:
                stopped.append(intent.robot)
        return docked, next(iter(stopped), NOBODY)

    def _demand(
        self,
        parcels: Sequence[OnBelt],
        docked: list[NodeId],
        wanted: int,
        elapsed_s: float,
        logical_now_s: float,
    ) -> StationDemand:
        demands = self._adverts.demands
        others = [demands[induct] for induct in self._near[1:] if induct in demands]
        size = self.loads.usual
        rates = [size * other.rate for other in others if not other.is_blocked]
        capabilities = list(map(self._context.capabilities.of, docked))
        demand = StationDemand(
            self._me,
            self._adverts.next_stamp_s(self._me, logical_now_s),
            self._estimator.update(self._arrivals, elapsed_s, rates) / size,
            surplus=len(docked) - wanted,
            waited_s=max((parcel.waited_s for parcel in parcels), default=0.0),
            docked=len(docked),
            log_price=self._price.log_price(logical_now_s) if self._price else 0.0,
            special=self._special.update(parcels, capabilities, others, elapsed_s),
        )
        demand = demand._replace(stock=self._stock(demand, logical_now_s))
        return demand._replace(log_weight=self._log_weight([demand, *others]))

    def _stock(self, demand: StationDemand, logical_now_s: float) -> float:
        """The mean of the surplus to come, with a weight that fades."""
        ahead_s = self._config.stock_ahead_s
        supply = self._view.outlook(demand, NOMINAL_SPEED_M_S, logical_now_s).supply
        robots = sum(math.exp(-arrival_s / ahead_s) for arrival_s in supply.arrivals_s)
        return supply.surplus + robots - supply.rate * ahead_s

    def _log_weight(self, demands: Sequence[StationDemand]) -> float:
        usual = fmean(demand.stock for demand in demands)
        lack = sum(self._nearness[demand.induct] * (usual - demand.stock) for demand in demands)
        lack /= max(_LEAST_REGION, sum(self._nearness.values()))
        return max(-_MOST_LOG_WEIGHT, min(_MOST_LOG_WEIGHT, self._config.region_gain * lack))
