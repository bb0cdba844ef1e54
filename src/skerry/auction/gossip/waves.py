# cython: infer_types=True, cpow=True
"""On a busy site, news crosses the group in *waves*, so that a node's wake-ups don't grow with the site.

Each flood wakes every node. So where there is nearly always news, records first travel to one induct station,
the *root* (see `inward`). Five times a second, at each *tick* of logical time, the root floods all that it
has been brought. That flood is a wave, and it is passed on and repaired like any other.

This module finds the root and the way to it. Every frame names the latest wave that its sender knows of, and
the sender's *depth*, which is its distance in hops from that wave's root. So each wave lays the ways anew, as
a sequence number does in DSDV (Perkins and Bhagwat, 1994). A node's *parents* are the neighbours of least
depth that it has heard since.

A node follows the root of highest *rank*, which is the one nearest the middle of the floor, until no new wave
has come from it for a while. That time runs from when the node heard the last, so distance does not matter. A
station is the root while the site is busy and it follows no higher one. Nothing depends on there being
exactly one. A node that follows none floods its records at once, as all nodes do on a calm site.

Each wave costs every node a step. So while the robots are late, the root leaves out ticks.
"""

from math import inf

from skerry.auction.gossip.config import GossipConfig
from skerry.auction.gossip.message_format import NO_DEPTH
from skerry.floors.floor import Floor
from skerry.model.flat import filled
from skerry.model.node_names import NOBODY, NodeId

