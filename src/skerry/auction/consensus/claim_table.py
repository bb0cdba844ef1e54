"""The claim table: the greatest record that this node has seen for each slot. It is the node's view.

In CBBA's terms it holds the winning bids and their winners. Merging keeps the greater record, so it is
commutative, associative and idempotent. A slot's record only grows, with two exceptions that every node
applies alike. A claim lapses once its first lease is over and no heartbeat vouches for its robot. And a
station's new epoch removes the records of its older ones.
"""

from collections.abc import Callable, Iterable
from math import inf
from operator import attrgetter

from skerry.auction.consensus.claim import LAYOUT, Claim, bid_key_of, task_key_of
from skerry.auction.consensus.leases import INTERVAL_S, HeartbeatBitmap, first_lease, interval_at
from skerry.auction.consensus.records import KEY_BYTES, RecordStore
from skerry.model.floor import Floor
from skerry.model.node_names import NOBODY, Kind, NodeId

_FIRST_CLAIM_KEY = int(Kind.INDUCT).to_bytes(2)
_CLOCK_ERROR_S = 1.0
_OVERDUE_S = 8.0
"""No heartbeat vouches for a claim whose robot should have arrived this long ago. A robot that is still
coming would have said so, and one that is deaf may never learn that its withdrawal was lost."""

_departure_order = attrgetter("rank", "slot")


class Listing:
    """The parcels of one belt. What bidders ask of it is worked out when first asked, and kept."""

    __slots__ = ("_in_order", "_oldest_rank", "_weakest_s", "parcels")

    def __init__(self) -> None:
        self.parcels: dict[bytes, Claim] = {}
        self._in_order: list[Claim] | None = None
        self._oldest_rank: int | None = None
        self._weakest_s: float | None = None

    def put(self, key: bytes, claim: Claim, *, relisted: bool) -> None:
        self._in_order = self._weakest_s = None
        self.parcels[key] = claim
        if relisted:
            self._oldest_rank = None
            if claim.eject == NOBODY:
                del self.parcels[key]

    def in_order(self) -> list[Claim]:
        if self._in_order is None:
            self._in_order = sorted(self.parcels.values(), key=_departure_order)
        return self._in_order

    def has_unclaimed(self) -> bool:
        return any(claim.robot == NOBODY for claim in self.parcels.values())

    def oldest_rank(self) -> int:
        if self._oldest_rank is None:
            self._oldest_rank = min([claim.rank for claim in self.parcels.values()])
        return self._oldest_rank

    def weakest_s(self) -> float:
        """When the last of the claimants will arrive; never, if a parcel has none that can drive."""
        if self._weakest_s is None:
            weakest = min(self.parcels.values(), key=attrgetter("bid_key"))
            self._weakest_s = inf if weakest.halted else weakest.bid_s
        return self._weakest_s


