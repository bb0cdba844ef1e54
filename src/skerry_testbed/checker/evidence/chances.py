"""When the faults in a history left stations the time to do something."""

import math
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
    return next((a for a, b in gaps(hindered, start) if b - a >= CATCH_UP_S), math.inf)


def when(
    holds: Callable[[float, set[NodeId]], bool], spans: Mapping[NodeId, list[Span]], changes: Iterable[float]
) -> list[Span]:
    """The times at which something holds of the set of nodes that are then within one of their spans."""
    steps: dict[float, list[tuple[NodeId, int]]] = {t: [] for t in (-math.inf, math.inf, *changes)}
    for node, its in spans.items():
        for start, end in its:
            steps.setdefault(start, []).append((node, start < end))
            steps.setdefault(end, []).append((node, -(start < end)))
    within: dict[NodeId, int] = {}  # how many of its spans
    found = []
    for start, end in pairwise(sorted(steps)):
        for node, step in steps[start]:
            if count := within.pop(node, 0) + step:
                within[node] = count
        if holds(start, set(within)):
            found.append((start, end))
    return union(found)
