"""What an eject station can tell of the line behind its berth."""

from math import inf

from skerry.model.equipment import PUSH_CLEAR_S
from skerry.model.ports import (
    NodeContext,
)

_GREETING_S = 2.0  # for a robot that has got the berth to be heard
_REJOIN_S = 15.0
"""For a solid robot that has found a chute's line full to come back to it."""


class BerthQueue:
    """Tells whether a robot may be waiting behind the berth, where it has no dock link.

    That needs a swap time. The queue is known to be empty once nobody has used the berth for a while.
    """

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._heard_at = inf

    def heard(self, now: float) -> None:
        """A robot has spoken from the berth."""
        self._heard_at = now

    def may_hide_a_robot(self, now: float) -> bool:
        if self._heard_at == inf:  # the station has just started
            self._heard_at = now
        equipment = self._context.equipment
        swap_s = _REJOIN_S if equipment.is_solid else equipment.swap_s
        # The longest silence with robots queued: one is unloaded, and crashes; the next crashes as it
        # arrives.
        longest_gap_s = self._context.handling_s + 2 * (PUSH_CLEAR_S + swap_s) + _GREETING_S
        return swap_s > 0 and now < self._heard_at + longest_gap_s
