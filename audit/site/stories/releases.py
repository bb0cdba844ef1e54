"""A site that an earlier release has run."""

import subprocess
import time
from contextlib import suppress
from pathlib import Path

from audit.site.deployment import rows_of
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
