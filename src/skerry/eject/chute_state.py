"""Whether this station's chute is full or drained, which is to be *blocked*, and the news of that.

A chute that can't take parcels for any other reason counts as full (`chute_faults.py`).

Each change is sent to every induct station, and is repeated for a few seconds to any that don't answer.
While the chute is blocked, that is done again every few seconds, for stations that have restarted. Those
that stop hearing it ask. A chute that is free and quiet sends nothing.

Its *load* is the rate of its parcels over what its berth can take. An induct station says when it chooses
this chute among several, so the load rises a whole drive before the line would. It takes that back if a
tour brings the parcel to another chute.

A drain is saved by a quorum of the induct stations, and then stored here. This disk may come back old or
empty, so each incarnation has the drain read from such a quorum before it unloads its first parcel.
It asks soon after its start, since that quorum may be gone by the time that a parcel comes. On a large site,
chutes whose numbers follow each other ask the same station, which makes one read for them all.
"""

from contextlib import suppress
from math import exp, inf

from msgspec import DecodeError, msgpack
from msgspec.structs import replace

from skerry.eject.chute_faults import ChuteFaults
from skerry.eject.receipt_store import DRAIN_KEY
from skerry.floors.layout.capacity import chute_turn_s
from skerry.model.ledger_rows import ServiceMode, ServiceState
from skerry.model.node_names import NodeId, number_of
from skerry.model.ports import Chute, Disk, DiskError, NodeContext
from skerry.net.wire.messages import (
    ASK_DRAIN_GAP_S,
    CHUTE_LOAD_MAX,
    CHUTE_STATE_EVERY_S,
    AskDrain,
    ChuteState,
    Wire,
    chutes_a_read,
)

_REPEAT_S = 0.25
_STORE_AGAIN_S = 0.25
_FIRST_ASK_S = 2.0  # induct stations that started with it can't vote before they have their ledgers
_ASK_AGAIN_S = 2.0
_ALL_ASK_WITHIN_S = 45.0  # a chute whose first parcel comes before it has asked needs a read of its own
_LOAD_OVER_S = 45.0
_BUSY = 0.5  # a line forms only above about this load


class _Rate:
    """Events a second, lately."""

    def __init__(self) -> None:
        self._rate, self._at = 0.0, -inf

    def count(self, now: float, events: int = 1) -> None:
        self._rate, self._at = max(0.0, self.by(now) + events / _LOAD_OVER_S), now

    def by(self, now: float) -> float:
        return self._rate * exp(min(self._at - now, 0.0) / _LOAD_OVER_S)


