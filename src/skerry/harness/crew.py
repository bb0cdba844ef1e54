"""Starts and ends the processes of one machine, other than the nodes.

The order of the imports matters, which is why some are not at the top: the nursery of robots and eject
stations is forked before SciPy or any web framework has been loaded, and the induct stations' loads only its
own.
"""

import importlib
import os
import select
import signal
import socket
import time
from collections.abc import Callable, Iterable
from functools import partial

from skerry.harness.children import fork_helper, obituary
from skerry.harness.lives import live
from skerry.harness.nursery import Nursery
from skerry.harness.stage import Stage, bind_tcp
from skerry.world.load import Load

_PARTING_S = 20.0
_LIVE = "live"


class Crew:
    def __init__(self, stage: Stage) -> None:
        self._stage = stage
        self.kinds = {os.getpid(): "harness"}
        self._names: dict[int, str] = {}
        self.keeper, self._keepers_end = socket.socketpair()
        self.live_port = 0

    def start(self, load: Load) -> None:
        stage = self._stage
        nurseries = {inducts: self._start_nursery(inducts) for inducts in (False, True)}
        if stage.central:
            from skerry.harness.dispatch import dispatch

            self._start(
                "dispatcher", "dispatcher", partial(dispatch, stage), [stage.emulator_socket.fileno()]
            )
        else:
            self._start_emulator()
        from skerry.harness.keeper import Keeper

        theirs = [self._keepers_end, *nurseries.values()]
        self._start(
            "keeper",
            "world",
            lambda: Keeper(stage, load, self._keepers_end, nurseries).serve(),
            [sock.fileno() for sock in theirs],
        )
        for sock in theirs:
            sock.close()
        self._start_live_floor()

    def casualty(self, within_s: float = 0.0) -> str | None:
        """What has become of a process that should be running. Nurseries just leave when the keeper has."""
        deadline = time.monotonic() + within_s
        while True:
            for name, exit_code in self._bury():
                if exit_code and name != _LIVE:  # it only watches, so the run goes on without it
                    return obituary(name, self._stage.logs, exit_code).removeprefix("keeper failed: ")
            if time.monotonic() >= deadline:
                return None
            time.sleep(0.01)

    def stop(self) -> None:
        """The keeper leaves when its channel closes, then the nurseries, once they have buried the nodes."""
        self.keeper.close()
        deadline = time.monotonic() + (_PARTING_S if self._stage.panel.serving[0] else 0)
        while (
            any(self.kinds[pid] in ("world", "harness") for pid in self._names)
            and time.monotonic() < deadline
        ):
            time.sleep(0.01)
            self._bury()
        for pid in self._names:
            os.kill(pid, signal.SIGKILL)
        while self._names:
            os.waitpid(self._names.popitem()[0], 0)

    def _bury(self) -> list[tuple[str, int]]:
        ends = [os.waitpid(pid, os.WNOHANG) for pid in self._names]
        return [(self._names.pop(pid), os.waitstatus_to_exitcode(status)) for pid, status in ends if pid]

    def _start(self, name: str, kind: str, body: Callable[[], object], keep: Iterable[int]) -> None:
        pid = fork_helper(name, self._stage.logs, body, keep)
        self._names[pid], self.kinds[pid] = name, kind

    def _start_nursery(self, inducts: bool) -> socket.socket:
        stage = self._stage
        ours, theirs = socket.socketpair()

        def nurse() -> None:
            if inducts:
                importlib.import_module("skerry.site.induct")
            Nursery(stage, theirs, partial(live, stage)).serve()

        self._start(
            "inducts" if inducts else "nodes", "harness", nurse, [theirs.fileno(), *stage.wire_fds.values()]
        )
        theirs.close()
        return ours

    def _start_live_floor(self) -> None:
        stage = self._stage

        def watch() -> None:
            os.nice(10)
            select.select([listener], [], [])  # it loads nothing until somebody looks
            from skerry.live import serve

            serve(stage.folder, listener, stage.out / "endpoints.json", whole=stage.machines.count == 1)

        with bind_tcp((stage.machines.listen, 0)) as listener:
            listener.listen()
            self.live_port = listener.getsockname()[1]
            self._start(_LIVE, _LIVE, watch, [listener.fileno()])

    def _start_emulator(self) -> None:
        from skerry.harness.radio_emulator import emulator_processes

        for name, body, keep in emulator_processes(self._stage):
            self._start(name, "emulator", body, [sock.fileno() for sock in keep])
