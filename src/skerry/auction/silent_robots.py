"""What the radio shows of a belt's line: which robots have fallen silent in it, and whether they hold it up.

Each solid robot in a bay says its *place*: 1 in a berth, 2 at the head of the line, and so on. One that has
stopped is no longer heard, and its last intent tells where it stands.
"""

from collections.abc import Collection

_HEAD_OF_THE_LINE = 2


def silent_place_before(place: int, heard: Collection[int], unheard: Collection[int]) -> int | None:
    """The place of the silent robot that is next ahead of one in the line, or first in the line for one that
    is still on its way and has place 0. `heard` and `unheard` are the places of the other robots."""
    silent = {one for one in unheard if one >= _HEAD_OF_THE_LINE and one not in heard}
    if not place:
        return min(silent, default=None)
    if place <= _HEAD_OF_THE_LINE or place - 1 in heard:
        return None
    # The robot ahead may have moved up just before it stopped, and not have said so.
    return place - 1 if silent & {place - 1, place} else None


def has_room_before(place: int, heard: Collection[int], berths: int) -> bool:
    """Whether a robot at this place in the line could move up. One that doesn't is waiting for nothing."""
    return sum(0 < one < place for one in heard) < berths + place - _HEAD_OF_THE_LINE
