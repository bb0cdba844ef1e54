"""The audit's own geometry, by which it judges contact and long stands from where vehicles were."""

import cmath
import math
from collections.abc import Iterable, Iterator
from itertools import combinations, pairwise
from typing import NamedTuple

BODY_M = 0.7  # the side of a vehicle, in the default data sheet
TOUCH_M = 0.001
STAND_M, STAND_S = 3.0, 60.0  # promise 7

_LOOKS_BETWEEN = 10  # two frames
_JUMP_M = 1.0  # a vehicle that gets this far between two frames was put there


class Box(NamedTuple):
    at: complex
    theta: float
    length_m: float = BODY_M
    width_m: float = BODY_M

    def axes(self) -> tuple[complex, complex]:
        return (ahead := cmath.rect(1, self.theta)), ahead * 1j

    def reach_m(self, axis: complex) -> float:
        turned = axis / self.axes()[0]
        return (abs(turned.real) * self.length_m + abs(turned.imag) * self.width_m) / 2

    def distance_m(self, point: complex) -> float:
        seen = (point - self.at) / self.axes()[0]
        ahead, aside = abs(seen.real) - self.length_m / 2, abs(seen.imag) - self.width_m / 2
        return math.hypot(max(ahead, 0), max(aside, 0))


Frame = tuple[float, dict[str, Box]]
"""A time, and the body of each robot that is on the floor."""


class Pass(NamedTuple):
    gap_m: float
    t: float
    robots: tuple[str, str]


def gap_m(a: Box, b: Box) -> float:
    """The widest gap along any of their sides. It is negative exactly if they overlap."""
    axes = (*a.axes(), *b.axes())
    return max(abs(((b.at - a.at) / axis).real) - a.reach_m(axis) - b.reach_m(axis) for axis in axes)


def _between(a: Box, b: Box, share: float) -> Box:
    if abs(b.at - a.at) > _JUMP_M:
        return b
    return Box(a.at + (b.at - a.at) * share, a.theta + math.remainder(b.theta - a.theta, math.tau) * share)


def close_passes(frames: Iterable[Frame]) -> Iterator[Pass]:
    """Each time that two came within two bodies' sides of each other, and how near they then came."""
    nearest: dict[tuple[str, str], Pass] = {}
    shares = [(look + 1) / _LOOKS_BETWEEN for look in range(_LOOKS_BETWEEN)]
    for (_, before), (t, now) in pairwise(frames):
        robots = sorted(before.keys() & now.keys())
        pairs = {(a, b) for a, b in combinations(robots, 2) if abs(now[a].at - now[b].at) < 2 * BODY_M}
        yield from [nearest.pop(pair) for pair in nearest.keys() - pairs]
        for a, b in pairs:
            if (a, b) not in nearest or (before[a], before[b]) != (now[a], now[b]):
                gaps = (gap_m(_between(before[a], now[a], s), _between(before[b], now[b], s)) for s in shares)
                here = Pass(min(gaps), t, (a, b))
                nearest[a, b] = min(here, nearest.get((a, b), here))
    yield from nearest.values()


def stays(track: Iterable[tuple[float, complex]]) -> Iterator[tuple[float, float]]:
    """From each second of the track, how long the vehicle stayed within `STAND_M` of where it then was."""
    points = list({int(t): (t, at) for t, at in track}.values())
    for first, (began, spot) in enumerate(points):
        yield began, next((t for t, at in points[first:] if abs(at - spot) > STAND_M), points[-1][0])
