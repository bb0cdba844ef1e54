"""Shortest ways across the floor.

On an open floor very many ways are equally short. Taking the first would send every robot along the same
walls, and crowd the radio there as no real fleet does, so we take the one nearest the straight line.
"""

from skerry.hub.floor import Cell, Floor

_STEPS = ((0, -1), (-1, 0), (1, 0), (0, 1))  # a move is an index; 3 - move is its reverse


def strides(floor: Floor) -> list[int]:
    """What each move adds to a cell."""
    return [dx + dy * floor.width for dx, dy in _STEPS]


def reverse(moves: bytes) -> bytes:
    return bytes(3 - move for move in reversed(moves))


def route(floor: Floor, origin: Cell, goal: Cell) -> bytes:
    """The moves from one cell to another; none if there is no way."""
    # Most trips start or end at an induct station, whose field is at hand; another would cost a flood.
    if origin in floor.inducts and goal not in floor.inducts:
        return reverse(route(floor, goal, origin))
    field = floor.field(goal).data
    width, height = floor.width, floor.height
    (x, y), (goal_x, goal_y) = floor.xy(origin), floor.xy(goal)
    across, down = goal_x - x, goal_y - y
    moves = bytearray()
    for left in range(field[origin] - 1, -1, -1):
        options = [
            (abs((goal_x - x - dx) * down - (goal_y - y - dy) * across), move)
            for move, (dx, dy) in enumerate(_STEPS)
            if 0 <= x + dx < width and 0 <= y + dy < height and field[(y + dy) * width + x + dx] == left
        ]
        if not options:
            return b""
        move = min(options)[1]
        moves.append(move)
        x, y = x + _STEPS[move][0], y + _STEPS[move][1]
    return bytes(moves)
