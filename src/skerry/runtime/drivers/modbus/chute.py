"""A chute whose controller counts the parcels that go down it, and says when it is full."""

from collections.abc import Sequence

from skerry.model.node_names import NodeId
from skerry.runtime.drivers.modbus.controller import FULL, Controller, Register, Settings
from skerry.runtime.drivers.parcel_counter import ParcelCounter
from skerry.runtime.drivers.plugins import Driver, Place

_COUNT = 5


class ModbusChute(Controller):
    map_id = 21_301
    status_registers = _COUNT + 1

    def __init__(self, settings: Settings, place: Place) -> None:
        super().__init__(settings, place)
        self._counter = ParcelCounter(place)
        self.can_tell = self._counter.can_tell

    def status(self) -> Sequence[int]:
        status = super().status()
        self._counter.read(status[_COUNT], status[Register.STARTS])
        return status

    def is_full(self) -> bool:
        return bool(self.status()[Register.FLAGS] & FULL)

    def open(self, task: str, robot: NodeId, token: str) -> None:
        self.status()
        self._counter.open(task)

    def has_passed(self, task: str) -> bool | None:
        if self._counter.has_passed(task) is False:
            self.status()
        return self._counter.has_passed(task)

    def close(self, task: str) -> None:
        self._counter.close(task)


DRIVER = Driver(Settings, ModbusChute)
