"""The order in which a belt's parcels are loaded.

A parcel's *rank* is the time of its arrival, brought forward for a priority and for little slack
(`induct/slack.py`). The lowest goes first. A rank also tells robots how much a belt needs them, since they
take the time since then for the parcel's wait. Arrivals from before the station's start are recalled from the
ledger.

An urgent parcel goes before all others of its priority, however long those have waited, and the one with the
least slack goes first. That is worked out anew for each robot that is about to be loaded.
"""

from collections import deque
from collections.abc import Mapping, Sequence
from math import inf

from skerry.induct import slack
from skerry.induct.config import InductConfig
from skerry.induct.loading.pace import Pace
from skerry.induct.loading.parcel import Parcel
from skerry.ledger.replica import Replica
from skerry.model.ledger_rows import Row
from skerry.model.node_names import NodeId
from skerry.model.ports import NodeContext
from skerry.model.strategy import TIE_S

_LEAST_GAP_S = 0.001  # between two arrivals
_TURNS_MAX = 4  # pickups between two tries of a parcel that its belt lacks

OVERTAKEN_MAX = 64
"""Once so many later parcels have gone before a parcel, urgent ones wait for it."""


class Ranking:
    def __init__(self, context: NodeContext, ledger: Replica, config: InductConfig, pace: Pace) -> None:
        self._pace = pace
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

    def new_parcel(self, task: str, eject: NodeId, now: float) -> Parcel:
        overtaken = self._overtakers(task) if task in self._arrivals else 0
        return Parcel(self._arrived_at(task, now), eject, overtaken=overtaken)

    def _overtakers(self, task: str) -> int:
        """How many later parcels have left. If its row has been renewed, theirs may have been pruned."""
        if (row := self._ledger.rows.get(task)) is None:
            return 0
        later = sum(other.picked and other.serial > row.serial for other in self._ledger.rows.values())
        return OVERTAKEN_MAX if row.renewed else later

    def _arrived_at(self, task: str, now: float) -> float:
        """No two parcels come onto a first-in, first-out belt at once, though one commit may save both."""
        if task in self._arrivals or not self._context.equipment.is_fifo:
            return self._arrivals.get(task, now)
        self._last_arrived_at = max(now, self._last_arrived_at + _LEAST_GAP_S)
        return self._last_arrived_at

    def rank_s(self, row: Row, parcel: Parcel, wall: float) -> float:
        config = self._config
        lead_s = min(max(config.urgent_s - self._slack_s(row, wall), 0.0), config.urgency_max_s)
        return self._rank_s(row, parcel, lead_s)

    def _rank_s(self, row: Row, parcel: Parcel, lead_s: float = 0.0) -> float:
        lead_s += row.level * self._config.priority_s
        return max(self._spread(parcel.arrived_at - lead_s), parcel.least_rank_s)

    def send_to_the_back(self, task: str, parcels: Mapping[str, Parcel], now: float) -> None:
        """The belt has lacked it. So others go first, whatever their priorities, and more each time.

        A parcel that is urgent lets only one go first, since it may just have been riding in.
        """
        rows, wall, parcel = self._ledger.rows, self._context.wall(), parcels[task]
        others = [other for other in parcels if other != task and other in rows]
        last_s = max((self.rank_s(rows[other], parcels[other], wall) for other in others), default=-inf)
        parcel.arrived_at, parcel.least_rank_s = now, last_s + 2 * TIE_S
        as_urgent = sum(task in rows and rows[other].level >= rows[task].level for other in others)
        parcel.turns_to_wait = min(parcel.absences + as_urgent, _TURNS_MAX)  # those may be absent too
        if task in rows and self._slack_s(rows[task], wall) < self._config.urgent_s:
            parcel.turns_to_wait = 1

    def in_order(self, parcels: Mapping[str, Parcel]) -> tuple[list[str], bool]:
        """The parcels on offer in the order in which they are to leave, and whether any is urgent."""
        rows, wall = self._ledger.rows, self._context.wall()
        offered = {task: one for task, one in parcels.items() if one.offer and task in rows}
        slacks = {
            task: slack_s
            for task, one in offered.items()
            if one.least_rank_s == -inf
            and (slack_s := self._slack_s(rows[task], wall)) < self._config.urgent_s
        }
        urgent = deque(sorted(slacks, key=lambda task: (-rows[task].level, slacks[task])))
        order = []
        for task in sorted(offered, key=lambda task: self._rank_s(rows[task], offered[task])):
            gives_way = offered[task].overtaken < OVERTAKEN_MAX
            while urgent and gives_way and rows[urgent[0]].level >= rows[task].level:
                order.append(urgent.popleft())
            order.append(task)
        return list(dict.fromkeys(order)), bool(slacks)

    def outdated(self, parcels: Mapping[str, Parcel], first: str | None) -> dict[str, float]:
        """The new ranks that put this parcel first, and take the lead from those that are too late."""
        rows, wall = self._ledger.rows, self._context.wall()
        ranks = {task: one.offer.rank_s for task, one in parcels.items() if one.offer and task in rows}
        new_ranks = {
            task: plain_s
            for task, rank_s in ranks.items()
            if rows[task].terms.cutoff is not None
            and rank_s < (plain_s := self._rank_s(rows[task], parcels[task]))
            and self._slack_s(rows[task], wall) == inf
        }
        if first is not None:
            due = ranks | new_ranks
            next_s = min((rank_s for task, rank_s in due.items() if task != first), default=inf)
            if due[first] + TIE_S >= next_s:
                new_ranks[first] = next_s - 2 * TIE_S
        return new_ranks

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

    def _slack_s(self, row: Row, wall: float) -> float:
        return slack.slack_s(self._context, row, self._pace.speed_m_s, wall)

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
