"""What a vehicle that has only a scanner is told, and what it reports. The terms are those of VDA 5050.

An *order* is a numbered list of points, joined by straight edges. Its *base* is the part that has been
released. The vehicle drives the whole base whatever becomes of its robot, and stops on the last point.

    the order's id is                  the vehicle
    that of its present order          adds the points that it doesn't have to its base
    another, and it has no points      cancels: it brakes to a stop on its way, and forgets the rest
    another, and it has points         cancels likewise, and then drives these, if it stands on the first

The first point of a new order only says where it begins. An order that had to wait for a cancel can be
extended only once the vehicle has reported it.

Positions are in metres, as in `floors/waypoints.py`, and angles run anticlockwise from the x axis.
"""

from math import inf, radians

from msgspec import Struct

from skerry.model.cell import Cell

NO_ORDER = 0
"""The id that a vehicle reports until its first order, and after it has been towed."""

ON_A_POINT_M = 0.05
"""A vehicle that stands so near to a point is on it: it can begin an order there, lift or charge."""

SLIGHT_BEND_RAD = radians(25)
"""A vehicle rolls through a bend of up to this angle. At any other it stops, and turns on the spot."""

REVERSE_M_S = 0.3
"""No vehicle reverses faster."""

REAR_M = 0.03
"""The field of a vehicle that reverses is at least this much longer than its stopping distance."""


class Point(Struct, frozen=True, array_like=True):
    """A point of an order, and the edge that leads to it."""

    x_m: float
    y_m: float
    cell: Cell  # the nearest on its track, which is the cell of the point before or a neighbour of that
    limit_m_s: float = inf  # while the vehicle's middle is on the edge
    in_reverse: bool = False
    facing_rad: float | None = None  # the vehicle stops on the point, and turns to face this way
    is_halfway: bool = False  # through a part of a turn, so it would be safe not to stop here


class Order(Struct, frozen=True, array_like=True):
    """It may be given again and again. One that extends a base must include the last point of that base."""

    id: int
    points: tuple[Point, ...] = ()
    first: int = 0  # the number of the first of these points; a new order begins with number 0
    goal: Cell | None = None  # where the way ends, if it goes on beyond the base. The vehicle ignores it


class Progress(Struct, frozen=True, array_like=True):
    """A vehicle reports when it takes an order, passes a point, starts or stops, when `field_violated`
    changes, and once a second while it has somewhere to go."""

    order: int  # the id of the last that it has taken. A cancel counts as taken once the vehicle stands
    passed: int  # the number of the last point that it has reached
    released: int  # the number of the last point of its base
    x_m: float  # where it believes that it is
    y_m: float
    heading_rad: float
    speed_m_s: float  # negative in reverse
    driving: bool  # it moves or turns
    field_violated: bool  # a body is in its protective field, or in the circle that its turn would sweep
    refused: int = NO_ORDER  # the id of the last order that did not begin where it had to
    is_held: bool = False  # a person or an emergency stop keeps it from driving, so it may be moved by hand
    must_face_rad: float | None = None  # before it can lift or charge where it stands
    may_rotate_on: bool = False  # it has yet to show that it stops on each point of a turn

    @property
    def is_idle(self) -> bool:
        return self.passed == self.released and not self.driving

    @property
    def is_barred(self) -> bool:
        """It stands with base left. A vehicle that only its warning field has stopped says no more."""
        return self.passed < self.released and not self.driving
