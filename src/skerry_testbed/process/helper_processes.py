"""Starts and ends the processes of one machine, other than the nodes.

The order of the imports matters, which is why some are not at the top: the fork servers are forked before
SciPy or any web framework has been loaded, and those of induct stations load only their own.
"""

import importlib
import os
import select
import signal
import socket
import time
from collections.abc import Callable, Iterable
from functools import partial

from skerry_testbed.machine.child_process import exit_reason, fork_helper
from skerry_testbed.machine.peer_transport import with_large_buffers
from skerry_testbed.machine.run_context import RunContext, bind_tcp
from skerry_testbed.process.fork_server import ForkServer, fork_server_of
from skerry_testbed.process.node_main import run_node, warm_up
from skerry_testbed.world.load import Load

_SHUTDOWN_S = 20.0
_WAITED_FOR = ("world", "harness")  # the kinds of process that end by themselves
_LIVE = "live"
_WORLD_SERVER = "world-server"


class Supervisor:
    """Forks the world server, the link emulator, the fork servers and the dashboard, and watches them."""

    def __init__(self, run_context: RunContext) -> None:
        self._run_context = run_context
        self.kinds = {os.getpid(): "harness"}
        self._names: dict[int, str] = {}
        self.world_server, self._world_servers_end = socket.socketpair()
        self.dashboard_port = 0

    def start(self, load: Load) -> None:
        run_context = self._run_context
        fork_servers = {
            name: self._start_fork_server(name) for name in sorted(set(map(fork_server_of, run_context.mine)))
        }
        if run_context.central:
            from skerry_testbed.link_emulator.central_link import dispatch

            self._start("dispatcher", "dispatcher", partial(dispatch, run_context), run_context.bell_fds)
        if not run_context.central or run_context.fleet_setup.scenario.scanner:
            self._start_emulator()
        from skerry_testbed.process.floor_machine import world_server_for

        links = [] if run_context.relays else self._start_link_processes()
        theirs = [self._world_servers_end, *fork_servers.values(), *links]

        def serve_world() -> None:
            world_server_for(run_context, load, self._world_servers_end, fork_servers, links).serve()

        self._start(_WORLD_SERVER, "world", serve_world, [sock.fileno() for sock in theirs])
        for sock in theirs:
            sock.close()
        self._start_dashboard()

    def failed_child(self, within_s: float = 0.0) -> str | None:
        """Why a process has failed, if one has. A fork server that ends with the world server has not."""
        deadline, own_error = time.monotonic() + within_s, f"{_WORLD_SERVER} failed: "
        while True:
            for name, exit_code in self._reap():
                if exit_code and name != _LIVE:  # it only watches, so the run goes on without it
                    return exit_reason(name, self._run_context.logs, exit_code).removeprefix(own_error)
            if time.monotonic() >= deadline:
                return None
            time.sleep(0.01)

    def stop(self) -> str | None:
        """The world server ends when its socket closes, and then the fork servers reap the nodes and end.

        If a process of the world does not end well, it may not have recorded everything, and this says why.
        """
        self.world_server.close()
        deadline = time.monotonic() + (_SHUTDOWN_S if self._run_context.shared_memory.serving[0] else 0)
        exit_codes: dict[str, int] = {}
        world = [name for pid, name in reversed(self._names.items()) if self.kinds[pid] == "world"]
        while time.monotonic() < deadline and any(self.kinds[pid] in _WAITED_FOR for pid in self._names):
            time.sleep(0.01)
            exit_codes.update(self._reap())
        hung = [name for name in world if name in self._names.values()]
        for pid in self._names:
            os.kill(pid, signal.SIGKILL)
        while self._names:
            os.waitpid(self._names.popitem()[0], 0)
        for name in world:
            if exit_code := exit_codes.get(name):
                return exit_reason(name, self._run_context.logs, exit_code)
        return f"the {hung[0].replace('-', ' ')} did not end when it was told to" if hung else None

    def _reap(self) -> list[tuple[str, int]]:
        ends = [os.waitpid(pid, os.WNOHANG) for pid in self._names]
        return [(self._names.pop(pid), os.waitstatus_to_exitcode(status)) for pid, status in ends if pid]

    def _start(self, name: str, kind: str, body: Callable[[], object], keep: Iterable[int]) -> None:
        pid = fork_helper(name, self._run_context.logs, body, keep)
        self._names[pid], self.kinds[pid] = name, kind

    def _start_fork_server(self, name: str) -> socket.socket:
        run_context = self._run_context
        ours, theirs = socket.socketpair()

        def serve_forks() -> None:
            if name.startswith("inducts"):
                importlib.import_module("skerry.runtime.induct_process")
            warm_up(run_context)
            ForkServer(run_context, theirs, partial(run_node, run_context)).serve()

        keep = {
            fd for node in run_context.mine if fork_server_of(node) == name for fd in run_context.fds_of(node)
        }
        self._start(name, "harness", serve_forks, [theirs.fileno(), *keep])
        theirs.close()
        return ours

    def _start_dashboard(self) -> None:
        run_context = self._run_context

        def watch() -> None:
            os.nice(10)
            select.select([listener], [], [])  # it loads nothing until somebody looks
            from skerry_testbed.dashboard.server import serve

            endpoints = run_context.out / "endpoints.json"
            serve(run_context.folder, listener, endpoints, whole=run_context.machines.count == 1)

        with bind_tcp((run_context.machines.listen, 0)) as listener:
            listener.listen()
            self.dashboard_port = listener.getsockname()[1]
            self._start(_LIVE, _LIVE, watch, [listener.fileno()])

    def _start_link_processes(self) -> list[socket.socket]:
        from skerry_testbed.link_emulator.connectivity import link_processes

        socks = []
        for name, body in link_processes(self._run_context).items():
            ours, theirs = socket.socketpair()
            self._start(name, "world", partial(body, theirs), [theirs.fileno()])
            theirs.close()
            socks.append(with_large_buffers(ours))
        return socks

    def _start_emulator(self) -> None:
        from skerry_testbed.cluster.floor_air import floor_air_processes
        from skerry_testbed.link_emulator.processes import emulator_processes

        run_context = self._run_context
        processes = floor_air_processes if run_context.has_floor_machine else emulator_processes
        for name, body in processes(run_context).items():
            self._start(name, "emulator", body, run_context.bell_fds)
