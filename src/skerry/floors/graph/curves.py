"""The *line* along which an edge runs: its points in order, as complex numbers of metres."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from skerry.floors.graph.tracks import Node, Trajectory

Points = NDArray[np.complex128]

_SAMPLES_A_SPAN = 32  # a quarter circle is then a ten-thousandth too short
_TANGENT_SHARE = 1e-3  # of a step


class Line:
    def __init__(self, start: Node, end: Node, trajectory: Trajectory | None) -> None:
        self._ends = first, last = complex(start.x, start.y), complex(end.x, end.y)
        self._curve: tuple[NDArray[np.float64], Points] | None = None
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
    """By de Boor's algorithm, for all samples of a span between two knots at once."""
    degree, knots = trajectory.degree, trajectory.knots
    weighted = np.array([(complex(x, y) * weight, weight) for x, y, weight in trajectory.points])
    spans = []
    for span in range(degree, len(weighted)):
        if knots[span] < knots[span + 1]:
            at = np.linspace(knots[span], knots[span + 1], _SAMPLES_A_SPAN if degree > 1 else 2)[:, None]
            blend = list(weighted[span - degree : span + 1])
            for depth in range(1, degree + 1):
                for place in range(degree, depth - 1, -1):
                    low, high = knots[span - degree + place], knots[span + 1 + place - depth]
                    blend[place] = blend[place - 1] + (at - low) / (high - low) * (
                        blend[place] - blend[place - 1]
                    )
            spans.append(blend[degree])
    samples = np.concatenate(spans)
    samples = samples[samples[:, 1] != 0]
    return np.asarray(samples[:, 0] / samples[:, 1])
