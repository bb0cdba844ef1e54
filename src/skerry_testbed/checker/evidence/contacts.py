"""When two rectangular bodies touched, by the record of their poses alone.

The record gives each body's pose at every instant, so the search proves that two were apart, and samples
nothing. Over a span of time, the gap between two bodies is at least what it is in the middle of the span,
less how far any part of either moves from there. A span for which that proves nothing is halved, until the
bodies are found to be within `TOUCH_M` of each other, which is a contact.
"""

from collections.abc import Iterator, Sequence
from math import ceil, sqrt
from typing import NamedTuple, cast

import numpy as np
from numpy.typing import NDArray
from scipy.spatial import KDTree

from skerry_testbed.checker.evidence.indexed_history import Evidence
from skerry_testbed.history.events import Poses
from skerry_testbed.history.pose_rows import ACCURACY_M, OFF_THE_FLOOR, Numbers, Stretch, stretches

TOUCH_M = 0.001
"""Bodies that come closer than this have touched. It covers what the record may be off by."""

_WINDOW_S = 0.25
_APART_S = 1.0  # two that touch again sooner than this have had one contact
_SHORTEST_S = 1e-6  # a body that is put on the floor or taken off it changes in no time
_ELSEWHERE_M = 1e4  # between two windows or two levels, for the search of neighbours

Bodies = NDArray[np.intp]


class Contact(NamedTuple):
    t: float  # within a quarter of a second of when it began
    one: int
    other: int
    x_m: float
    y_m: float


def contacts_of(evidence: Evidence) -> list[Contact] | None:
    """None unless the vehicles had scanners. Each history's are worked out once."""
    if Contact not in evidence.derived:
        blocks = evidence.history.of(Poses)
        evidence.derived[Contact] = find_contacts(blocks) if blocks else None
    return cast(list[Contact] | None, evidence.derived[Contact])


def find_contacts(blocks: Sequence[Poses]) -> list[Contact]:
    contacts, last_s = [], dict[tuple[int, int], float]()
    for stretch in stretches(blocks, 1 / _WINDOW_S):
        for touch in sorted(_Search(stretch, blocks[0]).touches()):
            if touch.t > last_s.get((touch.one, touch.other), -np.inf) + _APART_S:
                contacts.append(touch)
            last_s[touch.one, touch.other] = touch.t
    return contacts


