"""What every replica of a ledger does for eject stations: it grants unload permits and files receipts.

So parcels on their way are delivered, and their receipts kept, while their induct station is down.
"""

from collections.abc import Callable

from msgspec.structs import replace

from skerry.induct.pending_requests import PendingRequests
from skerry.ledger.replica import Replica
from skerry.model.ledger_rows import INCARNATIONS_MAX, OutcomeKind, Row, RowOutcome
from skerry.model.node_names import NOBODY, NodeId
from skerry.model.ports import Label, NodeContext
from skerry.net.wire.messages import Receipt, RejectReport, UnloadPermit, UnloadRequest, Wire

_PATIENCE_S = 1.0  # the other end asks again


class Delivery:
    def __init__(self, context: NodeContext, wire: Wire, ledger: Replica, pending: PendingRequests) -> None:
        self._me = context.me
        self._wall = context.wall
        self._recorder = context.recorder
        self._wire = wire
        self._ledger = ledger
        self._pending = pending

    def clear(self, eject: NodeId, incarnation: int, request: UnloadRequest, now: float) -> None:
        """Grants only once a value with this very request in it is committed, and that value isn't void.

        A row that has no room for another incarnation already counts as cleared to any. For such a row it is
        enough that a read quorum, asked after the request came, knows of no void.
        """
        ledger, task = self._ledger, request.label.task
        asked = (incarnation, request.number)

        def answer(granted: bool, void: bool = False) -> bool:
            self._wire.send(eject, UnloadPermit(incarnation, request.number, granted, void))
            return True

        def attempt(now: float) -> bool:
            committed = ledger.committed.get(task)
            if committed and not committed.deliverable:
                return answer(False, void=committed.end.kind is not OutcomeKind.DELIVERED)
            if committed and asked in committed.cleared:
                if self._me != ledger.owner:
                    self._recorder.count("cleared_by_mirror")
                return answer(True)
            return False

        def grant_if_deliverable() -> None:
            if (row := ledger.rows.get(task)) and row.deliverable:
                self._recorder.count("cleared_beyond_the_lives_kept")
                answer(True)

        def begin(row: Row | None) -> None:
            if row is None or not _may_carry(row, request):
                self._recorder.count("clearance_unknown_task" if row is None else "clearance_wrong_carrier")
                answer(False)
                return
            committed = ledger.committed.get(task)
            if (
                committed
                and len(committed.cleared) >= INCARNATIONS_MAX
                and incarnation > committed.cleared[-1][0]
            ):
                ledger.probe(task, grant_if_deliverable)
            elif row.deliverable:
                ledger.write(replace(row, picked=True, carrier=request.robot, cleared=(asked,)))
            self._pending.add(now, _PATIENCE_S, attempt, _nothing)

        if request.label.eject == eject:
            self._look_up(request.label, begin)

    def file(self, word: Receipt | RejectReport, now: float, filed: Callable[[], None]) -> None:
        """Calls back once the word has been committed, or has turned out to be of no use."""
        if isinstance(word, Receipt):
            self._file_receipt(word, now, filed)
        else:
            self._file_rejection(word, now, filed)

    def _file_receipt(self, receipt: Receipt, now: float, filed: Callable[[], None]) -> None:
        ledger, task = self._ledger, receipt.label.task

        def begin(row: Row | None) -> None:
            if row is None or not self._credible(row, receipt):
                self._recorder.count("receipt_unmatched")
                filed()
                return
            if row.end.kind is not OutcomeKind.DELIVERED:
                self._count(row, receipt)
                end = RowOutcome(OutcomeKind.DELIVERED, at=self._wall())
                ledger.write(replace(row, picked=True, carrier=receipt.robot, end=end))
            self._once_committed(
                task, lambda committed: committed.end.kind is OutcomeKind.DELIVERED, now, filed
            )

        known = ledger.rows.get(task)
        self._look_up(receipt.label, begin, ask=receipt.reported_by_robot or not (known and known.cleared))

    def _file_rejection(self, word: RejectReport, now: float, filed: Callable[[], None]) -> None:
        """It shows that no incarnation of the eject station took the parcel, whichever were cleared to."""

        def begin(row: Row | None) -> None:
            if row is None or not (row.open and row.cleared and row.carrier == word.robot):
                filed()
                return
            if not row.rejected:
                self._recorder.count("rejection_from_robot")
                self._ledger.write(replace(row, rejected=True))
            self._once_committed(row.task, lambda committed: committed.rejected, now, filed)

        self._look_up(word.label, begin, ask=True)

    def _once_committed(
        self, task: str, shows: Callable[[Row], bool], now: float, then: Callable[[], None]
    ) -> None:
        def attempt(now: float) -> bool:
            committed = self._ledger.committed.get(task)
            if done := committed is not None and shows(committed):
                then()
            return done

        self._pending.add(now, _PATIENCE_S, attempt, _nothing)

    def _look_up(self, label: Label, then: Callable[[Row | None], None], *, ask: bool = False) -> None:
        """A mirror may lag, but it and any other replica between them have all that has been committed."""

        def found() -> None:
            row = self._ledger.rows.get(label.task)
            then(row if row and row.eject == label.eject else None)

        if not self._ledger.recovered:
            return
        held = self._ledger.rows.get(label.task)
        if ask or held is None or held.eject != label.eject:  # it may have missed a redirection
            self._ledger.probe(label.task, found)
        else:
            found()

    def _credible(self, row: Row, receipt: Receipt) -> bool:
        """What was never cleared was never unloaded, so such a receipt is false."""
        if not receipt.reported_by_robot:
            may_have_forgotten = not self._ledger.peers or self._ledger.header.doubt_epoch > 0
            return bool(row.cleared) or may_have_forgotten
        # A robot's word counts only where evidence is lacking.
        doubtful = row.end.kind in (OutcomeKind.OPEN, OutcomeKind.UNCONFIRMED, OutcomeKind.DELIVERED)
        return doubtful and bool(row.cleared) and row.carrier == receipt.robot

    def _count(self, row: Row, receipt: Receipt) -> None:
        if receipt.reported_by_robot:
            self._recorder.count("receipt_from_robot")
        if self._me != self._ledger.owner:
            self._recorder.count("receipt_at_mirror")
        if not row.open:
            late = row.end.kind is OutcomeKind.UNCONFIRMED
            self._recorder.count("unconfirmed_corrected" if late else "receipt_contradicts_outcome")


def _may_carry(row: Row, request: UnloadRequest) -> bool:
    return row.carrier in (NOBODY, request.robot) and request.token in ("", row.token(request.robot))


def _nothing() -> None:
    pass
