"""Finds where vehicles on a graph could wait for each other in a circle, and so for good.

A vehicle *waits for* another that bars every way out of its cell. In a circle of those, one stands in a
crossing and waits for the queue ahead of it, while the head of that queue, or of another, waits for the
crossing. It must not enter the crossing until there is room behind that, so its cell has to touch the one for
which it waits.
"""

from collections.abc import Callable, Iterator, Mapping, Set
from functools import cache

from skerry.model.ground import Cell


def circular_waits(
    size: int, touching: Mapping[Cell, Set[Cell]], ways_out: Callable[[Cell], list[Cell]]
) -> Iterator[tuple[Cell, Cell]]:
    """For each circle, a cell in a crossing, and the cell for which a vehicle on that waits."""

    @cache
    def near(cell: Cell) -> set[Cell]:
        return {cell, *touching.get(cell, ())}

    @cache
    def waits_for(cell: Cell) -> list[Cell]:
        ways = ways_out(cell)
        return sorted(set.intersection(*map(near, ways)) - near(cell)) if ways else []

    def in_file(cell: Cell) -> set[Cell]:
        """The next cells of its own track, up to a fork. Where edges are short, it waits for several."""
        ahead, ways = set[Cell](), ways_out(cell)
        within = near(ways[0])
        while len(ways) == 1 and ways[0] in within - ahead:
            ahead.add(ways[0])
            ways = ways_out(ways[0])
        return ahead

    held_up: dict[Cell, set[Cell]] = {}  # by a vehicle on each cell of a crossing
    for cell in range(size):
        for crossing in waits_for(cell):
            if crossing not in in_file(cell):
                held_up.setdefault(crossing, set()).add(cell)

    for crossing, cells in held_up.items():
        chains, seen = [[crossing]], {crossing}
        for chain in chains:
            if chain[-1] in cells:
                yield crossing, chain[1]
                break
            for cell in waits_for(chain[-1]):
                if cell not in seen and near(cell).isdisjoint(chain):
                    seen.add(cell)
                    chains.append([*chain, cell])
