"""Which task a lot stood for at a time: its latest mapping before then, or else its first."""

import numpy as np
from numpy.typing import NDArray

from skerry.history.events import Lot
from skerry.history.reader import History


class LotBook:
    def __init__(self, history: History) -> None:
        self.tasks = list(dict.fromkeys(event.task for event in history.of(Lot)))
        number_of = {task: number for number, task in enumerate(self.tasks)}
        first: dict[int, int] = {}
        latest: dict[int, int] = {}
        self._again = []
        for event in history.of(Lot):
            number = number_of[event.task]
            first.setdefault(event.lot, number)
            if latest.get(event.lot, number) != number:
                self._again.append((np.uint64(event.lot), event.t, number))
            latest[event.lot] = number
        self._lots = np.array(sorted(first), np.uint64)
        # As narrow as will do: NumPy sorts 16-bit keys by radix, far faster than wider ones.
        numbers = [*(first[lot] for lot in sorted(first)), len(self.tasks)]
        self._numbers = np.array(numbers, np.min_scalar_type(len(self.tasks)))

    def numbers(self, lots: NDArray[np.uint64], t: NDArray[np.float64]) -> NDArray[np.unsignedinteger]:
        """Places in `tasks`; one past its end for a lot that stands for no task, such as a call."""
        place = self._lots.searchsorted(lots)
        if len(self._lots):
            place[self._lots.take(place, mode="clip") != lots] = len(self._lots)
        numbers: NDArray[np.unsignedinteger] = self._numbers[place]
        for lot, since, number in self._again:
            numbers[(lots == lot) & (t >= since)] = number
        return numbers
