# cython: infer_types=True, cpow=True
"""Which nodes this one hears, and what follows from that for how much this node has to say.

About twice a second a frame carries a *hello*: how many hops the sender is from an induct station, and one
byte of the name of each *relay* that it hears. From the hellos a node works out three things.

- Which of its links are *weak*. A link whose ends have two relays in common is safe from loss, because
  whatever one end says, the other also hears from those two. Any other link may be the only way between two
  parts of the fleet, so effort against loss is spent there and nowhere else.
- Whether it is needed as a relay. It is not if it shares several relays with each neighbour, and those that
  it hears are connected without it. Then it may go *quiet*, and pass nothing on. The relays that are left
  form a connected dominating set, as in Dai and Wu's rule, with several ways in to every node.
- Its share of the air: an equal part of what its most crowded neighbour can hear. A quiet node has a full
  share too, since it may be the one that meets another island.

A full air hides hellos. Were that taken for an empty air, everyone would send all the more. So a node also
counts the *strangers*: relays from which it has heard frames, but no hello.

From protocol level 2, the top three bits of a robot's hop count are its *mark*: 0 if it is prompt, and one
more for each doubling of its lateness. So a station knows that the robots are late, though it is prompt.
"""

from random import Random

from skerry.auction.gossip.config import GossipConfig
from skerry.model.flat import Dice, FlatTable, as_bytes, bits_in, filled
from skerry.model.node_names import Kind, NodeId

UNREACHABLE_HOPS = _UNREACHABLE_HOPS = 24  # compiled, the private names are C integers
FEW = _FEW = 4
"""A node with this many neighbours or fewer has the air to itself, and few chances to hear of anything."""

_REMEMBERED_S = 1.6
"""On the node's own clock, so that a jump of logical time makes it forget nobody."""
_VERY_LATE_S = 0.03
"""Late robots send fewer hellos. From this lateness on they are remembered for twice as long."""
_HIDDEN = 3
"""A stranger counts for this many relays: where its hellos are lost, others are not heard at all."""
_RESIGNING_CHANCE = 0.3
"""Of two relays that each make the other needless, only one should go quiet."""

_MARK_S, _MARK_SHIFT, _MOST_MARK, _HOPS_MASK = 0.004, 5, 7, 31
_MARK_COUNTS_S, _MARKS_KEPT_S = 0.8, 5.0
"""Robots that are very late are seldom heard. So only new marks count, and without any the mean is kept."""

_TAGS, _WORDS = 256, 5
"""A relay's byte in a hello is its *tag*. A set of tags is a bitmap of so many words."""
_NEVER = float("-inf")
# A neighbour's row. The bitmap of the relays that it hears begins in the last of these columns.
_HELLO_AT, _RELAYED_AT, _HOPS, _MARK, _IS_QUIET, _IS_STRONG, _RELAYS, _BITMAP = range(1, 9)


