"""The client and the commands on a real site whose induct station dies, or stands still, and returns."""

import json
import re
import signal
from contextlib import closing

import pytest

from skerry.client import Client, Refused, Submission, Unknown
from tests.runtime.bench import FOUR_INDUCTS, bench, eventually, skerry


@pytest.fixture
def site(tmp_path):
    with bench(tmp_path, inducts=4, floor=FOUR_INDUCTS) as site:
        site.start(*site.urls, "eject-0")
        site.await_ready()
        yield site


def test_a_follower_gets_each_outcome_once_through_a_death_its_own_restarts_and_the_return(site, tmp_path):
    hub = Client(site.folder, patience_s=60)

    def by_command():
        ran = skerry("outcomes", "--site", site.folder, "--json", "--cursor-file", tmp_path / "cursor")
        assert ran.returncode == 0, ran.stdout
        return [json.loads(line)["id"] for line in ran.stdout.splitlines()]

    with closing(hub.outcomes()) as stream:
        hub.submit_many(Submission(barcode, "induct-0", "eject-0") for barcode in ("before", "carried"))
        hub.cancel("before", "induct-0")
        assert next(stream).task.id == "before"
        site.unplug_dock("eject-0")
        site.start("robot-0")
        site.await_state("carried", "picked_up")
        site.kill("eject-0", "induct-0")
        site.start("eject-0")
        task, cursor = next(stream)
        assert (task.id, task.state) == ("carried", "delivered")
        assert not list(hub.outcomes(cursor, follow=False))
        assert (by_command(), by_command()) == (["before", "carried"], [])

        site.kill("robot-0")
        site.start("induct-0")
        hub.submit("after", "induct-0", "eject-0")
        hub.cancel("after", "induct-0")
        last = next(stream)
    (mark,) = re.findall(r"\+\w+", cursor)
    assert last.task.id == "after"
    eventually(lambda: mark not in next(hub.outcomes(cursor, follow=False)).cursor)
    assert [one.task.id for one in hub.outcomes(cursor, follow=False)] == by_command() == ["after"]
    assert hub.task("carried", "induct-0") == task


def test_a_parcel_that_is_moved_after_an_evacuation_has_one_delivery_on_record(site):
    hub, at_site = Client(site.folder, patience_s=60), ("--site", site.folder, "--patience", 60)
    hub.submit("moved", "induct-0", "eject-0")
    with pytest.raises(Refused, match="409: induct-0 is alive"):
        hub.evacuate("induct-0")

    site.running["induct-0"].send_signal(signal.SIGSTOP)
    ran = skerry("evacuate", "induct-0", *at_site)
    assert ran.returncode == 0 and "  moved (induct-0 to eject-0): cancelled" in ran.stdout, ran.stderr
    report = hub.evacuate("induct-0")
    assert ([task.id for task in report.cancelled], report.in_doubt) == (["moved"], [])
    assert [one.task for one in hub.outcomes(follow=False)] == report.cancelled
    hub.submit("moved", "induct-1", "eject-0")
    site.start("robot-0")

    site.running["induct-0"].send_signal(signal.SIGCONT)
    hub.submit("new", "induct-0", "eject-0")
    eventually(lambda: hub.task("new", "induct-0").ended and hub.task("moved", "induct-1").ended)
    assert sorted((task.id, task.induct, task.state) for task, _ in hub.outcomes(follow=False)) == [
        ("moved", "induct-0", "cancelled"),
        ("moved", "induct-1", "delivered"),
        ("new", "induct-0", "delivered"),
    ]

    site.kill("induct-0", "induct-1")
    hasty = Client(site.folder, patience_s=0)
    with pytest.raises(Unknown, match="the outcomes of induct-0 can't be read"):
        list(hasty.outcomes(follow=False))
    with pytest.raises(Unknown, match="too few replicas"):
        hasty.evacuate("induct-0")
