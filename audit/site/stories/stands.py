"""A site as `skerry init` writes it, with VDA 5050 vehicles, stands with no controller, and real parcels."""

import random
import signal
import subprocess
import time
from collections.abc import Callable
from typing import Any

from audit.site.deployment import CLIENTS, REAL_TIMERS
from audit.site.hall import Hall
from audit.site.scanner_vehicle import ScannerVehicle, run_floor
from audit.site.stand_worker import StandWorker
from audit.site.stories.bystanders import outlast
from audit.site.stories.random_faults import Nemesis
from audit.site.stories.stage import Stage, inducts, story
from audit.site.vehicle import Sensor, Vehicle, vehicle_table

_ROBOTS = [f"robot-{number}" for number in range(4)]
_STAND_IN = "robot-4"  # its installer has forgotten to give it a vehicle
_CHUTE_FULL_S = 15


class HallNemesis(Nemesis):
    def __init__(self, stage: Stage, broker: subprocess.Popen[bytes], vehicles: list[Vehicle]) -> None:
        super().__init__(stage)
        self._broker, self._vehicles = broker, vehicles

    def faults(self) -> list[Callable[[], None]]:
        often = [self.crash, self.crash_others, self.pause, self.kill_in_a_lift]
        hardware = [self.stall_broker, self.restart_vehicles, self.fill_chute]
        return [*often, *often, *hardware, self.power_cut, self.split, self.one_way, self.full_disk]

    def stall_broker(self) -> None:
        """Orders and states arrive late, and all at once."""
        began = self.site.now()
        self._broker.send_signal(signal.SIGSTOP)
        time.sleep(self.dice.choice([2, 6, 15]))
        self._broker.send_signal(signal.SIGCONT)
        self.site.record.add("broker_stalled", t0=began)

    def restart_vehicles(self) -> None:
        for vehicle in self.dice.sample(self._vehicles, 3):
            vehicle.restart()
            time.sleep(self.dice.uniform(0, 2))

    def fill_chute(self) -> None:
        """It stays full for long enough that heads are diverted."""
        self.site.fill_chute(eject := self.dice.choice(self.site.nodes("eject")), True)
        time.sleep(_CHUTE_FULL_S + 5)
        self.site.fill_chute(eject, False)

    def changes(self) -> list[Callable[[random.Random], None] | None]:
        return [self.setting, self.drain_robot, *[None] * 4]

    def kill_in_a_lift(self) -> None:
        """Kills a robot that has begun a pick or a drop, or the parcel's induct station, or both."""
        lifts: list[list[str]] = []

        def note(robot: str, _action: str, uid: str) -> None:
            if uid:  # or else it empties its deck into a reject lane
                lifts.append([robot, f"induct-{uid.partition('@')[2][0]}"])

        self.site.on_lift = note
        end = self.site.now() + 10
        while not lifts and self.site.now() < end:
            time.sleep(0.05)
        time.sleep(self.dice.uniform(0, 1.2))
        for nodes in lifts[:1]:
            self._bounce(self.dice.sample(nodes, self.dice.randint(1, 2)))


def open_hall(
    stage: Stage,
    sensor: Sensor = "load",
    mishaps: float = 0.0,
    stand_ins: int = 1,
    **rules: Any,
) -> tuple[subprocess.Popen[bytes], Hall, list[Vehicle]]:
    """With `starts`, the vehicles have bodies and scanners, and begin there."""
    starts = rules.pop("starts", ())
    positions = rules.get("positions") or dict.fromkeys(_ROBOTS, 1)
    tables = {robot: vehicle_table(robot, sensor, count) for robot, count in positions.items()}
    site, warehouse, _ = stage.open(
        max(stage.size, 3),
        robots=len(tables) + stand_ins,
        vehicles=tables,
        chute_full_s=_CHUTE_FULL_S,
        **rules,
    )
    site.restores_are_copies = True
    (settings := site.work / "broker.conf").write_text(
        f"user root\nlistener 1883 {CLIENTS}\nallow_anonymous true\n"
    )
    broker = subprocess.Popen(["mosquitto", "-c", settings], stderr=subprocess.DEVNULL)
    hall = Hall(site)
    if starts:
        solid = {
            robot: ScannerVehicle(hall, robot, warehouse.fork(), sensor, at)
            for robot, at in zip(tables, starts, strict=True)
        }
        warehouse.spawn(run_floor, hall, solid)
        return broker, hall, [*solid.values()]
    vehicles = [Vehicle(hall, robot, warehouse.fork(), mishaps, sensor) for robot in tables]
    for vehicle in vehicles:
        warehouse.spawn(vehicle.run)
    return broker, hall, vehicles


