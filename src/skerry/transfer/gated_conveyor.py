"""A `Conveyor` that lets a parcel on or takes it off only once the station's disk has the reason for that.

A diversion also waits for the belt's file, which must never forget one. Until then its scans show
the belt as it will be.
"""

from collections.abc import Iterable, Sequence
from functools import partial

from skerry.model.node_names import NodeId
from skerry.model.ports import UNKNOWN_PARCEL, Label
from skerry.model.write_behind import BELT_FILE_FAILING, WriteBehindDisk
from skerry.transfer.hardware import Conveyor, Monitor, monitor_of


class GatedConveyor(Monitor):
    def __init__(self, conveyor: Conveyor, disk: WriteBehindDisk, file: WriteBehindDisk) -> None:
        self._conveyor = conveyor
        self._monitor = monitor_of(conveyor)
        self.profile = self._monitor.profile
        self._disk = disk
        self._file = file
        self._coming: dict[str, Label] = {}
        self._going: set[str] = set()

    def admit(self, label: Label) -> None:
        is_new, self._coming[label.task] = label.task not in self._coming, label
        if is_new:
            self._disk.then(lambda: self._conveyor.admit(self._coming.pop(label.task)))

    def divert(self, task: str) -> None:
        if task == UNKNOWN_PARCEL.task:  # no file lists it, and later another may stand in its place
            self._conveyor.divert(task)
        elif task not in self._going:
            self._going.add(task)
            self._file.then(partial(self._take_off, task))

    def backlog(self) -> int:
        return len(self._going) + self._monitor.backlog()

    def _take_off(self, task: str) -> None:
        self._going.remove(task)
        self._conveyor.divert(task)

    def scan(self) -> Sequence[Label] | None:
        if (seen := self._conveyor.scan()) is None or not (self._coming or self._going):
            return seen
        labels = {label.task: label for label in seen} | self._coming
        return [label for task, label in labels.items() if task not in self._going]

    def unscanned(self) -> set[str]:
        shown = (label.task for label in self._conveyor.scan() or ())
        return set(self._coming).difference(shown) | self._monitor.unscanned()

    def scan_head(self) -> Sequence[Label] | None:
        """A parcel that is still to come is not shown, since another may reach the head first."""
        if (seen := self._conveyor.scan_head()) is None:
            return None
        return [label for label in seen if label.task not in self._going]

    def is_clear(self) -> bool:
        return self._conveyor.is_clear()

    def open(self, task: str, robot: NodeId, token: str) -> None:
        self._conveyor.open(task, robot, token)

    def close(self, task: str) -> None:
        self._conveyor.close(task)

    def has_passed(self, task: str) -> bool | None:
        return self._conveyor.has_passed(task)

    def age_s(self, task: str) -> float:
        return self._monitor.age_s(task)

    def is_waiting(self, task: str) -> bool | None:
        return self._monitor.is_waiting(task)

    def withdraw(self, task: str) -> None:
        self._monitor.withdraw(task)

    def fault(self) -> str:
        return self._monitor.fault() if self._file.is_writable() else BELT_FILE_FAILING

    def on_listed(self, labels: Iterable[Label]) -> None:
        self._monitor.on_listed(labels)
