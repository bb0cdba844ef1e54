"""How a solid vehicle moves along a straight run of cells: as fast as it can, to a stop on the last.

It speeds up, cruises and brakes, and any of the three may take no time. Distances are in steps, which are the
floor's cells, and count from where the vehicle stood when the run of the scenario began.
"""

from math import inf

from skerry_testbed.world.square_root import sqrt

_ROUNDING = 1e-6


class Leg:
    """A vehicle's present plan. It is made anew each time that the vehicle is granted a cell."""

    def __init__(self, top: float, accel: float) -> None:
        """In steps a second, and per second again. With an `accel` of 0 it starts and stops at once."""
        self.top = top
        self.accel = accel
        self.end = 0.0
        self.brake_s = self.end_s = -inf
        """When it begins to brake, and when it stands."""
        self._start_s = self._cruise_s = -inf
        self._start = self._cruise_from = self._brake_from = self._speed = self._peak = 0.0
        self._gain = accel  # of speed, until it cruises

    def drive_to(self, end: float, now: float) -> None:
        """Goes on from where it is, at the speed that it has. It must be able to stop at `end`.
        If a speed limit has lowered `top`, it first slows down to that."""
        done, speed, accel = self.done_at(now), self.speed_at(now), self.accel
        self._start_s, self._start, self._speed, self.end = now, done, speed, end
        if accel:
            peak = max(speed, min(self.top, sqrt(accel * max(end - done, 0.0) + speed * speed / 2)))
            self._gain = accel
            if speed > self.top + _ROUNDING:
                peak, self._gain = self.top, -accel
            self._cruise_s = now + (peak - speed) / self._gain
            self._cruise_from = done + (peak * peak - speed * speed) / (2 * self._gain)
            self._brake_from = max(self._cruise_from, end - peak * peak / (2 * accel))
        else:
            peak = self.top
            self._cruise_s, self._cruise_from, self._brake_from = now, done, end
        self._peak = peak
        self.brake_s = self._cruise_s + ((self._brake_from - self._cruise_from) / peak if peak else 0.0)
        self.end_s = self.brake_s + (peak / accel if accel else 0.0)

    def halt(self, now: float) -> None:
        """An emergency stop, which may catch it between two cells. It lasts until the next `drive_to`."""
        if now < self.end_s:
            self._start, self._speed = self.done_at(now), 0.0
            self._start_s = self._cruise_s = self.brake_s = self.end_s = inf

    def done_at(self, now: float) -> float:
        if now >= self.end_s:
            return self.end
        if now >= self.brake_s:
            return self.end - self.accel * (self.end_s - now) * (self.end_s - now) / 2
        if now >= self._cruise_s:
            return self._cruise_from + self._peak * (now - self._cruise_s)
        if now <= self._start_s:
            return self._start
        return self._start + (now - self._start_s) * (self._speed + self._gain * (now - self._start_s) / 2)

    def speed_at(self, now: float) -> float:
        if now >= self.end_s:
            return 0.0
        if now >= self.brake_s:
            return self.accel * (self.end_s - now)
        if now >= self._cruise_s:
            return self._peak
        return self._speed + self._gain * max(now - self._start_s, 0.0)

    def reaches_s(self, done: float) -> float:
        """When it will have come so far."""
        if done >= self.end or self.end_s == inf:
            return self.end_s
        if done > self._brake_from:
            return self.end_s - sqrt(2 * (self.end - done) / self.accel)
        if done >= self._cruise_from:
            return self._cruise_s + (done - self._cruise_from) / self._peak
        if done <= self._start:
            return self._start_s
        speed = sqrt(self._speed * self._speed + 2 * self._gain * (done - self._start))
        return self._start_s + (speed - self._speed) / self._gain
