"""What a plan says to a node about traffic, on a site whose vehicles have scanners."""

from dataclasses import dataclass

from skerry.floors.layout.crossings import Crossings
from skerry.model.node_names import NodeId

PLAN_BYTES = 8


@dataclass(frozen=True, slots=True)
class Terms:
    plan: bytes  # the start of its hash
    crossings: Crossings
    crawls: bool
    """The vehicle must keep to the speed against a lane, everywhere. `crossings` then gives no rights."""
    keepers: tuple[NodeId, ...]  # of the owners' rolls
    radios: tuple[NodeId, ...]  # the stations that have one
    robots: frozenset[NodeId]
    """All whose vehicles may be on the floor. A removed robot is one, until it is said to be switched off."""

