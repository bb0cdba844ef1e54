"""Robots with several load positions, and operators who pause the fleet and send robots away."""

import random
import subprocess
import time
from collections.abc import Callable
from typing import Any

from audit.site.clients import Request, Writer, drain, send
from audit.site.controllers import BeltController, ChuteController, Controller, controller_table
from audit.site.deployment import REAL_TIMERS, Backup
from audit.site.hall import Hall
from audit.site.scanner_vehicle import DATA_SHEET
from audit.site.stand_worker import StandWorker
from audit.site.stories.random_faults import Nemesis
from audit.site.stories.stage import Stage, inducts, need, story
from audit.site.stories.stands import HallNemesis, open_hall
from audit.site.vehicle import Sensor, Vehicle

_MIXED = {"robot-0": 4, "robot-1": 3, "robot-2": 2, "robot-3": 1}
_PLACES = {"workshop": [9, 0, 11, 1], "aisle": [7, 3, 11, 4]}  # eject-2 is in the aisle
_FAULTS_IN_TOURS = ["robot", "station", "both", "vehicle", "stop", "cut", "fleet"]
_FAULTS_IN_TOURS += ["no file", "old file", "station's file"]
_ROOMY_FLOOR = [
    "..E...E...E.....",
    "...............P",
    "...............P",
    "...............P",
    "................",
    "....@@...@@....P",
    "...............P",
    "...............P",
    "..S...S...S.....",
]


class _Operator:
    def __init__(self, stage: Stage) -> None:
        self._stage, self._site, self._writer = stage, stage.site, Writer(stage.warehouse)

    def _request(self, place: str | None, on: bool) -> Request:
        return {
            "station": self._stage.dice.choice(self._site.in_service()),
            "method": "PUT" if on else "DELETE",
            "path": f"/v1/places/{place}/pause" if place else "/v1/fleet/pause",
        } | {"op": "pause", "place": place, "on": on}

    def order(self, place: str | None, on: bool) -> None:
        """By the command, and then over HTTP if that has not said that all robots have heard.

        A copy of the opposite order was lost before, and arrives afterwards.
        """
        site = self._site
        deliver = self._writer.lose(self._request(place, not on))
        began = site.now()
        code = site.command("pause" if on else "resume", *[place] * bool(place))[0]
        site.record.add("pause_command", t0=began, place=place, on=on, exit=code, status=200 * (code == 0))
        need(code == 0 or self._writer.insist(self._request(place, on), 60) == 200, "no order was saved")
        deliver()

    def look(self) -> None:
        if self._stage.settle():
            for station in self._site.in_service():
                send(self._site, station, "GET", "/v1/orders", op="orders")

    def pause_for(self, place: str | None, fault: Callable[[], object]) -> None:
        with self._stage.episode("a pause"):
            self.order(place, True)
            fault()
            self.look()
            self.order(place, False)
        self.look()
        self._site.record.add("unsettled")

    def dispatch(self, robot: str, on: bool) -> bool:
        request = drain(self._stage.dice.choice(self._site.in_service()), robot, on)
        if on:
            request |= {"path": f"/v1/nodes/{robot}/place", "body": {"place": "workshop"}}
        return self._writer.insist(request) == 200


