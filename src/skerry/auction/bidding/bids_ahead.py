"""A station ties its parcels to the bids that robots have made ahead for them.

A robot's intent fills the rest of its bundle with *bids ahead*: bids for the next parcels of the station that
it is bound for. The first is priced at its time of arrival. Each later one is a handling time after the
one before while the robot has a free position, and else a round trip at its own speed.
To *tie* a parcel is to write such a bid into its record, with the robot's own price
and lease (`bid_leases`). A new parcel is listed tied to the best bid, so the fleet hears one record instead
of an offer and a scramble.

The first parcel goes to whoever comes first, and the station knows better than any robot who that will be.
So it keeps the claims of the robots that are about to arrive in their order of arrival. Parcels that came
together may leave in any order (`pickup_order`), so there a robot that overtakes another changes no name.
"""

from collections.abc import Container, Sequence
from functools import reduce
from typing import NamedTuple

from skerry.auction.bidding.config import HELD_UP_S, BiddingConfig
from skerry.auction.bidding.damping import Damping, crossing_s
from skerry.auction.consensus.claim import LAST_COUNT, TENTHS, Claim, bid_key_of
from skerry.auction.consensus.claim_table import ClaimTable
from skerry.auction.consensus.leases import INTERVAL_S, first_lease
from skerry.auction.gossip import Publisher
from skerry.auction.rebalancing.adverts import Adverts, RobotIntent
from skerry.auction.trip_times import Trips
from skerry.model.capabilities import covers
from skerry.model.node_names import NOBODY, NodeId
from skerry.model.ports import NodeContext
from skerry.model.strategy import TIE_S

_LEAST_LEASE_S = 2.5
"""A bid with less than this left of its lease might lapse before the robot could renew it."""
_LATE_S = 1.5
"""A robot says when it has arrived. One that is this late in saying so has probably stopped."""
_REORDERS_A_LOADING, _MOST_REORDERS = 2, 6
"""A station earns the first with each loading, and saves up to the second. So a backlog adds no records."""
_IN_THE_BAY = 1e6
"""A robot that has a place comes before any that only says how long it has waited."""


class Bid(NamedTuple):
    """A robot's next bid. The greater is the better."""

    bid_key: int
    precedence: float  # among those that have arrived
    robot: NodeId
    expiry: int

    @property
    def has_a_place(self) -> bool:
        return self.precedence > _IN_THE_BAY / 2