class ClaimTable:
    def __init__(self, floor: Floor, on_view: Callable[[int, NodeId], None]) -> None:
        self.store = RecordStore()
        self.heartbeats = HeartbeatBitmap(self.store)
        self.listings: dict[NodeId, Listing] = {}
        """Of the stations that have a parcel."""
        self.epochs: dict[NodeId, int] = {}
        self.named_s: dict[bytes, float] = {}
        """When each slot last got a new parcel or a new claimant."""
        self.renamings = 0
        """How many times a parcel has been listed without a claimant, got a new one, or lost one."""
        self.next_lapse_s = 0.0
        self._changes: list[Claim] = []
        self._overdue_bid_key = 0
        self._on_view = on_view
        self._floor = floor
        self._ejects = range(Kind.EJECT, Kind.EJECT + len(floor.ejects))

    @property
    def has_changes(self) -> bool:
        return bool(self._changes)

    def take_changes(self) -> list[Claim]:
        changes, self._changes = self._changes, []
        return changes

    def parcel(self, key: bytes) -> Claim | None:
        listing = self.listings.get(key[0] << 8 | key[1])
        return listing.parcels.get(key) if listing else None

    def merge(self, records: Iterable[bytes], logical_now_s: float) -> list[bytes]:
        """Returns the keys of the records that were new. In a storm this is most of what a node does.

        It ignores a claim that has lapsed, and whatever a node with another floor plan, or a captured one,
        could use to block the others for good.
        """
        self.advance(logical_now_s)
        held_records, interval = self.store.by_key, self.heartbeats.interval
        longest_lease = first_lease(logical_now_s + _CLOCK_ERROR_S, halted=False)
        changed = []
        for record in records:
            key = record[:KEY_BYTES]
            if key < _FIRST_CLAIM_KEY:
                if self.heartbeats.merge(record, logical_now_s):
                    changed.append(key)
                continue
            if record <= (held := held_records.get(key, b"")):
                continue
            claim = tuple.__new__(Claim, LAYOUT.unpack(record))
            induct, _, epoch, _, _, _, robot, expiry, eject, _ = claim
            if expiry > longest_lease or (eject not in self._ejects and eject != NOBODY):
                continue
            if expiry <= interval and (expiry or robot != NOBODY) and not self._vouched_for(claim):
                continue
            if epoch != (known := self.epochs.get(induct, -1)):
                if epoch < known or not self._floor.has(induct) or induct >= Kind.EJECT:
                    continue
                self._forget(induct)
                self.epochs[induct], held = epoch, b""
            self._put(key, claim, record, held, logical_now_s)
            changed.append(key)
        return changed

    def advance(self, logical_now_s: float) -> None:
        """Ends the leases that are over, if a new heartbeat interval has begun."""
        if (
            logical_now_s < self.next_lapse_s
            or (interval := interval_at(logical_now_s)) <= self.heartbeats.interval
        ):
            return
        self.next_lapse_s = (interval + 1) * INTERVAL_S
        self.heartbeats.advance(interval)
        self._overdue_bid_key = bid_key_of(0, interval * INTERVAL_S - _OVERDUE_S, halted=False)
        lapsed = [
            (key, claim.unclaimed())
            for listing in self.listings.values()
            for key, claim in listing.parcels.items()
            if 0 < claim.expiry <= interval and not self._vouched_for(claim)
        ]
        for key, claim in lapsed:
            self._put(key, claim, claim.pack(), self.store.by_key[key], logical_now_s)

    def clear(self) -> None:
        for induct in list(self.epochs):
            self._forget(induct)

    def _vouched_for(self, claim: Claim) -> bool:
        overdue = claim.bid_key >= self._overdue_bid_key or not claim.expiry
        return not overdue and self.heartbeats.vouches_for(claim.robot, halted=claim.halted)

    def _put(self, key: bytes, claim: Claim, record: bytes, held: bytes, logical_now_s: float) -> None:
        assert record > held or claim.robot == NOBODY, "a record only grows, unless its claim lapses"
        self.store.put(key, record, held, logical_now_s)
        self._changes.append(claim)
        induct, _, _, slot_version, _, _, robot, _, eject, _ = claim
        if (listing := self.listings.get(induct)) is None:
            listing = self.listings[induct] = Listing()
        before = listing.parcels.get(key)
        named = NOBODY if before is None else before.robot
        relisted = before is None or before.slot_version != slot_version or before.eject != eject
        listing.put(key, claim, relisted=relisted)
        if relisted:
            self.named_s[key] = logical_now_s
            self.renamings += robot == NOBODY != eject
            if named != NOBODY:
                self._on_view(task_key_of(held), named := NOBODY)
        if eject == NOBODY:
            if not listing.parcels:
                del self.listings[induct]
        elif robot != named:
            self.renamings += 1
            self.named_s[key] = logical_now_s
            self._on_view(task_key_of(record), robot)

    def _forget(self, induct: NodeId) -> None:
        if self.epochs.pop(induct, None) is None:
            return
        for claim in self.listings.pop(induct, Listing()).parcels.values():
            self._changes.append(claim.unclaimed())
            if claim.robot != NOBODY:
                self._on_view(claim.task_key, NOBODY)
        prefix = induct.to_bytes(2)
        for key, held in [item for item in self.store.by_key.items() if item[0].startswith(prefix)]:
            self.store.put(key, b"", held, 0.0)
