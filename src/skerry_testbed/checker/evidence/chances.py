"""When the faults in a history left stations the time to do something."""

import math
from bisect import bisect_right
from collections.abc import Callable, Iterable, Mapping
from itertools import pairwise

from skerry.model.node_names import NodeId
from skerry_testbed.checker.intervals import Span, gaps, union

CATCH_UP_S = 3.0
"""Stations that can reach each other for so long have had their chance."""

HOSTS_KEPT_APART = 3
"""With fewer hosts, replicas share them."""


def first_chance(hindered: list[Span], start: float) -> float:
    return first_gap(hindered, start) + CATCH_UP_S


def first_gap(hindered: list[Span], start: float) -> float:
    return first_gaps(hindered, [start])[0]


def first_gaps(hindered: list[Span], starts: Iterable[float]) -> list[float]:
    """For each start, when the first gap of `CATCH_UP_S` after it begins."""
    long_gaps = [(a, b) for a, b in gaps(hindered) if b - a >= CATCH_UP_S]

    def first(start: float) -> float:
        begins = ((max(a, start), b) for a, b in long_gaps)
        return next((a for a, b in begins if b - a >= CATCH_UP_S), math.inf)

    return list(map(first, starts))


def when(
    holds: Callable[[float, set[NodeId]], bool], spans: Mapping[NodeId, list[Span]], changes: Iterable[float]
) -> list[Span]:
    """The times at which something holds of the set of nodes that are then within one of their spans."""
    edges = {-math.inf, math.inf, *changes, *(t for its in spans.values() for span in its for t in span)}
    own_edges = {node: [t for span in union(its) for t in span] for node, its in spans.items()}
    return union(
        (start, end)
        for start, end in pairwise(sorted(edges))
        if holds(start, {node for node, its in own_edges.items() if bisect_right(its, start) % 2})
    )
