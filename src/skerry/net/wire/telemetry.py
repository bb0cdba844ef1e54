"""Which induct stations collect an eject station's status."""

from skerry.model.floor import Floor
from skerry.model.node_names import NodeId, number_of

EJECT_STATUS_EVERY_S = 10.0
"""An eject station sends its status this often, to each of its collectors in turn."""

_COLLECTORS = 4  # any one of them hears it every 40 s, which is within `SILENT_AFTER_S`


def collectors_of(eject: NodeId, floor: Floor) -> list[NodeId]:
    """Spread evenly over the induct stations, since neighbours are the likeliest to fail together."""
    inducts = floor.induct_ids
    count = min(_COLLECTORS, len(inducts))
    return [inducts[(number_of(eject) + n * len(inducts) // count) % len(inducts)] for n in range(count)]
