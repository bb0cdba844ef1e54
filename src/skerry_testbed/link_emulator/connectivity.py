"""The links, ten times a second: in shared memory for the emulator, and in the history as groups.

The emulator needs only the links that have an end on this machine, so that work grows with the machine's
share of the fleet. Groups need every link of the floor, and only the first few machines, the *witnesses*,
record them. A witness does that on a thread of its own, from a copy of the radios' positions, so that the
world server goes on answering its nodes meanwhile. No tick is ever skipped there.
"""

from collections import deque
from concurrent.futures import Future, ThreadPoolExecutor

import numpy as np

from skerry_testbed.history import Writer, events
from skerry_testbed.machine.run_context import RunContext
from skerry_testbed.world.physics import Physics
from skerry_testbed.world.radio_links import LinkInputs, Links, Mesh
from skerry_testbed.world.world_recorder import WorldRecorder

NAME = "floor"

_WITNESSES = 3  # so many machines record the whole floor, in case some lose their disks
_POSITIONS_S = 1.0
_DRIVEN_S = 5.0


class ConnectivityMonitor:
    def __init__(self, run_context: RunContext, links: Links, physics: Physics, writer: Writer) -> None:
        radios = len(run_context.fleet_setup.radios)
        self._run_context = run_context
        self._links = links
        self._physics = physics
        self._world_recorder = WorldRecorder(run_context.fleet_setup, writer)
        self._writer = writer
        self._witness: WorldRecorder | None = None
        self._thread = ThreadPoolExecutor(1)
        self._pending: deque[Future[None]] = deque()
        self._homes = run_context.homes[:radios]
        self._mine = self._homes == run_context.machines.place
        self._alone = run_context.machines.count == 1
        self._audience = np.frombuffer(run_context.shared_memory.audience, np.uint64)[:radios]
        self._positions_s = self._driven_s = 0.0

    @property
    def groups(self) -> int:
        """How many groups there are; 0 on a machine that is no witness."""
        return self._witness.group_count if self._witness else 0

    def tick(self, now: float, rank: int) -> None:
        """`rank`: this machine's place among those in contact."""
        layout = self._links.layout(now)
        mesh = self._links.mesh(layout, None if self._alone else self._mine)
        self._post(mesh)
        self._record_groups(layout, mesh, is_witness=rank < _WITNESSES)
        if self._witness and now >= self._positions_s:
            self._positions_s = now - now % _POSITIONS_S + _POSITIONS_S
            self._world_recorder.positions(self._physics, now)
        if now >= self._driven_s:
            self._driven_s = now - now % _DRIVEN_S + _DRIVEN_S
            self._world_recorder.driven(self._physics, now)
            self._world_recorder.batteries(self._physics, now)

    def finish(self) -> None:
        """Waits until the groups of every tick are recorded, and records the last holds."""
        self._world_recorder.holds(self._physics, self._writer.clock())
        while self._pending:
            self._pending.popleft().result()

    def _post(self, mesh: Mesh) -> None:
        starts, receivers, _ = mesh.by_sender  # cached, and so posted with it: no shard has to sort
        self._run_context.shared_memory.links.post(mesh)
        if not self._alone:
            senders = np.repeat(np.arange(self._mine.size), np.diff(starts))
            far = ~self._mine[receivers]
            audience = np.zeros_like(self._audience)
            np.bitwise_or.at(audience, senders[far], np.uint64(1) << self._homes[receivers[far]])
            self._audience[:] = audience

    def _record_groups(self, layout: LinkInputs, mesh: Mesh, *, is_witness: bool) -> None:
        posted_at = self._writer.clock()
        while self._pending and self._pending[0].done():
            self._pending.popleft().result()
        if is_witness:
            witness = self._witness = self._witness or WorldRecorder(
                self._run_context.fleet_setup, self._writer
            )
            if self._alone:
                witness.groups(mesh, posted_at)
            else:
                job = self._thread.submit(lambda: witness.groups(self._links.mesh(layout), posted_at))
                self._pending.append(job)
        elif self._witness:
            self._witness = None
            self._pending.append(self._thread.submit(self._writer.write, events.Groups.of([], posted_at)))
