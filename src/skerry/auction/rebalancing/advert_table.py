# cython: infer_types=True
"""Which adverts a node believes, for how long, and which it passes on.

A node hears dozens of new adverts a second, so all this reads them where they lie in the frame.
"""

from array import array
from collections.abc import Sequence
from math import inf
from random import Random

from skerry.auction.gossip.advert_store import AdvertStore
from skerry.auction.rebalancing.advert_kinds import (
    ADVICE_LASTS_S,
    BID,
    CHARGER_RENEW_S,
    DEMAND,
    ETA_STEPS,
    HALTED,
    HEAD,
    INTENT,
    MOST_MOVES,
    MOVE,
    RECHARGING,
    RENEWED_WITHIN_S,
    SLIP_S,
    TENTHS,
    UNHEARD_PERIODS,
    UNUSABLE,
    Target,
)
from skerry.auction.rebalancing.bid_leases import BidLeases
from skerry.auction.rebalancing.chargers import FIRST_CHARGER, chargers_of
from skerry.floors.floor import Floor
from skerry.model.flat import Dice, FlatTable, cells_for, filled, number_at
from skerry.model.node_names import NOBODY, Kind, NodeId
from skerry.model.strategy import ChuteNews

_INTENT_LASTS_S = 60.0
_CHARGER_INTENT_LASTS_S = 1.4 * CHARGER_RENEW_S
_SILENT_DOCK_LASTS_S = 60.0
_TAKEN_CHARGER_LASTS_S = 600.0
_BLOCKED_CHUTE_LASTS_S = 20.0
_SITE_WIDE_S = 20.0
_SITE_WIDE_ADVERTS_A_SECOND = 2.0
_PARTITION_STATIONS = 12
_FIRST_INDUCT, _FIRST_EJECT = int(Kind.INDUCT), int(Kind.EJECT)

_INTENT_BYTES, _DEMAND_BYTES, _UNUSABLE_BYTES = INTENT.size, DEMAND.size, UNUSABLE.size
_HEAD_BYTES, _MOVE_BYTES, _MOST_ADVICE_BYTES = HEAD.size, MOVE.size, HEAD.size + MOST_MOVES * MOVE.size
_STAMP_AT, _TARGET_AT, _STEPS_AT, _FLAGS_AT, _PLACE_AT, _WITHDRAWN_AT = 2, 6, 8, 10, 14, 6

# An intent's row. `_NEXT` is the row of the next intent in a chain of those for a few targets.
_TARGET, _STAMP_S, _ARRIVAL_S, _FLAGS, _NEXT = range(1, 6)
_CHAINS = 251


class Arrival:
    """The part of a `RobotIntent` that a robot reads when it weighs a place. It costs far less to make."""

    def __init__(self, robot: NodeId, stamp_s: float, arrival_s: float, flags: int, place: int) -> None:
        self.robot, self.stamp_s, self.arrival_s = robot, stamp_s, arrival_s
        self.halted, self.recharging = flags & HALTED > 0, flags & RECHARGING > 0
        self.bids, self.place = flags // BID, place

    def remaining_s(self, logical_now_s: float) -> float:
        return self.arrival_s - (self.stamp_s if self.halted else logical_now_s)


