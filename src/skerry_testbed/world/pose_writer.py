"""Writes one body's rows of `history/pose_rows.py`: a new one whenever the last no longer describes it."""

from skerry_testbed.history.pose_rows import ACCURACY_M, OFF_THE_FLOOR, PoseLog
from skerry_testbed.world.squares import Square

_FINE, _COARSE = 2.0**14, 2.0**8  # numbers are rounded to so many parts, which compress well
_TOLERANCE_M = ACCURACY_M / 2  # along each axis


class PoseWriter:
    def __init__(self, square: Square, log: PoseLog) -> None:
        self._square = square
        self._numbers = log.numbers
        self._t = self._x = self._y = self._heading = 0.0  # the last row
        self._vx = self._vy = self._ax = self._ay = self._spin = 0.0
        self._level = OFF_THE_FLOOR - 1  # there is none yet

    def stands(self, now: float) -> None:
        square = self._square
        if self._vx or self._vy or self._ax or self._ay or self._spin or self._level != square.level:
            self._vx = self._vy = self._ax = self._ay = self._spin = 0.0
            self._write(now, square.x, square.y, square.heading)

    def stands_anew(self, now: float) -> None:
        """It has been lifted, and put down elsewhere."""
        self._level = OFF_THE_FLOOR - 1
        self.stands(now)

    def moved(self, start: float, for_s: float, x: float, y: float, heading: float, gain: float) -> None:
        """It has come from this pose to its present one, in a straight line. `gain` is its acceleration,
        divided by the length of that line."""
        square, since = self._square, start + for_s - self._t
        if (
            abs(self._x + since * (self._vx + since * self._ax / 2) - square.x) <= _TOLERANCE_M
            and abs(self._y + since * (self._vy + since * self._ay / 2) - square.y) <= _TOLERANCE_M
            and abs(self._heading + since * self._spin - square.heading) <= _TOLERANCE_M
            and self._level == square.level
        ):
            return
        dx, dy = square.x - x, square.y - y
        # A body that came to rest early in the tick must not seem to overshoot and roll back.
        gain = max(gain, -2 / (for_s * for_s))
        self._ax, self._ay = _rounded(gain * dx, _COARSE), _rounded(gain * dy, _COARSE)
        self._vx = _rounded(dx / for_s - self._ax * for_s / 2, _FINE)
        self._vy = _rounded(dy / for_s - self._ay * for_s / 2, _FINE)
        self._spin = _rounded((square.heading - heading) / for_s, _FINE)
        self._write(start, x, y, heading)

    def _write(self, t: float, x: float, y: float, heading: float) -> None:
        self._t, self._level = t, self._square.level
        self._x, self._y, self._heading = _rounded(x, _FINE), _rounded(y, _FINE), _rounded(heading, _FINE)
        self._numbers.extend((t, self._square.number, self._level, self._x, self._y, self._heading))
        self._numbers.extend((self._vx, self._vy, self._ax, self._ay, self._spin))


def _rounded(number: float, parts: float) -> float:
    return (number * parts + 0.5) // 1 / parts
