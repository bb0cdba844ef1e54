"""How a ledger's sequencer learns what a closed volume has decided (`ledger/volumes.py`).

A row on a disk may never have been committed, and the old volume may contradict it yet. So there are two
kinds of evidence:

    one closed copy     gives what it knows to be committed, just as each survivor did at the seal.
    a recovery quorum   of a sealed volume gives all its rows. Each member has said twice, in one incarnation,
                        that its copy is closed. So the volume can't commit again, and these rows are what
                        its next generation would have begun with (`ledger/generation_proposer.py`).

Either only fills in what the ledger doesn't know: a task that it lacks, or the outcome of one that has none
but `unconfirmed`. Nothing comes back open. An outcome gets a new cursor, so the stream tells of it.
Either side may have pruned the task by then. The copy has its tombstone, and the ledger its note.
"""

from collections.abc import Callable, Iterator, Mapping
from functools import reduce
from itertools import count
from math import inf
from typing import NamedTuple

from msgspec.structs import replace

from skerry.induct.roles.ledger_roles import HeldLedger, Primary
from skerry.ledger import trip_notes
from skerry.ledger.quorum import can_recover, lost_disks
from skerry.ledger.replica import Replica
from skerry.ledger.sequencer import Sequencer
from skerry.ledger.state_transfer import Snapshot, Transfer
from skerry.ledger.tombstones import Tombstones
from skerry.ledger.volumes import ALL_COMMITTED, as_sealed
from skerry.model.ledger_rows import EPOCH_SHIFT, LedgerHeader, OutcomeKind, Row, RowOutcome
from skerry.model.node_names import NOBODY, NodeId
from skerry.model.ports import NodeContext
from skerry.model.task_id import parse_task
from skerry.net.wire.closed_copies import (
    AskClosed,
    ClosedMessage,
    ClosedOffer,
    ClosedPage,
    ClosedTaken,
    FetchClosed,
)
from skerry.net.wire.replication import Ballot, Generation, ReplicaStatus

_ROUND_S = 0.5
_FORGET_S = 5.0  # with no offer for so long, what has been fetched is dropped

_Send = Callable[[NodeId, ClosedMessage], None]


class _Answer(NamedTuple):
    incarnation: int
    status: ReplicaStatus


class TakeBack:
    """Answers the offers for every ledger whose primary this station is."""

    def __init__(self, context: NodeContext, held: Mapping[NodeId, HeldLedger], send: _Send) -> None:
        self._context = context
        self._held = held
        self._send = send
        self._volumes: dict[tuple[NodeId, int], _ClosedVolume] = {}  # by owner and number

    def on_offer(
        self, sender: NodeId, incarnation: int, offer: ClosedOffer, now: float, *, retired: bool
    ) -> None:
        held, status = self._held.get(offer.owner), offer.status
        if held is None or not isinstance(held.role, Primary) or held.ledger.generation is None:
            return
        ledger, sequencer, number = held.ledger, held.role.sequencer, status.installed.volume
        # A copy with no generation was migrated from an earlier release, whose sides had no volumes.
        if number < ledger.installed.volume or status.generation is None:
            volume = self._volumes.get((offer.owner, number))
            if volume is None or volume.sequencer is not sequencer:
                volume = _ClosedVolume(self._context, ledger, sequencer, number, self._send)
                self._volumes[offer.owner, number] = volume
            volume.on_offer(sender, _Answer(incarnation, status), offer.nonce, now, retired=retired)
        elif retired and sender not in held.ledger.generation.members and ledger.installed > status.installed:
            self._send(sender, ClosedTaken(offer.owner, status.installed))  # it has left in the usual way

    def on_page(self, sender: NodeId, message: ClosedPage) -> None:
        if volume := self._volumes.get((message.owner, message.page.ballot.volume)):
            volume.on_page(sender, message)

    def step(self, now: float) -> float:
        wake = inf
        for key, volume in list(self._volumes.items()):
            role = self._held[key[0]].role
            if isinstance(role, Primary) and role.sequencer is volume.sequencer and now < volume.kept_until:
                wake = min(wake, volume.step(now), volume.kept_until)
            else:
                del self._volumes[key]
        return wake


def corrects(row: Row, known: Row) -> bool:
    """A delivery is always true. Another outcome isn't, if the parcel has made a trip that it ignores."""
    if not known.end.kind <= OutcomeKind.UNCONFIRMED < row.end.kind:
        return False
    was_called_off = not known.picked and known.call_offs < row.call_offs
    has_other_carrier = known.carrier not in (NOBODY, row.carrier) and not was_called_off
    ignores_a_trip = has_other_carrier or known.may_have_used_a_permit(row.permits)
    return row.end.kind is OutcomeKind.DELIVERED or not ignores_a_trip