class AdvertTable(AdvertStore):
    """A station's *number* is the N of its name, and -1 stands for none."""

    def __init__(self, floor: Floor, random: Random) -> None:
        super().__init__(_NEXT + 1, max(_INTENT_BYTES, _DEMAND_BYTES, _MOST_ADVICE_BYTES))
        self.advice: tuple[NodeId, float] = NOBODY, 0.0
        """The station to which this robot was last advised to go, and when."""
        self.robot = NOBODY
        self.told_to_rest_s = -inf
        """When a station last said that `robot`, which holds this table, is still drained."""
        self.reserve_of = NOBODY
        self.is_called = False
        """The robot is to decide anew: it has been advised, or the station whose reserve it is has spoken."""
        self.unusable: dict[Target, float] = {}
        """Each with the time at which that was found."""
        self.site_wide_s = max(_SITE_WIDE_S, len(floor.induct_ids) / _SITE_WIDE_ADVERTS_A_SECOND)
        """One of a station's adverts in each period of this length goes to the whole site."""
        self.leases = BidLeases()
        self._inducts = floor.induct_ids
        self._dice = Dice(random)
        self._chargers = chargers = chargers_of(floor)
        self._stations, self._chutes = len(floor.inducts), len(floor.ejects)
        targets = [*range(_FIRST_INDUCT, _FIRST_INDUCT + self._stations), *chargers.cells]
        self._first_standby = chargers.first_standby
        stations = [chargers.station_of.get(target, _FIRST_INDUCT - 1) for target in targets]
        self._numbers = array("h", [station - _FIRST_INDUCT for station in stations])
        """For each dock and each charger, its station's number."""
        self._demanded_s = array("d", [0.0]) * self._stations
        self._is_near = bytearray(self._stations)
        self._nearest: Sequence[NodeId] = ()
        self._new_demands = FlatTable(1 + cells_for(_DEMAND_BYTES))
        self._chains, self._are_chains_whole = filled(_CHAINS, 0), False
        self._first_heard_s = 0.0
        self._carrying = 0.0

    def take_demands(self) -> list[bytes]:
        """The newest of each station that has advertised since the last call."""
        demands = []
        while row := self._new_demands.after(0):
            demands.append(self._new_demands.string(row + 1))
            self._new_demands.remove(row)
        return demands

    def intent_of(self, robot: NodeId) -> bytes | None:
        return self.own(robot) if robot < _FIRST_INDUCT else None

    def target_of(self, robot: NodeId) -> Target:
        row = self.held.find(robot) if robot < _FIRST_INDUCT else 0
        return self.held.ints[row + _TARGET] if row else NOBODY

    def bound_for(self, target: Target, arriving_after_s: float = -1e9) -> list[bytes]:
        held, intents, row = self.held, [], self._chain_of(target)
        while row:
            if held.ints[row + _TARGET] == target and held.floats[row + _ARRIVAL_S] > arriving_after_s:
                intents.append(self.packed(row))
            row = held.ints[row + _NEXT]
        return intents

    def arrivals(self, target: Target) -> list[Arrival]:
        held, arrivals, row = self.held, [], self._chain_of(target)
        while row:
            if held.ints[row + _TARGET] == target:
                stamp_s, arrival_s = held.floats[row + _STAMP_S], held.floats[row + _ARRIVAL_S]
                flags, place = held.ints[row + _FLAGS], self.packed(row)[_PLACE_AT]
                arrivals.append(Arrival(held.ints[row], stamp_s, arrival_s, flags, place))
            row = held.ints[row + _NEXT]
        return arrivals

    def intents_since(self, since_s: float) -> list[bytes]:
        held, intents, row = self.held, [], 0
        while row := held.after(row):
            if held.ints[row] < _FIRST_INDUCT and held.floats[row + _STAMP_S] > since_s:
                intents.append(self.packed(row))
        return intents

    def heard_s(self, induct: NodeId) -> float:
        """When there was last any word of a station; 0 if never."""
        heard_s = 0.0
        if 0 <= induct - _FIRST_INDUCT < self._stations:
            heard_s = self._demanded_s[induct - _FIRST_INDUCT]
        if self.unusable:
            heard_s = max(heard_s, float(self.unusable.get(induct, 0.0)))
        return heard_s

    def is_out_of_touch(self, induct: NodeId, since_s: float) -> bool:
        """Whether a station that is near enough for all its adverts to come here has not been heard."""
        return self._is_about_near_station(induct) and self.heard_s(induct) < since_s

    def news_of(self, chute: NodeId, logical_now_s: float) -> ChuteNews | None:
        """What a robot has lately found there."""
        packed = self.own(chute)
        if packed is None or logical_now_s >= _stamp_s(packed, 0) + _BLOCKED_CHUTE_LASTS_S:
            return None
        return ChuteNews.CROWDED if packed[_WITHDRAWN_AT] else ChuteNews.BLOCKED

    def unheard_since(self, since_s: float) -> list[NodeId]:
        return [induct for induct in self._inducts if self.heard_s(induct) <= since_s]

    def move_near(self, inducts: Sequence[NodeId], logical_now_s: float) -> None:
        """Sets the stations about which this node passes adverts on, nearest first."""
        self._nearest, self._is_near, unheard = inducts, bytearray(self._stations), 0
        for induct in inducts:
            self._is_near[induct - _FIRST_INDUCT] = True
        for induct in (nearest := inducts[:_PARTITION_STATIONS]):
            unheard += self.heard_s(induct) < logical_now_s - RENEWED_WITHIN_S
        self._carrying = 2 * unheard / max(1, len(nearest))

    def refresher(self, logical_now_s: float) -> list[bytes]:
        """All that is known of one station, most often a near one, if stations are out of radio reach."""
        if self._dice.roll() >= self._carrying:
            return []
        induct = self._nearest[int(len(self._nearest) * self._dice.roll() ** 2)]
        adverts = [self.own(induct), *self.bound_for(induct, self.heard_s(induct))]
        for charger in self._chargers.beside.get(induct, ()):
            adverts += [self.own(charger), *self.bound_for(charger)]
        return [packed for packed in adverts if packed is not None]

    def lease_block(self, logical_now_s: float, quiet: bool) -> bytes:
        return self.leases.block(logical_now_s, quiet)

    def expire(self, logical_now_s: float) -> None:
        held, row = self.held, 0
        while row := held.after(row):
            if held.ints[row] < _FIRST_INDUCT:
                stamp_s, arrival_s = held.floats[row + _STAMP_S], held.floats[row + _ARRIVAL_S]
                if _intent_ends_s(held.ints[row + _TARGET], stamp_s, arrival_s) < logical_now_s:
                    held.remove(row)
                    self._are_chains_whole = False
        for target, found_s in list(self.unusable.items()):
            if _unusable_ends_s(target, found_s) < logical_now_s:
                del self.unusable[target]
                held.discard(target)

    def forget(self, logical_now_s: float) -> None:
        super().forget(logical_now_s)
        self.unusable.clear()
        self.advice, self.told_to_rest_s = (NOBODY, 0.0), -inf
        self.leases = BidLeases()
        self._are_chains_whole = False
        for number in range(self._stations):
            self._demanded_s[number] = min(self._demanded_s[number], logical_now_s - 1 / TENTHS)

    def weigh(self, data: bytes, at: int, end: int, row: int, logical_now_s: float) -> bool:
        source, size = number_at(data, at, 2), end - at
        self._first_heard_s = self._first_heard_s or logical_now_s
        if source == NOBODY:
            self.leases.hear(data, at, end, logical_now_s)
            return False
        if source < _FIRST_INDUCT:
            return size == _INTENT_BYTES and self._weigh_intent(data, at, row, logical_now_s)
        if 0 <= source - _FIRST_EJECT < self._chutes:
            return size == _UNUSABLE_BYTES and self._weigh_blocked_chute(data, at, logical_now_s)
        if self._number_of(source) < 0:
            return False
        if source >= self._first_standby:
            is_advice = _HEAD_BYTES < size <= _MOST_ADVICE_BYTES and (size - _HEAD_BYTES) % _MOVE_BYTES == 0
            return is_advice and self._weigh_advice(data, at, end, logical_now_s)
        if size == _DEMAND_BYTES and source < FIRST_CHARGER:
            return self._weigh_demand(source, data, at, logical_now_s)
        return size == _UNUSABLE_BYTES and self._weigh_unusable(source, data, at, logical_now_s)

    def _weigh_intent(self, data: bytes, at: int, row: int, logical_now_s: float) -> bool:
        held, stamp_s, flags = self.held, _stamp_s(data, at), data[at + _FLAGS_AT]
        target, steps = number_at(data, at + _TARGET_AT, 2), number_at(data, at + _STEPS_AT, 2)
        arrival_s = stamp_s + (steps - 0x10000 if steps & 0x8000 else steps) / ETA_STEPS
        if self._number_of(target) < 0:
            target = NOBODY
        if not stamp_s - 1 < logical_now_s <= _intent_ends_s(target, stamp_s, arrival_s):
            return False
        did_matter, may_be_renewal, promised_s = False, False, 0.0
        if row:
            did_matter, promised_s = self._matters(row, logical_now_s), self._remaining_s(row, logical_now_s)
            changed = held.ints[row + _FLAGS] ^ flags
            is_same = held.ints[row + _TARGET] == target and not changed & HALTED and changed < BID
            may_be_renewal = is_same and (flags & HALTED > 0 or not FIRST_CHARGER <= target < NOBODY)
        row = self._hold(data, at, _INTENT_BYTES)
        if held.ints[row + _TARGET] != target:
            self._are_chains_whole = False
        held.ints[row + _TARGET], held.ints[row + _FLAGS] = target, flags
        held.floats[row + _STAMP_S], held.floats[row + _ARRIVAL_S] = stamp_s, arrival_s
        if may_be_renewal and abs(self._remaining_s(row, logical_now_s) - promised_s) < SLIP_S:
            return False  # only the station needs it
        if did_matter or self._matters(row, logical_now_s):
            return True
        # Everyone wonders about a station that isn't heard, so everyone is told who has gone to look.
        # Silence counts only from when this node began to listen, or a new fleet would flood every intent.
        since_s = logical_now_s - UNHEARD_PERIODS * self.site_wide_s
        return target < FIRST_CHARGER and max(self.heard_s(target), self._first_heard_s) < since_s

    def _weigh_demand(self, induct: NodeId, data: bytes, at: int, logical_now_s: float) -> bool:
        stamp_s, heard_s = _stamp_s(data, at), self.heard_s(induct)
        if stamp_s > logical_now_s + 1 or stamp_s <= heard_s > 0:
            return False
        self._hold(data, at, _DEMAND_BYTES)
        self._new_demands.put_string(self._new_demands.add(induct) + 1, data, at, at + _DEMAND_BYTES)
        self._demanded_s[induct - _FIRST_INDUCT] = stamp_s
        self.is_called = self.is_called or induct == self.reserve_of
        revived = len(self.unusable) > 0 and self.unusable.pop(induct, None) is not None
        # Each station's periods begin at another time, so that they don't all go site-wide at once.
        period_s, phase = self.site_wide_s, induct * 0.618
        former_period, period = int(heard_s / period_s + phase), int(stamp_s / period_s + phase)
        return self._is_about_near_station(induct) or period != former_period or revived

    def _weigh_advice(self, data: bytes, at: int, end: int, logical_now_s: float) -> bool:
        stamp_s = _stamp_s(data, at)
        if not stamp_s - 1 < logical_now_s < stamp_s + ADVICE_LASTS_S:
            return False
        self._hold(data, at, end - at)
        move_at = at + _HEAD_BYTES
        while move_at < end:
            robot, goal = number_at(data, move_at, 2), number_at(data, move_at + 2, 2)
            if goal == NOBODY and robot == self.robot:
                self.told_to_rest_s = max(self.told_to_rest_s, stamp_s)
            elif robot == self.leases.bidder and stamp_s >= self.advice[1]:
                self.advice = goal, stamp_s
                self.is_called = True
            move_at += _MOVE_BYTES
        return self._is_about_near_station(number_at(data, at, 2))

    def _weigh_blocked_chute(self, data: bytes, at: int, logical_now_s: float) -> bool:
        """It goes only as far as it gets in a few seconds, which is about as far as a parcel is carried."""
        found_s = _stamp_s(data, at)
        if not found_s - 1 < logical_now_s < found_s + ADVICE_LASTS_S:
            return False
        self._hold(data, at, _UNUSABLE_BYTES)
        return True

    def _weigh_unusable(self, target: Target, data: bytes, at: int, logical_now_s: float) -> bool:
        found_s = _stamp_s(data, at)
        if not found_s - 1 < logical_now_s <= _unusable_ends_s(target, found_s):
            return False
        self._hold(data, at, _UNUSABLE_BYTES)
        if data[at + _WITHDRAWN_AT]:
            self.unusable.pop(target, None)
        else:
            self.unusable[target] = found_s
        # Any robot may bid for a station's parcels, but only near ones go to a charger.
        return target < FIRST_CHARGER or self._is_about_near_station(target)

    def _hold(self, data: bytes, at: int, size: int) -> int:
        count = self.held.count
        row = self.hold(data, at, at + size)
        if self.held.count > count:  # the rows may have moved
            self._are_chains_whole = False
        return row

    def _matters(self, row: int, logical_now_s: float) -> bool:
        """Whether an intent is about a near station, and says more than that station's surplus does."""
        target = self.held.ints[row + _TARGET]
        if not self._is_about_near_station(target):
            return False
        return target >= FIRST_CHARGER or self._remaining_s(row, logical_now_s) > 0

    def _remaining_s(self, row: int, logical_now_s: float) -> float:
        held = self.held
        from_s = held.floats[row + _STAMP_S] if held.ints[row + _FLAGS] & HALTED else logical_now_s
        return held.floats[row + _ARRIVAL_S] - from_s

    def _is_about_near_station(self, target: Target) -> bool:
        number = self._number_of(target)
        return number >= 0 and self._is_near[number] > 0

    def _number_of(self, target: Target) -> int:
        if target >= self._first_standby:
            return self._numbers[NOBODY - 1 - target] if target < NOBODY else -1
        if target >= FIRST_CHARGER:
            place = self._stations + target - FIRST_CHARGER
            return self._numbers[place] if place < len(self._numbers) else -1
        return self._numbers[target - _FIRST_INDUCT] if 0 <= target - _FIRST_INDUCT < self._stations else -1

    def _chain_of(self, target: Target) -> int:
        if not self._are_chains_whole:
            self._link_chains()
        return self._chains[target % _CHAINS]

    def _link_chains(self) -> None:
        held, row = self.held, 0
        for chain in range(_CHAINS):
            self._chains[chain] = 0
        while row := held.after(row):
            if held.ints[row] < _FIRST_INDUCT:
                chain = held.ints[row + _TARGET] % _CHAINS
                held.ints[row + _NEXT], self._chains[chain] = self._chains[chain], row
        self._are_chains_whole = True


def _stamp_s(data: bytes, at: int) -> float:
    return number_at(data, at + _STAMP_AT, 4) / TENTHS


def _intent_ends_s(target: Target, stamp_s: float, arrival_s: float) -> float:
    return max(stamp_s, arrival_s) + (
        _CHARGER_INTENT_LASTS_S if FIRST_CHARGER <= target < NOBODY else _INTENT_LASTS_S
    )


def _unusable_ends_s(target: Target, found_s: float) -> float:
    return found_s + (_SILENT_DOCK_LASTS_S if target < FIRST_CHARGER else _TAKEN_CHARGER_LASTS_S)
