"""What a station does for one ledger that it holds, its own or another's.

    Recovering --> Mirror <--> TakingOver --> Primary
        ^            |                           |
        '------------'<--------------------------'   another sequencer or volume, an evacuation, or lost disks

Every replica that has recovered permits unloadings and commits receipts. The generation's first replica is
also the sequencer: it commits a new epoch, and is then the primary, which tracks overdue parcels. Only the
owner has a handover and an intake. They all react to the ledger's changes, one task at a time.
"""

from collections.abc import Callable, Iterator
from dataclasses import dataclass
from itertools import chain, islice
from math import inf

from msgspec.structs import replace

from skerry.floors.floor import Floor
from skerry.induct.chutes.belt_routing import BeltRouting
from skerry.induct.chutes.states import ChuteStates
from skerry.induct.companions import Companions
from skerry.induct.config import InductConfig
from skerry.induct.forecast import Forecast, Outlook
from skerry.induct.loading.belt_list import unaccounted_for
from skerry.induct.loading.handover import HandoverControl
from skerry.induct.outcomes.carrier_search import CarrierSearch
from skerry.induct.outcomes.delivery import Delivery
from skerry.induct.outcomes.inherited_waits import InheritedWaits, StoredWaits
from skerry.induct.outcomes.overdue import OverdueTracker
from skerry.induct.pending_requests import PendingRequests
from skerry.induct.saving.intake import Intake
from skerry.induct.saving.refusals import Refusals
from skerry.ledger.final_outcomes import needs_vote
from skerry.ledger.forgotten_tasks import gets_undated
from skerry.ledger.generation_proposer import marked_damaged
from skerry.ledger.mirrored_outcomes import MirroredOutcomes
from skerry.ledger.replica import Replica
from skerry.ledger.sequencer import Sequencer
from skerry.model.errors import MustStop
from skerry.model.ledger_rows import UNWATCHED_LIFT, OutcomeKind, Row
from skerry.model.node_names import NOBODY, NodeId, name_of
from skerry.model.ports import Label, NodeContext
from skerry.model.requests import NumberedOutcome, Query, StandStop
from skerry.model.strategy import Auctioneer
from skerry.model.task_id import TaskId, barcode_of, parse_task
from skerry.model.tasks import State, TaskRequest, TaskStatus, TourStop
from skerry.net.wire.messages import CarrierSeen, Wire
from skerry.net.wire.replication import KeptCheckpoint, Replicate

_SORTED_ANEW = 512  # tasks, which is quicker than to look for them among all
_HEARTBEAT_S = 5.0
_EXPECT_CARRIER_S = 3600.0  # it may come after its task has been pruned


@dataclass(frozen=True, slots=True)
class Recovering:
    """It answers nothing about tasks."""


@dataclass(frozen=True, slots=True)
class Mirror:
    """It answers reads, permits unloadings and commits receipts."""


@dataclass(frozen=True, slots=True)
class TakingOver:
    """As a mirror, while its new epoch is being committed."""

    sequencer: Sequencer


@dataclass(frozen=True, slots=True)
class Primary:
    sequencer: Sequencer
    overdue_tracker: OverdueTracker
    intake: Intake | None  # None if the ledger is that of a retired station
    refusals: Refusals


Role = Recovering | Mirror | TakingOver | Primary


