# cython: infer_types=True, cpow=True
"""On a busy site, news crosses the group in *waves*, so that a node's wake-ups don't grow with the site.

Each flood wakes every node. So where there is nearly always news, records first travel to one induct station,
the *root* (see `inward`). Five times a second, at each *tick* of logical time, the root floods all that it
has been brought. That flood is a wave, and it is passed on and repaired like any other.

This module finds the root and the way to it. Every frame names the latest wave that its sender knows of, and
the sender's *depth*, which is its distance in hops from that wave's root. So each wave lays the ways anew, as
a sequence number does in DSDV (Perkins and Bhagwat, 1994). A node's *parents* are the neighbours of least
depth that it has heard since.

A station is the root while the site is busy and it hears of no wave from a station that is nearer the middle
of the floor. Nothing depends on there being exactly one. A node that knows of no recent wave floods its
records at once, as all nodes do on a calm site.
"""

from math import inf

from skerry.auction.gossip.config import GossipConfig
from skerry.auction.gossip.message_format import NO_DEPTH
from skerry.floors.floor import Floor
from skerry.model.flat import filled
from skerry.model.node_names import NOBODY, NodeId

_RECENT_S = 0.8
"""A wave shows the way for so long after its tick."""
_HEARD_RECENT_S = 0.55
"""And for at least so long after it has come, since it can take most of that time to cross a large floor."""
_ROUND_TRIPS_A_HOP = 0.5
_WAVE_WEIGHT = 2
_PARENTS, _STRICT_TURNS = 4, 3
_BUSY_GAIN = 0.05
"""The weight of one tick in the share of ticks that had news. It is too small for a burst to begin waves."""
_LARGE_FLEET = 2000
_CALM_SHARE = 0.75
"""A site stays busy until the share has fallen to this part of what made it so."""
_RANKS, _TICKS_SENT = 1 << 16, 1 << 8
"""A wave's number is its tick times `_RANKS`, plus its root's rank. A frame has only the tick's last byte."""


class Waves:
    def __init__(self, me: NodeId, floor: Floor, robots: int, config: GossipConfig) -> None:
        self.number = 0
        """Of the latest wave that this node knows of."""
        self.tick_s = inf
        """When this node, as the root, is to begin the next wave."""
        self._me, self._weighed = me, 0
        self._wave_s, self._is_large = config.wave_s, robots > _LARGE_FLEET
        self._busy_share = config.busy_robots / max(1, robots)
        self._depth, self._recent_until_s = NO_DEPTH, -inf
        self._parents, self._depths = filled(_PARENTS, NOBODY), filled(_PARENTS, NO_DEPTH)
        """The least deep first."""
        self._share, self._news_tick, self._is_busy = 0.0, 0, False
        self._outranked_until_s = -inf
        self.on_floor(floor)

    def on_floor(self, floor: Floor) -> None:
        self._rank = _rank_of(self._me, floor) if self._me in floor.induct_ids else -1

    def depth(self, logical_now_s: float) -> int:
        """NO_DEPTH unless the node knows of a recent wave."""
        return self._depth if self.are_on(logical_now_s) else NO_DEPTH

    def are_on(self, logical_now_s: float) -> bool:
        return logical_now_s < self._recent_until_s

    def there_and_back_s(self, round_trip_s: float) -> float:
        """By when a record that sets out for the root should have come back in a wave."""
        return self._wave_s + _ROUND_TRIPS_A_HOP * self._depth * round_trip_s

    def parent(self, turn: int) -> NodeId:
        """They take turns, the best first. In later turns, neighbours at the node's own depth count too."""
        count, below = 1, self._depth + (turn >= _STRICT_TURNS)
        while count < _PARENTS and self._depths[count] < below:
            count += 1
        return self._parents[turn % count]

    def on_frame(self, sender: NodeId, sent_number: int, depth: int, sent_s: float) -> None:
        if depth >= NO_DEPTH - 1:
            return
        latest = (self._tick_at(sent_s) + 2) * _RANKS - 1  # the time of sending is rounded down
        number = latest - (latest - sent_number) % (_RANKS * _TICKS_SENT)
        if number % _RANKS > self._rank >= 0:
            self._outranked_until_s = max(self._outranked_until_s, self._recent_until(number))
        if number > self.number:
            self._follow(number, depth + 1)
            self._recent_until_s = max(self._recent_until_s, sent_s + _HEARD_RECENT_S)
        if number == self.number and depth <= self._depth:
            self._depth = min(self._depth, depth + 1)
            self._note_parent(sender, depth)

    def weight_of(self, records: int) -> int:
        """How much a frame's new records add to a rush. The first batch of each wave counts for little."""
        if records <= _WAVE_WEIGHT or self._weighed == self.number:
            return records
        self._weighed = self.number
        return _WAVE_WEIGHT

    def on_news(self, in_rush: bool, logical_now_s: float) -> None:
        """The node has learnt or written a record. A storm of bids wakes every node with or without waves,
        and is over sooner without. But a large fleet is in a rush whenever it has no waves."""
        if in_rush and not self._is_large:
            return
        if self._rank >= 0 and (tick := self._tick_at(logical_now_s)) > self._news_tick:
            self._share, self._news_tick = self._share_at(tick) + _BUSY_GAIN, tick
            if self.tick_s == inf and self._may_be_root(logical_now_s):
                self.tick_s = (tick + 1) * self._wave_s

    def on_tick(self, logical_now_s: float) -> None:
        """Begins a wave, unless this node has ceased to be the root."""
        tick, self.tick_s = self._tick_at(logical_now_s), inf
        if self._may_be_root(logical_now_s):
            self._follow(tick * _RANKS + self._rank, 0)
            self.tick_s = (tick + 1) * self._wave_s

    def _may_be_root(self, logical_now_s: float) -> bool:
        least = self._busy_share * (_CALM_SHARE if self._is_busy else 1.0)
        self._is_busy = self._share_at(self._tick_at(logical_now_s)) >= least
        return self._is_busy and self._rank >= 0 and logical_now_s >= self._outranked_until_s

    def _share_at(self, tick: int) -> float:
        return self._share * float((1 - _BUSY_GAIN) ** max(0, tick - self._news_tick))

    def _tick_at(self, logical_now_s: float) -> int:
        return int(logical_now_s / self._wave_s + 1e-6)

    def _recent_until(self, number: int) -> float:
        return number // _RANKS * self._wave_s + _RECENT_S

    def _follow(self, number: int, depth: int) -> None:
        self.number, self._depth, self._recent_until_s = number, depth, self._recent_until(number)
        for place in range(_PARENTS):
            self._parents[place], self._depths[place] = NOBODY, NO_DEPTH

    def _note_parent(self, sender: NodeId, depth: int) -> None:
        """Among equals the one that was heard last comes first, since its link is the likeliest to work."""
        place = 0
        while place < _PARENTS - 1 and self._parents[place] != sender:
            place += 1
        if depth > self._depths[place]:
            return
        while place and self._depths[place - 1] >= depth:
            self._parents[place], self._depths[place] = self._parents[place - 1], self._depths[place - 1]
            place -= 1
        self._parents[place], self._depths[place] = sender, depth


def _rank_of(station: NodeId, floor: Floor) -> int:
    """The station that is nearest the middle of the floor has the highest."""
    points = floor.ground.points
    middle = (points.min(axis=1) + points.max(axis=1)) / 2
    offsets = {one: float(abs(points[:, floor.cell_of(one)] - middle).sum()) for one in floor.induct_ids}
    return sorted(offsets, key=offsets.__getitem__, reverse=True).index(station)