class BidsAhead:
    """`inbound` is always the intents of the robots that are bound for the station, in order of arrival."""

    def __init__(
        self,
        context: NodeContext,
        table: ClaimTable,
        adverts: Adverts,
        publisher: Publisher,
        config: BiddingConfig,
    ) -> None:
        self._context = context
        self._damping = Damping(config, table, publisher)
        self._crossing_s = crossing_s(context.floor)
        self._table = table
        self._adverts = adverts
        self._publisher = publisher
        self._config = config
        self._open: dict[NodeId, Bid] = {}
        self._intents: dict[NodeId, RobotIntent] = {}  # from which those come
        self._to_pass_on: list[Claim] = []
        self._reorders = _MOST_REORDERS

    def on_loaded(self) -> None:
        self._reorders = min(self._reorders + _REORDERS_A_LOADING, _MOST_REORDERS)

    def collect(self, inbound: Sequence[RobotIntent], logical_now_s: float) -> None:
        """Works out each robot's next bid, for the calls of `best` and `tie` in this step."""
        held: dict[NodeId, list[Claim]] = {}
        for claim in self._parcels():
            held.setdefault(claim.robot, []).append(claim)
        bids = (self._next_bid(intent, held.get(intent.robot, ()), logical_now_s) for intent in inbound)
        self._intents = {intent.robot: intent for intent in inbound}
        self._open = {bid.robot: bid for bid in bids if bid}

    def best(self, requires: int) -> Bid | None:
        return max((bid for bid in self._open.values() if self._fits(bid.robot, requires)), default=None)

    def tie(self, parcel: Claim, logical_now_s: float) -> None:
        """To the best bid, if there is any."""
        if (bid := self.best(parcel.requires)) is None:
            return
        self._enter(parcel, bid, logical_now_s)
        held = [claim for claim in self._parcels() if claim.robot == bid.robot]
        del self._open[bid.robot]
        if following := self._next_bid(self._intents[bid.robot], held, logical_now_s):
            self._open[bid.robot] = following

    def may_reorder(self, logical_now_s: float) -> bool:
        """In a storm the first names may not have reached everyone yet. And if every claimant is halted, an
        intent that says otherwise is likely out of date. A robot that can drive outbids them by itself."""
        halted = [claim.halted for claim in self._parcels() if claim.robot != NOBODY]
        return not (self._damping.is_storm(logical_now_s) or (halted and all(halted)))

    def reorder(self, inbound: Sequence[RobotIntent], logical_now_s: float) -> None:
        """Gives the next few robots the parcels that they will be loaded with, or only the surest of them if
        it has few reorders left. It also ties the parcels that have lost their claimants."""
        arriving = [
            bid
            for intent in inbound
            if intent.remaining_s(logical_now_s) <= self._config.approach_s
            and not intent.halted
            and (bid := self._bid(intent, (), logical_now_s))
        ]
        parcels = [claim for claim in self._parcels() if claim.round < LAST_COUNT]  # those not awarded
        behind, moved, given = {bid.robot for bid in arriving}, [], set[bytes]()
        rooms = {one.robot: max(1, min(one.bids, self._context.positions_of(one.robot))) for one in inbound}
        equipment = self._context.equipment
        soonest = sorted(arriving, reverse=True)[: equipment.berths + 1]
        if self._reorders <= _MOST_REORDERS // 2:  # it is anybody's guess who will be next to join a line
            soonest[1:] = [
                bid for bid in soonest[1 : equipment.berths] if bid.has_a_place or not equipment.is_solid
            ]
        for bid in [one for one in soonest for _ in range(rooms[one.robot])]:
            behind.discard(bid.robot)
            if not (fitting := [claim for claim in parcels if self._fits(bid.robot, claim.requires)]):
                continue
            if any(claim.requires for claim in self.first_claim(bid.robot)):
                fitting = [claim for claim in fitting if claim.requires] or fitting
            together = [c for c in fitting if c.rank <= fitting[0].rank + TIE_S * TENTHS]
            if equipment.is_fifo:
                together = fitting[:1]
            # Its own parcel, or else that of the claimant that is farthest off.
            claim = min(together, key=lambda c: (c.robot != bid.robot, c.robot in behind, c.bid_key))
            parcels.remove(claim)
            if claim.robot != bid.robot:
                if not self._reorders or self._is_held_down(claim, logical_now_s):
                    break
                self._reorders -= 1
                moved += self.first_claim(bid.robot, but=given)
                self._enter(claim, bid, logical_now_s)
            given.add(claim.key)
        moved += filter(self._table.is_reopened, parcels)
        self.pass_on(moved, inbound, logical_now_s)

    def first_claim(self, robot: NodeId, but: Container[bytes] = ()) -> list[Claim]:
        """The robot's soonest claim at this station, if it has any besides those with these keys."""
        claims = (claim for claim in self._parcels() if claim.robot == robot and claim.key not in but)
        return sorted(claims, key=lambda claim: claim.bid_key)[-1:]

    def pass_on(self, claims: Sequence[Claim], inbound: Sequence[RobotIntent], logical_now_s: float) -> None:
        """Ties these parcels anew, since their bids have gone to others. That saves their withdrawal and a
        direct bid. A claim that is still held down waits for a later call."""
        claims, self._to_pass_on = list(dict.fromkeys((*self._to_pass_on, *claims))), []
        if claims:
            self.collect(inbound, logical_now_s)
        for claim in claims:
            if claim != self._table.parcel(claim.key) or claim.round == LAST_COUNT:
                continue
            if self._is_held_down(claim, logical_now_s):
                self._to_pass_on.append(claim)
            else:
                self.tie(claim, logical_now_s)

    def has_stopped(self, robot: NodeId, logical_now_s: float) -> bool:
        intent = self._adverts.intents.get(robot)
        return intent is not None and (intent.halted or _is_late(intent, logical_now_s))

    def _parcels(self) -> list[Claim]:
        listing = self._table.listings.get(self._context.me)
        return listing.in_order() if listing else []

    def _fits(self, robot: NodeId, requires: int) -> bool:
        return not requires or covers(self._context.capabilities.of(robot), requires)

    def _is_held_down(self, claim: Claim, logical_now_s: float) -> bool:
        return logical_now_s < self._table.named_s(claim) + max(self._crossing_s, self._damping.hold_down_s)

    def _enter(self, parcel: Claim, bid: Bid, logical_now_s: float) -> None:
        self._publisher.publish(parcel.claimed(bid.robot, bid.bid_key, bid.expiry), logical_now_s)

    def _next_bid(self, intent: RobotIntent, held: Sequence[Claim], logical_now_s: float) -> Bid | None:
        return self._bid(intent, held, logical_now_s) if len(held) < intent.bids else None

    def _bid(self, intent: RobotIntent, earlier: Sequence[Claim], logical_now_s: float) -> Bid | None:
        """The robot's bid for a parcel after those, unless its lease is nearly over or it has stopped."""
        context, halted = self._context, intent.halted
        renewed_s = max(intent.stamp_s, self._adverts.leases.renewed_s(intent.robot))
        expiry = first_lease(renewed_s, halted=halted)
        if expiry * INTERVAL_S < logical_now_s + _LEAST_LEASE_S or _is_late(intent, logical_now_s):
            return None
        remaining_s = intent.remaining_s(logical_now_s)
        cost_s = max(HELD_UP_S if context.equipment.is_solid and not halted else 0.0, remaining_s)
        if 0 < len(earlier) < (positions := context.positions_of(intent.robot)):
            cost_s = max(cost_s, max(0.0, remaining_s) + len(earlier) * context.handling_s)
        elif earlier:
            at_dock = Trips(context, context.floor.cell_of(context.me), cost_s, intent.speed_m_s, positions)
            cost_s = reduce(Trips.after, earlier, at_dock).cost_s(context.me)
        precedence = _IN_THE_BAY - intent.place if intent.place else -remaining_s
        return Bid(bid_key_of(cost_s, logical_now_s, halted=halted), precedence, intent.robot, expiry)


def _is_late(intent: RobotIntent, logical_now_s: float) -> bool:
    return intent.arrival_s > intent.stamp_s and intent.remaining_s(logical_now_s) <= -_LATE_S
