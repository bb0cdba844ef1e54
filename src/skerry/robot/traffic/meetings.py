"""Who turns round when two robots meet in a passage, in spite of its lights.

Neither knows anything of the other, not even that it is there to stay. So each waits for a time that its own
standing gives it, and the one with the shorter time goes. A robot that has run the light goes first, and
then the one that drives away from open floor. That needs no clock, so it also settles a meeting of two whose
clocks disagree. One that drives towards open floor turns round only when it takes the other for dead.
"""

from math import inf

from skerry.floors.floor import Cell
from skerry.robot.traffic.driver import Driver

_AT_ONCE_S = 0.1
_AFTER_A_RED, _IN_A_FILE, _COMING_OUT = 1.5, 4, 5  # it waits for so many robots to turn round and drive off
_ON_A_MOUTH = 1.2  # it loses little by leaving, and may be all that keeps the passage from clearing


def is_in_one(driver: Driver) -> bool:
    return driver.blocker is not None and driver.road_map.passages.is_two_way(driver.here, driver.blocker)


def patience_s(driver: Driver, *, ran_a_light: bool) -> float:
    passages, here, blocker = driver.road_map.passages, driver.here, driver.blocker
    assert blocker is not None
    turn_s = driver.road_map.equipment.turn_s
    round_s = 2 * turn_s + passages.pace.drive_s(1)
    is_coming_out = (passages.depths.get(here, -1), here) > (passages.depths.get(blocker, inf), blocker)
    is_a_door = passages.is_a_door(passages.block_at[here])
    if is_coming_out:
        return round_s * (_AFTER_A_RED if ran_a_light and is_a_door else _COMING_OUT + _IN_A_FILE * is_a_door)
    if blocker in driver.road_map.layout.station_at and blocker != driver.route[-1]:
        return _IN_A_FILE * round_s  # the other is soon served, or makes way
    if ran_a_light or not is_a_door:
        return _AT_ONCE_S + turn_s / 2  # the robot ahead may have stopped only to turn
    return (_ON_A_MOUTH if here in passages.mouths else _IN_A_FILE) * round_s


def way_back(driver: Driver) -> Cell | None:
    """The exit of the nearest mouth that it can reach without passing the other robot.

    A robot that is shut in a dead end has none. On a graph its cell may touch another track, and so hold up
    the very robot that is in its way. It then makes way, to the nearest cell behind it that doesn't.
    """
    road_map, here = driver.road_map, driver.here
    passages, behind = road_map.passages, [here]
    for cell in behind:
        if cell in passages.mouths:
            return passages.mouths[cell].exit
        behind += [
            one
            for one in road_map.floor.ways_out(cell)
            if one != driver.blocker and one not in behind and passages.is_two_way(cell, one)
        ]
    touching = road_map.ground.touching
    clear = next((cell for cell in behind if set(behind).issuperset(touching.get(cell, ()))), behind[-1])
    return None if clear == here else clear
