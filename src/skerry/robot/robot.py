"""The robot's node."""

from collections.abc import Sequence

from msgspec import Struct

from skerry.hub.ports import Disk, Line, Setting, Vehicle, VehicleState
from skerry.hub.strategy import Bidder


class RobotRules(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    eject_patience_s: float = 180.0


class Robot:
    def __init__(
        self,
        setting: Setting,
        bidder: Bidder,
        vehicle: Vehicle,
        dock: Line,
        disk: Disk,
        rules: RobotRules | None = None,
    ) -> None:
        raise NotImplementedError

    def step(self, now: float, frames: Sequence[bytes]) -> float:
        raise NotImplementedError

    def on_dock(self, message: bytes, now: float) -> None: ...

    def on_wire(self, message: bytes, now: float) -> None: ...

    def on_vehicle(self, state: VehicleState, now: float) -> None: ...

    def drain(self, on: bool, now: float) -> None:
        """Out of service: it finishes the parcel that it has and takes no other. Survives a restart."""

    @property
    def drained(self) -> bool:
        raise NotImplementedError
