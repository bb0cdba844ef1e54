"""Wakes a node's event loop for hardware that has to be asked."""

import os
import threading
import time
from collections.abc import Sequence
from contextlib import suppress

TICK_S = 0.05


class Wakeup:
    """A pipe that is readable on a steady tick, if it has one, and whenever any thread rings it."""

    def __init__(self, tick_s: float | None = TICK_S) -> None:
        self._read_end, self._write_end = os.pipe()
        os.set_blocking(self._read_end, False)
        os.set_blocking(self._write_end, False)
        if tick_s is not None:
            threading.Thread(target=self._tick, args=(tick_s,), name="wakeup", daemon=True).start()

    def fileno(self) -> int:
        return self._read_end

    def ring(self) -> None:
        with suppress(BlockingIOError):
            os.write(self._write_end, b"!")

    def drain(self) -> Sequence[bytes]:
        with suppress(BlockingIOError):
            return (os.read(self._read_end, 65536),)
        return ()

    def _tick(self, tick_s: float) -> None:
        while True:
            time.sleep(tick_s)
            self.ring()
