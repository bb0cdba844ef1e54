"""Disks that are old, empty, full or corrupt."""

import time

from audit.site.clients import send
from audit.site.stories.stage import Stage, inducts, need, story


def _grown(stage: Stage, hosts: list[int], disk: str, newest_plan: bool) -> None:
    site, warehouse, writer = stage.open(len(hosts), hosts=hosts, robots=2, ejects=2)
    first = site.nodes("induct")
    with stage.episode("backup"):
        site.kill(*first)
        backups = {station: site.backup(station) for station in first}
    stage.settle()
    for cells in ((6, 8), (10, 4, 2)[: 4 - len(hosts)]):
        with stage.episode("growth"):
            added = [site.add_node("induct", x, 2) for x in cells]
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


@story()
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
            send(site, station, "POST", "/v1/station/accept-loss", op="accept_loss")
    stage.settle()
