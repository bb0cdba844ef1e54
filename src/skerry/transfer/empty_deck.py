"""What shows that a vehicle is empty after a lift, when its own word or sensor does not.

A robot that may still hold a parcel takes no other. In two cases it needs a station's sensor for that, and
keeps its lift open while it waits. Without that word it makes a drop at a reject lane first.

    after                               it waits for
    a pick that has failed              the belt to see the parcel wait, which a `Go` tells
    a drop that no load sensor showed   the chute to see the parcel pass, which a `Seen` tells
"""

from collections import deque
from dataclasses import dataclass
from math import inf

from skerry.transfer.hardware import SLIDE_S, Lift
from skerry.transfer.interlock import HOLD_S

_WAITS_S = SLIDE_S + HOLD_S  # a station's sensor has told by then
_ASK_EVERY_S = 0.1
_TRIES = 3
_PARCELS = 3


@dataclass(slots=True)
class Inquiry:
    """The wait for a station's word about the lift under way."""

    lift: str
    nonce: bytes
    since: float
    is_empty: bool | None = None  # by that word
    asked_at: float = -inf

    def answer(self, now: float) -> bool | None:
        """None while the word may still come."""
        return False if self.is_empty is None and now >= self.since + _WAITS_S else self.is_empty

    @property
    def ask_at(self) -> float:
        return self.asked_at + _ASK_EVERY_S


class Fumbles:
    """The picks that have failed since the last good one. The fault may be the parcel's or the vehicle's."""

    def __init__(self) -> None:
        self._picks: deque[Lift] = deque(maxlen=_TRIES * _PARCELS)

    def note(self, pick: Lift) -> None:
        self._picks.append(pick)

    def clear(self) -> None:
        self._picks.clear()

    def of(self, hold: bytes) -> int:
        return sum(one.id == hold.hex() for one in self._picks)

    def rule_out(self, hold: bytes) -> bool:
        return self.of(hold) >= _TRIES

    @property
    def blame_the_vehicle(self) -> bool:
        return len({one.task for one in self._picks}) >= _PARCELS
