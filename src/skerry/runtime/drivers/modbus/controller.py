"""One station's block of holding registers in a controller, and the status with which each block begins."""

import logging
import time
from collections.abc import Callable, Sequence
from enum import IntEnum
from math import inf
from typing import Annotated, Self

from msgspec import Meta
from pymodbus.client import ModbusTcpClient
from pymodbus.exceptions import ModbusException
from pymodbus.pdu import ModbusPdu

from skerry.model.node_names import name_of, number_of
from skerry.runtime.config_files import HostPort, Table, address_of
from skerry.runtime.drivers.interfaces import node_clock
from skerry.runtime.drivers.plugins import Place

LOOK_AGAIN_S = 0.005
CLEAR, FULL = 1, 2  # in `Register.FLAGS`

_ANSWER_S = 1.0
_HEARTBEAT_S = 1.0  # a status counts only if the heartbeat is known to have changed so lately

logging.getLogger("pymodbus").setLevel(logging.CRITICAL)  # it would log each failed try, five a second


class Register(IntEnum):
    MAP = 0
    STATION = 1
    STARTS = 2
    HEARTBEAT = 3
    FLAGS = 4


class Settings(Table, frozen=True, kw_only=True):
    controller: HostPort
    unit: Annotated[int, Meta(ge=0, le=255)] = 1
    first_register: Annotated[int, Meta(ge=0, le=65_336)] = 0


class Controller:
    """Each call raises OSError unless the controller runs, and this block is this station's."""

    map_id: int
    former_map_ids: tuple[int, ...] = ()
    status_registers: int

    def __init__(self, settings: Settings, place: Place) -> None:
        host, port = address_of(settings.controller)
        self._settings = settings
        self._me = place.context.me
        self._client = ModbusTcpClient(host, port=port, timeout=_ANSWER_S, retries=0)
        self._heartbeat, self._asked_at = -1, -inf  # of the last status
        self._beat_after = -inf

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._client.close()

    def is_clear(self) -> bool:
        return bool(self.status()[Register.FLAGS] & CLEAR)

    def status(self) -> Sequence[int]:
        """A program that has stopped may still serve its registers, so it takes two readings to trust one."""
        status, give_up_at = self._read_status(), node_clock() + _HEARTBEAT_S
        while self._asked_at > self._beat_after + _HEARTBEAT_S:
            if self._asked_at > give_up_at:
                raise self.failure("answers, but its heartbeat has stopped")
            time.sleep(LOOK_AGAIN_S)
            status = self._read_status()
        return status

    def write(self, register: int, values: list[int]) -> None:
        self._execute(self._client.write_registers, register, values=values)

    def failure(self, what: str) -> OSError:
        return OSError(f"the controller at {self._settings.controller} {what}")

    def _read_status(self) -> Sequence[int]:
        asked_at = node_clock()
        status = self._execute(self._client.read_holding_registers, 0, count=self.status_registers).registers
        if status and status[Register.MAP] in self.former_map_ids:
            raise self.failure(f"has the old register map {status[Register.MAP]}: update it to {self.map_id}")
        expected = [self.map_id, number_of(self._me)]
        if len(status) != self.status_registers or status[: Register.STARTS] != expected:
            where = f"register {self._settings.first_register}"
            raise self.failure(f"has {status[:2]} at {where}, where {name_of(self._me)} expects {expected}")
        if status[Register.HEARTBEAT] != self._heartbeat:
            self._beat_after = self._asked_at
        self._heartbeat, self._asked_at = status[Register.HEARTBEAT], asked_at
        return status

    def _execute(self, request: Callable[..., ModbusPdu], register: int, **more: object) -> ModbusPdu:
        address = self._settings.first_register + register
        try:
            answer = request(address, device_id=self._settings.unit, **more)
        except (ModbusException, OSError) as error:
            self._client.close()  # or a late answer could be taken for the next one
            raise self.failure("does not answer") from error
        if answer.isError():
            raise self.failure(f"refuses register {address} of unit {self._settings.unit}")
        return answer
