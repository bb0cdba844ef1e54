"""Stations that are evacuated while they are dead, paused, or cut off and still loading."""

import json
import threading
import time
from contextlib import suppress
from itertools import product
from typing import Any

from audit.site.clients import Parcel, Writer
from audit.site.deployment import SetupFailed
from audit.site.station_clients import StationClients
from audit.site.stories.stage import Stage, need, story
from audit.site.stories.transfers import stop_at


def evacuate(stage: Stage, station: str, **notes: Any) -> list[Any] | None:
    """Gives the tasks that the command lists as cancelled, or None if it did not succeed."""
    began = stage.site.now()
    code, text = stage.site.command("evacuate", station, "--json", quiet=True)
    answer: dict[str, Any] = {"text": text[-300:]}
    with suppress(ValueError):
        answer = json.loads(text)
    status = 200 if code == 0 else 409 if code in (1, 2) else 0
    notes |= {"at": "skerry evacuate", "op": "evacuate", "method": "POST", "path": "", "task": None}
    notes |= {"node": station, "command": True, "exit": code}
    stage.record.add("http", t0=began, status=status, answer=answer, **notes)
    return answer.get("cancelled")


def move_parcels(stage: Stage, station: str, to: str) -> None:
    """As the runbook says. Staff submit the first two cancelled parcels at another station."""
    for task in (evacuate(stage, station, due=0) or [])[:2]:
        parcel = Parcel(task["id"], to, task["eject"])
        if not any((one.barcode, one.induct) == (parcel.barcode, to) for one in stage.warehouse.parcels):
            Writer(stage.warehouse).submit(parcel)


def silence(stage: Stage, nodes: list[str], how: str) -> None:
    """A station that is cut off from the wire still reaches robots and clients."""
    site = stage.site
    if how == "cut":
        site.cut(nodes, [node for node in site.nodes() if node not in nodes and not node.startswith("robot")])
    else:
        (site.pause if how == "pause" else site.kill)(*nodes)
    if how == "lost disk":
        site.replace_disk(nodes[0], "empty")


def bring_back(stage: Stage, nodes: list[str]) -> None:
    stage.site.resume(*nodes)
    stage.site.start(*nodes)
    stage.settle()


def outage(stage: Stage, nodes: list[str], how: str, promise: str) -> None:
    """The nodes fall silent as robots empty the first one's belt. The site must bear that, by `promise`."""
    site, warehouse, station = stage.site, stage.warehouse, nodes[0]
    others, lifted = [name for name in site.in_service() if name not in nodes], threading.Event()
    for _ in range(6):
        Writer(warehouse).submit(warehouse.parcel(station, "eject-2"))
    site.on_lift = lambda _, lift, uid: lifted.set() if lift == "pick" and f"@{station[7:]}/" in uid else None
    need(lifted.wait(60), "no pickup")
    time.sleep(stage.dice.uniform(0.5, 2.5))
    with stage.episode("hosts are silent", nodes, how=how, promise=promise):
        silence(stage, nodes, how)
        time.sleep(stage.dice.choice([0, 3, 6]))
        move_parcels(stage, station, others[0]) if others else evacuate(stage, station, due=0)
        time.sleep(28)  # after 20 s the others replace them as mirrors
        evacuate(stage, station, due=0, repeat=True)
    bring_back(stage, nodes)


@story()
def evacuations(stage: Stage) -> None:
    """Under load, the busiest station is evacuated in each kind of outage, and is refused that in between."""
    _, warehouse, _ = stage.open(6, robots=4)
    StationClients(warehouse).start()
    warehouse.start_load(writers=2, extras=False)
    for how in stage.dice.sample(["kill", "pause", "cut", "lost disk"], 4):
        outage(stage, ["induct-0"], how, "B13")
        evacuate(stage, "induct-0", due=1)


def _in_loading(stage: Stage, moments: list[str]) -> None:
    """A station stops in a loading. It wakes behind a cut once it is evacuated, or amid the evacuation."""
    site, warehouse, writer = stage.open(6, robots=1, ejects=1)
    StationClients(warehouse).follow()
    for moment, is_race in product(moments, (False, True)):
        with stage.episode("an evacuation in a loading", ["induct-0"], moment=moment):
            if not (parcel := stop_at(stage, writer, "induct-0", moment, ["induct-0"])):
                raise SetupFailed("no transfer began")
            if is_race:
                threading.Timer(stage.dice.uniform(0.5, 3), site.resume, ["induct-0"]).start()
            else:
                silence(stage, ["induct-0"], "cut")
            evacuate(stage, "induct-0")
            site.resume("induct-0")
            warehouse.wait_for(parcel, seconds=4)
        stage.settle()
        warehouse.wait_for(parcel, seconds=30)


@story()
def evacuations_before_the_commit(stage: Stage) -> None:
    _in_loading(stage, ["Ask", "Held", "Held"])


@story()
def evacuations_after_the_commit(stage: Stage) -> None:
    _in_loading(stage, ["Confirm", "Go", "lift"])
