"""How long vehicles take to answer a station, and every wait of the interlock that follows from that.

A station that repeated its signals at a fixed rate would take the processors from robots that are late for
want of them, and one with a fixed patience would begin their transfers again and again. So repeats slow down,
and patience grows, with the measured round trip. No right answer depends on either: the vehicle alone keeps
the limits of its tickets and holds. A link that is too slow is named as a fault.
"""

from collections import deque
from math import inf

from skerry.model.node_names import NodeId, name_of
from skerry.model.ports import Recorder
from skerry.transfer.interlock import ANSWER_S, HOLD_S

_SAMPLES, _LAST_FEW = 8, 3
_MOST_TRIES = 10  # within the patience for one answer
_LONGEST_REPEAT_S = 1.0
_BACK_OFF = 0.5  # of the time for which a signal has been unanswered
_ROUND_TRIPS_OF_PATIENCE = 3
_FRESH_S = 2.0  # on a prompt link, a `Held` that is older has lain in a buffer
_HOLD_LEFT_S = 0.1

_SLOW_S = 1.0
_IN_A_ROW = 3  # one late answer may be of a robot that was paused
_NAMED_FOR_S = 120.0
_ASKS_KEPT = 64


class DockDelays:
    """A sample runs from the first copy of a signal to the first answer, so losses lengthen it too."""

    def __init__(self, recorder: Recorder) -> None:
        self._recorder = recorder
        self._asked_at: dict[bytes, float] = {}  # by nonce, until the first answer
        self._samples_s: deque[float] = deque(maxlen=_SAMPLES)
        self._slow: deque[tuple[NodeId, float]] = deque(maxlen=_IN_A_ROW)
        self._slow_at = -inf

    def repeat_s(self, unanswered_s: float) -> float:
        """The wait before a signal is repeated. It goes by the quickest of the last answers, which is the
        least likely to include a loss."""
        usual_s = min(list(self._samples_s)[-_LAST_FEW:], default=0.0)
        return min(max(self.patience_s / _MOST_TRIES, usual_s, _BACK_OFF * unanswered_s), _LONGEST_REPEAT_S)

    @property
    def patience_s(self) -> float:
        """For how long an answer is counted on. It goes by the slowest of the last answers."""
        longest_s = max(self._samples_s, default=0.0)
        return min(max(ANSWER_S, _ROUND_TRIPS_OF_PATIENCE * longest_s), HOLD_S)

    @property
    def fresh_s(self) -> float:
        """For how long after an `Ask` its `Held` counts. The hold is then still in force."""
        return min(max(_FRESH_S, self.patience_s), HOLD_S - _HOLD_LEFT_S)

    def on_round_trip(self, took_s: float) -> None:
        self._samples_s.append(took_s)

    def on_asked(self, nonce: bytes, now: float) -> None:
        self._asked_at[nonce] = now
        if len(self._asked_at) > _ASKS_KEPT:
            del self._asked_at[next(iter(self._asked_at))]

    def on_answered(self, robot: NodeId, nonce: bytes, now: float) -> None:
        if (asked_at := self._asked_at.pop(nonce, None)) is None:
            return
        self.on_round_trip(now - asked_at)
        if now < asked_at + _SLOW_S:
            self._slow.clear()
        elif asked_at >= self._slow_at:  # or else one pause may have held up both answers
            was_named = self.fault(now)
            self._slow.append((robot, now - asked_at))
            self._slow_at = now
            if not was_named and (why := self.fault(now)):
                self._recorder.event("dock_link_slow", why=why, remedy="mend the link")

    def fault(self, now: float) -> str:
        if len(self._slow) < _IN_A_ROW or now > self._slow_at + _NAMED_FOR_S:
            return ""
        robots = ", ".join(map(name_of, sorted({robot for robot, _ in self._slow})))
        took_s = min(took_s for _, took_s in self._slow)
        return f"its dock link takes {took_s:.1f} s to {robots} and back, and should take under {_SLOW_S:g} s"
