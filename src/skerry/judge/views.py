"""From the nodes' records, which are by node and by lot, to one track for each task."""

from collections.abc import Iterable, Iterator, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from skerry.history import History
from skerry.history.events import Down, Life
from skerry.history.lots import LotBook
from skerry.history.reader import ViewPiece
from skerry.hub.names import NOBODY
from skerry.judge.islands import Roster
from skerry.judge.tracks import Track

_BATCH_ROWS = 1 << 21


class ViewsByTask:
    """Views sorted by task. Those of lots that stand for no task (calls) are left out."""

    def __init__(self, history: History) -> None:
        self._history = history
        book = LotBook(history)
        self.tasks = book.tasks
        self.seen = np.zeros(NOBODY + 1, bool)
        self._batches = []
        for piece in _batched(history.views()):
            self.seen[piece.node] = True
            task = book.numbers(piece.lot, piece.t)
            order = np.argsort(task, kind="stable")
            cuts = task[order].searchsorted(np.arange(len(self.tasks) + 1, dtype=task.dtype)).tolist()
            order = order[: cuts[-1]]
            self._batches.append((cuts, (piece.t[order], piece.node[order], piece.claimant[order])))

    def tracks(self, roster: Roster) -> dict[str, Track]:
        # A new life forgets before it acts, and a crash wipes what was done at its own instant.
        births = _wipes(self._history.of(Life), roster)
        crashes = _wipes([down for down in self._history.of(Down) if down.kind == "crash"], roster)
        tracks = {}
        for number, task in enumerate(self.tasks):
            parts = [
                [column[cuts[number] : cuts[number + 1]] for column in columns]
                for cuts, columns in self._batches
                if cuts[number] < cuts[number + 1]
            ]
            if parts:
                first = min(part[0].min() for part in parts)
                since = [[column[wipes[0] >= first] for column in wipes] for wipes in (births, crashes)]
                t, node, claimant = map(np.concatenate, zip(since[0], *parts, since[1], strict=True))
                tracks[task] = Track(roster, t, roster.seat[node], claimant)
        return tracks


def _wipes(events: Sequence[Life | Down], roster: Roster) -> list[NDArray[Any]]:
    seated = [event for event in events if roster.seat[event.node] != NOBODY]
    return [
        np.array([event.t for event in seated], np.float64),
        np.array([event.node for event in seated], np.uint16),
        np.full(len(seated), NOBODY, np.uint16),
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