class HeldLedger:
    """A replica on this station, together with the parts that its present role needs."""

    def __init__(
        self,
        context: NodeContext,
        wire: Wire,
        pending: PendingRequests,
        config: InductConfig,
        stored_waits: StoredWaits,
        chutes: ChuteStates,
        admits_readers: Callable[[], bool],
        ledger: Replica,
        own_parts: tuple[HandoverControl, Auctioneer] | None,
        disk_was_lost: bool = False,
    ) -> None:
        """The last two are given for the station's own ledger."""
        self._disk_was_lost = disk_was_lost
        self._context = context
        self._wire = wire
        self._config = config
        self._stored_waits = stored_waits
        self._chutes = chutes
        self._admits_readers = admits_readers
        self._handover = own_parts[0] if own_parts else None
        self._auctioneer = own_parts[1] if own_parts else None
        self.ledger = ledger
        self.companions = Companions(ledger)
        self.delivery = Delivery(context, wire, ledger, pending, chutes, self._handover)
        self.routing = BeltRouting(context, ledger, chutes)
        self.role: Role = Recovering()
        self.overdue_tracker: OverdueTracker | None = None  # the role's, since every message asks for it
        self._mirrored_outcomes: MirroredOutcomes | None = None
        self._forecast: Forecast | None = None
        self.heartbeat_at = -inf
        self._fresh_starts = ledger.fresh_starts
        self.expects_carrier_until = -inf
        """A task has ended without its eject station, so its carrier may come to ask."""

    @property
    def intake(self) -> Intake | None:
        return self.role.intake if isinstance(self.role, Primary) else None

    @property
    def unfetched(self) -> int:
        return self._handover.unfetched if self._handover else 0

    @property
    def fault(self) -> str:
        return self._handover.fault() if self._handover else ""

    @property
    def stand_stop(self) -> StandStop | None:
        return self._handover.stand.stop if self._handover and self.intake else None

    @property
    def blocked(self) -> int:
        return self._handover.blocked if self._handover else 0

    @property
    def gets_undated(self) -> bool:
        return gets_undated(self.ledger, self._context.wall())

    @property
    def refusals(self) -> Refusals | None:
        return self.role.refusals if isinstance(self.role, Primary) else None

    @property
    def mirrored_outcomes(self) -> MirroredOutcomes:
        self._mirrored_outcomes = self._mirrored_outcomes or MirroredOutcomes(self.ledger)
        return self._mirrored_outcomes

    @property
    def has_work(self) -> bool:
        return self.ledger.has_changes or self._role_is_out_of_date()

    @property
    def only_mirrors(self) -> bool:
        return isinstance(self.role, Mirror) and not self._role_is_out_of_date()

    def is_routine(self, sender: NodeId, message: Replicate | KeptCheckpoint) -> bool:
        """Unless the message commits or changes a row of a primary, it concerns only this ledger."""
        ledger = self.ledger
        if not isinstance(self.role, Mirror) and not (
            ledger.header == ledger.committed_header and ledger.in_touch
        ):
            return False
        if isinstance(message, Replicate):
            return not message.probe and ledger.is_routine(sender, message)
        return self.overdue_tracker is not None

    def is_out_of_date(self, task: str) -> bool:
        return self._handover is not None and self._handover.is_out_of_date(task)

    def age_s(self, outcome: TaskStatus) -> float:
        """By the wall clock. An outcome that has no time is taken to be as old as its task's last event."""
        since = outcome.ended_at or outcome.picked_up_at or outcome.saved_at
        return inf if since is None else abs(self._context.wall() - since)

    def status(self, task: str) -> TaskStatus:
        claimant = self._auctioneer.claimant(task) if self._auctioneer and self.intake else None
        outlook = self.outlook(self.ledger.committed[task])
        return _status_of(self.ledger, task, self._context.floor, claimant, outlook)

    def outlook(self, row: Row) -> Outlook:
        """The answers of one moment share a forecast, until a row changes."""
        if not (self._forecast and self._forecast.is_current):
            handover = self._handover if self.intake else None
            parts = self._chutes, self.companions, handover
            self._forecast = Forecast(self._context, self._config, self.ledger.owner, *parts, self._wire.now)
        return self._forecast.of(row)

    def listed(self, query: Query) -> Iterator[TaskStatus]:
        """As this replica has them. A client is told only with the evidence that it does not lag."""
        commits, kinds = self.ledger.commits, query.outcomes()
        rows = commits.rows
        # The console lists the open tasks every 2 s, and most rows have ended.
        of_those_kinds = chain.from_iterable(commits.by_outcome[kind] for kind in kinds)
        few = list(islice((task for task in of_those_kinds if query.may_match(rows[task])), _SORTED_ANEW + 1))
        for task in self.ledger.index.listed(query.after, few if len(few) <= _SORTED_ANEW else None):
            if (row := rows.get(task)) is None or row.end.kind not in kinds or not query.may_match(row):
                continue
            if query.matches(status := self.status(task), row.carrier):
                yield status

    def outcomes(self, after: int, limit: int) -> tuple[NumberedOutcome, ...]:
        """Likewise. Only the primary has any."""
        rows = self.role.sequencer.outcomes(after, limit) if isinstance(self.role, Primary) else ()
        return tuple(NumberedOutcome(row.end.cursor, self.status(row.task)) for row in rows)

    def on_plan(self) -> None:
        self.routing.on_plan()
        if isinstance(self.role, Primary | TakingOver):
            sequencer = self.role.sequencer
            sequencer.retention_s, sequencer.rows_max = self._config.retention_s, self._config.rows_max
        if self.overdue_tracker:
            self.overdue_tracker.on_plan()

    def react(self, now: float) -> None:
        """Takes up the role that the ledger's generation gives this station, and acts on what has changed."""
        while self._role_is_out_of_date():
            self.role = role = self._next_role(now)
            self.overdue_tracker = role.overdue_tracker if isinstance(role, Primary) else None
            self.companions.rebuild()
            if isinstance(self.role, Primary):
                rows = self.ledger.rows
                self.ledger.take_changes()
                for task in sorted(rows, key=lambda task: rows[task].serial):
                    self._on_change(task, now)
        while self.ledger.has_changes:
            for task in self.ledger.take_changes():
                self._on_change(task, now)
        if isinstance(self.role, Primary):
            on_the_wire = self.role.overdue_tracker.eject_monitor.wire_worked_lately(now)
            self.role.sequencer.step(now, can_be_read=on_the_wire and self._admits_readers())
            if self._handover:
                self._handover.on_the_wire = on_the_wire
            self.role.refusals.step(now)
            if now >= self.heartbeat_at:  # or an idle ledger would not notice that it can't commit
                self.heartbeat_at = now + _HEARTBEAT_S
                self.ledger.heartbeat(now)
        elif self.ledger.owner_is_retired and now >= self.heartbeat_at:  # nobody else replaces its sequencer
            self.heartbeat_at = now + _HEARTBEAT_S
            self.ledger.watch_leader(now)

    def on_carrier_seen(self, seen: CarrierSeen, now: float) -> None:
        """The sequencer keeps the carriers' leases, and may be cut off from the station that hears one."""
        if self.overdue_tracker:
            self.overdue_tracker.on_sighting(seen, now)
        elif (sequencer := self.ledger.sequencer) in self.ledger.peers:
            self._wire.send(sequencer, seen)

    def track_overdue(self, now: float, halted: bool, search: CarrierSearch) -> float:
        return self.role.overdue_tracker.step(now, halted, search) if isinstance(self.role, Primary) else inf

    def _role_is_out_of_date(self) -> bool:
        ledger, role = self.ledger, self.role
        if self._fresh_starts != ledger.fresh_starts:
            return True
        if isinstance(role, Recovering):
            return ledger.recovered
        if isinstance(role, Mirror):
            is_chosen = ledger.sequencer == self._context.me
            return not ledger.recovered or (is_chosen and not ledger.may_have_gone_back())
        is_over = role.sequencer.deposed or role.sequencer.is_doubted
        return is_over or (isinstance(role, TakingOver) and role.sequencer.in_office)

    def _next_role(self, now: float) -> Role:
        ledger, config = self.ledger, self._config
        if self._fresh_starts != ledger.fresh_starts:
            self._fresh_starts = ledger.fresh_starts
            return self._start_afresh(now)
        match self.role:
            case TakingOver(sequencer) | Primary(sequencer) if sequencer.is_doubted:
                for task in ledger.take_changes():  # the stream may have passed the outcomes that came back
                    sequencer.on_change(task)
                return self._start_afresh(now)
            case Mirror() if ledger.recovered:
                if self._disk_was_lost and not ledger.header.epoch:  # no mirror had a copy
                    ledger.write_header(marked_damaged(ledger.header, gap=True))
                incarnation = self._wire.incarnation
                sequencer = Sequencer(self._context, ledger, incarnation, config.retention_s, config.rows_max)
                return TakingOver(sequencer)
            case TakingOver(sequencer) if not sequencer.deposed:
                return self._take_over(sequencer, now)
            case Primary(intake=Intake()) if ledger.recovered:
                raise MustStop(
                    f"another incarnation of {name_of(ledger.owner)} has taken over its ledger. If a second "
                    "copy is running, leave one of them off; otherwise start this one again"
                )
        return Mirror() if ledger.recovered else Recovering()

    def _start_afresh(self, now: float) -> Recovering:
        if self._handover:
            self._handover.forget_belt(now)
        return Recovering()

    def _take_over(self, sequencer: Sequencer, now: float) -> Primary:
        ledger, handover, intake = self.ledger, self._handover, None
        self._context.recorder.event("epoch", induct=name_of(ledger.owner), epoch=sequencer.epoch)
        refusals = Refusals(ledger, sequencer, now)
        if handover:
            sequencer.is_kept = handover.awaits_diversion
            for label in (strays := handover.open(sequencer.epoch, now)):
                self._adopt(sequencer, label)
            if strays or ledger.header.has_gap:
                refusals.include_any(now)
            chutes, config = self._chutes, self._config
            intake = Intake(
                self._context, ledger, sequencer, refusals, handover, chutes, config, self.status, now
            )
        else:
            self._context.recorder.count("ledger_inherited")
            for task in unaccounted_for(ledger.rows, None, ledger):  # no better outcome can come of them
                sequencer.end(task, OutcomeKind.UNCONFIRMED)
        waits = InheritedWaits(self._stored_waits, ledger, handover)
        tracker = OverdueTracker(
            self._context,
            self._wire,
            ledger,
            sequencer,
            self._config,
            handover,
            waits,
            self._chutes,
            self.delivery.recall,
            self.companions,
        )
        return Primary(sequencer, tracker, intake, refusals)

    def _on_change(self, task: str, now: float) -> None:
        self._forecast = None
        self.companions.on_change(task)
        self.delivery.recall.on_change(task)
        row, committed = self.ledger.rows.get(task), self.ledger.committed.get(task)
        if self._mirrored_outcomes:
            self._mirrored_outcomes.on_change(task)
        if committed and needs_vote(committed) and self.ledger.is_member:
            self.ledger.write(committed.with_next_vote())
        if row and committed and row.has_lost_the_cursor_of(committed):  # or it would be streamed again
            self.ledger.write(replace(row, end=row.end._replace(cursor=committed.end.cursor)))
        if row and row.end.kind is OutcomeKind.UNCONFIRMED and not row.rejected:
            self.expects_carrier_until = now + _EXPECT_CARRIER_S
        if not isinstance(primary := self.role, Primary):
            return
        primary.sequencer.on_change(task)
        self.delivery.recall.open_if_free(task)
        if self._handover:
            self._handover.on_change(task, now)
            self.routing.on_change(task)
        primary.overdue_tracker.on_change(task, now)

    def _adopt(self, sequencer: Sequencer, label: Label) -> None:
        """A parcel is admitted only after its row is committed. With mirrors, this one proves a gap.

        Its task may then be another volume's to decide, as in a sealed ledger, so it is not loaded.
        """
        self._context.recorder.count("parcel_adopted")
        ledger, parts = self.ledger, parse_task(label.task)
        has_trace = parts and ledger.index.tombstones.find(parts.barcode, parts.attempt)
        sequencer.adopt(label)
        if ledger.header.sealed or ledger.peers:
            ledger.write(replace(ledger.rows[label.task], void=True))
            sequencer.end(label.task, OutcomeKind.UNCONFIRMED)
        if not has_trace if ledger.header.sealed else ledger.peers:
            ledger.write_header(replace(ledger.header, gap_epoch=sequencer.epoch))