class Neighbours:
    def __init__(self, me: NodeId, config: GossipConfig, kbit_s: float, random: Random) -> None:
        self.count = 0
        self.quiet = False
        self.weak = FlatTable(1)
        """A neighbour whose link is neither weak nor strong is new."""
        self.hops = 0 if me >= Kind.INDUCT else UNREACHABLE_HOPS
        self.late_s = 0.0
        """How long a frame waits for the robots here, this node among them. A paused one adds little."""
        self._marked_at = _NEVER
        self._airtime_share = config.airtime_share
        self.set_rate(kbit_s)
        self.bytes_s = self._airtime_bytes_s / FEW
        self._is_station = me >= Kind.INDUCT
        self._shared_relays = config.shared_relays
        self._spare_relays, self._least_relays = config.spare_relays, config.least_relays
        self._dice = Dice(random)
        self._heard = FlatTable(_BITMAP + _WORDS)
        self._relays = filled(_WORDS, 0)
        self._reached = filled(_WORDS, 0)
        self._hello = filled(1 + _TAGS, 0)

    def set_rate(self, kbit_s: float) -> None:
        """The node's share follows at its next hello."""
        self._airtime_bytes_s = kbit_s * 125 * self._airtime_share

    def turns_s(self, frame_bytes: int) -> float:
        """The air time in which every neighbour, quiet or not, could send one such frame."""
        return self.count * frame_bytes / self._airtime_bytes_s

    def on_frame(self, sender: NodeId, frame: bytes, at: int, end: int, quiet: bool, now: float) -> None:
        """Its hello is `frame[at:end]`, if it has one."""
        if quiet and at == end:
            return
        heard = self._heard
        if not (row := heard.find(sender)):
            row = heard.add(sender)
            heard.floats[row + _HELLO_AT] = heard.floats[row + _RELAYED_AT] = _NEVER
        if not quiet:
            heard.floats[row + _RELAYED_AT] = now
        if at < end:
            heard.floats[row + _HELLO_AT] = now
            heard.ints[row + _HOPS], heard.ints[row + _IS_QUIET] = hops_in(frame[at]), quiet
            heard.ints[row + _MARK] = frame[at] >> _MARK_SHIFT
            heard.ints[row + _RELAYS] = end - at - 1
            for word in range(_WORDS):
                heard.ints[row + _BITMAP + word] = 0
            for place in range(at + 1, end):
                heard.ints[row + _BITMAP + _word_of(frame[place])] |= _bit_of(frame[place])

    def is_strong(self, neighbour: NodeId) -> bool:
        row = self._heard.find(neighbour)
        return row > 0 and self._heard.ints[row + _IS_STRONG] > 0

    def is_quiet(self, neighbour: NodeId) -> bool:
        row = self._heard.find(neighbour)
        return self._is_known(row) and self._heard.ints[row + _IS_QUIET] > 0

    def is_deaf(self, neighbour: NodeId) -> bool:
        """Whether it has said that it hears no relay at all."""
        row = self._heard.find(neighbour)
        return self._is_known(row) and not self._heard.ints[row + _RELAYS]

    def hello(self, most_bytes: int, now: float, own_late_s: float = 0.0, may_mark: bool = False) -> bytes:
        """Draws the conclusions anew, and returns what to tell the neighbours."""
        heard = self._heard
        strangers = self._forget(now - _REMEMBERED_S * min(1 + self.late_s / _VERY_LATE_S, 2.0))
        self.count = heard.count
        if strangers <= _FEW:  # they have only just come
            self.count, strangers = heard.count - strangers, 0
        for word in range(_WORDS):
            self._relays[word] = 0
        tags, hops, crowd, row = 0, _UNREACHABLE_HOPS, _FEW, 0
        while row := heard.after(row):
            if self._is_relay(row):
                hops, crowd = min(hops, heard.ints[row + _HOPS] + 1), max(crowd, heard.ints[row + _RELAYS])
                tag = _tag_of(heard.ints[row])
                if not self._relays[_word_of(tag)] & _bit_of(tag):
                    self._relays[_word_of(tag)] |= _bit_of(tag)
                    tags += 1
                    self._hello[tags] = tag
        least_shared = self._weigh_links()
        if self.quiet:
            needless = least_shared >= self._least_relays
        else:
            needless = least_shared >= self._spare_relays and not self._is_station
            needless = needless and self._dice.roll() < _RESIGNING_CHANCE
        self.quiet = needless and self._are_relays_connected()
        self.hops, mark = 0 if self._is_station else hops, 0 if self._is_station else _mark_of(own_late_s)
        self._hello[0] = self.hops | may_mark * mark << _MARK_SHIFT
        self._weigh_marks(mark, may_mark, now)
        self.bytes_s = self._airtime_bytes_s / max(crowd, tags + _HIDDEN * strangers)
        return as_bytes(self._hello[: max(0, min(1 + tags, most_bytes))])

    def _weigh_marks(self, own_mark: int, are_sent: bool, now: float) -> None:
        heard, marks, robots, row = self._heard, own_mark, 0 if self._is_station else 1, 0
        while are_sent and (row := heard.after(row)):
            if heard.floats[row + _HELLO_AT] > now - _MARK_COUNTS_S and heard.ints[row + _HOPS]:
                marks, robots = marks + heard.ints[row + _MARK], robots + 1
        if robots or now >= self._marked_at + _MARKS_KEPT_S:
            self.late_s, self._marked_at = _MARK_S * (2.0 ** (float(marks) / max(1, robots)) - 1), now

    def _is_known(self, row: int) -> bool:
        return row > 0 and self._heard.floats[row + _HELLO_AT] > _NEVER

    def _is_relay(self, row: int) -> bool:
        return self._is_known(row) and not self._heard.ints[row + _IS_QUIET]

    def _forget(self, since: float) -> int:
        """Returns how many of those that are left are strangers."""
        heard, strangers, row = self._heard, 0, 0
        while row := heard.after(row):
            if heard.floats[row + _HELLO_AT] > since:
                continue
            if heard.floats[row + _RELAYED_AT] > since:
                heard.floats[row + _HELLO_AT], heard.ints[row + _IS_STRONG] = _NEVER, False
                strangers += 1
            else:
                heard.remove(row)
        return strangers

    def _weigh_links(self) -> int:
        """Finds the weak ones, and returns the fewest relays that this node shares with any neighbour."""
        heard, least, row = self._heard, -1, 0
        self.weak.clear()
        while row := heard.after(row):
            if self._is_known(row):
                shared = 0
                for word in range(_WORDS):
                    shared += bits_in(heard.ints[row + _BITMAP + word] & self._relays[word])
                least = shared if least < 0 else min(least, shared)
                heard.ints[row + _IS_STRONG] = shared >= self._shared_relays
                if shared < self._shared_relays:
                    self.weak.add(heard.ints[row])
        return max(0, least)

    def _are_relays_connected(self) -> bool:
        """Whether all that this node hears can be reached from the first, through one another."""
        heard, has_grown, are_all_reached = self._heard, True, False
        for word in range(_WORDS):
            self._reached[word] = 0
        self._reached[_word_of(self._hello[1])] = _bit_of(self._hello[1])
        while has_grown and not are_all_reached:
            has_grown, are_all_reached, row = False, True, 0
            while row := heard.after(row):
                if not self._is_relay(row):
                    continue
                tag = _tag_of(heard.ints[row])
                if not self._reached[_word_of(tag)] & _bit_of(tag):
                    are_all_reached = False
                    continue
                for word in range(_WORDS):
                    if heard.ints[row + _BITMAP + word] & ~self._reached[word]:
                        self._reached[word] |= heard.ints[row + _BITMAP + word]
                        has_grown = True
        return are_all_reached


def hops_in(first_of_hello: int) -> int:
    return first_of_hello & _HOPS_MASK


def _mark_of(late_s: float) -> int:
    mark = 0
    while mark < _MOST_MARK and late_s >= _MARK_S * (1 << mark):
        mark += 1
    return mark


def _tag_of(node: NodeId) -> int:
    return (node ^ node >> 8) & 0xFF


def _word_of(tag: int) -> int:
    return tag // 52


def _bit_of(tag: int) -> int:
    one = 1  # compiled, this has 64 bits on any machine
    return one << tag % 52
