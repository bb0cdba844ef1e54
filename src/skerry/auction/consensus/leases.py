"""Leases: a claim lapses unless its robot goes on saying that it is alive. One bit renews all its claims.

Logical time is cut into *heartbeat intervals* of three seconds, and leases end only where an interval does.
A new claim carries its own first lease. To keep its claims for longer, a robot sets its bit in the current
interval's bitmap. Bitmaps travel in blocks of 152 robots, which merge by OR. So keeping thousands of claims
alive costs the fleet a few blocks an interval, where renewing each claim would cost a record for each.

A halted robot has bitmaps of its own, which renew only halted claims. Otherwise it would keep alive a claim
that it has not heard of and so could not restate, until that lapsed as overdue in a fleet long at rest.

A heartbeat is good until a fixed logical time, so neither an echo nor a pause can stretch it.
"""

import struct

from skerry.auction.consensus.records import KEY_BYTES, RECORD_BYTES, RecordStore
from skerry.model.flat import as_bytes, filled, number_at
from skerry.model.node_names import Kind, NodeId
from skerry.model.ports import LEASE_S

INTERVAL_S = _INTERVAL_S = 3.0  # compiled, the private names are C numbers
INTERVALS_KEPT = _INTERVALS_KEPT = 3
"""A heartbeat is good for this many intervals, which is within a lease."""
_HALTED_INTERVALS_KEPT = 2
_HALTED_LEASE_S = 6.5
"""A halted robot's leases are shorter. A fleet that stands still must be at rest a lease and 2 s after a
split, and by then the other side's claims must have lapsed and been made anew."""

_HEAD = struct.Struct(">HBI")  # the block's number, the interval modulo _SLOTS, the interval
_SLOTS = INTERVALS_KEPT + 1
_BLOCK_BYTES = RECORD_BYTES - _HEAD.size
_BLOCK_ROBOTS = 8 * _BLOCK_BYTES
_BLOCKS = int(Kind.INDUCT) // _BLOCK_ROBOTS + 1
"""Of each kind. Those of halted robots are numbered on from those of moving ones."""
BITS = _BLOCKS * _BLOCK_ROBOTS
"""The last few are no robot's."""


def interval_at(logical_now_s: float) -> int:
    return int(logical_now_s / _INTERVAL_S)


def first_lease(logical_now_s: float, *, halted: bool) -> int:
    """The expiry of a claim that is made now."""
    return interval_at(logical_now_s + (_HALTED_LEASE_S if halted else LEASE_S))


class HeartbeatBitmap:
    """Keeps its blocks in the record store, under keys that sort before every claim's."""

    def __init__(self, store: RecordStore) -> None:
        self.interval = 0
        self._store = store
        self._keys: dict[bytes, int] = {}
        """The interval of each block that is held."""
        self._joined = filled(RECORD_BYTES, 0)

    def vouches_for(self, robot: NodeId, *, halted: bool) -> bool:
        return self.expiry(robot, halted=halted) > self.interval

    def expiry(self, robot: NodeId, *, halted: bool) -> int:
        """The interval at whose start the robot's last heartbeat ends; 0 if it has none."""
        if robot >= _BLOCKS * _BLOCK_ROBOTS:
            return 0
        block, bit = robot // _BLOCK_ROBOTS + _BLOCKS * halted, robot % _BLOCK_ROBOTS
        slots = self._store.slots_of(block)
        for interval in range(self.interval, self.interval - _INTERVALS_KEPT, -1):
            record = slots[interval % _SLOTS] if interval % _SLOTS < len(slots) else b""
            if record and record[RECORD_BYTES - 1 - bit // 8] >> bit % 8 & 1:
                return interval + (_HALTED_INTERVALS_KEPT if halted else _INTERVALS_KEPT)
        return 0

    def heartbeat(self, robot: NodeId, *, halted: bool) -> bytes:
        """A block with this robot's heartbeat for the current interval, to be merged."""
        block, bit = divmod(robot, _BLOCK_ROBOTS)
        head = _HEAD.pack(block + _BLOCKS * halted, self.interval % _SLOTS, self.interval)
        return head + (1 << bit).to_bytes(_BLOCK_BYTES)

    def blocks_of(self, robot: NodeId) -> list[bytes]:
        block = robot // _BLOCK_ROBOTS
        return [self._store.held(key) for key in self._keys if int.from_bytes(key[:2]) % _BLOCKS == block]

    def merge(self, record: bytes, logical_now_s: float) -> bool:
        """Says whether the block had a heartbeat that was new."""
        if record == (held := self._store.held(record)):
            return False
        block, remainder, interval = number_at(record, 0, 2), record[2], number_at(record, 3, 4)
        kept = self.interval - _INTERVALS_KEPT < interval <= self.interval
        if not kept or block >= 2 * _BLOCKS or remainder != interval % _SLOTS:
            return False
        is_new = False
        for at in range(RECORD_BYTES):  # two blocks of one key have the same head
            known = held[at] if held else record[at] * (at < RECORD_BYTES - _BLOCK_BYTES)
            self._joined[at] = known | record[at]
            is_new |= self._joined[at] != known
        if not is_new:
            return False
        self._store.put(record, as_bytes(self._joined[:RECORD_BYTES]), logical_now_s)
        if not held:
            self._keys[record[:KEY_BYTES]] = interval
        return True

    def advance(self, interval: int) -> None:
        """A new interval has begun, with which the oldest heartbeats end."""
        assert interval > self.interval
        self.interval = interval
        for key in [key for key, old in self._keys.items() if old <= interval - _INTERVALS_KEPT]:
            del self._keys[key]
            self._store.put(key, b"", interval * INTERVAL_S)
