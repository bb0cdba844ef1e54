"""What the conductor and the keeper of one machine tell each other."""

from msgspec import Struct

from skerry.hub.names import NodeId
from skerry.world.facts import Hit
from skerry.world.scenario import FaultSpec


class Told(Struct, tag=True):
    """Either way: a packed entry of the annals."""

    entry: bytes


class Strike(Struct, tag=True):
    fault: FaultSpec
    nodes: list[NodeId]


class Mend(Struct, tag=True):
    serial: int


class Struck(Struct, tag=True):
    """The answer to each `Strike` and `Mend`, in order."""

    hit: Hit | None


class Waiting(Struct, tag=True):
    what_for: str


class Tidings(Struct, tag=True):
    """Twice a second, once the nodes run. The first comes after all that this machine had missed."""

    running: int
    groups: int
    quiet: bool  # every fault with an end has ended, and no running robot has a parcel on its deck


ToKeeper = Told | Strike | Mend
ToConductor = Told | Struck | Waiting | Tidings
