"""One station's block of holding registers in a controller, and the status with which each block begins."""

import logging
from collections.abc import Callable, Sequence
from enum import IntEnum
from typing import Annotated, Self

from msgspec import Meta
from pymodbus.client import ModbusTcpClient
from pymodbus.exceptions import ModbusException
from pymodbus.pdu import ModbusPdu

from skerry.model.node_names import name_of, number_of
from skerry.runtime.config_files import HostPort, Table, address_of
from skerry.runtime.drivers.interfaces import node_clock
from skerry.runtime.drivers.plugins import Place

ANSWER_S = 1.0
CLEAR, FULL = 1, 2  # in `Register.FLAGS`

_HEARTBEAT_S = 2.0

logging.getLogger("pymodbus").setLevel(logging.CRITICAL)  # it would log each failed try, five a second


class Register(IntEnum):
    MAP = 0
    STATION = 1
    STARTS = 2
    HEARTBEAT = 3
    FLAGS = 4


class Settings(Table, frozen=True, kw_only=True):
    controller: HostPort
    """The controller's address, as HOST:PORT."""
    unit: Annotated[int, Meta(ge=0, le=255)] = 1
    """Its Modbus unit id."""
    first_register: Annotated[int, Meta(ge=0, le=65_336)] = 0
    """The first of this station's 200 holding registers, counted from 0."""


class Controller:
    """Each call raises OSError unless the controller runs, and this block is this station's."""

    map_id: int
    status_registers: int

    def __init__(self, settings: Settings, place: Place) -> None:
        host, port = address_of(settings.controller)
        self._settings = settings
        self._me = place.context.me
        self._client = ModbusTcpClient(host, port=port, timeout=ANSWER_S, retries=0)
        self._heartbeat, self._beat_at = -1, node_clock()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._client.close()

    def is_clear(self) -> bool:
        return bool(self.status()[Register.FLAGS] & CLEAR)

    def status(self) -> Sequence[int]:
        status = self._execute(self._client.read_holding_registers, 0, count=self.status_registers).registers
        expected = [self.map_id, number_of(self._me)]
        if len(status) != self.status_registers or status[: Register.STARTS] != expected:
            where = f"register {self._settings.first_register}"
            raise self.failure(f"has {status[:2]} at {where}, where {name_of(self._me)} expects {expected}")
        if status[Register.HEARTBEAT] != self._heartbeat:
            self._heartbeat, self._beat_at = status[Register.HEARTBEAT], node_clock()
        elif node_clock() > self._beat_at + _HEARTBEAT_S:
            raise self.failure("answers, but its heartbeat has stopped")
        return status

    def write(self, register: int, values: list[int]) -> None:
        self._execute(self._client.write_registers, register, values=values)

    def failure(self, what: str) -> OSError:
        return OSError(f"the controller at {self._settings.controller} {what}")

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
