"""Stations that start without their keepers, and files that were restored, moved or rolled back."""

import re
import shutil
import subprocess
import time

from audit.site.clients import Parcel, Request, Writer, send
from audit.site.deployment import Site
from audit.site.stories.stage import Stage, carried, need, read_everywhere, story


def _expect(site: Site, parcel: Parcel, promise: str, *statuses: int) -> None:
    """Its own station must answer a read with one of those."""
    status = send(site, parcel.induct, "GET", parcel.path, op="probe", promise=promise, expect=statuses)[0]
    need(status, f"{parcel.induct} did not answer")


def _restart(site: Site, nodes: list[str]) -> None:
    """Starts the nodes, and gives them 10 s to meet once they all run."""
    site.start(*nodes)
    end = site.now() + 90
    while site.starting.intersection(nodes):
        need(site.now() < end, "some nodes did not start")
        time.sleep(0.2)
    time.sleep(10)


def _copy(site: Site, nodes: list[str], source: str, target: str) -> None:
    """Copies a folder of each node as an operator would, over whatever was there."""
    for home in map(site.home, nodes):
        shutil.rmtree(home / target, ignore_errors=True)
        subprocess.run(["cp", "-a", home / source, home / target], check=True)


def _say(stage: Stage, word: str, promise: str, status: int) -> None:
    """Runs that command at each station that says `lost`, as the runbook has it."""
    stage.ready(stage.site.in_service(), 0)
    for station in [name for name, state in stage.states.items() if state.get("phase") == "lost"]:
        began = stage.site.now()
        if stage.site.command(word, station, promise=promise, expect=[status])[0] == 0:
            stage.record.add("word_given", t0=began, word=word, node=station)


@story("G8", "G9")
def keepers_away(stage: Stage) -> None:
    """A station starts while every chute is off. Later its keepers are closed, and stay off."""
    site, _, writer = stage.open(6, robots=2, ejects=6)
    parcel = carried(stage, writer, "induct-0")
    with stage.episode("a start with no keepers"):
        site.kill("induct-0", *site.nodes("eject"))
        _restart(site, ["induct-0"])
        late = stage.warehouse.parcel("induct-0")
        request: Request = {"op": "probe", "promise": "G8", "expect": [503]}
        detail = send(site, "induct-0", "POST", "/v1/tasks", late.terms, **request)[1].get("detail", "")
        need(len(keepers := re.findall(r"eject-\d", detail)) == 3, f"no keepers are named: {detail}")
        site.command("status", promise="G8", expect=[1], undone=", ".join(keepers))
        send(
            site, "induct-1", "GET", f"{parcel.path}?induct=induct-0", op="probe", promise="G8", expect=[200]
        )
        _restart(site, keepers[:1])
        _expect(site, parcel, "G8", 503)
        _restart(site, keepers[1:2])
        _expect(site, parcel, "G8", 200)
        site.start(*site.nodes("eject"))
    stage.settle()
    with stage.episode("the keepers are closed"):
        site.kill(*keepers)
        for eject in keepers:
            site.command("plan", "close", eject, quiet=True)
        need(site.apply(change="chute")[0] == 0, "the chutes could not be closed")
        time.sleep(5)
        site.kill("induct-0")
        _restart(site, ["induct-0"])
        _expect(site, parcel, "G9", 200)


@story("G11")
def files_moved(stage: Stage) -> None:
    """With parcels on the belts, folders are renamed, and then copied. Every parcel must be delivered."""
    site, warehouse, writer = stage.open(stage.size, without=["robot"])
    parcels = [stage.save(writer, station) for station in site.in_service()]
    with stage.episode("folders are renamed"):
        site.kill(*(nodes := site.running()))
        for home in map(site.home, nodes):
            subprocess.run(["chown", "-R", "--reference", home, home], check=True)
            home.rename(home.with_suffix(".moved")).rename(home)
        _restart(site, nodes)
        for parcel in parcels:
            _expect(site, parcel, "G11", 200)
    with stage.episode("folders are copied"):
        site.kill(*nodes)
        _copy(site, nodes, "state", "old")
        _copy(site, nodes, "old", "state")
        _restart(site, nodes)
        site.command("status", promise="G10", expect=[1], undone="skerry moved")
        _say(stage, "moved", "G11", 0)
        site.start(*site.nodes("robot"))
    stage.settle()
    for parcel in parcels:
        began = site.now()
        warehouse.wait_for(parcel)
        why = "its files were only moved"
        stage.record.add("due", t0=began, task=parcel.name, promise="G11", ends="delivered", why=why)


def _work_on(stage: Stage, writer: Writer, waiting: Parcel) -> Parcel:
    """After a backup, the waiting parcel and a new one are delivered. Then the whole site is switched off."""
    stage.site.start(*stage.site.nodes())
    stage.settle()
    need(stage.warehouse.wait_for(waiting), "no delivery")
    later = carried(stage, writer, "induct-0")
    writer.submit(later)  # for a stamp that is newer than its outcome
    time.sleep(2)
    stage.record.add("unsettled")
    stage.site.kill(*stage.site.running())
    return later


def _restored(stage: Stage, with_chutes: bool) -> None:
    site, _, writer = stage.open(stage.size, without=["robot"])
    waiting = stage.save(writer, "induct-0")
    with stage.episode("backup"):
        site.kill(*(nodes := site.running()))
        _copy(site, nodes, "state", "backup")
    later = _work_on(stage, writer, waiting)
    with stage.episode("the backups are restored", beyond_bound=True):
        _copy(site, nodes if with_chutes else site.in_service(), "backup", "state")
        _restart(site, site.nodes())
        for parcel in (waiting, later):
            read_everywhere(stage, parcel)
        _expect(site, later, "G10", 503)
        if with_chutes:
            _expect(site, waiting, "G10", 503)
        else:  # their receipts bring deliveries back, and their checkpoints prove the loss
            site.command("moved", "induct-0", promise="G11", expect=[1])
        time.sleep(10)  # for a robot to come, if the station offers the parcel again
        _say(stage, "accept-loss", "G11", 0)
    stage.settle()
    carried(stage, writer, "induct-0")


@story("O6")
def whole_site_restored(stage: Stage) -> None:
    _restored(stage, with_chutes=True)


@story("O6")
def inducts_restored(stage: Stage) -> None:
    _restored(stage, with_chutes=False)


@story("O6")
def stamp_exposes_a_snapshot(stage: Stage) -> None:
    """Every station is rolled back unnoticeably. Only a client still has a stamp from the lost time."""
    site, _, writer = stage.open(stage.size, without=["robot"])
    waiting = stage.warehouse.parcel("induct-0")
    need(writer.submit(waiting) == 201 and writer.insist(waiting.cancel()) == 200, "no task was cancelled")
    with stage.episode("snapshot"):
        site.kill(*(nodes := site.running()))
        snapshots = {node: site.backup_state(node) for node in nodes}
    later = _work_on(stage, writer, waiting)
    later.ended = True  # nobody reads it, since the station can't know better until it has seen the stamp
    with stage.episode("the snapshots are rolled back", beyond_bound=True):
        for node in nodes:
            site.replace_state(node, snapshots[node])
        _restart(site, site.nodes())
        writer.insist(later.submit() | {"promise": "G12", "expect": [412, 503]}, 5)
        _expect(site, later, "G12", 503)
        _say(stage, "accept-loss", "G11", 0)
    stage.settle()
    carried(stage, writer, "induct-0")
