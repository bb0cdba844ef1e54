"""A belt whose controller tracks each parcel. It takes one numbered command at a time, about one parcel, and
answers with that number and with where the parcel is."""

import secrets
import struct
import time
from collections.abc import Sequence
from enum import IntEnum

from skerry.model.node_names import NOBODY, NodeId
from skerry.model.ports import UNKNOWN_PARCEL, Label
from skerry.model.task_id import barcode_of
from skerry.runtime.drivers.interfaces import node_clock
from skerry.runtime.drivers.modbus import controller
from skerry.runtime.drivers.plugins import Driver, Place

_ANSWERED, _ANSWER, _HEAD, _HEAD_ID, _COMMAND = 5, 6, 7, 8, 100
_ID_REGISTERS, _BARCODE_REGISTERS = 48, 32
_NO_HEAD, _KNOWN_HEAD = 0, 1
_NUMBERS = 65_535
_LOOK_AGAIN_S = 0.005


class Command(IntEnum):
    ADMIT = 1
    PRESENT = 2
    WITHDRAW = 3
    DIVERT = 4
    LOCATE = 5


class Where(IntEnum):
    UNKNOWN = 0
    EXPECTED = 1
    ON_THE_BELT = 2
    PICKED = 3
    DIVERTED = 4


class Settings(controller.Settings, frozen=True, kw_only=True):
    # On, the station sees which parcel is at the head, so one that is out of order can't be loaded as
    # another. How often that happens was not measured. It is off because a controller without a scanner would
    # seem to have an empty belt. Turn it on wherever there is one. See journal/310-drivers-by-name.md.
    head_scanner: bool = False
    """Only for a first-in, first-out belt: the controller fills registers 7 to 55."""


class ModbusBelt(controller.Controller):
    map_id = 21_201
    status_registers = _HEAD_ID + _ID_REGISTERS

    def __init__(self, settings: Settings, place: Place) -> None:
        super().__init__(settings, place)
        self._number = secrets.randbelow(_NUMBERS)  # the last start may have left a command unanswered
        self._presented: set[str] = set()

    def is_clear(self) -> bool:
        """A controller can't tell vehicles apart, so one that came back late would take another's parcel."""
        return super().is_clear() and not self._presented

    def admit(self, label: Label) -> None:
        self._command(Command.ADMIT, label.task)

    def open(self, task: str, robot: NodeId, token: str) -> None:
        self._presented.add(task)
        self._command(Command.PRESENT, task)

    def close(self, task: str) -> None:
        self._command(Command.WITHDRAW, task)
        self._presented.discard(task)

    def divert(self, task: str) -> None:
        self._command(Command.DIVERT, task)

    def has_passed(self, task: str) -> bool | None:
        where = self._command(Command.LOCATE, task)
        return None if where is Where.UNKNOWN else where is Where.PICKED

    def is_waiting(self, task: str) -> bool:
        return self._command(Command.LOCATE, task) is Where.ON_THE_BELT

    def _command(self, command: Command, task: str) -> Where:
        last_answered = self.status()[_ANSWERED]
        while (number := self._number % _NUMBERS + 1) == last_answered:
            self._number = number
        self._number = number
        parcel = [*_registers(task, _ID_REGISTERS), *_registers(barcode_of(task), _BARCODE_REGISTERS)]
        self.write(_COMMAND, [command, *parcel, number])  # the number is last, for one that copies in order
        give_up_at = node_clock() + controller.ANSWER_S
        while (status := self.status())[_ANSWERED] != number:
            if node_clock() > give_up_at:
                raise self.failure(f"has not carried out the command {command.name}")
            time.sleep(_LOOK_AGAIN_S)
        return Where(status[_ANSWER])


class ScanningModbusBelt(ModbusBelt):
    def scan_head(self) -> Sequence[Label]:
        status = self.status()
        if status[_HEAD] != _KNOWN_HEAD:
            return [] if status[_HEAD] == _NO_HEAD else [UNKNOWN_PARCEL]
        task = struct.pack(f">{_ID_REGISTERS}H", *status[_HEAD_ID:]).partition(b"\0")[0]
        return [Label(task.decode("ascii"), self._me, NOBODY)]


def _registers(text: str, count: int) -> Sequence[int]:
    return struct.unpack(f">{count}H", text.encode("ascii").ljust(2 * count, b"\0"))


def _open(settings: Settings, place: Place) -> ModbusBelt:
    return (ScanningModbusBelt if settings.head_scanner else ModbusBelt)(settings, place)


DRIVER = Driver(Settings, _open)
