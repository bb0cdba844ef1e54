"""The eject station's node."""

from collections.abc import Mapping, Sequence

from msgspec import Struct

from skerry.hub.ports import Chute, Disk, Line, Setting
from skerry.wire import Mirrors


class EjectRules(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    mirrors: Mirrors
    retention_s: float = 1800.0


class Eject:
    def __init__(
        self, setting: Setting, chute: Chute, dock: Line, wire: Line, disk: Disk, rules: EjectRules
    ) -> None:
        raise NotImplementedError

    def step(self, now: float, frames: Sequence[bytes]) -> float:
        raise NotImplementedError

    def on_dock(self, message: bytes, now: float) -> None: ...

    def on_wire(self, message: bytes, now: float) -> None: ...

    def tables(self) -> Mapping[str, int]:
        """The number of entries in each table, for metrics and soak tests."""
        raise NotImplementedError
