"""Where the bodies of vehicles with scanners were, at every instant.

A *row* says how one body moves from its time on, until that body's next row: with a constant acceleration,
and a constant rate of turn. The world writes one whenever the last would be off by more than `ACCURACY_M`.
A history keeps rows in blocks of a second, as `Poses` events. Their numbers are rounded to binary fractions,
and stored with all first bytes together, then all second bytes, so that they compress well.

Positions are in metres, with y running up the page of a grid. Bodies are numbered like the robots, and those
that are no robots come after them.
"""

import zlib
from array import array
from collections.abc import Iterator, Sequence

import numpy as np
from numpy.typing import NDArray

from skerry.model.errors import as_bad_input
from skerry.model.node_names import NodeId
from skerry_testbed.history.events import Poses

ACCURACY_M = 0.0003
OFF_THE_FLOOR = -1
"""The level of a body that has been taken away. Bodies on different levels never meet."""

COLUMNS = ("t", "body", "level", "x", "y", "heading", "vx", "vy", "ax", "ay", "spin")
ROW = np.dtype([(column, "<f8") for column in COLUMNS])
Rows = NDArray[np.void]
Numbers = NDArray[np.float64]

_SAMPLES = 100_000  # of a body's pose, that a reader can hold at once


class PoseLog:
    """The rows that are not in the history yet."""

    def __init__(self, body_m: float) -> None:
        self.numbers = array("d")
        """Those of each row, in the order of `COLUMNS`."""
        self.protective_stops: list[NodeId] = []
        self.sizes_m: list[tuple[float, float]] = []
        """As in `Poses`, until the first block has been taken."""
        self._body_m = body_m
        self._since_s = 0.0

    def take(self, now: float) -> Poses:
        """All rows since the last call. They describe every body until now."""
        rows = np.array(self.numbers).view(ROW)
        rows["t"] -= self._since_s  # a reader shifts the time of each block to count from the run's start
        data = rows.view(np.uint8).reshape(-1, ROW.itemsize).T.tobytes()
        stops, sizes_m = self.protective_stops, tuple(self.sizes_m)
        block = Poses(
            now - self._since_s, self._body_m, zlib.compress(data, 1), stops, sizes_m, t=self._since_s
        )
        del self.numbers[:]
        self.protective_stops, self.sizes_m, self._since_s = [], [], now
        return block


class Stretch:
    """The rows that describe all bodies from `start` to `end`, sorted by body and time."""

    def __init__(self, rows: Rows, start: float, end: float) -> None:
        self.start, self.end = start, end
        self.rows = rows = rows[rows["body"].argsort(kind="stable")]
        self.bodies: NDArray[np.intp] = np.unique(rows["body"]).astype(np.intp)
        self._keys = self._key(rows["body"], rows["t"])

    def row_at(self, bodies: NDArray[np.intp], times: Numbers) -> NDArray[np.intp]:
        """The number of the row that holds for each body at its time."""
        return self._keys.searchsorted(self._key(bodies, times), "right") - 1

    def poses(self, rows: NDArray[np.intp], times: Numbers) -> tuple[Numbers, Numbers, Numbers]:
        """The x, y and heading that each of these rows gives for its time."""
        row = self.rows[rows]
        since = times - row["t"]
        x = row["x"] + since * (row["vx"] + since * row["ax"] / 2)
        y = row["y"] + since * (row["vy"] + since * row["ay"] / 2)
        return x, y, row["heading"] + since * row["spin"]

    def last_rows(self) -> Rows:
        return self.rows.compress(np.diff(self.rows["body"], append=np.inf) != 0)

    def _key(self, bodies: Numbers | NDArray[np.intp], times: Numbers) -> Numbers:
        return np.asarray(bodies * (self.end - self.start + 1) + np.maximum(times - self.start, 0))


def stretches(blocks: Sequence[Poses], samples_a_second: float) -> Iterator[Stretch]:
    """One after another, each short enough for a reader that samples every body so often."""
    pieces: list[Rows] = []
    start = blocks[0].t if blocks else 0.0
    for block in blocks:
        with as_bad_input(f"the poses from {block.t:.3f} s on are damaged", zlib.error, ValueError):
            data = np.frombuffer(zlib.decompress(block.rows), np.uint8)
            rows = data.reshape(ROW.itemsize, -1).T.flatten().view(ROW)
        rows["t"] += block.t
        pieces.append(rows)
        end = block.t + block.for_s
        if block is blocks[-1] or len(pieces[0]) * (end - start) * samples_a_second >= _SAMPLES:
            stretch = Stretch(np.concatenate(pieces), start, end)
            yield stretch
            pieces, start = [stretch.last_rows()], end
