"""Disks that are old, empty, full or corrupt."""

import time

from audit.site.clients import Parcel, Writer, accept_loss_at
from audit.site.stories.stage import Stage, carried, inducts, need, story


def _grown(stage: Stage, hosts: list[int], disk: str, newest_plan: bool) -> None:
    """The site keeps its API tokens, so that only the eject stations stand between it and a wrong answer."""
    site, warehouse, writer = stage.open(len(hosts), hosts=hosts, robots=2, ejects=2)
    first = site.nodes("induct")
    with stage.episode("backup"):
        site.kill(*first)
        backups = {station: site.backup(station) for station in first}
    stage.settle()
    with stage.episode("growth"):
        site.grow([site.add_node("induct", x, 2) for x in (6, 8)], "--accept", "old-tokens")
    need(stage.settle(), "the grown site did not become ready")
    with stage.episode("growth"):
        added = [site.add_node("induct", x, 2) for x in (10, 4, 2)[: 4 - len(hosts)]]
        need(site.apply(change="grow")[0] == 0, "the growth was refused")
        site.start(*added)
    need(stage.settle(), "the grown site did not become ready")
    parcels = [stage.save(writer, "induct-0") for _ in range(2)]
    need(all(warehouse.wait_for(parcel) for parcel in parcels), "no delivery")
    with stage.episode("a power cut, and the first stations are restored"):
        site.kill(*site.running())
        for station in first:
            site.replace_disk(station, disk, backups[station] if disk == "old" else None, newest_plan)
        site.start(*first)
        stage.ready(first, 15)
        for parcel in parcels:
            warehouse.read(parcel)
        writer.submit(parcels[0], 4)
        fresh = warehouse.parcel("induct-0")
        if writer.submit(fresh, 4) == 201:
            writer.insist(fresh.cancel(), 4)
        site.start(*site.nodes("robot"), *site.nodes("eject"))
        time.sleep(10)
    stage.settle()


@story("O12")
def grown_from_two_old_plan(stage: Stage) -> None:
    _grown(stage, [0, 1], "old", newest_plan=False)


@story("O12")
def grown_from_one_old_plan(stage: Stage) -> None:
    _grown(stage, [0], "old", newest_plan=False)


@story("O12")
def grown_from_two_new_plan(stage: Stage) -> None:
    _grown(stage, [0, 1], "old", newest_plan=True)


@story("O12")
def grown_from_one_host_empty_disks(stage: Stage) -> None:
    _grown(stage, [0, 0], "empty", newest_plan=False)


@story()
def bad_disks(stage: Stage) -> None:
    """Under load, the busiest station's disk fills up, and is then found corrupt."""
    site, warehouse, _ = stage.open(max(stage.size, 3), robots=4)
    warehouse.start_load(writers=4, pause_s=3, extras=False)
    time.sleep(6)
    with stage.episode("a full disk"):
        site.fill_disk("induct-0", True)
        time.sleep(10)
        site.fill_disk("induct-0", False)
    stage.settle()
    with stage.episode("a corrupt disk"):
        site.kill("induct-0")
        site.replace_disk("induct-0", "corrupt")
        site.start("induct-0")
    stage.settle()


@story("O6")
def lost_disks(stage: Stage) -> None:
    """Four of six disks are lost at once, which is beyond the bound."""
    site, warehouse, writer = stage.open(6, robots=1, without=["robot"])
    parcels = [stage.save(writer, station) for station in site.in_service() for _ in range(2)]
    for parcel in parcels[::2]:
        writer.insist(parcel.cancel())
    with stage.episode("too many disks are lost"):
        site.kill(*site.running("induct"))
        for station in inducts(0, 1, 2, 3):
            site.replace_disk(station, "empty", newest_plan=True)
        site.start(*site.in_service())
        stage.ready(site.in_service(), 15)
        for parcel in parcels:
            for station in (parcel.induct, "induct-5"):
                warehouse.read(parcel, station)
        for station in site.in_service():
            writer.insist(accept_loss_at(station), 2)
    stage.settle()


def _empty_disk(stage: Stage, station: str) -> None:
    stage.site.kill(station)
    stage.site.replace_disk(station, "empty", newest_plan=True)
    stage.site.start(station)


def _ask_again(stage: Stage, writer: Writer, parcel: Parcel) -> None:
    """A client that is told 404 repeats its submission."""
    if stage.warehouse.read(parcel)[0] == 404:
        writer.submit(parcel, 4)
        stage.warehouse.wait_for(parcel, seconds=15)


