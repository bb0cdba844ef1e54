"""Notices: what stations expect, and where robots are heading. Twelve bytes each, one per node.

A station's notice gives its rate of arrivals and its stock of robots. A robot's names the station that it is
bound for and when it will be there; those bound for one station are its *line*. Notices are not tasks, so no
promise covers them: they ride on beacons, go only as far as they matter, and are never repaired. A robot's
fades unless it is renewed.

Where the hall is in pieces, robots carry them from piece to piece: a station's count, and with it the robots
that were still on their way then. The count alone would make every piece answer the same call.
"""

import math
import struct
from collections.abc import Sequence
from random import Random
from typing import NamedTuple

from skerry.auction.consensus.claim import TENTHS, Claim, bid_key_of
from skerry.auction.consensus.leases import first_lease
from skerry.hub.names import NOBODY, Kind, NodeId

_LAYOUT = struct.Struct(">HIHHh")
NOTICE_BYTES = _LAYOUT.size

RENEW_S = 6.5
_ROLL_CALL_S = 20.0
"""One of a station's notices in each period of this length goes to the whole hall."""
UNHEARD_S = 60.0
_FADE_S = 20.0
_SILENCE_FADE_S = 60.0
_CROSSING_S = 2.5
_MOSTLY_WHOLE = 0.9
_CARRYING_SHARE = 0.5
_ETA_STEPS = 4
_RATE_STEPS = 4000
_SILENT = -1
_LARGEST = 0x7FFF


class Notice(NamedTuple):
    node: NodeId
    stamp: int
    induct: NodeId  # the station that it is about, or NOBODY
    former: int  # the line that a robot has just left, or `induct` if it stands still; a station's stock
    figure: int  # a robot's time to the dock, from the stamp; a station's rate

    def pack(self) -> bytes:
        return _LAYOUT.pack(*self)

    @property
    def halted(self) -> bool:
        return self.former == self.induct

    def as_claim(self, parcel: Claim) -> Claim:
        """A robot's notice is a bid for its station's next parcel, with a lease from when it was made."""
        worth = bid_key_of(self.figure / _ETA_STEPS, self.stamp / TENTHS, halted=self.halted)
        return parcel.claimed(self.node, worth, first_lease(self.stamp / TENTHS, halted=False))


def bound_for(robot: NodeId, stamp: int, induct: NodeId, former: NodeId, eta_s: float) -> Notice:
    steps = round((eta_s - stamp / TENTHS) * _ETA_STEPS)
    return Notice(robot, stamp, induct, former, max(-_LARGEST, min(_LARGEST, steps)))


def expecting(induct: NodeId, stamp: int, rate: float, stock: int) -> Notice:
    return Notice(induct, stamp, induct, _LARGEST + stock, min(_LARGEST, round(rate * _RATE_STEPS)))


def found_silent(induct: NodeId, stamp: int) -> Notice:
    """A robot says this in the station's name; the station's own next notice overrules it."""
    return Notice(induct, stamp, induct, NOBODY, _SILENT)


