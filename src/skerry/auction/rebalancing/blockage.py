"""A station notices that its belt is *blocked*: robots have come for its parcels, and none has been loaded.

Something may stand on its berths, or the belt may be jammed. Its parcels are then the oldest on the site, and
would draw ever more robots. So a blocked station lists only one parcel, and asks for only one robot. That
robot is the only way to learn that the belt is clear, and its loading ends the blockage.
Parcels with other requirements get one robot too, since all that could take the first may be off.
"""

from collections.abc import Sequence

from skerry.auction.rebalancing.advert_kinds import RENEWED_WITHIN_S, RobotIntent
from skerry.auction.rebalancing.intent import NEAR_DOCK_S
from skerry.model.capabilities import covers
from skerry.model.node_names import NOBODY
from skerry.model.ports import NodeContext

_BLOCKED_S = 40.0
"""Longer than a robot takes to finish its drive and to pass a dead one in the line."""
_LONGEST_GAP_S = 2.0
"""Between two observations. The rest of a longer gap was a pause, or a jump of the clock."""


class Blockage:
    def __init__(self, context: NodeContext) -> None:
        self.robot = NOBODY
        """The robot that was last seen to wait in vain."""
        self._context = context
        self._in_vain_s = self._observed_s = 0.0

    @property
    def is_blocked(self) -> bool:
        return self._in_vain_s >= max(_BLOCKED_S, 2 * self._context.handling_s)  # or one loading would do

    def observe(self, requires: Sequence[int], inbound: Sequence[RobotIntent], logical_now_s: float) -> None:
        """`requires` has a mask for each waiting parcel, in order. Time counts only while a robot is at the
        dock that could be loaded, so neither a shortage of robots nor an emergency stop is a blockage."""
        gap_s, self._observed_s = min(logical_now_s - self._observed_s, _LONGEST_GAP_S), logical_now_s
        context = self._context
        can_leave = set(requires[:1] if context.equipment.is_fifo else requires)
        for intent in inbound:
            is_running = not intent.halted and logical_now_s < intent.stamp_s + RENEWED_WITHIN_S
            is_here = is_running and intent.remaining_s(logical_now_s) < NEAR_DOCK_S
            if is_here and any(covers(context.capabilities.of(intent.robot), mask) for mask in can_leave):
                self._in_vain_s, self.robot = self._in_vain_s + max(0.0, gap_s), intent.robot
                return

    def end(self) -> None:
        """A parcel has been loaded, or none is left."""
        self._in_vain_s = 0.0
