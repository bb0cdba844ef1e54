"""What an eject station can tell of the robots that wait for its berth.

Where there is a swap time, only the robot in the berth has the dock link, so the station can't see the queue.
It does know that there is no queue once nobody has used the berth for a while, since the first in it would
have.
"""

from math import inf

from skerry.model.equipment import PUSH_CLEAR_S
from skerry.model.ports import NodeContext

_GREETING_S = 2.0  # for a robot that has got the berth to be heard


class BerthQueue:
    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._heard_at = inf

    def heard(self, now: float) -> None:
        """A robot has spoken from the berth."""
        self._heard_at = now

    def may_hide_a_robot(self, now: float) -> bool:
        if self._heard_at == inf:  # the station has just started
            self._heard_at = now
        swap_s = self._context.equipment.swap_s
        # The longest silence with robots queued: one is unloaded, and crashes; the next crashes as it
        # arrives.
        longest_gap_s = self._context.handling_s + 2 * (PUSH_CLEAR_S + swap_s) + _GREETING_S
        return swap_s > 0 and now < self._heard_at + longest_gap_s
