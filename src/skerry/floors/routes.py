"""Shortest ways across the floor, for real vehicles and emulated ones. No way runs against an arrow.

On an open floor very many ways are equally short. A vehicle with a body takes one with the fewest turns. For
one without, taking the first would send every robot along the same walls, and crowd the radio there as no
real fleet does, so it takes the one nearest the straight line.

No route costs work in proportion to the whole floor. The fields of induct stations are columns of the
floor's tables, and any other goal is flooded only in a box around the trip.

All that is about grids. A graph seldom has two equal ways, and every vehicle takes its quickest.
"""

from typing import NamedTuple

from skerry.floors.floor import Cell, Floor
from skerry.floors.graph import Graph
from skerry.floors.grid import MOVES, SOUTH, STEPS, Bars, count_legs, count_steps, opposite, quarter_turns
from skerry.floors.ground import ANY_HEADING, UNREACHABLE, Field, Move
from skerry.model.node_names import Kind, kind_of, number_of

_FIRST_MARGIN = 4


class _Box(NamedTuple):
    """A part of the floor that holds every shortest way of a trip, with the goal's field in it."""

    left: int
    top: int
    steps: Field
    bars: Bars | None

    def leads_on(self, move: Move, x: int, y: int, steps_left: int) -> bool:
        """Whether this move may be made into that cell, and leaves so many steps to the goal."""
        (height, width), (dx, dy) = self.steps.shape, STEPS[move]
        x, y = x - self.left, y - self.top
        if not (0 <= x < width and 0 <= y < height and self.steps.item(y, x) == steps_left):
            return False
        return self.bars is None or not self.bars.item(move, y - dy, x - dx)


def route(floor: Floor, origin: Cell, goal: Cell) -> list[Cell]:
    """The cells of a shortest way with the fewest turns, both ends included."""
    heading = ANY_HEADING if floor.tracks else SOUTH
    cells = cells_of(floor, origin, moves_with_fewest_turns(floor, origin, goal, heading))
    if cells[-1] != goal:
        raise ValueError(f"no way from {floor.xy(origin)} to {floor.xy(goal)}")
    return cells


def cells_of(floor: Floor, origin: Cell, moves: bytes) -> list[Cell]:
    return floor.ground.cells_of(origin, moves)


def reverse(moves: bytes) -> bytes:
    return bytes(map(opposite, reversed(moves)))


def moves_near_the_line(floor: Floor, origin: Cell, goal: Cell) -> bytes:
    """The moves of the shortest way that is nearest the straight line; none if there is no way."""
    if isinstance(floor.ground, Graph):
        return floor.ground.quickest_moves(origin, goal, ANY_HEADING)
    if _induct_number(floor, origin) is not None and _induct_number(floor, goal) is None:
        return reverse(moves_near_the_line(floor.reversed, goal, origin))
    box = _box(floor, origin, goal)
    (y, x), (goal_y, goal_x) = divmod(origin, floor.width), divmod(goal, floor.width)
    across, down = goal_x - x, goal_y - y
    x, y = x - box.left, y - box.top
    (height, width), steps, bars = box.steps.shape, box.steps.data, box.bars
    # `aside` is in proportion to the distance from the straight line, and each move adds a constant to it.
    options = [(move, dx, dy, dy * across - dx * down) for move, (dx, dy) in enumerate(STEPS)]
    moves, aside = bytearray(), 0
    for left in range(steps[y, x] - 1, -1, -1):
        best = None
        for option in options:
            move, dx, dy, change = option
            if (
                (best is None or abs(aside + change) < abs(aside + best[3]))
                and 0 <= x + dx < width
                and 0 <= y + dy < height
                and steps[y + dy, x + dx] == left
                and (bars is None or not bars.item(move, y, x))
            ):
                best = option
        if best is None:
            return b""
        move, dx, dy, change = best
        moves.append(move)
        x, y, aside = x + dx, y + dy, aside + change
    return bytes(moves)


def moves_with_fewest_turns(floor: Floor, origin: Cell, goal: Cell, heading: Move) -> bytes:
    """The moves of a shortest way with the fewest legs that, among those, needs the least turn to set off."""
    if isinstance(floor.ground, Graph):
        return floor.ground.quickest_moves(origin, goal, heading)
    box, number = _box(floor, origin, goal), _induct_number(floor, goal)
    shape = floor.free.shape
    legs = count_legs(box.steps, box.bars) if number is None else floor.legs_to(goal).reshape(shape)
    y, x = divmod(origin, floor.width)
    left = box.steps.item(y - box.top, x - box.left)
    moves = b""
    while 0 < left < UNREACHABLE:
        legs_after = legs.item(y - box.top, x - box.left) - 1
        for _, move in sorted((quarter_turns(heading, move), move) for move in MOVES):
            (dx, dy), corners, length = STEPS[move], [], 1
            while box.leads_on(move, x + dx * length, y + dy * length, left - length):
                if legs.item(y + dy * length - box.top, x + dx * length - box.left) == legs_after:
                    corners.append(length)
                length += 1
            if corners:
                break
        length = corners[len(corners) // 2]  # the middle one, so that robots keep off the walls
        moves += bytes([move]) * length
        x, y, left, heading = x + dx * length, y + dy * length, left - length, move
    return moves


def _induct_number(floor: Floor, cell: Cell) -> int | None:
    station = floor.station_at(cell)
    return number_of(station) if station is not None and kind_of(station) is Kind.INDUCT else None


def _box(floor: Floor, origin: Cell, goal: Cell) -> _Box:
    if (number := _induct_number(floor, goal)) is not None:
        return _Box(0, 0, floor.to_inducts[:, number].reshape(floor.free.shape), floor.bars)
    (y, x), (goal_y, goal_x) = divmod(origin, floor.width), divmod(goal, floor.width)
    margin = _FIRST_MARGIN
    while True:
        left, top = max(min(x, goal_x) - margin, 0), max(min(y, goal_y) - margin, 0)
        rows, columns = slice(top, max(y, goal_y) + margin + 1), slice(left, max(x, goal_x) + margin + 1)
        free, bars = floor.free[rows, columns], None if floor.bars is None else floor.bars[:, rows, columns]
        steps = count_steps(free, bars, [(goal_x - left, goal_y - top)])[0]
        # A way that leaves the box makes a detour of more than the margin, there and back.
        detour = steps.item(y - top, x - left) - abs(goal_x - x) - abs(goal_y - y)
        if detour <= 2 * margin or free.shape == floor.free.shape:
            return _Box(left, top, steps, bars)
        margin *= 4
