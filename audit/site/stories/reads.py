"""Answers that could go back on earlier ones: at mirrors, behind cuts and about earlier attempts."""

import threading
import time
from typing import Any

from audit.site.clients import Parcel, drain
from audit.site.stories.stage import Stage, inducts, need, read_everywhere, story


@story()
def pickup_behind_split(stage: Stage) -> None:
    """A parcel is picked up while the wire is split into three and three, and is read on both sides."""
    site, _warehouse, writer = stage.open(6, robots=1, without=["robot"])
    parcel = stage.save(writer, "induct-0", "eject-2")
    for _ in range(3):
        read_everywhere(stage, parcel)
    with stage.episode("split"):
        site.cut(inducts(0, 1, 2), inducts(3, 4, 5))
        site.start("robot-0")
        end = site.now() + 15
        while not site.carrying.get("robot-0") and site.now() < end:
            time.sleep(0.1)
        time.sleep(3)
        read_everywhere(stage, parcel)
    stage.settle()


@story()
def repeat_behind_cut(stage: Stage) -> None:
    """A parcel is delivered while its station is cut off. Its client then repeats the submission there."""
    site, warehouse, writer = stage.open(6, robots=1)
    parcel = stage.save(writer, "induct-0", "eject-2")
    with stage.episode("a station is cut off"):
        need(warehouse.wait_for(parcel, ["picked_up"]), "no pickup")
        site.cut(inducts(0), inducts(1, 2, 3, 4, 5) + site.nodes("eject"))
        need(warehouse.wait_for(parcel, station="induct-1"), "no delivery")
        time.sleep(5)
        writer.insist(parcel.submit(), 3)
        writer.insist(parcel.redirect("eject-2"), 3)
        read_everywhere(stage, parcel)
    stage.settle()


@story()
def priority_at_pickup(stage: Stage) -> None:
    """A change of priority waits for paused mirrors, and meanwhile a robot takes the parcel."""
    site, _warehouse, writer = stage.open(6, robots=1, without=["robot"])
    parcel = stage.save(writer, "induct-0")
    writer.insist(drain("induct-0", "robot-0", True))
    site.start("robot-0")
    time.sleep(10)  # it drives to the dock, and parks there
    with stage.episode("mirrors are paused"):
        site.pause("robot-0")
        writer.insist(drain("induct-0", "robot-0", False))
        site.pause(*inducts(3, 4, 5))
        threading.Timer(0.2, site.resume, ["robot-0"]).start()
        writer.insist(parcel.prioritise(9), 0)
        time.sleep(0.5)
        site.resume(*inducts(3, 4, 5))
    stage.settle()


@story()
def earlier_attempts(stage: Stage) -> None:
    """A barcode is cancelled and comes again. The mirrors are asked at once, and one of them behind a cut."""
    site, _warehouse, writer = stage.open(6, robots=1, without=["robot"])
    for cut_off in (False, True):
        first = stage.save(writer, "induct-0")
        second = Parcel(first.barcode, "induct-0", attempt=2)
        read_everywhere(stage, first)
        with stage.episode("a barcode comes again"):
            if cut_off:
                writer.submit(second)
                writer.insist(second.cancel())
                read_everywhere(stage, second)
                site.cut(inducts(5), inducts(0, 1, 2, 3, 4))
            need(writer.insist(first.cancel()) == 200, "no cancel")
            writer.submit(second)
            time.sleep(15 * cut_off)
            read_everywhere(stage, second)
        stage.settle()


