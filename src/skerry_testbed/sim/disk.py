"""A disk in memory, which remembers enough of its past to come back old."""

from collections import deque
from collections.abc import Callable, Mapping
from dataclasses import dataclass

from skerry.model.node_names import Kind, NodeId, kind_of
from skerry.model.ports import DISK_RESTORED, DiskError
from skerry_testbed.sim.failpoints import Failpoints, Port
from skerry_testbed.sim.node_process import Host, Steps
from skerry_testbed.sim.timeline import Timeline, ms_of
from skerry_testbed.world.scenario import GONE_BACK, OLD_DISK_S, DiskFate


@dataclass(slots=True)
class SimSyncs:
    """Stands in for the thread that does the commits of one incarnation of an induct station."""

    node: NodeId
    host: Host
    timeline: Timeline
    failpoints: Failpoints
    station: Steps | None = None

    def offload(self, wait_s: float, work: Callable[[], str], done: Callable[[str], None]) -> None:
        def finish() -> None:
            for host in (self.host, self.host.twin):
                if host and self.station and host.node is self.station:
                    host.call(lambda _station, _now: done(work()))
                    return
            self.failpoints.on_unsynced_loss(self.node)

        if ms := ms_of(wait_s) + self.failpoints.sync_ms(self.node):
            self.timeline.after(ms, finish)
        else:
            done(work())


class MemoryDisk:
    def __init__(self, node: NodeId, timeline: Timeline, failpoints: Failpoints, port: Port = "disk") -> None:
        self._port = port
        self._node = node
        self._timeline = timeline
        self._failpoints = failpoints
        self._table: dict[str, bytes] = {}
        self._undo: deque[tuple[float, str, bytes | None]] = deque()

    def load(self) -> Mapping[str, bytes]:
        # A real disk doesn't remember the order of writing either.
        return dict(sorted(self._table.items()))

    def commit(self, changes: Mapping[str, bytes | None]) -> None:
        self._failpoints.touch(self._node, self._port)
        fate = self._failpoints.commit(self._node)
        if fate != "failed":
            self._write(changes)
        self._failpoints.touch(self._node, self._port)
        if fate != "written":
            raise DiskError("the disk is failing")

    def is_writable(self) -> bool:
        """Its faults strike only at a commit."""
        return True

    def copy(self, node: NodeId) -> "MemoryDisk":
        """For this node's machine."""
        twin = MemoryDisk(node, self._timeline, self._failpoints, self._port)
        twin._table, twin._undo = dict(self._table), deque(self._undo)
        return twin

    def suffer(self, fate: DiskFate) -> None:
        """Called at the crash."""
        if fate == "empty":
            self._write(dict.fromkeys(self._table))
        elif fate in GONE_BACK:
            since_s = self._timeline.now - self._failpoints.old_disk_s()
            self._write({key: value for at_s, key, value in reversed(self._undo) if at_s >= since_s})
            if fate == "backup":
                self.notice_restore()

    def notice_restore(self) -> None:
        """As the real driver does, if the files that hold a station's ledgers are a copy."""
        if self._table and self._port == "disk" and kind_of(self._node) is Kind.INDUCT:
            self._write({DISK_RESTORED: b""})

    def _write(self, changes: Mapping[str, bytes | None]) -> None:
        now = self._timeline.now
        while self._undo and self._undo[0][0] < now - OLD_DISK_S:
            self._undo.popleft()
        for key, value in changes.items():
            self._undo.append((now, key, self._table.pop(key, None)))
            if value is not None:
                self._table[key] = value
