"""The controllers of belts and chutes, as docs/drivers.md describes them, over Modbus TCP."""

import re
import socket
import struct
import threading
import time
from contextlib import suppress

from audit.site.clients import Parcel
from audit.site.deployment import CLIENTS
from audit.site.hall import Hall

_REGISTERS, _BELT_MAP, _CHUTE_MAP = 200, 21202, 21301
_READ = 3  # any other request of a station is a write of several registers
_ADMIT, _PRESENT, _WITHDRAW, _DIVERT = 1, 2, 3, 4
_UNKNOWN, _SEEN, _PICKED, _DIVERTED = 0, 2, 3, 4


def _number(station: str) -> int:
    return int(station.partition("-")[2])


def _port(station: str) -> int:
    return (5000 if station.startswith("induct") else 5100) + _number(station)


def controller_table(station: str) -> str:
    table = "belt" if station.startswith("induct") else "chute"
    return f'\n[{table}]\nkind = "modbus"\ncontroller = "{CLIENTS}:{_port(station)}"\n'


class Controller:
    def __init__(self, hall: Hall, station: str, register_map: int) -> None:
        self._hall, self._station = hall, station
        self._registers = [register_map, _number(station), 1, 0, 1] + [0] * (_REGISTERS - 5)
        self._off_until = 0.0

    def run(self) -> None:
        with socket.create_server((CLIENTS, _port(self._station))) as server:
            while True:
                threading.Thread(target=self._serve, args=server.accept()[:1], daemon=True).start()

    def restart(self, seconds: float) -> None:
        """It answers nobody for that long. A presented parcel stays where a vehicle can get it."""
        with self._hall.lock:
            self._off_until = time.time() + seconds
            self._registers[2] += 1
            self._hall.record.add("controller_off", station=self._station, seconds=seconds)

    def _serve(self, connection: socket.socket) -> None:
        with suppress(OSError), connection, connection.makefile("rb") as stream:
            while len(header := stream.read(7)) == 7 and time.time() > self._off_until:
                request = stream.read(int.from_bytes(header[4:6]) - 1)
                with self._hall.lock:
                    answer = self._answer(request)
                connection.sendall(header[:4] + (len(answer) + 1).to_bytes(2) + header[6:] + answer)

    def _answer(self, request: bytes) -> bytes:
        function, first, count = struct.unpack_from(">BHH", request)
        if function != _READ:
            self._registers[first : first + count] = struct.unpack_from(f">{count}H", request, 6)
        self._registers[3] = int(time.time() * 10) % 65536
        self._scan()
        values = struct.pack(f">BB{count}H", function, 2 * count, *self._registers[first : first + count])
        return values if function == _READ else request[:5]

    def _scan(self) -> None:
        """Brings the registers up to date."""
        raise NotImplementedError


class ChuteController(Controller):
    """Its sensor counts the parcels that go down."""

    def __init__(self, hall: Hall, station: str) -> None:
        super().__init__(hall, station, _CHUTE_MAP)

    def _scan(self) -> None:
        self._registers[5] = self._hall.dropped[self._station]


class BeltController(Controller):
    """It can present any parcel. A parcel comes onto the belt when it is first admitted."""

    def __init__(self, hall: Hall, station: str) -> None:
        super().__init__(hall, station, _BELT_MAP)
        self._belt = hall.stands[station]
        self._parcels: dict[str, Parcel] = {}
        self._diverted: set[str] = set()
        self._last_named = self._last_presented = ""
        hall.presented[station] = None

    def _scan(self) -> None:
        registers = self._registers
        if registers[182] == registers[2] and registers[183] == (registers[5] + 1) % 65536:
            self._obey(registers[100], struct.pack(">48H", *registers[101:149]).rstrip(b"\0").decode())
            registers[5] = registers[183]
        registers[6], registers[57] = self._where(self._last_named), self._where(self._last_presented)

    def _obey(self, command: int, task: str) -> None:
        self._last_named, presented = task, self._hall.presented
        if command == _ADMIT and task not in self._parcels:
            barcode, attempt = re.findall(r"^(.*)#(\d+)@", task)[0]
            self._parcels[task] = Parcel(barcode, self._station, attempt=int(attempt))
            self._belt.append(self._parcels[task])
        parcel = self._parcels.get(task)
        if command == _PRESENT:
            presented[self._station], self._last_presented = parcel, task
        elif command == _WITHDRAW and presented[self._station] is parcel:
            presented[self._station] = None
        elif command == _DIVERT and parcel in self._belt:
            self._belt.remove(parcel)
            self._diverted.add(task)

    def _where(self, task: str) -> int:
        parcel = self._parcels.get(task)
        if parcel in self._belt:
            return _SEEN
        return _DIVERTED if task in self._diverted else _PICKED if parcel in self._hall.picked else _UNKNOWN
