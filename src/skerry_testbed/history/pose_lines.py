"""The poses of vehicles with scanners as JSON lines, for a reader that judges them by itself."""

from collections.abc import Iterator
from math import ceil

import msgspec
import numpy as np

from skerry.model.errors import BadInput
from skerry.model.node_names import name_of
from skerry_testbed.history.events import Poses, Setup
from skerry_testbed.history.pose_rows import OFF_THE_FLOOR, stretches
from skerry_testbed.history.reader import History

_A_SECOND = 10


def pose_lines(history: History) -> Iterator[bytes]:
    """A line for each robot that is on the floor, ten times a second."""
    if not (blocks := history.of(Poses)):
        raise BadInput("--poses: this run's vehicles had no [scanner]. For those with holds, use --holds")
    setup, encode = history.of(Setup)[0], msgspec.json.Encoder().encode
    names = [name_of(robot) for robot in range(setup.robots)]
    for stretch in stretches(blocks, _A_SECOND):
        first, last = (ceil(round(t * _A_SECOND, 6)) for t in (stretch.start, stretch.end))
        times = (np.arange(first, last) / _A_SECOND).repeat(setup.robots)
        robots = np.tile(np.arange(setup.robots), last - first)
        rows = stretch.row_at(robots, times)
        x, y, heading = stretch.poses(rows, times)
        degrees, levels = np.degrees(heading).round(2) % 360, stretch.rows["level"][rows].astype(int)
        columns = times, robots, x.round(4), y.round(4), degrees, levels
        for t, robot, x_m, y_m, heading_deg, level in zip(*(one.tolist() for one in columns), strict=True):
            if level != OFF_THE_FLOOR:
                line = {"t": t, "ev": "pose", "robot": names[robot], "x": x_m, "y": setup.y_as_written(y_m)}
                yield encode(line | {"heading_deg": heading_deg, "level": level}) + b"\n"
