"""The world server's messages: the calls of the nodes' drivers, and what it and the coordinator exchange."""

from msgspec import Struct

from skerry.model.node_names import NodeId
from skerry_testbed.world.hardware import Pursue, StationCall
from skerry_testbed.world.physical_events import FaultChange
from skerry_testbed.world.scenario import FaultSpec


class _Call(Struct, frozen=True, array_like=True, tag=True):
    pass


class Connect(_Call, frozen=True):
    """First on each connection. On the one that listens, the answer tells the node to start."""

    node: NodeId
    listens: bool


class DockSend(_Call, frozen=True):
    """Over the dock link."""

    to: NodeId
    message: bytes


class NameTask(_Call, frozen=True):
    """Which task a task key stands for. Views on other machines need it, so it must outlive this one."""

    task_key: int
    task: str
    t: float


Call = Connect | DockSend | NameTask | Pursue | StationCall


# Between the coordinator and the world server of one machine.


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
