"""The parts into which a turn on the spot is cut. A vehicle checks its circle only as it begins a part.

Between two checks another vehicle may drive into the circle, or may begin a turn of its own, which no scanner
can see. So each part keeps to three bounds.

1. It moves no corner through the margin of another's field, in front or behind. On a grid others come
   only along the axes, so a part may be long if the body reaches hardly further along those.
2. Where a path leads through the circle, the turn ends once a corner has swung out by the margin at the side
   of a field. The vehicle goes on only when whoever comes along that path has had the time to stop.
3. Where a neighbour's circle may overlap this one, no part takes the body from outside the margin of that
   circle into the circle itself. Of two vehicles that turn at once, the one that began its part later has
   found the other outside that margin. So the other stays clear of it, at whatever rates the two turn.
"""

from cmath import phase
from collections.abc import Iterator
from functools import lru_cache
from itertools import product
from math import copysign, cos, pi, sin

import numpy as np
from numpy.typing import NDArray

from skerry.floors.floor import Cell
from skerry.model.orders import ON_A_POINT_M, REAR_M
from skerry.model.safe_speeds import SafeSpeeds
from skerry.model.scanner import Scanner
from skerry.robot.pilot.limits import Limits

_BINS = 720  # of the headings in half a turn, after which a rectangle is as it was
_BIN_RAD = pi / _BINS
_USED = 0.8  # of the circle's margin
_ROUNDED_M = 0.005  # half of the centimetre to which a neighbour's distance is rounded
_RIM_POINTS, _SIZES = 48, 6
_ROUNDING = 1e-9

_Neighbour = tuple[int, int]  # its distance in centimetres, and its bearing in bins


def parts_of(limits: Limits, cell: Cell, place: complex, heading: float, turn_rad: float) -> Iterator[float]:
    """The heading after each part, for a vehicle near this cell. The last may fall short of the turn."""
    speeds, scanner = limits.speeds, limits.speeds.scanner
    paths = limits.passing_by(cell, abs(place - limits.middle(cell)))
    sizes_m = {scanner.smallest_m, scanner.body_m}
    sides = list(product(paths, sizes_m, sizes_m))
    least_m = [_reach_m(heading, *side) for side in sides]
    for part, turned_rad in enumerate(_cuts(limits, cell, place, heading, turn_rad)):
        reaches_m = [_reach_m(heading + turned_rad, *side) for side in sides]
        if part and any(now - least > speeds.swing_m for now, least in zip(reaches_m, least_m, strict=True)):
            return
        least_m = list(map(min, least_m, reaches_m))
        yield heading + turned_rad


def parts_anywhere(speeds: SafeSpeeds, heading: float, turn_rad: float) -> list[float]:
    """Like `parts_of`, wherever the paths and the neighbours may be. A rest of under one part is left out."""
    radius_m = speeds.scanner.turn_radius_m
    part_rad = min(_USED * speeds.scanner.turn_margin_m / radius_m, speeds.turn_step_rad)
    count = int(min(abs(turn_rad), max(speeds.swing_m / radius_m, part_rad)) / part_rad)
    return [heading + copysign(part_rad, turn_rad) * (1 + part) for part in range(count)]


def _reach_m(heading: float, path: float, length_m: float, width_m: float) -> float:
    """Of a body from its middle, across a path."""
    return (length_m * abs(sin(heading - path)) + width_m * abs(cos(heading - path))) / 2


def _cuts(limits: Limits, cell: Cell, place: complex, heading: float, turn_rad: float) -> list[float]:
    """The angle that has been turned after each part. A clockwise turn is the mirror of the other kind."""
    scanner, sense = limits.speeds.scanner, copysign(1, turn_rad)
    reach_m = 2 * scanner.turn_radius_m + scanner.turn_margin_m + _unsure_m(scanner)
    runs = (limits.middle(other) - place for other in limits.turning_places(cell))
    neighbours = {
        (round(100 * abs(run)), round(sense * (phase(run) - heading) / _BIN_RAD) % _BINS)
        for run in runs
        if abs(run) < reach_m
    }
    most_bins = max(1, int(limits.speeds.turn_step_rad / _BIN_RAD))
    axis = None if limits.floor.tracks else round(-sense * heading / _BIN_RAD) % (_BINS // 2)
    ends_rad = _ends_rad(scanner, frozenset(neighbours), most_bins, axis)
    return [*(sense * end for end in ends_rad if end < abs(turn_rad) - _ROUNDING), turn_rad]


def _unsure_m(scanner: Scanner) -> float:
    """By so much a neighbour that is on its cell's middle may be nearer than it seems."""
    return 2 * scanner.position_error_m + ON_A_POINT_M + _ROUNDED_M


@lru_cache(maxsize=4096)
def _ends_rad(
    scanner: Scanner, neighbours: frozenset[_Neighbour], most_bins: int, axis: int | None
) -> tuple[float, ...]:
    """Of the parts of half a turn anticlockwise, each as long as it may be. `axis` is the bearing of a
    grid's rows or columns."""
    approaches_m = np.zeros(_BINS)
    for centimetres, bearing in neighbours:
        approaches_m = np.maximum(approaches_m, np.roll(_approaches_m(scanner, centimetres), bearing))
    sums_m, ends = np.concatenate([[0.0], approaches_m.cumsum()]), [0]
    while ends[-1] < _BINS:
        end = int(sums_m.searchsorted(sums_m[ends[-1]] + _USED * scanner.turn_margin_m, "right")) - 1
        longest = most_bins if axis is None else max(most_bins, _harmless_bins(scanner, ends[-1] - axis))
        ends.append(min(max(end, ends[-1] + 1), ends[-1] + longest))
    return tuple(end * _BIN_RAD for end in ends[1:])


def _harmless_bins(scanner: Scanner, start: int) -> int:
    """By how many a body can turn from this heading, before it reaches through a rear field along an axis."""
    headings = (start + np.arange(_BINS // 2)) * _BIN_RAD
    sizes_m = np.array(list(product((scanner.smallest_m, scanner.body_m), repeat=2)))
    reaches_m = sizes_m @ np.abs([np.sin(headings), np.cos(headings)]) / 2
    growth_m = (reaches_m - np.minimum.accumulate(reaches_m, axis=1)).max(axis=0)
    return int((growth_m > _USED * REAR_M).argmax()) - 1


@lru_cache(maxsize=256)
def _approaches_m(scanner: Scanner, centimetres: int) -> NDArray[np.float64]:
    """For each bin of headings from a neighbour's bearing on: by how much at most a body comes nearer to that
    neighbour's middle as it turns through the bin, while it may be crossing the margin of its circle."""
    rim = _unsure_m(scanner) * np.exp(2j * pi * np.arange(_RIM_POINTS) / _RIM_POINTS)
    seen = (centimetres / 100 + rim[:, None]) * np.exp(-1j * _BIN_RAD * np.arange(_BINS + 1))
    half_m, most_m = scanner.body_m / 2, np.zeros(_BINS)
    shorter_m = set(np.linspace(scanner.smallest_m / 2, half_m, _SIZES).tolist())
    for ahead_m, aside_m in {*product([half_m], shorter_m), *product(shorter_m, [half_m])}:
        far_m = np.hypot(np.maximum(abs(seen.real) - ahead_m, 0), np.maximum(abs(seen.imag) - aside_m, 0))
        is_near = far_m[:, 1:] < scanner.turn_radius_m + scanner.turn_margin_m
        most_m = np.maximum(most_m, (-np.diff(far_m) * is_near).max(axis=0))
    return most_m
