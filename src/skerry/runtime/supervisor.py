"""Keeps one computer's nodes running, for `skerry up`.

A process that ends is started again after a second, unless its status is 2, which is a refusal that needs a
person, or somebody has stopped it with SIGTERM. The processes are forked, so that they share the memory and
the time of their imports.
"""

import gc
import os
import shutil
import signal
import sys
import time
import traceback
from collections.abc import Callable, Sequence
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple, Self

from skerry.model.errors import BadInput, RunFailed
from skerry.runtime.forking import detach, fork_tied

_REFUSED, _FAILED = 2, 3
_RESTART_S = 1.0
_LOG_BYTES = 10_000_000
_LAST_LINE_BYTES = 2000


class _Program(NamedTuple):
    body: Callable[[], object]
    keep: Sequence[int]


class Supervisor:
    """Within `with`, a signal to stop only makes `wait` return False. Leaving it stops the processes."""

    def __init__(self, logs: Path, say: Callable[[str], None], stop_s: float) -> None:
        """A process that is still there `stop_s` after SIGTERM is killed."""
        self._logs, self._say, self._stop_s = logs, say, stop_s
        self._programs: dict[str, _Program] = {}
        self._running: dict[int, str] = {}
        self._restart_at: dict[str, float] = {}
        self.stopped: set[str] = set()  # on purpose
        is_under_nohup = signal.getsignal(signal.SIGHUP) is signal.SIG_IGN
        self._stops = [signal.SIGINT, signal.SIGTERM] + [signal.SIGHUP] * (not is_under_nohup)

    def __enter__(self) -> Self:
        signal.pthread_sigmask(signal.SIG_BLOCK, self._stops)
        return self

    def __exit__(self, *_: object) -> None:
        for number in (signal.SIGTERM, signal.SIGKILL):
            give_up_at = time.monotonic() + self._stop_s
            for pid in self._running:
                os.kill(pid, number)
            while self._running and time.monotonic() < give_up_at:
                signal.sigtimedwait(self._stops, 0.02)
                self._reap()
        signal.pthread_sigmask(signal.SIG_UNBLOCK, self._stops)

    @property
    def alive(self) -> set[str]:
        """Those that run, or will again."""
        return {*self._running.values(), *self._restart_at}

    @property
    def must_stop(self) -> bool:
        """The next `wait` will say so."""
        return not signal.sigpending().isdisjoint(self._stops)

    def log_of(self, name: str) -> Path:
        return self._logs / f"{name}.log"

    def start(self, name: str, body: Callable[[], object], keep: Sequence[int] = ()) -> None:
        def run() -> int:
            self._logs.mkdir(exist_ok=True)  # somebody may have cleared it away
            detach(self.log_of(name))
            signal.pthread_sigmask(signal.SIG_UNBLOCK, self._stops)
            try:
                body()
            except (BadInput, RunFailed) as error:
                print(f"skerry: {error}", file=sys.stderr, flush=True)
                return _REFUSED if isinstance(error, BadInput) else _FAILED
            except Exception:
                traceback.print_exc()
                return _FAILED
            return 0

        self._programs[name] = _Program(body, keep)
        gc.freeze()  # or a child's first collection would copy the pages that they share
        self._running[fork_tied(name, run, keep)] = name

    def wait(self, for_s: float) -> bool:
        """Then sees to the processes that have ended. False if it is time to stop."""
        # A `sigtimedwait` that a suspension carries past its end returns random memory, so it must not wait.
        time.sleep(for_s)
        if signal.sigtimedwait(self._stops, 0):
            return False
        for name, status in self._reap():
            if status == _REFUSED:
                self._say(f"{name} refuses to run: {self._last_line(name)}")
            elif status == -signal.SIGTERM:
                self._say(f"{name} was stopped, and stays off.")
                self.stopped.add(name)
            else:
                how = f"signal {-status}" if status < 0 else f"status {status}: {self._last_line(name)}"
                self._say(f"{name} is started again. It ended with {how}")
                self._restart_at[name] = time.monotonic() + _RESTART_S
        for name in [name for name, at in self._restart_at.items() if at <= time.monotonic()]:
            with suppress(OSError):  # while the computer is short of memory, the others must run on
                self.start(name, *self._programs[name])
                del self._restart_at[name]
        for log in map(self.log_of, self._programs):
            with suppress(OSError):
                if log.stat().st_size > _LOG_BYTES:
                    shutil.copyfile(log, f"{log}.1")
                    os.truncate(log, 0)
        return True

    def _reap(self) -> list[tuple[str, int]]:
        ended = []
        while self._running and (child := os.waitpid(-1, os.WNOHANG))[0]:
            if name := self._running.pop(child[0], None):  # a container's first process inherits strangers
                ended.append((name, os.waitstatus_to_exitcode(child[1])))
        return ended

    def _last_line(self, name: str) -> str:
        try:
            end = self.log_of(name).read_bytes()[-_LAST_LINE_BYTES:]
        except OSError as error:
            return f"{self.log_of(name)}: {error.strerror}"
        return end.decode(errors="replace").strip().rpartition("\n")[2].removeprefix("skerry: ")
