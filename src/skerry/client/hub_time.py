"""What time it is by the stations' clocks."""

from collections.abc import Sequence
from datetime import datetime, timedelta
from typing import NamedTuple

_AGREE_WITHIN = timedelta(seconds=30)


class HubTime(NamedTuple):
    now: datetime  # by the middle one of the clocks, or the later of the middle two
    is_disputed: bool  # half of them are far behind the others, so nobody can tell which are right

    @classmethod
    def of(cls, times: Sequence[datetime]) -> "HubTime | None":
        if not (clocks := sorted(times)):
            return None
        earlier, later = clocks[(len(clocks) - 1) // 2], clocks[len(clocks) // 2]
        return cls(later, later - earlier > _AGREE_WITHIN)
