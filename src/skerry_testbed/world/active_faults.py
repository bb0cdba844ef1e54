"""Which faults are in force. They may overlap, so each is kept by its serial until it ends."""

from collections.abc import Iterator

from skerry.model.node_names import NodeId
from skerry_testbed.world.physical_events import FaultChange
from skerry_testbed.world.scenario import FaultKind


class ActiveFaults:
    """Answers which faults a node is under."""

    def __init__(self) -> None:
        self.down: set[NodeId] = set()
        """The nodes that are crashed or paused."""
        self.unwired: set[NodeId] = set()
        self.frozen = False
        self._in_force: dict[int, FaultChange] = {}
        self._seen: set[tuple[int, bool]] = set()
        self._jumps_s: dict[NodeId, float] = {}
        self._frozen_at = 0.0
        self._frozen_s = 0.0

    def apply(self, change: FaultChange) -> bool:
        """Returns False if it had been applied already."""
        if (change.serial, change.on) in self._seen or (change.serial, False) in self._seen:
            return False
        self._seen.add((change.serial, change.on))
        if change.on:
            self._in_force[change.serial] = change
        else:
            self._in_force.pop(change.serial, None)
        self.down = self.suffering("crash", "pause")
        self.unwired = self.suffering("wire_cut")
        self._jumps_s = {}
        for jump in self.in_force("clock_jump"):
            for node in jump.nodes:
                self._jumps_s[node] = self.jump_s(node) + jump.by_s
        frozen = any(self.in_force("freeze"))
        if frozen and not self.frozen:
            self._frozen_at = change.t
        elif self.frozen and not frozen:
            self._frozen_s += change.t - self._frozen_at
        self.frozen = frozen
        return True

    def in_force(self, *kinds: FaultKind) -> Iterator[FaultChange]:
        return (change for change in self._in_force.values() if change.kind in kinds)

    def suffering(self, *kinds: FaultKind) -> set[NodeId]:
        return {node for change in self.in_force(*kinds) for node in change.nodes}

    def running(self, node: NodeId) -> bool:
        return node not in self.down

    def wired(self, node: NodeId) -> bool:
        return node not in self.unwired

    def jump_s(self, node: NodeId) -> float:
        return self._jumps_s.get(node, 0.0)

    def fade_time_s(self, now: float) -> float:
        """The clock that fades run on: it stands still in a freeze."""
        return (self._frozen_at if self.frozen else now) - self._frozen_s
