"""What a node's drivers ask of the world server."""

from msgspec import Struct

from skerry.model.floor import Cell
from skerry.model.node_names import NodeId
from skerry.model.ports import Label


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


class Drive(_Call, frozen=True):
    goal: Cell


class Reject(_Call, frozen=True):
    task: str


class AdmitParcel(_Call, frozen=True):
    label: Label


class DivertParcel(_Call, frozen=True):
    task: str


class Scan(_Call, frozen=True):
    pass


class HandOver(_Call, frozen=True):
    task: str
    robot: NodeId
    token: str


class Take(_Call, frozen=True):
    task: str
    robot: NodeId


class NameTask(_Call, frozen=True):
    """Which task a task key stands for. Views on other machines need it, so it must outlive this one."""

    task_key: int
    task: str
    t: float


Call = Connect | DockSend | Drive | Reject | AdmitParcel | DivertParcel | Scan | HandOver | Take | NameTask
