"""Which task a *task key* (a strategy's 64-bit name for a task) stood for at a time: the latest that it was
given before then, or else the first."""

import numpy as np
from numpy.typing import NDArray

from skerry_testbed.history.events import TaskKey
from skerry_testbed.history.reader import History


class TaskKeyIndex:
    def __init__(self, history: History) -> None:
        self.tasks = list(dict.fromkeys(event.task for event in history.of(TaskKey)))
        number_of = {task: number for number, task in enumerate(self.tasks)}
        first: dict[int, int] = {}
        latest: dict[int, int] = {}
        self._again = []
        for event in history.of(TaskKey):
            number = number_of[event.task]
            first.setdefault(event.task_key, number)
            if latest.get(event.task_key, number) != number:
                self._again.append((np.uint64(event.task_key), event.t, number))
            latest[event.task_key] = number
        self._task_keys = np.array(sorted(first), np.uint64)
        # As narrow as will do: NumPy sorts 16-bit keys by radix, far faster than wider ones.
        numbers = [*(first[task_key] for task_key in sorted(first)), len(self.tasks)]
        self._numbers = np.array(numbers, np.min_scalar_type(len(self.tasks)))

    def numbers(self, task_keys: NDArray[np.uint64], t: NDArray[np.float64]) -> NDArray[np.unsignedinteger]:
        """Indices into `tasks`; one past its end for a task key that stands for no task."""
        index = self._task_keys.searchsorted(task_keys)
        if len(self._task_keys):
            index[self._task_keys.take(index, mode="clip") != task_keys] = len(self._task_keys)
        numbers: NDArray[np.unsignedinteger] = self._numbers[index]
        for task_key, since, number in self._again:
            numbers[(task_keys == task_key) & (t >= since)] = number
        return numbers
