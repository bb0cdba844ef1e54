"""An entry: all that the hall knows about one place on one belt, in 25 bytes that sort by precedence.

    induct, place | epoch, turn | round, worth, robot, expiry | eject, rank
    which place     the station   the claim: any robot          the parcel

Of two entries for a place, the greater byte string wins, and that is the whole of consensus. The station
raises `turn` whenever a parcel comes or goes, which buries every claim on the last one: no tombstones.
Within a turn a later round wins, then the better bid, then the higher robot, then the later lease.
A robot opens a round only to take back a bid of its own. Times are tenths of a second of the beat.

A robot that can drive bids the beat at which it will arrive, which stays true while it drives. A halted one
bids how long it would need, which stays true while it stands. So a bid is made once, and the roll renews it.
"""

import struct
from typing import NamedTuple

from skerry.hub.names import NOBODY, NodeId

_LAYOUT = struct.Struct(">HBHHHIHIHI")
ENTRY_BYTES = _LAYOUT.size
PLACE_BYTES = 3
_LOT_BYTES = 7
PLACES = 256
LAST_COUNT = 0xFFFF

TENTHS = 10
_MOBILE = 1 << 31
UNBEATABLE = 2 * _MOBILE - 1
"""Worth more than any robot can bid."""
_LATEST = _MOBILE - 2
_STEPS = 4

Place = bytes
"""An entry's first three bytes."""


class Entry(NamedTuple):
    induct: NodeId
    place: int
    epoch: int
    turn: int
    round: int = 0
    worth: int = 0
    robot: NodeId = NOBODY
    expiry: int = 0
    eject: NodeId = NOBODY  # NOBODY: the place is empty
    rank: int = 0  # parcels leave in this order

    def pack(self) -> bytes:
        return _LAYOUT.pack(*self)

    @property
    def key(self) -> Place:
        return (self.induct << 8 | self.place).to_bytes(PLACE_BYTES)

    @property
    def lot(self) -> int:
        """Names the parcel in this place in this turn."""
        return lot_of(self.pack())

    @property
    def halted(self) -> bool:
        return self.worth < _MOBILE

    @property
    def bid_s(self) -> float:
        """The beat at which the claimant will reach the dock; if it is halted, how long it would need."""
        return (_LATEST - self.worth % _MOBILE) / _STEPS

    def remaining_s(self, beat_s: float) -> float:
        """How far the claimant should be from the dock by now."""
        return self.bid_s if self.halted else max(0.0, self.bid_s - beat_s)

    def unclaimed(self) -> "Entry":
        """What is left when the claim has lapsed."""
        return Entry(self.induct, self.place, self.epoch, self.turn, eject=self.eject, rank=self.rank)

    def claimed(self, robot: NodeId, worth: int, expiry: int) -> "Entry":
        """This place under a new claim, in the next round if it could not win this one."""
        beats = (worth, robot, expiry) > (self.worth, self.robot, self.expiry)
        round_ = self.round if beats else min(self.round + 1, LAST_COUNT)
        return Entry(*self[:4], round_, worth, robot, expiry, self.eject, self.rank)


def unpack(packed: bytes) -> Entry:
    return tuple.__new__(Entry, _LAYOUT.unpack(packed))


def lot_of(packed: bytes) -> int:
    return int.from_bytes(packed[:_LOT_BYTES])


def induct_of(key: Place) -> NodeId:
    return key[0] << 8 | key[1]


def worth_of(cost_s: float, beat_s: float, *, halted: bool) -> int:
    """Higher is better, and any robot that can drive beats any that can't. Never 0: that is no bid."""
    bid_s = max(0.0, cost_s) + (0.0 if halted else beat_s)
    return (0 if halted else _MOBILE) + max(1, _LATEST - round(bid_s * _STEPS))
