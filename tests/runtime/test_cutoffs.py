"""Cutoffs as a client and an operator see them, on a site of real processes."""

import json
from datetime import UTC, datetime, timedelta

import pytest

from skerry.client import Client, Full
from tests.runtime.bench import bench, eventually, skerry

pytestmark = pytest.mark.full

HOME, EJECT = "induct-0", "eject-0"


def in_s(seconds):
    return datetime.now(UTC) + timedelta(seconds=seconds)


def run(site, *arguments, status=0):
    done = skerry(*arguments, "--site", site.folder, "--patience", 90)
    assert done.returncode == status, done.stdout + done.stderr
    return done.stdout + done.stderr


def test_an_urgent_parcel_that_comes_last_overtakes_a_full_belt(tmp_path):
    with bench(tmp_path, inducts=1) as site:
        with site.editing("site") as plan:
            plan["induct"] |= {"queue": 6, "urgency_max_s": 0.001}  # no lead in rank is to explain it
        site.start(HOME, EJECT)
        hub = Client(site.folder, patience_s=90)
        for number in range(5):
            hub.submit(f"idle-{number}", HOME, EJECT, cutoff=in_s(6 * 3600))
        urgent = hub.submit("urgent", HOME, EJECT, cutoff=in_s(230))
        with pytest.raises(Full):
            hub.submit("one too many", HOME, EJECT)

        assert (urgent.at_risk, urgent.expected_at) == (True, None)  # no robot has come so far
        assert [task.id for task in hub.at_risk().tasks] == ["urgent"]
        said = run(site, "status", status=1)
        assert "induct-0 has 1 parcel that may miss a cutoff" in said
        assert "urgent (induct-0 to eject-0): waiting, at risk" in said and "idle" not in said
        assert "skerry_tasks_at_risk 1.0" in site.ask("GET", "/metrics").text

        site.start("robot-0")
        last = eventually(lambda: (task := hub.task("idle-4", HOME)).expected_at and task)
        assert last.saved_at < last.expected_at and not last.at_risk
        eventually(lambda: hub.task("idle-0", HOME).picked_up_at)
        picked = sorted((one.picked_up_at, one.id) for one in hub.tasks(HOME) if one.picked_up_at)
        assert picked[0][1] == "urgent"
        urgent = eventually(lambda: (task := hub.task("urgent", HOME)).ended and task)
        assert (urgent.state, urgent.at_risk, urgent.expected_at) == ("delivered", False, None)


def test_an_operator_raises_one_parcel_and_then_a_destination_on_every_belt(tmp_path):
    with bench(tmp_path, inducts=2) as site:
        site.start(HOME, "induct-1", EJECT)
        hub = Client(site.folder, patience_s=90)
        for number in range(12):
            induct, destination = f"induct-{number % 2}", "north" if number < 4 else "south"
            hub.submit(f"p{number}", induct, EJECT, destination=destination, cutoff=in_s(200 + number))

        def priorities():
            return {one.id: one.priority for name in hub.inducts for one in hub.tasks(name) if one.priority}

        few = hub.at_risk(limit=2)
        assert ([task.id for task in few.tasks], few.count, few.unanswered) == (["p0", "p1"], 12, [])
        assert "and 2 more; --json lists the first 12" in run(site, "status", status=1)
        assert "priority 9" in run(site, "prioritise", "p1")
        raised = json.loads(run(site, "prioritise", "--destination", "north", "--priority", 3, "--json"))
        assert len(raised["raised"]) == 3
        assert priorities() == {"p0": 3, "p1": 9, "p2": 3, "p3": 3}
        assert "either a barcode" in run(site, "prioritise", status=2)

        site.kill("induct-1")
        assert "induct-1" in Client(site.folder, patience_s=0).prioritise_destination("south", 1).unanswered
