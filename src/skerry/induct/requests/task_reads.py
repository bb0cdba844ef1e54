"""A client's reads of this station's ledger, or of one that it mirrors: a task or a list."""

from collections.abc import Callable
from itertools import islice

from skerry.induct.requests.answering import NO_SUCH_ID, Answering
from skerry.induct.roles.quorum_read import GAP, ReadEvidence, meant, read
from skerry.model.ledger_rows import OutcomeKind
from skerry.model.node_names import NodeId
from skerry.model.requests import PAGE_MAX, Query, Reply, TaskListing
from skerry.model.task_id import NEWEST, is_barcode
from skerry.model.tasks import NOT_SAVED_SO_FAR, OUTCOMES, StatusCode, TaskResponse, TaskStatus

_OWNER_HAS = 0.75  # of the time for an answer, in which to agree to a mirror's 404
_OWNER_IS_AWAY = TaskResponse(StatusCode.UNAVAILABLE, detail=NOT_SAVED_SO_FAR)


def _newest_known(status: TaskStatus) -> TaskResponse | None:
    """A final outcome is true of its attempt, but only a quorum can say that there is no newer one."""
    if status.state not in OUTCOMES or status.reason == OutcomeKind.UNCONFIRMED.reason:
        return None
    attempt = status.task_request.attempt
    detail = (
        f"attempt {attempt} ended as {status.state}, but too few replicas of the ledger answer to say "
        f"whether there is a newer one: ask for attempt {attempt}"
    )
    return TaskResponse(StatusCode.UNAVAILABLE, detail=detail)


class TaskReads(Answering):
    def read(
        self,
        induct: NodeId,
        barcode: str,
        now: float,
        reply: Reply,
        attempt: int = NEWEST,
        stamp: str | None = None,
        *,
        may_write: bool = True,
        uid: str | None = None,
        waits: bool = True,
    ) -> None:
        """A task of this station or of one that it mirrors: 200, 404, 410, 422 (no mirror of it) or 503.

        A client that may not write has no late copies, so nothing is saved about its 404. Nor is it about
        that for a `uid`, which no later task can have. Unless it `waits`, a mirror's 404 that needs the
        station's word is a 503 at once.
        """
        if (held := self._held_for(induct)) is None:
            reply(TaskResponse(StatusCode.INVALID, detail=self._no_mirror_of(induct)))
            return
        if not is_barcode(barcode) or (wanted := meant(barcode, attempt, induct, uid)) is None:
            reply(NO_SUCH_ID)
            return
        evidence = ReadEvidence(held, wanted, with_earlier=uid is None)
        once_committed = self.denials.for_this_client()
        binds = may_write and not uid
        may_deny = self.denials.tell_owner(wanted) if binds else self.denials.ask_about_volume(held.ledger)
        away_at = now + _OWNER_HAS * self._config.answer_s * waits

        def poll(now: float) -> TaskResponse | None:
            answer = read(held, wanted)
            # If every read were marked, a client that polls a task could keep others from changing it.
            if answer and answer.code is StatusCode.NOT_FOUND and evidence.supports(answer, now):
                if not binds:
                    self.stamps.mark(barcode)
                if held is self._own:
                    return once_committed(answer, barcode) if binds else answer
                if induct not in self._registry.retired and not next(may_deny):
                    return _OWNER_IS_AWAY if now >= away_at else None
            if answer and answer.status and wanted.attempt == NEWEST and self._is_cut_off(held):
                is_in_vain = now >= away_at and not evidence.supports(answer, now)
                return _newest_known(answer.status) if is_in_vain else answer
            return answer

        if held is self._own:
            self._ask_intake(now, reply, self._polled(poll), evidence)
        else:
            self._ask(now, reply, self._polled(poll), evidence)

    def page(self, query: Query, now: float, reply: Callable[[TaskListing], None]) -> None:
        """200, 422 (no mirror of that station) or 503."""
        if (held := self._held_for(self._context.me if query.induct is None else query.induct)) is None:
            reply(TaskListing(StatusCode.INVALID, detail=self._no_mirror_of(query.induct)))
            return

        evidence = ReadEvidence(held)

        def poll(now: float) -> TaskListing | None:
            if not (self._readiness.serving if held is self._own else held.ledger.recovered):
                return None
            if held.ledger.header.has_gap:
                return TaskListing(StatusCode.UNAVAILABLE, detail=GAP)
            if not evidence.supports(TaskListing(StatusCode.OK), now):  # so that it is built only once
                return None
            limit = min(max(query.limit, 1), PAGE_MAX)
            found = tuple(islice(held.listed(query), limit + 1))
            return TaskListing(StatusCode.OK, found[:limit], found[-2].task if len(found) > limit else None)

        self._answer(now, reply, self._polled(poll), evidence, TaskListing)

    def mirrored(self) -> list[NodeId]:
        """The other stations whose ledgers this one holds now."""
        return [owner for owner in self._held if owner != self._context.me and self._held_for(owner)]

    @property
    def mirrors_have_recovered(self) -> bool:
        others = filter(self._ledgers.belongs_here, self._held.keys() - {self._context.me})
        return all(self._held[owner].ledger.recovered for owner in others)
