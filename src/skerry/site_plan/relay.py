"""How the induct stations pass a new plan on to the eject stations, so that no one computer serves them all.

Each has a *share* of the eject stations. Once it has adopted a plan it sends them its stamp, and those that
are behind fetch the plan from it (`exchange.py`). It repeats that a few times, later also to the shares of
two other stations, which may be down. Nothing is acknowledged, so no forgery can stop it.

The plan has no secret in the clear: a node can unwrap only the key that was wrapped for it (`link_keys.py`).
"""

from skerry.model.node_names import Kind, NodeId
from skerry.model.ports import Link
from skerry.site_plan import transfer
from skerry.site_plan.signed_plan import SignedPlan

_OFFERS = (0.0, 1), (0.25, 1), (0.5, 2), (0.5, 3), (1.0, 3), (2.0, 3)
"""Each comes so many seconds after the last, and goes to so many shares."""

_SHARES = 3
_WINDOW_MAX = 16
_REQUESTS_MAX = 128  # that may wait in an induct station's socket


def window_for(signed: SignedPlan) -> int:
    """How many pieces an eject station asks for at once."""
    inducts, ejects = (len(signed.plan.existing(kind)) for kind in (Kind.INDUCT, Kind.EJECT))
    return max(1, min(_WINDOW_MAX, _REQUESTS_MAX * inducts // ejects))


class PlanRelay:
    def __init__(self, me: NodeId, wire: Link, signed: SignedPlan) -> None:
        inducts, ejects = (list(signed.plan.existing(kind)) for kind in (Kind.INDUCT, Kind.EJECT))
        count = len(inducts)
        # They are far apart, since neighbours may fail together.
        firsts = dict.fromkeys((inducts.index(me) + n * count // _SHARES) % count for n in range(_SHARES))
        self._shares = [ejects[first::count] for first in firsts]
        self._stamp = transfer.encode(transfer.stamp_of(signed, me, is_reply=True))
        self._wire = wire
        self._offers = list(_OFFERS)
        self._offered_at: float | None = None

    def step(self, now: float) -> None:
        if self._offers and (self._offered_at is None or now >= self._offered_at + self._offers[0][0]):
            self._offered_at, (_, shares) = now, self._offers.pop(0)
            for share in self._shares[:shares]:
                for eject in share:
                    self._wire.send(eject, self._stamp)
