"""A site that an earlier release has run, and one that goes to the next release while it runs."""

import json
import signal
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

from audit.site.clients import Writer
from audit.site.deployment import rows_of
from audit.site.stories.random_faults import Nemesis
from audit.site.stories.stage import Stage, carried, need, story

EARLIER = "2a90ffed"  # version 0.2.0


def _earlier_release(stage: Stage) -> Path:
    archive = subprocess.run(["git", "archive", EARLIER, "src"], capture_output=True)
    need(archive.returncode == 0, f"this folder's git history lacks {EARLIER}")
    subprocess.run(["tar", "-x", "-C", stage.work], input=archive.stdout, check=True)
    return stage.work / "src"


@story("O26")
def upgraded_with_no_way_back(stage: Stage) -> None:
    """The runbook's upgrade, with parcels on the belts. The old release is then tried again."""
    earlier = _earlier_release(stage)
    site, warehouse, writer = stage.open(min(stage.size, 4), robots=2, release=earlier)
    for station in site.in_service():
        carried(stage, writer, station)
    time.sleep(3)
    plans = {node: (site.home(node) / "site.plan").read_bytes() for node in site.nodes()}
    with stage.episode("an upgrade"):
        site.kill(*site.running("robot"))
        for station in site.in_service():
            stage.save(writer, station, priority=3)
            writer.insist(stage.save(writer, station).cancel())
        site.kill(*site.running())
        site.release = None
        site.start(*site.nodes())
        need(stage.ready(site.in_service(), 40), "the upgraded site did not serve")
        site.apply(change="setting", promise="O26", expect=[0])
    stage.settle()
    warehouse.start_load(writers=2)
    for node in ("induct-0", "eject-0", "robot-0"):
        with stage.episode("the earlier release is started"):
            site.kill(node)
            (site.home(node) / "site.plan").write_bytes(plans[node])  # or the plan alone would stop it
            disk, status = site.home(node) / f"state/{node}.db", None
            before, site.release = rows_of(disk), earlier
            site.start(node, may_refuse=True)
            site.release = None
            with suppress(subprocess.TimeoutExpired):
                status = site.processes[node].wait(20)
            site.kill(node)
            unchanged = rows_of(disk) == before
            site.record.add("wrong_disk", promise="O25", node=node, status=status, unchanged=unchanged)
            site.install(node)
            site.start(node)
        stage.settle()


def _next_release(stage: Stage) -> Path:
    """At its protocol level, all that nodes send and store is unreadable to this release."""
    program = "import sys, pathlib, tests.upgrade.next_release as next; next.build(pathlib.Path(sys.argv[1]))"
    subprocess.run([sys.executable, "-c", program, stage.work / "next"], check=True)
    return stage.work / "next"


def _offer_work(stage: Stage, station: str) -> None:
    """So often that a refusal of 2 s shows. Each task is cancelled again, or the belt would fill."""
    warehouse, writer = stage.warehouse, Writer(stage.warehouse)
    while not warehouse.quiet.wait(1):
        if writer.submit(parcel := warehouse.parcel(station)) in (200, 201):
            writer.insist(parcel.cancel())


def _restart(stage: Stage, nodes: list[str], release: Path | None) -> None:
    site = stage.site
    site.kill(*nodes, how=signal.SIGTERM)
    for node in nodes:
        site.releases.pop(node, None)
    site.releases |= dict.fromkeys(nodes, release) if release else {}
    site.start(*nodes)


def _upgrade_until(stage: Stage, release: Path, nodes: set[str]) -> None:
    """It restarts whatever `skerry upgrade` names, and waits for nothing else."""
    site, end = stage.site, stage.site.now() + 200
    with stage.episode("a rolling upgrade"):
        while not nodes <= site.releases.keys():
            need(site.now() < end, "the upgrade made no progress")
            text = site.command("upgrade", "--json", "--yes", promise="A11", expect=[3])[1]
            named = [node for some in json.loads(text.splitlines()[0])["restart"].values() for node in some]
            _restart(stage, [node for node in named if node not in site.releases], release)
        stage.ready(site.in_service(), 30)


@story("A9")
def upgraded_node_by_node(stage: Stage) -> None:
    """Under load. Halfway, a station goes back and others crash. Afterwards, one gets a disk from before."""
    new = _next_release(stage)
    site, warehouse, _ = stage.open(6, robots=5)
    nemesis, site.releases[None] = Nemesis(stage), new
    warehouse.start_load(writers=3, readers=1, extras=False)
    for station in site.in_service()[::2]:
        warehouse.spawn(_offer_work, stage, station)
    _upgrade_until(stage, new, {"induct-0", "induct-1"})
    with stage.episode("a rolling upgrade"):
        need(any(site.command("upgrade", "induct-0")[0] == 0 for _ in range(20)), "no way back")
        site.kill("induct-0")
        before = site.backup("induct-0")
        _restart(stage, ["induct-0"], None)
        site.record.add("gone_back", node="induct-0", serves=stage.ready(["induct-0"], 30))
    for fault in (nemesis.crash, nemesis.split):
        stage.settle()
        nemesis.lost.clear()
        with stage.episode(fault.__name__):
            fault()
    stage.settle()
    _upgrade_until(stage, new, set(site.nodes()))
    with stage.episode("a rolling upgrade"):
        need(any(site.command("upgrade", "--yes")[0] == 0 for _ in range(30)), "the level was not raised")
        time.sleep(5)
    with stage.episode("the earlier release is started"):
        site.kill("induct-0")
        disk, status = site.home("induct-0") / "state/induct-0.db", None
        rows = rows_of(disk)
        del site.releases["induct-0"]
        site.start("induct-0", may_refuse=True)
        with suppress(subprocess.TimeoutExpired):
            status = site.processes["induct-0"].wait(20)
        site.kill("induct-0")
        site.record.add("wrong_disk", promise="A11", status=status, unchanged=rows_of(disk) == rows)
        site.replace_disk("induct-0", "old", before)
        _restart(stage, ["induct-0"], new)
    stage.settle()
    stage.power_cut()