def _run(stage: Stage, has_faults: bool, sensor: Sensor = "load", mishaps: float = 0.0) -> None:
    """Staff misplace parcels only if the vehicles report barcodes, since nothing else could notice that."""
    slips = 0.15 if sensor == "barcode" else 0.0
    broker, hall, vehicles = open_hall(stage, sensor, mishaps)
    site, warehouse = stage.site, stage.warehouse
    for station in inducts(0, 1, 2):
        warehouse.spawn(StandWorker(warehouse, hall, station, slips).work)
    warehouse.start_load(writers=0, readers=1, extras=False)
    time.sleep(20)
    site.command("status", promise="G4", expect=[1], undone=f"{_STAND_IN} is a stand-in")
    HallNemesis(stage, broker, vehicles).run() if has_faults else time.sleep(stage.seconds)


@story("G1")
def blind_stands(stage: Stage) -> None:
    _run(stage, has_faults=False)


@story("G1", "G6")
def blind_stands_with_mishaps(stage: Stage) -> None:
    _run(stage, has_faults=False, mishaps=0.25)


@story("G1", "G6")
def blind_stands_under_faults(stage: Stage) -> None:
    _run(stage, has_faults=True, mishaps=0.1)


@story("G1")
def trusted_lifts_under_faults(stage: Stage) -> None:
    """No parcel falls off, since the manual says that such a site would call it delivered."""
    _run(stage, has_faults=True, sensor="none")


@story("G5")
def misplaced_parcels(stage: Stage) -> None:
    _run(stage, has_faults=False, sensor="barcode")


@story("G5")
def misplaced_parcels_under_faults(stage: Stage) -> None:
    _run(stage, has_faults=True, sensor="barcode")


@story("G5")
def parcels_jump_the_line(stage: Stage) -> None:
    """A parcel is saved and put first during a robot's first pick. Its station may then be killed."""
    _, hall, vehicles = open_hall(stage, "barcode")
    site, warehouse = stage.site, stage.warehouse
    workers = {station: StandWorker(warehouse, hall, station) for station in inducts(0, 1, 2)}
    for worker in workers.values():
        warehouse.spawn(worker.work)
    for number in range(8):
        robot, vehicle = _ROBOTS[number % len(_ROBOTS)], vehicles[number % len(_ROBOTS)]
        site.kill(robot)
        site.start(robot)
        end = site.now() + 30
        while (station := vehicle.picks_at()) not in workers and site.now() < end:
            time.sleep(0.02)
        if station in workers:
            workers[station].jump_the_line()
            time.sleep(1.5)
            site.kill(*[station] * (number % 2))
            time.sleep(10)
            stage.settle()


@story("G1")
def blocked_berth(stage: Stage) -> None:
    """Something stands on the berth of a full stand."""
    _, hall, _ = open_hall(stage, "load", 0.0, 1, **REAL_TIMERS)
    warehouse = stage.warehouse
    for station in inducts(1, 2):
        warehouse.spawn(StandWorker(warehouse, hall, station, gap_s=8).work)

    def block() -> None:
        hall.blocked.add("induct-0")
        warehouse.spawn(StandWorker(warehouse, hall, "induct-0").work)

    outlast(stage, "induct-0", 150, block, hall.blocked.clear)
