# cython: boundscheck=False, wraparound=False, initializedcheck=False
"""The loops over pairs of radios, which run at every tick of the links. `radio_links` says what they are for.

They work on flat arrays, so that a small fleet pays for no library's overhead and a large one makes no
object for each pair.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from skerry_testbed.world.line_of_sight import Shelving
from skerry_testbed.world.radio_fades import Fades
from skerry_testbed.world.square_root import sqrt

RadioIndices = NDArray[np.int64]
Flags = NDArray[np.bool_]
Shares = NDArray[np.float64]

_SLACK_M = 1e-4  # so that rounding decides nothing at the very edge of the range
_USUAL_PAIRS_A_RADIO = 16


class PairList:
    """Pairs of radios, each with its distance."""

    def __init__(self, room: int) -> None:
        self._count = 0
        self._hold(np.empty(room, np.int64), np.empty(room, np.int64), np.empty(room))

    def _hold(self, *columns: Any) -> None:
        self._columns = columns
        self._a, self._b, self._metres = columns[0].data, columns[1].data, columns[2].data

    def add(self, a: int, b: int, metres: float) -> None:
        count = self._count
        if count == len(self._a):
            self._hold(*[np.resize(column, 2 * count) for column in self._columns])
        self._a[count], self._b[count], self._metres[count] = a, b, metres
        self._count = count + 1

    def columns(self) -> tuple[RadioIndices, RadioIndices, Shares]:
        a, b, metres = self._columns
        return a[: self._count], b[: self._count], metres[: self._count]


class PairFinder:
    """Finds the radios that are within reach of each other, by a sweep from west to east."""

    def __init__(self, shelving: Shelving, fades: Fades, range_m: float, reach_m: float) -> None:
        """Radios within `reach_m` that have no link are listed only if that is more than `range_m`."""
        self._shelving = shelving
        self._fades = fades
        self._range_m = range_m + _SLACK_M
        self._reach_m = reach_m + _SLACK_M

    def find(self, layout: Any, touching: Flags) -> tuple[PairList, PairList]:
        """The linked and the unlinked pairs of a `LinkInputs` that have an end among the `touching` radios.

        Each pair comes once, with the lower index first. Its distance includes the cost of shelving.
        """
        order = layout.xy_m[0].argsort(kind="stable")
        xy_m = layout.xy_m.take(order, axis=1)
        radios, x_m, y_m = order.data, xy_m[0].data, xy_m[1].data
        cells, sides, wanted = layout.cells.data, layout.sides.data, touching.data
        count, reach_m, fade_time_s = len(order), self._reach_m, layout.fade_time_s
        linked, unlinked = PairList(_USUAL_PAIRS_A_RADIO * count), PairList(_USUAL_PAIRS_A_RADIO * count)
        for west in range(count):
            west_x_m, west_y_m = x_m[west], y_m[west]
            for east in range(west + 1, count):
                across_m, down_m = x_m[east] - west_x_m, y_m[east] - west_y_m
                if across_m > reach_m:
                    break
                square_m2 = across_m * across_m + down_m * down_m
                if square_m2 > reach_m * reach_m:
                    continue
                a, b = radios[west], radios[east]
                if a > b:
                    a, b = b, a
                if sides[a] != sides[b] or not (wanted[a] or wanted[b]):
                    continue
                used_m = self._shelving.used_m(cells[a], cells[b], sqrt(square_m2), reach_m)
                if used_m <= self._range_m and self._fades.clear(a, b, fade_time_s):
                    linked.add(a, b, used_m)
                elif used_m <= reach_m and reach_m > self._range_m:
                    unlinked.add(a, b, used_m)
        return linked, unlinked


def both_ways(a: RadioIndices, b: RadioIndices, hears: Flags) -> tuple[RadioIndices, ...]:
    """`starts, receivers, pairs`: a sender's rows run from `starts[sender]` to `starts[sender + 1]`.

    Each row has a receiver that hears, and the index of the pair.
    """
    ones, others, hearing = a.data, b.data, hears.data
    all_starts = np.zeros(len(hears) + 2, np.int64)
    starts = all_starts.data
    for pair in range(len(ones)):
        starts[ones[pair] + 2] += hearing[others[pair]]
        starts[others[pair] + 2] += hearing[ones[pair]]
    for sender in range(len(hearing)):
        starts[sender + 2] += starts[sender + 1]
    table = np.empty((2, starts[len(hearing) + 1]), np.int64)
    receivers, pairs = table[0].data, table[1].data
    for _ in range(2):
        for pair in range(len(ones)):
            sender, receiver = ones[pair], others[pair]
            if hearing[receiver]:
                row = starts[sender + 1]  # which thereby moves on to where the next sender starts
                receivers[row], pairs[row], starts[sender + 1] = receiver, pair, row + 1
        ones, others = b.data, a.data
    return all_starts[: len(hears) + 1], table[0], table[1]


def groups_of(a: RadioIndices, b: RadioIndices, hears: Flags, running: Flags) -> NDArray[np.int32]:
    """For each radio, the lowest index that it is joined to by two-way links; -1 if it isn't running."""
    ones, others, hearing, runs = a.data, b.data, hears.data, running.data
    groups = np.arange(len(hears), dtype=np.int32)
    lower = groups.data
    for pair in range(len(ones)):
        one, other = ones[pair], others[pair]
        if hearing[one] and hearing[other]:
            while lower[one] != lower[other]:  # Rem's algorithm, with splicing
                if lower[one] < lower[other]:
                    one, other = other, one
                parent = lower[one]
                lower[one], one = lower[other], parent
    for one in range(len(lower)):
        lower[one] = lower[lower[one]] if runs[one] else -1
    return groups
