"""How vehicles that have only a scanner use a bay that is off the road.

A step that is no lane costs such a vehicle 2 to 6 s, since it has to allow for one that comes head on. At a
bay that time sets the station's pace. So the steps into the side of a line become lanes, and a berth is
left only by its exit (journal/2881-where-scanners-lose-time.md).
"""

import numpy as np
from msgspec.structs import replace

from skerry.floors.floor import Floor
from skerry.floors.layout.records import TrafficLayout


def with_bays_for_scanners(floor: Floor, layout: TrafficLayout) -> TrafficLayout:
    ground, lanes = floor.ground, layout.lanes
    berths, lines = np.zeros((2, ground.size), np.bool_)
    for bay in layout.bays.values():
        if bay.is_off_the_road:
            berths[list(bay.berths)] = lines[list(bay.line)] = True
    into_a_line = np.stack([ground.ahead(lines, move) for move in ground.moves])
    side_entries = layout.lawful & into_a_line & ~(berths | lines) & ~ground.backwards(lanes)
    return replace(layout, lanes=lanes | side_entries, lawful=layout.lawful & (lanes | ~berths))
