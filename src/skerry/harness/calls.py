"""What a node's drivers ask of the keeper."""

from msgspec import Struct

from skerry.hub.floor import Cell
from skerry.hub.names import NodeId
from skerry.hub.ports import Label


class _Call(Struct, frozen=True, array_like=True, tag=True):
    pass


class Hello(_Call, frozen=True):
    """First on each connection. On the one that listens, the answer is the leave to start."""

    node: NodeId
    listens: bool


class Say(_Call, frozen=True):
    """Over the dock link."""

    to: NodeId
    message: bytes


class Drive(_Call, frozen=True):
    goal: Cell


class Reject(_Call, frozen=True):
    task: str


class Admit(_Call, frozen=True):
    label: Label


class Divert(_Call, frozen=True):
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


class Name(_Call, frozen=True):
    """Which task a lot stands for. Views on other machines need it, so it must outlive this one."""

    lot: int
    task: str
    t: float


Call = Hello | Say | Drive | Reject | Admit | Divert | Scan | HandOver | Take | Name
