"""A station's measure of how far the fleet has run its batteries down, which sets the price of charging.

A robot's own charge says little of that, and a fleet with no time to spare would always rather work. So each
intent carries its robot's charge, and every station adds up the changes that it hears of. The *deficit* is
how far the mean charge has fallen below the highest that it has lately been. The price of charging grows
exponentially with it, until the chargers put back what the work takes out. Charge above `_DEFENDED` is there
to be spent.

Adding up changes, instead of comparing two means, leaves the deficit alone when robots come and go.
"""

import math
from statistics import fmean

from skerry.auction.rebalancing.advert_kinds import RENEWED_WITHIN_S, charges_in
from skerry.auction.rebalancing.adverts import Adverts
from skerry.model.node_names import NodeId

_DEFENDED = 0.75
_COUNT_EVERY_S = 5.0
_REMEMBERED_S = 600.0
_FORGIVEN_IN_S = 1800.0
"""A deficit fades by 1/e in this time, so that no error in the sum lasts."""
_MOST_LOG_PRICE = 9.0
_LEAST_SLACK = 0.6
"""In whole batteries, since a small fleet's mean swings with each robot's turn on a charger."""


class ChargePrice:
    def __init__(self, adverts: Adverts, slack: float) -> None:
        """The price grows by e for a deficit of `slack`."""
        self._adverts = adverts
        self._slack = slack
        self._heard: dict[NodeId, tuple[float, float]] = {}
        """Each robot's last known charge, and when it said that."""
        self._deficit = 0.0
        self._counted_s = -math.inf
        self._log_price = 0.0

    def log_price(self, logical_now_s: float) -> float:
        """The logarithm of the factor by which the deficit makes charging worth more."""
        if logical_now_s >= self._counted_s + _COUNT_EVERY_S:
            self._count(logical_now_s)
        return self._log_price

    def _count(self, logical_now_s: float) -> None:
        heard = {r: last for r, last in self._heard.items() if last[1] > logical_now_s - _REMEMBERED_S}
        used = 0.0
        for robot, stamp_s, charge in charges_in(
            self._adverts.intents_since(logical_now_s - RENEWED_WITHIN_S)
        ):
            if last := heard.get(robot):
                used += last[0] - charge
            heard[robot] = charge, stamp_s
        kept = math.exp((self._counted_s - logical_now_s) / _FORGIVEN_IN_S)
        self._heard, self._counted_s = heard, logical_now_s
        if heard:
            steepness = 1 / max(self._slack, _LEAST_SLACK / len(heard))
            most = min(_DEFENDED - fmean(charge for charge, _ in heard.values()), _MOST_LOG_PRICE / steepness)
            self._deficit = max(0.0, min(most, self._deficit * kept + used / len(heard)))
            self._log_price = self._deficit * steepness
