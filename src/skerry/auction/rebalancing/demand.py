"""A station's side of rebalancing: it estimates its rate of arrivals, counts its robots, and advertises both.

A station at peak sees a parcel every 5 to 20 s, so any estimate is rough, and the long waits come where a
rate has risen unnoticed. So the station keeps odds for a ladder of rates. This is the forward pass of a
hidden Markov model: arrivals are Poisson, and now and then the rate is drawn afresh from around that of the
other stations. A steady rate is thus averaged over a long time, and a jump is still noticed within a few
parcels.
"""

import math
from statistics import fmean

import numpy as np

from skerry.auction.gossip import Publisher
from skerry.auction.rebalancing.adverts import RENEW_S, USUAL_RATE, Adverts, RobotIntent, StationDemand
from skerry.auction.rebalancing.config import RebalancingConfig
from skerry.auction.rebalancing.marginal_value import table_for
from skerry.auction.rebalancing.supply import SupplyView
from skerry.auction.trip_times import nearest
from skerry.model.node_names import NodeId
from skerry.model.ports import NodeContext

_RATES = np.geomspace(0.0025, 0.5, 24)
_LOG_RATES = np.log(_RATES)
_SPREAD = 0.55
"""How far stations are expected to differ: the standard deviation of the logarithm of their rates."""
_BATCH = 3
"""More arrivals than this at once are a batch, which says little of the rate."""
_COUNT_EVERY_S = 0.5
_WAITING_RENEW_S = 3.0
"""Robots bid for a station's older parcels only while they hear it, so with parcels it speaks more often."""
_LONGEST_GAP_S = 60.0
_MOST_LOG_WEIGHT = 3.0
_NOMINAL_SPEED_M_S = 1.5
"""Only for the few seconds from a charger to the dock."""


class RateEstimator:
    def __init__(self, steady_s: float) -> None:
        self._steady_s = steady_s
        self._evidence = np.ones(_RATES.size)
        """The odds of each rate relative to the prior, so that the prior may move under them."""

    def update(self, arrivals: int, elapsed_s: float, usual_rate: float) -> float:
        """Takes the arrivals since the last update, and returns the expected rate."""
        deviations = (_LOG_RATES - math.log(usual_rate)) / _SPREAD + _SPREAD / 2
        prior = (1 + deviations**2 / 8) ** -4.5  # Student's t: one station may have many times the usual rate
        prior /= prior.sum()
        evidence = self._evidence * np.exp(min(arrivals, _BATCH) * _LOG_RATES - _RATES * elapsed_s)
        steady = math.exp(-elapsed_s / self._steady_s)
        self._evidence = evidence * (steady / (evidence @ prior)) + (1 - steady)
        return float((self._evidence * prior) @ _RATES)


class DemandAdvertiser:
    def __init__(
        self, context: NodeContext, adverts: Adverts, publisher: Publisher, config: RebalancingConfig
    ) -> None:
        self._me = context.me
        self._adverts = adverts
        self._publisher = publisher
        self._near = nearest(context.floor, context.floor.cell_of(context.me), config.reach)
        self._estimator = RateEstimator(config.steady_s)
        self._config = config
        self._view = SupplyView(context, adverts, config)
        self._table = table_for(config)
        self._arrivals = 0
        self._last: StationDemand | None = None
        self._count_s = 0.0
        self._served_s: dict[NodeId, float] = {}
        """The robots that were loaded lately, and when. Their intents may not say so yet."""

    def on_arrival(self) -> None:
        self._arrivals += 1

    def on_served(self, robot: NodeId, logical_now_s: float) -> None:
        self._served_s = {r: at_s for r, at_s in self._served_s.items() if at_s > logical_now_s - 3 * RENEW_S}
        self._served_s[robot] = logical_now_s

    def inbound(self, logical_now_s: float) -> list[RobotIntent]:
        """The robots that are bound for this station or waiting at it, in order of arrival."""
        intents = (self._adverts.intents[robot] for _, robot in self._adverts.line(self._me, logical_now_s))
        return [i for i in intents if i.arrival_s > self._served_s.get(i.robot, -math.inf) + RENEW_S]

    def is_due(self, logical_now_s: float) -> bool:
        return logical_now_s >= self._count_s

    def update(self, parcels: int, waited_s: float, logical_now_s: float) -> bool:
        """Counts, and advertises if robots could not have foreseen the count. Says whether it did."""
        self._count_s = logical_now_s + _COUNT_EVERY_S
        adverts, last = self._adverts, self._last
        surplus = sum(i.remaining_s(logical_now_s) <= 0 for i in self.inbound(logical_now_s)) - parcels
        elapsed_s = min(_LONGEST_GAP_S, logical_now_s - last.stamp_s) if last else 0.0
        if (
            last
            and elapsed_s < (_WAITING_RENEW_S if parcels else RENEW_S)
            and self._me not in adverts.unusable
            and adverts.own(self._me) is not None
        ):
            inbound = adverts.inbound(self._me).values()
            if surplus == last.surplus + sum(last.stamp_s < i.arrival_s <= logical_now_s for i in inbound):
                return False
        self._last = self._demand(surplus, waited_s, max(0.0, elapsed_s), logical_now_s)
        self._arrivals = 0
        adverts.move_near(self._near, logical_now_s)
        self._publisher.advertise(self._last.pack(), logical_now_s)
        return True

    def _demand(self, surplus: int, waited_s: float, elapsed_s: float, logical_now_s: float) -> StationDemand:
        adverts, config = self._adverts, self._config
        others = [adverts.demands[induct] for induct in self._near[1:] if induct in adverts.demands]
        rate = self._estimator.update(
            self._arrivals, elapsed_s, fmean([USUAL_RATE, *(o.rate for o in others)])
        )
        demand = StationDemand(
            self._me, adverts.next_stamp_s(self._me, logical_now_s), rate, surplus, waited_s
        )

        supply, _ = self._view.supply(demand, _NOMINAL_SPEED_M_S, logical_now_s)
        need = math.log(self._table.value(supply, config.scarcity_ahead_s) + config.scarcity_floor)
        scarcity = self._last.scarcity if self._last else fmean([o.scarcity for o in others] or [0.0])
        scarcity += (need - scarcity) * (1 - math.exp(-elapsed_s / config.scarcity_memory_s))
        log_weight = config.scarcity_gain * (scarcity - fmean([scarcity, *(o.scarcity for o in others)]))
        log_weight = max(-_MOST_LOG_WEIGHT, min(_MOST_LOG_WEIGHT, log_weight))
        return demand._replace(scarcity=scarcity, log_weight=log_weight)
