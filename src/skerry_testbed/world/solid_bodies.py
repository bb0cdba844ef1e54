"""What the physics needs of solid vehicles, whether they have holds or scanners."""

from collections.abc import Sequence
from typing import Protocol

from skerry.floors.floor import Cell
from skerry.model.node_names import NodeId
from skerry_testbed.history.hold_rows import HoldLog
from skerry_testbed.world.motion import Bodies


class SolidBodies(Bodies, Protocol):
    log: HoldLog
    changed: set[NodeId]

    @property
    def next_s(self) -> float: ...

    def advance(self, now: float) -> float: ...

    def stay(self, robot: NodeId, until_s: float, now: float) -> None: ...

    def freeze(self, on: bool, now: float) -> None: ...

    def tow(self, robot: NodeId, now: float) -> None: ...

    def is_free(self, cell: Cell, now: float) -> bool: ...

    def put_back(self, robot: NodeId, cell: Cell, now: float) -> None: ...

    def block(self, cells: Sequence[Cell], now: float) -> None:
        """From now on, just these cells have a body that is no robot, each as soon as it is free."""
