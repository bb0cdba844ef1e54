"""Makes this machine's processes match the faults in force, with real signals, and records each change.

    ABSENT --fork--> RUNNING --SIGSTOP--> STOPPING --stopped--> STOPPED --SIGCONT--> RUNNING
    RUNNING, STOPPED --SIGKILL--> DYING --ended--> ABSENT

`up` is recorded before the fork or the SIGCONT is ordered, and `down` only after the kernel has reported the
process stopped or ended. So whatever a node did, it did while the history says that it was up.
"""

import signal
from collections.abc import Callable, Iterable
from enum import Enum, auto
from typing import Literal

from skerry.model.node_names import NodeId
from skerry_testbed.history import events
from skerry_testbed.process.fork_server import ChildStopped, Signal, Spawn
from skerry_testbed.world.active_faults import ActiveFaults
from skerry_testbed.world.scenario import DiskFate


class _State(Enum):
    ABSENT = auto()
    RUNNING = auto()
    STOPPING = auto()
    STOPPED = auto()
    DYING = auto()


class FaultInjector:
    """Keeps each node's process state, and has the fork server fork or signal it."""

    def __init__(
        self,
        nodes: Iterable[NodeId],
        active_faults: ActiveFaults,
        order: Callable[[Spawn | Signal], None],
        record: Callable[[events.Event], None],
    ) -> None:
        self._active_faults = active_faults
        self._order = order
        self._record = record
        self._states = dict.fromkeys(nodes, _State.RUNNING)
        self._disks: dict[NodeId, DiskFate] = {}
        self._crashed_at: dict[NodeId, float] = {}
        for node in self._states:
            order(Spawn(node))

    def runs(self, node: NodeId) -> bool:
        return self._states[node] is _State.RUNNING

    def running(self) -> list[NodeId]:
        return [node for node in self._states if self.runs(node)]

    def align(self, nodes: Iterable[NodeId], now: float) -> None:
        crashes = {node: one.disk for one in self._active_faults.in_force("crash") for node in one.nodes}
        for node in nodes:
            state = self._states.get(node)
            if node in crashes:
                self._disks[node] = crashes[node]
                if state in (_State.RUNNING, _State.STOPPED):
                    self._move(_State.DYING, Signal(node, signal.SIGKILL))
            elif not self._active_faults.running(node):
                if state is _State.RUNNING:
                    self._move(_State.STOPPING, Signal(node, signal.SIGSTOP))
            elif state is _State.ABSENT:
                self._record(events.Up(node, t=now))
                self._move(_State.RUNNING, Spawn(node, self._disks.pop(node, "kept"), self._crashed_at[node]))
            elif state is _State.STOPPED:
                self._record(events.Up(node, t=now))
                self._move(_State.RUNNING, Signal(node, signal.SIGCONT))

    def on_stopped(self, stopped: ChildStopped, now: float) -> bool:
        """False if the node ended without being told to."""
        node, state = stopped.node, self._states[stopped.node]
        kind: Literal["crash", "pause"]
        if stopped.exit_code is not None:
            kind, self._states[node], self._crashed_at[node] = "crash", _State.ABSENT, now
        elif state is _State.STOPPING:
            kind, self._states[node] = "pause", _State.STOPPED
        else:
            return True
        self._record(events.Down(node, kind, self._disks.get(node, "kept"), t=now))
        if kind == "crash" and (state is not _State.DYING or stopped.exit_code != -signal.SIGKILL):
            return False
        self.align([node], now)
        return True

    def _move(self, state: _State, order: Spawn | Signal) -> None:
        assert state is not self._states[order.node], "an order must change its node's state"
        self._states[order.node] = state
        self._order(order)
