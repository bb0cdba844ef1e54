"""What robots and stations say about crossings. Any message may be lost, late or repeated.

A `plan` is the start of a plan's hash. A `number` names one request of one robot, for ever.
"""

from msgspec import Struct

from skerry.floors.ground import Cell, Move
from skerry.model.node_names import NodeId

ALONE: Move = -1
"""As a way in: the vehicle needs the crossing to itself, since its way out may cross any way in."""


class Ask(Struct, frozen=True, array_like=True):
    number: int
    cell: Cell
    way: Move  # the vehicle's heading as it enters the cell


class Grant(Struct, frozen=True, array_like=True, tag=1):
    """It also asks the robot to say `Done`, if this request is over."""

    robot: NodeId
    number: int
    cell: Cell


class Wait(Struct, frozen=True, array_like=True, tag=2):
    """The request is in line, while a vehicle that comes by another way passes."""

    number: int


class Done(Struct, frozen=True, array_like=True):
    """This request will never bring the vehicle into the cell, or never again."""

    number: int
    cell: Cell


class Call(Struct, frozen=True, array_like=True, tag=3):
    """A roll call. It is said to each robot that has yet to answer."""

    plan: bytes
    station: NodeId
    nonce: int


class Present(Struct, frozen=True, array_like=True):
    station: NodeId
    nonce: int


class ThisPlan(Struct, frozen=True, array_like=True, tag=4):
    """An induct station's answer to `which_plan`. It gives none until its own plan is confirmed."""

    nonce: int
    plan: bytes


Answer = Grant | Wait | Call | ThisPlan
"""What a station says to one robot."""


class Report(Struct, frozen=True, array_like=True, omit_defaults=True):
    """A robot's part of its beacon."""

    robot: NodeId
    plan: bytes
    asks: tuple[Ask, ...] = ()
    dones: tuple[Done, ...] = ()
    presents: tuple[Present, ...] = ()
    which_plan: int | None = None  # a nonce, until the robot's plan is confirmed
    holds: bool = False  # some grant of its is open
