# cython: infer_types=True
"""The linear assignment problem, by the Hungarian method with shortest augmenting paths.

SciPy has a solver too, but a site does not install it, and importing it would double a station's start.
"""

from array import array

_INFINITY = float("inf")


def cheapest_columns(costs: memoryview, rows: int, columns: int) -> list[int]:
    """A column of its own for each row, with the least sum. `costs` holds finite doubles, row after row."""
    assert rows <= columns
    holders = array("q", [-1]) * columns
    chosen = array("q", [-1]) * rows
    prices = array("d", [0.0]) * columns
    distances = array("d", [0.0]) * columns
    reached_from = array("q", [0]) * columns
    is_settled = array("q", [0]) * columns
    for new_row in range(rows):
        for column in range(columns):
            distances[column], is_settled[column] = _INFINITY, 0
        row, offset, nearest, least = new_row, 0.0, 0, 0.0
        while row >= 0:  # until the path reaches a column that no row holds
            least = _INFINITY
            for column in range(columns):
                if not is_settled[column]:
                    distance = offset + costs[row * columns + column] + prices[column]
                    if distance < distances[column]:
                        distances[column], reached_from[column] = distance, row
                    if distances[column] < least:
                        nearest, least = column, distances[column]
            is_settled[nearest], row = 1, holders[nearest]
            if row >= 0:
                offset = least - costs[row * columns + nearest] - prices[nearest]
        for column in range(columns):
            if is_settled[column]:
                prices[column] += least - distances[column]
        while nearest >= 0:  # each row of the path moves up
            row = holders[nearest] = reached_from[nearest]
            chosen[row], nearest = nearest, chosen[row]
    return [chosen[row] for row in range(rows)]
