"""A loading is held back, or a permit to unload is not answered, and a second fault comes on top."""

import resource
import time
from collections.abc import Callable
from contextlib import suppress
from sqlite3 import Error

from msgspec import msgpack

from audit.site.clients import Writer, drain
from audit.site.deployment import Site, rows_of
from audit.site.stories.stage import Stage, need, story
from audit.site.stories.transfers import stop_at


def _until(site: Site, is_so: Callable[[], object], what: str) -> None:
    end = site.now() + 60
    while site.now() < end:
        with suppress(Error, OSError, KeyError):  # a file that was copied in the middle of a write
            if is_so():
                return
        time.sleep(0.05)
    need(False, what)


def _is_ordered(site: Site) -> bool:
    """Whether the belt's file of induct-0 lists a loading as in doubt."""
    rows = rows_of(site.home("induct-0") / "state/induct-0.belt")
    return any(msgpack.decode(value)[3] for key, value, *_ in rows if "@" in key)


def _cut_off(site: Site) -> None:
    site.cut(["induct-0"], site.nodes("induct") + site.nodes("eject"))


def _drain(stage: Stage, writer: Writer) -> float:
    need(writer.insist(drain("induct-1", "robot-0", True), 15) == 200, "the robot could not be drained")
    return stage.site.now()


@story()
def drained_in_a_long_hold(stage: Stage) -> None:
    """A station's cable fails whenever a robot docks. In the last cut, the robot is drained."""
    site, warehouse, writer = stage.open(6, robots=2, without=["robot"])
    parcel = stage.save(writer, "induct-0")
    with stage.episode("a cable flaps"):
        _cut_off(site)
        site.start("robot-0")
        for _ in range(3):
            _until(site, lambda: _is_ordered(site), "no loading was ordered")
            site.pause("robot-0")
            _until(site, lambda: not _is_ordered(site), "no loading was called off")
            site.heal()
            stage.ready(site.in_service(), 30, whole=True)
            time.sleep(2)
            _cut_off(site)
            site.resume("robot-0")
        _until(site, lambda: _is_ordered(site), "no loading was ordered")
        began = _drain(stage, writer)
        time.sleep(stage.dice.uniform(4, 12))
        site.heal()
        time.sleep(20)
        site.start("robot-1")
        warehouse.wait_for(parcel, seconds=60)
        site.record.add("barred", t0=began, robot="robot-0", why="it was drained while its loading was held")
    stage.settle()


@story()
def drained_while_its_station_is_off(stage: Stage) -> None:
    """A station with parcels on its belt misses a drain, loses its disk, and starts beside that robot."""
    site, warehouse, writer = stage.open(6, robots=2, without=["robot"])
    parcels = [stage.save(writer, "induct-0") for _ in range(3)]
    with stage.episode("a drain is missed"):
        site.kill("induct-0")
        began = _drain(stage, writer)
        if stage.seed % 2:
            site.replace_disk("induct-0", "empty")
        site.start("robot-0")
        time.sleep(5)
        site.start("induct-0")
        time.sleep(20)
        site.start("robot-1")
        warehouse.wait_for(parcels[-1], seconds=60)
        site.record.add("barred", promise="O24", t0=began, robot="robot-0", why="it had been drained")
    stage.settle()


@story()
def drained_after_an_interrupted_loading(stage: Stage) -> None:
    """A robot dies as it agrees to a loading. It is drained, and starts again."""
    site, warehouse, writer = stage.open(3, robots=1)
    with stage.episode("a fault in a transfer"):
        parcel = stop_at(stage, writer, "induct-0", "Held", ["robot-0"])
        need(parcel, "no loading began")
        assert parcel
        site.kill("robot-0")
        began = _drain(stage, writer)
        time.sleep(5)
        site.start("robot-0")
        warehouse.wait_for(parcel, seconds=site.rules["give_up_s"] + 15)
        site.record.add("barred", promise="O24", t0=began, robot="robot-0", why="it had been drained")
    stage.settle()


