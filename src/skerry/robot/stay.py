"""A robot's stay at one station: when to speak next, and for how long it has gone unanswered."""

from skerry.dock import REPEAT_S
from skerry.hub.names import NodeId

_FIRST_REPEAT_S = 0.1


class Stay:
    def __init__(self, station: NodeId, task: str | None, now: float) -> None:
        self.station = station
        self.task = task  # what it has come to unload; None if it has come to load
        self.due = now
        self.turned_away = False
        self.was_answered = False
        self._gap_s = _FIRST_REPEAT_S
        # Summed from the waits between its own words, so a pause of the robot isn't held against the station.
        self.silent_s = 0.0

    def spoke(self, now: float) -> None:
        """The first repeats come quickly, as a lost greeting would leave the dock idle."""
        self.due = now + self._gap_s
        self.silent_s += self._gap_s
        self._gap_s = min(2 * self._gap_s, REPEAT_S)

    def answered(self) -> None:
        if self._gap_s < REPEAT_S:
            self.due += REPEAT_S - self._gap_s
            self._gap_s = REPEAT_S
        self.silent_s, self.was_answered = 0.0, True

    def turn_away(self, now: float) -> None:
        if not self.turned_away:
            self.turned_away, self.due = True, now
