"""What `skerry layout --crossings` prints: each cell's main axis, the crossings, and their owners."""

from collections import Counter
from collections.abc import Iterator

import numpy as np

from skerry.floors.floor import Cell, Floor
from skerry.floors.layout.crossings import Crossings
from skerry.floors.map_file import EJECT, INDUCT, SHELVING, rows_of
from skerry.model.node_names import name_of

_AXES = np.array([b"|", b"-"])
_LEGEND = "- and | the main axis, + a crossing with an owner, E induct, S eject, @ shelving."


def review_crossings(floor: Floor, crossings: Crossings) -> Iterator[str]:
    if floor.tracks:
        for cell in crossings.cells:
            yield f"{floor.place(cell)}: {_rule_at(floor, crossings, cell)}"
    else:
        letters = np.where(floor.free, _AXES[crossings.main_axes].reshape(floor.free.shape), SHELVING)
        letters.flat[list(crossings.owners)] = b"+"
        for letter, stations in ((INDUCT, floor.induct_ids), (EJECT, floor.eject_ids)):
            letters.flat[list(map(floor.cell_of, stations))] = letter
        yield from (*rows_of(letters), "", _LEGEND)
    yield ""
    yield f"Crossings: {len(crossings.cells):,}. With an owner: {len(crossings.owners):,}."
    for station, count in sorted(Counter(crossings.owners.values()).items()):
        yield f"{name_of(station)} owns {count:,}"


def _rule_at(floor: Floor, crossings: Crossings, cell: Cell) -> str:
    if (owner := crossings.owners.get(cell)) is not None:
        return f"owned by {name_of(owner)}"
    origins = (one for one in floor.ground.neighbours(cell) if floor.may_move(one, cell))
    main = [floor.place(one) for one in origins if crossings.has_right_of_way(floor, one, cell)]
    return f"no owner, and the main axis comes from {' and '.join(main)}"
