"""The floor, and where each robot was on it, second by second. A place is a complex number, in metres."""

from dataclasses import dataclass, field
from functools import cached_property

import numpy as np
from numpy.typing import ArrayLike, NDArray

Places = NDArray[np.complex128]


@dataclass
class Floor:
    rows: list[str] = field(default_factory=list)  # of a grid map
    cell_m: float = 1.0
    bays: dict[str, list[int]] = field(default_factory=dict)  # berths and lines; only with solid robots
    parking: list[int] = field(default_factory=list)
    samples: list[tuple[float, list[int]]] = field(default_factory=list)  # each robot's cell

    def place(self, cells: ArrayLike) -> Places:
        y, x = np.divmod(np.asarray(cells, int), len(self.rows[0]))
        return np.asarray((x + 1j * y) * self.cell_m)

    def cells(self, letter: str) -> list[int]:
        return [cell for cell, found in enumerate("".join(self.rows)) if found == letter]

    @cached_property
    def stations(self) -> dict[str, complex]:
        return {
            f"{kind}-{number}": place
            for kind, letter in (("induct", "E"), ("eject", "S"))
            for number, place in enumerate(self.place(self.cells(letter)).tolist())
        }

    @cached_property
    def _tracks(self) -> tuple[NDArray[np.float64], Places]:
        return np.array([t for t, _ in self.samples]), self.place([cells for _, cells in self.samples])

    def track(self, robot: str, from_s: float, to_s: float) -> tuple[NDArray[np.float64], Places]:
        if not (self.rows and self.samples):
            return np.empty(0), np.empty(0, complex)
        times, places = self._tracks
        first, last = np.searchsorted(times, [from_s, to_s])
        return times[first:last], places[first:last, int(robot.removeprefix("robot-"))]
