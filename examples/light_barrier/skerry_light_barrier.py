"""A chute with two light barriers, read as files, in the way that Linux shows a counter and an input pin.

One counts the parcels that slide past it, and the other is covered when the chute is full.
"""

from pathlib import Path

from skerry.drivers import Driver, ParcelCounter, Place, Settings


class Files(Settings, frozen=True):
    count: Path
    covered: Path


class Chute:
    """Any method may wait or raise. The station then unloads nothing, and says why."""

    def __init__(self, files: Files, place: Place) -> None:
        self._files = files
        self._counter = ParcelCounter(place)
        self.can_tell = self._counter.can_tell

    def is_full(self) -> bool:
        return int(self._files.covered.read_text()) != 0

    def open(self, task: str, robot: int, token: str) -> None:
        self._count()
        self._counter.open(task)

    def has_passed(self, task: str) -> bool | None:
        self._count()
        return self._counter.has_passed(task)

    def close(self, task: str) -> None:
        self._counter.close(task)

    def _count(self) -> None:
        self._counter.read(int(self._files.count.read_text()))


DRIVER = Driver(Files, Chute)
