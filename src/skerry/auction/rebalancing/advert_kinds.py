"""Adverts are short announcements of what stations expect, and of where robots are going.

A node holds the newest from each source. There are four kinds:

    StationDemand       a station's rate of arrivals, and its surplus: robots at the dock less parcels waiting
    RobotIntent         the dock or charger that a robot is bound for, and when it will be there
    Advice              the robots that a station would send to other docks
    Unusable            a robot found a station silent, a chute blocked, or a charger held by a dead robot

Adverts are soft state. No promise covers them, they go only as far as they matter, and nobody asks for a lost
one. An intent stays true while its robot drives, so it is sent when it changes and stands until the
robot is due. From then on the station's surplus speaks for the robot, which renews its intent for the station
alone.

Where the fleet is partitioned, robots carry adverts from island to island: a station's demand, and with it
the intents of those who were still on their way. The demand alone would make every island send robots.
"""

import math
import struct
from typing import NamedTuple

from skerry.model.node_names import NOBODY, NodeId

Target = int
"""An induct station's id, a charger's id, or NOBODY."""

RENEW_S = 6.0
"""A station advertises at least this often, and so does a robot that is at its dock."""
RENEWED_WITHIN_S = RENEW_S + 2.5
CHARGER_RENEW_S = 25.0
SLIP_S = 3.0
"""A robot advertises again if its time of arrival is out by this, plus a tenth of the time to go."""
UNHEARD_PERIODS = 3
"""A station is *unheard* once it has missed this many of its site-wide adverts."""
ADVICE_LASTS_S = 3.0
USUAL_RATE = 0.05
"""Parcels a second, for a station of which nothing is known."""

HEAD = struct.Struct(">HI")  # the source, and the stamp in tenths of a second of logical time
INTENT = struct.Struct(">HIHhBeBBI")
DEMAND = struct.Struct(">HIBbBBbbBHBBBBB")
_SPECIAL_AT, _NO_SPECIAL_BYTES = -5, bytes(5)  # a demand's last bytes
UNUSABLE = struct.Struct(">HI?")
MOVE = struct.Struct(">HH")  # a robot and a station; advice is a head and some of these
MOST_MOVES = 8
TENTHS = 10
ETA_STEPS = 4
HALTED, RECHARGING, _QUEUEING, BID = 1, 2, 4, 8
_MOST_BIDS = 31
_LEAST_RATE = 0.001
_RATE_STEP = 1.03
_LOG_STEPS = 24
_STOCK_STEPS = 4
_SHARE_STEPS = 255


class RobotIntent(NamedTuple):
    robot: NodeId
    stamp_s: float
    target: Target
    arrival_s: float  # in logical time; a halted robot gives the time that it would arrive if it set off now
    halted: bool = False
    recharging: bool = False  # it is on its way to a charger, or on one, and can't be called away
    queueing: bool = False  # it has reached its charger, and found another robot on it
    bids: int = 0  # it bids ahead until it holds so many of this station's parcels
    speed_m_s: float = 1.0  # which prices all of those but the first
    charge: float = 1.0  # once its deck is empty
    place: int = 0  # of a solid robot: 1 in a berth, 2 at the head of the line, and so on
    cell: int = 0  # from which it will drive there

    def pack(self) -> bytes:
        steps = max(-0x7FFF, min(0x7FFF, round((self.arrival_s - self.stamp_s) * ETA_STEPS)))
        flags = HALTED * self.halted | RECHARGING * self.recharging | _QUEUEING * self.queueing
        flags |= BID * min(_MOST_BIDS, self.bids)
        stamp, charge = round(self.stamp_s * TENTHS), _byte(self.charge * _SHARE_STEPS)
        return INTENT.pack(
            self.robot, stamp, self.target, steps, flags, self.speed_m_s, charge, _byte(self.place), self.cell
        )

    @staticmethod
    def unpack(packed: bytes) -> "RobotIntent":
        robot, stamp, target, steps, flags, speed_m_s, charge, place, cell = INTENT.unpack(packed)
        stamp_s, bids = stamp / TENTHS, flags // BID if 0 < speed_m_s < math.inf else 0
        state = flags & HALTED > 0, flags & RECHARGING > 0, flags & _QUEUEING > 0
        fields = robot, stamp_s, target, stamp_s + steps / ETA_STEPS, *state, bids, speed_m_s
        return tuple.__new__(RobotIntent, (*fields, charge / _SHARE_STEPS, place, cell))

    def remaining_s(self, logical_now_s: float) -> float:
        """Negative once the robot should be there."""
        return self.arrival_s - (self.stamp_s if self.halted else logical_now_s)


