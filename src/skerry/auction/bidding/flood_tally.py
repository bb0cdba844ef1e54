"""Tells a flood at every door from a trailer at a few, before its parcels are listed.

A fleet agrees on a few hundred new parcels within a second, but not on thousands. If stations learned of a
flood from each other's listings, those would already have jammed the radio and the processors. So they keep a
*tally*, in spare bits of the heartbeat bitmap. A *run* is tasks that reach a station one upon another. For
each dozen of a run the station sets one of those bits, while it is still saving them.

The tally is a single record, so it crosses a calm site in about the time that saving takes. It fades like any
heartbeat, after 6 to 9 s. While it shows a flood, a station with a long run lists nothing until it has saved
that run and left the others a moment for theirs. Those stations then share a fixed rate of listing.
"""

from math import inf, log
from random import Random

from skerry.auction.consensus.claim_table import JUMPED
from skerry.auction.consensus.leases import BITS, HeartbeatBitmap
from skerry.auction.gossip import Publisher
from skerry.model.node_names import NodeId

_TALLY = range(JUMPED + 1, BITS)
_DOZEN = 12
_RUN_GAP_S = 0.5
_LISTEN_S = 0.08
"""After its first dozen, a station waits for this long to hear of its neighbours' runs."""
_FLOOD_SHARE = 0.8
"""It is a flood if the whole dozens would fill this much of the table."""
_OTHERS_SAVE_S, _LONGEST_HOLD_S = 1.0, 5.0
LISTINGS_A_SECOND = 80.0


class FloodTally:
    def __init__(
        self, me: NodeId, heartbeats: HeartbeatBitmap, publisher: Publisher, most_listed: int
    ) -> None:
        self._bits = Random(me).sample(_TALLY, len(_TALLY))
        """Always in the same order, so that no task counts twice."""
        self._heartbeats = heartbeats
        self._publisher = publisher
        self._flood_dozens = _FLOOD_SHARE * most_listed / _DOZEN
        self._last_s = self._told_s = self._began_s = -inf
        self._saved = self._saving = 0
        self._dozens = 0
        """Of the longest run since this station's bits were last clear."""

    def observe(self, saved: int, saving: int, logical_now_s: float) -> None:
        """Takes how many parcels have come since the last call, and how many tasks are being saved."""
        if self._dozens and not self._heartbeats.vouches_for(self._bits[0], halted=False):
            self._dozens = 0
        has_grown, self._saving = saved or saving > self._saving, saving
        if not has_grown:
            return
        if logical_now_s > self._last_s + _RUN_GAP_S:
            self._saved = 0
        self._last_s, self._saved = logical_now_s, self._saved + saved
        if dozens := (self._saved + saving) // _DOZEN:
            if not self._dozens:
                self._began_s = logical_now_s
            self._dozens, self._told_s = max(self._dozens, dozens), logical_now_s
            for bit in self._bits[:dozens]:
                self._publisher.heartbeat(bit, logical_now_s, halted=False)

    @property
    def listens_until_s(self) -> float:
        return self._began_s + _LISTEN_S

    def held_until_s(self, listed_s: float, turns: int) -> float:
        """Takes the time of the station's last listing, and for how many that counts."""
        if not self._dozens:
            return -inf
        clear = sum(not self._heartbeats.vouches_for(bit, halted=False) for bit in _TALLY)
        dozens = len(_TALLY) * log(len(_TALLY) / max(1, clear))  # this allows for bits that were set twice
        if dozens < self._flood_dozens:
            return -inf
        saved_s = min(self._told_s + _OTHERS_SAVE_S, self._began_s + _LONGEST_HOLD_S)
        return max(saved_s, listed_s + turns * dozens / self._dozens / LISTINGS_A_SECOND)
