"""What an induct station knows of each chute: whether it is full, drained, silent or busy.

A chute that is full or drained is *blocked*. Its eject station tells every induct station of each change at
once, and again every few seconds while it is blocked or busy (`eject/chute_state.py`). A chute counts as
blocked until it says otherwise, and is asked if its news is late, also by way of a mirror. Wrong knowledge
here costs only time, since the chute itself refuses to unload while it is blocked.

A chute with a fault counts as full, but is given up on only for the time that `_counted_s` allows.
"""

from collections.abc import Callable, Collection, Sequence
from enum import IntEnum, auto
from math import inf
from typing import NamedTuple

from skerry.floors.tours import Drop, Stop, Tours
from skerry.induct.chutes.choice import choose_chute, chute_in_a_hurry, line_cost_s, tour_from
from skerry.induct.config import InductConfig
from skerry.induct.pending_requests import PENDING_MAX, PendingRequests, Steps
from skerry.induct.service.robot_drains import RobotDrains
from skerry.induct.service.service_registry import ServiceRegistry
from skerry.model.ledger_rows import Row, ServiceMode, ServiceState
from skerry.model.node_names import NodeId
from skerry.model.ports import NodeContext
from skerry.model.requests import ChuteStatus
from skerry.net.backoff import Backoff
from skerry.net.wire.messages import (
    ASK_DRAIN_GAP_S,
    CHUTE_STATE_EVERY_S,
    ChuteChosen,
    ChuteDrain,
    ChuteHeard,
    ChuteState,
    Inquiry,
    RelayQuestion,
    Suspect,
    Wire,
    chutes_a_read,
)

_LATE_S = CHUTE_STATE_EVERY_S + 1.0
_JUST_NOW_S = 1.5
_TELL_AGAIN_S = 0.25, 2.0  # at first and at most
_DRAIN_READ_S = 1.0  # for each chute that may share the read; one that gets no answer asks another station

_Asker = tuple[NodeId, int]  # a chute and its incarnation


class _Prospect(IntEnum):
    """Of a chute's taking a parcel, the best first."""

    FREE = auto()
    FREE_OVERFLOW = auto()
    SAID_TO_BE_SILENT = auto()  # by the carrier alone, so it may be back
    BLOCKED = auto()
    SILENT = auto()
    NOT_IN_THE_PLAN = auto()


class _Heard(NamedTuple):
    state: ChuteState
    incarnation: int
    at: float