def charges_in(intents: list[bytes]) -> list[tuple[NodeId, float, float]]:
    """Each one's robot, stamp and charge. A station reads those of a thousand robots at a time."""
    fields = INTENT.iter_unpack(b"".join(intents))
    return [(one[0], one[1] / TENTHS, one[6] / _SHARE_STEPS) for one in fields]


class Special(NamedTuple):
    """A station's parcels that have one set of requirements (`special_demand`)."""

    requires: int = 0  # as a mask
    share: float = 0.0  # of its arrivals
    waiting: int = 0
    waited_s: float = 0.0  # by the oldest
    docked: int = 0  # robots that could take them


_NO_SPECIAL = Special()


class StationDemand(NamedTuple):
    induct: NodeId
    stamp_s: float
    rate: float  # parcels a second
    surplus: int
    waited_s: float = 0.0  # by the oldest parcel
    docked: int = 0  # robots in its berths or in line for them
    stock: float = 0.0  # the surplus that it expects over the next minute or so
    log_weight: float = 0.0  # of its values: it follows from the stocks of the stations round it
    log_price: float = 0.0  # of charging (`charge_price`)
    special: Special = _NO_SPECIAL
    stopped: NodeId = NOBODY  # a robot that was about to arrive, and has fallen silent

    @property
    def is_blocked(self) -> bool:
        """A belt that loads nobody (`blockage`) expects to use no robot, and no other rate is so low."""
        return self.rate <= _LEAST_RATE

    def pack(self) -> bytes:
        special = self.special
        return DEMAND.pack(
            self.induct,
            round(self.stamp_s * TENTHS),
            _byte(math.log(max(1.0, self.rate / _LEAST_RATE), _RATE_STEP)),
            _signed_byte(self.surplus),
            _byte(self.waited_s),
            _byte(self.docked),
            _signed_byte(self.stock * _STOCK_STEPS),
            _signed_byte(self.log_weight * _LOG_STEPS),
            _byte(self.log_price * _LOG_STEPS),
            self.stopped,
            special.requires,
            int(
                special.share * _SHARE_STEPS
            ),  # rounded down, or stations would hold each other's up for ever
            _byte(special.waiting),
            _byte(special.waited_s),
            _byte(special.docked),
        )

    @staticmethod
    def unpack(packed: bytes) -> "StationDemand":
        induct, stamp, rate, surplus, waited_s, docked, stock, weight, price, *rest = DEMAND.unpack(packed)
        special = _NO_SPECIAL
        if packed[_SPECIAL_AT:] != _NO_SPECIAL_BYTES:
            special = Special(rest[1], rest[2] / _SHARE_STEPS, *rest[3:])
        counts = induct, stamp / TENTHS, _LEAST_RATE * _RATE_STEP**rate, surplus, waited_s, docked
        weights = stock / _STOCK_STEPS, weight / _LOG_STEPS, price / _LOG_STEPS, special, rest[0]
        return tuple.__new__(StationDemand, counts + weights)


class Advice(NamedTuple):
    source: Target  # the id of standing by the station, since its own is taken by its demand
    stamp_s: float
    goals: dict[NodeId, NodeId]  # by robot; NOBODY tells a drained robot to stay parked

    def pack(self) -> bytes:
        moves = (MOVE.pack(robot, induct) for robot, induct in self.goals.items())
        return HEAD.pack(self.source, round(self.stamp_s * TENTHS)) + b"".join(moves)

    @staticmethod
    def unpack(packed: bytes) -> "Advice":
        source, stamp = HEAD.unpack_from(packed)
        return Advice(source, stamp / TENTHS, dict(MOVE.iter_unpack(packed[HEAD.size :])))


class Unusable(NamedTuple):
    """A robot says this in the name of a station or a charger. A station's own next advert overrules it."""

    target: Target
    stamp_s: float
    withdrawn: bool = False  # by the robot on the charger; of a chute: it is not blocked, but crowded

    def pack(self) -> bytes:
        return UNUSABLE.pack(self.target, round(self.stamp_s * TENTHS), self.withdrawn)


def _byte(value: float) -> int:
    return max(0, min(255, round(value)))


def _signed_byte(value: float) -> int:
    return max(-127, min(127, round(value)))
