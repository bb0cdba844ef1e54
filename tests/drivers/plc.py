"""A hall's belts and chutes behind pymodbus's server, written from the register map in docs/drivers.md.

Usage: python plc.py FOLDER. It reads `hall.json` there, and keeps its memory and the truth in `plc.json`.
Vehicles move its parcels, by the `picked` and `dropped` lines of their logs. What they do while it is off
still happens, but its chutes don't count that. No unknown parcel ever comes onto its belts.
"""

import asyncio
import json
import math
import struct
import sys
import time
from functools import partial
from pathlib import Path

from pymodbus.server import ModbusTcpServer
from pymodbus.simulator import DataType, SimData, SimDevice

ON_THE_BELT, PICKED, DIVERTED = 2, 3, 4


class Hall:
    def __init__(self, folder):
        self.folder, self.file = folder, folder / "plc.json"
        self.config = json.loads((folder / "hall.json").read_text())
        new = {name: {} for name in ("read", "where", "belt", "shown", "count", "deck", "place")}
        self.state = json.loads(self.file.read_text()) if self.file.exists() else new | {"starts": 0}
        self.state["starts"] += 1
        self.saved, self.latest = "", {}
        self.watch(is_blind=True)

    def save(self):
        if (text := json.dumps(self.state)) != self.saved:
            self.file.with_suffix(".new").write_text(text)
            self.file.with_suffix(".new").replace(self.file)
            self.saved = text

    def watch(self, is_blind=False):
        for vehicle in self.config["vehicles"]:
            with (self.folder / f"{vehicle}.log").open("ab+") as log:
                log.seek(read := self.state["read"].get(vehicle, 0))
                lines = [line for line in log if line.endswith(b"\n")]
            self.state["read"][vehicle] = read + sum(map(len, lines))
            for deed in (json.loads(line) for line in lines if line.startswith(b'{"ev"')):
                if deed["ev"] in ("picked", "dropped"):
                    self.move(vehicle, deed, is_blind)
        self.save()

    def move(self, vehicle, deed, is_blind):
        state, stations = self.state, self.config["stations"]
        station = min(stations, key=lambda name: math.dist(stations[name], (deed["x"], deed["y"])))
        deck = vehicle + deed.get("position", "")
        if deed["ev"] == "picked":
            state["deck"][deck] = task = state["shown"].pop(station, None)
            if task:
                state["where"][task], state["place"][task] = PICKED, vehicle
        elif task := state["deck"].pop(deck, None):
            state["place"][task] = "reject" if deed.get("station") == "reject" else station
            is_counted = state["place"][task] == station and not is_blind
            state["count"][station] = state["count"].get(station, 0) + is_counted

    def command(self, station, command, task):
        state = self.state
        if command == 2:
            self.latest[station] = task
            state["shown"].pop(station, None)
        if command == 1 and task not in state["where"]:
            state["where"][task], state["place"][task] = ON_THE_BELT, station
        if state["where"].get(task) == ON_THE_BELT:
            if command == 2:
                state["shown"][station] = task
            if command in (3, 4) and state["shown"].get(station) == task:
                del state["shown"][station]
            if command == 4:
                state["where"][task], state["place"][task] = DIVERTED, "diverted"
        self.save()
        return state["where"].get(task, 0)

    async def serve(self, station, function, first, address, count, registers, values):
        self.watch()
        is_belt, number = station.startswith("induct"), int(station.partition("-")[2])
        if not (self.folder / "plc.stopped").exists():
            flags = 1 + 2 * (self.folder / f"{station}.covered").exists()
            beat = int(time.time() * 10) % 65536
            registers[:5] = [21202 if is_belt else 21301, number, self.state["starts"], beat, flags]
        if not is_belt:
            registers[5] = (65534 + self.state["count"].get(station, 0)) % 65536
            return
        if values:
            assert (function, address, len(values)) == (16, first + 100, 84)
            task = struct.pack(">48H", *values[1:49]).rstrip(b"\0").decode()
            if list(values[82:]) == [self.state["starts"], (registers[5] + 1) % 65536]:
                registers[5:7] = [values[83], self.command(station, values[0], task)]
        head = next((task for task, place in self.state["place"].items() if place == station), "")
        shows = [bool(head) + 0, *struct.unpack(">48H", head.encode().ljust(96, b"\0"))]
        registers[56] = (registers[56] + (bool(head) and shows != registers[7:56])) % 65536
        registers[7:56], registers[57] = shows, self.state["where"].get(self.latest.get(station), 0)


async def main(hall):
    def device(unit, station):
        block = SimData(1000, count=200, values=0, datatype=DataType.REGISTERS)
        return SimDevice(unit, block, action=partial(hall.serve, station))

    devices = [device(unit, station) for unit, station in enumerate(hall.config["stations"], 1)]
    await ModbusTcpServer(devices, address=tuple(hall.config["address"])).serve_forever()


if __name__ == "__main__":
    asyncio.run(main(Hall(Path(sys.argv[1]))))