_RECENT_S = 0.8
"""A wave shows the way for so long after it has come, and for longer if waves are slow or seldom."""
_OLDEST_S = 5.0
"""No node turns to a root whose latest wave is older."""
_MOST_AGE_S, _AGE_GAIN = 1.5, 0.3
_INWARD_S, _INWARD_AGES = 0.35, 2.0
"""A record has this long to reach the root, and so many times what waves take to come from there."""
_LATE_FOR_A_TICK_S, _MOST_LEFT_OUT = 0.01, 2
"""The root leaves out one tick between waves for each such lateness of a hop."""
_WAVE_WEIGHT = 2
_PARENTS, _STRICT_TURNS = 4, 3
_BUSY_GAIN = 0.05
"""The weight of one tick in the share of ticks that had news. It is too small for a burst to begin waves."""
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
        self.recent_until_s = -inf
        self.longer_s, self._wave_s = 0.0, config.wave_s
        """How much the time between waves is longer than a tick."""
        self._me, self._weighed, self._given_up = me, 0, 0
        self._late_s = self._age_s = 0.0
        """The second is how long waves have lately taken to come here."""
        self._busy_share = config.busy_robots / max(1, robots)
        self._depth = NO_DEPTH
        self._parents, self._depths = filled(_PARENTS, NOBODY), filled(_PARENTS, NO_DEPTH)
        """The least deep first."""
        self._share, self._news_tick, self._is_busy = 0.0, 0, False
        self.on_floor(floor)

    def on_floor(self, floor: Floor) -> None:
        self._rank = _rank_of(self._me, floor) if self._me in floor.induct_ids else -1

    def depth(self, logical_now_s: float) -> int:
        """NO_DEPTH unless the node knows of a recent wave."""
        return self._depth if self.are_on(logical_now_s) else NO_DEPTH

    def are_on(self, logical_now_s: float) -> bool:
        return logical_now_s < self.recent_until_s

    def set_lateness(self, late_s: float) -> None:
        left_out = min(int(late_s / _LATE_FOR_A_TICK_S + 0.5), _MOST_LEFT_OUT)
        self._late_s, self.longer_s = late_s, left_out * self._wave_s

    def brought_s(self, logical_now_s: float) -> float:
        """The waves should by now have brought every record that was sent inward before this time."""
        if not self.are_on(logical_now_s):
            return inf
        return (
            self._tick_s_of(self.number)
            - _INWARD_S
            - _INWARD_AGES * max(self._age_s, self._depth * self._late_s)
        )

    def parent(self, turn: int) -> NodeId:
        """They take turns, the best first. In later turns, neighbours at the node's own depth count too."""
        count, below = 1, self._depth + (turn >= _STRICT_TURNS)
        while count < _PARENTS and self._depths[count] < below:
            count += 1
        return self._parents[turn % count]

    def on_frame(
        self, sender: NodeId, sent_number: int, depth: int, sent_s: float, logical_now_s: float
    ) -> None:
        if depth >= NO_DEPTH - 1:
            return
        latest = (self._tick_at(sent_s) + 2) * _RANKS - 1  # the time of sending is rounded down
        number = latest - (latest - sent_number) % (_RANKS * _TICKS_SENT)
        if number != self.number and self._is_better(number, logical_now_s):
            self._follow(number, depth + 1, logical_now_s)
        if number == self.number and depth <= self._depth:
            self._depth = min(self._depth, depth + 1)
            self._note_parent(sender, depth)

    def on_records(self, records: int, logical_now_s: float) -> int:
        """Says how much a frame's new records add to a rush. The first batch of each wave counts for little.
        Only that shows the wave's age, since a wave without news travels slowly, in beacons."""
        if self._weighed == self.number:
            return records
        self._weighed = self.number
        if self.are_on(logical_now_s):
            age_s = min(logical_now_s - self._tick_s_of(self.number), _MOST_AGE_S)
            self._age_s += (age_s - self._age_s) * _AGE_GAIN
        return min(records, _WAVE_WEIGHT)

    def on_news(self, logical_now_s: float) -> None:
        """The node has learnt or written a record. Late waves bring news seldom, but for several ticks."""
        if self._rank >= 0 and (tick := self._tick_at(logical_now_s)) > self._news_tick:
            ticks = min(float(tick - self._news_tick), 1 + self.longer_s / self._wave_s)
            self._share, self._news_tick = self._share_at(tick) + _BUSY_GAIN * ticks, tick
            if self.tick_s == inf and self._may_be_root(logical_now_s):
                self.tick_s = (tick + 1) * self._wave_s

    def on_tick(self, logical_now_s: float) -> None:
        """Begins a wave, unless this node has ceased to be the root."""
        tick, self.tick_s = self._tick_at(logical_now_s), inf
        if self._may_be_root(logical_now_s):
            self._follow(tick * _RANKS + self._rank, 0, logical_now_s)
            self.tick_s = (tick + 1) * self._wave_s + self.longer_s

    def _is_better(self, number: int, logical_now_s: float) -> bool:
        """Neighbours give a silent root up at different times, and must not hand its last wave back."""
        rank, followed = number % _RANKS, self.number % _RANKS
        if rank == followed:
            return number > self.number
        if rank < followed and self.are_on(logical_now_s):
            return False
        is_given_up = rank == self._given_up % _RANKS and number <= self._given_up
        return not is_given_up and self._tick_s_of(number) > logical_now_s - _OLDEST_S

    def _may_be_root(self, logical_now_s: float) -> bool:
        least = self._busy_share * (_CALM_SHARE if self._is_busy else 1.0)
        self._is_busy = self._share_at(self._tick_at(logical_now_s)) >= least
        is_outranked = self.are_on(logical_now_s) and self.number % _RANKS > self._rank
        return self._is_busy and self._rank >= 0 and not is_outranked

    def _share_at(self, tick: int) -> float:
        return self._share * float((1 - _BUSY_GAIN) ** max(0, tick - self._news_tick))

    def _tick_at(self, logical_now_s: float) -> int:
        return int(logical_now_s / self._wave_s + 1e-6)

    def _tick_s_of(self, number: int) -> float:
        return number // _RANKS * self._wave_s

    def _follow(self, number: int, depth: int, logical_now_s: float) -> None:
        if number % _RANKS < self.number % _RANKS:
            self._given_up = self.number
        self.number, self._depth = number, depth
        self.recent_until_s = logical_now_s + _RECENT_S + 2 * (self.longer_s + self._age_s)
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
