"""A client's reads of a ledger's stream of outcomes, at the ledger's sequencer or at a mirror."""

from collections.abc import Callable
from itertools import islice, takewhile

from skerry.induct.requests.answering import Answering
from skerry.induct.roles.ledger_roles import HeldLedger, Mirror, Primary
from skerry.induct.roles.quorum_read import GAP, ReadEvidence
from skerry.ledger.cursors import first_cursor
from skerry.ledger.final_outcomes import is_withheld
from skerry.ledger.mirrored_outcomes import Told
from skerry.ledger.quorum import commit_size
from skerry.model.ledger_rows import EPOCH_SHIFT, OutcomeKind, Row
from skerry.model.node_names import NodeId
from skerry.model.requests import PAGE_MAX, NumberedOutcome, OutcomeListing
from skerry.model.tasks import StatusCode

_NO_MORE = OutcomeListing(StatusCode.OK)  # it needs the most evidence
_EARLY_MAX = 1024  # without a quorum, since a reader has to remember each until it comes again
_OTHERS_TURN_S = 1.0  # a client takes the first mirror that answers, so one without a quorum waits
_SKIPS = "outcomes after this cursor are no longer kept. To go on without them, ask with Last-Event-ID: {}"


class OutcomeReads(Answering):
    def outcomes(
        self,
        after: int,
        limit: int,
        now: float,
        reply: Callable[[OutcomeListing], None],
        induct: NodeId | None = None,
        told: Told = (),
    ) -> None:
        """Outcomes with a cursor above `after` (0: all that are retained). If none, there are no more.

        410 if some of them have been pruned. A mirror leaves out the early ones that the reader was `told`.
        """
        if (held := self._held_for(self._context.me if induct is None else induct)) is None:
            reply(OutcomeListing(StatusCode.INVALID, detail=self._no_mirror_of(induct)))
            return
        ledger, limit, evidence = held.ledger, min(limit, PAGE_MAX), ReadEvidence(held)
        # The evidence covers only what was committed before this moment.
        upto_in_volume = {ledger.installed.volume: ledger.committed_upto}
        others_turn_ends = now + _OTHERS_TURN_S

        def poll(now: float) -> OutcomeListing | None:
            held.react(now)
            if isinstance(held.role, Mirror):
                upto = upto_in_volume.get(ledger.installed.volume, 0)
                if evidence.supports(_NO_MORE, now):
                    return _at_a_mirror(held, after, upto, limit, told)
                is_due = now >= others_turn_ends and self._is_cut_off(held)
                return _without_a_quorum(held, after, upto, limit, told) if is_due else None
            is_sequencer = ledger.generation and ledger.generation.replicas[0] == self._context.me
            if not (is_sequencer and isinstance(held.role, Primary)):
                return OutcomeListing(StatusCode.UNAVAILABLE, detail=self._readiness.trouble(held))
            # A cursor that it has not given out may be from an evacuation of which it has yet to learn.
            if after >= held.role.sequencer.position and not evidence.supports(_NO_MORE, now):
                return None
            if held.role.sequencer.would_skip(after):
                return _gone(held)
            outcomes = held.outcomes(after, limit)
            is_ready = outcomes or ledger.header.has_gap or held.role.sequencer.has_published_all
            return _listing(held, outcomes) if is_ready else None

        self._answer(now, reply, self._polled(poll), evidence, OutcomeListing)

    def has_outcomes(self, after: int, induct: NodeId | None = None, told: Told = ()) -> bool:
        """A cheap hint for a reader that waits. It proves nothing."""
        if (held := self._held_for(self._context.me if induct is None else induct)) is None:
            return False
        if isinstance(held.role, Mirror):
            return held.mirrored_outcomes.has_news(after, told)
        return bool(held.outcomes(after, 1))


def _at_a_mirror(held: HeldLedger, after: int, upto: int, limit: int, told: Told) -> OutcomeListing | None:
    stream, header, first = held.mirrored_outcomes, held.ledger.header, first_cursor(held.ledger)
    is_known = stream.knows(after)
    is_from_elsewhere = not is_known and after >> EPOCH_SHIFT >= header.epoch and header.horizon > 0
    if 0 < after < first or is_from_elsewhere:
        return _gone(held)
    start = after if is_known else 0
    if (rows := stream.in_turn(start, upto, limit)) is None:
        return None
    outcomes = [NumberedOutcome(row.end.cursor, held.status(row.task)) for row in rows]
    cursor = outcomes[-1].cursor if outcomes else after or first
    early = islice(stream.early(max(start, upto), told), limit - len(rows))
    return _listing(
        held, (*outcomes, *(NumberedOutcome(cursor, held.status(row.task), True) for row in early))
    )


def _without_a_quorum(
    held: HeldLedger, after: int, upto: int, limit: int, told: Told
) -> OutcomeListing | None:
    """The final outcomes that a mirror has. It never says that there are no more.

    They move the reader's cursor only if no commit can do without this mirror, so that it has missed none.
    """
    stream, generation, first = held.mirrored_outcomes, held.ledger.generation, first_cursor(held.ledger)
    if generation is None or 0 < after < first or not stream.knows(after):
        return None
    has_all = commit_size(len(generation.members)) == len(generation.members) and not generation.previous
    rows = list(takewhile(_is_final, stream.in_turn(after, upto, limit) or ())) if has_all else []
    outcomes = [NumberedOutcome(row.end.cursor, held.status(row.task)) for row in rows]
    if not outcomes:
        early = islice(filter(_is_final, stream.early(after, ())), _EARLY_MAX)
        new = (row.task for row in early if (row.task, row.end.kind.reason) not in told)
        outcomes = [NumberedOutcome(after or first, held.status(task), True) for task in islice(new, limit)]
    return _listing(held, tuple(outcomes)) if outcomes else None


def _is_final(row: Row) -> bool:
    return row.end.kind > OutcomeKind.UNCONFIRMED and not is_withheld(row)


def _listing(held: HeldLedger, outcomes: tuple[NumberedOutcome, ...]) -> OutcomeListing:
    if not outcomes and held.ledger.header.has_gap:
        return OutcomeListing(StatusCode.UNAVAILABLE, detail=GAP)
    return OutcomeListing(StatusCode.OK, outcomes, first_cursor=first_cursor(held.ledger))


def _gone(held: HeldLedger) -> OutcomeListing:
    first = first_cursor(held.ledger)
    return OutcomeListing(StatusCode.GONE, detail=_SKIPS.format(first), first_cursor=first)
