"""Everything that happens in the world, as *facts*: plain records that can be sent to other machines.

Each fact has one author: the machine of the robot that drives or lifts, of the station that acts, or of the
fault schedule. Everyone else applies it. One author's facts must be applied in the order in which it made
them; between authors the order doesn't matter, and nor does a repeat. `t` is the true time.
"""

import math

from msgspec import Struct

from skerry.floors.floor import Cell
from skerry.model.node_names import NodeId
from skerry.model.ports import Label
from skerry.transfer.hardware import Lift
from skerry_testbed.world.scenario import DiskFate, FaultKind


class _Fact(Struct, frozen=True, array_like=True, tag=True):
    t: float


class Trip(_Fact, frozen=True):
    """A robot's position from now on: at `t`, which may lie ahead, it is `done` cells along its way."""

    robot: NodeId
    origin: Cell
    moves: bytes = b""  # a step each. On a grid: 0 north, 1 west, 2 east, 3 south
    done: float = 0.0
    steps_s: float = 0.0  # its top speed; 0: it stands still
    heading: int = 0  # a move; it matters only to a vehicle with a body, as does
    rolling_steps_s: float = 0.0  # its speed at `t`


class RanFlat(_Fact, frozen=True):
    """A robot's battery is empty, and its vehicle stops for good."""

    robot: NodeId


class Towed(_Fact, frozen=True):
    """A solid robot has been taken off the floor."""

    robot: NodeId


class ChuteChanged(_Fact, frozen=True):
    """A chute has become full, or has room again."""

    eject: NodeId
    full: bool


class Admitted(_Fact, frozen=True):
    label: Label


class Diverted(_Fact, frozen=True):
    label: Label
    knocked_off: bool = False  # by a pick, so that its station does not know


class GateOpened(_Fact, frozen=True):
    """A station has a vehicle's hold, and makes ready for its lift."""

    task: str
    robot: NodeId
    at: NodeId
    token: str


class GateClosed(_Fact, frozen=True):
    """A belt no longer waits for that lift."""

    task: str


class LiftBegan(_Fact, frozen=True):
    robot: NodeId
    lift: Lift


class Loaded(_Fact, frozen=True):
    """A pick has ended, and only now is the parcel on the deck."""

    label: Label
    robot: NodeId
    token: str
    lift_s: float = 0.0  # since it began
    position: int = 0


class Missed(_Fact, frozen=True):
    """A pick has ended without the parcel for which it was ordered."""

    task: str
    robot: NodeId
    got_another: bool


class Unloaded(_Fact, frozen=True):
    """A drop has ended, into the chute of the eject station `at` or into its reject lane."""

    label: Label
    robot: NodeId
    at: NodeId
    rejected: bool
    charge: float = 1.0  # the robot's, if it uses the reject lane
    into_full: bool = False
    meant: str = ""  # the task for which the drop was ordered, if that is another
    position: int = 0
    fell: bool = False  # onto the floor, and by no lift; it counts as `rejected`


class FaultChange(_Fact, frozen=True):
    """A fault starts (`on`) or ends. The two facts differ only in `t` and `on`."""

    serial: int  # the schedule counts from 0; a driver that has faults of its own numbers them below 0
    kind: FaultKind
    nodes: tuple[NodeId, ...]  # of a split: the island
    on: bool = True
    endless: bool = False
    disk: DiskFate = "kept"
    by_s: float = 0.0
    short: int = 0  # how many more nodes it would have hit, had more matched
    until_s: float = math.inf  # so that another machine can end it, should its author be lost


ParcelFact = Admitted | Diverted | Loaded | Unloaded
TransferFact = GateOpened | GateClosed | LiftBegan | Missed
Fact = Trip | RanFlat | Towed | ChuteChanged | ParcelFact | TransferFact | FaultChange
