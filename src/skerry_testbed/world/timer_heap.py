# cython: infer_types=True, boundscheck=False, wraparound=False, initializedcheck=False
"""A priority queue of timers that makes no Python objects, and so is several times quicker than `heapq`."""

from array import array
from math import inf


class TimerHeap:
    """Each timer is a time and a number. Of two at one time, the lower number comes first."""

    def __init__(self) -> None:
        self.count = 0
        self.first_at = inf
        """The earliest time; infinite if there is no timer."""
        self._times = array("d", [0.0]) * 16
        self._numbers = array("q", [0]) * 16

    def push(self, at: float, number: int) -> None:
        if self.count == len(self._times):
            self._times = array("d", bytes(self._times)) * 2
            self._numbers = array("q", bytes(self._numbers)) * 2
        self.count += 1
        self._rise(self.count - 1, at, number)

    def pop(self) -> int:
        """Removes the earliest timer, and gives its number."""
        assert self.count
        first, hole, child = self._numbers[0], 0, 1
        self.count = last = self.count - 1
        while child < last:
            child += self._is_before(self._times[child + 1], self._numbers[child + 1], child)
            self._times[hole], self._numbers[hole] = self._times[child], self._numbers[child]
            hole, child = child, 2 * child + 1
        if last:
            self._rise(hole, self._times[last], self._numbers[last])
        else:
            self.first_at = inf
        return first

    def _rise(self, hole: int, at: float, number: int) -> None:
        while hole and self._is_before(at, number, parent := hole - 1 >> 1):
            self._times[hole], self._numbers[hole] = self._times[parent], self._numbers[parent]
            hole = parent
        self._times[hole], self._numbers[hole] = at, number
        self.first_at = self._times[0]

    def _is_before(self, at: float, number: int, place: int) -> bool:
        return number < self._numbers[place] if at == self._times[place] else at < self._times[place]
