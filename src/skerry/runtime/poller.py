"""The one system call of a node's loop."""

import select
from collections.abc import Sequence


class Poller:
    def __init__(self, fds: Sequence[int]) -> None:
        """Of at most eight descriptors."""
        self._fds, self._count = list(fds), len(fds)

    def wait(self, first: int, at_most_s: float) -> int:
        """Waits for those from the `first` on. Bit n of the result says that the n-th is readable."""
        poll = select.poll()
        for place in range(first, self._count):
            poll.register(self._fds[place], select.POLLIN)
        ready = dict(poll.poll(1000 * at_most_s))
        return sum(1 << place for place in range(first, self._count) if self._fds[place] in ready)
