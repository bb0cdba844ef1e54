"""Works out which robot waits for which. A robot reports only the cell that is taken in its way."""

from collections.abc import Sequence
from itertools import product
from math import hypot

from msgspec.structs import replace

from skerry.client.site_problems import Robot

_NEAR = 1.5
"""In cells, or in metres on a LIF layout. A body may stand between two cells, and its report names one."""


def with_blockers(robots: Sequence[Robot]) -> list[Robot]:
    """Fills in `waits_for`. It stays empty if no robot was last seen there, so a box or a person may be."""
    if not any(robot.waits_at for robot in robots):
        return list(robots)
    squares: dict[tuple[float, float], list[Robot]] = {}
    for robot in robots:
        if robot.place:
            squares.setdefault((robot.place.x // _NEAR, robot.place.y // _NEAR), []).append(robot)

    def blocker(robot: Robot) -> str | None:
        at = robot.waits_at
        assert at is not None
        x, y = at.x // _NEAR, at.y // _NEAR
        around = (squares.get(square, ()) for square in product((x - 1, x, x + 1), (y - 1, y, y + 1)))
        apart = [
            (hypot(one.place.x - at.x, one.place.y - at.y), one.age_s or 0.0, one.name)
            for square in around
            for one in square
            if one.place and one.name != robot.name and one.waits_at != at
        ]
        return nearest[2] if apart and (nearest := min(apart))[0] <= _NEAR else None

    return [replace(one, waits_for=blocker(one)) if one.waits_at else one for one in robots]
