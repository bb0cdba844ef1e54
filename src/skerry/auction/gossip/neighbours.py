"""Who is in earshot, and what follows from that for how much this node has to say.

About twice a second a frame carries a *hello*: roughly where the sender stands, how many hops it is from an
induct station, and one byte of the name of each neighbour that it hears and that relays. From the hellos a
node works out three things.

- Which of its links are *weak*. A link whose ends have two relays in common is safe from loss, because
  whatever one end says, the other also hears from those two. Any other link may be the only way between two
  parts of the fleet, so effort against loss is spent there and nowhere else.
- Whether it may keep *quiet*. Robots that wait at a station all reach the same nodes, so only a few on each
  spot relay. A node with a weak link always does.
- Its share of the air: an equal part of what its most crowded neighbour can hear.
"""

from typing import NamedTuple

from skerry.auction.config import GossipConfig
from skerry.hub.floor import Cell, Floor
from skerry.hub.names import Kind, NodeId

UNREACHABLE_HOPS = 24
FEW = 4
"""A node with this many neighbours or fewer has the air to itself, and few chances to hear of anything."""

_HEAD_BYTES = 3  # the spot, then the hops
_REMEMBERED_S = 1.6
_QUIET_SHARE = 6
_SPOT_M = 3.0


class _Neighbour(NamedTuple):
    heard_s: float
    hello: bytes
    quiet: bool


class Neighbours:
    def __init__(self, me: NodeId, config: GossipConfig, kbit_s: float) -> None:
        self.count = 0
        self.quiet = False
        self.weak: set[NodeId] = set()
        self.strong: set[NodeId] = set()
        """A neighbour that is in neither set is new."""
        self.hops = 0 if me >= Kind.INDUCT else UNREACHABLE_HOPS
        self._airtime_bytes_s = kbit_s * 125 * config.airtime_share
        self.bytes_s = self._airtime_bytes_s / FEW
        self._me = me
        self._config = config
        self._spot = bytes(2)
        self._known: dict[NodeId, _Neighbour] = {}

    def move_to(self, floor: Floor, cell: Cell) -> None:
        self._spot = bytes([int(part * floor.cell_m / _SPOT_M) & 0xFF for part in floor.xy(cell)])

    def on_hello(self, sender: NodeId, hello: bytes, quiet: bool, logical_now_s: float) -> None:
        if len(hello) >= _HEAD_BYTES:
            self._known[sender] = tuple.__new__(_Neighbour, (logical_now_s, hello, quiet))

    def hops_of(self, neighbour: NodeId) -> int:
        known = self._known.get(neighbour)
        return known.hello[2] if known else UNREACHABLE_HOPS

    def is_deaf(self, neighbour: NodeId) -> bool:
        """Whether it has said that it hears no relay at all."""
        known = self._known.get(neighbour)
        return known is not None and len(known.hello) == _HEAD_BYTES

    def hello(self, most_bytes: int, logical_now_s: float) -> bytes:
        """Draws the conclusions anew, and returns what to tell the neighbours."""
        since_s, me, spot = logical_now_s - _REMEMBERED_S, self._me, self._spot
        self._known = known = {node: other for node, other in self._known.items() if other[0] > since_s}
        relays = bytes([(node ^ node >> 8) & 0xFF for node, other in known.items() if not other[2]])
        weak, hops, longest, ahead = set(), UNREACHABLE_HOPS, len(relays) + _HEAD_BYTES, 0
        for node, (_, hello, quiet) in known.items():
            theirs = hello[_HEAD_BYTES:]
            if len(theirs) - len(theirs.translate(None, relays)) < self._config.shared_relays:
                weak.add(node)
            if len(hello) > longest:
                longest = len(hello)
            if not quiet and hello[2] < hops:
                hops = hello[2]
            if node > me and hello[:2] == spot:  # stations have the highest ids, and never leave
                ahead += 1
        self.count, self.weak, self.strong = len(known), weak, known.keys() - weak
        self.quiet = ahead >= self._config.relays_per_spot and not weak
        self.hops = self.hops and min(hops + 1, UNREACHABLE_HOPS)
        self.bytes_s = self._airtime_bytes_s / max(FEW, longest - _HEAD_BYTES)
        if self.quiet:  # nobody has counted it in
            self.bytes_s /= _QUIET_SHARE
        return (spot + bytes([self.hops]) + relays)[:most_bytes]
