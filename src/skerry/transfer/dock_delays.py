"""Notices a dock link that is too slow for transfers, from how long vehicles take to answer an `Ask`."""

from collections import deque
from math import inf

from skerry.model.node_names import NodeId, name_of
from skerry.model.ports import Recorder

_SLOW_S = 1.0
_IN_A_ROW = 3  # one late answer may be of a robot that was paused
_NAMED_FOR_S = 120.0
_ASKS_KEPT = 64


class DockDelays:
    def __init__(self, recorder: Recorder) -> None:
        self._recorder = recorder
        self._asked_at: dict[bytes, float] = {}  # by nonce, until the first answer
        self._slow: deque[tuple[NodeId, float]] = deque(maxlen=_IN_A_ROW)
        self._slow_at = -inf

    def on_asked(self, nonce: bytes, now: float) -> None:
        self._asked_at[nonce] = now
        if len(self._asked_at) > _ASKS_KEPT:
            del self._asked_at[next(iter(self._asked_at))]

    def on_answered(self, robot: NodeId, nonce: bytes, now: float) -> None:
        if (asked_at := self._asked_at.pop(nonce, None)) is None:
            return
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