class Notices:
    def __init__(self, random: Random) -> None:
        self._random = random
        self.packed: dict[NodeId, bytes] = {}
        self.current: set[bytes] = set()
        self.rates: dict[NodeId, float] = {}
        """Parcels a second. Kept when the notice fades: an old rate is better than none."""
        self.stocks: dict[NodeId, int] = {}
        """Robots at the dock less parcels waiting, by each station's own last count."""
        self.heard_s: dict[NodeId, float] = {}
        """When there was last any word of each station."""
        self.listening_since_s = 0.0
        self.silent: set[NodeId] = set()
        self._near: set[NodeId] = set()
        """The stations whose notices this node passes on."""
        self._carried: Sequence[NodeId] = ()
        """The same, nearest first, while the hall is in pieces; else none."""
        self.bound: dict[NodeId, NodeId] = {}
        """The station in whose line each robot is."""
        self._lines: dict[NodeId, dict[NodeId, tuple[float, bool]]] = {}

    def line(self, induct: NodeId, beat_s: float) -> list[tuple[float, NodeId]]:
        """The robots bound for a station, each after its time to the dock; negative if it is there."""
        line = self._lines.get(induct, {})
        return sorted([(time_s - beat_s * driving, robot) for robot, (time_s, driving) in line.items()])

    def at_dock(self, induct: NodeId, beat_s: float) -> int:
        """How many robots of a station's line should be there by now."""
        return sum(time_s <= 0 for time_s, _ in self.line(induct, beat_s))

    def age_s(self, induct: NodeId, beat_s: float) -> float:
        """How old the last word of a station is."""
        return max(0.0, beat_s - self.heard_s.get(induct, self.listening_since_s))

    def of(self, node: NodeId) -> Notice:
        return Notice(*_LAYOUT.unpack(self.packed[node]))

    def of_robots(self, beat_s: float) -> list[Notice]:
        """The notices of robots in a line, less those that should have been renewed by now."""
        since_s = beat_s - RENEW_S - _CROSSING_S
        return [notice for notice in map(self.of, self.bound) if notice.stamp / TENTHS > since_s]

    def move_near(self, inducts: Sequence[NodeId], beat_s: float) -> None:
        """`inducts` are in order of distance."""
        self._near = set(inducts)
        since_s = beat_s - RENEW_S - _CROSSING_S
        heard = sum(self.heard_s.get(induct, 0.0) > since_s for induct in inducts)
        self._carried = inducts if heard < _MOSTLY_WHOLE * len(inducts) else ()

    def merge(self, packed: bytes, beat_s: float) -> bool:
        """Says whether the notice is news that this node should pass on."""
        if len(packed) != NOTICE_BYTES:
            return False
        node, stamp, induct, former, figure = _LAYOUT.unpack(packed)
        held = self.packed.get(node, b"")
        stamp_s = stamp / TENTHS
        lasts_s = _FADE_S if node < Kind.INDUCT else _SILENCE_FADE_S if figure == _SILENT else math.inf
        if packed <= held or not -1 < beat_s - stamp_s < lasts_s:
            return False
        self.current.discard(held)
        self.current.add(packed)
        self.packed[node] = packed
        near = self._near
        if node < Kind.INDUCT:
            left = self._leave(node)
            if induct == NOBODY:
                return former in near or left in near
            self.bound[node] = induct
            driving = former != induct
            self._lines.setdefault(induct, {})[node] = stamp_s * driving + figure / _ETA_STEPS, driving
            # Everyone wonders about a station that isn't heard, so everyone is told who has gone to look.
            unheard = self.heard_s.get(induct, 0.0) < beat_s - UNHEARD_S
            return induct in near or former in near or left in near or unheard
        roll_call = self.heard_s.get(node, 0.0) // _ROLL_CALL_S != stamp_s // _ROLL_CALL_S
        self.heard_s[node] = max(stamp_s, self.heard_s.get(node, 0.0))
        if figure == _SILENT:
            self.silent.add(node)
            return True
        self.rates[node] = max(0, figure) / _RATE_STEPS
        self.stocks[node] = former - _LARGEST
        revived = node in self.silent
        self.silent.discard(node)
        return node in near or roll_call or revived

    def own(self, node: NodeId) -> bytes | None:
        return self.packed.get(node)

    def refresher(self, beat_s: float) -> list[bytes]:
        """Old notices to add to a frame: all that prices the call of one station, most often a near one."""
        if not self._carried or self._random.random() > _CARRYING_SHARE:
            return []
        induct = self._carried[int(len(self._carried) * self._random.random() ** 2)]
        heard_s = self.heard_s.get(induct, 0.0)
        line = self._lines.get(induct, {})
        nodes = [induct, *(robot for robot, (eta_s, _) in line.items() if eta_s > heard_s)]
        return [self.packed[node] for node in nodes if node in self.packed]

    def next_stamp(self, node: NodeId, beat_s: float) -> int:
        held = self.packed.get(node)
        return max(int(beat_s * TENTHS), int.from_bytes(held[2:6]) + 1 if held else 0)

    def expire(self, beat_s: float) -> None:
        oldest = int((beat_s - _FADE_S) * TENTHS).to_bytes(4)
        oldest_silence = int((beat_s - _SILENCE_FADE_S) * TENTHS).to_bytes(4)
        for node, packed in [item for item in self.packed.items() if item[1][2:6] < oldest]:
            if node < Kind.INDUCT or (node in self.silent and packed[2:6] < oldest_silence):
                del self.packed[node]
                self.current.remove(packed)
                self.silent.discard(node)
                self._leave(node)

    def _leave(self, robot: NodeId) -> NodeId:
        induct = self.bound.pop(robot, NOBODY)
        if induct != NOBODY:
            del self._lines[induct][robot]
        return induct
