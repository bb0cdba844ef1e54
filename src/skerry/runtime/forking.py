"""Forking, such that nothing outlives the command.

Every child asks the kernel for SIGKILL when its parent dies. That needs no help from the parent, goes down
the whole tree, and reaches a process that is stopped.
"""

import ctypes
import os
import signal
from collections.abc import Callable, Iterable
from pathlib import Path

_PR_SET_PDEATHSIG = 1
_PR_SET_NAME = 15
_HIGHEST_FD = 1 << 20

_libc = ctypes.CDLL(None)


def tie_to(parent: int) -> bool:
    """For a child that has just been forked. False if its parent has died already."""
    _libc.prctl(_PR_SET_PDEATHSIG, ctypes.c_ulong(signal.SIGKILL))
    return os.getppid() == parent


def fork_tied(name: str, body: Callable[[], int], keep: Iterable[int] = ()) -> int:
    """Runs `body`, which returns an exit status, in a child that has only `keep` of the open files."""
    prctl, parent = _libc.prctl, os.getpid()
    if pid := os.fork():
        return pid
    status = 1
    try:
        if tie_to(parent):
            prctl(_PR_SET_NAME, name.encode())
            _leave_parent(keep)
            status = body()
    finally:
        os._exit(status)


def detach(log_file: Path) -> None:
    """Gives this process a session of its own, which Ctrl-C doesn't reach, and sends its output to a file."""
    os.setsid()
    log = os.open(log_file, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)
    os.dup2(log, 1)
    os.dup2(log, 2)
    os.close(log)


def _leave_parent(keep: Iterable[int]) -> None:
    signal.set_wakeup_fd(-1)
    for number in (signal.SIGINT, signal.SIGTERM, signal.SIGCHLD):
        signal.signal(number, signal.SIG_DFL)
    first = 3
    for fd in (*sorted(keep), _HIGHEST_FD):
        os.closerange(first, fd)
        first = fd + 1
