# cython: infer_types=True
"""Anti-entropy: finds the neighbours whose records differ from this node's, and brings the two into line.

Every frame carries its sender's digest. A digest that this node held at about the time of sending means only
that a change was on its way. Any other is a *difference*. If it is still there a moment later, this node
sends that one neighbour a summary. The neighbour replies with its records in the buckets that differ, and
with its own summary, which this node answers in turn. What either of them learns, it floods like any change.

Only one neighbour is asked at a time, because when all answered, the answers took more air than the news.
A summary or its reply is lost every other time on a bad link, so it is sent again after a round trip. A deaf
neighbour never replies, nor does one that has driven out of range. So those go first that were heard last,
and have been asked in vain the least.

A node that hears few senders has no other way to get what it lacks, and on shared air it is seldom heard. So
it asks at once, and again without waiting for a whole round trip. But if many neighbours differ and then none
is heard at all, the air is jammed, and questions would keep it so. The node then waits until it hears of a
difference again.

Between two waves a group's records don't change. A neighbour that has missed a wave therefore shows a digest
that this node has lately had, and needs no summary. The node *pushes* what has changed since, and
leaves it to that neighbour to ask if the push is lost.
"""

from math import inf
from random import Random

from skerry.auction.consensus.records import SALTS, RecordStore
from skerry.auction.gossip.config import GossipConfig
from skerry.auction.gossip.message_format import BUSY, QUIET, REPLY
from skerry.auction.gossip.naps import Naps
from skerry.auction.gossip.neighbours import FEW, Neighbours
from skerry.model.flat import Dice, FlatTable, filled
from skerry.model.node_names import NOBODY, NodeId

_DIGESTS_REMEMBERED = 128
_FEW_SENDERS = 3
"""A node that has lately heard no more neighbours than this asks about a difference at once."""
_LATELY_S = 0.1
_JAMMED_AFTER_S = 0.3
_AT_ONCE_S = 0.02
_AGAIN_S = 0.025
_HASTY_SHARE = 0.25
"""On a jammed air a whole crowd hears few senders. All its questions get only this much of the air."""
_QUESTION_OVERHEAD_BYTES = 100
_TRIES_IN_A_ROW = 12
_UNHEARD_S = 0.05
"""A neighbour's silence for this long counts like a question to it that got no answer."""
_FORGOTTEN_AFTER_S = 1.0
_LATE_HOPS_A_QUESTION, _SAVED_UP_S = 15.0, 3.0
"""A question uses up so many times the lateness of a hop, of which this much can be saved up for a burst."""
_LATE_HOPS_LATELY = 10.0
"""What counts as lately grows by so many times the lateness of a hop."""
_CHANGES_KEPT = 4
_PUSH_AFTER_S = 0.01
"""A change that is younger than this may still be on its way."""
_PUSHERS = 6
"""About so many nodes of a crowd push the same records."""

# A difference's row. The neighbour had that digest at `_SENT_S`.
_DIGEST, _SENT_S, _ASK_S, _TRIES = range(1, 5)


