"""Switches and a trace for the trials of journal 3121."""
import os, time
TIE_S = float(os.environ.get("TRIAL_TIE_S", 0.7))
SURGE = bool(os.environ.get("TRIAL_SURGE"))
AGAIN = bool(os.environ.get("TRIAL_AGAIN"))
_PATH = os.environ.get("TRIAL_TRACE")
_fds = {}
def trace(what, node, record, logical_s, *more):
    if _PATH:
        if (pid := os.getpid()) not in _fds:
            _fds[pid] = os.open(_PATH, os.O_WRONLY | os.O_APPEND | os.O_CREAT)
        os.write(_fds[pid], f"{record.hex()} {logical_s:.3f} {what} {node} {','.join(map(str, more))}-\n".encode())
