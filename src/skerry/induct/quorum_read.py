"""Reading one task, at its station or at a mirror, without ever going back on an outcome.

Any replica may lag, the owner's too: while it was paused, its mirrors may have committed a receipt and told a
client. A final outcome is told at once. Anything less is told after a read quorum has answered, since that
has all that was committed. A mirror also asks one before it says which attempt of a barcode is the newest.
"""

from math import inf

from skerry.induct.ledger_roles import HeldLedger
from skerry.ledger.replica import Replica
from skerry.model.ledger_rows import OutcomeKind
from skerry.model.task_id import NEWEST, TaskId
from skerry.model.tasks import StatusCode, TaskResponse

GAP = "more than one copy of the ledger was lost, so tasks may be missing; an operator has to accept the loss"

EARLIER_MAX = 50
_PROBE_S = 0.25


class QuorumRead:
    """One client's read of one task."""

    def __init__(self, held: HeldLedger, wanted: TaskId) -> None:
        self._held = held
        self._wanted = wanted
        self._quorum = QuorumCheck(held.ledger, wanted.name)

    def poll(self, now: float) -> TaskResponse | None:
        held, ledger = self._held, self._held.ledger
        task = ledger.index.find(self._wanted.barcode, self._wanted.attempt) or ""
        committed = ledger.committed.get(task)
        # Only the station itself saves tasks, so only it knows that there is no newer attempt.
        identified = self._wanted.attempt != NEWEST or held.intake is not None
        if identified and committed and committed.end.kind > OutcomeKind.UNCONFIRMED:
            return self._found(task)
        answered = self._quorum.passed(now)
        # Nothing is committed without an only mirror. The station itself may have been retired unawares.
        members = ledger.generation.members if ledger.generation else ()
        needs_nobody = len(members) == 2 and ledger.owner in ledger.peers
        if not ledger.recovered or not (answered or (needs_nobody and self._quorum.probes > 1)):
            return None
        if (row := ledger.rows.get(task)) is None:
            return unknown(held)
        if committed and (committed.end.kind, committed.route) == (row.end.kind, row.route):
            return self._found(task)
        return None

    def _found(self, task: str) -> TaskResponse:
        held, ledger = self._held, self._held.ledger
        tasks = list(ledger.index.attempts(self._wanted.barcode).values())
        earlier = [other for other in tasks[: tasks.index(task)] if other in ledger.committed][-EARLIER_MAX:]
        statuses = tuple(map(held.status, reversed(earlier)))
        return TaskResponse(StatusCode.OK, held.status(task), earlier=statuses)


class QuorumCheck:
    """Asks until a read quorum has answered. The replicas that have retired a station don't answer it."""

    def __init__(self, ledger: Replica, task: str | None = None) -> None:
        self._ledger = ledger
        self._task = task  # whose row the replicas are to send
        self.probes = 0
        self._probe_at = -inf
        self._answered = False

    def passed(self, now: float) -> bool:
        if not self._answered and now >= self._probe_at:
            self._probe_at, self.probes = now + _PROBE_S, self.probes + 1
            self._ledger.probe(self._task, self._hear)
        return self._answered

    def _hear(self) -> None:
        self._answered = True


def unknown(held: HeldLedger) -> TaskResponse:
    if held.ledger.header.has_gap:
        return TaskResponse(StatusCode.UNAVAILABLE, detail=GAP)
    return TaskResponse(StatusCode.NOT_FOUND, detail="no such task, or its retention time has passed")
