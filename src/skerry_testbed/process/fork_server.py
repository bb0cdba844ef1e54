"""A parent for nodes: it has their code loaded, and does nothing but fork, signal and reap them.

Its heap is frozen and it hardly allocates, so a child shares nearly all of its pages, at the hundredth
restart as at the first start. It reports a node stopped or ended only once the kernel says so: from then on
the node can't have acted, which is what lets the history say `down`.
"""

import ctypes
import gc
import os
import select
import signal
import socket
import sys
from collections.abc import Callable
from contextlib import suppress
from functools import partial

from msgspec import Struct

from skerry.model.node_names import Kind, NodeId, kind_of, name_of, number_of
from skerry_testbed.machine.child_process import IpcStream, fork
from skerry_testbed.machine.run_context import RunContext
from skerry_testbed.world.scenario import DiskFate

_FLUSH_S = 0.01
_INDUCTS_SESSIONS = 3
_INDUCTS_IN_A_ROW = 10  # so that a small site needs only one fork server for them
_PLUGGED_BYTES = 4 << 20
_POOL_BYTES = 16 << 10
_BLOCK_SIZES = range(32, 513, 16)


def fork_server_of(node: NodeId) -> str:
    """Its name. Each has a session of its own, and Linux gives each session an equal claim on the processors.

    On a site, a station has a computer to itself. So busy robots must not make it late, which the other
    stations would take for a fault.
    """
    if kind_of(node) is Kind.INDUCT:
        return f"inducts-{number_of(node) // _INDUCTS_IN_A_ROW % _INDUCTS_SESSIONS}"
    return "robots" if kind_of(node) is Kind.ROBOT else "ejects"


class Spawn(Struct, tag=True):
    node: NodeId
    disk: DiskFate = "kept"
    crashed_at: float = 0.0


class Signal(Struct, tag=True):
    node: NodeId
    number: int


class ChildStopped(Struct):
    node: NodeId
    exit_code: int | None  # None: it has only stopped


class ForkServer:
    """Carries out the world server's `Spawn` and `Signal`, and answers with `ChildStopped`."""

    def __init__(
        self, run_context: RunContext, sock: socket.socket, run_node: Callable[[Spawn], object]
    ) -> None:
        self._run_context = run_context
        self._world_server: IpcStream[Spawn | Signal] = IpcStream(sock, Spawn | Signal)
        self._run_node = run_node
        self._children: dict[int, NodeId] = {}

    def serve(self) -> None:
        """Runs until the world server ends. It then reaps the nodes, so that their CPU time is counted."""
        wakeup, wakeup_writer = os.pipe2(os.O_NONBLOCK)
        signal.signal(signal.SIGCHLD, lambda *_: None)
        signal.set_wakeup_fd(wakeup_writer, warn_on_full_buffer=False)
        poll = select.poll()
        poll.register(wakeup, select.POLLIN)
        poll.register(self._world_server, select.POLLIN)
        _fill_free_list()
        _plug_holes()
        self._plugs = _plug_pools()
        gc.freeze()
        with suppress(EOFError):
            while True:
                poll.poll(None if self._world_server.flush() else 1000 * _FLUSH_S)
                with suppress(BlockingIOError):
                    os.read(wakeup, 1 << 16)
                for order in self._world_server.drain():
                    self._carry_out(order)
                    self._report()
                self._report()
        for pid in self._children:
            os.kill(pid, signal.SIGKILL)
        for pid in self._children:
            os.waitpid(pid, 0)

    def _carry_out(self, order: Spawn | Signal) -> None:
        run_context, node = self._run_context, order.node
        node_index = run_context.fleet_setup.place[node]
        if isinstance(order, Spawn):
            run_context.shared_memory.pid[node_index] = pid = fork(
                name_of(node), run_context.logs, partial(self._run_node, order), run_context.fds_of(node)
            )
            self._children[pid] = node
        elif pid := run_context.shared_memory.pid[node_index]:
            os.kill(pid, order.number)

    def _report(self) -> None:
        shared_memory = self._run_context.shared_memory
        while self._children:
            pid, status, usage = os.wait4(-1, os.WNOHANG | os.WUNTRACED)
            if not pid:
                return
            if os.WIFSTOPPED(status):
                self._world_server.send(ChildStopped(self._children[pid], None))
                continue
            node = self._children.pop(pid)
            node_index = self._run_context.fleet_setup.place[node]
            shared_memory.pid[node_index] = 0
            shared_memory.spent_cpu_s[node_index] += usage.ru_utime + usage.ru_stime
            self._world_server.send(ChildStopped(node, os.waitstatus_to_exitcode(status)))


def _fill_free_list() -> None:
    """Python 3.11 keeps up to 2,000 dead tuples of 20 items for reuse, and never reuses one. A robot would
    gather its own 0.4 MB of them in half an hour, from the frames that it reads. These are shared."""
    [tuple(range(20)) for _ in range(2000)]


def _plug_holes() -> None:
    """Fills the gaps that imports left in C's heap: a child that used one would copy its whole page."""
    libc = ctypes.CDLL(None)
    libc.malloc.restype = libc.sbrk.restype = ctypes.c_void_p
    for size in (4000, 1000, 200, 24):
        top = libc.sbrk(0)
        for _ in range(_PLUGGED_BYTES // size):
            if libc.sbrk(0) != top:
                break
            libc.malloc(size)


def _plug_pools() -> list[object]:
    """Likewise in Python's heap, which keeps small objects in pools by size. Only once a size has no gaps
    left does a whole pool's worth of new objects lie in a row."""
    plugs: list[object] = []
    for size in _BLOCK_SIZES:
        in_a_row, length = 0, size - sys.getsizeof(b"")
        while in_a_row < _POOL_BYTES // size - 4 and len(plugs) < _PLUGGED_BYTES // 8:
            plug = bytes(length) if length > 1 else _POOL_BYTES + len(plugs)
            in_a_row = in_a_row + 1 if plugs and id(plug) == id(plugs[-1]) + size else 0
            plugs.append(plug)
    return plugs