def _status_of(
    ledger: Replica, task: str, floor: Floor, claimant: NodeId | None, outlook: Outlook
) -> TaskStatus:
    """A committed task as a client sees it. Nothing is shown that is not committed."""
    row = ledger.committed[task]
    barcode, attempt, _, _ = parse_task(task) or TaskId(task, 1, ledger.owner)
    state, times = _state(row, claimant), row.times
    robot = claimant if state in (State.WAITING, State.CLAIMED) else row.carrier
    came_from = ledger.owner if row.origin == NOBODY else row.origin
    seen_at = row.eject if row.carrier_status.at_eject else came_from
    # A mirror whose plan is older than the task may not know where the eject station is.
    seen = state in (State.PICKED_UP, State.UNDELIVERABLE) and floor.knows(seen_at)
    has_had_a_carrier = row.picked or row.carrier != NOBODY or bool(row.permits)
    is_dated = row.lift_ms != UNWATCHED_LIFT and (row.shows_a_pickup or not row.open)
    picked_up_at = times.picked_up_at or None if is_dated else None
    overflow = None if row.wanted.overflow == NOBODY else row.wanted.overflow
    wanted = row.ejects, overflow, row.wanted.destination, row.requires
    return TaskStatus(
        TaskRequest(barcode, row.eject, row.terms.cutoff, row.level, attempt, *wanted),
        ledger.owner,
        state,
        robot=None if robot == NOBODY else robot,
        overdue=state is State.PICKED_UP and row.carrier_status.overdue,
        last_seen=floor.cell_of(seen_at) if seen and has_had_a_carrier else None,
        reason=None if row.open else row.end.kind.reason,
        task=task,
        saved_at=row.saved_at or None,
        loading_began_at=picked_up_at - row.lift_ms / 1000 if picked_up_at and row.lift_ms else None,
        picked_up_at=picked_up_at,
        ended_at=times.ended_at or None,
        expected_at=outlook.expected_at,
        at_risk=outlook.at_risk,
        trip=row.trip if row.picked and row.trip else None,
        tour=tuple(
            TourStop(barcode_of(one.task), one.eject, _state(one, one.carrier))
            for one in (ledger.committed.get(planned.task) for planned in outlook.tour)
            if one and one.picked
        ),
    )


def _state(row: Row, claimant: NodeId | None) -> State:
    if not row.open:
        return row.end.kind.state
    if row.shows_a_pickup:
        return State.PICKED_UP
    return State.WAITING if claimant in (None, NOBODY) else State.CLAIMED
