"""When each open task is expected to be delivered, and which are *at risk* of missing their cutoffs.

It is worked out only when somebody asks. A parcel on the belt waits for its turn at the pace of the belt's
last pickups, and then makes its trip. One that shares a robot waits for the stops before its own.
No time is given where the station has nothing to go by:

    on the belt   the parcel is held back, the belt has stalled or has yet to load any, or this is a mirror
    on a robot    the parcel is overdue, has been sent on to another chute, or its chute is full or drained
"""

from collections.abc import Sequence
from functools import cached_property
from math import ceil
from operator import attrgetter
from typing import NamedTuple

from skerry.floors.tours import Tours
from skerry.induct.chutes.choice import tour_from
from skerry.induct.chutes.states import ChuteStates
from skerry.induct.companions import Companions
from skerry.induct.config import InductConfig
from skerry.induct.loading.handover import HandoverControl
from skerry.induct.slack import USUAL_M_S, trip
from skerry.model.ledger_rows import OutcomeKind, Row
from skerry.model.node_names import NOBODY, NodeId
from skerry.model.ports import NodeContext

_MARGIN_S = 30.0  # a parcel that is expected with less to spare is at risk
_HOLDS_S = 1.0


class Outlook(NamedTuple):
    expected_at: float | None = None  # Unix time
    at_risk: bool = False
    tour: Sequence[Row] = ()


class Forecast:
    """Of one ledger's tasks, at one moment. `handover` is None unless this station runs its belt."""

    def __init__(
        self,
        context: NodeContext,
        config: InductConfig,
        owner: NodeId,
        chutes: ChuteStates,
        companions: Companions,
        handover: HandoverControl | None,
        now: float,
    ) -> None:
        self._context = context
        self._config = config
        self._owner = owner
        self._chutes = chutes
        self._companions = companions
        self._handover = handover
        self._now, self._wall = now, context.wall()

    @property
    def is_current(self) -> bool:
        return abs(self._context.wall() - self._wall) < _HOLDS_S

    def of(self, row: Row) -> Outlook:
        """With no expected time, a parcel is at risk once it is urgent or too late."""
        if not row.open:
            return Outlook()
        trip_s, cutoff, tour = self._trip_s(row), row.terms.cutoff, self._tour(row) if row.picked else []
        expected_at = None if trip_s is None else self._expected_at(row, trip_s, tour)
        if expected_at is None:
            safe_from = self._wall + (trip_s or 0.0) + self._config.urgent_s
            return Outlook(None, cutoff is not None and cutoff < safe_from, tour)
        return Outlook(ceil(expected_at), cutoff is not None and cutoff < expected_at + _MARGIN_S, tour)

    def _trip_s(self, row: Row) -> float | None:
        if not (self._context.floor.has(self._owner) and self._context.floor.has(row.eject)):
            return None
        speed_m_s = row.speed_m_s or (self._handover.pace.speed_m_s if self._handover else USUAL_M_S)
        return trip(self._context, self._owner, row.eject, speed_m_s).expected_s

    def _expected_at(self, row: Row, trip_s: float, tour: Sequence[Row]) -> float | None:
        handling_s, wall = self._context.handling_s, self._wall
        if not row.picked:
            wait_s = self._waits_s.get(row.task)
            return None if wait_s is None else wall + wait_s + trip_s
        is_sent_on = row.origin != NOBODY or row.route.is_late
        if row.carrier_status.overdue or is_sent_on or self._chutes.is_blocked(row.eject):
            return None
        if not (picked_up_at := row.times.picked_up_at):
            return None
        if tour:
            return self._expected_on(tour, row)
        return max(picked_up_at + trip_s - handling_s, wall + handling_s)

    def _tour(self, row: Row) -> list[Row]:
        """The parcels of its trip: the delivered ones, and then the open ones in the order of their stops.

        That order is not stored. It is worked out again, as the belt's station did for these chutes.
        """
        context, rows = self._context, {one.task: one for one in (row, *self._companions.of(row))}
        if len(rows) == 1 or not context.floor.has(self._owner):
            return []
        choices = [(one, [one.eject]) for one in sorted(rows.values(), key=attrgetter("serial"))]
        stops = tour_from(self._tours(row), self._owner, choices, self._left_at(row), self._config.urgent_s)
        planned = [rows[stop.task] for stop in stops]
        done = [one for one in planned if one.end.kind is OutcomeKind.DELIVERED]
        to_do = sorted(
            (one for one in planned if one.open), key=lambda one: self._chutes.is_blocked(one.eject)
        )
        return sorted(done, key=lambda one: one.end.at) + to_do

    def _expected_on(self, tour: Sequence[Row], row: Row) -> float:
        """A stop that is late puts off all that follow it."""
        tours = self._tours(row)
        cell, at = self._context.floor.cell_of(self._owner), self._left_at(row)
        for one in tour:
            goal = self._context.floor.cell_of(one.eject)
            cell, at = goal, at + tours.drive_s(cell, goal) + tours.handling_s
            at = max(at, self._wall + tours.handling_s) if one.open else min(one.end.at or at, self._wall)
            if one.task == row.task:
                break
        return at

    def _left_at(self, row: Row) -> float:
        """When its carrier's last loading ended, or will."""
        loading_ends_at = self._wall + self._context.handling_s
        rows = (row, *self._companions.of(row))
        return max(one.times.picked_up_at if one.picked or not one.open else loading_ends_at for one in rows)

    def _tours(self, row: Row) -> Tours:
        context = self._context
        return Tours(context.floor, context.travel, row.speed_m_s or USUAL_M_S, context.handling_s)

    @cached_property
    def _waits_s(self) -> dict[str, float]:
        return self._handover.waits_s(self._now) if self._handover else {}
