"""The evidence that an answer about tasks needs, so that it never goes back on one that a client has had.

Any replica may lag, the owner's too: while it was paused or cut off, its mirrors may have committed a receipt
and told a client, or it may have been retired or replaced. So there are two rules, for every kind of answer.

1. It shows only what is committed, so that every later read quorum has that too.
2. It shows all that was committed when its request came. For that a read quorum is asked, and whatever they
   hold is committed first.

Two answers can do without a quorum: a task that this very request has saved, since its commit is the
evidence, and a final outcome, since nothing follows it until its name is free again, weeks later.
`Answering._answer` holds every other answer back.

Evidence lapses when the ledger's horizon moves. A replica that has missed the renewal of an open row then
drops that row, and has to ask for it again.

No answer shows a delivery before its times are decided (see `model.delivery_times`), another outcome while a
write-off could take it back (see `ledger.final_outcomes`), or a task as waiting whose parcel is known to have
been picked up (see `HandoverControl.is_out_of_date`).

The answer to a write says that no earlier write will act any more. So it also waits for a proposed route.
"""

from collections.abc import Iterable
from functools import partial
from math import inf

from msgspec.structs import replace

from skerry.induct.roles.gone_tasks import pruned, written_off
from skerry.induct.roles.ledger_roles import HeldLedger
from skerry.ledger.final_outcomes import is_withheld
from skerry.ledger.tombstones import Located
from skerry.model.ledger_rows import OutcomeKind, Row
from skerry.model.node_names import NodeId
from skerry.model.requests import Answer, EvacuationReport, OutcomeListing, TaskListing
from skerry.model.task_id import NEWEST, TaskId, parse_task
from skerry.model.tasks import EARLIER_MAX, StatusCode, TaskResponse, TaskStatus

GAP = "too many copies of the ledger were lost, so tasks may be missing; an operator has to accept the loss"

OUT_OF_DATE = (
    "this station's files are old: a parcel that they show as waiting has been picked up. "
    "Its task can be read again once it has reached its chute, or has ended"
)

_PROBE_S = 0.25
_QUORUM_WAIT_S = 1.0  # after this, a mirror tells a final outcome though no read quorum has answered
_NAME_LASTS_S = 86_400.0  # no belt can use up a ledger's tombstones in so short a time
_PROMISE_NOTHING = (StatusCode.UNAVAILABLE, StatusCode.STALE)


class ReadEvidence:
    """For one request about one ledger. `about` is the name or id of its task, if it has only one."""

    def __init__(
        self,
        held: HeldLedger,
        about: TaskId | None = None,
        *,
        with_earlier: bool = False,
        is_write: bool = False,
    ) -> None:
        self.held = held
        self.saved = False  # this request has written its task's row
        self.is_out_of_date = False  # the latest answer showed a row that is known to be old
        self._ledger = held.ledger
        self._about = about
        self._with_earlier = with_earlier  # the answer lists the barcode's earlier attempts too
        self._is_write = is_write
        self._quorum_due = inf
        self._begin()

    def _begin(self) -> None:
        self._horizon = self._ledger.header.horizon
        self._probe_at = -inf
        self._probed = False
        self._round = self._ledger.next_read_repair
        self._owed: list[Row] | None = None  # the rows that were not committed when that round had ended

    @property
    def is_undone(self) -> bool:
        """A lost history may have taken its task further, unless that has a final outcome, or is a lost
        task's parcel that was found on the belt and given up."""
        if not (self._ledger.header.is_undone and self._about and (task := row_of(self.held, self._about))):
            return False
        row = self._ledger.rows[task]
        return row.end.kind <= OutcomeKind.UNCONFIRMED and not (row.adopted and row.void)

    def supports(self, answer: Answer, now: float) -> bool:
        """Whether the answer may be given now. If not, it asks for what is lacking."""
        tasks = [status.task for status in _statuses_in(answer)]
        self.is_out_of_date = any(map(self.held.is_out_of_date, tasks))
        if self.is_out_of_date or any(is_withheld(self._ledger.committed[task]) for task in tasks):
            return False
        if answer.code in _PROMISE_NOTHING or (self.saved and answer.code is StatusCode.SAVED):
            return True
        if self._is_write and any(_may_yet_be_redirected(self._ledger.rows[task]) for task in tasks):
            return False
        if not self._ledger.recovered or self._ledger.keepers_yet_to_vouch:
            return False
        if not self._ledger.header.epoch:  # its owner has yet to say whether it replaces a lost ledger
            return False
        if self._ledger.header.horizon != self._horizon:
            self._begin()
        if isinstance(answer, OutcomeListing) and answer.code is StatusCode.GONE:
            return True
        if isinstance(answer, OutcomeListing) and answer.outcomes:
            return all(self._is_final(one.status) for one in answer.outcomes) or self._has_every_row(now)
        if not isinstance(answer, TaskResponse):
            return self._has_every_row(now)
        if answer.gone and (answer.earlier or self.held.intake is None):  # it names the next attempt
            return self._has_every_row(now)
        if (status := answer.status) is None:
            return self._has_asked(now)
        attempt = status.task_request.attempt
        earlier = attempt - 1 if self._with_earlier else 0  # so many there may be
        # Only a quorum can say which attempt of a barcode is the newest, or that one was never saved.
        named = self._about is not None and self._about.attempt == attempt
        if (
            named
            and all(map(self._is_final, (status, *answer.earlier)))
            and self._lacks_none(answer, earlier)
        ):
            return self._is_not_pruned(status, now)
        if earlier:
            return self._has_every_row(now)
        return self._has_asked(now) and self._is_committed(self._ledger.rows[status.task])

    def _lacks_none(self, answer: TaskResponse, highest: int) -> bool:
        """Each attempt that belongs in its list of earlier ones is there, or is known to be pruned."""
        assert self._about is not None
        listed = {status.task_request.attempt for status in answer.earlier}
        belonging = range(min(listed) if len(listed) == EARLIER_MAX else 1, highest + 1)
        return not belonging or self._ledger.index.are_pruned(self._about.barcode, belonging, but=listed)

    def _is_final(self, status: TaskStatus) -> bool:
        return self._ledger.committed[status.task].end.kind > OutcomeKind.UNCONFIRMED

    def _is_not_pruned(self, outcome: TaskStatus, now: float) -> bool:
        """A read quorum is asked for its horizon, since the task may be 410 by now, or its name used again.

        An outcome that can't be another task's does without: at once at its own station, which does the
        pruning, and at a mirror if no quorum answers.
        """
        self._quorum_due = min(self._quorum_due, now + _QUORUM_WAIT_S)
        may_do_without = self.held.intake is not None or now >= self._quorum_due
        is_the_one = str(self._about) == outcome.task or self.held.age_s(outcome) < _NAME_LASTS_S
        return (may_do_without and is_the_one) or self._has_asked(now)

    def _has_asked(self, now: float) -> bool:
        """A read quorum has sent the task's row. The replicas that have retired a station don't answer it."""
        ask = self._about.name if self._about else None
        on_probed = partial(self._on_probed, self._horizon)
        if not self._probed and now >= self._probe_at and self._ledger.probe(ask, on_probed):
            self._probe_at = now + max(_PROBE_S, self._ledger.round_trips.repeat_s())
        return self._probed

    def _on_probed(self, horizon: int) -> None:
        self._probed |= horizon == self._horizon

    def _has_every_row(self, now: float) -> bool:
        ledger = self._ledger
        if self._owed is None:
            if not ledger.read_repair(self._round, now):
                return False
            self._owed = [ledger.rows[task] for task in ledger.commits.behind]
        self._owed = [row for row in self._owed if not self._is_committed(row)]
        return not self._owed

    def _is_committed(self, row: Row) -> bool:
        """As far as a client can see it. A row that a new generation has dropped is owed no longer."""
        ledger = self._ledger
        if (held := ledger.rows.get(row.task)) is None or row.is_page:
            return True
        committed = ledger.committed.get(row.task)
        if committed and _shown(committed) in (_shown(held), _shown(committed.join(row))):
            return True
        ledger.hasten(row.task)
        return False


