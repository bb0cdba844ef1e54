"""The 410 answers: about a task that has only a tombstone left, or of which even that may be gone."""

from skerry.ledger.forgotten_tasks import forgotten_until, latest_forgotten_scan
from skerry.ledger.replica import Replica
from skerry.ledger.tombstones import Located, Tombstone
from skerry.model.ledger_rows import OutcomeKind
from skerry.model.task_id import ATTEMPT_MAX
from skerry.model.tasks import (
    SCANNED_TOO_LONG_AGO,
    WRITTEN_OFF,
    GoneTask,
    StatusCode,
    TaskRequest,
    TaskResponse,
)

_LOST = "this task may have been saved, and was lost with stations that were written off"
_TOO_OLD = (
    "scanned_at is older than the tasks that this station remembers, so this may repeat one that has ended. "
    "If the parcel still waits, scan it again"
)
_TOO_BUSY = (
    "this station has forgotten a task whose scanner's clock may have been ahead, and have shown this very "
    "time. It can't tell whether this is a repeat. If it is none, send Skerry-Position for scanned_at"
)


def pruned(ledger: Replica, tombstone: Tombstone) -> TaskResponse:
    barcode, attempt, kind, eject = tombstone
    newest = ledger.index.newest_attempt(barcode)
    next_attempt = newest + 1 if newest < ATTEMPT_MAX else None
    advice = f". If the parcel comes again, submit it as attempt {next_attempt}" if next_attempt else ""
    if kind is OutcomeKind.OPEN:
        gone = GoneTask(barcode, ledger.owner, attempt, reason=WRITTEN_OFF, next_attempt=next_attempt)
        return TaskResponse(StatusCode.GONE, detail=_LOST + advice, gone=gone)
    outcome = f"{kind.state} ({kind.reason})" if kind.reason else kind.state
    detail = f"attempt {attempt} ended as {outcome}, and its details are no longer kept{advice}"
    gone = GoneTask(barcode, ledger.owner, attempt, kind.state, kind.reason, eject, next_attempt)
    return TaskResponse(StatusCode.GONE, detail=detail, gone=gone)


def written_off(ledger: Replica, barcode: str, attempt: int) -> TaskResponse:
    """For a task of which a ledger has no trace, if that does not prove that it was never saved."""
    gone = GoneTask(barcode, ledger.owner, attempt or None, reason=WRITTEN_OFF)
    return TaskResponse(StatusCode.GONE, detail=_LOST, gone=gone)


def refusal_to_save(
    ledger: Replica, task_request: TaskRequest, scanned_at: float | None, wall: float
) -> TaskResponse | None:
    """For a submission that has no row: why it may be a late repeat, and so must not be saved."""
    barcode, attempt, tombstones = task_request.barcode, task_request.attempt, ledger.index.tombstones
    if (newest := tombstones.find(barcode)) and attempt <= newest.tombstone.attempt:
        if found := tombstones.find(barcode, attempt):
            return pruned(ledger, found.tombstone)
        if isinstance(ledger.index.look_up(barcode), Located):  # or else a row says so
            detail = f"this id has been saved as attempt {newest.tombstone.attempt}"
            return TaskResponse(StatusCode.CONFLICT, detail=detail)
    if scanned_at is None or scanned_at > (latest := latest_forgotten_scan(ledger, wall)):
        return None
    if wall <= latest and forgotten_until(ledger, wall) < scanned_at:  # a new scan would fare no better
        return TaskResponse(StatusCode.UNAVAILABLE, detail=_TOO_BUSY)
    gone = GoneTask(barcode, ledger.owner, attempt, reason=SCANNED_TOO_LONG_AGO)
    return TaskResponse(StatusCode.GONE, detail=_TOO_OLD, gone=gone)
