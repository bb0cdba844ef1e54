"""What must hold of every layout, checked without the code that derives one."""

from collections import Counter
from itertools import pairwise

import numpy as np

from skerry.floors.floor import map_text, parse_floor
from skerry.floors.layout import BARRED, STEP_COST, Role, Rule


def floor_of(*rows):
    return parse_floor(map_text(rows))


def lanes_of(floor, layout):
    return {(cell, cell + floor.strides[move]) for move, cell in np.argwhere(layout.lanes).tolist()}


def reached(start, steps, avoiding=()):
    """Cells in `avoiding` are reached, but not driven through."""
    onward, seen, queue = {}, {start}, [start]
    for origin, goal in steps:
        onward.setdefault(origin, []).append(goal)
    for cell in queue:
        for goal in onward.get(cell, ()):
            if goal not in seen:
                seen.add(goal)
                queue += [goal] * (goal not in avoiding)
    return seen


def check(floor, layout, berths, line):
    lanes = lanes_of(floor, layout)
    assert all(floor.may_move(*lane) for lane in lanes)
    check_ways(floor, layout, lanes)
    check_bays(floor, layout, lanes, berths, line)
    check_blocks(floor, layout, lanes)
    check_costs(floor, layout)
    mouths = [mouth for block in layout.blocks for mouth in block.mouths]
    stands = [*layout.chargers, *layout.parking, *(cell for mouth in mouths for cell in mouth.waiting[1:])]
    stands += {mouth.waiting[0] for mouth in mouths}  # mouths that lie close together may share these
    stands += [cell for bay in layout.bays.values() for cell in bay.cells]
    assert max(Counter(stands).values()) == 1, "two kinds of robot would stand on one cell"
    ways_out = {cell for bay in layout.bays.values() for way in bay.exits for cell in way}
    assert not (ways_out | {mouth.exit for mouth in mouths}) & set(layout.parking)


def check_ways(floor, layout, lanes):
    """With every siding, charger and parking cell full, lanes still lead to and from each place."""
    sidings = [bay for bay in layout.bays.values() if bay.is_off_the_road]
    full = {*layout.chargers, *floor.parking, *(cell for bay in sidings for cell in bay.cells)}
    home = floor.cell_of(floor.eject_ids[0])
    there, back = reached(home, lanes, full), reached(home, [lane[::-1] for lane in lanes], full)
    others = [cell for bay in layout.bays.values() if not bay.is_off_the_road for cell in bay.cells]
    assert there & back >= {*others, *layout.chargers, *layout.parking}
    assert all(bay.line[-1] in there and back >= set(bay.berths) for bay in sidings)
    if not floor.parking:  # a robot on one of the derived parking cells can be driven round
        steps = [(a, b) for a, b in lanes] + [(b, a) for a, b in lanes]
        assert reached(home, steps, full | set(layout.parking)) >= {
            *others,
            *layout.chargers,
            *layout.parking,
        }


def check_bays(floor, layout, lanes, berths, line):
    assert tuple(layout.bays) == (*floor.induct_ids, *floor.eject_ids)
    in_blocks = {cell for block in layout.blocks if block.rule is not Rule.ONE_WAY for cell in block.cells}
    for station, bay in layout.bays.items():
        is_induct = station in floor.induct_ids
        assert bay.berths[0] == floor.cell_of(station) and len(bay.berths) <= (berths if is_induct else 1)
        assert len(bay.line) <= (line if is_induct else 7) and (bay.line or len(bay.berths) == 1)
        for berth, way_out in zip(bay.berths, bay.exits, strict=True):
            assert set(pairwise((*reversed(bay.line), berth, *way_out))) <= lanes
            assert not set(way_out) & set(bay.cells)
            assert way_out or berth in in_blocks
        assert not in_blocks & set(bay.line)


def check_blocks(floor, layout, lanes):
    two_way = {cell for block in layout.blocks if block.rule is not Rule.ONE_WAY for cell in block.cells}
    for block in layout.blocks:
        if block.rule is Rule.ONE_WAY:
            assert all((a, b) in lanes and (b, a) not in lanes for a, b in pairwise(block.cells))
            continue
        assert block.mouths and (block.rule is Rule.ONE_ROBOT or len(block.mouths) == 2)
        for mouth in block.mouths:
            assert mouth.cell in block.cells and (mouth.cell, mouth.exit) in lanes
            assert mouth.waiting and not set(mouth.waiting) & {*two_way, mouth.exit}
            assert set(pairwise(reversed(mouth.waiting))) <= lanes


def check_costs(floor, layout):
    cells = np.flatnonzero(floor.free).tolist()
    for cell in cells[:: 1 + len(cells) // 2000]:
        for move, stride in enumerate(floor.strides):
            is_open = floor.reachable[cell] and floor.may_move(cell, cell + stride)
            assert (layout.costs[move, cell] != BARRED) == (is_open and floor.reachable[cell + stride])
    assert layout.costs.min() >= STEP_COST
    assert (layout.roles != Role.SHELVING).tolist() == floor.reachable.tolist()


def differences(floor, one, other):
    """The cells at which two layouts differ in anything, as rows of x and y."""
    differ = (
        (one.roles != other.roles) | (one.lanes != other.lanes).any(0) | (one.costs != other.costs).any(0)
    )
    for record in {*one.bays.values(), *one.blocks} ^ {*other.bays.values(), *other.blocks}:
        differ[list(record.cells)] = True
    return np.argwhere(differ.reshape(floor.free.shape))[:, ::-1]
