"""The speeds at which vehicles that have only a scanner can't touch. They follow from the vehicles' data.

A vehicle is a rectangle whose sides are between 2k and 2h. Its *path* is the band that its body sweeps. Its
*field* is a strip ahead that is s wider than its body on each side, and f longer than its stopping distance.
At a speed u, with the response time r and the braking b, that distance is D(u) = u r + u^2 / 2b. Once a body
is in the field, the vehicle stands within T = r + v / b, where v is the fleet's top speed. It may still speed
up during its response time, at the rate g. That takes at most L(u) = g r (r / 2 + u / b) of the margin f.

So one vehicle may have to give the other the time T to stop, and then stop itself. At a speed u it covers
u T + D(u) in doing so. Call the speed at which that is m the *speed within* m.

**Against a lane.** The fast vehicle stops f - L(v) short of where it saw the slow one, so the slow one keeps
to the speed within that. **Head on** at one limit u, the later of the two to see the other would stop
f - L(u) short of it, and the other covers at most D(u) meanwhile. So D(u) + L(u) = f.

**Across a lane,** at an angle a between the two headings. Let x be the distance from the creeper's middle to
the point where the middles' lines cross. If both have sides of 2h, its two front corners are then
x sin a - h (sin a +- cos a) from the lane's line. A contact begins with one vehicle's front edge, since a
side only slides along itself, but for a drift that the margins s and `Scanner.turn_margin_m` cover.

1. The creep begins where the nearer corner enters the lane's field, which is h + s from the lane's line.
2. From there that corner has s / sin a to go to the lane's path, and the creeper keeps to the speed within
   that. A vehicle that sees the corner stands before it arrives. One that slides past the corner, or was past
   it already, is in the creeper's field by then, and the creeper stands before it arrives.
   At a right angle, a vehicle that can't stop outside the creeper's path is in the creeper's field for the
   last sqrt(2s / b) of its stop, so the creeper has only the rest of T to allow for.
3. The creep ends once any vehicle that still comes must stop outside the creeper's path. If a is acute, that
   vehicle would meet the path first on the creeper's side of the lane. So it is enough that the corner which
   faces that vehicle has reached the lane's path, at x sin a = h + h (sin a + cos a).
4. If a is obtuse, the creeper also moves against the lane, and keeps to the limit for that. The other vehicle
   would meet its path first on the far side of the lane, which is 2h |cot a| sooner. What is left of the
   margin f covers some of that, and the creep goes on for the rest.
5. Each vehicle is up to e from where it believes that it is, so the creep is 2e / sin a longer at each end.
   Errors change no speed, since a scanner sees the bodies where they are.
6. Smaller bodies meet later, and neither vehicle knows the other's size. So the creep begins where it must
   for the largest, and ends where it may for the sizes that need it for longest.

The other vehicle's speed is anything up to v, so all this holds between two that creep as well. It assumes
that both drive straight from the start of the creep to the crossing.
"""

from dataclasses import dataclass, replace
from math import acos, cos, inf, pi, sin, sqrt
from typing import NamedTuple, Self

from msgspec import UNSET, structs

from skerry.model.equipment import Equipment
from skerry.model.errors import BadInput
from skerry.model.orders import REAR_M, REVERSE_M_S
from skerry.model.scanner import ScannerSettings

_USED = 0.95  # of each margin, so that some room is left between two that have stopped
_LEAST_KEPT = 0.25  # of the margin f
_BEND_SHARE = 0.7  # of the margin s, which leaves the rest for the next bend of a curve
_SEEN_SHARE = 0.8  # of the margin s; a vehicle that stops in the rest of it leaves room to pass
_SQUARE = 0.1  # the cosine of an angle that counts as a right one
_SLOWEST_M_S = 0.01


class Creep(NamedTuple):
    """The distances are from the vehicle's middle to the crossing's, and are negative beyond it."""

    from_m: float
    to_m: float
    limit_m_s: float