class _Orders(Nemesis):
    """Adds pauses, each with another fault in it, and dispatches."""

    def faults(self) -> list[Callable[[], None]]:
        faults = super().faults()
        return [*faults, *[self.pause_fleet, self.pause_fleet, self.pause_place] * (len(faults) // 6)]

    def changes(self) -> list[Callable[[random.Random], None] | None]:
        return [self.setting, self.drain_robot, self.dispatch, self.dispatch, None, None]

    def pause_fleet(self) -> None:
        _Operator(self.stage).pause_for(None, self._some_fault())

    def pause_place(self) -> None:
        _Operator(self.stage).pause_for("aisle", self._some_fault())

    def _some_fault(self) -> Callable[[], None]:
        return self.dice.choice([self.crash, self.crash_others, self.power_cut, self.pause, self.split])

    def dispatch(self, dice: random.Random) -> None:
        robot = dice.choice(["robot-0", "robot-1"])
        if _Operator(self.stage).dispatch(robot, robot not in self.drained):
            self.drained ^= {robot}


class _BeltNemesis(HallNemesis):
    controllers: list[Controller]

    def faults(self) -> list[Callable[[], None]]:
        return [*super().faults(), self.kill_in_a_lift, self.restart_controller, self.robot_away]

    def restart_controller(self) -> None:
        self.dice.choice(self.controllers).restart(seconds := self.dice.choice([1, 5]))
        time.sleep(seconds + 3)


class _BeltsAndOrders(_Orders, _BeltNemesis):
    pass


def _open(
    stage: Stage,
    sensor: Sensor = "load",
    mishaps: float = 0.0,
    pause_s: float = 7.0,
    counters: int = 1,
    **settings: Any,
) -> tuple[subprocess.Popen[bytes], Hall, list[Vehicle], list[Controller]]:
    """A mixed fleet of VDA 5050 vehicles at Modbus belts, under load. `counters` chutes have a sensor."""
    stations = inducts(*range(max(stage.size, 3)))
    chutes = [f"eject-{number}" for number in range(counters)]
    tables = {station: controller_table(station) for station in stations + chutes}
    settings = {"positions": _MIXED, "places": _PLACES} | settings
    broker, hall, vehicles = open_hall(
        stage,
        sensor,
        mishaps,
        stand_ins=0,
        controllers=tables,
        queue=6,
        **settings,
    )
    controllers: list[Controller] = [BeltController(hall, station) for station in stations]
    controllers += [ChuteController(hall, chute) for chute in chutes]
    for controller in controllers:
        stage.warehouse.spawn(controller.run)
    stage.warehouse.start_load(writers=5, pause_s=pause_s, readers=1, extras=False)
    time.sleep(10)
    return broker, hall, vehicles, controllers


def _run(stage: Stage, kind: type[_BeltNemesis], sensor: Sensor = "load", **settings: Any) -> None:
    broker, _, vehicles, controllers = _open(stage, sensor, **settings)
    nemesis = kind(stage, broker, vehicles)
    nemesis.controllers = controllers
    nemesis.run()


@story("M1")
def bundles(stage: Stage) -> None:
    _open(stage)
    time.sleep(stage.seconds)


@story("M1")
def bundles_under_faults(stage: Stage) -> None:
    _run(stage, _BeltNemesis)


@story("M1")
def bundles_and_pauses_under_faults(stage: Stage) -> None:
    _run(stage, _BeltsAndOrders, "barcode")


@story("M1", "F7")
def piloted_bundles_under_faults(stage: Stage) -> None:
    """The plan has the traffic control that `skerry plan apply` gives it."""
    _run(stage, _BeltsAndOrders, pause_s=14, steers_round=False)


def _with_scanners(stage: Stage) -> dict[str, Any]:
    """Six vehicles with bodies and two positions each. They drive at a real pace, so timers are real too."""
    stage.timers, stage.size = REAL_TIMERS, 3
    return {
        "floor": _ROOMY_FLOOR,
        "starts": [complex(2 * number + 1, -4) for number in range(6)],
        "positions": {f"robot-{number}": 2 for number in range(6)},
        "places": {"workshop": [15, 1, 15, 3], "aisle": [9, 7, 12, 8]},
        "data_sheet": DATA_SHEET,
        "steers_round": False,
        "pause_s": 20,
    }


@story("M1", "F7")
def scanners(stage: Stage) -> None:
    _open(stage, **_with_scanners(stage))
    time.sleep(stage.seconds)


@story("M1", "F7")
def scanners_under_faults(stage: Stage) -> None:
    _run(stage, _BeltsAndOrders, **_with_scanners(stage))


def _restart_the_stopped(stage: Stage, vehicles: list[Vehicle]) -> None:
    """As the manual tells staff to."""
    site = stage.site
    stopped: list[str] = []
    while not stage.warehouse.over.wait(15):
        robots = send(site, "induct-0", "GET", "/v1/robots")[1].get("robots", ())
        before, stopped = stopped, [one["name"] for one in robots if one.get("fault") and one["age_s"] < 10]
        for robot in stopped:
            vehicles[list(_MIXED).index(robot)].restart()
            if robot in before:  # the vehicle's restart alone has not helped
                site.kill(robot)
                site.start(robot)


@story("M1", "M5")
def bundles_with_mishaps(stage: Stage) -> None:
    """Parcels fall off and slide, and lifts use the wrong position."""
    vehicles = _open(stage, mishaps=0.15, counters=2)[2]
    stage.warehouse.spawn(_restart_the_stopped, stage, vehicles)
    time.sleep(stage.seconds)


@story("M1", "M5")
def drops_from_the_wrong_position(stage: Stage) -> None:
    vehicles = _open(stage, counters=2)[2]
    stage.warehouse.spawn(_restart_the_stopped, stage, vehicles)
    for _ in range(2):
        for vehicle in vehicles:
            vehicle.errs_once = True
        time.sleep(45)


@story("M1")
def faults_in_tours(stage: Stage) -> None:
    """Each fault strikes in a pick or a drop of a vehicle that has another parcel aboard."""
    _, _, vehicles, _ = _open(stage, counters=2)
    site, dice, end = stage.site, stage.dice, stage.site.now() + stage.seconds
    decks = {robot: site.backup_record(robot) for robot in _MIXED}
    faults: list[str] = []
    while site.now() < end:
        time.sleep(0.02)
        robot, vehicle = dice.choice(list(zip(_MIXED, vehicles, strict=True)))
        if (station := vehicle.lifts_beside_others_at()) not in site.processes:
            continue
        faults = faults or dice.sample(_FAULTS_IN_TOURS, len(_FAULTS_IN_TOURS))
        old_deck, decks[robot] = decks[robot], site.backup_record(robot)
        time.sleep(dice.uniform(0, 1.2))
        with stage.episode(fault := faults.pop(), [robot, station]):
            _strike(stage, fault, robot, station, old_deck)
            if fault == "vehicle":
                vehicle.restart()
        stage.settle()


def _strike(stage: Stage, fault: str, robot: str, station: str, old_deck: Backup) -> None:
    site = stage.site
    if fault == "stop":
        site.pause(robot)
        time.sleep(stage.dice.choice([4, 18]))
        site.resume(robot)
    elif fault == "cut":
        site.cut([robot], [station])
        time.sleep(stage.dice.choice([4, 18]))
    elif fault == "fleet":
        _Operator(stage).pause_for(None, lambda: time.sleep(5))
    else:
        nodes = [station] if "station" in fault else [robot, station] if fault == "both" else [robot]
        site.kill(*nodes)
        if "file" in fault:
            site.replace_record(nodes[0], old_deck if fault == "old file" else {})
        time.sleep(stage.dice.uniform(0, 3))
        site.start(*nodes)


@story("M1")
def bundles_at_blind_stands(stage: Stage) -> None:
    broker, hall, vehicles = open_hall(stage, stand_ins=0, positions=_MIXED)
    for station in inducts(0, 1, 2):
        stage.warehouse.spawn(StandWorker(stage.warehouse, hall, station).work)
    time.sleep(10)
    HallNemesis(stage, broker, vehicles).run()


@story("M1")
def bench_bundles_under_faults(stage: Stage) -> None:
    """A trial, with the stand-in vehicles of `skerry init`."""
    _, warehouse, _ = stage.open(stage.size, positions=_MIXED, places=_PLACES, queue=6)
    warehouse.start_load(pause_s=6, extras=False)
    time.sleep(4)
    _Orders(stage).run()


@story("M1", "F4")
def long_pauses(stage: Stage) -> None:
    """Each pause outlasts `give_up_s`. In the first, the whole site loses power and a chute stays off."""
    _open(stage, pause_s=10)
    site, operator, lasts_s = stage.site, _Operator(stage), stage.timers["give_up_s"] + 25

    def lose_power() -> None:
        nodes = site.running()
        site.kill(*nodes)
        site.start(*(node for node in nodes if node != "eject-1"))
        time.sleep(lasts_s)
        site.start("eject-1")
        operator.order("aisle", True)  # the fleet's resume must not end this one

    operator.pause_for(None, lose_power)
    operator.pause_for("aisle", lambda: time.sleep(lasts_s))


@story("M1")
def pauses_in_pauses(stage: Stage) -> None:
    """While the fleet stands, a place is paused too, which takes some robots' targets away."""
    _open(stage)
    operator = _Operator(stage)

    def pause_the_aisle() -> None:
        time.sleep(3)
        operator.order("aisle", True)
        time.sleep(2)
        operator.order("aisle", False)

    for _ in range(6):
        operator.pause_for(None, pause_the_aisle)


@story("F4")
def a_far_place_is_paused(stage: Stage) -> None:
    """A plan tries to rename it. Then a carrier dies 50 m away from it, and stays dead."""
    floor = [row.ljust(60, ".") for row in ("E.E.E", "", "", "", "S...S...S")]
    site, warehouse, writer = stage.open(3, floor=floor, places={"store": [57, 0, 59, 1]})

    def rename_and_kill() -> None:
        site.edit("store = ", "depot = ")
        site.command("plan", "apply", "--yes", promise="F8", expect=[1, 2], undone="paused:store")
        site.edit("depot = ", "store = ")
        parcel = stage.save(writer, "induct-0", "eject-2")
        need(warehouse.wait_for(parcel, ["picked_up"], 60), "no pickup")
        site.kill(carrier := warehouse.read(parcel)[1]["robot"])
        warehouse.wait_for(parcel, seconds=site.rules["give_up_s"] + 40)
        site.record.add("out_of_reach", task=parcel.name)
        site.start(carrier)

    _Operator(stage).pause_for("store", rename_and_kill)


@story("M1", "F6")
def dispatches(stage: Stage) -> None:
    """Loaded robots are sent to the workshop, and stay there through a power cut. Then one misses a pause."""
    _, hall, vehicles, _ = _open(stage, pause_s=10)
    site, operator, robots = stage.site, _Operator(stage), ["robot-0", "robot-1"]
    end = site.now() + 60
    while not any(hall.aboard(robot) for robot in robots) and site.now() < end:
        time.sleep(0.1)
    need(all(operator.dispatch(robot, True) for robot in robots), "no dispatch was saved")
    for loses_power in (False, True):
        if loses_power:
            stage.power_cut()
        time.sleep(45)
        sent = [
            one.whereabouts() | {"aboard": len(hall.aboard(name))}
            for name, one in zip(robots, vehicles, strict=False)
        ]
        site.record.add("dispatched", place="workshop", vehicles=sent)
    need(all(operator.dispatch(robot, False) for robot in robots), "no release")
    with stage.episode("a pause"):
        site.kill("robot-2")
        site.command("pause", "--wait", 5, promise="F2", expect=[3], undone="robot-2")
        site.start("robot-2")
        time.sleep(5)
        site.command("resume", promise="F2", expect=[0])
