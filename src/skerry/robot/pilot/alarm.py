"""The time of a pilot's step, and when its parts want the next."""

from math import inf


class Alarm:
    def __init__(self) -> None:
        self.now, self.due = -inf, inf

    def is_past(self, at: float) -> bool:
        """If not, the next step is due by then."""
        if self.now < at < self.due:
            self.due = at
        return self.now >= at
