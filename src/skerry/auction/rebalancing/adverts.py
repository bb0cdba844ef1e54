"""Adverts are short announcements of what stations expect, and of where robots are going.

A node holds the newest from each source. There are three kinds:

    StationDemand       a station's rate of arrivals, and its surplus: robots at the dock less parcels waiting
    RobotIntent         the dock or charger that a robot is bound for, and when it will be there
    Unusable            a robot found a station silent, or a charger held by a robot that says nothing

Adverts are soft state. No promise covers them, they go only as far as they matter, and a lost one is not
repaired. An intent stays true while its robot drives, so it is sent when it changes and stands until the
robot is due. From then on the station's surplus speaks for the robot, which renews its intent for the station
alone.

Where the fleet is partitioned, robots carry adverts from island to island: a station's demand, and with it
the intents of those who were still on their way. The demand alone would make every island send robots.
"""

import math
import struct
from collections.abc import Mapping, Sequence
from random import Random
from typing import NamedTuple

from skerry.auction.rebalancing.bid_leases import BidLeases
from skerry.auction.rebalancing.chargers import FIRST_CHARGER, chargers_of
from skerry.model.floor import Floor
from skerry.model.node_names import NOBODY, Kind, NodeId

Target = int
"""An induct station's id, a charger's id, or NOBODY."""

RENEW_S = 6.0
"""A station advertises at least this often, and so does a robot that is at its dock."""
CHARGER_RENEW_S = 25.0
SLIP_S = 3.0
"""A robot advertises again if its time of arrival is out by this, plus a tenth of the time to go."""
UNHEARD_PERIODS = 3
"""A station is *unheard* once it has missed this many of its site-wide adverts."""
USUAL_RATE = 0.05
"""Parcels a second, for a station of which nothing is known."""

_HEAD = struct.Struct(">HI")  # the source, and the stamp in tenths of a second of logical time
_INTENT = struct.Struct(">HIHhBe")
_DEMAND = struct.Struct(">HIBbBbb")
_UNUSABLE = struct.Struct(">HI?")
_TENTHS = 10
_ETA_STEPS = 4
_HALTED, _RECHARGING, _QUEUEING, _BID = 1, 2, 4, 8
_MOST_BIDS = 31
_LEAST_RATE = 0.001
_RATE_STEP = 1.03
_LOG_STEPS = 24

_RENEWED_WITHIN_S = RENEW_S + 2.5
_INTENT_LASTS_S = 60.0
_CHARGER_INTENT_LASTS_S = 1.4 * CHARGER_RENEW_S
_SILENT_DOCK_LASTS_S = 60.0
_TAKEN_CHARGER_LASTS_S = 600.0
_SITE_WIDE_S = 20.0
_SITE_WIDE_ADVERTS_A_SECOND = 2.0
_PARTITION_STATIONS = 12
_FIRST_INDUCT = int(Kind.INDUCT)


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

    def pack(self) -> bytes:
        steps = max(-0x7FFF, min(0x7FFF, round((self.arrival_s - self.stamp_s) * _ETA_STEPS)))
        flags = _HALTED * self.halted | _RECHARGING * self.recharging | _QUEUEING * self.queueing
        flags |= _BID * min(_MOST_BIDS, self.bids)
        return _INTENT.pack(
            self.robot, round(self.stamp_s * _TENTHS), self.target, steps, flags, self.speed_m_s
        )

    def remaining_s(self, logical_now_s: float) -> float:
        """Negative once the robot should be there."""
        return self.arrival_s - (self.stamp_s if self.halted else logical_now_s)


class StationDemand(NamedTuple):
    induct: NodeId
    stamp_s: float
    rate: float  # parcels a second
    surplus: int
    waited_s: float = 0.0  # by the oldest parcel
    scarcity: float = 0.0  # a slow average of the logarithm of one more robot's value
    log_weight: float = 0.0  # of its values: it follows from how that compares with other stations'

    def pack(self) -> bytes:
        rate = min(255, round(math.log(max(1.0, self.rate / _LEAST_RATE), _RATE_STEP)))
        surplus, waited_s = max(-127, min(127, self.surplus)), max(0, min(255, round(self.waited_s)))
        logs = (max(-127, min(127, round(log * _LOG_STEPS))) for log in (self.scarcity, self.log_weight))
        return _DEMAND.pack(self.induct, round(self.stamp_s * _TENTHS), rate, surplus, waited_s, *logs)


