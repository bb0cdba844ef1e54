"""Who backs out when two robots meet in a two-way block, where neither can pass.

A robot can't see whom it has met, so each only waits, and the one with less patience backs out:

    it is going in, to a place in the block     hardly any
    it is driving through, south or east        hardly any
    it is driving through, north or west        enough for a whole row of robots to back out before it
    it is coming out, or is backing out         longer than any of those

A robot that has backed out of a door several times outwaits the other direction once it is half way through,
so that neither waits for ever. One that has no way out behind it stays, so whoever comes out of a dead end
has the right of way.
"""

from typing import NamedTuple

from skerry.model.floor import Cell
from skerry.model.layout import Block, Mouth
from skerry.robot.traffic.driver import Driver

_YIELDING_S = 0.7
_INSISTING_S = 12.0
_OUTWAITING_S = 20.0
_COMING_OUT_S = 30.0
_MOST_RETREATS = 3


class Retreat(NamedTuple):
    mouth: Mouth
    is_inside: bool  # or else it has only to wait before the mouth


def block_ahead(driver: Driver) -> Block | None:
    """The block in which it is blocked, or at whose mouth it is kept from going in."""
    road_map, blocker = driver.road_map, driver.blocker
    if blocker is None:
        return None
    if block := road_map.inside.get(driver.here) or road_map.inside.get(blocker):
        return block
    beyond = driver.ahead(2)
    return road_map.inside.get(beyond) if blocker in road_map.mouths and beyond is not None else None


def patience_s(driver: Driver, block: Block, retreats: int) -> float:
    inside = driver.road_map.inside
    if inside.get(driver.route[-1]) is block:
        return _YIELDING_S
    if inside.get(driver.route[0]) is block:
        return _COMING_OUT_S
    mouths = [cell for cell in driver.route if any(cell == mouth.cell for mouth in block.mouths)]
    if mouths and mouths[-1] < mouths[0]:
        return _INSISTING_S
    apart_m = driver.road_map.apart_m
    is_half_way = bool(mouths) and apart_m(driver.here, mouths[-1]) < apart_m(driver.here, mouths[0])
    return _OUTWAITING_S if is_half_way and retreats >= _MOST_RETREATS else _YIELDING_S


def retreat(driver: Driver, block: Block) -> Retreat | None:
    """By the nearest mouth that it can reach without passing the robot in its way."""
    road_map = driver.road_map
    mouths = {mouth.cell: mouth for mouth in block.mouths}
    if driver.here not in mouths and road_map.inside.get(driver.here) is not block:
        assert driver.blocker is not None
        return Retreat(mouths[driver.blocker], False) if driver.blocker in mouths else None
    reached: list[Cell] = [driver.here]
    known = {driver.here, driver.blocker}
    for cell in reached:
        if cell in mouths:
            return Retreat(mouths[cell], True)
        for onward in road_map.floor.ways_out(cell):
            if onward not in known and (onward in mouths or road_map.inside.get(onward) is block):
                known.add(onward)
                reached.append(onward)
    return None
