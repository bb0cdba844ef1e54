"""What the radio shows a solid robot of the others in a belt's bay, and which of them have stopped.

Each robot's intent has its *place*: 1 in a berth, 2 at the head of the line, and so on, or 0 on its way. A
robot is *silent* if it is not heard, and no relay brings the renewal of its lease either. One link alone
fades too often. A robot may have moved just before it stopped, and not have said so. So a silent one may be
one place further on, or anywhere in the line if it was about to arrive.
"""

from collections.abc import Callable

from skerry.auction.rebalancing.adverts import SLIP_S, Adverts
from skerry.auction.rebalancing.bid_leases import renewal_due_s
from skerry.model.node_names import NodeId

_ON_ITS_WAY, _IN_A_BERTH, _HEAD_OF_THE_LINE = range(3)


class BayPlaces:
    def __init__(self, me: NodeId, adverts: Adverts, induct: NodeId, hears: Callable[[NodeId], bool]) -> None:
        leases, now_s = adverts.leases, adverts.leases.advanced_s
        due_s = renewal_due_s(now_s)
        others = [
            one
            for one in adverts.arrivals(induct)
            if one.robot != me and (one.place or (one.bids and one.remaining_s(now_s) < SLIP_S))
        ]
        self._taken = [one.place for one in others if one.place]
        self._living: set[int] = set()
        self.silent: set[int] = set()
        """The places that silent robots have last said, but for the berths and those of living robots."""
        for one in others:
            is_living = hears(one.robot) or max(one.stamp_s, leases.renewed_s(one.robot)) >= due_s
            (self._living if is_living else self.silent).add(one.place)
        self._living.discard(_ON_ITS_WAY)
        self.silent -= {_IN_A_BERTH, *self._living}

    def silent_before(self, place: int) -> int:
        """The place of a silent robot next ahead of this place, or else 0. A robot that is on its way has the
        whole line before it."""
        if place != _ON_ITS_WAY:
            is_possible = place > _HEAD_OF_THE_LINE and place - 1 not in self._living
            return place - 1 if is_possible and self.silent & {place - 1, place, _ON_ITS_WAY} else 0
        if known := self.silent - {_ON_ITS_WAY}:
            return min(known)
        return _HEAD_OF_THE_LINE if self.silent and self._living <= {_IN_A_BERTH} else 0

    def has_room_before(self, place: int, berths: int) -> bool:
        """Whether a robot at this place in the line could move up."""
        return sum(one < place for one in self._taken) < berths + place - _HEAD_OF_THE_LINE
