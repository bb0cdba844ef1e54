"""The order in which a belt's parcels are loaded.

A parcel's *rank* is the time of its arrival, brought forward for a priority or a near shipping cutoff. The
lowest goes first. Arrivals from before the station's start are recalled from the ledger.
"""

from collections.abc import Mapping, Sequence
from math import inf

from skerry.induct.config import InductConfig
from skerry.induct.loading.parcel import Parcel
from skerry.ledger.replica import Replica
from skerry.model.ledger_rows import Row
from skerry.model.ports import NodeContext
from skerry.model.strategy import TIE_S

_LEAST_GAP_S = 0.001  # between two arrivals
_TURNS_MAX = 4  # pickups between two tries of a parcel that its belt lacks


class Ranking:
    def __init__(self, context: NodeContext, ledger: Replica, config: InductConfig) -> None:
        self._context = context
        self._ledger = ledger
        self._config = config
        self._arrivals: dict[str, float] = {}  # of the parcels from before this epoch, the newest first
        self._last_arrived_at = -inf

    def recall_arrivals(self, oldest_first: Sequence[str], now: float) -> None:
        """The wall clock only adds to the waits, so a wrong one can't change the order."""
        rows, wall = self._ledger.rows, self._context.wall()
        self._arrivals, arrived_at = {}, now
        for task in reversed(oldest_first):
            saved_at = rows[task].saved_at if task in rows else 0.0
            waited_s = wall - saved_at if saved_at else 0.0
            gap_s = _LEAST_GAP_S if saved_at else self._context.handling_s
            self._arrivals[task] = arrived_at = min(arrived_at - gap_s, now - waited_s)

    def arrived_at(self, task: str, now: float) -> float:
        """No two parcels come onto a first-in, first-out belt at once, though one commit may save both."""
        if task in self._arrivals or not self._context.equipment.is_fifo:
            return self._arrivals.get(task, now)
        self._last_arrived_at = max(now, self._last_arrived_at + _LEAST_GAP_S)
        return self._last_arrived_at

    def rank_s(self, row: Row, parcel: Parcel, wall: float) -> float:
        lead_s = row.level * self._config.priority_s + self._urgency_s(row, wall)
        return max(self._spread(parcel.arrived_at - lead_s), parcel.least_rank_s)

    def send_to_the_back(self, task: str, parcels: Mapping[str, Parcel], now: float) -> None:
        """The belt has lacked it. So others go first, whatever their priorities, and more each time."""
        rows, wall, parcel = self._ledger.rows, self._context.wall(), parcels[task]
        others = [other for other in parcels if other != task and other in rows]
        last_s = max((self.rank_s(rows[other], parcels[other], wall) for other in others), default=-inf)
        parcel.arrived_at, parcel.least_rank_s = now, last_s + 2 * TIE_S
        as_urgent = sum(task in rows and rows[other].level >= rows[task].level for other in others)
        parcel.turns_to_wait = min(parcel.absences + as_urgent, _TURNS_MAX)  # those may be absent too

    def has_become_first(self, parcels: Mapping[str, Parcel]) -> tuple[str, float] | None:
        """The parcel whose cutoff has drawn near enough since it was offered, with its new rank."""
        rows, wall = self._ledger.rows, self._context.wall()
        offered = {task: one.offer.rank_s for task, one in parcels.items() if one.offer}
        ranks = {
            task: min(rank_s, self.rank_s(rows[task], parcels[task], wall))
            for task, rank_s in offered.items()
            if task in rows and rows[task].terms.cutoff is not None
        }
        if not ranks:
            return None
        task, first = min(ranks, key=ranks.__getitem__), min(offered, key=offered.__getitem__)
        due = offered | ranks
        tied = (other for other, rank_s in offered.items() if rank_s <= offered[task] + TIE_S)
        ends_a_tie = due[task] <= due[first] and any(due[task] + TIE_S < due[other] for other in tied)
        return (task, ranks[task]) if due[task] < due[first] or ends_a_tie else None

    @staticmethod
    def out_of_line(parcels: Mapping[str, Parcel], head: str | None) -> dict[str, float]:
        """For a first-in, first-out belt: the new ranks that put no parcel after one that is behind it."""
        in_line = sorted(parcels, key=lambda task: (task != head, parcels[task].arrived_at))
        new_ranks, behind_s = {}, inf
        for task in reversed(in_line):
            if (offer := parcels[task].offer) and offer.rank_s >= behind_s:
                new_ranks[task] = behind_s = behind_s - _LEAST_GAP_S
            elif offer:
                behind_s = offer.rank_s
        return new_ranks

    def _urgency_s(self, row: Row, wall: float) -> float:
        if row.terms.cutoff is None:
            return 0.0
        near_s = self._config.urgent_s - (row.terms.cutoff - wall)
        return min(max(near_s, 0.0), self._config.urgency_max_s)

    def _spread(self, rank_s: float) -> float:
        """Stretches time so that no two recalled parcels are tied, since the clock may have been wrong.

        Every rank is stretched alike, so a priority or a cutoff overtakes the same parcels as before.
        """
        added_s, later = 0.0, inf
        for arrived_at in self._arrivals.values():
            if arrived_at < rank_s:
                break
            added_s += max(self._context.handling_s - (later - arrived_at), 0.0)
            later = arrived_at
        return rank_s - added_s