class _Search:
    def __init__(self, stretch: Stretch, first: Poses) -> None:
        self._stretch, body_m = stretch, first.body_m
        self._radius_m = body_m / sqrt(2)
        self._halves_m = np.full((max(len(first.sizes_m), stretch.bodies.max(initial=0) + 1), 2), body_m / 2)
        self._halves_m[: len(first.sizes_m)] = np.reshape(first.sizes_m, (-1, 2)) / 2
        rows = stretch.rows
        self._began = np.maximum(rows["t"], stretch.start)
        has_next = np.diff(rows["body"], append=np.inf) == 0
        ends = np.where(has_next, np.roll(self._began, -1), stretch.end)
        numbers = np.arange(len(rows))
        # A speed changes evenly within a row, so it is greatest at one of the row's ends.
        fastest = np.maximum(self._speed(self._began), self._speed(ends))
        self._rate = fastest + np.abs(rows["spin"]) * self._radius_m
        x, y, heading = stretch.poses(numbers, ends)
        next_x, next_y, next_heading = stretch.poses(np.roll(numbers, -1), ends)
        jumps = np.hypot(next_x - x, next_y - y) + np.abs(next_heading - heading) * self._radius_m
        moved = self._rate * (ends - self._began) + np.where(has_next, jumps, 0.0)
        self._moved_before = np.cumsum(moved) - moved
        changes_level = has_next & (np.roll(rows["level"], -1) != rows["level"])
        self._cuts = ends[changes_level | (has_next & (jumps > body_m))]
        self._firsts = np.maximum(rows["t"][rows["body"].searchsorted(stretch.bodies)], stretch.start)

    def touches(self) -> Iterator[Contact]:
        """One for each pair and window."""
        one, other, start, end = self._neighbours()
        pair = np.arange(len(one))
        while len(pair):
            middle = (start + end) / 2
            (*mine, my_reach), (*its, its_reach) = (self._at(body[pair], start, end) for body in (one, other))
            gap = _gap([*mine, *self._halves_m[one[pair]].T], [*its, *self._halves_m[other[pair]].T])
            found, first = np.unique(pair[gap < TOUCH_M], return_index=True)
            for at in np.flatnonzero(gap < TOUCH_M)[first].tolist():
                where = float(mine[0][at] + its[0][at]) / 2, float(mine[1][at] + its[1][at]) / 2
                yield Contact(float(middle[at]), int(one[pair[at]]), int(other[pair[at]]), *where)
            is_open = (gap - my_reach - its_reach < 2 * ACCURACY_M) & (end - start > _SHORTEST_S)
            is_open &= ~np.isin(pair, found)
            pair = pair[is_open].repeat(2)
            start, end = (np.stack(halves, 1)[is_open].ravel() for halves in ((start, middle), (middle, end)))

    def _neighbours(self) -> tuple[Bodies, Bodies, Numbers, Numbers]:
        """The pairs that may have touched in a window, with its start and end. No body comes, goes or
        changes its level within a window."""
        stretch = self._stretch
        even = np.linspace(stretch.start, stretch.end, ceil((stretch.end - stretch.start) / _WINDOW_S) + 1)
        edges = np.unique(np.concatenate([even, self._cuts, self._firsts]))
        window, body = np.nonzero(edges[:-1, None] >= self._firsts)
        body, start, end = stretch.bodies[body], edges[window], edges[window + 1] - _SHORTEST_S
        level = stretch.rows["level"][stretch.row_at(body, (start + end) / 2)]
        is_there = (level != OFF_THE_FLOOR) & (start < end)
        window, body, start, end, level = (column[is_there] for column in (window, body, start, end, level))
        x, y, _, reach = self._at(body, start, end)
        points = np.stack([x, y, window * _ELSEWHERE_M, level * _ELSEWHERE_M], 1)
        within_m = 2 * (self._radius_m + reach.max(initial=0.0)) + TOUCH_M
        tree = KDTree(points, balanced_tree=False, compact_nodes=False)
        one, other = tree.query_pairs(within_m, output_type="ndarray").T
        return body[one], body[other], start[one], end[one]

    def _at(self, bodies: Bodies, start: Numbers, end: Numbers) -> tuple[Numbers, Numbers, Numbers, Numbers]:
        """Each body's pose in the middle of its span, and how far at most any part of it is from there."""
        stretch, middle = self._stretch, (start + end) / 2
        rows = stretch.row_at(bodies, middle)
        at_first, between, at_last = (
            self._moved_before[row] + self._rate[row] * (times - self._began[row])
            for row, times in (
                (stretch.row_at(bodies, start), start),
                (rows, middle),
                (stretch.row_at(bodies, end), end),
            )
        )
        return *stretch.poses(rows, middle), np.maximum(between - at_first, at_last - between)

    def _speed(self, times: Numbers) -> Numbers:
        rows = self._stretch.rows
        since = times - rows["t"]
        return np.asarray(np.hypot(rows["vx"] + since * rows["ax"], rows["vy"] + since * rows["ay"]))


def _gap(one: Sequence[Numbers], other: Sequence[Numbers]) -> Numbers:
    """Between two bodies, along that of their four axes which parts them most. Each is given as its x, y and
    heading, and half of its length and width. The gap is negative if they overlap, and never more than their
    distance."""
    x, y, bend = other[0] - one[0], other[1] - one[1], other[2] - one[2]
    cosine, sine, gaps = np.abs(np.cos(bend)), np.abs(np.sin(bend)), []
    for (*_, heading, length, width), (*_, its_length, its_width) in ((one, other), (other, one)):
        along, across = x * np.cos(heading) + y * np.sin(heading), y * np.cos(heading) - x * np.sin(heading)
        gaps.append(np.abs(along) - length - its_length * cosine - its_width * sine)
        gaps.append(np.abs(across) - width - its_length * sine - its_width * cosine)
    return np.asarray(np.max(gaps, axis=0))
