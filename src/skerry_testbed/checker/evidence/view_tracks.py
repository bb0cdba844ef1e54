"""A *track* is every change of every node's view of one task, in time order.

Each change carries the claimant that it replaced, so any sum over a set of nodes can be followed through time
by one cumulative sum. That gives agreement without comparing anybody with anybody: n numbers are all equal
exactly when n times the sum of their squares is the square of their sum.

A view holds from its change up to, but not at, the next. Of several changes at one instant the last holds.
"""

from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from skerry.model.node_names import NOBODY, name_of
from skerry_testbed.checker.evidence.islands import NodeIndex, NodeIndices

Times = NDArray[np.float64]
Claimants = NDArray[np.uint16]


@dataclass(frozen=True)
class NodeSetSeries:
    """A set of nodes through time. Each value holds from its time until the next."""

    t: Times
    claimant: NDArray[np.int64]  # the one that all of them name, which may be NOBODY; -1 while they differ

    def disagreements(self, end: float) -> tuple[Times, Times]:
        """The starts and ends of the unbroken stretches without agreement."""
        differ = np.concatenate(([False], self.claimant < 0, [False]))
        edges = np.append(self.t, end)[differ[1:] != differ[:-1]]
        return edges[::2], edges[1::2]

    def first(self, where: NDArray[np.bool_]) -> float:
        return float(self.t[where.argmax()]) if where.any() else np.inf


class Track:
    """All changes of all views of one task, as columns."""

    def __init__(
        self, node_indices: NodeIndex, t: Times, node_index: NDArray[np.uint16], claimant: Claimants
    ) -> None:
        self._node_indices = node_indices
        order = np.argsort(t, kind="stable")
        t, node_index, claimant = t[order], node_index[order], claimant[order]
        earlier, later = _successions(node_index)
        before = np.full_like(claimant, NOBODY)
        before[later] = claimant[earlier]
        real = before != claimant
        self.t, self.node_index = t[real], node_index[real]
        self.claimant, self.before = claimant[real], before[real]

    def span(self, end: float) -> tuple[float, float]:
        """Outside these times nobody names anybody."""
        if not len(self.t):
            return end, end
        named = np.count_nonzero(self.before == NOBODY) > np.count_nonzero(self.claimant == NOBODY)
        return float(self.t[0]), end if named else min(end, float(self.t[-1]))

    def untils(self) -> Times:
        """When each change was replaced."""
        earlier, later = _successions(self.node_index)
        until = np.full(len(self.t), np.inf)
        until[earlier] = self.t[later]
        return until

    def views_at(self, times: Sequence[float] | Times) -> Claimants:
        """One row of every node's view for each of some rising times."""
        rows = np.empty((len(times), self._node_indices.size), np.uint16)
        views = np.full(self._node_indices.size, NOBODY, np.uint16)
        done = 0
        for row, count in enumerate(self.t.searchsorted(times, "right").tolist()):
            if count > done:
                views[self.node_index[done:count]] = self.claimant[done:count]
                done = count
            rows[row] = views
        return rows

    def of_node_index(self, node_index: int) -> list[tuple[float, int]]:
        mine = self.node_index == node_index
        return list(zip(self.t[mine].tolist(), self.claimant[mine].tolist(), strict=True))

    def tally(self, node_indices: NodeIndices, start: float, end: float) -> NodeSetSeries:
        leaving = np.full(self._node_indices.size, -np.inf)
        leaving[node_indices] = np.inf
        return self.tally_while(leaving, start, end)

    def tally_while(self, leaving: Times, start: float, end: float, blank: int = NOBODY) -> NodeSetSeries:
        """Counts each node until it leaves. Naming `blank` is taken for naming nobody."""
        members = leaving > start
        first, last = self.t.searchsorted((start, end), "right")
        rows = first + np.flatnonzero(self.t[first:last] < leaving[self.node_index[first:last]])
        views = self.views_at([start])[0]
        opening = views[members]
        views[self.node_index[rows]] = self.claimant[rows]
        gone = np.flatnonzero(members & (leaving <= end))

        def numbers(claimants: Claimants) -> NDArray[np.int64]:
            return np.where(claimants == blank, NOBODY, claimants).astype(np.int64)

        # One step for the start, one for each change, and one for each node that leaves.
        old, new = numbers(self.before[rows]), numbers(self.claimant[rows])
        first_views, last_views = numbers(opening), numbers(views[gone])
        t = np.concatenate(([start], self.t[rows], leaving[gone]))
        steps = np.zeros((3, len(t)), np.int64)
        steps[:, 0] = len(first_views), first_views.sum(), first_views @ first_views
        steps[1:, 1 : 1 + len(rows)] = new - old, new * new - old * old
        if len(gone):
            steps[:, -len(gone) :] = -(last_views ** np.arange(3)[:, None])
            order = np.argsort(t, kind="stable")
            t, steps = t[order], steps[:, order]
        lasting = np.append(t[1:] != t[:-1], True)
        count, total, squares = steps.cumsum(axis=1)[:, lasting]
        return NodeSetSeries(t[lasting], np.where(count * squares == total * total, total // count, -1))

    def who_names_whom(self, node_indices: NodeIndices, t: float) -> str:
        views = self.views_at([t])[0][node_indices]
        parts = []
        for claimant, count in Counter(views.tolist()).most_common(4):
            first_few = node_indices[views == claimant][:3]
            names = [name_of(node) for node in self._node_indices.nodes[first_few].tolist()]
            more = f" and {count - len(names)} more" if count > len(names) else ""
            parts.append(f"{', '.join(names)}{more} named {claimant_name(claimant)}")
        return "; ".join(parts)


def claimant_name(claimant: int) -> str:
    return "nobody" if claimant == NOBODY else name_of(claimant)


def _successions(node_index: NDArray[np.uint16]) -> tuple[NDArray[np.intp], NDArray[np.intp]]:
    """The pairs of rows in which one node's change is followed by its next."""
    order = np.argsort(node_index, kind="stable")
    ordered = node_index[order]
    same = ordered[1:] == ordered[:-1]
    return order[:-1][same], order[1:][same]