@dataclass(frozen=True, slots=True)
class SafeSpeeds:
    """A speed is 0 if the scanner has no margin for it. Such vehicles must never meet in that way."""

    scanner: ScannerSettings
    top_m_s: float  # of the fastest vehicle on the floor
    accel_m_s2: float  # of the quickest

    @classmethod
    def of(cls, equipment: Equipment) -> Self:
        """The top speed is lowered if speeding up could take too much of the margin f."""
        sheet = equipment.scanner
        assert sheet is not UNSET
        accel_m_s2 = min(equipment.accel_m_s2 or inf, sheet.brake_m_s2)
        kept_m = sheet.front_m * _LEAST_KEPT if sheet.warning_field else sheet.sweep_m / _USED
        gained_m_s = accel_m_s2 * sheet.response_s
        lost_s = (sheet.front_m - kept_m) / gained_m_s if gained_m_s else inf
        return cls(sheet, min(sheet.top_m_s, sheet.brake_m_s2 * (lost_s - sheet.response_s / 2)), accel_m_s2)

    def check(self, grid_m: float | None) -> None:
        """Raises `BadInput` if no speeds keep such vehicles apart, on tracks or on a grid of such cells."""
        sheet = self.scanner
        if sheet.order_s[0] > sheet.order_s[1]:
            raise BadInput("scanner.order_s: expected [soonest, latest]")
        if not 2 * sheet.position_error_m < sheet.smallest_m <= sheet.body_m:
            raise BadInput(
                "scanner.least_body_m: expected at most body_m, and more than twice position_error_m, since "
                "a creep would otherwise have to go on beyond its crossing"
            )
        if sheet.front_m <= (least_m := (sheet.sweep_m + sheet.turn_margin_m) / _USED):
            raise BadInput(
                f"scanner.front_m: expected more than {least_m:.3f}, since a vehicle could not turn on the "
                "spot while another has stopped so close behind it"
            )
        if self.top_m_s < _SLOWEST_M_S or self.reverse_m_s < _SLOWEST_M_S:
            raise BadInput(
                "scanner: these vehicles could keep apart only below 1 cm/s. Expected a larger side_m and "
                "front_m, a shorter response_s, or a lower top speed"
            )
        if self.is_halved:
            raise BadInput(
                f"scanner: these vehicles would keep apart only at {self.top_m_s:.2f} m/s, and not at "
                f"{sheet.top_m_s:g}, since they could speed up through front_m before they respond. Expected "
                "a larger front_m, a warning field, or a lower acceleration or top speed"
            )
        needed_m = sheet.body_m + sheet.side_m + 2 * sheet.position_error_m
        if grid_m is not None and needed_m >= grid_m:
            raise BadInput(
                f"scanner.side_m: vehicles in neighbouring cells would stop each other. Expected cells of "
                f"more than {needed_m:g} m, which is body_m, side_m and twice position_error_m"
            )

    @property
    def is_halved(self) -> bool:
        """The top speed is below half of the data sheet's."""
        return self.top_m_s < self.scanner.top_m_s / 2

    @property
    def swing_m(self) -> float:
        """By so much a turning corner may near a path at once, and still be seen before it is in it."""
        return _USED * self.scanner.side_m

    @property
    def turn_step_rad(self) -> float:
        """A turn by so much moves no corner through the margin of another's field, in front or behind."""
        scanner = self.scanner
        margin_m = min(self.swing_m, _USED * self._front_left_m(self.top_m_s))
        return min(2 * margin_m / scanner.body_m, acos(1 - REAR_M * sqrt(2) / scanner.body_m) / 2)

    @property
    def sight_m(self) -> float:
        """Between the middles of a vehicle at top speed and one that is just in its field."""
        scanner, top_m_s = self.scanner, self.top_m_s
        stopping_m = top_m_s * (scanner.response_s + top_m_s / (2 * scanner.brake_m_s2))
        return scanner.body_m + scanner.front_m + stopping_m + 2 * scanner.position_error_m

    @property
    def reverse_m_s(self) -> float:
        """The vehicle also stops within the margin of the circle of one that has just begun to turn."""
        return min(self._least_m_s, self._covering(self.scanner.turn_margin_m, after_s=0.0))

    @property
    def _least_m_s(self) -> float:
        """It is a creep for every lane that the vehicle may back into, and lets two back up to each other."""
        behind = replace(self, scanner=structs.replace(self.scanner, front_m=REAR_M))
        return min(REVERSE_M_S, self.creep().limit_m_s, self.against_a_lane_m_s, behind.head_on_m_s)

    def into_a_bend_m_s(self, bend_rad: float) -> float:
        """Another's nose may be at the edge of the path beyond the bend, and must be seen before it."""
        seen_m = _BEND_SHARE * self.scanner.side_m / sin(bend_rad) - self.scanner.body_m / 2
        return max(self._covering(max(seen_m, 0.0), after_s=0.0), self._least_m_s)

    def before_a_body_m_s(self, apart_m: float) -> float:
        """For a vehicle that may first see another when their middles are so far apart, at any angle."""
        margin_m = apart_m - self.scanner.body_m * (1 + sqrt(2)) / 2 - self.scanner.front_m
        return max(self._covering(max(margin_m, 0.0), after_s=0.0), self._least_m_s)

    @property
    def head_on_m_s(self) -> float:
        """For both of two vehicles that may meet on a two-way track."""
        after_s = self._gained_m_s / self.scanner.brake_m_s2
        halved_m_s = self._covering(self.scanner.front_m / 2, after_s=0.0)  # since L(u) is at most D(u)
        return max(self._covering(self._front_left_m(0.0), after_s=after_s), halved_m_s)

    @property
    def against_a_lane_m_s(self) -> float:
        """For a vehicle that may meet one at top speed."""
        return self._covering(self._front_left_m(self.top_m_s), after_s=self.stop_s)

    @property
    def crawl_m_s(self) -> float:
        """Safe against a lane, and across one."""
        return min(self.against_a_lane_m_s, self.creep().limit_m_s)

    def creep(self, angle_rad: float = pi / 2) -> Creep:
        """For a vehicle that crosses or joins a lane, at this angle between its heading and the lane's. Where
        several lanes may be met, it has to keep to the creep of each."""
        assert 0 < angle_rad < pi, "parallel vehicles follow each other, or meet head on"
        scanner, across, along = self.scanner, sin(angle_rad), cos(angle_rad)
        half_m, error_m = scanner.body_m / 2, 2 * scanner.position_error_m
        seen_s = sqrt(2 * _SEEN_SHARE * scanner.side_m / scanner.brake_m_s2) if abs(along) < _SQUARE else 0.0
        after_s = max(self.stop_s - seen_s, scanner.response_s)
        limit_m_s = self._covering(scanner.side_m / across, after_s=after_s)
        from_m = (half_m * (1 + across + abs(along)) + scanner.side_m + error_m) / across
        least_m = scanner.smallest_m / 2
        corner_m = least_m * across + min(least_m * along, half_m * along) - error_m
        to_m = (least_m + corner_m) / across
        if (against := -along) > 0:
            limit_m_s = min(limit_m_s, self.against_a_lane_m_s / against)
            left_m = _USED * self._front_left_m(self.top_m_s) - against * limit_m_s * self.stop_s
            to_m = min(to_m, (corner_m - half_m) / across + left_m / against)
        return Creep(from_m, to_m, limit_m_s)

    @property
    def stop_s(self) -> float:
        return self.scanner.response_s + self.top_m_s / self.scanner.brake_m_s2

    @property
    def _gained_m_s(self) -> float:
        return self.accel_m_s2 * self.scanner.response_s

    def _front_left_m(self, speed_m_s: float) -> float:
        scanner = self.scanner
        lost_m = self._gained_m_s * (scanner.response_s / 2 + speed_m_s / scanner.brake_m_s2)
        return max(0.0, scanner.front_m - lost_m)

    def _covering(self, margin_m: float, after_s: float) -> float:
        """The speed at which a vehicle uses this margin, if it drives on for so long and then stops."""
        brake_m_s2, unbraked_s = self.scanner.brake_m_s2, after_s + self.scanner.response_s
        speed_m_s = brake_m_s2 * (sqrt(unbraked_s**2 + 2 * _USED * margin_m / brake_m_s2) - unbraked_s)
        return min(speed_m_s, self.top_m_s)
