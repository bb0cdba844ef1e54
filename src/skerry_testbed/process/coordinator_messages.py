"""What the coordinator and the world server of one machine tell each other."""

from msgspec import Struct

from skerry.model.node_names import NodeId
from skerry_testbed.world.physical_events import FaultChange
from skerry_testbed.world.scenario import FaultSpec


class Logged(Struct, tag=True):
    """Either way: a packed entry of the event log."""

    entry: bytes


class InjectFault(Struct, tag=True):
    fault: FaultSpec
    nodes: list[NodeId]


class EndFault(Struct, tag=True):
    serial: int


class FaultApplied(Struct, tag=True):
    """The answer to each `InjectFault` and `EndFault`, in order."""

    change: FaultChange | None


class Waiting(Struct, tag=True):
    what_for: str


class FleetStatus(Struct, tag=True):
    """Twice a second, once the nodes run. The first comes after all that this machine had missed."""

    running: int
    groups: int
    quiet: bool  # every fault with an end has ended, and no running robot has a parcel on its deck


ToWorldServer = Logged | InjectFault | EndFault
ToCoordinator = Logged | FaultApplied | Waiting | FleetStatus