def _statuses_in(answer: Answer) -> Iterable[TaskStatus]:
    if isinstance(answer, EvacuationReport):
        return *answer.cancelled, *answer.in_doubt
    if isinstance(answer, TaskResponse):
        return (answer.status, *answer.earlier) if answer.status else answer.earlier
    return answer.tasks if isinstance(answer, TaskListing) else (one.status for one in answer.outcomes)


def _may_yet_be_redirected(row: Row) -> bool:
    return row.proposed is not None and row.open and not row.void


def _shown(row: Row) -> tuple[object, ...]:
    _, overdue, at_eject = row.carrier_status
    way = row.route, row.eject, row.origin
    pickup = row.picked, row.shows_a_pickup, row.carrier
    return row.end.kind, way, row.priority, pickup, overdue, at_eject, row.times


def meant(barcode: str, attempt: int, induct: NodeId, uid: str | None) -> TaskId | None:
    """What a request asks for: a task's id if it has a `uid`, or else a name. None if the two disagree."""
    if uid is None:
        return TaskId(barcode, attempt, induct)
    if (parts := parse_task(uid)) is None or not (parts.nonce and parts.attempt):
        return None
    is_alike = (parts.barcode, parts.induct) == (barcode, induct) and attempt in (NEWEST, parts.attempt)
    return parts if is_alike else None


def row_of(held: HeldLedger, wanted: TaskId) -> str | None:
    """With an id it finds no other task, such as one that has taken a forgotten task's attempt."""
    found = held.ledger.index.look_up(wanted.barcode, wanted.attempt)
    return found if isinstance(found, str) and (not wanted.nonce or found == str(wanted)) else None


def read(held: HeldLedger, wanted: TaskId) -> TaskResponse | None:
    """One task as this replica has it. Unless it is asked for by its id, the earlier attempts come too."""
    ledger = held.ledger
    if not ledger.recovered:
        return None
    if (task := row_of(held, wanted)) is None:
        answer = without_a_row(held, wanted)
        attempt = (answer.gone.attempt or 0) if answer.gone else 0
    elif task in ledger.committed:
        answer = TaskResponse(StatusCode.OK, status := held.status(task))
        attempt = status.task_request.attempt
    else:
        ledger.hasten(task)
        return None
    attempts = {} if wanted.nonce else ledger.index.attempts(wanted.barcode)
    earlier = [other for lower, other in attempts.items() if lower < attempt and other in ledger.committed]
    return replace(answer, earlier=tuple(map(held.status, reversed(earlier[-EARLIER_MAX:]))))


def without_a_row(held: HeldLedger, wanted: TaskId) -> TaskResponse:
    if isinstance(found := held.ledger.index.look_up(wanted.barcode, wanted.attempt), Located):
        return pruned(held.ledger, found.tombstone)
    if held.ledger.header.has_gap:
        return TaskResponse(StatusCode.UNAVAILABLE, detail=GAP)
    if held.ledger.header.may_lack_tasks:
        return written_off(held.ledger, wanted.barcode, wanted.attempt)
    lost = ", or it was lost with copies of the ledger" if held.ledger.header.gap_epoch else ""
    return TaskResponse(StatusCode.NOT_FOUND, detail=f"no such task{lost}")
