"""Takes back the rows of a written-off station that turns out to be alive.

An operator writes stations off by stating that they are off for good. If that was wrong, they may hold tasks
and outcomes that the others went on without. So a station that learns that it is retired sends all its
rows, a batch at a time, until the present sequencer of each ledger has committed what it lacked.

A row on a disk may never have been committed, and may have been contradicted since. So an outcome is sent
only if it is certain: the station has seen it committed, or it is a delivery, which only a receipt causes.
And the sequencer takes nothing that its own ledger contradicts.
"""

from collections import deque
from math import inf

from msgspec.structs import replace

from skerry.induct.ledger_roles import HeldLedger, Primary
from skerry.induct.service_registry import ServiceRegistry
from skerry.ledger.local_replicas import LocalReplicas
from skerry.ledger.placement import EVERYWHERE
from skerry.ledger.replica import Replica
from skerry.ledger.state_transfer import in_batches
from skerry.model.ledger_rows import EPOCH_SHIFT, LedgerHeader, OutcomeKind, Row, RowOutcome
from skerry.model.node_names import NodeId
from skerry.net.wire.messages import Salvage, Salvaged, Wire

_RETRY_S = 0.5


class SalvageSender:
    """The retired station's part."""

    def __init__(self, me: NodeId, wire: Wire, ledgers: LocalReplicas) -> None:
        self._me = me
        self._wire = wire
        self._placement = ledgers.placement
        self._batches = {
            owner: deque(in_batches(_what_is_certain(ledger, task) for task in _tasks_of(ledger)))
            for owner, ledger in ledgers.replicas.items()
        }
        self._tries = 0
        self._due = -inf

    def on_salvaged(self, sender: NodeId, message: Salvaged) -> None:
        batches = self._batches.get(message.owner)
        if batches and batches[0][0].task == message.first_task:
            batches.popleft()
            if batches:
                self._wire.send(sender, Salvage(message.owner, batches[0]))

    def step(self, now: float) -> float:
        if now >= self._due:
            self._due, self._tries = now + _RETRY_S, self._tries + 1
            for owner, batches in self._batches.items():
                for station in self._placement.whom_to_ask(owner, EVERYWHERE + self._tries):
                    if batches and station != self._me:
                        self._wire.send(station, Salvage(owner, batches[0]))
        return self._due if any(self._batches.values()) else inf


def _tasks_of(ledger: Replica) -> list[str]:
    return [task for task, row in ledger.rows.items() if not row.is_page]


def _what_is_certain(ledger: Replica, task: str) -> Row:
    row = ledger.rows[task]
    if row.end.kind is OutcomeKind.DELIVERED:
        return row
    return ledger.committed.get(task) or replace(row, end=RowOutcome())


def take_back(held: HeldLedger, sender: NodeId, rows: tuple[Row, ...], registry: ServiceRegistry) -> bool:
    """The sequencer's part, once the ledger has left the sender. True when all that it takes is committed.

    A ledger that was never marked as damaged lacks nothing, and nor does a living owner lack a task. An
    outcome replaces none but `unconfirmed`, and gets a new cursor, so that readers of the stream are told.
    """
    ledger = held.ledger
    if not (isinstance(held.role, Primary) and ledger.generation) or sender in ledger.generation.members:
        return False
    is_retired = ledger.owner in registry.retired
    for row in rows if ledger.header.doubt_epoch and sender in registry.written_off else ():
        known = ledger.rows.get(row.task)
        unnumbered = replace(row, end=row.end._replace(cursor=0), renewed=0)
        if known is None and is_retired and _may_be_missing(row, ledger.header):
            # This copy may lack facts too, so a task that is still open is to end `unconfirmed`.
            ledger.write_header(LedgerHeader(doubt_epoch=row.serial >> EPOCH_SHIFT))
            ledger.write(unnumbered)
        elif known and _corrects(row, known, owner_is_retired=is_retired):
            ledger.write(unnumbered)
    return all(ledger.rows.get(row.task) == ledger.committed.get(row.task) for row in rows)


def _may_be_missing(row: Row, header: LedgerHeader) -> bool:
    """An epoch begins with all that was committed before it. So a row from before the epoch of the gap was
    never saved, and its task may have been refused since."""
    return 0 < header.gap_epoch <= row.serial >> EPOCH_SHIFT and row.serial >= header.horizon


def _corrects(row: Row, known: Row, *, owner_is_retired: bool) -> bool:
    """The other side of a cut gave up without knowing of this side's permits, or that the owner works on."""
    kind = row.end.kind
    if not known.end.kind <= OutcomeKind.UNCONFIRMED < kind:
        return False
    if kind is OutcomeKind.INDUCT_RETIRED and not owner_is_retired:
        return False
    return kind is OutcomeKind.DELIVERED or not known.may_have_used_a_permit(row.permits)
