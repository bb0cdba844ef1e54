"""Eject stations, carriers and paths of the wire that are away for long."""

import json
import threading
import time
from typing import Any

from audit.site.clients import Parcel
from audit.site.stories.stage import Stage, inducts, need, read_everywhere, story


def _eject_away(stage: Stage, share: float, how: str) -> None:
    site, warehouse, writer = stage.open(6, robots=5)
    away_s = share * site.rules["give_up_s"]
    warehouse.start_load(writers=2, pause_s=max(8, away_s / 6), readers=1, extras=False)
    parcels = [stage.save(writer, station, "eject-2") for station in inducts(0, 0, 1, 1, 1)]
    need(warehouse.wait_for(parcels[0], ["picked_up"]), "no pickup")
    with stage.episode("an eject station is away", ["eject-2"], how=how):
        if how == "cut":
            site.cut(["eject-2"], site.nodes("induct"))
        else:
            getattr(site, how)("eject-2")
        for station in inducts(2, 3, 4, 0):
            time.sleep(away_s / 4)
            writer.submit(warehouse.parcel(station, "eject-2"))
        site.heal()
        site.resume("eject-2")
        site.start("eject-2")
    for station in site.in_service():
        writer.submit(warehouse.parcel(station, "eject-2"))
    stage.settle()


@story()
def eject_away_briefly(stage: Stage) -> None:
    _eject_away(stage, stage.dice.uniform(0.6, 0.85), ("kill", "pause", "cut")[stage.seed % 3])


@story()
def eject_away_long(stage: Stage) -> None:
    _eject_away(stage, stage.dice.uniform(1.05, 1.7), ("kill", "pause", "cut")[stage.seed % 3])


@story()
def eject_cut_from_one(stage: Stage) -> None:
    """One path of the wire fails: every replica but a ledger's owner hears an eject station."""
    site, warehouse, writer = stage.open(6, robots=3)
    with stage.episode("one path fails"):
        site.cut(["eject-2"], inducts(0))
        end = site.now() + site.rules["give_up_s"] + 30
        while site.now() < end:
            for station in inducts(0, 1):
                writer.submit(warehouse.parcel(station, "eject-2"))
            time.sleep(site.rules["give_up_s"] / 5)
    stage.settle()


@story()
def long_split(stage: Stage) -> None:
    """Three and three, for longer than any patience, with loaded robots on their way."""
    site, warehouse, writer = stage.open(6, robots=4)
    parcels = [
        stage.save(writer, station, eject) for station in inducts(0, 5) for eject in site.nodes("eject")
    ]
    need(warehouse.wait_for(parcels[0], ["picked_up"]), "no pickup")
    with stage.episode("a long split"):
        site.cut([*inducts(0, 1, 2), "eject-0"], [*inducts(3, 4, 5), "eject-1", "eject-2"])
        time.sleep(1.7 * site.rules["give_up_s"])
    stage.settle()


@story()
def lost_carrier(stage: Stage) -> None:
    """Loaded robots stop. Two are back only after their parcels' outcomes, and one of those has no disk."""
    site, warehouse, writer = stage.open(stage.size, robots=4)
    stopped: list[str] = []

    def stop(robot: str, action: str, _: str) -> None:
        if action == "pick" and len(stopped) < 3:
            threading.Timer(1.6, (site.kill, site.pause, site.kill)[len(stopped)], [robot]).start()
            stopped.append(robot)

    with stage.episode("carriers stop"):
        site.on_lift = stop
        parcels = [stage.save(writer, "induct-0", "eject-2") for _ in range(4)]
        time.sleep(site.rules["overdue_s"] + 20)
        need(len(stopped) == 3, "too few pickups")
        site.start(stopped[2])
        for parcel in parcels:
            warehouse.wait_for(parcel, seconds=site.rules["give_up_s"] + 40)
        site.replace_disk(stopped[0], "empty")
        site.start(stopped[0])
        site.resume(stopped[1])
        time.sleep(10)