@story("B11")
def restored_to_a_held_loading(stage: Stage) -> None:
    """A loading is called off, and its robot drained. The station gets back its `state` from the hold."""
    site, warehouse, writer = stage.open(6, robots=2, without=["robot"])
    parcel = stage.save(writer, "induct-0")
    with stage.episode("a loading is called off"):
        _cut_off(site)
        site.start("robot-0")
        _until(site, lambda: _is_ordered(site), "no loading was ordered")
        backup = site.backup_state("induct-0")
        _until(site, lambda: not _is_ordered(site), "no loading was called off")
        site.pause("robot-0")  # until news of its drain has reached its station, as O1 asks
        began = _drain(stage, writer)
    stage.settle()
    with stage.episode("the folder is restored"):
        site.resume("robot-0")
        time.sleep(3)
        site.kill("induct-0")
        site.replace_state("induct-0", backup)
        site.start("induct-0")
        time.sleep(15)
        site.start("robot-1")
        warehouse.wait_for(parcel, seconds=site.rules["give_up_s"] + 30)
        site.record.add("barred", t0=began, robot="robot-0", why="its loading had been called off")
    stage.settle()


@story("B11")
def lone_station_restored_to_a_hold(stage: Stage) -> None:
    """After a full disk, a loading is called off and another robot delivers. A backup comes back."""
    site, warehouse, writer = stage.open(1, robots=2, without=["robot"])
    parcel = stage.save(writer, "induct-0")
    time.sleep(1)
    with stage.episode("a disk is nearly full"):
        # No file may outgrow the ledger's log. The belt's is still smaller.
        limit = (site.home("induct-0") / "state/induct-0.db-wal").stat().st_size
        site.record.add("disk", node="induct-0", kind="full")
        pid = site.processes["induct-0"].pid
        resource.prlimit(pid, resource.RLIMIT_FSIZE, (limit, resource.RLIM_INFINITY))
        site.start("robot-0")
        began = site.now()
        time.sleep(10)
        site.record.add("barred", promise="O14", t0=began, robot="robot-0", why="its station's disk was full")
        site.fill_disk("induct-0", False)
        need(warehouse.wait_for(parcel), "no delivery")
    with stage.episode("a loading is called off"):
        held = stop_at(stage, writer, "induct-0", "Held", ["robot-0"])
        need(held, "no loading began")
        assert held
        _until(site, lambda: _is_ordered(site), "no loading was ordered")
        need(writer.insist(drain("induct-0", "robot-0", True)) == 200, "the robot could not be drained")
        backup = site.backup_state("induct-0")
        time.sleep(5)  # its agreement lapses
        site.resume("robot-0")
        _until(site, lambda: not _is_ordered(site), "no loading was called off")
        site.start("robot-1")
        need(warehouse.wait_for(held), "no delivery")
        need(warehouse.read(held)[1].get("robot") == "robot-1", "the first robot was stopped too late")
        time.sleep(5)
    with stage.episode("the folder is restored"):
        site.kill("induct-0")
        site.replace_state("induct-0", backup)
        site.start("induct-0")
        time.sleep(25)
        stage.accept_loss(writer, "induct-0")
    stage.settle()


def _never_permitted(stage: Stage, restarts: int) -> None:
    """A carrier waits at its chute while its ledger can't commit, and dies. An earlier permit came late."""
    site, warehouse, writer = stage.open(3, robots=1)
    for is_last in (False, True):
        parcel = stage.save(writer, "induct-0", "eject-2")
        need(warehouse.wait_for(parcel, ["picked_up"]), "no pickup")
        with stage.episode("a carrier waits for a permit"):
            site.pause("induct-2")
            time.sleep(12)
            need(site.carrying["robot-0"], "it was unloaded all the same")
            if is_last:
                for _ in range(restarts):
                    site.kill("eject-2")
                    site.start("eject-2")
                    time.sleep(6)
                site.kill("robot-0", *["eject-2"] * (not restarts))
                site.start("eject-2")
                site.record.add("never_permitted", task=parcel.name)
                time.sleep(5)
            site.resume("induct-2")
            warehouse.wait_for(parcel, seconds=3 * site.rules["give_up_s"])
        stage.settle()


@story()
def chute_restarts_with_no_permit(stage: Stage) -> None:
    _never_permitted(stage, restarts=4)


@story()
def power_cut_with_no_permit(stage: Stage) -> None:
    _never_permitted(stage, restarts=0)
