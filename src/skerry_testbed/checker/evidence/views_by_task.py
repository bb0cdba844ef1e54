"""From the nodes' records, which are by node and by task key, to one track for each task.

Packed views are read for a few tasks at a time, in as many processes as there are workers, so only the tracks
are ever in memory all together: 14 bytes a view. Views that are not packed are sorted by task first.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from skerry.model.node_names import NOBODY
from skerry_testbed.checker.evidence.islands import NodeIndex
from skerry_testbed.checker.evidence.view_tracks import Track
from skerry_testbed.checker.parallel import parallel_map
from skerry_testbed.history import History
from skerry_testbed.history.events import Down, Incarnation, TaskKey
from skerry_testbed.history.reader import ViewPiece
from skerry_testbed.history.task_keys import TaskKeyIndex

_BATCH_ROWS = 1 << 21

_Columns = Sequence[NDArray[Any]]  # times, nodes and claimants
_Sorted = tuple[list[int], _Columns]  # where each task's rows begin, and the rows


class ViewsByTask:
    """Views sorted by task. Those whose task key stands for no task are left out."""

    def __init__(self, history: History) -> None:
        self._history = history
        self._key_index = TaskKeyIndex(history)
        self.tasks = self._key_index.tasks
        self.seen = np.zeros(NOBODY + 1, bool)
        self._unpacked = []
        for piece in _batched(history.unpacked_views()):
            self.seen[piece.node] = True
            self._unpacked.append(self._sorted(piece))
        for file in history.packed:
            self.seen[file.nodes] = True
        self._task_keys: defaultdict[str, set[int]] = defaultdict(set)
        for event in history.of(TaskKey):
            self._task_keys[event.task].add(event.task_key)

    def tracks(self, node_indices: NodeIndex, workers: int) -> dict[str, Track]:
        # A new incarnation forgets before it acts, and a crash wipes what was done at its own instant.
        starts = _wipes(self._history.of(Incarnation), node_indices)
        crashes = _wipes([down for down in self._history.of(Down) if down.kind == "crash"], node_indices)

        def tracks_of(numbers: Sequence[int]) -> dict[str, Track]:
            keys = [task_key for number in numbers for task_key in self._task_keys[self.tasks[number]]]
            task_keys = np.array(keys, np.uint64)
            batches = [*self._unpacked, *map(self._sorted, _batched(self._history.packed_views(task_keys)))]
            tracks = {}
            for number in numbers:
                parts = [
                    [column[cuts[number] : cuts[number + 1]] for column in columns]
                    for cuts, columns in batches
                    if cuts[number] < cuts[number + 1]
                ]
                if parts:
                    first = min(part[0].min() for part in parts)
                    since = [[column[wipes[0] >= first] for column in wipes] for wipes in (starts, crashes)]
                    t, node, claimant = map(np.concatenate, zip(since[0], *parts, since[1], strict=True))
                    track = Track(node_indices, t, node_indices.node_index[node], claimant)
                    tracks[self.tasks[number]] = track
            return tracks

        # Tasks whose task keys are close together lie in the same blocks of a packed file.
        by_task_key = sorted(range(len(self.tasks)), key=lambda n: min(self._task_keys[self.tasks[n]]))
        shares = np.array_split(by_task_key, 1 + sum(map(len, self._history.packed)) // _BATCH_ROWS)
        found: dict[str, Track] = {}
        for tracks in parallel_map(tracks_of, [share.tolist() for share in shares], workers):
            found |= tracks
        return {task: found[task] for task in self.tasks if task in found}

    def _sorted(self, piece: ViewPiece) -> _Sorted:
        task = self._key_index.numbers(piece.task_key, piece.t)
        order = np.argsort(task, kind="stable")
        cuts = task[order].searchsorted(np.arange(len(self.tasks) + 1, dtype=task.dtype)).tolist()
        order = order[: cuts[-1]]
        return cuts, (piece.t[order], piece.node[order], piece.claimant[order])


def _wipes(events: Sequence[Incarnation | Down], node_indices: NodeIndex) -> _Columns:
    indexed = [event for event in events if node_indices.node_index[event.node] != NOBODY]
    return [
        np.array([event.t for event in indexed], np.float64),
        np.array([event.node for event in indexed], np.uint16),
        np.full(len(indexed), NOBODY, np.uint16),
    ]


def _batched(pieces: Iterable[ViewPiece]) -> Iterator[ViewPiece]:
    """Thousands of small files become a few large batches, since each batch is visited for each task."""
    held: list[ViewPiece] = []
    rows = 0
    for piece in pieces:
        held.append(piece)
        rows += len(piece.t)
        if rows >= _BATCH_ROWS:
            yield ViewPiece.joined(held)
            held, rows = [], 0
    if held:
        yield ViewPiece.joined(held)
