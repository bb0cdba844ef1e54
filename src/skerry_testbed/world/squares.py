"""Rectangular bodies on a floor, and what a scanner sees of them. Lengths are in metres.

Bodies are kept in a hash table of square buckets, so a question looks only at those nearby.
"""

from math import cos, hypot, inf, sin

_BUCKET_BODIES = 3  # the side of a bucket
_ROW = 7919  # a prime, which spreads the rows of buckets over the table
_FAR_M = 1e8  # keeps coordinates positive
_HALF_DIAGONAL = 0.5**0.5
_ROUNDING_M = 1e-9
_INFINITY = inf  # as a C number


class Square:
    """A body, which fits in the square of its data sheet and need not fill it."""

    def __init__(self, number: int, length_m: float, width_m: float) -> None:
        self.number = number
        self.half_length, self.half_width = length_m / 2, width_m / 2
        self.radius = hypot(length_m, width_m) / 2
        """Of the circle that it sweeps as it turns."""
        self.x = self.y = self.heading = self.sin = 0.0
        self.cos = 1.0
        self.level = 0
        self.turning = False
        """It turns on the spot. No scanner sees that, but a person who puts a body down does."""
        self.stop_x = self.stop_y = 0.0
        """From its middle to where a protective stop would end, if its field were violated now."""
        self.bucket = -1
        self.watchers: list[Square] = []
        """Those that stand because of it, and want to know when it moves."""

    def face(self, heading: float) -> None:
        self.heading, self.cos, self.sin = heading, cos(heading), sin(heading)


class Squares:
    def __init__(self, side_m: float, count: int, margin_m: float = 0.0) -> None:
        """A square that is to turn needs its circle and `margin_m` around that."""
        self.radius = side_m * _HALF_DIAGONAL
        """Of the largest circle that a body sweeps as it turns."""
        self.seen: Square | None = None
        """The nearest body that the last question found."""
        self._margin_m = margin_m
        self._bucket_m = _BUCKET_BODIES * side_m
        self._size = 8 * count + 3
        self._buckets: list[list[Square]] = [[] for _ in range(self._size)]

    def put(self, square: Square) -> None:
        """Call it whenever the square has moved."""
        bucket = (self._index(square.x) + _ROW * self._index(square.y)) % self._size
        if bucket != square.bucket:
            self.remove(square)
            square.bucket = bucket
            self._buckets[bucket].append(square)

    def remove(self, square: Square) -> None:
        if square.bucket >= 0:
            self._buckets[square.bucket].remove(square)
            square.bucket = -1

    def gap(self, me: Square, dx: float, dy: float, side_m: float, length_m: float) -> float:
        """How far it is from a square to the first body in a strip that leads from its edge in a direction.
        The strip is wider than the square by `side_m` on each side. Infinite if the strip is empty."""
        half, width = me.half_length, me.half_width + side_m - _ROUNDING_M
        reach = width + self.radius
        near_x, near_y = me.x + dx * half, me.y + dy * half
        far_x, far_y = near_x + dx * length_m, near_y + dy * length_m
        left, right = self._index(min(near_x, far_x) - reach), self._index(max(near_x, far_x) + reach)
        low, high = self._index(min(near_y, far_y) - reach), self._index(max(near_y, far_y) + reach)
        gap, self.seen = _INFINITY, None
        for row in range(low, high + 1):
            for column in range(left, right + 1):
                bucket = self._buckets[(column + _ROW * row) % self._size]
                for other in bucket:
                    x, y = other.x - near_x, other.y - near_y
                    across = y * dx - x * dy
                    if abs(across) < reach and other is not me and other.level == me.level:
                        cosine, sine = other.cos * dx + other.sin * dy, other.sin * dx - other.cos * dy
                        its = _entry(other, x * dx + y * dy, across, cosine, sine, width)
                        if its < gap and its <= length_m:
                            gap, self.seen = its, other
        return gap

    def in_the_circle(self, me: Square, reach_m: float) -> Square | None:
        """A body that is in the circle which this square sweeps. With `reach_m`, one counts as well if it
        comes from that far away and couldn't stop before the circle, or if it is turning into the circle."""
        radius = me.radius + self._margin_m
        around = radius + self.radius + self._margin_m + reach_m
        for row in range(self._index(me.y - around), self._index(me.y + around) + 1):
            for column in range(self._index(me.x - around), self._index(me.x + around) + 1):
                bucket = self._buckets[(column + _ROW * row) % self._size]
                for other in bucket:
                    if other is me or other.level != me.level:
                        continue
                    x, y = me.x - other.x, me.y - other.y
                    braking = other.stop_x * other.stop_x + other.stop_y * other.stop_y
                    if reach_m and braking:
                        part = min(max((x * other.stop_x + y * other.stop_y) / braking, 0.0), 1.0)
                        x, y = x - part * other.stop_x, y - part * other.stop_y
                    along = max(abs(x * other.cos + y * other.sin) - other.half_length, 0.0)
                    across = max(abs(y * other.cos - x * other.sin) - other.half_width, 0.0)
                    if along * along + across * across < radius * radius:
                        return other
                    if reach_m and other.turning and x * x + y * y < 4 * radius * radius:
                        return other
        return None

    def _index(self, metres: float) -> int:
        return int((metres + _FAR_M) / self._bucket_m)


def _entry(body: Square, x: float, y: float, cosine: float, sine: float, width: float) -> float:
    """The least x of a body within the strip in which x > 0 and |y| < width, or infinity if it is outside.
    The body's middle is at x and y, and `cosine` and `sine` are those of its heading."""
    least, most = _INFINITY, -_INFINITY
    ahead, aside = body.half_length, body.half_width
    for _ in range(4):
        from_x, from_y = x + ahead * cosine - aside * sine, y + ahead * sine + aside * cosine
        to_x, to_y = x - ahead * cosine - aside * sine, y - ahead * sine + aside * cosine
        if abs(from_y) < width:
            least, most = min(least, from_x), max(most, from_x)
        if (from_y < width) != (to_y < width):
            crossing = from_x + (to_x - from_x) * (width - from_y) / (to_y - from_y)
            least, most = min(least, crossing), max(most, crossing)
        if (from_y > -width) != (to_y > -width):
            crossing = from_x + (to_x - from_x) * (-width - from_y) / (to_y - from_y)
            least, most = min(least, crossing), max(most, crossing)
        ahead, aside, cosine, sine = aside, ahead, -sine, cosine
    return max(least, 0.0) if most > 0 else _INFINITY
