"""What every replica of a ledger does for eject stations: it grants unload permits and commits receipts.

Since any replica can do this, parcels on their way are delivered while their induct station is down.
A row's `permits` are the incarnations of eject stations that were permitted to unload the parcel. A chute
that can't be given one is told where to send the carrier (`directions.py`).

A robot may be in false hands, and labels and tokens can be overheard. So its word counts only where the
station that should know can't say. Whether it was given a parcel is for the belt to say (`_hear_the_belt`),
and whether it was unloaded is for the eject station (`_hear_the_chute`).
"""

from collections.abc import Callable, Generator
from functools import partial
from math import inf
from typing import NamedTuple

from msgspec.structs import replace

from skerry.induct.chutes.states import ChuteStates
from skerry.induct.loading.handover import HandoverControl
from skerry.induct.outcomes.directions import Director
from skerry.induct.outcomes.permit_recall import PermitRecall
from skerry.induct.pending_requests import PendingRequests, Steps
from skerry.ledger.replica import Replica
from skerry.model.evidence import ParcelEvidence
from skerry.model.ledger_rows import EPOCH_SHIFT, OutcomeKind, Row, RowOutcome
from skerry.model.node_names import NOBODY, NodeId
from skerry.model.permits import INCARNATIONS_MAX
from skerry.model.ports import Label, NodeContext
from skerry.net.dock import AskOutcome, Outcome
from skerry.net.wire.messages import (
    Account,
    AskAccount,
    Receipt,
    RejectReport,
    RelayQuestion,
    SendOn,
    UnloadPermit,
    UnloadRequest,
    Wire,
)

_PATIENCE_S = 1.0  # the other end asks again
_SILENT_S = 1.5  # a station that has been asked for this long, and has not answered, is taken to be down
_UNIX_MAX_S = 1e11  # a stolen key may send a time that no date can show
_ROUND_TRIPS_A_COMMIT = 3  # with the ways from and to the eject station, and a margin
_ASKED_ALONE_S = 0.1  # the owner is, before its mirrors are
_ASKED_AGAIN_S = 10.0  # a later request is another
_ASKERS_KEPT = 256
_ASK_S = 0.1
_ASKS = 5  # at least, in case this station was paused


class _Heard(NamedTuple):
    account: Account
    at: float


