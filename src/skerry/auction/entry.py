"""An entry: all that the hall knows about one place on one belt, in 23 bytes that sort by precedence.

    induct, place | epoch, turn | round, worth, robot, expiry | eject, rank
    which place     the station   the claim: any robot          the parcel

Of two entries for a place, the greater byte string wins, and that is the whole of consensus. The station
raises `turn` whenever a parcel comes or goes, which buries every claim on the last one: no tombstones.
Within a turn a later round wins, then the better bid, then the higher robot, then the later renewal.
A robot opens a round only to take back a bid of its own. Times are tenths of a second of the beat.
"""

import struct
from typing import NamedTuple

from skerry.hub.names import NOBODY, NodeId
from skerry.hub.ports import LEASE_S

_LAYOUT = struct.Struct(">HBHHHHHIHI")
ENTRY_BYTES = _LAYOUT.size
PLACE_BYTES = 3
LOT_BYTES = 7
PLACES = 256
LAST_COUNT = 0xFFFF

TENTHS = 10
_MOBILE = 0x8000
UNBEATABLE = 0xFFFF
"""Worth more than any robot can bid."""
_DEAREST = 0x7FFD
_COST_STEPS = 4
_SLIP_S = 2.0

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
        return self.induct << 40 | self.place << 32 | self.epoch << 16 | self.turn

    @property
    def cost_s(self) -> float:
        """How long the claimant needed to reach the dock when it last renewed."""
        return max(0, _DEAREST + 1 - (self.worth & ~_MOBILE)) / _COST_STEPS

    @property
    def halted(self) -> bool:
        return self.worth < _MOBILE

    @property
    def eta_s(self) -> float:
        """The beat at which the claimant will reach the dock, if it can drive."""
        return self.expiry / TENTHS - LEASE_S + self.cost_s

    def renews(self, before: "Entry") -> bool:
        """Whether this only says again what `before` said, give or take a few seconds."""
        if self.robot != before.robot or self.robot == NOBODY or self.halted != before.halted:
            return False
        if self.halted:
            return self.worth == before.worth
        return abs(self.eta_s - before.eta_s) <= _SLIP_S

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


def induct_of(key: Place) -> NodeId:
    return key[0] << 8 | key[1]


def expiry_of(packed: bytes) -> int:
    return int.from_bytes(packed[13:17])


def worth_of(cost_s: float, *, halted: bool) -> int:
    """Higher is better, and any robot that can drive beats any that can't. Never 0: that is no bid."""
    return (0 if halted else _MOBILE) + _DEAREST + 1 - min(_DEAREST, max(0, round(cost_s * _COST_STEPS)))
