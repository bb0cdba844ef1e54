"""What a station says of its *special* parcels, which are those with requirements.

An advert has room for one set of requirements: that of the oldest special parcel, or else of the last that
came. A station sees too few special parcels to know their share well, so it leans on the other stations'.
"""

import math
from collections.abc import Sequence
from statistics import fmean
from typing import NamedTuple

from skerry.auction.rebalancing.advert_kinds import Special, StationDemand
from skerry.model.capabilities import covers

_OTHERS_COUNT_AS = 30.0
"""The other stations' mean share is trusted like so many of the station's own parcels."""


class OnBelt(NamedTuple):
    waited_s: float
    requires: int


class SpecialDemand:
    def __init__(self, steady_s: float) -> None:
        self._steady_s = steady_s
        self._parcels = self._special = 0.0
        """Those that came lately, and the special ones among them."""
        self._requires = 0

    def on_arrival(self, requires: int) -> None:
        self._parcels += 1
        self._special += bool(requires)
        self._requires = requires or self._requires

    def update(
        self,
        parcels: Sequence[OnBelt],
        docked: Sequence[int],
        others: Sequence[StationDemand],
        elapsed_s: float,
    ) -> Special:
        """`docked` are the capabilities of the robots at the dock. `others` come nearest first."""
        usual = fmean([other.special.share for other in others] or [0.0])
        share = (self._special + _OTHERS_COUNT_AS * usual) / (self._parcels + _OTHERS_COUNT_AS)
        kept = math.exp(-elapsed_s / self._steady_s)
        self._parcels, self._special = self._parcels * kept, self._special * kept
        if oldest := max((parcel for parcel in parcels if parcel.requires), default=None):
            waiting = sum(parcel.requires == oldest.requires for parcel in parcels)
            capable = sum(covers(mask, oldest.requires) for mask in docked)
            return Special(oldest.requires, share, waiting, oldest.waited_s, capable)
        nearby = (other.special.requires for other in others if other.special.share)
        return Special(self._requires or next(nearby, 0), share)
