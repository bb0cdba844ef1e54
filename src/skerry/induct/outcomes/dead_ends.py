"""Tells whether a parcel has no chute to go to, for now or for good. `overdue.py` acts on that."""

from skerry.induct.chutes.states import ChuteStates
from skerry.induct.config import InductConfig
from skerry.induct.outcomes.eject_monitor import EjectMonitor
from skerry.induct.outcomes.permit_recall import PermitRecall
from skerry.model.ledger_rows import Row
from skerry.model.node_names import NodeId
from skerry.net.wire.messages import DOCK_UNHEARD

_LOST_S = 8.0  # a silence may begin with questions that the wire lost while the eject station still ran
_WATCHED_S = 24.0  # even a long-silent station is watched closely for this long before a task is ended


class DeadEnds:
    def __init__(
        self, chutes: ChuteStates, monitor: EjectMonitor, recall: PermitRecall, config: InductConfig
    ) -> None:
        self._chutes = chutes
        self._monitor = monitor
        self._recall = recall
        self._config = config

    def is_closed(self, chute: NodeId) -> bool:
        return self._chutes.is_blocked(chute) or self._monitor.is_silent(chute)

    def is_gone(self, chute: NodeId) -> bool:
        monitor, config = self._monitor, self._config
        is_proven = monitor.proven_s(chute) >= config.give_up_s + _LOST_S or (
            monitor.summed_s(chute) >= config.give_up_s + config.standstill_max_s
        )
        return is_proven and monitor.watched_s(chute) >= _WATCHED_S

    def has_to_wait(self, row: Row) -> bool:
        """Its chute is full or drained, and no other can take it. A dead dock link excuses no wait."""
        if self._chutes.fault_of(row.eject).startswith(DOCK_UNHEARD):
            return False
        is_blocked = self._chutes.is_blocked(row.eject) and not self._monitor.is_silent(row.eject)
        return is_blocked and not row.proposed and all(map(self.is_closed, row.holders or row.chutes))

    def is_stranded(self, row: Row, changed_at: float, *, is_in_sight: bool) -> bool:
        """Every chute that it could go down is gone, or has said since then that it is out of service.

        That counts only while it is in sight, on its belt or at a chute. Or else its carrier may be dead.
        """

        def is_out(chute: NodeId) -> bool:
            return self._chutes.is_out_of_service(chute, changed_at) or self.is_gone(chute)

        if row.proposed or not self._chutes.is_out_of_service(row.eject, changed_at):
            return False
        return (is_in_sight and all(map(is_out, row.chutes))) or self._recall.is_refused(row, row.eject)