@story()
def mirror_reads(stage: Stage) -> None:
    """One station dies, and then two. Then a mirror restarts, and is asked from its first moment."""
    site, warehouse, writer = stage.open(6, robots=1)
    parcels = [stage.save(writer, "induct-0")]
    need(warehouse.wait_for(parcels[0]), "no delivery")
    site.kill("robot-0")
    parcels.append(stage.save(writer, "induct-0"))
    for dead in (inducts(0), inducts(0, 1)):
        with stage.episode("one station is dead" if len(dead) == 1 else "two stations are dead", dead):
            site.kill(*dead)
            time.sleep(6)
            writer.submit(warehouse.parcel("induct-3"))
            for parcel in parcels:
                read_everywhere(stage, parcel)
    stage.settle()
    for kind in ("empty", "kept", "empty"):
        with stage.episode("a mirror restarts while the station is dead"):
            site.kill("induct-0", "induct-2")
            if kind != "kept":
                site.replace_disk("induct-2", kind, newest_plan=True)
            site.start("induct-2")
            end = site.now() + 8
            while site.now() < end:
                for parcel in parcels:
                    warehouse.read(parcel, "induct-2")
                time.sleep(0.03)
        stage.settle()


def _survey_everywhere(stage: Stage, owner: str) -> None:
    for station in stage.site.running("induct"):
        stage.warehouse.survey(owner, station)


@story()
def lagging_mirror(stage: Stage) -> None:
    """A mirror misses a cancel and two tasks. It is asked for lists, also once their station is dead."""
    site, _, writer = stage.open(6, robots=1, without=["robot"])
    parcel = stage.save(writer, "induct-0")
    _survey_everywhere(stage, "induct-0")
    with stage.episode("a mirror lags"):
        site.cut(inducts(1), inducts(0, 2, 3, 4, 5))
        need(writer.insist(parcel.cancel()) == 200, "no cancel")
        for _ in range(2):
            stage.save(writer, "induct-0")
        _survey_everywhere(stage, "induct-0")
        site.kill("induct-0")
        site.heal()
        for _ in range(3):
            time.sleep(3)
            _survey_everywhere(stage, "induct-0")
    stage.settle()
    _survey_everywhere(stage, "induct-0")


@story("O4")
def retired_behind_cut(stage: Stage) -> None:
    """A station is retired while neither the wire nor the operator reaches it. Its clients still do."""
    site, warehouse, writer = stage.open(6, robots=1, without=["robot"])
    parcel = stage.save(writer, "induct-0")
    with stage.episode("a retired station is cut off"):
        site.cut(inducts(0), site.nodes())
        site.cut_operator(inducts(0))
        time.sleep(3)
        need(site.retire("induct-0") == 0, "the station was not retired")
        patience_s = site.rules["give_up_s"] + 60
        need(warehouse.wait_for(parcel, seconds=patience_s, station="induct-1"), "no outcome")
        _survey_everywhere(stage, "induct-0")
        read_everywhere(stage, parcel)
    stage.settle()
    _survey_everywhere(stage, "induct-0")


@story()
def pause_beyond_retention(stage: Stage) -> None:
    """Tasks end while the stream's readers are away. Their stations then stop for over `retention_s`."""
    site, warehouse, writer = stage.open(6, robots=1, without=["robot"], retention_s=20)
    warehouse.readers_away = True
    time.sleep(3)
    for station in inducts(0, 3):
        need(writer.insist(stage.save(writer, station).cancel()) == 200, "no cancel")
    time.sleep(2)
    with stage.episode("a long pause"):
        site.pause("induct-0")
        site.kill("induct-3")
        warehouse.readers_away = False
        time.sleep(25)
        site.resume("induct-0")
    stage.settle()


@story()
def delivery_in_a_split(stage: Stage) -> None:
    """A station is cut from its mirrors as its parcel is dropped, so both sides get the receipt."""
    site, warehouse, writer = stage.open(6, robots=3)
    warehouse.start_load(writers=2, readers=2, extras=False)
    for _ in range(4):
        parcel, dropped = warehouse.parcel("induct-0"), threading.Event()

        def watch(_: str, action: str, uid: str, name: str = parcel.name, seen: Any = dropped) -> None:
            if action == "drop" and uid.startswith(name):
                seen.set()

        site.on_lift = watch
        with stage.episode("a split at a delivery"):
            if writer.submit(parcel) == 201 and dropped.wait(40):
                site.cut(inducts(0), inducts(1, 2, 3, 4, 5))
                warehouse.wait_for(parcel, seconds=30, station="induct-1")
                read_everywhere(stage, parcel)
        stage.settle()
        read_everywhere(stage, parcel)
