"""A client's reads of this station's ledger, or of one that it mirrors: a task, a list or the outcomes."""

from collections.abc import Callable
from itertools import islice

from skerry.induct.requests.answering import NO_SUCH_ID, Answering
from skerry.induct.roles.ledger_roles import HeldLedger, Primary
from skerry.induct.roles.quorum_read import GAP, Evidence, meant, read
from skerry.model.node_names import NodeId, name_of
from skerry.model.requests import PAGE_MAX, OutcomeListing, Query, Reply, TaskListing
from skerry.model.task_id import NEWEST, is_barcode
from skerry.model.tasks import NOT_SAVED_SO_FAR, StatusCode, TaskResponse

_SKIPS = "outcomes after this cursor are no longer kept. To go on without them, ask with Last-Event-ID: {}"
_OWNER_HAS = 0.75  # of the time for an answer, in which to agree to a mirror's 404
_OWNER_IS_AWAY = TaskResponse(StatusCode.UNAVAILABLE, detail=NOT_SAVED_SO_FAR)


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
    ) -> None:
        """A task of this station or of one that it mirrors: 200, 404, 410, 422 (no mirror of it) or 503.

        A client that may not write has no late copies, so nothing is saved about its 404. Nor is it about
        that for a `uid`, which no later task can have.
        """
        if (held := self._held_for(induct)) is None:
            reply(TaskResponse(StatusCode.INVALID, detail=self._no_mirror_of(induct)))
            return
        if not is_barcode(barcode) or (wanted := meant(barcode, attempt, induct, uid)) is None:
            reply(NO_SUCH_ID)
            return
        evidence = Evidence(held, wanted, with_earlier=uid is None)
        owner_agrees = self.denials.tell_owner(wanted)
        away_at = now + _OWNER_HAS * self._config.answer_s

        def poll(now: float) -> TaskResponse | None:
            answer = read(held, wanted)
            # If every read were marked, a client that polls a task could keep others from changing it.
            if answer and answer.code is StatusCode.NOT_FOUND and evidence.supports(answer, now):
                if uid or not may_write:
                    self.stamps.mark(barcode)
                elif held is self._own:
                    return answer if self.denials.note(barcode) else None
                elif induct not in self._registry.retired and not next(owner_agrees) and stamp is not None:
                    return _OWNER_IS_AWAY if now >= away_at else None
            return answer

        if held is self._own:
            self._ask_intake(now, reply, self._polled(poll), evidence)
        else:
            self._ask(now, reply, self._polled(poll), evidence)

    def page(self, query: Query, now: float, reply: Callable[[TaskListing], None]) -> None:
        """200, 422 (no mirror of that station) or 503."""
        if (held := self._held_for(self._context.me if query.induct is None else query.induct)) is None:
            reply(TaskListing(StatusCode.INVALID, detail=self._no_mirror_of(query.induct or 0)))
            return

        evidence = Evidence(held)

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

    def outcomes(
        self,
        after: int,
        limit: int,
        now: float,
        reply: Callable[[OutcomeListing], None],
        induct: NodeId | None = None,
    ) -> None:
        """Outcomes with a cursor above `after` (0: all that are retained). If none, there are no more.

        410 if some of them have been pruned.
        """
        if (held := self._held_for(self._context.me if induct is None else induct)) is None:
            reply(OutcomeListing(StatusCode.INVALID, detail=self._no_mirror_of(induct or 0)))
            return

        def poll(now: float) -> OutcomeListing | None:
            if (known := held.ledger.generation) and (sequencer := known.replicas[0]) != self._context.me:
                detail = f"these outcomes are streamed by {name_of(sequencer)}"
                return OutcomeListing(StatusCode.UNAVAILABLE, detail=detail)
            held.react(now)
            if not isinstance(held.role, Primary):
                return OutcomeListing(StatusCode.UNAVAILABLE, detail=self._readiness.trouble(held))
            first = held.role.sequencer.first_cursor
            if held.role.sequencer.would_skip(after):
                return OutcomeListing(StatusCode.GONE, detail=_SKIPS.format(first), first_cursor=first)
            if outcomes := held.outcomes(after, min(limit, PAGE_MAX)):
                return OutcomeListing(StatusCode.OK, outcomes, first_cursor=first)
            if held.ledger.header.has_gap:
                return OutcomeListing(StatusCode.UNAVAILABLE, detail=GAP)
            is_all = held.role.sequencer.has_published_all
            return OutcomeListing(StatusCode.OK, first_cursor=first) if is_all else None

        self._answer(now, reply, self._polled(poll), Evidence(held), OutcomeListing)

    def has_outcomes(self, after: int, induct: NodeId | None = None) -> bool:
        """A cheap hint for a reader that waits. It proves nothing."""
        held = self._held_for(self._context.me if induct is None else induct)
        return held is not None and bool(held.outcomes(after, 1))

    def mirrored(self) -> list[NodeId]:
        """The other stations whose ledgers this one holds now."""
        return [owner for owner in self._held if owner != self._context.me and self._held_for(owner)]

    @property
    def mirrors_have_recovered(self) -> bool:
        return all(self._held[owner].ledger.recovered for owner in self.mirrored())

    def _held_for(self, owner: NodeId) -> HeldLedger | None:
        return self._held[owner] if self._ledgers.belongs_here(owner) else None

    def _no_mirror_of(self, induct: NodeId) -> str:
        return f"{name_of(self._context.me)} is no mirror of {name_of(induct)}"
