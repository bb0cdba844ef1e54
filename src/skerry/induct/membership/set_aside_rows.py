"""Takes back the rows that stations in service hold of the losing side of a fork.

After a write-off of stations that still run, each side of the cut may save tasks, and only one side's
generation goes on (`ledger/forks.py`). A replica that may be from the other side sets its rows aside instead
of deleting them. It offers them to the ledger's sequencer, and deletes each batch once that has answered.
A station that has set rows of its own ledger aside doesn't serve until it has taken them all back.

The sequencer has scanned its belt, and has adopted any parcel that lacked a row. So a task that it doesn't
know is on no belt. If that is still open, it ends `unconfirmed`, which a receipt may yet correct.
"""

from collections.abc import Mapping
from itertools import islice
from math import inf

from msgspec.structs import replace

from skerry.induct.membership.salvage import corrects, note_as_taken, route_taken, row_of_same_request
from skerry.induct.roles.ledger_roles import HeldLedger, Primary
from skerry.induct.roles.taken_tasks import was_taken
from skerry.ledger.forks import Lineage
from skerry.ledger.local_replicas import LocalReplicas
from skerry.ledger.placement import EVERYWHERE
from skerry.ledger.replica import Replica
from skerry.ledger.state_transfer import in_batches
from skerry.model.ledger_rows import OutcomeKind, Row, RowOutcome
from skerry.model.node_names import NOBODY, NodeId
from skerry.net.wire.messages import SetAside, SetAsideTaken, Wire

_RETRY_S = 0.5
_OWN_RETRY_S = 0.05
_OWN_BATCH = 1024  # rows; few enough for the pages to hold all their digests


class SetAsideSender:
    """Offers one batch of each ledger at a time."""

    def __init__(
        self, me: NodeId, wire: Wire, ledgers: LocalReplicas, held: Mapping[NodeId, HeldLedger]
    ) -> None:
        self._me = me
        self._wire = wire
        self._ledgers = ledgers
        self._held = held
        self._offers: dict[NodeId, SetAside] = {}  # by owner
        self._tries = 0
        self._due = self._own_due = -inf

    def on_taken(self, sender: NodeId, message: SetAsideTaken) -> None:
        offer = self._offers.get(message.owner)
        if offer and message == answer_to(offer):
            self._drop(offer)
            if following := self._offer_of(message.owner):
                self._wire.send(sender, following)

    def step(self, now: float) -> float:
        owners = [owner for owner, ledger in self._ledgers.replicas.items() if ledger.set_aside]
        led = [owner for owner in owners if isinstance(self._held[owner].role, Primary)]
        others = [owner for owner in owners if owner not in led]
        if led and now >= self._own_due:
            self._own_due = now + _OWN_RETRY_S
            for owner in led:
                self._take_back_here(owner)
        if others and now >= self._due:
            self._due, self._tries = now + _RETRY_S, self._tries + 1
            for owner in others:
                self._offer(owner)
        return min(self._own_due if led else inf, self._due if others else inf)

    def _take_back_here(self, owner: NodeId) -> None:
        """This station is the sequencer, so a batch need not fit a message."""
        self._offers.pop(owner, None)
        ledger = self._ledgers.replicas[owner]
        while ledger.set_aside:
            lineage, rows = next(iter(ledger.set_aside.items()))
            offer = SetAside(owner, tuple(islice(rows.values(), _OWN_BATCH)), *lineage)
            if not take_back(self._held[owner], offer):
                return
            ledger.drop_set_aside(lineage, offer.rows)

    def _offer(self, owner: NodeId) -> None:
        if offer := self._offer_of(owner):
            for station in self._ledgers.placement.whom_to_ask(owner, EVERYWHERE + self._tries):
                if station != self._me:
                    self._wire.send(station, offer)

    def _offer_of(self, owner: NodeId) -> SetAside | None:
        if owner not in self._offers and (set_aside := self._ledgers.replicas[owner].set_aside):
            lineage, rows = next(iter(set_aside.items()))
            self._offers[owner] = SetAside(owner, next(in_batches(rows.values())), *lineage)
        return self._offers.get(owner)

    def _drop(self, offer: SetAside) -> None:
        del self._offers[offer.owner]
        self._ledgers.replicas[offer.owner].drop_set_aside(_lineage_of(offer), offer.rows)


def answer_to(offer: SetAside) -> SetAsideTaken:
    return SetAsideTaken(offer.owner, offer.rows[0].task, offer.ballot_number, offer.successor)


def take_back(held: HeldLedger, offer: SetAside) -> bool:
    """The sequencer's part. True when all that it takes is committed."""
    if not isinstance(held.role, Primary):
        return False
    ledger, sequencer = held.ledger, held.role.sequencer
    last_shared = _lineage_of(offer).last_serial_shared_with(ledger.abandonments)
    forked = []
    for row in offer.rows:
        is_forked = last_shared is not None and row.serial > min(last_shared, ledger.header.horizon - 1)
        if known := ledger.rows.get(row.task):
            _correct(ledger, known, row, may_differ=last_shared is not None)
        elif is_forked and not (row_of_same_request(ledger, row) or was_taken(ledger, row.task)):
            _add(ledger, row, sequencer.position)
        if is_forked and row_of_same_request(ledger, row):
            forked.append(row)
    is_committed = all(ledger.rows.get(row.task) == ledger.committed.get(row.task) for row in offer.rows)
    return is_committed and note_as_taken(ledger, sequencer, forked)


def _add(ledger: Replica, row: Row, serial: int) -> None:
    """The other side's numbers mean nothing here, so it gets new ones."""
    end = row.end._replace(cursor=0)
    if row.open or (end.kind is OutcomeKind.INDUCT_RETIRED and not ledger.owner_is_retired):
        end = RowOutcome(OutcomeKind.UNCONFIRMED)
    ledger.write(replace(row, serial=serial, end=end, renewed=0))


def _correct(ledger: Replica, known: Row, row: Row, *, may_differ: bool) -> None:
    """A delivery is always true. Any other outcome may never have been committed, and is false if this side
    has given the parcel to another carrier."""
    may_go_on = may_differ and known.carrier in (NOBODY, row.carrier)
    is_credible = row.end.kind is OutcomeKind.DELIVERED or (
        may_go_on and row.end.kind is not OutcomeKind.SUPERSEDED
    )
    if is_credible and corrects(row, known, owner_is_retired=ledger.owner_is_retired):
        end, route = row.end._replace(cursor=0), route_taken(row, known)
        ledger.write(replace(row, serial=known.serial, end=end, route=route, renewed=0))
    elif may_go_on and known.open:
        ledger.write(_with_changes_of(row, known))


def _with_changes_of(row: Row, known: Row) -> Row:
    """What clients and robots have done to an open task. If both sides changed one thing, the join picks."""
    changed = replace(known, route=route_taken(row, known), priority=row.priority, permits=row.permits)
    if not row.picked:  # a loading may have been called off since, and the belt knows of one that was not
        return changed
    trip = replace(changed, carrier=row.carrier, speed_m_s=row.speed_m_s)
    return replace(trip, picked=True, picked_up_at=row.picked_up_at)


def _lineage_of(offer: SetAside) -> Lineage:
    return Lineage(offer.ballot_number, offer.successor, offer.last_serial)