@story("B11")
def lossy_wire(stage: Stage) -> None:
    """The disks of two stations are replaced in turn, as the runbook says, on a wire that loses datagrams."""
    site, _, writer = stage.open(2, robots=1)
    parcels = [carried(stage, writer, station) for station in inducts(0, 1)]
    for station in inducts(0, 1) * 7:
        with stage.episode("a new disk on a lossy wire"):
            site.lose_datagrams(stage.dice.choice([20, 30, 40]))
            _empty_disk(stage, station)
            stage.ready([station], 20)
        if not stage.settle():
            break
        for parcel in parcels:
            _ask_again(stage, writer, parcel)


@story("B11")
def new_disks_after_growth(stage: Stage) -> None:
    """Five stations become ten. Two get new disks in turn, and after a power cut one has an old disk."""
    site, _, writer = stage.open(5, robots=1, ejects=1)
    with stage.episode("growth, new disks and a power cut"):
        site.kill(*site.running())
        backup = site.backup("induct-4")
        added = [site.add_node("induct", x, 2) for x in (2, 4, 6, 8, 10)]
        need(site.apply("--accept", "site-stopped", change="setup")[0] == 0, "the growth was refused")
        for node in site.nodes():
            site.install(node)
        site.start(*added, "eject-0")
        stage.ready(added, 8)
        site.start(*inducts(1, 2, 3, 4), "robot-0")
        need(stage.ready([*added, *inducts(1, 2, 3, 4)], 60), "the grown site did not become ready")
        time.sleep(5)
        parcel = carried(stage, writer, "induct-4")
        for station in inducts(1, 2):
            _empty_disk(stage, station)
            need(stage.ready([station], 60), f"{station} did not catch up")
            time.sleep(4)
        site.kill(*site.running("induct"))
        site.replace_disk("induct-4", "old", backup, newest_plan=True)
        site.start(*inducts(0, 1, 2, 4))
        stage.ready(["induct-4"], 25)
        _ask_again(stage, writer, parcel)
    stage.settle()


@story("B11")
def empty_disk_after_retirements(stage: Stage) -> None:
    """Three of five are retired and three are added. One has an empty disk while its mirror is paused."""
    site, _, writer = stage.open(5, robots=1, ejects=1)
    for station in inducts(4, 3, 2):
        with stage.episode("a retirement"):
            site.kill(station)
            flags = ["--accept-loss"] * (station == "induct-2")  # three replicas commit only on all three
            need(site.retire(station, *flags) == 0, "a dead station could not be retired")
            need(stage.ready(site.in_service(), 40), "the ledgers did not move")
            time.sleep(4)
    parcel = carried(stage, writer, "induct-0")
    with stage.episode("growth, and an empty disk"):
        added = [site.add_node("induct", x, 2) for x in (2, 4, 6)]
        risks = [f"--accept=off:{station}" for station in site.retired]
        need(site.apply(*risks, change="grow")[0] == 0, "the growth was refused")
        site.kill("induct-0")
        site.replace_disk("induct-0", "empty", newest_plan=True)
        site.start(*added)
        stage.ready(added, 30)
        site.pause("induct-1")
        site.start("induct-0")
        stage.ready(["induct-0"], 20)
        _ask_again(stage, writer, parcel)
        site.resume("induct-1")
    stage.settle()


def _restored(stage: Stage, stations: int) -> None:
    """A station's whole `state` folder is restored, with its belt, while a parcel from it is on its way."""
    site, warehouse, writer = stage.open(stations, robots=2, without=["robot"])
    parcel = stage.save(writer, "induct-0", "eject-2")
    with stage.episode("backup"):
        site.kill("induct-0")
        backup = site.backup_state("induct-0")
    stage.settle()
    with stage.episode("the folder is restored"):
        site.start("robot-0")
        need(warehouse.wait_for(parcel, ["picked_up"], station=site.in_service()[:2][-1]), "no pickup")
        site.pause("robot-0")
        site.kill("induct-0")
        site.replace_state("induct-0", backup)
        site.start("induct-0", "robot-1")
        time.sleep(20)
        if stations == 1:
            stage.accept_loss(writer, "induct-0")
        site.resume("robot-0")
    stage.settle()
    stage.save(writer, "induct-0")


@story("B11")
def restored_state(stage: Stage) -> None:
    _restored(stage, max(stage.size, 3))


@story("B11")
def lone_station_restored(stage: Stage) -> None:
    _restored(stage, 1)
