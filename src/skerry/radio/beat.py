"""The beat: a logical clock that counts seconds.

It starts at a fixed value, runs with the node's monotonic clock, and jumps forward to any later beat that
the node hears, as a Lamport clock does. It never reads a wall clock and never goes back. Every frame
carries its sender's beat, so a deadline in beats *is* a time remaining: the hearer's beat is at least the
sender's, and what is left can only have shrunk on the way. Unlike a count-down, it needs no rewriting at
each hop, and neither an echo nor a pause can stretch it.
"""

FIRST_BEAT_S = 10_000.0
"""Above zero, so that a rank that is brought forward still fits an unsigned field."""


class Beat:
    __slots__ = ("_ahead_s",)

    def __init__(self) -> None:
        self._ahead_s: float | None = None

    def at(self, now: float) -> float:
        if self._ahead_s is None:
            self._ahead_s = FIRST_BEAT_S - now
        return now + self._ahead_s

    def catch_up(self, heard_s: float, now: float) -> None:
        if heard_s > self.at(now):
            self._ahead_s = heard_s - now