class AntiEntropy:
    def __init__(
        self, store: RecordStore, neighbours: Neighbours, naps: Naps, config: GossipConfig, random: Random
    ) -> None:
        self.differences = FlatTable(_TRIES + 1)
        self.ask_s = inf
        self._store = store
        self._neighbours = neighbours
        self._naps = naps
        self._patience, self._summary_share = config.strong_link_patience, config.summary_share
        self._dice = Dice(random)
        self._senders, self._heard_s = filled(_FEW_SENDERS + 1, NOBODY), filled(_FEW_SENDERS + 1, -inf)
        """The last few senders, the latest first. There is one more than counts as few."""
        self._digests, self._held_until_s = filled(_DIGESTS_REMEMBERED, 0), filled(_DIGESTS_REMEMBERED, 0.0)
        """A ring of this node's recent digests, and when each was superseded."""
        self._latest = 0
        self._changed_keys: list[list[bytes]] = [[]] * _CHANGES_KEPT
        self._pushed_s, self._behind = 0.0, -1
        """The second is the last neighbour that had missed a change, with its digest."""
        self._rested_s = self._paid_s = 0.0

    def on_change(self, former_digest: int, keys: list[bytes], logical_now_s: float) -> None:
        self._latest = (self._latest + 1) % _DIGESTS_REMEMBERED
        self._digests[self._latest], self._held_until_s[self._latest] = former_digest, logical_now_s
        self._changed_keys[self._latest % _CHANGES_KEPT] = keys

    def missed_by(self, sender: NodeId, digest: int, sent_s: float) -> list[bytes]:
        """The keys to push to a neighbour, if its digest shows that it has missed only the last changes."""
        keys: list[bytes] = []
        for age in range(_CHANGES_KEPT if sent_s >= self._pushed_s + _PUSH_AFTER_S else 0):
            place = (self._latest - age) & (_DIGESTS_REMEMBERED - 1)
            if self._digests[place] == digest and self._held_until_s[place] < sent_s - _PUSH_AFTER_S:
                self._pushed_s, neighbours = sent_s, self._neighbours
                is_again, self._behind = self._behind == sender << 32 | digest, sender << 32 | digest
                if (
                    is_again
                    or neighbours.weak.find(sender)
                    or self._dice.roll() * neighbours.count < _PUSHERS
                ):
                    for later in range(age + 1):
                        keys += self._changed_keys[(place + later) % _CHANGES_KEPT]
                break
        return keys

    def compare(
        self, sender: NodeId, digest: int, flags: int, sent_s: float, *, to_me: bool, in_waves: bool = False
    ) -> None:
        self._note_sender(sender, sent_s)
        differences = self.differences
        if self._was_held(digest, sent_s) or (in_waves and self._is_behind(digest)):
            differences.discard(sender)
            return
        row = differences.find(sender)
        if self.hears_few(sent_s):
            ask_s = min(sent_s + _AT_ONCE_S, differences.floats[row + _ASK_S] if row else inf)
        elif (
            flags & QUIET and not to_me and self._naps.in_rush(sent_s) and self._neighbours.is_strong(sender)
        ):
            return  # it will have caught up before it next speaks, or else it will ask a relay
        elif not row or flags & BUSY or (to_me and flags & REPLY):
            # Over a strong link, what is missing is very likely still to come by another way.
            naps, is_strong = self._naps, self._neighbours.is_strong(sender)
            wait_s = naps.round_trip_s * self._patience if is_strong else naps.measured_s
            ask_s = sent_s + wait_s * (1 + self._dice.roll() / 2)
        else:
            return
        row = differences.add(sender)
        differences.ints[row + _DIGEST], differences.ints[row + _TRIES] = digest, 0
        differences.floats[row + _SENT_S], differences.floats[row + _ASK_S] = sent_s, ask_s
        self.ask_s = min(self.ask_s, max(ask_s, self._rested_s))

    def question(self, room_bytes: int, logical_now_s: float) -> tuple[NodeId, bytes]:
        """Whom to send a summary now, which may be NOBODY, and the summary."""
        if logical_now_s < self.ask_s:
            return NOBODY, b""
        differences, peer, summary = self.differences, NOBODY, b""
        if differences.count > _FEW_SENDERS and logical_now_s > self._last_heard_s() + _JAMMED_AFTER_S:
            differences.clear()
        if chosen := self._choose(logical_now_s):
            peer, summary = differences.ints[chosen], self.summary(room_bytes)
            self._pace(chosen, len(summary), logical_now_s)
            # A question that is unlikely to be answered must keep nobody waiting.
            if not (self._neighbours.is_deaf(peer) or self.hears_few(logical_now_s)):
                self._put_off_strong_links(peer, logical_now_s)
        ask_s, row = inf, 0
        while row := differences.after(row):
            ask_s = min(ask_s, differences.floats[row + _ASK_S])
        self.ask_s = max(self._rested_s, ask_s)
        return peer, summary

    def summary(self, room_bytes: int) -> bytes:
        return self._store.summary(int(self._dice.roll() * SALTS), room_bytes)

    def _choose(self, logical_now_s: float) -> int:
        """Forgets the differences that are gone or hopeless, and returns the row of one that is due."""
        differences, neighbours = self.differences, self._neighbours
        chosen, least_doubt, row = 0, inf, 0
        while row := differences.after(row):
            node, tries = differences.ints[row], differences.ints[row + _TRIES]
            is_due = differences.floats[row + _ASK_S] <= logical_now_s
            is_gone = self._was_held(differences.ints[row + _DIGEST], differences.floats[row + _SENT_S])
            if is_gone or (is_due and tries >= _TRIES_IN_A_ROW):
                differences.remove(row)
            elif is_due:
                doubt = float(tries + _TRIES_IN_A_ROW * neighbours.is_deaf(node) + neighbours.is_quiet(node))
                doubt += self._dice.roll() + (logical_now_s - differences.floats[row + _SENT_S]) / _UNHEARD_S
                if doubt < least_doubt:
                    chosen, least_doubt = row, doubt
        return chosen

    def _put_off_strong_links(self, peer: NodeId, logical_now_s: float) -> None:
        """The answer will do for all that are on strong links, since they hear each other."""
        differences, round_trip_s, row = self.differences, self._naps.round_trip_s, 0
        later_s = logical_now_s + self._patience * round_trip_s
        has_just_changed = self._held_until_s[self._latest] > logical_now_s - round_trip_s
        while row := differences.after(row):
            node = differences.ints[row]
            if self._neighbours.is_strong(node) and (node != peer or has_just_changed):
                differences.floats[row + _ASK_S] = max(differences.floats[row + _ASK_S], later_s)

    def _note_sender(self, sender: NodeId, sent_s: float) -> None:
        place = 0
        while place < _FEW_SENDERS and self._senders[place] != sender:
            place += 1
        while place:
            self._senders[place], self._heard_s[place] = self._senders[place - 1], self._heard_s[place - 1]
            place -= 1
        self._senders[0], self._heard_s[0] = sender, sent_s

    def hears_few(self, logical_now_s: float) -> bool:
        return self.has_heard_few_since(logical_now_s - _LATELY_S - _LATE_HOPS_LATELY * self._naps.late_s)

    def has_heard_few_since(self, since_s: float) -> bool:
        earliest_s = inf
        for place in range(_FEW_SENDERS + 1):
            earliest_s = min(earliest_s, self._heard_s[place])
        return earliest_s <= since_s

    def _last_heard_s(self) -> float:
        latest_s = -inf
        for place in range(_FEW_SENDERS + 1):
            latest_s = max(latest_s, self._heard_s[place])
        return latest_s

    def _is_behind(self, digest: int) -> bool:
        for age in range(_CHANGES_KEPT):
            if self._digests[(self._latest - age) & (_DIGESTS_REMEMBERED - 1)] == digest:
                return True
        return False

    def _was_held(self, digest: int, sent_s: float) -> bool:
        if digest == self._store.digest:
            return True
        since_s = sent_s - self._naps.measured_s
        for age in range(_DIGESTS_REMEMBERED):
            place = (self._latest - age) & (_DIGESTS_REMEMBERED - 1)
            if self._held_until_s[place] <= since_s:
                break
            if self._digests[place] == digest:
                return True
        return False

    def _pace(self, row: int, summary_bytes: int, logical_now_s: float) -> None:
        """Many nodes may be waiting behind a weak link, so only lasting lateness slows its repair."""
        differences, is_strong = self.differences, self._neighbours.is_strong(self.differences.ints[row])
        round_trip_s = self._naps.round_trip_s if is_strong else self._naps.measured_s
        differences.ints[row + _TRIES] += 1
        may_try_again = differences.ints[row + _TRIES] < _TRIES_IN_A_ROW
        retry_s = 1.5 * round_trip_s if may_try_again else _FORGOTTEN_AFTER_S / 4
        differences.floats[row + _ASK_S] = logical_now_s + retry_s
        # A large table is always changing somewhere, and asking about it must not crowd out the changes.
        share = 1.0 if self._neighbours.count <= FEW else self._summary_share
        self._rested_s = logical_now_s + max(round_trip_s, summary_bytes / (share * self._neighbours.bytes_s))
        if may_try_again and self.hears_few(logical_now_s):
            turns_s = self._neighbours.turns_s(summary_bytes + _QUESTION_OVERHEAD_BYTES)
            again_s = max(_AGAIN_S, turns_s / _HASTY_SHARE)
            # At a fixed interval, two nodes that ask the same neighbour would collide every time.
            self._rested_s = logical_now_s + again_s * (0.75 + self._dice.roll() / 2)
            differences.floats[row + _ASK_S] = self._rested_s
        self._paid_s = max(self._paid_s, logical_now_s - _SAVED_UP_S)
        self._paid_s += _LATE_HOPS_A_QUESTION * self._naps.late_s
        self._rested_s = max(self._rested_s, self._paid_s)
