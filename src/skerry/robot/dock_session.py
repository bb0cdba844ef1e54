"""A robot's exchange with the station at which it stands: when to speak next, and how long it has waited."""

from skerry.model.node_names import NodeId
from skerry.net.backoff import Backoff
from skerry.net.dock import REPEAT_S

SILENT_S = 3.0
"""A station that has not answered for this long is taken to be down."""

_FIRST_REPEAT_S = 0.1
_ECHO_AGAIN_S = 0.4


class DockSession:
    """One wait to load, or to unload one parcel. `silent_s` is for how long it has gone unanswered."""

    def __init__(self, station: NodeId, task: str | None, now: float) -> None:
        self.station = station
        self.task = task  # what it has come to unload; None if it has come to load
        self.aboard = 0  # the parcels that it had when it last asked for another
        self.due = now
        self.turned_away = False
        self.makes_way = False  # the station has asked it to
        self.interrupted = False  # it has left the berth, and will come back to it
        self.visit = 0  # the station's number for this session
        self.was_answered = False
        self._backoff = Backoff(_FIRST_REPEAT_S, REPEAT_S)
        # Summed from the waits between its own messages, so that the robot's own pause doesn't count.
        self.silent_s = 0.0
        self._assumed_s = 0.0  # the part of that which it spent in the line, where it could hear nothing
        self.silent_in_turn_s = 0.0  # the part since it last got the berth

    def spoke(self, now: float, *, is_halted: bool = False) -> None:
        """The first repeats come quickly, as a lost greeting would leave the dock idle.

        A station may be switched off during a pause, so a halted robot counts no silence.
        """
        gap_s = self._backoff.count_try()
        self.due = now + gap_s
        if not is_halted:
            self.silent_s += gap_s
            self.silent_in_turn_s += gap_s

    def hurry(self, now: float) -> None:
        """A packet has come that was no answer, such as a challenge. A handshake takes six packets in a row,
        so on a bad link one try a second could use up the robot's patience with a station that is running.

        Such a station may have been serving others while the robot was in the line, so that time no longer
        counts as silence."""
        self.silent_s, self._assumed_s = self.silent_s - self._assumed_s, 0.0
        if self.silent_s > REPEAT_S and (early_s := self.due - now - _FIRST_REPEAT_S) > 0:
            self.due, self.silent_s = self.due - early_s, self.silent_s - early_s
            self.silent_in_turn_s -= early_s
            self._backoff.reset()

    def on_hold(self, visit: int, now: float) -> bool:
        """Takes the station's number for this session. True if it is new, and so has to be echoed."""
        self.answered()
        is_new, self.visit = visit != self.visit, visit
        if is_new:
            self.due = min(self.due, now + _ECHO_AGAIN_S)
        return is_new

    def interrupt(self) -> None:
        self.interrupted = True

    def resume(self, now: float, most_s: float) -> None:
        """It has a berth again, after it gave way to others. If the station was silent before, the time in
        between counts as silence too, up to `most_s`. Otherwise each robot in the queue of a dead station
        would have to use up all its patience alone in the berth."""
        if self.silent_s >= SILENT_S:
            away_s = max(min(now - self.due, most_s), 0.0)
            self.silent_s, self._assumed_s = self.silent_s + away_s, self._assumed_s + away_s
        self.interrupted, self.due, self.silent_in_turn_s = False, now, 0.0

    def answered(self) -> None:
        self.due += REPEAT_S - self._backoff.wait_s
        self._backoff.skip_to_longest()
        self.silent_s = self._assumed_s = self.silent_in_turn_s = 0.0
        self.was_answered = True

    def turn_away(self, now: float) -> None:
        if not self.turned_away:
            self.turned_away, self.due = True, now
