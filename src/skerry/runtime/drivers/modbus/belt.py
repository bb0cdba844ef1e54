"""A belt whose controller tracks each parcel. It takes one command at a time, about one parcel.

A write may reach the controller long after it was given up, and even after this process has ended. So the
controller carries a command out only if it has the next *number*, and names the controller's present *run*,
which is the value of `Register.STARTS`. Once any command has taken a number, any other with it is void.

If a command is unanswered, an answer with its number could be its own or a successor's. So the successor is
always a command that does nothing. The same holds at a start.

The controller tells of the presented parcel in its status, so following a transfer takes no command.
"""

import struct
import time
from collections.abc import Sequence
from enum import IntEnum

from skerry.model.node_names import NOBODY, NodeId
from skerry.model.ports import UNKNOWN_PARCEL, Label
from skerry.model.task_id import barcode_of
from skerry.runtime.drivers.interfaces import node_clock
from skerry.runtime.drivers.modbus import controller
from skerry.runtime.drivers.modbus.controller import LOOK_AGAIN_S, Register
from skerry.runtime.drivers.plugins import Driver, Place

_ANSWERED, _ANSWER, _HEAD, _HEAD_ID, _HEAD_COUNT, _PRESENTED, _COMMAND = 5, 6, 7, 8, 56, 57, 100
_ID_REGISTERS, _BARCODE_REGISTERS = 48, 32
_NO_HEAD, _KNOWN_HEAD = 0, 1
_NUMBERS = 65_536
_CARRY_OUT_S = 1.5  # the controller has 1 s, and the rest is for the link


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
    # On, a first-in, first-out belt goes on by itself where a blind stand would stop and ask a person
    # (journal/2140-a-blind-stand-stops.md). It is off because it needs a scanner at the belt's head. Turn it
    # on if the controller reports what that scanner reads.
    head_scanner: bool = False


class ModbusBelt(controller.Controller):
    withdraws = True
    map_id = 21_202
    former_map_ids = (21_201,)
    status_registers = _PRESENTED + 1

    def __init__(self, settings: Settings, place: Place) -> None:
        super().__init__(settings, place)
        self._is_answered = False  # the last command, which may be that of an earlier process
        self._opened_in: dict[str, int] = {}  # the run in which each open parcel was first presented
        self._closed: dict[str, int] = {}  # likewise for the last one closed, which is still asked about
        self._presented: tuple[str, int] | None = None  # the latest parcel, and in which run

    def is_clear(self) -> bool:
        """A controller can't tell vehicles apart, so one that came back late would take another's parcel."""
        return super().is_clear() and not self._opened_in

    def admit(self, label: Label) -> None:
        self._command(Command.ADMIT, label.task)

    def open(self, task: str, robot: NodeId, token: str) -> None:
        run = self._present(task)[Register.STARTS]
        self._opened_in[task] = self._opened_in.pop(task, run)

    def close(self, task: str) -> None:
        self._command(Command.WITHDRAW, task)
        if task in self._opened_in:
            self._closed = {task: self._opened_in.pop(task)}

    def divert(self, task: str) -> None:
        self._command(Command.DIVERT, task)

    def has_passed(self, task: str) -> bool | None:
        """A restart may have withdrawn the parcel, so the vehicle's word can't stand in for the sensor's."""
        where, has_restarted = self._locate(task)
        return None if where is Where.UNKNOWN and not has_restarted else where is Where.PICKED

    def is_waiting(self, task: str) -> bool | None:
        """A controller that has restarted may have missed the pick, and only remember the parcel."""
        where, has_restarted = self._locate(task)
        if where is Where.UNKNOWN or (where is Where.ON_THE_BELT and has_restarted):
            return None
        return where is Where.ON_THE_BELT

    def _locate(self, task: str) -> tuple[Where, bool]:
        """Where the parcel is said to be, and whether the controller has restarted since its `open`."""
        if task == next(reversed(self._opened_in), None):
            status = self.status()
            if self._presented != (task, status[Register.STARTS]):
                status = self._present(task)
            where = status[_PRESENTED]
        else:
            status = self._command(Command.LOCATE, task)
            where = status[_ANSWER]
        run = status[Register.STARTS]
        return Where(where), (self._closed | self._opened_in).get(task, run) != run

    def _present(self, task: str) -> Sequence[int]:
        self._presented = None
        status = self._command(Command.PRESENT, task)
        self._presented = task, status[Register.STARTS]
        return status

    def _command(self, command: Command, task: str, seen: Sequence[int] = ()) -> Sequence[int]:
        """Gives the status that answers it. `seen` is the status on which it rests, if not the present."""
        status = self.status()
        if not self._is_answered:
            status = self._exchange(Command.LOCATE, "", status, status[_HEAD_COUNT])
        seen = seen or status
        if seen[Register.STARTS] != status[Register.STARTS]:
            return status
        return self._exchange(command, task, status, seen[_HEAD_COUNT])

    def _exchange(self, command: Command, task: str, before: Sequence[int], head_count: int) -> Sequence[int]:
        run, number = before[Register.STARTS], (before[_ANSWERED] + 1) % _NUMBERS
        parcel = [*_registers(task, _ID_REGISTERS), *_registers(barcode_of(task), _BARCODE_REGISTERS)]
        self._is_answered = False
        # The number is last, for a controller that copies the registers in order.
        self.write(_COMMAND, [command, *parcel, head_count, run, number])
        give_up_at = node_clock() + _CARRY_OUT_S
        while (status := self.status())[Register.STARTS] == run:
            if status[_ANSWERED] == number:
                self._is_answered = True
                return status
            if node_clock() > give_up_at:
                raise self.failure(f"has not carried out the command {command.name}")
            time.sleep(LOOK_AGAIN_S)
        raise self.failure(f"has restarted during the command {command.name}")


class ScanningModbusBelt(ModbusBelt):
    _scanned: Sequence[int] = ()  # the status that last showed the head

    def scan_head(self) -> Sequence[Label]:
        self._scanned = status = self.status()
        if status[_HEAD] != _KNOWN_HEAD:
            return [] if status[_HEAD] == _NO_HEAD else [UNKNOWN_PARCEL]
        task = struct.pack(f">{_ID_REGISTERS}H", *status[_HEAD_ID:_HEAD_COUNT]).partition(b"\0")[0]
        return [Label(task.decode("ascii"), self._me, NOBODY)]

    def divert(self, task: str) -> None:
        """A parcel that has no id is named by its place among those that have come to the head."""
        if task:
            super().divert(task)
        elif self._scanned:
            self._command(Command.DIVERT, task, self._scanned)


def _registers(text: str, count: int) -> Sequence[int]:
    return struct.unpack(f">{count}H", text.encode("ascii").ljust(2 * count, b"\0"))


def _open(settings: Settings, place: Place) -> ModbusBelt:
    return (ScanningModbusBelt if settings.head_scanner else ModbusBelt)(settings, place)


DRIVER = Driver(Settings, _open)
