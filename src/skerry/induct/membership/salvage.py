"""Takes back the rows of a written-off station that turns out to be alive.

An operator writes stations off by stating that they are off for good. If that was wrong, they may hold tasks
and outcomes that the others went on without. So a station that learns that it is retired sends all its
rows, a batch at a time, until the present sequencer of each ledger has committed what it lacked.

A row on a disk may never have been committed, and may have been contradicted since. So an outcome is sent
only if it is certain: the station has seen it committed, or it is a delivery, which only a receipt causes.
And the sequencer takes nothing that its own ledger contradicts. It hears the stations with the latest epoch
first: a task from an earlier epoch that those lack was never saved, and may have been refused since.

A ledger that went on without them, but with enough replicas to lack nothing, is not marked as damaged. Yet
they can make up a quorum again with a station on a new disk, which knows of no write-off. Their ballot shows
that (`ledger/forks.py`), and the ledger is then marked after all.
"""

from collections import deque
from collections.abc import Iterable
from math import inf

from msgspec.structs import replace

from skerry.induct.roles.ledger_roles import HeldLedger, Primary
from skerry.induct.roles.taken_tasks import note_taken, was_taken
from skerry.induct.service.service_registry import ServiceRegistry
from skerry.ledger.forks import Abandonment
from skerry.ledger.generation_proposer import marked_damaged
from skerry.ledger.local_replicas import LocalReplicas
from skerry.ledger.placement import EVERYWHERE
from skerry.ledger.replica import Replica
from skerry.ledger.sequencer import Sequencer
from skerry.ledger.state_transfer import in_batches
from skerry.model.ledger_rows import EPOCH_SHIFT, LedgerHeader, OutcomeKind, Route, Row, RowOutcome
from skerry.model.node_names import NOBODY, NodeId
from skerry.model.task_id import parse_task
from skerry.net.wire.messages import Salvage, Salvaged, Wire

_RETRY_S = 0.5
_GATHER_S = 5.0  # for the others behind a cut that has healed to learn that they are retired


class SalvageSender:
    """The retired station's part."""

    def __init__(self, me: NodeId, wire: Wire, ledgers: LocalReplicas) -> None:
        self._me = me
        self._wire = wire
        self._placement = ledgers.placement
        self._batches = {owner: _batches_of(ledger) for owner, ledger in ledgers.replicas.items()}
        self._tries = 0
        self._due = -inf

    def on_salvaged(self, sender: NodeId, message: Salvaged) -> None:
        batches = self._batches.get(message.owner)
        if batches and batches[0].first_task == message.first_task:
            batches.popleft()
            if batches:
                self._wire.send(sender, batches[0])

    def step(self, now: float) -> float:
        if now >= self._due:
            self._due, self._tries = now + _RETRY_S, self._tries + 1
            for owner, batches in self._batches.items():
                for station in self._placement.whom_to_ask(owner, EVERYWHERE + self._tries):
                    if batches and station != self._me:
                        self._wire.send(station, batches[0])
        return self._due if any(self._batches.values()) else inf


def _batches_of(ledger: Replica) -> deque[Salvage]:
    header, tasks = ledger.header, [task for task, row in ledger.rows.items() if not row.is_page]
    rows = (_what_is_certain(ledger, task) for task in tasks)
    batches = (*in_batches(rows), ()) if tasks or header.epoch else ()
    epoch = 0 if header.gap_epoch else header.epoch
    return deque(Salvage(ledger.owner, batch, epoch, ledger.installed.number) for batch in batches)


def _what_is_certain(ledger: Replica, task: str) -> Row:
    row = ledger.rows[task]
    if row.end.kind is OutcomeKind.DELIVERED:
        return row
    return ledger.committed.get(task) or replace(row, end=RowOutcome())


