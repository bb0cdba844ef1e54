"""Who backs out when two robots meet in a two-way block, where neither can pass.

Each cell of a block has a *depth*: its steps to open floor. The robot on the lesser depth backs out,
and the cells' numbers settle a tie. Both know that without a word. One that backs out is deeper than any
that it meets on its way, so a whole row gives way in turn, in a door, a dead end or a maze alike.

So whoever comes out has the right of way. A stream of robots keeps a door until it has a gap, since the
first from the other side meets it before half way.
"""

from collections.abc import Iterator
from math import inf

from skerry.floors.floor import Cell
from skerry.floors.layout import Block, Mouth
from skerry.robot.traffic.driver import Driver

_YIELDING_S = 0.1
_COMING_OUT = 5  # it waits for so many robots to turn round and drive off, and then takes the first for dead


def block_ahead(driver: Driver) -> Block | None:
    """The block in which it is blocked, or at whose mouth it is kept from going in."""
    block_at, blocker = driver.road_map.block_at, driver.blocker
    if blocker is None or (block := block_at.get(blocker)) is None:
        return None
    other = driver.here if block_at.get(driver.here) is block else driver.ahead(2)
    return block if other is not None and driver.road_map.is_two_way(blocker, other) else None


def _is_coming_out(driver: Driver) -> bool:
    depths, here, blocker = driver.road_map.depths, driver.here, driver.blocker
    assert blocker is not None
    return (depths.get(here, -1), here) > (depths.get(blocker, inf), blocker)


def patience_s(driver: Driver, *, is_backing_out: bool) -> float:
    road_map = driver.road_map
    if is_backing_out or _is_coming_out(driver):
        return _COMING_OUT * (2 * road_map.equipment.turn_s + road_map.pace.drive_s(1))
    return _YIELDING_S + road_map.equipment.turn_s / 2  # the robot ahead may have stopped only to turn


def way_back(driver: Driver, block: Block) -> Mouth | None:
    """The nearest mouth that it can reach without passing the robot in its way."""
    road_map = driver.road_map
    assert driver.blocker is not None
    if road_map.block_at.get(driver.here) is not block:
        return road_map.mouths.get(driver.blocker)
    return next((road_map.mouths[cell] for cell in _behind(driver, block) if cell in road_map.mouths), None)


def place_to_make_way(driver: Driver, block: Block) -> Cell | None:
    """For one that has no way back. On a graph its cell may touch another track, and so hold up the very
    robot that is in its way. This is the nearest cell behind it that doesn't, or else the farthest."""
    cells, touching = list(_behind(driver, block)), driver.road_map.ground.touching
    clear = next((cell for cell in cells if all(one in cells for one in touching.get(cell, ()))), cells[-1])
    return None if clear == driver.here else clear


def _behind(driver: Driver, block: Block) -> Iterator[Cell]:
    """The cells of the block on its own side of the robot in its way, the nearest first."""
    road_map, reached = driver.road_map, [driver.here]
    known = {driver.here, driver.blocker}
    for cell in reached:
        yield cell
        for onward in road_map.floor.ways_out(cell):
            if onward not in known and road_map.block_at.get(onward) is block:
                known.add(onward)
                reached.append(onward)
