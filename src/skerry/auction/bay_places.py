"""What the radio shows a solid robot of the others in a belt's bay, and which of them have stopped.

Each robot's intent has its *place*: 1 in a berth, 2 at the head of the line, and so on. A robot is *silent*
if it is not heard, and no relay brings the renewal of its lease either. One link alone fades too often.
"""

from collections.abc import Callable

from skerry.auction.rebalancing.adverts import Adverts
from skerry.auction.rebalancing.bid_leases import renewal_due_s
from skerry.model.node_names import NodeId

_HEAD_OF_THE_LINE = 2


class BayPlaces:
    def __init__(self, me: NodeId, adverts: Adverts, induct: NodeId, hears: Callable[[NodeId], bool]) -> None:
        leases, due_s = adverts.leases, renewal_due_s(adverts.leases.advanced_s)
        others = [one for one in adverts.inbound(induct).values() if one.place and one.robot != me]
        self._taken = [one.place for one in others]
        self._living = {
            one.place
            for one in others
            if hears(one.robot) or max(one.stamp_s, leases.renewed_s(one.robot)) >= due_s
        }
        self.silent = {place for place in self._taken if place >= _HEAD_OF_THE_LINE} - self._living
        """The places in the line that only silent robots have."""

    def silent_before(self, place: int) -> int:
        """The place of a silent robot next ahead of this place, or else 0. A robot that is on its way has
        place 0, and the whole line before it."""
        if not place:
            return min(self.silent, default=0)
        if place <= _HEAD_OF_THE_LINE or place - 1 in self._living:
            return 0
        # The robot ahead may have moved up just before it stopped, and not have said so.
        return place - 1 if self.silent & {place - 1, place} else 0

    def has_room_before(self, place: int, berths: int) -> bool:
        """Whether a robot at this place in the line could move up."""
        return sum(one < place for one in self._taken) < berths + place - _HEAD_OF_THE_LINE