class Delivery:
    """Answers eject stations for one ledger, each time once the answer is committed."""

    def __init__(
        self,
        context: NodeContext,
        wire: Wire,
        ledger: Replica,
        pending: PendingRequests,
        chutes: ChuteStates,
        handover: HandoverControl | None,
    ) -> None:
        """`handover` is given for the station's own ledger."""
        self._context = context
        self._recorder = context.recorder
        self._wire = wire
        self._ledger = ledger
        self._pending = pending
        self._chutes = chutes
        self._handover = handover
        self.recall = PermitRecall(wire, ledger, context.recorder)
        self._director = Director(context, ledger, chutes, self.recall)
        self._asked_at: dict[tuple[Label, type], tuple[float, float]] = {}  # first and last
        self._accounts: dict[Label, _Heard] = {}  # those that came lately

    def on_unload_request(self, eject: NodeId, incarnation: int, request: UnloadRequest, now: float) -> None:
        if request.label.eject == eject and not self._leaves_it_to_the_owner(request, now):
            known = self._ledger.rows.get(request.label.task)
            probe = not (known and known.picked and self._director.is_welcome(known, request))
            if request.asks_drain:
                self._chutes.read_drain(eject, incarnation)
            steps = partial(self._permit, incarnation, request)
            self._start(
                request.label, steps, now, probe=probe, comes_from=(request.bound_for, *request.avoid)
            )

    def on_account(self, sender: NodeId, account: Account, now: float) -> None:
        peers = self._ledger.peers
        if sender == account.label.eject and account.asker in peers:
            self._wire.send(account.asker, account)
        if account.asker != self._context.me or not (sender == account.label.eject or sender in peers):
            return
        self._accounts = {label: old for label, old in self._accounts.items() if now < old.at + _SILENT_S}
        if account.label.task in self._ledger.rows:
            self._accounts[account.label] = _Heard(account, now)

    def commit(self, report: Receipt | RejectReport, now: float, acknowledge: Callable[[], None]) -> None:
        """Calls back once the report has been committed, or has turned out to be of no use."""
        if isinstance(report, RejectReport):
            self._start(report.label, partial(self._commit_rejection, report, acknowledge), now, probe=True)
        elif not self._leaves_it_to_the_owner(report, now):
            known = self._ledger.rows.get(report.label.task)
            is_enough = known and report.label.eject in known.holders and _is_borne_out(known, report)
            probe = report.reported_by_robot or not is_enough
            self._start(report.label, partial(self._commit_receipt, report, acknowledge), now, probe=probe)

    def _leaves_it_to_the_owner(self, request: UnloadRequest | Receipt, now: float) -> bool:
        """An eject station soon asks every replica, and each would have the same change committed. So while
        stations are late, a mirror ignores it for as long as an owner that works may take."""
        ledger, about = self._ledger, (request.label, type(request))
        if self._context.me == ledger.owner or ledger.owner not in ledger.peers_in_step:
            return False
        patience_s = _ROUND_TRIPS_A_COMMIT * ledger.round_trips.recent_s - _ASKED_ALONE_S
        first_at, last_at = self._asked_at.pop(about, (now, now))
        first_at = first_at if now < last_at + _ASKED_AGAIN_S else now
        if patience_s > 0:
            self._asked_at[about] = first_at, now
            if len(self._asked_at) > _ASKERS_KEPT:
                del self._asked_at[next(iter(self._asked_at))]
        return now < first_at + patience_s

    def tell_outcome(self, ask: AskOutcome, now: float, tell: Callable[[Outcome], None]) -> None:
        """For a carrier. A task that a read quorum doesn't know has been pruned, and would get no permit."""

        def steps(row: Row | None) -> Steps:
            if row and not row.open:
                row = yield from self._until_committed(row, lambda row: not row.open)
            tell(Outcome(ask.label.task, row is None or not row.open, row.eject if row else NOBODY))

        self._start(ask.label, steps, now, probe=True)

    def _start(
        self,
        label: Label,
        steps: Callable[[Row | None], Steps],
        now: float,
        *,
        probe: bool = False,
        comes_from: tuple[NodeId, ...] = (),
    ) -> None:
        """Starts a request with the parcel's row. This replica may lag, so in doubt it first asks others.

        A replica that has missed an open row's renewal drops that row when the horizon moves. So a request
        whose row may have gone in that way gets no answer, and the other end asks again.
        """
        horizon = self._ledger.header.horizon

        def while_held(row: Row | None) -> Steps:
            for _ in steps(row):
                yield
                if label.task not in self._ledger.rows:
                    return

        def found() -> None:
            row = self._ledger.rows.get(label.task)
            if row is None and self._ledger.header.horizon != horizon:
                return
            row = row if row and _may_be_bound_for(row, (label.eject, *comes_from)) else None
            self._pending.start(while_held(row), now + _PATIENCE_S + (_SILENT_S if probe else 0.0))

        if not self._ledger.recovered:
            return
        held = self._ledger.rows.get(label.task)
        if probe or held is None or label.eject not in held.chutes:  # it may have missed a redirection
            self._ledger.probe(label.task, found)
        else:
            found()

    def _permit(self, incarnation: int, request: UnloadRequest, row: Row | None) -> Steps:
        """Grants the permit only once a row that lists this very request is committed, and is not void.

        A row lists up to four incarnations. Once the list is full, we assume that any incarnation may have
        been permitted. It is then enough that a read quorum, asked after the request came, knows of no void.
        So it is if the row lists a higher number of this incarnation, which a stolen key may have put there.
        """
        if row and row.deliverable:
            yield from self._wait_for_other_incarnations(incarnation, row)
            row = yield from self._hear_the_belt(row)
        if row is None or not self._may_carry(row, request):
            self._recorder.count("clearance_unknown_task" if row is None else "clearance_wrong_carrier")
            self._refuse(incarnation, request)
            return
        if row.deliverable and request.bound_for in request.avoid and request.bound_for in row.chutes:
            self._chutes.tell_of_complaint(request.bound_for)
        if row.deliverable and ParcelEvidence.MISTAKEN in request.evidence:
            yield from self._send_on(incarnation, request, row, None)
            return
        if request.unused and row.deliverable:
            row = self.recall.release(row, request.label.eject, request.unused, is_denied=request.is_denied)
        if row.deliverable and not self._director.is_welcome(row, request):
            chute = yield from self._director.chute_for(request)
            row = self._ledger.rows[row.task]
            if row.deliverable and not self._director.is_welcome(row, request):
                yield from self._send_on(incarnation, request, row, chute)
                return
        if row.deliverable and row.needs_new_round_for(request.label.eject, incarnation):
            self._ledger.write(row.with_round_closed())
            yield from self.recall.open_next_round(row.task)
            row = self._ledger.rows[row.task]
            if not self._director.is_welcome(row, request):
                return
        asked, committed = (incarnation, request.number), self._ledger.committed.get(row.task)
        permits = committed.permits if committed and committed.permit_round == row.permit_round else ()
        overtaken = dict(permits).get(incarnation, -inf) > request.number
        if overtaken or (len(permits) >= INCARNATIONS_MAX and incarnation > permits[-1][0]):
            self._ledger.probe(row.task, partial(self._grant_unlisted, incarnation, request, row))
        elif row.deliverable:
            self._ledger.write(self._as_carried(row, request).with_permit(request.label.eject, *asked))
        committed = yield from self._until_committed(
            row, lambda row: not row.deliverable or asked in row.permits
        )
        if not committed.deliverable:
            self._refuse(incarnation, request, void=committed.end.kind is not OutcomeKind.DELIVERED)
        elif request.loading < committed.loading:  # its belt has withdrawn the parcel meanwhile
            self._refuse(incarnation, request)
        elif self._director.is_welcome(committed, request):  # or another chute or a redirect has come between
            if self._context.me != self._ledger.owner:
                self._recorder.count("cleared_by_mirror")
            yield from self._grant(incarnation, request)

    def _as_carried(self, row: Row, request: UnloadRequest) -> Row:
        is_known = row.picked or self._belts_carrier(row) == request.robot
        row = _with_evidence(row, request.evidence)
        if row.trip and request.may_charge:  # before it goes on with the other parcels
            row = row.bound_for(row.eject, row.origin, may_charge=True)
        return replace(row, picked=True, carrier=request.robot) if is_known else row

    def _send_on(self, incarnation: int, request: UnloadRequest, row: Row, chute: NodeId | None) -> Steps:
        """The new heading is committed first, since the carrier's timer goes by it."""
        asker = request.label.eject
        if chute is None:  # its robot will use the reject lane, so there must be no permit after this
            self._recorder.count("clearance_for_no_chute")
            self._ledger.write(replace(self._as_carried(row, request), void=True))
            yield from self._until_committed(row, lambda later: later.void)
            self._refuse(incarnation, request)
            return
        goes_back = chute == row.eject and chute in (request.bound_for, *request.avoid)
        origin = row.origin if goes_back else asker
        sent = self._as_carried(row, request).bound_for(chute, origin, may_charge=request.may_charge)
        if sent != row:
            self._recorder.count("chute_changed_on_the_way", chute != row.eject)
            self._ledger.write(sent)
        elif self._ledger.committed.get(row.task) != row:
            self._ledger.hasten(row.task)
        yield from self._until_committed(row, lambda later: later.heading >= sent.heading)
        self._wire.send(asker, SendOn(incarnation, request.number, chute, self._chutes.says_blocked(chute)))

    def _wait_for_other_incarnations(self, incarnation: int, row: Row) -> Steps:
        """Lists one new incarnation at a time, so that restarts don't fill the list while nothing commits."""
        listed, committed = dict(row.permits), self._ledger.committed.get(row.task)
        if incarnation not in listed and listed.keys() - dict(committed.permits if committed else ()).keys():
            self._ledger.hasten(row.task)
            yield from self._until_committed(row, lambda later: later.join(row) == later)

    def _hear_the_belt(self, row: Row) -> Generator[None, None, Row | None]:
        """Gives the belt's station time to turn a false carrier away: the eject station is asking it too.

        A belt that holds no loading back may have loaded the parcel without telling anybody. So if its
        station is down the permit is granted, but does not count as a pickup, and names no carrier.
        """
        until = self._wire.now + _SILENT_S
        while (latest := self._ledger.rows.get(row.task)) and _may_be_bound_for(latest, row.chutes):
            if latest.picked or self._belts_carrier(latest) is not None or self._wire.now >= until:
                return latest
            yield
        return None

    def _belts_carrier(self, row: Row) -> NodeId | None:
        """NOBODY for a parcel on the belt, the robot for a loading in doubt, and None if that isn't known."""
        if row.picked:
            return None
        if self._handover is None:
            is_intact = row.serial >> EPOCH_SHIFT > self._ledger.header.doubt_epoch
            return row.carrier if is_intact else None
        if doubt := self._handover.doubts.get(row.task):
            return doubt.robot
        is_on_the_belt = row.task in self._handover.parcels and not self._handover.unaccounted_for([row.task])
        return NOBODY if is_on_the_belt else None

    def _may_have_had(self, row: Row, robot: NodeId) -> bool:
        return row.carrier in (NOBODY, robot) and self._belts_carrier(row) in (None, robot)

    def _may_carry(self, row: Row, request: UnloadRequest) -> bool:
        """A ledger that has gone back in time may lack the latest loading, so a higher number counts."""
        has_its_token = request.token in ("", row.token(request.robot, request.loading))
        return self._may_have_had(row, request.robot) and request.loading >= row.loading and has_its_token

    def _grant_unlisted(self, incarnation: int, request: UnloadRequest, earlier: Row) -> None:
        if (
            (row := self._ledger.rows.get(request.label.task))
            and row.permit_round == earlier.permit_round
            and row.deliverable
            and request.loading >= row.loading
            and self._director.is_welcome(row, request)
        ):
            self._recorder.count("cleared_beyond_the_lives_kept")
            self._pending.start(self._grant(incarnation, request), self._wire.now + _PATIENCE_S)

    def _grant(self, incarnation: int, request: UnloadRequest) -> Steps:
        chute, service = request.label.eject, None
        while request.asks_drain and (service := self._chutes.read_drain(chute, incarnation)) is None:
            yield
        self._wire.send(chute, UnloadPermit(incarnation, request.number, True, False, service))

    def _refuse(self, incarnation: int, request: UnloadRequest, *, void: bool = False) -> None:
        self._wire.send(request.label.eject, UnloadPermit(incarnation, request.number, False, void))

    def _commit_receipt(self, receipt: Receipt, acknowledge: Callable[[], None], row: Row | None) -> Steps:
        if row and receipt.reported_by_robot and row.end.kind is not OutcomeKind.DELIVERED:
            is_credible = self._credible(row, receipt)
            account = (yield from self._hear_the_chute(receipt)) if is_credible else None
            if account and account.unloading:  # the robot must keep its word, in case the station crashes
                return
            row = self._ledger.rows.get(row.task)
            if row and account and not row.may_have_used_a_permit(account.unused, receipt.label.eject):
                row = None
        if row is None or not self._credible(row, receipt):
            self._recorder.count("receipt_unmatched")
        elif not _is_borne_out(row, receipt):  # the sequencer ends it
            self._ledger.write(_with_evidence(row, receipt.evidence | ParcelEvidence.DROPPED))
            yield from self._until_committed(row, lambda row: ParcelEvidence.DROPPED in row.evidence)
        else:
            if row.end.kind is not OutcomeKind.DELIVERED:
                # Several replicas may get the receipt, so none of them writes its own time.
                has_time = not receipt.reported_by_robot and 0 < receipt.at < _UNIX_MAX_S
                end = RowOutcome(OutcomeKind.DELIVERED, at=receipt.at if has_time else 0.0)
                self._count(row, receipt)
                delivered = row.with_end(end, receipt.label.eject)
                if row.carrier not in (NOBODY, receipt.robot) and not self._ledger.peers:
                    delivered = replace(delivered, call_offs=row.call_offs + 1)  # an old disk has missed one
                self._ledger.write(replace(delivered, picked=True, carrier=receipt.robot))
            yield from self._until_committed(row, lambda row: row.end.kind is OutcomeKind.DELIVERED)
        acknowledge()

    def _hear_the_chute(self, report: Receipt) -> Generator[None, None, Account | None]:
        """The eject station's account of the parcel's permits, or None if no replica can get one."""
        if report.account:
            return report.account
        label, since, asked_at, asks = report.label, self._wire.now, -inf, 0
        while (heard := self._accounts.get(label)) is None or heard.at < since:
            if self._wire.now >= asked_at + _ASK_S:
                if asks >= _ASKS and self._wire.now >= since + _SILENT_S:
                    return None
                self._wire.send(label.eject, ask := AskAccount(label, self._context.me))
                for peer in self._ledger.peers if asks % _ASKS == 1 else ():
                    self._wire.send(peer, RelayQuestion(label.eject, ask))
                asked_at, asks = self._wire.now, asks + 1
            yield
        return heard.account

    def _commit_rejection(
        self, report: RejectReport, acknowledge: Callable[[], None], row: Row | None
    ) -> Steps:
        """The report decides no outcome, but shows that no word of a drop is to be waited for.

        A replica behind a split may yet commit a permit, or the carrier's name, that no other has seen. So
        the report is kept though the row lists no permit, and is not acknowledged while it has neither.
        """
        row = row if row and report.loading >= row.loading else None
        if row and row.open and row.carrier == NOBODY and not row.permits:
            return
        if row and row.open and self._may_have_had(row, report.robot):
            if not row.rejected:
                self._recorder.count("rejection_from_robot")
                self._ledger.write(replace(row, rejected=True))
            yield from self._until_committed(row, lambda row: row.rejected)
        acknowledge()

    def _until_committed(self, row: Row, shows: Callable[[Row], bool]) -> Generator[None, None, Row]:
        while (committed := self._ledger.committed.get(row.task)) is None or not shows(committed):
            yield
        return committed

    def _credible(self, row: Row, receipt: Receipt) -> bool:
        """No parcel is unloaded without a permit, so a receipt for a chute that holds none is false."""
        is_holder = receipt.label.eject in row.holders
        if not receipt.reported_by_robot:
            may_have_forgotten = not self._ledger.peers or self._ledger.header.doubt_epoch > 0
            return is_holder or may_have_forgotten
        # A robot's report counts only where evidence is lacking.
        doubtful = row.end.kind in (OutcomeKind.OPEN, OutcomeKind.UNCONFIRMED, OutcomeKind.DELIVERED)
        return doubtful and is_holder and row.bears_out_a_drop and self._may_have_had(row, receipt.robot)

    def _count(self, row: Row, receipt: Receipt) -> None:
        if receipt.reported_by_robot:
            self._recorder.count("receipt_from_robot")
        if self._context.me != self._ledger.owner:
            self._recorder.count("receipt_at_mirror")
        if not row.open:
            late = row.end.kind is OutcomeKind.UNCONFIRMED
            self._recorder.count("unconfirmed_corrected" if late else "receipt_contradicts_outcome")


def _with_evidence(row: Row, evidence: ParcelEvidence) -> Row:
    """Adds what a chute has told. If clients may have been shown a pickup on its vehicle's bare word, as by
    an earlier release, that word is not put in doubt again."""
    if ParcelEvidence.SEEN in evidence:
        evidence |= ParcelEvidence.BROUGHT
    if row.picked_up_at and ParcelEvidence.SEEN not in row.evidence:
        evidence &= ~ParcelEvidence.UNVOUCHED
    if ParcelEvidence.MISTAKEN in evidence and row.shows_a_pickup:
        evidence |= ParcelEvidence.SHOWN
    return replace(row, evidence=row.evidence | evidence)


def _is_borne_out(row: Row, receipt: Receipt) -> bool:
    return _with_evidence(row, receipt.evidence).bears_out_a_drop


def _may_be_bound_for(row: Row, chutes: tuple[NodeId, ...]) -> bool:
    """If not, the label is false, or newer than a ledger that has lost a redirect."""
    return row.route.is_late or any(chute in row.chutes for chute in chutes)
