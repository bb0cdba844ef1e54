"""A logical clock that counts seconds, so that nodes can share deadlines without comparing wall clocks.

It starts at a fixed value, runs with the node's monotonic clock, and jumps forward to any later time that
the node hears, as a Lamport clock does. Every frame carries its sender's logical time, so a deadline in
logical time is in effect a time remaining: the hearer's clock is at least the sender's, and what is left can
only have shrunk on the way. Unlike a count-down, it needs no rewriting at each hop, and neither an echo nor
a pause can stretch it.

A large jump means that islands have met, and whoever holds a deadline may move it along.
"""

FIRST_TIME_S = 10_000.0
"""Above zero, so that a rank that is brought forward still fits an unsigned field."""

LAST_TIME_S = _LAST_TIME_S = 400_000_000.0
"""About twelve years, which leaves room in 32 bits of tenths. No clock is moved this far by what it hears.
A strategy whose clock gets here by running starts afresh, as its neighbours do within the same second."""


class LogicalClock:
    __slots__ = ("_ahead_s", "_is_set")

    def __init__(self) -> None:
        self._ahead_s, self._is_set = 0.0, False

    def at(self, now: float) -> float:
        """The logical time at which the node's monotonic clock reads `now`."""
        if not self._is_set:
            self._ahead_s, self._is_set = FIRST_TIME_S - now, True
        return now + self._ahead_s

    def catch_up(self, heard_s: float, now: float) -> None:
        if self.at(now) < heard_s < _LAST_TIME_S:
            self._ahead_s = heard_s - now
