"""Stretches of time, taken as sets: a second that two faults share is still one second."""

import math
from collections.abc import Iterable

Span = tuple[float, float]


def union(spans: Iterable[Span], bridging_s: float = 0.0) -> list[Span]:
    """In order, and apart by more than `bridging_s`."""
    joined: list[Span] = []
    for start, end in sorted(spans):
        if joined and start <= joined[-1][1] + bridging_s:
            joined[-1] = joined[-1][0], max(joined[-1][1], end)
        elif start <= end:
            joined.append((start, end))
    return joined


def gaps(spans: Iterable[Span], start: float = -math.inf, end: float = math.inf) -> list[Span]:
    """What they leave of the time from `start` to `end`."""
    edges = [-math.inf, *(edge for span in union(spans) for edge in span), math.inf]
    left = ((max(a, start), min(b, end)) for a, b in zip(edges[::2], edges[1::2], strict=True))
    return [(a, b) for a, b in left if a < b]


def common(*sets: Iterable[Span]) -> list[Span]:
    return gaps(gap for spans in sets for gap in gaps(spans))


def covered_s(spans: Iterable[Span], start: float, end: float) -> float:
    return sum(b - a for a, b in gaps(gaps(spans), start, end))