class SalvageReceiver:
    """The sequencer's part."""

    def __init__(self, registry: ServiceRegistry) -> None:
        self._registry = registry
        self._first_heard_at: dict[tuple[NodeId, NodeId], float] = {}  # by owner and sender
        self._latest: dict[NodeId, tuple[int, float]] = {}  # by owner: an epoch, and when it was last offered

    def take_back(self, held: HeldLedger, sender: NodeId, batch: Salvage, now: float) -> bool:
        """Once the ledger has left the sender. True when all that it takes is committed.

        It takes nothing unless it has been marked as damaged, or now has to be. Then it waits to hear that
        the sender is written off, which may be news that has yet to come, since a batch that is answered is
        dropped.
        """
        ledger = held.ledger
        if not (isinstance(held.role, Primary) and ledger.generation) or sender in ledger.generation.members:
            return False
        forks = (one for one in ledger.abandonments if one.was_continued_by(batch.ballot_number))
        fork, sequencer = next(forks, None), held.role.sequencer
        if not (ledger.header.doubt_epoch or fork):
            return _is_committed(ledger, batch)
        if sender not in self._registry.written_off:
            return False
        if fork:
            epoch = max(fork.epoch, 1)
            gap_epoch = 0 if fork.kept_owner else epoch
            ledger.write_header(LedgerHeader(doubt_epoch=epoch, gap_epoch=gap_epoch))
        if not self._has_its_turn(sender, batch, now):
            return False
        _take(ledger, batch, sequencer.position, fork)
        beyond_horizon = (row for row in batch.rows if _is_beyond_horizon(ledger, row, fork))
        return _is_committed(ledger, batch) and note_as_taken(ledger, sequencer, beyond_horizon)

    def _has_its_turn(self, sender: NodeId, batch: Salvage, now: float) -> bool:
        """A sender with a later epoch holds the others up until it has finished, or has fallen silent."""
        epoch, offered_at = self._latest.get(batch.owner, (0, -inf))
        if batch.epoch < epoch and now < offered_at + _GATHER_S:
            return False
        self._latest[batch.owner] = batch.epoch, now
        return now >= self._first_heard_at.setdefault((batch.owner, sender), now) + _GATHER_S


def _is_committed(ledger: Replica, batch: Salvage) -> bool:
    is_committed = all(ledger.rows.get(row.task) == ledger.committed.get(row.task) for row in batch.rows)
    return is_committed and ledger.header == ledger.committed_header


def _take(ledger: Replica, batch: Salvage, position: int, fork: Abandonment | None) -> None:
    """An outcome replaces none but `unconfirmed`, and gets a new cursor, so that the stream tells of it."""
    is_retired, header = ledger.owner_is_retired, ledger.header
    for row in batch.rows:
        known, epoch = ledger.rows.get(row.task), row.serial >> EPOCH_SHIFT
        # An owner that was retired only after the fork may have saved tasks on both sides of it.
        is_from_another_line = not is_retired or bool(fork and fork.kept_owner and fork.precedes(row))
        # This ledger's horizon says nothing of the numbers that the other side has given since.
        is_passed = row.serial < header.horizon
        may_be_pruned = is_passed and not (fork and fork.precedes(row))
        # Pruning a row that is ahead of a living owner's numbers would shut out its new tasks.
        is_ahead = is_from_another_line and row.serial > position
        serial = position if is_ahead or (is_passed and known is None) else row.serial
        unnumbered = replace(row, serial=serial, end=row.end._replace(cursor=0), renewed=0)
        if known is None and not may_be_pruned:
            if is_from_another_line:
                _take_from_another_line(ledger, unnumbered, epoch)
            elif _may_be_missing(row, header):
                _take_in_doubt(ledger, unnumbered)
        elif known and corrects(row, known, owner_is_retired=is_retired):
            # A row with a lower number than the task has here is ignored, but a delivery is always true.
            is_delivery = row.end.kind is OutcomeKind.DELIVERED
            serial = max(serial, known.serial) if is_delivery else serial
            ledger.write(replace(unnumbered, serial=serial, route=route_taken(row, known)))
    if not batch.rows and is_retired and header.gap_epoch:  # the gap is filled up to the sender's epoch
        accepted = 0 if header.has_gap else batch.epoch
        ledger.write_header(LedgerHeader(gap_epoch=batch.epoch, accepted_epoch=accepted))


