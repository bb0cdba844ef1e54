"""The radio and the dock link of a mirror, which has neither."""

import os
from collections.abc import Sequence

from skerry.runtime.drivers.interfaces import Napping


class Unplugged(Napping):
    """A driver on which nothing ever arrives, and whatever is sent is lost."""

    mtu, kbit_s = 0, 0.0

    def __init__(self) -> None:
        self._pipe = os.pipe()

    def close(self) -> None:
        for end in self._pipe:
            os.close(end)

    def fileno(self) -> int:
        return self._pipe[0]

    def drain(self) -> Sequence[bytes]:
        return ()

    def send(self, *what: object, **how: object) -> None:
        pass

    def sleep_through(self, digest: bytes) -> None:
        pass
