"""What solid vehicles did, cell by cell. A big fleet makes millions of such *rows* in an hour, so a history
keeps them in blocks of a second, as `Holds` events, at about five bytes a row.

Rows are in the order in which things happened, and that order is exact. Times are rounded down to a
millisecond. A block is compressed, with each time as the step from the one before it, and with the rows'
first bytes together, then their second bytes, and so on.
"""

import zlib
from collections.abc import Iterable
from enum import IntEnum

import numpy as np
from numpy.typing import NDArray

from skerry.floors.floor import Cell
from skerry.model.errors import as_bad_input
from skerry.model.node_names import NodeId
from skerry_testbed.history.events import Holds


class Change(IntEnum):
    HOLD = 0
    FREE = 1
    TOW = 2  # it has freed its cells, and is taken off the floor at this one
    BOUND = 3  # it has a route that ends on this cell
    UNBOUND = 4  # it stands on this cell, and has no route
    BLOCK = 5  # a body that is no robot is put on this cell; the row's robot means nothing
    UNBLOCK = 6


ROW = np.dtype([("t", "<f8"), ("change", "u1"), ("robot", "<u2"), ("cell", "<u4")])
Rows = NDArray[np.void]

_STORED = np.dtype([("step_ms", "<u4"), ("change", "u1"), ("robot", "<u2"), ("cell", "<u4")])
_COLUMNS = ("change", "robot", "cell")


class HoldLog:
    """The rows that are not in the history yet."""

    def __init__(self) -> None:
        self._rows: list[tuple[float, int, NodeId, Cell]] = []
        self._since_ms = 0

    def add(self, t: float, change: int, robot: NodeId, cell: Cell) -> None:
        self._rows.append((t, change, robot, cell))

    def take(self, now: float) -> Holds:
        """All rows since the last call, none of which is later than now."""
        rows, since_ms = np.array(self._rows, ROW), self._since_ms
        self._rows, self._since_ms = [], max(since_ms, int(now * 1000))
        stored = np.empty(len(rows), _STORED)
        stored["step_ms"] = np.diff((rows["t"] * 1000).astype(np.int64), prepend=since_ms)
        for column in _COLUMNS:
            stored[column] = rows[column]
        data = zlib.compress(stored.view(np.uint8).reshape(-1, _STORED.itemsize).T.tobytes(), 1)
        return Holds((self._since_ms - since_ms) / 1000, data, t=since_ms / 1000)


def rows_of(blocks: Iterable[Holds]) -> Rows:
    pieces = [np.empty(0, ROW)]
    for block in blocks:
        with as_bad_input(f"the holds from {block.t:.3f} s on are damaged", zlib.error, ValueError):
            data = np.frombuffer(zlib.decompress(block.rows), np.uint8)
            stored = data.reshape(_STORED.itemsize, -1).T.ravel().view(_STORED)
        rows = np.empty(len(stored), ROW)
        rows["t"] = block.t + stored["step_ms"].cumsum() / 1000
        for column in _COLUMNS:
            rows[column] = stored[column]
        pieces.append(rows)
    return np.concatenate(pieces)
