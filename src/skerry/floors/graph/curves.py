"""The *line* along which an edge runs: its points in order, as complex numbers of metres."""

from bisect import bisect_right
from collections.abc import Sequence
from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

from skerry.floors.graph.tracks import Node, Trajectory

Points = NDArray[np.complex128]

_SAMPLES_A_SPAN = 32  # a quarter circle is then a ten-thousandth too short
_TANGENT_SHARE = 1e-3  # of a step
_LEAST_PARAMETER = 1e-6  # between two knots of a part


class Line:
    def __init__(self, start: Node, end: Node, trajectory: Trajectory | None) -> None:
        self._ends = first, last = complex(start.x, start.y), complex(end.x, end.y)
        self._curve: tuple[NDArray[np.float64], Points] | None = None
        self._trajectory = trajectory
        self.length_m = abs(last - first)
        if trajectory:
            points = points_of(trajectory)
            points += np.linspace(first - points[0], last - points[-1], len(points))  # files round them apart
            along_m = np.append(0.0, np.abs(np.diff(points)).cumsum())
            self._curve, self.length_m = (along_m, points), float(along_m[-1])

    def at(self, shares: Sequence[float]) -> list[complex]:
        """The points that lie at these shares of its length."""
        if self._curve is None:
            return [self._ends[0] + share * (self._ends[1] - self._ends[0]) for share in shares]
        return list(map(complex, np.interp(np.multiply(shares, self.length_m), *self._curve)))

    def divided(self, steps: int) -> list[complex]:
        return self.at([step / steps for step in range(steps + 1)])

    def part(self, first: float, last: float) -> Trajectory:
        """Its curve between these shares of its length. A part has no more control points than the whole."""
        return self._part(first, last, *self.at([first, last]))

    def rest_from(self, place: complex) -> Trajectory:
        """Its curve from a place that lies on it or just beside it."""
        assert self._curve is not None
        along_m, points = self._curve
        lines = np.diff(points)
        shares = np.clip(((place - points[:-1]) / np.where(lines, lines, 1)).real, 0, 1)
        nearest = np.abs(points[:-1] + shares * lines - place).argmin()
        done_m = along_m[nearest] + shares[nearest] * abs(lines[nearest])
        return self._part(float(done_m) / (self.length_m or 1), 1.0, place, self._ends[1])

    def _part(self, first: float, last: float, start: complex, end: complex) -> Trajectory:
        assert self._curve is not None and self._trajectory is not None
        parameters = _samples(self._trajectory)[0]
        low, high = np.interp([first * self.length_m, last * self.length_m], self._curve[0], parameters)
        if high - low < _LEAST_PARAMETER:
            return Trajectory.through([start, end])
        cut = _between(self._trajectory, float(low), float(high))
        ends = (start.real, start.imag, cut.points[0][2]), (end.real, end.imag, cut.points[-1][2])
        return Trajectory(cut.degree, cut.knots, (ends[0], *cut.points[1:-1], ends[1]))

    def directions(self, steps: int) -> list[complex]:
        """In which it runs at each point of `divided`."""
        if self._curve is None:
            return [self._ends[1] - self._ends[0]] * (steps + 1)
        before, after = (
            self.at([(step + aside) / steps for step in range(steps + 1)])
            for aside in (-_TANGENT_SHARE, _TANGENT_SHARE)
        )
        return [later - earlier for earlier, later in zip(before, after, strict=True)]


def points_of(trajectory: Trajectory) -> Points:
    return _samples(trajectory)[1]


def _samples(trajectory: Trajectory) -> tuple[NDArray[np.float64], Points]:
    """Values of the curve's parameter, and its points there."""
    degree, knots, weighted = trajectory.degree, trajectory.knots, _weighted(trajectory)
    parameters, spans = [], []
    for span in range(degree, len(weighted)):
        if knots[span] < knots[span + 1]:
            parameters.append(np.linspace(knots[span], knots[span + 1], _SAMPLES_A_SPAN if degree > 1 else 2))
            spans.append(_blossom(weighted, knots, span, [parameters[-1][:, None]] * degree))
    samples = np.concatenate(spans)
    has_weight = samples[:, 1] != 0
    return np.concatenate(parameters)[has_weight], np.asarray(samples[has_weight, 0] / samples[has_weight, 1])


def _between(trajectory: Trajectory, low: float, high: float) -> Trajectory:
    """The same curve between two values of its parameter, by inserting a knot at each."""
    degree, knots, weighted = trajectory.degree, trajectory.knots, _weighted(trajectory)
    inner = [knot for knot in knots if low + _LEAST_PARAMETER < knot < high - _LEAST_PARAMETER]
    kept, points = [*[low] * (degree + 1), *inner, *[high] * (degree + 1)], []
    for place in range(len(kept) - degree - 1):
        lower, upper = max(pairwise(kept[place : place + degree + 2]), key=lambda ends: ends[1] - ends[0])
        span = min(max(bisect_right(knots, (lower + upper) / 2) - 1, degree), len(weighted) - 1)
        at_m, weight = _blossom(weighted, knots, span, kept[place + 1 : place + degree + 1])
        at_m /= weight or 1
        points.append((float(at_m.real), float(at_m.imag), float(weight.real)))
    return Trajectory(degree, tuple((knot - low) / (high - low) for knot in kept), tuple(points))


def _weighted(trajectory: Trajectory) -> Points:
    return np.array([(complex(x, y) * weight, weight) for x, y, weight in trajectory.points])


def _blossom(
    weighted: Points, knots: Sequence[float], span: int, parameters: Sequence[float | NDArray[np.float64]]
) -> Points:
    """De Boor's algorithm on the span after a knot, with a value of the parameter for each of its steps.

    Equal values give a point of the curve, and successive knots give a control point."""
    degree = len(parameters)
    blend: list[Points] = list(weighted[span - degree : span + 1])
    for depth, at in enumerate(parameters, 1):
        for place in range(degree, depth - 1, -1):
            low, high = knots[span - degree + place], knots[span + 1 + place - depth]
            blend[place] = blend[place - 1] + (at - low) / (high - low) * (blend[place] - blend[place - 1])
    return blend[degree]