def _problems(stage: Stage, station: str) -> tuple[int | None, list[str]]:
    status, text = stage.site.command("status", "--json", quiet=True)
    problems = [one for alarm in json.loads(text)["problems"] for one in (alarm, *alarm["also"])]
    return status, [one["kind"] for one in problems if one["node"] == station]


@story()
def nodes_that_never_ran(stage: Stage) -> None:
    """The induct stations start, and then the chutes and one robot. The operator asks what is wrong."""
    site, _, writer = stage.open(3, robots=2, without=["robot", "eject"])
    for nodes in ([], site.nodes("eject"), ["robot-0"]):
        site.start(*nodes)
        status, text = site.command("status", "--json", quiet=True)
        site.record.add("status", exit=status, problems=json.loads(text)["problems"])
    stage.save(writer, "induct-0")


def _no_robot(stage: Stage, **rules: Any) -> None:
    """No robot can hear one station, by radio or at its dock. They work on for the others."""
    site, warehouse, writer = stage.open(3, robots=3, **rules)
    with stage.episode("no robot comes", inducts(0)):
        site.cut(inducts(0), site.nodes("robot"))
        site.split_radio(inducts(0))
        before = _problems(stage, "induct-0")[1]
        parcel = stage.save(writer, "induct-0")
        began = site.now()
        while site.now() < began + site.rules["give_up_s"] + 15:
            writer.submit(warehouse.parcel(stage.dice.choice(inducts(1, 2))))
            time.sleep(5)
        status, problems = _problems(stage, "induct-0")
        site.record.add(
            "unserved", t0=began, station="induct-0", exit=status, problems=problems, problems_before=before
        )
        if "no_robot_s" in rules:
            warehouse.wait_for(parcel, seconds=began + rules["no_robot_s"] + 15 - site.now())
            site.record.add("due", t0=began, promise="B2", task=parcel.name, why="no robot came")
    stage.settle()


@story()
def no_robot_comes(stage: Stage) -> None:
    _no_robot(stage)


@story()
def no_robot_ever_comes(stage: Stage) -> None:
    _no_robot(stage, no_robot_s=stage.timers["give_up_s"] + 40)


def _on_its_way(stage: Stage, stations: int) -> Parcel:
    """The only robot has just left the berth with a parcel for the farthest chute."""
    _, warehouse, writer = stage.open(stations, robots=1)
    parcel = stage.save(writer, "induct-0", "eject-2")
    need(warehouse.wait_for(parcel, ["picked_up"]), "no pickup")
    return parcel


@story()
def carrier_restarts_late(stage: Stage) -> None:
    """A chute is away for less than `give_up_s`, and then the robot that waits for it, within `grace_s`."""
    _on_its_way(stage, 1)
    site, give_up_s = stage.site, stage.timers["give_up_s"]
    with stage.episode("an eject station is away", ["eject-2"]):
        site.kill("eject-2")
        time.sleep(0.85 * give_up_s)
        site.kill("robot-0")
        site.start("eject-2")
    time.sleep(0.15 * give_up_s)
    site.start("robot-0")
    stage.settle()


@story()
def carrier_restarts_in_a_split(stage: Stage) -> None:
    """No ledger can commit, and a loaded robot is off for longer than its patience."""
    _on_its_way(stage, 6)
    site = stage.site
    with stage.episode("a long split"):
        site.kill("robot-0")
        site.cut(inducts(0, 1, 2), inducts(3, 4, 5))
        time.sleep(site.rules["give_up_s"] + 2)
        site.start("robot-0")
        time.sleep(20)
    stage.settle()


@story()
def carrier_reports_first(stage: Stage) -> None:
    """A chute's station is cut from the ledger in a drop, so that only the robot can tell of it at first."""
    parcel = _on_its_way(stage, 3)
    site, dropped = stage.site, threading.Event()
    site.on_lift = lambda *_: dropped.set()
    with stage.episode("a receipt is held up"):
        need(dropped.wait(40), "no drop")
        site.cut(["eject-2"], site.nodes("induct"))
        stage.warehouse.wait_for(parcel, seconds=30)
        read_everywhere(stage, parcel)
    stage.settle()
    read_everywhere(stage, parcel)