class ChuteStates:
    def __init__(
        self,
        context: NodeContext,
        wire: Wire,
        registry: ServiceRegistry,
        drains: RobotDrains,
        config: InductConfig,
        mirrors: Callable[[], Sequence[NodeId]],
    ) -> None:
        self._mirrors = mirrors
        self._relayed = 0
        self._context = context
        self._wire = wire
        self._registry = registry
        self._drains = drains
        self._config = config
        self._heard: dict[NodeId, _Heard] = {}  # lately, or to be blocked
        self._latest: dict[NodeId, tuple[int, int]] = {}  # the incarnation and number of each one's last news
        self._late_at: dict[NodeId, float] = {}  # of those whose news is not yet late, the soonest first
        self._stored: dict[NodeId, ServiceState] = {}  # what each chute has said that it follows
        self._drained: set[NodeId] = set()
        self._silent: set[NodeId] = set()
        self._reads: dict[_Asker, Steps] = {}  # of drains
        self._askers: list[_Asker] = []  # for the next read
        self._read_at = -inf
        self._backoff = Backoff(*_TELL_AGAIN_S)
        self._registry_revision = -1
        self._tell_at = -inf
        self._stopped_until = inf  # the end of the last emergency stop, which may have lasted until the start
        self.revision = 0
        """Rises whenever a chute may have become blocked, silent, free or out of service."""

    def blocked(self) -> set[NodeId]:
        return self._drained | {chute for chute, heard in self._heard.items() if heard.state.is_blocked}

    def best_for(self, row: Row, origin: NodeId, avoid: Collection[NodeId] = (), *, keep: bool) -> NodeId:
        """The chute for a parcel that is at the station `origin`. If none can take it, it is one to wait
        for. With `keep`, it stays bound for its present chute unless another has a better prospect, or
        it is still on its belt and has become urgent."""
        if len(row.chutes) == 1:
            return row.eject
        best, candidates = self._best_prospect(row, origin, avoid)
        if best >= _Prospect.BLOCKED:
            return next(chute for chute in (origin, row.eject, *candidates) if chute in candidates)
        context, is_kept = self._context, keep and row.eject in candidates
        chute = row.eject if is_kept else choose_chute(context, origin, candidates, self.load_of)
        if (cutoff := row.terms.cutoff) is not None and (origin == context.me or not is_kept):
            urgent_s = self._config.urgent_s
            chute = chute_in_a_hurry(
                context, origin, candidates, self.load_of, usual=chute, cutoff=cutoff, urgent_s=urgent_s
            )
        has_been_told = chute == row.eject and (is_kept or origin != context.me)
        if not has_been_told:
            self._wire.send(chute, ChuteChosen())
        return chute

    def plan_tour(self, rows: Sequence[Row], speed_m_s: float) -> tuple[Stop, ...]:
        """For parcels that are on one robot at this belt. It leaves out any that has no chute left."""
        context, choices = self._context, [(row, self._open_to(row)) for row in rows]
        tours = Tours(context.floor, context.travel, speed_m_s, context.handling_s)
        start = context.wall() + context.handling_s
        tour = tour_from(tours, context.me, choices, start, self._config.urgent_s, self._line_cost_s)
        told = {row.task: row.told_chute for row in rows}
        for task, chute in tour:
            if chute != told[task]:
                self._wire.send(chute, ChuteChosen())
                if context.floor.has(told[task]):
                    self._wire.send(told[task], ChuteChosen(is_withdrawn=True))
        return tour

    def best_companion(self, aboard: Sequence[Row], waiting: Sequence[Row], speed_m_s: float) -> Row:
        """The waiting parcel that saves the most by going along with those aboard. The first wins a tie."""
        context, floor = self._context, self._context.floor
        tours, belt = Tours(floor, context.travel, speed_m_s, context.handling_s), floor.cell_of(context.me)
        drops = [Drop(row.task, [row.told_chute]) for row in aboard if floor.has(row.told_chute)]

        def saving_s(row: Row) -> float:
            return tours.saving_s(belt, drops, Drop(row.task, self._open_to(row)), self._line_cost_s)

        return max(waiting, key=saving_s)

    def _open_to(self, row: Row) -> list[NodeId]:
        """The chutes among which a tour from this belt may choose."""
        best, candidates = self._best_prospect(row, self._context.me)
        return [row.told_chute] if best >= _Prospect.BLOCKED or row.route.is_late else candidates

    def _line_cost_s(self, chute: NodeId) -> float:
        return line_cost_s(self._context, self.load_of(chute))

    def _best_prospect(
        self, row: Row, origin: NodeId, avoid: Collection[NodeId] = ()
    ) -> tuple[_Prospect, list[NodeId]]:
        """And the task's chutes that have it."""
        floor, ejects = self._context.floor, row.ejects

        def prospect(chute: NodeId) -> _Prospect:
            if not floor.has(chute):
                return _Prospect.NOT_IN_THE_PLAN
            if chute in self._silent and chute != origin:
                return _Prospect.SILENT
            if chute in avoid if chute == origin else self.is_blocked(chute):
                return _Prospect.BLOCKED
            if chute in avoid:
                return _Prospect.SAID_TO_BE_SILENT
            return _Prospect.FREE if chute in ejects else _Prospect.FREE_OVERFLOW

        best = min(map(prospect, row.chutes))
        return best, [chute for chute in row.chutes if prospect(chute) is best]

    def note_silence(self, chute: NodeId, is_silent: bool) -> None:
        if is_silent != (chute in self._silent):
            self._silent ^= {chute}
            self.revision += 1

    def note_stop(self, now: float, *, is_stopped: bool) -> None:
        self._stopped_until = inf if is_stopped else min(self._stopped_until, now)

    def tell_of_complaint(self, chute: NodeId) -> None:
        """A carrier has just found it silent. If it hears of that, only its dock link may have failed."""
        if self._context.floor.has(chute):
            self._wire.send(chute, Suspect(chute))

    def forget_silences(self) -> None:
        for chute in self._silent:
            self._latest.pop(chute, None)
        self._silent.clear()
        self.revision += 1

    def has_answered(self, chute: NodeId) -> bool:
        """Whether it has told its state since this station started or forgot its silence."""
        return chute in self._latest

    def ask(self, chute: NodeId) -> None:
        """A chute answers its drain with its state."""
        self._wire.send(chute, ChuteDrain(self._registry.about(chute)))

    def read_drain(self, chute: NodeId, incarnation: int) -> ServiceState | None:
        """Call it until it gives the chute's state, as read from a quorum since that incarnation began."""
        read = self._read_for((chute, incarnation), self._drains.read(chute))
        return None if next(read, "read") is None else self._registry.about(chute)

    def on_ask_drain(self, chute: NodeId, incarnation: int, pending: PendingRequests, now: float) -> None:
        """On a large site it waits for the next chutes to ask. None joins a read that has begun."""
        sharing = chutes_a_read(len(self._context.ledger_stations))
        if now < self._read_at and len(self._askers) < sharing:
            self._askers.append((chute, incarnation))
        else:
            self._askers, self._read_at = [(chute, incarnation)], now + ASK_DRAIN_GAP_S * sharing
            pending.start(
                self._tell_drains(self._askers, sharing, self._read_at), now + _DRAIN_READ_S * sharing
            )

    def _tell_drains(self, gathering: list[_Asker], sharing: int, read_at: float) -> Steps:
        while len(gathering) < sharing and self._wire.now < read_at:
            yield
        while sharing > 1 and not self._mirrors():  # the site is starting, and nobody would answer yet
            yield
        askers = tuple(gathering)
        read = self._drains.read(*(chute for chute, _ in askers))
        for asker in askers:
            self._read_for(asker, read)
        for chute, incarnation in askers:
            while (service := self.read_drain(chute, incarnation)) is None:
                yield
            self._wire.send(chute, ChuteDrain(service, incarnation))

    def _read_for(self, asker: _Asker, unbegun: Steps) -> Steps:
        """The read that it has already, or else this one."""
        reads = self._reads
        reads[asker] = read = reads.pop(asker, unbegun)
        if len(reads) > len(self._context.floor.eject_ids) + PENDING_MAX:  # none that is awaited
            del reads[next(iter(reads))]
        return read

    def is_blocked(self, chute: NodeId) -> bool:
        return chute in self._drained or (chute in self._heard and self._heard[chute].state.is_blocked)

    def fault_of(self, chute: NodeId) -> str:
        return self._heard[chute].state.fault if chute in self._heard else ""

    def says_blocked(self, chute: NodeId) -> bool:
        """By its own word, said lately. So it is running, and will be emptied or go out of service."""
        return chute in self._late_at and self._heard[chute].state.is_blocked

    def is_out_of_service(self, chute: NodeId, since: float = -inf) -> bool:
        """Only by the chute's own word, said lately and after that time: it may have been emptied."""
        if not self.says_blocked(chute) or (heard := self._heard[chute]).at < since:
            return False
        return self._counted_s(heard) >= self._config.chute_full_s

    def _counted_s(self, heard: _Heard) -> float:
        """For how long a chute has been blocked, as far as that counts against its parcels.

        An emergency stop may shut every gate, so a fault counts from the stop's end, up to the stop's limit.
        """
        blocked_s = heard.state.blocked_s
        if not heard.state.fault:
            return blocked_s
        since_the_stop_s = min(blocked_s, heard.at - self._stopped_until)
        return max(0.0, since_the_stop_s, blocked_s - self._config.standstill_max_s)

    def confirm_blocked(self, row: Row) -> bool:
        """Whether its chute has just said that it is blocked, as has each other that isn't silent. It asks
        those that have not, so call it again within a second.

        A chute that rests after a fault may be sound, so a fault has to have counted for `blocked_head_s`.
        """
        floor, since = self._context.floor, self._wire.now - _JUST_NOW_S
        chutes = [
            one for one in row.chutes if floor.has(one) and (one == row.eject or one not in self._silent)
        ]
        unheard = [chute for chute in chutes if chute not in self._heard or self._heard[chute].at < since]
        for chute in unheard:
            self.ask(chute)
        if unheard or not all(map(self.is_blocked, chutes)):
            return False
        faulty = (self._heard[chute] for chute in chutes if self.fault_of(chute))
        return all(self._counted_s(heard) >= self._config.blocked_head_s for heard in faulty)

    def load_of(self, chute: NodeId) -> float:
        return self._heard[chute].state.load if chute in self._heard else 0.0

    def is_pending(self, chute: NodeId) -> bool:
        """Whether the chute has yet to say that it has stored its latest drain, or the undoing of one."""
        return self._registry.about(chute) != self._stored.get(chute, ServiceState(chute))

    def status(self, chute: NodeId, now: float) -> ChuteStatus:
        heard = self._heard.get(chute)
        return ChuteStatus(
            eject=chute,
            full=heard is not None and heard.state.full,
            drained=self._registry.about(chute).service is ServiceMode.DRAINED,
            pending=self.is_pending(chute),
            blocked_s=heard.state.blocked_s + now - heard.at if heard and heard.state.is_blocked else None,
            out_of_service=self.is_out_of_service(chute),
            fault=self.fault_of(chute),
            age_s=now - heard.at if heard else 0.0,
        )

    def unusual(self, now: float) -> tuple[ChuteStatus, ...]:
        chutes = filter(self._context.floor.has, sorted(self._heard.keys() | self._registry.chutes))
        statuses = (self.status(chute, now) for chute in chutes)
        return tuple(one for one in statuses if one.full or one.drained or one.pending or one.fault)

    def on_state(self, chute: NodeId, incarnation: int, state: ChuteState, now: float) -> bool:
        """True if the station has to act on it."""
        (last_incarnation, last_number), service = self._latest.get(chute, (0, 0)), state.service
        if service.node != chute or service.service > ServiceMode.DRAINED:
            return False
        if last_incarnation == incarnation and last_number > state.number:
            return False
        is_first, self._latest[chute] = chute not in self._latest, (incarnation, state.number)
        if state.wants_answer:
            self._wire.send(chute, ChuteHeard(incarnation, state.number))
        before = self._standing(chute)
        self._late_at.pop(chute, None)
        self._late_at[chute] = now + _LATE_S
        self._heard[chute] = _Heard(state, incarnation, now)
        self._registry.learn(service)  # the stations that knew of it may have lost their disks
        if state.is_stored:
            self._stored[chute] = service
        if self.is_pending(chute):
            self._tell_at = min(self._tell_at, now + _TELL_AGAIN_S[0])
        is_news = self._standing(chute) != before
        self.revision += is_news
        return is_news or is_first

    def step(self, now: float) -> float:
        """Tells chutes of their drains. That also asks them for their news."""
        registry = self._registry
        while self._next_late_at() <= now:
            del self._late_at[chute := next(iter(self._late_at))]
            if self.is_blocked(chute):
                self._tell_at = now
                self._backoff.reset()
            if not self._heard[chute].state.is_blocked:
                del self._heard[chute]
        if self._registry_revision != registry.revision:
            self._registry_revision, self._tell_at = registry.revision, now
            self._backoff.reset()
            drained = {one for one in registry.chutes if registry.about(one).service is ServiceMode.DRAINED}
            self.revision += drained != self._drained
            self._drained = drained
        if now >= self._tell_at:
            unheard, pending = self.blocked() - self._late_at.keys(), filter(self.is_pending, registry.chutes)
            owed = sorted(filter(self._context.floor.has, unheard.union(pending)))
            for chute in owed:
                self.ask(chute)
            self._ask_by_a_mirror([chute for chute in owed if chute not in self._late_at])
            self._tell_at = now + self._backoff.count_try() if owed else inf
        return min(self._tell_at, self._next_late_at())

    def _ask_by_a_mirror(self, chutes: list[NodeId]) -> None:
        """Once a question has gone unanswered, since only the path from here may be cut."""
        if chutes and self._backoff.tries and (mirrors := self._mirrors()):
            self._relayed += 1
            for chute in chutes:
                question = RelayQuestion(chute, Inquiry(self._context.me, ()))
                self._wire.send(mirrors[self._relayed % len(mirrors)], question)

    def _next_late_at(self) -> float:
        return next(iter(self._late_at.values()), inf)

    def _standing(self, chute: NodeId) -> tuple[object, ...]:
        drain = self._registry.about(chute), self.is_pending(chute)
        return self.is_blocked(chute), self.is_out_of_service(chute), drain
