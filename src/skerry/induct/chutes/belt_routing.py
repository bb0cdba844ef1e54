"""Keeps each parcel on the belt bound for a chute that can take it, and counts where parcels went down."""

from collections import Counter
from collections.abc import Iterable

from skerry.induct.chutes.states import ChuteStates
from skerry.ledger.replica import Replica
from skerry.model.ledger_rows import OutcomeKind
from skerry.model.node_names import NodeId
from skerry.model.ports import NodeContext
from skerry.model.requests import ChuteReport

_DESTINATIONS_MAX = 1024


class BeltRouting:
    """For the station's own ledger."""

    def __init__(self, context: NodeContext, ledger: Replica, chutes: ChuteStates) -> None:
        self._context = context
        self._ledger = ledger
        self._chutes = chutes
        self._revision = -1
        self._reviewed: set[str] = set()  # at that revision
        self._undelivered: set[str] = set()
        self._by_chute: Counter[NodeId] = Counter()
        self._by_destination: Counter[str] = Counter()

    def review(self, on_the_belt: Iterable[str]) -> None:
        """A parcel keeps a chute that will do, since a change costs a commit and a new label."""
        if self._revision != self._chutes.revision:
            self._revision = self._chutes.revision
            self._reviewed.clear()
        for task in on_the_belt:
            if task not in self._reviewed and (row := self._ledger.rows.get(task)) and row.open:
                if len(row.chutes) > 1 and not self._ledger.can_write:  # a stuck write would stop the reads
                    return
                chute = self._chutes.best_for(row, self._context.me, keep=True)
                if chute != row.eject:
                    self._context.recorder.count("chute_changed_on_the_belt")
                    self._ledger.write(row.bound_for(chute))
                self._reviewed.add(task)

    def on_plan(self) -> None:
        self._reviewed.clear()

    def on_change(self, task: str) -> None:
        self._reviewed.discard(task)
        row = self._ledger.committed.get(task)
        if row and row.open and row.picked:  # the belt has moved up, and others may have become urgent
            self._reviewed.clear()
        if row and row.end.kind <= OutcomeKind.UNCONFIRMED:
            self._undelivered.add(task)
        elif task in self._undelivered:
            self._undelivered.remove(task)
            if row and row.end.kind is OutcomeKind.DELIVERED:
                name, counts = row.wanted.destination, self._by_destination
                self._by_chute[row.eject] += 1
                counts[name if name in counts or len(counts) < _DESTINATIONS_MAX else ""] += 1

    def report(self, now: float) -> ChuteReport:
        return ChuteReport(
            chutes=self._chutes.unusual(now),
            delivered_by_chute=dict(self._by_chute),
            delivered_by_destination=dict(self._by_destination),
        )