class Unusable(NamedTuple):
    """A robot says this in the name of a station or a charger. A station's own next advert overrules it."""

    target: Target
    stamp_s: float
    withdrawn: bool = False  # by the robot on the charger

    def pack(self) -> bytes:
        return _UNUSABLE.pack(self.target, round(self.stamp_s * _TENTHS), self.withdrawn)


class Adverts:
    def __init__(self, floor: Floor, random: Random) -> None:
        self.current: set[bytes] = set()
        self.demands: dict[NodeId, StationDemand] = {}
        """They never expire, since an old rate is better than none."""
        self.intents: dict[NodeId, RobotIntent] = {}
        self.unusable: dict[Target, float] = {}
        """Each with the time at which that was found."""
        self.site_wide_s = max(_SITE_WIDE_S, len(floor.induct_ids) / _SITE_WIDE_ADVERTS_A_SECOND)
        """One of a station's adverts in each period of this length goes to the whole site."""
        self.listening_since_s = 0.0
        """A robot takes no station for unheard because of a silence before this time."""
        self.leases = BidLeases()
        self._inducts = floor.induct_ids
        self._random = random
        self._chargers = chargers_of(floor)
        self._station_of = self._chargers.station_of
        self._packed: dict[int, bytes] = {}
        self._inbound: dict[Target, dict[NodeId, RobotIntent]] = {}
        self._nearest: Sequence[NodeId] = ()
        self._near: frozenset[NodeId] = frozenset()
        self._first_heard_s = 0.0
        self._carrying = 0.0

    def start_listening(self, logical_now_s: float) -> None:
        self.listening_since_s = logical_now_s

    def on_jump(self, jump_s: float, logical_now_s: float) -> None:
        """A long jump would make every station seem long silent, and send the robot to look at each."""
        if jump_s > self.site_wide_s:
            self.start_listening(logical_now_s)

    def inbound(self, target: Target) -> Mapping[NodeId, RobotIntent]:
        """All intents that name a dock or a charger. Some robots may have come and gone since."""
        return self._inbound.get(target, {})

    def line(self, induct: NodeId, logical_now_s: float) -> list[tuple[float, NodeId]]:
        """The robots that are bound for a dock or known to be at it, in order, each after its time to go."""
        renewed_s = logical_now_s - 2 * RENEW_S
        return sorted(
            (remaining_s, intent.robot)
            for intent in self.inbound(induct).values()
            if (remaining_s := intent.remaining_s(logical_now_s)) > -SLIP_S or intent.stamp_s > renewed_s
        )

    def target_of(self, robot: NodeId) -> Target:
        intent = self.intents.get(robot)
        return intent.target if intent else NOBODY

    def heard_s(self, induct: NodeId) -> float:
        """When there was last any word of a station; 0 if never."""
        demand = self.demands.get(induct)
        return max(demand.stamp_s if demand else 0.0, self.unusable.get(induct, 0.0))

    def is_out_of_touch(self, induct: NodeId, since_s: float) -> bool:
        """Whether a station that is near enough for all its adverts to come here has not been heard."""
        return induct in self._near and self.heard_s(induct) < since_s

    def unheard_since(self, since_s: float) -> list[NodeId]:
        heard = {demand.induct for demand in self.demands.values() if demand.stamp_s > since_s}
        return [induct for induct in self._inducts if induct not in heard and self.heard_s(induct) <= since_s]

    def recent_intents(self, logical_now_s: float) -> list[RobotIntent]:
        since_s = logical_now_s - _RENEWED_WITHIN_S
        return [intent for intent in self.intents.values() if intent.stamp_s > since_s]

    def own(self, node: NodeId) -> bytes | None:
        return self._packed.get(node)

    def next_stamp_s(self, source: int, logical_now_s: float) -> float:
        """A stamp for now, but later than that of the advert that is held."""
        held = self._packed.get(source)
        return max(int(logical_now_s * _TENTHS), _HEAD.unpack_from(held)[1] + 1 if held else 0) / _TENTHS

    def move_near(self, inducts: Sequence[NodeId], logical_now_s: float) -> None:
        """Sets the stations about which this node passes adverts on, nearest first."""
        self._nearest, self._near = inducts, frozenset(inducts)
        nearest = inducts[:_PARTITION_STATIONS]
        unheard = sum(self.heard_s(induct) < logical_now_s - _RENEWED_WITHIN_S for induct in nearest)
        self._carrying = 2 * unheard / max(1, len(nearest))

    def merge(self, packed: bytes, logical_now_s: float) -> bool:
        """Takes any bytes. Says whether they are news that this node should pass on."""
        source = int.from_bytes(packed[:2])
        self._first_heard_s = self._first_heard_s or logical_now_s
        if source == NOBODY:
            self.leases.hear(packed, 0, len(packed), logical_now_s)
            return False
        if packed <= self._packed.get(source, b""):
            return False
        size = len(packed)
        if source < _FIRST_INDUCT:
            return size == _INTENT.size and self._merge_intent(packed, logical_now_s)
        if source not in self._station_of:
            return False
        if size == _DEMAND.size and source < FIRST_CHARGER:
            return self._merge_demand(packed, logical_now_s)
        return size == _UNUSABLE.size and self._merge_unusable(packed, logical_now_s)

    def refresher(self, logical_now_s: float) -> Sequence[bytes]:
        """All that is known of one station, most often a near one, if stations are out of radio reach."""
        if self._random.random() >= self._carrying:
            return ()
        induct = self._nearest[int(len(self._nearest) * self._random.random() ** 2)]
        counted_s = self.heard_s(induct)
        sources = [induct, *(i.robot for i in self.inbound(induct).values() if i.arrival_s > counted_s)]
        for charger in self._chargers.beside.get(induct, ()):
            sources += [charger, *self.inbound(charger)]
        return [self._packed[source] for source in sources if source in self._packed]

    def lease_block(self, logical_now_s: float, quiet: bool) -> bytes:
        return self.leases.block(logical_now_s, quiet)

    def expire(self, logical_now_s: float) -> None:
        oldest_s = logical_now_s - _CHARGER_INTENT_LASTS_S
        for intent in [intent for intent in self.intents.values() if intent.arrival_s < oldest_s]:
            if _intent_ends_s(intent) < logical_now_s:
                self._inbound[intent.target].pop(intent.robot)
                del self.intents[intent.robot]
                self.current.remove(self._packed.pop(intent.robot))
        for target, found_s in list(self.unusable.items()):
            if _unusable_ends_s(target, found_s) < logical_now_s:
                del self.unusable[target]
                self.current.remove(self._packed.pop(target))

    def forget(self, logical_now_s: float) -> None:
        """Keeps only when each station was last heard, so that no robot gives up a claim over this. A node
        that finds its own advert gone makes a new one."""
        for table in (self.current, self.intents, self.unusable, self._packed, self._inbound):
            table.clear()
        self.leases = BidLeases()
        for induct, demand in self.demands.items():
            heard_s = min(demand.stamp_s, logical_now_s - 1 / _TENTHS)  # a stamp may be a little ahead
            self.demands[induct] = StationDemand(induct, heard_s, USUAL_RATE, 0)

    def _hold(self, source: int, packed: bytes) -> None:
        self.current.discard(self._packed.get(source, b""))
        self.current.add(packed)
        self._packed[source] = packed

    def _merge_intent(self, packed: bytes, logical_now_s: float) -> bool:
        robot, stamp, target, steps, flags, speed_m_s = _INTENT.unpack(packed)
        stamp_s, station_of = stamp / _TENTHS, self._station_of
        if target not in station_of:
            target = NOBODY
        arrival_s = stamp_s + steps / _ETA_STEPS
        halted, recharging, queueing = flags & _HALTED > 0, flags & _RECHARGING > 0, flags & _QUEUEING > 0
        bids = flags // _BID if 0 < speed_m_s < math.inf else 0
        intent = RobotIntent(robot, stamp_s, target, arrival_s, halted, recharging, queueing, bids, speed_m_s)
        if not stamp_s - 1 < logical_now_s <= _intent_ends_s(intent):
            return False
        self._hold(robot, packed)
        before = self.intents.get(robot)
        self.intents[robot] = intent
        if before is not None:
            del self._inbound[before.target][robot]
        self._inbound.setdefault(target, {})[robot] = intent
        is_charger = FIRST_CHARGER <= target < NOBODY
        if (
            before
            and before.target == target
            and (before.halted, before.bids) == (halted, bids)
            and (intent.halted or not is_charger)
        ):
            slip_s = intent.remaining_s(logical_now_s) - before.remaining_s(logical_now_s)
            if abs(slip_s) < SLIP_S:
                return False  # a renewal, which only the station needs
        if self._matters(intent, logical_now_s) or (before and self._matters(before, logical_now_s)):
            return True
        # Everyone wonders about a station that isn't heard, so everyone is told who has gone to look.
        # Silence counts only from when this node began to listen, or a new fleet would flood every intent.
        heard_s = max(self.heard_s(target), self._first_heard_s)
        return target < FIRST_CHARGER and heard_s < logical_now_s - UNHEARD_PERIODS * self.site_wide_s

    def _matters(self, intent: RobotIntent, logical_now_s: float) -> bool:
        """Whether an intent is about a near station, and says more than that station's surplus does."""
        if self._station_of.get(intent.target) not in self._near:
            return False
        return intent.target >= FIRST_CHARGER or intent.remaining_s(logical_now_s) > 0

    def _merge_demand(self, packed: bytes, logical_now_s: float) -> bool:
        induct, stamp, rate, surplus, waited_s, scarcity, log_weight = _DEMAND.unpack(packed)
        stamp_s, heard_s = stamp / _TENTHS, self.heard_s(induct)
        if stamp_s > logical_now_s + 1 or stamp_s <= heard_s > 0:
            return False
        self._hold(induct, packed)
        self.demands[induct] = StationDemand(
            induct,
            stamp_s,
            _LEAST_RATE * _RATE_STEP**rate,
            surplus,
            waited_s,
            scarcity / _LOG_STEPS,
            log_weight / _LOG_STEPS,
        )
        revived = self.unusable.pop(induct, None) is not None
        # Each station's periods begin at another time, so that they don't all go site-wide at once.
        period_s, phase = self.site_wide_s, induct * 0.618
        site_wide = int(heard_s / period_s + phase) != int(stamp_s / period_s + phase)
        return induct in self._near or site_wide or revived

    def _merge_unusable(self, packed: bytes, logical_now_s: float) -> bool:
        target, stamp, withdrawn = _UNUSABLE.unpack(packed)
        if not stamp / _TENTHS - 1 < logical_now_s <= _unusable_ends_s(target, stamp / _TENTHS):
            return False
        self._hold(target, packed)
        if withdrawn:
            self.unusable.pop(target, None)
        else:
            self.unusable[target] = stamp / _TENTHS
        # Any robot may bid for a station's parcels, but only near ones go to a charger.
        return target < FIRST_CHARGER or self._station_of[target] in self._near


def _intent_ends_s(intent: RobotIntent) -> float:
    lasts_s = _CHARGER_INTENT_LASTS_S if FIRST_CHARGER <= intent.target < NOBODY else _INTENT_LASTS_S
    return max(intent.stamp_s, intent.arrival_s) + lasts_s


def _unusable_ends_s(target: Target, found_s: float) -> float:
    return found_s + (_SILENT_DOCK_LASTS_S if target < FIRST_CHARGER else _TAKEN_CHARGER_LASTS_S)
