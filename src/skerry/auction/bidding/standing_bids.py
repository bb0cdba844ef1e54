"""Bids that a station makes in the name of the robots that are bound for it.

A robot's intent is a standing bid for its station's next parcel. The station hears the near robots first
hand, and so knows better than any of them in what order they will reach a berth. It lists a new parcel with
the next robot's bid, so that the fleet hears one change instead of an offer and a scramble. And since the
oldest parcel goes to whoever comes first, it keeps the claims of the robots that are about to arrive in their
order of arrival. Parcels that came within a second of each other are *tied*: any of them may leave first,
so a robot that overtakes another changes no name.

The bid is the robot's own, so its lease runs from when the robot made the intent.
"""

from collections.abc import Iterator, Sequence

from skerry.auction.bidding.config import BiddingConfig
from skerry.auction.consensus.claim import LAST_COUNT, TENTHS, Claim, bid_key_of
from skerry.auction.consensus.claim_table import ClaimTable
from skerry.auction.consensus.leases import INTERVAL_S, first_lease
from skerry.auction.rebalancing.adverts import RobotIntent
from skerry.auction.rebalancing.intent import NEAR_DOCK_S
from skerry.model.ports import NodeContext

_LEAST_LEASE_S = 2.5
"""A bid with less than this left of its lease might lapse before the robot could renew it."""
_AGREEMENT_M_S = 400.0
"""A name must have crossed the site before the next sets out. News goes about twice this fast."""
_LATE_S = 1.5
"""A robot says when it has arrived. One that is this late in saying so has probably stopped."""


class StandingBids:
    """Its methods take the intents of the station's inbound robots, in order of arrival."""

    def __init__(self, context: NodeContext, table: ClaimTable, config: BiddingConfig) -> None:
        self._me = context.me
        self._hold_down_s = max(config.hold_down_s, context.floor.across_m / _AGREEMENT_M_S)
        self._table = table
        self._config = config

    def first_bid(self, listed: Claim, inbound: Sequence[RobotIntent], logical_now_s: float) -> Claim | None:
        """That of the first robot that has no parcel here yet."""
        listing = self._table.listings.get(self._me)
        taken = {claim.robot for claim in listing.in_order()} if listing else set()
        for intent in inbound:
            if intent.robot in taken:
                continue
            if _is_sound(intent, logical_now_s):
                return _bid(listed, intent)
            if intent.remaining_s(logical_now_s) > NEAR_DOCK_S and not intent.halted:
                break  # no renewal was due, so the robot is probably well, and will bid for itself
        return None

    def reordered(self, inbound: Sequence[RobotIntent], logical_now_s: float) -> Iterator[Claim]:
        """The claims that give the k-th parcel to the k-th robot, as far as robots are about to arrive."""
        if (listing := self._table.listings.get(self._me)) is None:
            return
        arriving = [
            intent
            for intent in inbound
            if intent.remaining_s(logical_now_s) <= self._config.approach_s
            and not intent.halted
            and _is_sound(intent, logical_now_s)
        ]
        parcels = [claim for claim in listing.in_order() if claim.round < LAST_COUNT]  # those not awarded
        behind = {intent.robot for intent in arriving}
        for intent in arriving[: len(parcels)]:
            behind.remove(intent.robot)
            last_rank = parcels[0].rank + self._config.tie_s * TENTHS
            tied = [claim for claim in parcels if claim.rank <= last_rank]
            # Its own parcel, or else that of the claimant that is farthest off.
            claim = min(tied, key=lambda c: (c.robot != intent.robot, c.robot in behind, c.bid_key))
            parcels.remove(claim)
            if claim.robot != intent.robot:
                if logical_now_s < self._table.named_s(claim) + self._hold_down_s:
                    return
                yield _bid(claim, intent)


def has_stopped(intent: RobotIntent, logical_now_s: float) -> bool:
    return intent.halted or _is_late(intent, logical_now_s)


def _is_late(intent: RobotIntent, logical_now_s: float) -> bool:
    return intent.arrival_s > intent.stamp_s and intent.remaining_s(logical_now_s) <= -_LATE_S


def _is_sound(intent: RobotIntent, logical_now_s: float) -> bool:
    if first_lease(intent.stamp_s, halted=intent.halted) * INTERVAL_S < logical_now_s + _LEAST_LEASE_S:
        return False
    return not _is_late(intent, logical_now_s)


def _bid(claim: Claim, intent: RobotIntent) -> Claim:
    bid_key = bid_key_of(intent.remaining_s(intent.stamp_s), intent.stamp_s, halted=intent.halted)
    return claim.claimed(intent.robot, bid_key, first_lease(intent.stamp_s, halted=intent.halted))
