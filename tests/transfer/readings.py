"""What a station makes of a driver's dated answers."""

from skerry.model.ports import Sight
from skerry.transfer.verdict import Reading, sight_of

_WAITS = {Sight.WAITING: True, Sight.ABSENT: False, Sight.GONE: False, Sight.PASSED: False}


def waits(hardware, task, *, is_withdrawn=False):
    """Whether the parcel counts as waiting now, or None if nothing tells."""
    reading = Reading(hardware.has_passed(task), hardware.is_waiting(task), hardware.age_s(task))
    return _WAITS.get(sight_of(reading, None, is_withdrawn=is_withdrawn))
