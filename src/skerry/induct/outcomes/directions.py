"""Decides where a carrier goes when the chute at which it stands can't simply be given a permit.

That chute may be full or drained, or none of the task's own, or another may hold a permit. Any replica
decides, so parcels change chutes while their induct station is down. It only ever picks from the client's
list, and writes its pick as the row's *heading*. That tells clients and timers where the parcel is bound.
No permit depends on it.
"""

from collections.abc import Generator

from skerry.induct.chutes.states import ChuteStates
from skerry.induct.outcomes.permit_recall import PermitRecall
from skerry.ledger.replica import Replica
from skerry.model.ledger_rows import Row
from skerry.model.node_names import NodeId
from skerry.model.permits import INCARNATIONS_MAX
from skerry.model.ports import NodeContext
from skerry.net.wire.messages import UnloadRequest

_CHANGES_MAX = 32  # two chutes that each hold a permit would send a carrier to and fro for ever


class Director:
    def __init__(
        self, context: NodeContext, ledger: Replica, chutes: ChuteStates, recall: PermitRecall
    ) -> None:
        self._context = context
        self._ledger = ledger
        self._chutes = chutes
        self._recall = recall

    def is_welcome(self, row: Row, request: UnloadRequest) -> bool:
        """Whether the chute that asks can take the parcel, and may.

        A carrier may have come to the overflow only to ask the way, or with an old label.
        """
        asker = request.label.eject
        if asker in request.avoid or not row.may_unload_at(asker):
            return False
        if asker in row.ejects or asker == row.eject or row.holders:
            return True
        return asker == self._chutes.best_for(row, asker, request.avoid, keep=True)

    def chute_for(self, request: UnloadRequest) -> Generator[None, None, NodeId | None]:
        """It may be the one that asks, at which the carrier is then welcome or has to wait. None if the
        parcel can go down no chute any more."""
        task, asker = request.label.task, request.label.eject
        rows = self._ledger.rows
        if rows[task].proposed:
            has_answered = yield from self._recall.open_proposed_route(task)
            if rows[task].proposed and has_answered:
                return None
        if not (rows[task].proposed or rows[task].is_between_rounds):
            fits = asker in rows[task].chutes and asker not in request.avoid
            yield from self._recall.recall(task, asker) if fits else self._recall.recall(task)
        if rows[task].is_between_rounds and not rows[task].proposed:
            has_answered = yield from self._recall.open_next_round(task)
            if rows[task].is_between_rounds and has_answered:
                return None
        chute = self._choose(rows[task], request)
        if chute is None or chute in self._context.floor.removed:
            return None
        # The sequencer ends an open task for that. It no longer watches one that has ended `unconfirmed`.
        return None if not rows[task].open and self._chutes.is_out_of_service(chute) else chute

    def _choose(self, row: Row, request: UnloadRequest) -> NodeId | None:
        asker, holders = request.label.eject, row.holders
        if self.is_welcome(row, request):
            return asker
        is_worn_out = row.heading.version >= _CHANGES_MAX
        if len(holders) > 1 and (is_worn_out or len(row.permits) >= INCARNATIONS_MAX):
            return None
        if holders:
            return min(holders - {asker}, default=asker)
        return self._chutes.best_for(row, asker, request.avoid, keep=row.origin == asker)
