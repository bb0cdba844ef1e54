"""When each open task is expected to be delivered, and which are *at risk* of missing their cutoffs.

It is worked out only when somebody asks. A parcel on the belt waits for its turn at the pace of the belt's
last pickups, and then makes its trip. No time is given where the station has nothing to go by:

    on the belt   the parcel is held back, the belt has stalled or has yet to load any, or this is a mirror
    on a robot    the parcel is overdue, has been sent on to another chute, or its chute is full or drained
"""

from functools import cached_property
from math import ceil
from typing import NamedTuple

from skerry.induct.chutes.states import ChuteStates
from skerry.induct.config import InductConfig
from skerry.induct.loading.handover import HandoverControl
from skerry.induct.slack import USUAL_M_S, trip
from skerry.model.ledger_rows import Row
from skerry.model.node_names import NOBODY, NodeId
from skerry.model.ports import NodeContext

_MARGIN_S = 30.0  # a parcel that is expected with less to spare is at risk
_HOLDS_S = 1.0


class Outlook(NamedTuple):
    expected_at: float | None = None  # Unix time
    at_risk: bool = False


class Forecast:
    """Of one ledger's tasks, at one moment. `handover` is None unless this station runs its belt."""

    def __init__(
        self,
        context: NodeContext,
        config: InductConfig,
        owner: NodeId,
        chutes: ChuteStates,
        handover: HandoverControl | None,
        now: float,
    ) -> None:
        self._context = context
        self._config = config
        self._owner = owner
        self._chutes = chutes
        self._handover = handover
        self._now, self._wall = now, context.wall()

    @property
    def is_current(self) -> bool:
        return abs(self._context.wall() - self._wall) < _HOLDS_S

    def of(self, row: Row) -> Outlook:
        """With no expected time, a parcel is at risk once it is urgent or too late."""
        if not row.open:
            return Outlook()
        trip_s, cutoff = self._trip_s(row), row.terms.cutoff
        expected_at = None if trip_s is None else self._expected_at(row, trip_s)
        if expected_at is None:
            safe_from = self._wall + (trip_s or 0.0) + self._config.urgent_s
            return Outlook(None, cutoff is not None and cutoff < safe_from)
        return Outlook(ceil(expected_at), cutoff is not None and cutoff < expected_at + _MARGIN_S)

    def _trip_s(self, row: Row) -> float | None:
        if not (self._context.floor.has(self._owner) and self._context.floor.has(row.eject)):
            return None
        speed_m_s = row.speed_m_s or (self._handover.pace.speed_m_s if self._handover else USUAL_M_S)
        return trip(self._context, self._owner, row.eject, speed_m_s).expected_s

    def _expected_at(self, row: Row, trip_s: float) -> float | None:
        handling_s, wall = self._context.handling_s, self._wall
        if not row.picked:
            wait_s = self._waits_s.get(row.task)
            return None if wait_s is None else wall + wait_s + trip_s
        is_sent_on = row.origin != NOBODY or row.route.is_late
        if row.carrier_status.overdue or is_sent_on or self._chutes.is_blocked(row.eject):
            return None
        picked_up_at = row.times.picked_up_at
        return max(picked_up_at + trip_s - handling_s, wall + handling_s) if picked_up_at else None

    @cached_property
    def _waits_s(self) -> dict[str, float]:
        return self._handover.waits_s(self._now) if self._handover else {}
