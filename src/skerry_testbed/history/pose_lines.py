"""Where solid robots were, as JSON lines, for a reader that judges them by itself."""

from collections.abc import Iterator
from math import ceil

import msgspec
import numpy as np

from skerry.model.errors import BadInput
from skerry.model.node_names import name_of
from skerry_testbed.history.events import Holds, Poses, Setup
from skerry_testbed.history.hold_rows import Change, Rows, rows_of
from skerry_testbed.history.pose_rows import OFF_THE_FLOOR, stretches
from skerry_testbed.history.reader import History

_A_SECOND = 10
_TIMES_AT_ONCE = 1000

_Pose = tuple[float, int, dict[str, float]]
"""The time, the robot, and the rest of its line."""


def pose_lines(history: History) -> Iterator[bytes]:
    """A line for each robot that is on the floor, ten times a second."""
    if not history.of(Holds):
        raise BadInput("--poses: this run's robots had no bodies: expected a scenario with [traffic]")
    setup, encode = history.of(Setup)[0], msgspec.json.Encoder().encode
    names = [name_of(robot) for robot in range(setup.robots)]
    for t, robot, pose in (_recorded if history.of(Poses) else _interpolated)(history, setup):
        yield encode({"t": t, "ev": "pose", "robot": names[robot], **pose}) + b"\n"


def _recorded(history: History, setup: Setup) -> Iterator[_Pose]:
    for stretch in stretches(history.of(Poses), _A_SECOND):
        first, last = _count_before(stretch.start), _count_before(stretch.end)
        times = (np.arange(first, last) / _A_SECOND).repeat(setup.robots)
        robots = np.tile(np.arange(setup.robots), last - first)
        rows = stretch.row_at(robots, times)
        x, y, heading = stretch.poses(rows, times)
        degrees, levels = (np.degrees(heading) % 360).round(2), stretch.rows["level"][rows].astype(int)
        columns = times, robots, x.round(4), y.round(4), degrees, levels
        for t, robot, x_m, y_m, heading_deg, level in zip(*(one.tolist() for one in columns), strict=True):
            if level != OFF_THE_FLOOR:
                yield (
                    t,
                    robot,
                    {"x": x_m, "y": setup.y_as_written(y_m), "heading_deg": heading_deg, "level": level},
                )


def _interpolated(history: History, setup: Setup) -> Iterator[_Pose]:
    """Only the cells of a vehicle with holds are recorded, so it is taken to cross each step evenly."""
    blocks, floor = history.of(Holds), setup.floor()
    middles_m = np.array([complex(*floor.xy(cell)) for cell in range(floor.free.size)])
    middles_m *= 1 if floor.tracks else floor.cell_m
    rows = rows_of(blocks)
    rows = rows[rows["change"] <= Change.FREE]
    knots = [np.array(_knots(rows[rows["robot"] == robot])).T for robot in range(setup.robots)]
    count = _count_before(blocks[-1].t + blocks[-1].for_s)
    for first in range(0, count, _TIMES_AT_ONCE):
        times = np.arange(first, min(first + _TIMES_AT_ONCE, count)) / _A_SECOND
        places = np.array([np.interp(times, at_s, middles_m[cells.astype(int)]) for at_s, cells in knots])
        cells_then = np.array([cells[at_s.searchsorted(times, "right") - 1] for at_s, cells in knots])
        for at, robot in np.argwhere(cells_then.T != OFF_THE_FLOOR).tolist():
            place = complex(places[robot, at].round(4))
            yield float(times[at]), robot, {"x": place.real, "y": place.imag}


def _knots(rows: Rows) -> list[tuple[float, int]]:
    """When one robot came to the middle of a cell, when it set off from there, and when it was towed."""
    held: list[int] = []
    knots: list[tuple[float, int]] = []
    for t, change, _, cell in rows.tolist():
        if change == Change.FREE:
            held.remove(cell)
            knots += [(t, held[0])] if held else [(t, cell), (t, OFF_THE_FLOOR)]
        else:
            held.append(cell)
            knots += [(t, held[0])] * (len(held) <= 2)
    return knots


def _count_before(t: float) -> int:
    return ceil(round(t * _A_SECOND, 6))
