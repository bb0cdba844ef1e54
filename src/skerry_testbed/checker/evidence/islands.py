"""Who was in a group with whom, and since when.

Time is cut into *intervals* at every change of the groups. Each node has a dense *node index*, and in each
interval a *leader*: the lowest index in its group. A node that is down, or in no group, leads itself and
nobody else.

Two nodes stayed together over some intervals if they had the same leader in each. To compare all nodes at
once, each one's run of leaders is folded into a 64-bit sum of random products, its *key*. Equal runs give
equal keys, and unequal runs do so by a chance that is too small to meet.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from itertools import groupby, pairwise
from operator import attrgetter

import numpy as np
from numpy.typing import NDArray

from skerry.model.node_names import NOBODY, Kind
from skerry_testbed.history import History
from skerry_testbed.history.events import Down, Groups, Unwitnessed, Up

NodeIndices = NDArray[np.intp]
Keys = NDArray[np.uint64]


class NodeIndex:
    """Dense indices for the nodes that have radios, robots first."""

    def __init__(self, seen: NDArray[np.bool_]) -> None:
        self.nodes = np.flatnonzero(seen[: Kind.EJECT])
        self.size = len(self.nodes)
        self.robots = int(np.searchsorted(self.nodes, Kind.INDUCT))
        self.node_index = np.full(NOBODY + 1, NOBODY, np.uint16)
        self.node_index[self.nodes] = np.arange(self.size)


@dataclass(frozen=True)
class StableGroup:
    """A group of two or more, for as long as its members stayed exactly the same."""

    start: float
    end: float
    node_indices: NodeIndices


class Islands:
    def __init__(self, history: History, node_indices: NodeIndex, end: float) -> None:
        self._node_indices = node_indices
        self._end = end
        self._everyone = np.arange(node_indices.size)
        changes = [e for e in history.events if isinstance(e, Groups | Down | Up)]
        self.t, self.leader, self.present = self._intervals(changes, history.of(Unwitnessed))
        self.witnessed = np.broadcast_to(True, self.leader.shape)
        # As `leader`, but a node whose views were lost stands alone.
        self._judged = self.leader
        if lost := history.of(Unwitnessed):
            self._leave_out(lost)
        random = np.random.default_rng(0)
        self._weights = random.integers(2**64, size=(2, node_indices.size), dtype=np.uint64)
        self._salts = random.integers(2**64, size=len(self.t), dtype=np.uint64) | np.uint64(1)

    def at(self, t: float) -> int:
        return int(self.t.searchsorted(t, "right")) - 1

    def until(self, interval: int) -> float:
        return float(self.t[interval + 1]) if interval + 1 < len(self.t) else self._end

    def terms(self, first: int, last: int, node_indices: NodeIndices | slice = slice(None)) -> Keys:
        """One row for each interval. The sum of some rows is the nodes' keys over those intervals."""
        rows = slice(first, last + 1)
        terms: Keys = self._weights[0][self._judged[rows, node_indices]] * self._salts[rows, None]
        return terms

    def keys(self, first: int, last: int, node_indices: NodeIndices | slice = slice(None)) -> Keys:
        keys: Keys = self.terms(first, last, node_indices).sum(axis=0)
        return keys

    def groups(self, interval: int) -> list[NodeIndices]:
        return classes(self._everyone, self._judged[interval])

    def counts(self) -> list[int]:
        """How many groups each interval had, lone nodes included."""
        counts: list[int] = (self.present & (self.leader == self._everyone)).sum(axis=1).tolist()
        return counts

    def leaving(self, node_index: int, first: int, last: int) -> NDArray[np.float64]:
        """When each node was first apart from this one, in these intervals. Infinite if it stayed."""
        leaders = self._judged[first : last + 1]
        apart = leaders != leaders[:, node_index, None]
        return np.where(apart.any(axis=0), self.t[first + apart.argmax(axis=0)], np.inf)

    def stable_groups(self, longer_s: float) -> list[StableGroup]:
        found = []
        since = np.zeros(self._node_indices.size)
        before = np.zeros(self._node_indices.size, np.uint64)
        for interval in range(1, len(self.t) + 1):
            now = self.until(interval - 1)
            members = self._members(interval) if interval < len(self.t) else ~before
            changed = members != before
            ended = np.flatnonzero(changed & (since < now - longer_s))
            if interval > 1 and len(ended) > 1:
                for node_indices in classes(ended, self._judged[interval - 1, ended]):
                    found.append(StableGroup(float(since[node_indices[0]]), now, node_indices))
            since[changed] = now
            before = members
        return found

    def _members(self, interval: int) -> Keys:
        """For each node, a sum that stands for the set of its group's members."""
        sums = np.zeros(self._node_indices.size, np.uint64)
        np.add.at(sums, self.leader[interval], np.where(self.witnessed[interval], *self._weights))
        members: Keys = sums[self.leader[interval]]
        return members

    def _intervals(
        self, changes: Sequence[Groups | Down | Up], lost: Sequence[Unwitnessed]
    ) -> tuple[NDArray[np.float64], NDArray[np.uint16], NDArray[np.bool_]]:
        size, node_index = self._node_indices.size, self._node_indices.node_index
        edges = {t for event in lost for t in (event.t, event.t + event.for_s)}
        at = {t: list(events) for t, events in groupby(changes, attrgetter("t"))}
        labels = np.zeros(size, np.intp)
        listed, running = np.zeros(size, bool), np.ones(size, bool)
        times, leaders, presents = [-np.inf], [self._everyone.astype(np.uint16)], [listed.copy()]
        for t in sorted(edges.union(at)):
            for event in at.get(t, ()):
                if isinstance(event, Groups):
                    nodes, groups = event.arrays()
                    node_indices = node_index[nodes]
                    listed[:] = False
                    listed[node_indices], labels[node_indices] = True, groups
                elif node_index[event.node] != NOBODY:
                    running[node_index[event.node]] = isinstance(event, Up)
            present = listed & running
            leader = self._leaders(labels, present)
            same = leader.tobytes() == leaders[-1].tobytes() and present.tobytes() == presents[-1].tobytes()
            if t < self._end and (t in edges or not same):
                times.append(t)
                leaders.append(leader)
                presents.append(present)
        return np.array(times), np.stack(leaders), np.stack(presents)

    def _leaders(self, labels: NDArray[np.integer], present: NDArray[np.bool_]) -> NDArray[np.uint16]:
        lowest = np.full(int(labels.max(initial=0)) + 1, self._node_indices.size)
        np.minimum.at(lowest, labels[present], self._everyone[present])
        return np.where(present, lowest[labels], self._everyone).astype(np.uint16)

    def _leave_out(self, lost: Sequence[Unwitnessed]) -> None:
        self.witnessed, self._judged = self.witnessed.copy(), self.leader.copy()
        for event in lost:
            intervals = (self.t >= event.t) & (self.t < event.t + event.for_s)
            self.witnessed[np.ix_(intervals, np.isin(self._node_indices.nodes, event.nodes))] = False
        for interval in np.flatnonzero(~self.witnessed.all(axis=1)):
            self._judged[interval] = self._leaders(self.leader[interval], self.witnessed[interval])


def classes(node_indices: NodeIndices, keys: NDArray[np.integer]) -> list[NodeIndices]:
    """The sets of two or more nodes that have equal keys."""
    order = np.argsort(keys, kind="stable")
    ordered = keys[order]
    cuts = [0, *(np.flatnonzero(ordered[1:] != ordered[:-1]) + 1).tolist(), len(order)]
    return [node_indices[order[a:b]] for a, b in pairwise(cuts) if b - a > 1]
