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
"""

from collections.abc import Collection
from random import Random
from typing import NamedTuple

from skerry.auction.gossip.config import GossipConfig
from skerry.model.node_names import Kind, NodeId

UNREACHABLE_HOPS = 24
FEW = 4
"""A node with this many neighbours or fewer has the air to itself, and few chances to hear of anything."""

_REMEMBERED_S = 1.6
"""On the node's own clock, so that a jump of logical time makes it forget nobody."""
_HIDDEN = 3
"""A stranger counts for this many relays: where its hellos are lost, others are not heard at all."""
_RESIGNING_CHANCE = 0.3
"""Of two relays that each make the other needless, only one should go quiet."""


class _Neighbour(NamedTuple):
    heard_s: float
    hops: int
    relays: bytes
    quiet: bool


class Neighbours:
    def __init__(self, me: NodeId, config: GossipConfig, kbit_s: float, random: Random) -> None:
        self.count = 0
        self.quiet = False
        self.weak: set[NodeId] = set()
        self.strong: set[NodeId] = set()
        """A neighbour that is in neither set is new."""
        self.hops = 0 if me >= Kind.INDUCT else UNREACHABLE_HOPS
        self._airtime_bytes_s = kbit_s * 125 * config.airtime_share
        self.bytes_s = self._airtime_bytes_s / FEW
        self._is_station = me >= Kind.INDUCT
        self._config = config
        self._random = random
        self._known: dict[NodeId, _Neighbour] = {}
        self._relays_heard: dict[NodeId, float] = {}
        """When a frame of any kind was last heard from each relay."""

    def set_rate(self, kbit_s: float) -> None:
        """The node's share follows at its next hello."""
        self._airtime_bytes_s = kbit_s * 125 * self._config.airtime_share

    def turns_s(self, frame_bytes: int) -> float:
        """The air time in which every neighbour, quiet or not, could send one such frame."""
        return self.count * frame_bytes / self._airtime_bytes_s

    def on_relay_heard(self, sender: NodeId, now: float) -> None:
        self._relays_heard[sender] = now

    def on_hello(self, sender: NodeId, hello: bytes, quiet: bool, now: float) -> None:
        self._known[sender] = tuple.__new__(_Neighbour, (now, hello[0], hello[1:], quiet))

    def known(self) -> Collection[NodeId]:
        return self._known.keys()

    def is_quiet(self, neighbour: NodeId) -> bool:
        known = self._known.get(neighbour)
        return known is not None and known.quiet

    def is_deaf(self, neighbour: NodeId) -> bool:
        """Whether it has said that it hears no relay at all."""
        known = self._known.get(neighbour)
        return known is not None and not known.relays

    def hello(self, most_bytes: int, now: float) -> bytes:
        """Draws the conclusions anew, and returns what to tell the neighbours."""
        since_s, config = now - _REMEMBERED_S, self._config
        self._known = known = {node: other for node, other in self._known.items() if other[0] > since_s}
        relays = {(node ^ node >> 8) & 0xFF: other for node, other in known.items() if not other[3]}
        tags = bytes(relays)
        shared = {node: len(other[2]) - len(other[2].translate(None, tags)) for node, other in known.items()}
        self._relays_heard = {node: at for node, at in self._relays_heard.items() if at > since_s}
        strangers = len(self._relays_heard.keys() - known.keys())
        if strangers <= FEW:  # they have only just come
            strangers = 0
        self.count = len(known) + strangers
        self.weak = {node for node, count in shared.items() if count < config.shared_relays}
        self.strong = known.keys() - self.weak
        if self.quiet:
            needless = min(shared.values(), default=0) >= config.least_relays
        else:
            needless = min(shared.values(), default=0) >= config.spare_relays and not self._is_station
            needless = needless and self._random.random() < _RESIGNING_CHANCE
        self.quiet = needless and _are_connected(relays)
        if not self._is_station:
            self.hops = min([UNREACHABLE_HOPS] + [other[1] + 1 for other in relays.values()])
        crowd = max([FEW, len(tags) + _HIDDEN * strangers] + [len(other[2]) for other in relays.values()])
        self.bytes_s = self._airtime_bytes_s / crowd
        return (bytes([self.hops]) + tags)[:most_bytes]


def _are_connected(relays: dict[int, _Neighbour]) -> bool:
    unreached = bytes(relays)
    frontier, unreached = bytearray(unreached[:1]), unreached[1:]
    while frontier and unreached:
        rest = unreached.translate(None, relays[frontier.pop()].relays)
        frontier += unreached.translate(None, rest)
        unreached = rest
    return not unreached
