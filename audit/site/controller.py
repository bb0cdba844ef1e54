"""A controller of belts and chutes with sensors, written from the registers in docs/hardware.md.

It speaks Modbus TCP's functions 3 and 16. A vehicle's pick takes whichever parcel the belt presents, whatever
its robot believes, and each move of a parcel goes into the record.
"""

import struct
import threading
import time
from collections import Counter
from contextlib import suppress
from socketserver import StreamRequestHandler, ThreadingTCPServer

from audit.site.deployment import OPERATOR
from audit.site.record import Record

_PORT = 5020
_READ, _WRITE = 3, 16
_ADMIT, _PRESENT, _WITHDRAW, _DIVERT = 1, 2, 3, 4


class Controller(ThreadingTCPServer):
    daemon_threads, request_queue_size = True, 64

    def __init__(self, record: Record, stations: list[str]) -> None:
        super().__init__(("", _PORT), _Connection)  # the story has a network namespace of its own
        self._record, self._stations, self._lock = record, stations, threading.Lock()
        self.is_on, self.is_hanging = True, False
        self._starts = 1
        self._places: dict[str, str] = {}
        self._presented: dict[str, str] = {}
        self._decks: dict[str, str] = {}
        self._answers: dict[str, list[int]] = {}
        self._counts: Counter[str] = Counter()
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def tables(self) -> dict[str, str]:
        """For each station's file."""
        return {
            name: f"\n[{'belt' if name.startswith('induct') else 'chute'}]\n"
            f'kind = "modbus"\ncontroller = "{OPERATOR}:{_PORT}"\nunit = {unit}\n'
            for unit, name in enumerate(self._stations, 1)
        }

    def switch(self, on: bool) -> None:
        """It keeps its parcels through a power cut, but its chutes count nothing meanwhile."""
        with self._lock:
            self.is_on, self._starts = on, self._starts + on
        self._record.add("controller", on=on)

    def move(self, robot: str, action: str, station: str) -> None:
        with self._lock:
            if action == "pick" and (uid := self._presented.pop(station, None)):
                self._decks[robot] = uid
                self._put(uid, robot)
            elif action == "drop" and (uid := self._decks.pop(robot, None)):
                self._counts[station] += self.is_on
                self._put(uid, station)

    def answer(self, unit: int, request: bytes) -> bytes:
        (function, first, count), station = struct.unpack(">BHH", request[:5]), self._stations[unit - 1]
        with self._lock:
            if function == _WRITE:
                command, uid, _, number = struct.unpack(">H96s64sH", request[6:])
                self._answers[station] = [number, self._obey(station, command, uid.rstrip(b"\0").decode())]
                return request[:5]
            kind, own_number = station.split("-")
            registers = [21201 if kind == "induct" else 21301, int(own_number), self._starts]
            registers += [int(time.time() * 10) % 65536, 1]
            registers += self._answers.get(station, [self._counts[station]]) + [0] * 200
            return struct.pack(f">BB{count}H", _READ, 2 * count, *registers[first : first + count])

    def _put(self, uid: str, place: str) -> None:
        self._places[uid] = place
        self._record.add("sensed", uid=uid, place=place)

    def _obey(self, belt: str, command: int, uid: str) -> int:
        """Returns where the parcel is, as register 6 has it."""
        if command == _ADMIT and uid not in self._places:
            self._put(uid, belt)
        if self._places.get(uid) == belt:
            if command == _PRESENT:
                self._presented[belt] = uid
            if command in (_WITHDRAW, _DIVERT) and self._presented.get(belt) == uid:
                del self._presented[belt]
            if command == _DIVERT:
                self._put(uid, "diverted")
        return {None: 0, belt: 2, "diverted": 4}.get(self._places.get(uid), 3)


class _Connection(StreamRequestHandler):
    server: Controller

    def handle(self) -> None:
        with suppress(OSError):
            while len(head := self.rfile.read(7)) == 7 and self.server.is_on:
                transaction, _, length, unit = struct.unpack(">HHHB", head)
                request = self.rfile.read(length - 1)
                if not self.server.is_hanging:
                    answer = self.server.answer(unit, request)
                    self.wfile.write(struct.pack(">HHHB", transaction, 0, len(answer) + 1, unit) + answer)
