"""The one rule for all that the driver sends again: each wait is twice the last, and the attempts run out.

They begin anew when something else is wanted, when the vehicle gets nearer to what is wanted, and when it
comes back from a person's hands, an error or a broken connection.
"""

from collections.abc import Hashable
from math import inf

_MOST = 20  # they take about half an hour
_LONGEST_WAIT_S = 120.0


class Attempts:
    def __init__(
        self, first_wait_s: float, most: int = _MOST, longest_wait_s: float = _LONGEST_WAIT_S
    ) -> None:
        self.count = 0
        self._first_wait_s, self._most, self._longest_wait_s = first_wait_s, most, longest_wait_s
        self._wanted: Hashable = None
        self._due_at = -inf

    def want(self, wanted: Hashable) -> None:
        if wanted != self._wanted:
            self._wanted = wanted
            self.begin_anew()

    def begin_anew(self) -> None:
        self.count, self._due_at = 0, -inf

    def is_due(self, now: float) -> bool:
        return self.count < self._most and now >= self._due_at

    def have_failed(self, count: int, now: float) -> bool:
        """Whether so many have been made, and have had their time."""
        return self.count > count or (self.count == count and now >= self._due_at)

    def take(self, now: float) -> bool:
        """Counts one, if one is due."""
        if is_due := self.is_due(now):
            self._due_at = now + min(self._first_wait_s * 2**self.count, self._longest_wait_s)
            self.count += 1
        return is_due
