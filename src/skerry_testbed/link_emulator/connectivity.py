"""The links, ten times a second: in shared memory for the emulator, and in the history as groups.

The world server only sends where the radios are. The process `links` works out the links that have an end on
this machine, and posts them. If it is late, it goes on with the latest tick, and the emulator counts the
delay as lag. On a lone machine it also records the groups of the links that it has posted.

On several machines, groups need every link of the floor, and only the first few machines, the *witnesses*,
record them. They do that in a further process, `witness`, which skips no tick. A floor machine has
every link, and so does as a lone machine does.
"""

import pickle
import socket
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from functools import partial

import numpy as np
from msgspec import Struct

from skerry_testbed.history import events
from skerry_testbed.machine.child_process import IpcStream, await_data
from skerry_testbed.machine.run_context import RunContext
from skerry_testbed.world.physics import Physics
from skerry_testbed.world.radio_links import Links, Mesh
from skerry_testbed.world.world_recorder import WorldRecorder

NAME = "floor"

_WITNESSES = 3  # so many machines record the whole floor, in case some lose their disks
_POSITIONS_S = 1.0
_DRIVEN_S = 5.0


class _Tick(Struct):
    t: float
    layout: bytes  # `LinkInputs`, pickled
    is_witness: bool
    record: str  # the name under which this incarnation of the machine records the floor


def link_processes(run_context: RunContext) -> dict[str, Callable[[socket.socket], None]]:
    """By their names. Each takes its end of a stream from the world server, and ends when that does."""
    processes: dict[str, Callable[[socket.socket], None]] = {"links": partial(_post_links, run_context)}
    if not _has_every_link(run_context):
        processes["witness"] = partial(_witness, run_context)
    return processes


class ConnectivityMonitor:
    """The world server's part. It also records the robots' positions, distances and batteries."""

    def __init__(
        self,
        run_context: RunContext,
        links: Links,
        physics: Physics,
        record: str,
        socks: Sequence[socket.socket],
    ) -> None:
        """`socks` lead to the `link_processes`."""
        self.writer = run_context.writer(record)
        self._record = record
        self._links = links
        self._physics = physics
        self._world_recorder = WorldRecorder(run_context.fleet_setup, self.writer)
        self._streams = [IpcStream[None](sock, None) for sock in socks]
        self._positions_s = self._driven_s = 0.0

    def tick(self, now: float, rank: int) -> None:
        """`rank`: this machine's place among those in contact."""
        tick = _Tick(now, pickle.dumps(self._links.layout(now)), rank < _WITNESSES, self._record)
        for stream in self._streams:
            stream.send(tick)
        if tick.is_witness and now >= self._positions_s:
            self._positions_s = now - now % _POSITIONS_S + _POSITIONS_S
            self._world_recorder.positions(self._physics, now)
        if now >= self._driven_s:
            self._driven_s = now - now % _DRIVEN_S + _DRIVEN_S
            self._world_recorder.driven(self._physics, now)
            self._world_recorder.batteries(self._physics, now)

    def finish(self) -> None:
        """Records the last holds, and waits until every tick has been sent."""
        self._world_recorder.holds(self._physics, self.writer.clock())
        for stream in self._streams:
            while not stream.flush():
                time.sleep(0.01)


def _has_every_link(run_context: RunContext) -> bool:
    return run_context.machines.count == 1 or run_context.holds_floor


def _ticks(sock: socket.socket) -> Iterator[list[_Tick]]:
    """Each time, all that have come."""
    stream, ticks = IpcStream[_Tick](sock, _Tick), list[_Tick]()
    with suppress(EOFError):
        while True:
            if await_data(stream.fileno(), 0.0 if ticks else 1.0):
                ticks += stream.drain()
            elif ticks:
                yield ticks
                ticks = []
    if ticks:
        yield ticks


def _post_links(run_context: RunContext, sock: socket.socket) -> None:
    links, shared_memory = Links(run_context.fleet_setup), run_context.shared_memory
    alone, recorder = _has_every_link(run_context), None
    mine = run_context.homes[: len(run_context.fleet_setup.radios)] == run_context.machines.place
    for *_, tick in _ticks(sock):
        mesh = links.mesh(pickle.loads(tick.layout), None if alone else mine)
        _ = mesh.reach_by_sender if mesh.unlinked else mesh.by_sender  # cached, and so posted with it
        shared_memory.links.post(mesh)
        if alone:
            recorder = recorder or WorldRecorder(run_context.fleet_setup, run_context.writer(tick.record))
            recorder.groups(mesh)
            shared_memory.groups[0] = recorder.group_count
        else:
            _post_audience(run_context, mesh)


def _post_audience(run_context: RunContext, mesh: Mesh) -> None:
    starts, receivers, _ = mesh.by_sender
    senders, homes = np.repeat(np.arange(mesh.hears.size), np.diff(starts)), run_context.homes[receivers]
    far, posted = homes != run_context.machines.place, np.asarray(run_context.shared_memory.audience)
    audience = np.zeros_like(posted)
    np.bitwise_or.at(audience, senders[far], np.uint64(1) << homes[far])
    posted[:] = audience


def _witness(run_context: RunContext, sock: socket.socket) -> None:
    links, writer, recorder = Links(run_context.fleet_setup), None, None
    for ticks in _ticks(sock):
        for tick in ticks:
            writer = writer or run_context.writer(tick.record)
            if tick.is_witness:
                recorder = recorder or WorldRecorder(run_context.fleet_setup, writer)
                recorder.groups(links.mesh(pickle.loads(tick.layout)), tick.t)
            elif recorder:
                recorder = None
                writer.write(events.Groups.of([], tick.t))
        run_context.shared_memory.groups[0] = recorder.group_count if recorder else 0
