"""How far each cramped cell is from open floor. That orders robots which can't pass each other.

The cramped cells are those of two-way blocks, and of the *pockets* behind and between them: areas so small
that a few robots fill them. A cell's *depth* is its steps to the nearest mouth that opens onto a larger area.
"""

from collections.abc import Collection, Iterator

from skerry.floors.floor import Cell, Floor

_LARGEST_POCKET = 30  # cells


def find_depths(floor: Floor, in_blocks: Collection[Cell], mouths: Collection[Cell]) -> dict[Cell, int]:
    areas = list(_areas(floor, in_blocks, mouths))
    largest = min(max(map(len, areas), default=0) - 1, _LARGEST_POCKET)
    cramped = {*in_blocks, *(cell for area in areas if len(area) <= largest for cell in area)}
    reached = [cell for cell in mouths if not cramped.issuperset(floor.ways_out(cell))] or list(mouths)
    depths = dict.fromkeys(reached, 0)
    for cell in reached:
        for before in floor.reversed.ways_out(cell):
            if before not in depths and before in cramped:
                depths[before] = depths[cell] + 1
                reached.append(before)
    return depths


def _areas(floor: Floor, in_blocks: Collection[Cell], mouths: Collection[Cell]) -> Iterator[list[Cell]]:
    """What a robot can reach from each mouth without entering a block, until it is too much for a pocket."""
    for mouth in mouths:
        reached = [mouth]
        for cell in reached:
            reached += [one for one in floor.ways_out(cell) if one not in in_blocks and one not in reached]
            if len(reached) > _LARGEST_POCKET + 1:
                break
        yield reached[1:]
