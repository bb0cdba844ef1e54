"""The order in which parcels stand on a belt, and the taking off of those that have been diverted.

A first-in, first-out belt gives up only its head, so a diverted parcel stays on it until it gets there. If a
scanner at the head says which parcel that is, nothing else counts. Without one, parcels are taken to stand in
the order in which they were admitted, and each has a *place* in that order, which the belt's file keeps.
"""

from collections.abc import Container, Iterable

from skerry.model.ports import Label, NodeContext
from skerry.transfer.hardware import Conveyor


class BeltOrder:
    def __init__(self, context: NodeContext, conveyor: Conveyor, places: dict[str, int], last: int) -> None:
        self._context = context
        self._conveyor = conveyor
        self._last = last
        self._to_take_off: dict[str, int] = {}  # by their places; only without a scanner
        self.places = places
        """Of the parcels that wait or are in doubt."""

    def admit(self, task: str) -> None:
        if task not in self.places:
            self._last = self.places[task] = self._last + 1

    def take_off(self, task: str, place: int) -> None:
        """Now, or once it is the head."""
        if not self._context.equipment.is_fifo:
            self._conveyor.divert(task)
        elif (seen := self._conveyor.scan_head()) is None:
            self._to_take_off[task] = place
        elif seen and seen[0].task == task:
            self._conveyor.divert(task)

    def is_to_take_off(self, task: str) -> bool:
        return task in self._to_take_off

    def head(self, listed: Iterable[Label], diverted: Container[str]) -> Label | None:
        """After taking off the diverted parcels that are in front.

        If a gap follows them, it is the last of those, since the head has not been empty all along.
        """
        taken_off: dict[str, Label] = {}
        while seen := self._conveyor.scan_head():
            if (task := seen[0].task) not in diverted or task in taken_off:
                return seen[0]
            self._conveyor.divert(task)
            taken_off[task] = seen[0]
        return self._first_of(listed) if seen is None else next(reversed(taken_off.values()), None)

    def _first_of(self, listed: Iterable[Label]) -> Label | None:
        first = min(listed, key=lambda label: self.places[label.task], default=None)
        for task in sorted(self._to_take_off, key=self._to_take_off.__getitem__):
            if first is None or self._to_take_off[task] < self.places[first.task]:
                del self._to_take_off[task]
                self._conveyor.divert(task)
        return first
