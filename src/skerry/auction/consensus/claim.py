"""A claim record: all that the fleet knows about one slot of one belt, in 26 bytes that sort by precedence.

    induct, slot | epoch, slot_version | round, bid_key, robot, expiry | eject, rank, requires
    which slot     written by the station   written by any robot         the parcel

Of two records for a slot, the greater byte string wins, and that is the whole of consensus. The station
raises `slot_version` whenever a parcel comes or goes, which supersedes every claim on the last one. Within a
version a later round wins, then the better bid, then the higher robot, then the later lease. A robot opens a
new round only to take back or worsen a bid of its own.

A robot that can drive bids the logical time at which it will arrive, which stays true while it drives. A
halted one bids how long it would need, which stays true while it stands. So a bid is made once, and from
then on only its lease is renewed (see `leases`).
"""

import struct
from typing import NamedTuple

from skerry.model.node_names import NOBODY, NodeId

LAYOUT = struct.Struct(">HBHHHIHIHIB")
SLOTS = 256
LAST_COUNT = 0xFFFF
"""The greatest epoch, slot version or round."""
TENTHS = 10
"""Ranks are in tenths of a second."""

_MOBILE = 1 << 31
_LATEST = _MOBILE - 2
_STEPS_A_SECOND = 4
UNBEATABLE = 2 * _MOBILE - 1
"""A bid key above any that a robot can make."""


class Claim(NamedTuple):
    induct: NodeId
    slot: int
    epoch: int
    slot_version: int
    round: int = 0
    bid_key: int = 0  # see `bid_key_of`
    robot: NodeId = NOBODY
    expiry: int = 0  # the heartbeat interval at whose start the first lease ends; 0 if nobody has bid
    eject: NodeId = NOBODY  # the chute that the parcel is likely bound for; NOBODY: the slot is empty
    rank: int = 0  # parcels leave the belt in this order
    requires: int = 0  # a bit for each capability that its robot must have

    def pack(self) -> bytes:
        return LAYOUT.pack(*self)

    @property
    def key(self) -> bytes:
        """Names the slot. It is the record's first three bytes."""
        return (self.induct << 8 | self.slot).to_bytes(3)

    @property
    def task_key(self) -> int:
        """Names the parcel that is in this version of the slot."""
        return (self.induct << 8 | self.slot) << 32 | self.epoch << 16 | self.slot_version

    @property
    def halted(self) -> bool:
        return is_halted(self.bid_key)

    @property
    def bid_s(self) -> float:
        """The logical time at which the claimant will arrive; if it is halted, how long it would need."""
        return bid_s_of(self.bid_key)

    def remaining_s(self, logical_now_s: float) -> float:
        """How far the claimant should be from the dock by now."""
        return self.bid_s if self.halted else max(0.0, self.bid_s - logical_now_s)

    def unclaimed(self) -> "Claim":
        """What is left when the claim has lapsed."""
        return Claim(*self[:4], eject=self.eject, rank=self.rank, requires=self.requires)

    def claimed(self, robot: NodeId, bid_key: int, expiry: int) -> "Claim":
        """This slot under a new claim, in the next round if it could not win this one."""
        wins = (bid_key, robot, expiry) > (self.bid_key, self.robot, self.expiry)
        round_ = self.round if wins else min(self.round + 1, LAST_COUNT)
        return Claim(*self[:4], round_, bid_key, robot, expiry, self.eject, self.rank, self.requires)


def unpack(record: bytes) -> Claim:
    return tuple.__new__(Claim, LAYOUT.unpack(record))


# These read one field of a packed record, which in a compiled build makes no object.


def task_key_of(record: bytes) -> int:
    return (induct_of(record) << 8 | record[2]) << 32 | epoch_of(record) << 16 | slot_version_of(record)


def induct_of(record: bytes) -> NodeId:
    return record[0] << 8 | record[1]


def epoch_of(record: bytes) -> int:
    return record[3] << 8 | record[4]


def slot_version_of(record: bytes) -> int:
    return record[5] << 8 | record[6]


def bid_key_in(record: bytes) -> int:
    return _read_32_bits(record, 9)


def robot_of(record: bytes) -> NodeId:
    return record[13] << 8 | record[14]


def expiry_of(record: bytes) -> int:
    return _read_32_bits(record, 15)


def eject_of(record: bytes) -> NodeId:
    return record[19] << 8 | record[20]


def rank_of(record: bytes) -> int:
    return _read_32_bits(record, 21)


def has_bid(record: bytes) -> bool:
    """Whether a robot has written anything in it, a withdrawal included. All of that needs a lease."""
    round_ = record[7] << 8 | record[8]
    return round_ > 0 or bid_key_in(record) > 0 or robot_of(record) != NOBODY or expiry_of(record) > 0


def _read_32_bits(record: bytes, at: int) -> int:
    high = record[at] << 8 | record[at + 1]
    return high << 16 | record[at + 2] << 8 | record[at + 3]


def is_halted(bid_key: int) -> bool:
    return bid_key < _MOBILE


def bid_s_of(bid_key: int) -> float:
    return (_LATEST - bid_key % _MOBILE) / _STEPS_A_SECOND


def bid_key_of(cost_s: float, logical_now_s: float, *, halted: bool) -> int:
    """Higher is better, and any robot that can drive beats any that can't. Never 0, which means no bid."""
    bid_s = max(0.0, cost_s) + (0.0 if halted else logical_now_s)
    return (0 if halted else _MOBILE) + max(1, _LATEST - round(bid_s * _STEPS_A_SECOND))
