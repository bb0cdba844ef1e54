"""Exponential back-off, for a request that is repeated until it is answered."""


class Backoff:
    """A wait that starts at `first_s` and doubles with each try, up to `longest_s`."""

    def __init__(self, first_s: float, longest_s: float) -> None:
        self._first_s, self._longest_s = first_s, longest_s
        self.reset()

    def reset(self) -> None:
        self.wait_s, self.tries = self._first_s, 0

    def skip_to_longest(self) -> None:
        self.wait_s = self._longest_s

    def count_try(self) -> float:
        """Returns how long to wait after this try."""
        wait_s, self.wait_s, self.tries = self.wait_s, min(2 * self.wait_s, self._longest_s), self.tries + 1
        return wait_s
