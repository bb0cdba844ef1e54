"""Which stations have spoken since the radio's key changed, so that their listings can be believed.

A revoked robot may have listed parcels in any station's name. A station that runs overrules those, but one
that is down can't. So a node that gets a new key *doubts* every station: it writes an empty bitmap, with the
present heartbeat interval. A station that hears of this *confirms* its listing by setting its bit. Of two
bitmaps the later wins, and those of one interval merge by OR.

The bitmaps are records like any other. So a robot that restarts gets them from the same neighbours that give
it the listings. A site whose key has never changed has none, and doubts no station. A bitmap also names its
writer's plan, which tells the nodes that still lack that plan, however far off, that they are not believed.
"""

import struct

from skerry.auction.consensus.records import KEY_BYTES, RECORD_BYTES, RecordStore
from skerry.model.node_names import CAPACITY, Kind, NodeId

_HEAD = struct.Struct(">HBII")  # the block's owner, slot 0, the interval of the doubt, the plan's version
_BLOCK_BYTES = RECORD_BYTES - _HEAD.size
_BLOCK_STATIONS = 8 * _BLOCK_BYTES
_BLOCKS = CAPACITY[Kind.INDUCT] // _BLOCK_STATIONS + 1
FIRST_OWNER = 1024
"""The blocks' keys sort after those of heartbeats, and before every claim's."""


class Confirmations:
    def __init__(self, store: RecordStore) -> None:
        self.age = 0
        """How often a new interval has begun since this node learnt of the doubt. A jump counts once."""
        self._store = store

    def doubt_all(self, inducts: int, interval: int, plan_version: int, logical_now_s: float) -> list[bytes]:
        """Replaces all that is held, since that may be forged too. Returns the keys of the new records."""
        keys, self.age = [], 0
        for block in range(_BLOCKS):
            record = _HEAD.pack(FIRST_OWNER + block, 0, interval, plan_version) + bytes(_BLOCK_BYTES)
            if block * _BLOCK_STATIONS < inducts:
                self._store.put(record, record, logical_now_s)
                keys.append(record[:KEY_BYTES])
            elif self._held(block):
                self._store.put(record, b"", logical_now_s)
        return keys

    def is_doubted(self, induct: NodeId) -> bool:
        """Whether the station has not confirmed its listing since the latest doubt."""
        block, bit = divmod(induct - Kind.INDUCT, _BLOCK_STATIONS)
        record = self._held(block)
        return bool(record) and not int.from_bytes(record) >> bit & 1

    def tells_of_later_plan(self, plan_version: int, since_interval: int) -> bool:
        """Whether a node has got a new key since that interval, with a plan that is later than this one."""
        if not (record := self._held(0)):
            return False
        _, _, interval, version = _HEAD.unpack_from(record)
        return bool(interval >= since_interval and version > plan_version)

    def doubts(self, inducts: int) -> list[bytes]:
        """The blocks with no station's bit, for a station that has only the dock link to hear of them."""
        held = map(self._held, range(inducts // _BLOCK_STATIONS + 1))
        return [record[: _HEAD.size] + bytes(_BLOCK_BYTES) for record in held if record]

    def confirmation(self, induct: NodeId) -> list[bytes]:
        """A block with only this station's bit, to be merged. There is none if the key has never changed."""
        block, bit = divmod(induct - Kind.INDUCT, _BLOCK_STATIONS)
        record = self._held(block)
        return [record[: _HEAD.size] + (1 << bit).to_bytes(_BLOCK_BYTES)] if record else []

    def merge(self, record: bytes, interval: int, logical_now_s: float) -> bool:
        """Says whether the block was news."""
        owner, slot, since, _ = _HEAD.unpack_from(record)
        if owner >= FIRST_OWNER + _BLOCKS or slot or since > interval:
            return False
        held = self._store.held(record)
        if held[: _HEAD.size] == record[: _HEAD.size]:
            record = (int.from_bytes(held) | int.from_bytes(record)).to_bytes(RECORD_BYTES)
        elif record > held:
            self.age = 0
        if record > held:
            self._store.put(record, record, logical_now_s)
        return record > held

    def _held(self, block: int) -> bytes:
        return self._store.held((FIRST_OWNER + block << 8).to_bytes(KEY_BYTES))