def _take_in_doubt(ledger: Replica, row: Row) -> None:
    """This copy may lack facts too, so a task that is still open is to end `unconfirmed`."""
    ledger.write_header(LedgerHeader(doubt_epoch=row.serial >> EPOCH_SHIFT))
    ledger.write(row)


def _may_be_missing(row: Row, header: LedgerHeader) -> bool:
    """An epoch begins with all that was committed before it. So a row from before the epoch of the gap was
    never saved, and its task may have been refused since."""
    return 0 < header.gap_epoch <= row.serial >> EPOCH_SHIFT


def _take_from_another_line(ledger: Replica, row: Row, epoch: int) -> None:
    """An owner that has lost its disk doesn't know who is written off, and may have saved tasks with them.

    An outcome proves that, and so does a carrier, since a parcel is offered only after its commit. This copy
    may lack permits, so such a task ends `unconfirmed`, which a receipt may yet correct. Any other open row
    only suggests it, if it is from after the damage, and is taken only once the owner is retired and can hand
    nothing over. But if this ledger has saved the same request, its own task stands.
    """
    if row_of_same_request(ledger, row) or was_taken(ledger, row.task):
        return
    if not row.open and row.end.kind is not OutcomeKind.INDUCT_RETIRED:
        ledger.write(row)
    elif ledger.owner_is_retired:
        _take_in_doubt(ledger, row)
    elif row.picked or row.carrier != NOBODY:
        ledger.write(replace(row, end=RowOutcome(OutcomeKind.UNCONFIRMED)))
    elif epoch > ledger.header.doubt_epoch:
        ledger.write_header(marked_damaged(ledger.header, gap=True).join(LedgerHeader(doubt_epoch=epoch)))


def row_of_same_request(ledger: Replica, row: Row) -> Row | None:
    parts = parse_task(row.task)
    return ledger.rows.get(ledger.index.find(parts.barcode, parts.attempt) or "") if parts else None


def _is_beyond_horizon(ledger: Replica, row: Row, fork: Abandonment | None) -> bool:
    """The horizon doesn't show that a task was pruned if it is offered with a serial that is ahead, or from
    after a fork."""
    known = row_of_same_request(ledger, row)
    return known is not None and (known.serial < row.serial or (fork is not None and fork.precedes(row)))


def note_as_taken(ledger: Replica, sequencer: Sequencer, rows: Iterable[Row]) -> bool:
    """Keeps their digests on pages, so that none is taken twice. True when those pages are committed."""
    pages = []
    for row in rows:
        known = row_of_same_request(ledger, row)
        if known and known.task in ledger.committed:
            pages.append(note_taken(ledger, sequencer, row.task))
    return all(ledger.rows[page] == ledger.committed.get(page) for page in pages)


def corrects(row: Row, known: Row, *, owner_is_retired: bool) -> bool:
    """The other side of a cut gave up without knowing of this side's carrier or permits, or that the owner
    works on."""
    kind = row.end.kind
    if not known.end.kind <= OutcomeKind.UNCONFIRMED < kind:
        return False
    if kind is OutcomeKind.INDUCT_RETIRED and not owner_is_retired:
        return False
    was_called_off = not known.picked and known.call_offs < row.call_offs
    knew_the_carrier = known.carrier in (NOBODY, row.carrier) or was_called_off
    knew_the_trip = knew_the_carrier and not known.may_have_used_a_permit(row.permits)
    return kind is OutcomeKind.DELIVERED or knew_the_trip


def route_taken(row: Row, known: Row) -> Route:
    """A parcel that the other side has handed over has that side's label, whatever this side has redirected.

    A pickup with no carrier was only inferred from a scan, and says nothing of the label.
    """
    has_left_there = row.picked and row.carrier != NOBODY and known.carrier == NOBODY
    if row.eject != known.eject and (has_left_there or row.end.kind is OutcomeKind.DELIVERED):
        return Route(max(row.route.version, known.route.version) + 1, row.eject)
    return row.route
