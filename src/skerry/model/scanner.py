"""The data sheet of a vehicle that has only a scanner to keep it from others. See docs/scanners.md."""

from math import sqrt
from typing import Annotated

from msgspec import UNSET, Meta, Struct, UnsetType

DRIFT = 0.02
"""A vehicle's error of position changes by at most so many metres for each that it drives."""

_Metres = Annotated[float, Meta(ge=0, le=5)]
_Seconds = Annotated[float, Meta(ge=0, le=60)]


class Scanner(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    body_m: Annotated[float, Meta(ge=0.05, le=10)] = 0.7  # the side of a square that holds every body
    side_m: _Metres = 0.1  # its field is this much wider than the body, on each side
    front_m: _Metres = 0.25  # and this much longer than its stopping distance
    response_s: Annotated[float, Meta(ge=0, le=2)] = 0.1  # at most, from a body in the field until it brakes
    brake_m_s2: Annotated[float, Meta(ge=0.1, le=100)] = 3.0  # in a protective stop
    restart_s: _Seconds = 2.0  # after a protective stop, from when the field is clear
    warning_field: bool = True  # it brakes in time for what it sees, and so avoids most protective stops
    order_s: tuple[_Seconds, _Seconds] = (0.1, 0.3)  # from an order until the vehicle acts on it
    position_error_m: Annotated[float, Meta(ge=0, le=1)] = 0.02  # from where it believes that it is
    # No body is shorter or narrower than this. It needs protocol level 2.
    least_body_m: Annotated[float, Meta(ge=0.025, le=10)] | UnsetType = UNSET

    @property
    def smallest_m(self) -> float:
        """The least length and width of a body. It is half of `body_m`, unless the data sheet states it."""
        return self.body_m / 2 if self.least_body_m is UNSET else self.least_body_m

    @property
    def turn_radius_m(self) -> float:
        """Of the circle that the corners of the largest body sweep."""
        return self.body_m / sqrt(2)

    @property
    def clear_m(self) -> float:
        """A vehicle that stands so far from another's line, at any angle, is outside its field."""
        return self.body_m + self.sweep_m + self.side_m + 2 * self.position_error_m

    @property
    def sweep_m(self) -> float:
        """By so much its corners reach beyond its sides, as it turns on the spot."""
        return self.body_m * (sqrt(2) - 1) / 2

    @property
    def turn_margin_m(self) -> float:
        """The circle that a vehicle checks before a turn is this much wider than its corners sweep. By so
        much another may drift towards a corner that is beside it, where its scanner doesn't look."""
        return DRIFT * self.body_m


class ScannerSettings(Scanner, frozen=True, kw_only=True):
    """What a site's plan says of all its vehicles."""

    top_m_s: Annotated[float, Meta(ge=0.01, le=100)] = 1.5  # no order lets a vehicle drive faster