class ChuteCondition:
    def __init__(self, context: NodeContext, chute: Chute, wire: Wire, disk: Disk) -> None:
        self._context = context
        self._chute = chute
        self._wire = wire
        self._disk = disk
        self._on_disk = ServiceState(context.me)
        with suppress(DiskError, DecodeError, KeyError):
            self._on_disk = msgpack.decode(disk.load()[DRAIN_KEY], type=ServiceState)
        self._service = self._on_disk
        self._is_full = False
        self._fault = ""
        self.faults = ChuteFaults(context, chute)
        self._is_stored = True
        self._told = False, ServiceState(context.me), True, False
        self._blocked_since = self._tell_at = inf
        self._unanswered: dict[NodeId, None] = {}  # the induct stations that may lack the news
        self._news_number = 0  # of the first message that had it
        self._repeat_at = self._repeat_until = inf
        self._number = self._asked = 0
        self._ask_at: float | None = None
        self._chosen, self._unloaded = _Rate(), _Rate()
        self.knows_drain = False
        """A quorum has been asked since this incarnation began."""

    @property
    def is_blocked(self) -> bool:
        return self._is_full or self._service.service is ServiceMode.DRAINED

    def on_drain(self, sender: NodeId, service: ServiceState, now: float) -> None:
        self.learn(service)
        self.step(now)
        self._wire.send(sender, self.state(now))

    def learn(self, service: ServiceState) -> None:
        if service.node == self._context.me and service.service <= ServiceMode.DRAINED:
            self._service = self._service.join(service)

    def on_heard(self, induct: NodeId, number: int) -> None:
        if number >= self._news_number:
            self._unanswered.pop(induct, None)

    def on_chosen(self, now: float, *, is_withdrawn: bool) -> None:
        was_busy = self._load_by(now) >= _BUSY
        self._chosen.count(now, -1 if is_withdrawn else 1)
        if was_busy or self._load_by(now) >= _BUSY:
            self._tell_at = min(self._tell_at, now + _REPEAT_S)

    def on_unloading(self, now: float) -> None:
        self.faults.on_gate_in_use(now)
        self._unloaded.count(now)
        if self._load_by(now) >= _BUSY:
            self._tell_at = min(self._tell_at, now + CHUTE_STATE_EVERY_S)

    def step(self, now: float) -> float:
        """Reads the sensor, stores a new drain, and sends what is due."""
        faults_due, why, says_full = self.faults.step(now), self.faults.why(now), self._chute.is_full()
        is_closed = says_full or self._service.service is ServiceMode.DRAINED
        self._is_full = says_full or bool(why and not is_closed)
        self._fault = self._chute.fault() or ("" if is_closed else why)  # a full chute's gate may be shut
        self._chute.bar(self.is_blocked)
        self._blocked_since = min(self._blocked_since, now) if is_closed else inf
        if self._service != self._on_disk or not self._is_stored:
            self._is_stored = self._store() and not self._chute.may_yet_begin()
        if (news := (self._is_full, self._service, self._is_stored, bool(self._fault))) != self._told:
            self._told = news
            self._tell_all(now, wants_answer=True)
            drained = self._service.service is ServiceMode.DRAINED
            self._context.recorder.event("chute_state", full=self._is_full, drained=drained, why=self._fault)
        if now >= self._tell_at:
            self._tell_all(now, wants_answer=self.is_blocked)
        store_at = inf if self._is_stored else now + _STORE_AGAIN_S
        return min(self._tell_at, self._repeat(now), store_at, self._ask_drain(now), faults_due)

    def _ask_drain(self, now: float) -> float:
        if self.knows_drain:
            return inf
        floor, number = self._context.floor, number_of(self._context.me)
        gap_s = min(ASK_DRAIN_GAP_S, _ALL_ASK_WITHIN_S / len(floor.eject_ids))
        if self._ask_at is None:
            self._ask_at = now + _FIRST_ASK_S + gap_s * number
        if now >= self._ask_at:
            inducts = self._context.ledger_stations
            turn = number // chutes_a_read(len(inducts)) + self._asked
            self._wire.send(inducts[turn % len(inducts)], AskDrain(self._context.hardware.real))
            self._asked += 1
            self._ask_at = now + max(_ASK_AGAIN_S, gap_s * len(floor.eject_ids))
        return self._ask_at

    def _store(self) -> bool:
        try:
            if self._service != self._on_disk:
                self._disk.commit({DRAIN_KEY: msgpack.encode(self._service)})
        except DiskError:
            self._context.recorder.count("disk_error")
            return False
        self._on_disk = self._service
        return True

    def _tell_all(self, now: float, *, wants_answer: bool) -> None:
        state, inducts = replace(self.state(now), wants_answer=wants_answer), self._context.ledger_stations
        for induct in inducts:
            self._wire.send(induct, state)
        if wants_answer:
            self._unanswered, self._news_number = dict.fromkeys(inducts), state.number
            self._repeat_at, self._repeat_until = now + _REPEAT_S, now + CHUTE_STATE_EVERY_S
        is_unusual = self.is_blocked or state.load >= _BUSY or self._fault
        self._tell_at = now + CHUTE_STATE_EVERY_S if is_unusual else inf

    def _repeat(self, now: float) -> float:
        if not self._unanswered or now >= self._repeat_until:
            return inf
        if now >= self._repeat_at:
            state, self._repeat_at = replace(self.state(now), wants_answer=True), now + _REPEAT_S
            for induct in self._unanswered:
                self._wire.send(induct, state)
        return self._repeat_at

    def state(self, now: float) -> ChuteState:
        self._number += 1
        blocked_s = max(now - self._blocked_since, self.faults.lasted_s(now))
        load = min(self._load_by(now), CHUTE_LOAD_MAX)
        return ChuteState(
            self._number, self._is_full, self._service, self._is_stored, blocked_s, load, self._fault
        )

    def _load_by(self, now: float) -> float:
        context = self._context
        turn_s = chute_turn_s(context.equipment, context.floor.cell_m, context.handling_s)
        return turn_s * max(self._chosen.by(now), self._unloaded.by(now))
