"""Hooks for faults finer than a scenario can name. Here they do nothing; `fuzz.nemesis` overrides them."""

from collections.abc import Sequence
from typing import Literal

from skerry.model.node_names import NodeId
from skerry.model.ports import Label, NodeContext
from skerry.model.tasks import TaskResponse
from skerry.transfer.hardware import Conveyor
from skerry_testbed.world.client_requests import Request
from skerry_testbed.world.emulated_hardware import EmulatedConveyor
from skerry_testbed.world.hardware import Sensors
from skerry_testbed.world.physical_events import FaultChange
from skerry_testbed.world.scenario import OLD_DISK_S, DiskFate, FaultSpec

TransferStep = Literal["Ask", "Held", "Confirm", "Confirmed", "Go", "Begun", "Ended", "lift", "file"]
Port = Literal[
    "radio", "dock", "wire", "vehicle", "belt", "chute", "disk", "client", "interlock", TransferStep
]


class PowerCut(BaseException):
    """Crashes a node in the middle of a call. It is not an `Exception`, so that the node can't catch it."""

    def __init__(self, fault: FaultSpec) -> None:
        self.fault = fault


class Failpoints:
    report_lag_ms = 0
    """How much later than the world a robot learns of its vehicle's state."""

    loses_belt_files = False
    """Whether they share the fate of their stations' disks."""

    def requests_held(self) -> int:
        """A run goes on until they have arrived."""
        return 0

    def holds_back(self, request: Request) -> bool:
        """True: the request does not arrive before its client has given it up."""
        return False

    def on_answer(self, request: Request, answer: TaskResponse | None, sent_s: float) -> None:
        """What the load's client is about to get."""

    def age_s(self, node: NodeId) -> float:
        """For how long a node that starts now is to have run already, by its own clock."""
        return 0.0

    def touch(self, node: NodeId, port: Port) -> None:
        """Called before and after each effect that a node has on the world. May raise `PowerCut`."""

    def delays_ms(self, port: Port) -> Sequence[int]:
        """For a dock or wire message, one delay for each copy that arrives."""
        return (1,)

    def commit(self, node: NodeId) -> Literal["written", "failed", "failed but written"]:
        return "written"

    def sync_ms(self, node: NodeId) -> int:
        """How long an induct station's next commit takes. A crash meanwhile loses it, and all behind it."""
        return 0

    def on_unsynced_loss(self, node: NodeId) -> None: ...

    def old_disk_s(self) -> float:
        """How far back a disk goes that comes back old now."""
        return OLD_DISK_S

    def disk_after(self, node: NodeId, crash: FaultChange) -> DiskFate:
        return crash.disk

    def signal_delays_ms(self, robot: NodeId) -> Sequence[int]:
        """For a signal of the interlock to or from this robot."""
        return self.delays_ms("dock")

    def admit_delay_ms(self) -> int:
        """How long a parcel takes to come onto a first-in, first-out belt. Others may pass it meanwhile."""
        return 0

    def travel_ms(self, label: Label) -> int | None:
        """Likewise for any belt. None if it never comes."""
        return 0

    def lift_fails(self, robot: NodeId) -> bool:
        return False

    def sensors(self, node: NodeId) -> Sensors:
        """Asked once for each node."""
        return Sensors()

    def driver(self, station: NodeId, hardware: EmulatedConveyor, context: NodeContext) -> Conveyor:
        """Through what a new incarnation reaches its belt or its chute."""
        return hardware

    def defer_stop(self, node: NodeId, for_s: float) -> bool:
        """The node asks that an orderly stop wait for so long. True if that has begun."""
        return False

    def is_cut(self, sender: NodeId, to: NodeId) -> bool:
        """Whether the wire loses all that this one station sends to that one."""
        return False

    def on_signal(self, sender: NodeId, to: NodeId) -> None:
        """Called before the signal's `touch`."""

    def on_moved_in_a_lift(self, robot: NodeId) -> None:
        """A robot starts, and its vehicle has been pushed away from the lift that its deck's file names."""

    def loses_deck_file(self, robot: NodeId, fate: DiskFate) -> bool:
        """Whether it shares the fate of the robot's disk."""
        return False