def _is_quorum(generation: Generation, statuses: Mapping[NodeId, ReplicaStatus]) -> bool:
    witnesses = statuses.keys() - lost_disks(generation, statuses)
    return can_recover(generation, statuses, witnesses, generation.groups)


class _ClosedVolume:
    """What one sequencer has fetched and heard of one earlier volume."""

    def __init__(
        self, context: NodeContext, ledger: Replica, sequencer: Sequencer, number: int, send: _Send
    ) -> None:
        self._context = context
        self._ledger = ledger
        self._number = number
        self._send = send
        self._fetching: dict[tuple[NodeId, Ballot], tuple[ReplicaStatus, Transfer]] = {}
        self._fetched: dict[tuple[NodeId, Ballot], Snapshot] = {}
        self._written: set[str] = set()  # the tasks that may not be committed yet
        self._nonces = count(context.random.getrandbits(62) + 1)
        self._nonce, self._ask_at = next(self._nonces), -inf
        self._earlier: dict[NodeId, _Answer] = {}  # each one's latest, before the present round
        self._answers: dict[NodeId, _Answer] = {}
        self._awaits_quorum = ledger.header.has_sealed(number)
        self.sequencer = sequencer
        self.kept_until = -inf

    def on_offer(self, sender: NodeId, answer: _Answer, nonce: int, now: float, *, retired: bool) -> None:
        """A retired station goes on offering until there is a quorum, so nobody has to poll the dead."""
        status = answer.status
        if nonce:
            if nonce == self._nonce and status.generation:
                self._answers[sender] = answer
            return
        self.kept_until = now + _FORGET_S
        is_fetched = self._fetch(sender, status) is not None
        if retired and self._awaits_quorum and status.generation:
            self._seek_quorum(status.generation, now)
        elif is_fetched and self._is_committed():
            self._send(sender, ClosedTaken(self._ledger.owner, status.installed))

    def on_page(self, sender: NodeId, message: ClosedPage) -> None:
        if fetching := self._fetching.get((sender, message.page.ballot)):
            fetching[1].on_page(message.page)

    def step(self, now: float) -> float:
        wake = inf
        for key, (status, transfer) in list(self._fetching.items()):
            if transfer.result:
                del self._fetching[key]
                self._fetched[key] = transfer.result
                self._fill(transfer.result.rows, status.committed_upto)
                self._check_for_a_later_epoch(status)
                continue
            if now >= transfer.due:
                request = transfer.request(now, self._ledger.round_trips)
                self._send(transfer.source, FetchClosed(self._ledger.owner, request))
            wake = min(wake, transfer.due)
        return wake

    def _fetch(self, holder: NodeId, status: ReplicaStatus) -> Snapshot | None:
        key, ledger = (holder, status.installed), self._ledger
        if key not in self._fetched and key not in self._fetching:
            base = next(iter(self._fetched.values()), None) or Snapshot(ledger.header, ledger.rows)
            self._fetching[key] = (
                status,
                Transfer(ledger.owner, status.installed, holder, base, initial=False),
            )
        return self._fetched.get(key)

    def _seek_quorum(self, offered: Generation, now: float) -> None:
        """A round is repeated until a quorum has answered it, since on a lossy wire few are heard at once."""
        if now < self._ask_at:
            return
        known = (answer.status.generation or offered for answer in self._answers.values())
        latest = max((offered, *known), key=lambda generation: generation.ballot)
        heard = {node: answer.status for node, answer in self._answers.items()}
        confirmed = {node: heard[node] for node in heard if self._earlier.get(node) == self._answers[node]}
        if _is_quorum(latest, confirmed):
            self._take_all(confirmed)
        if _is_quorum(latest, heard):
            self._nonce, self._earlier, self._answers = next(self._nonces), self._earlier | self._answers, {}
        self._ask_at = now + _ROUND_S
        for member in latest.members if self._awaits_quorum else ():
            self._send(member, AskClosed(self._ledger.owner, self._number, self._nonce))

    def _take_all(self, quorum: Mapping[NodeId, ReplicaStatus]) -> None:
        latest = max(status.installed for status in quorum.values())
        copies = [self._fetch(node, status) for node, status in quorum.items() if status.installed == latest]
        if all(copies):
            self._context.recorder.count("closed_volume_recovered")
            self._fill(reduce(Snapshot.join, filter(None, copies)).rows, ALL_COMMITTED)
            self._awaits_quorum = False

    def _fill(self, copy: Mapping[str, Row], committed_upto: int) -> None:
        wall, held = self._context.wall(), sorted(copy.values(), key=lambda row: row.position)
        for row in (*self._pruned_from(copy), *(as_sealed(one, committed_upto, wall) for one in held)):
            if row is None or row.end.kind is OutcomeKind.SUPERSEDED:
                continue
            if row.end.kind is OutcomeKind.INDUCT_RETIRED and not self._ledger.owner_is_retired:
                row = replace(row, end=RowOutcome(OutcomeKind.UNCONFIRMED, at=wall))
            known = self._ledger.rows.get(row.task)
            if self._correct(known, row) if known else self._add(row):
                self._context.recorder.count("task_taken_back")
                self._written.add(row.task)

    def _pruned_from(self, copy: Mapping[str, Row]) -> Iterator[Row]:
        """This ledger's `unconfirmed` tasks, with the outcomes that the copy's tombstones give them.

        Only a committed outcome is pruned. If the copy's volume was the one to be sealed, it knew of every
        trip of theirs. Otherwise it is taken to have known of none.
        """
        ledger, tombstones = self._ledger, Tombstones(copy.values())
        tasks = {row.task: row for row in (*trip_notes.all_noted(ledger), *ledger.rows.values())}
        for task, row in sorted(tasks.items()):
            is_older = row.serial >> EPOCH_SHIFT <= self._closed_in
            if row.end.kind is not OutcomeKind.UNCONFIRMED or task in copy or not is_older:
                continue
            if (parts := parse_task(task)) and (found := tombstones.find(parts.barcode, parts.attempt)):
                _, _, kind, chute = found.tombstone
                if kind is OutcomeKind.DELIVERED:
                    row = replace(row, picked=True)
                elif not ledger.header.has_sealed(self._number):
                    row = replace(row, carrier=NOBODY, permits=())
                yield row.with_end(RowOutcome(kind), chute)

    @property
    def _closed_in(self) -> int:
        """The ledger's epoch when the volume was closed."""
        header = self._ledger.header
        return header.volume_epoch if self._number else header.first_volume_epoch

    def _correct(self, known: Row, row: Row) -> bool:
        if not corrects(row, known):
            return False
        later = replace(row.wanted, version=max(row.route, known.route).version + 1)
        row, route = (
            row.with_end(row.end._replace(cursor=0)),
            row.route if row.wanted == known.wanted else later,
        )
        self._ledger.write(replace(row, serial=known.serial, route=route, renewed=0))
        return True

    def _add(self, row: Row) -> bool:
        """Unless this ledger has a task for the same request, or has had one that this does not correct."""
        ledger, parts = self._ledger, parse_task(row.task)
        if parts is None or ledger.index.find(parts.barcode, parts.attempt):
            return False
        if found := ledger.index.tombstones.find(parts.barcode, parts.attempt):
            known = trip_notes.noted(row.task, ledger)
            is_true = corrects(row, known) if known else row.end.kind is OutcomeKind.DELIVERED
            is_corrected = found.tombstone.kind is OutcomeKind.UNCONFIRMED and is_true
            if found.tombstone.kind is not OutcomeKind.OPEN and not is_corrected:
                return False
        elif self._was_pruned_without_a_trace(row):
            return False
        else:
            self._mark_gap()
        self.sequencer.restore(row)
        return True

    def _was_pruned_without_a_trace(self, row: Row) -> bool:
        """Its tombstone has been overwritten, or it is from before there were any.

        An old volume that went on has used the same epochs as the next, so a later one proves nothing.
        """
        header, epoch = self._ledger.header, row.serial >> EPOCH_SHIFT
        is_overwritten = row.saved_at <= self._ledger.index.tombstones.dropped_until(self._context.wall())
        latest = header.volume_epoch if is_overwritten else header.first_volume_epoch
        return row.position < header.horizon and epoch <= latest

    def _check_for_a_later_epoch(self, status: ReplicaStatus) -> None:
        """An owner that has lost its disk knows of no write-off, and may have gone on in the old volume."""
        has_gone_on = status.committed_upto >> EPOCH_SHIFT > self._closed_in
        if has_gone_on and status.generation and self._ledger.owner in status.generation.members:
            self._mark_gap()

    def _mark_gap(self) -> None:
        if not self._ledger.header.gap_epoch:
            self._ledger.write_header(LedgerHeader(gap_epoch=self.sequencer.epoch))

    def _is_committed(self) -> bool:
        ledger = self._ledger
        self._written = {
            task for task in self._written if ledger.rows.get(task) != ledger.committed.get(task)
        }
        return not self._written and ledger.committed_header.gap_epoch == ledger.header.gap_epoch
