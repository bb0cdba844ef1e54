"""Writes log lines from a thread of its own, so that a collector that stalls holds no node up.

A node may be killed at any moment. So while the collector keeps up, whoever logs a line waits for its write.
"""

import logging
import os
import threading
from collections import deque
from contextlib import suppress

BACKLOG_BYTES = 1 << 20
_WRITE_S = 0.02
_FLUSH_S = 1.0


class LogWriter(logging.Handler):
    def __init__(self, descriptor: int) -> None:
        super().__init__()
        self._descriptor = descriptor
        self._lines: deque[bytes] = deque()  # the first is being written
        self._bytes = 0  # of those
        self._changed = threading.Condition()
        self._thread = threading.Thread(target=self._work, name="log", daemon=True)

    def is_full(self) -> bool:
        return self._bytes >= BACKLOG_BYTES

    def emit(self, record: logging.LogRecord) -> None:
        try:
            line = f"{self.format(record)}\n".encode()
            if self._thread.ident is None:
                self._thread.start()
        except Exception:  # as for any handler, that must not stop the caller
            self.handleError(record)
            return
        with self._changed:
            self._lines.append(line)
            self._bytes += len(line)
            self._changed.notify_all()
            if len(self._lines) == 1:
                self._changed.wait_for(lambda: not self._lines, _WRITE_S)

    def flush(self) -> None:
        with self._changed:
            self._changed.wait_for(lambda: not self._lines, _FLUSH_S)

    def give_up_if_stalled(self) -> None:
        """For a process that is about to end, whose last words would otherwise keep it from that."""
        self.flush()
        if self._lines:
            with suppress(OSError):
                os.dup2(os.open(os.devnull, os.O_WRONLY), self._descriptor)

    def _work(self) -> None:
        while True:
            with self._changed:
                self._changed.wait_for(lambda: self._lines)
            rest = self._lines[0]
            with suppress(OSError):  # the collector has gone, or its disk is full
                while rest:
                    rest = rest[os.write(self._descriptor, rest) :]
            with self._changed:
                self._bytes -= len(self._lines.popleft())
                self._changed.notify_all()
