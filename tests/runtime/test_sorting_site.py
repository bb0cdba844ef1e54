"""Real clients sort parcels on a real site: sort plans, full and drained chutes, requirements."""

import json
from pathlib import Path

import pytest
from prometheus_client.parser import text_string_to_metric_families

from skerry.client import Client, Refused, SortPlan
from tests.runtime.bench import bench, eventually, skerry

FOUR_CHUTES = Path(__file__).with_name("four_chutes.map")
HOME = "induct-0"
ODD = 'Köln "2" <b>\\'
WAVE = (
    '\ufeffDestination;Chutes;Overflow\r\nLEEDS;eject-0, eject-1;eject-3 \r\n"Köln ""2"" <b>\\";eject-2;\r\n'
)


class Hub:
    def __init__(self, site, belt="any", **induct):
        self.site, self.wave = site, site.folder / "wave2.csv"
        self.wave.write_bytes(WAVE.encode())
        with site.editing("site") as plan:
            plan["equipment"], plan["induct"] = {"belt": belt}, plan["induct"] | induct
            plan["nodes"]["robot-1"]["capabilities"] = ["oversize"]
        site.start(*(name for name in site.names if not name.startswith("robot")))
        site.await_ready()
        self.client = Client(site.folder, patience_s=90)

    def run(self, *arguments, status=0):
        patience = () if arguments[0] in ("full", "plan") or "--patience" in arguments else ("--patience", 90)
        done = skerry(*arguments, "--site", self.site.folder, *patience)
        assert done.returncode == status, done.stdout + done.stderr
        return done.stdout + done.stderr

    def submit(self, barcode, destination, **more):
        return self.client.submit(
            barcode, HOME, destination=destination, sort_plan=SortPlan(self.wave), **more
        )

    def ended(self, barcode):
        return eventually(lambda: (task := self.client.task(barcode, HOME)).ended and task)

    def await_conditions(self, *conditions):
        eventually(
            lambda: tuple(one.condition for one in self.client.status(wait=False).ejects) == conditions
        )

    def metric(self, name):
        families = text_string_to_metric_families(self.site.ask("GET", "/metrics").text)
        samples = (one for family in families for one in family.samples if one.name == name)
        return {"".join(sample.labels.values()): sample.value for sample in samples if sample.value}


@pytest.fixture
def site(tmp_path):
    with bench(tmp_path, inducts=2, ejects=4, robots=2, floor=FOUR_CHUTES) as site:
        yield site


def test_a_wave_is_sorted_past_a_full_chute_and_a_drained_one(site):
    hub = Hub(site)
    site.start("robot-0", "robot-1")
    assert "can serve all of its destinations (2)" in hub.run("sort-plan", hub.wave)
    assert hub.run("drain", "eject-0") == "eject-0 is drained\n"
    said = hub.run("submit", "P1", "--induct", HOME, "--destination", "leeds", "--sort-plan", hub.wave)
    assert "overflow eject-3, for LEEDS" in said
    assert (hub.ended("P1").eject, hub.ended("P1").ejects) == ("eject-1", ("eject-0", "eject-1"))

    hub.run("full", "eject-1")
    hub.run("full", "eject-2")
    site.kill("eject-2")
    site.start("eject-2")
    hub.await_conditions("drained", "full", "full", "")
    hub.submit("stuck", ODD)
    hub.submit("moved", ODD, requires=["oversize"])
    hub.submit("big", "LEEDS", requires="oversize")
    assert (hub.ended("big").eject, hub.ended("big").robot) == ("eject-3", "robot-1")
    for filters in ({"destination": ODD}, {"ejects": "eject-2"}, {"state": "waiting"}):
        assert [task.id for task in hub.client.tasks(HOME, **filters)] == ["moved", "stuck"]
    assert [task.id for task in hub.client.tasks(HOME, requires="oversize")] == ["big", "moved"]
    said = hub.run("status", status=1)
    assert "  drained: eject-0\n  full: eject-1, eject-2\n" in said and "eject-1 has been full for" in said
    assert "induct-0 has 2 parcels that no chute can take" in said and "destination: LEEDS (2)" in said
    assert hub.metric("skerry_chute_full") == {"eject-1": 1, "eject-2": 1}
    assert (hub.metric("skerry_chute_drained"), hub.metric("skerry_tasks_blocked")) == (
        {"eject-0": 1},
        {"": 2},
    )

    assert "requires oversize" in hub.run("redirect", "moved", "eject-1", "eject-3")
    assert (hub.ended("moved").eject, hub.ended("moved").robot) == ("eject-3", "robot-1")
    hub.run("full", "eject-1", "--undo")
    (site.folder / "state" / "eject-2.full").write_text("0\n")
    hub.client.drain("eject-0", on=False)
    assert (hub.ended("stuck").state, hub.ended("stuck").eject) == ("delivered", "eject-2")
    hub.await_conditions("", "", "", "")
    assert hub.metric("skerry_chute_deliveries_total") == {"eject-1": 1, "eject-2": 1, "eject-3": 2}
    assert hub.metric("skerry_destination_deliveries_total") == {"LEEDS": 2, ODD: 1, "": 1}
    for authorization in ("", "Bearer guessed"):  # bug 2007
        page = site.ask("GET", "/metrics", headers={"Authorization": authorization}).text
        assert "skerry_chute_deliveries_total" in page and "LEEDS" not in page
    eventually(lambda: not hub.client.status().problems)


@pytest.mark.parametrize("stays_dead", [False, pytest.param(True, marks=pytest.mark.full)])
def test_a_carried_parcel_is_redirected_away_from_a_dead_chute_whose_drain_is_pending(site, stays_dead):
    hub = Hub(site)
    site.unplug_dock("eject-2")
    site.start("robot-0")
    hub.submit("P1", ODD)
    site.await_state("P1", "picked_up")
    site.kill("eject-2")
    assert "is saved, and pending" in hub.run("drain", "eject-2", "--patience", 5, status=3)
    assert site.insist_stamped("PUT", "/v1/nodes/eject-2/drain").status_code == 202
    hub.await_conditions("", "", "drain pending", "")
    hub.client.redirect("P1", HOME, destination="LEEDS", sort_plan=SortPlan(hub.wave))
    if stays_dead:
        hub.ended("P1")
    site.start("eject-2")
    assert hub.ended("P1").state == "delivered" and hub.ended("P1").eject in ("eject-0", "eject-1")
    eventually(lambda: not site.insist("GET", "/v1/nodes/eject-2/drain").json()["pending"])


def test_a_fifo_belt_keeps_its_order_and_diverts_a_head_that_has_nowhere_to_go(site):
    hub = Hub(site, "fifo", blocked_head_s=2)
    hub.client.drain("eject-2")
    hub.submit("first", "LEEDS", requires="oversize")
    hub.submit("blocked", ODD)
    hub.submit("cancelled", "LEEDS")
    hub.submit("second", "LEEDS")
    hub.submit("urgent", "LEEDS", priority=9)
    hub.client.cancel("cancelled", HOME)
    site.start("robot-0", "robot-1")
    assert hub.ended("blocked").reason == "chute_full"
    stopped = eventually(lambda: hub.client.status(wait=False).stations[0].stand_stop)
    hub.client.name_head(HOME, stopped.stop, "second")
    carried = [hub.ended(barcode) for barcode in ("first", "second", "urgent")]
    assert {task.state for task in carried} == {"delivered"} and carried[0].robot == "robot-1"
    assert carried == sorted(carried, key=lambda task: task.picked_up_at)
    events = [json.loads(line) for line in site.log(HOME).splitlines() if '"parcel_diverted"' in line]
    assert [event["task"].partition("#")[0] for event in events] == ["cancelled", "blocked"]


def test_bad_routes_are_refused_and_a_new_plan_makes_a_requirement_good(site):
    hub = Hub(site)
    for fields, said in [
        ({"eject": "robot-1"}, "body.eject: Value error, 'robot-1': expected eject-N"),
        ({"eject": 3}, "body.eject: Input should be a valid string"),
        ({"eject": []}, "at least 1 item"),
        ({"eject": [f"eject-{number}" for number in range(9)]}, "at most 8 items"),
        ({"eject": ["eject-0", 1]}, "body.eject.1:"),
        ({"eject": ["eject-0", "eject-0"]}, "eject-0 is listed twice"),
        ({"eject": ["eject-0", "eject-9"]}, "no eject station eject-9"),
        ({"overflow": "eject-9"}, "no eject station eject-9"),
        ({"destination": "ö" * 33}, "at most 64 bytes"),
        ({"destination": "a\x1b[2J"}, "printable"),
        ({"requires": "oversize"}, "body.requires: Input should be a valid list"),
        ({"requires": ["chilled"]}, "no robot in the site's plan has chilled. Robots have: oversize"),
    ]:
        answer = site.insist_stamped("POST", "/v1/tasks", json={"id": "P", "eject": "eject-0", **fields})
        assert answer.status_code == 422 and said in answer.json()["detail"], answer.text
    with pytest.raises(Refused, match="no eject station eject-9"):
        hub.client.drain("eject-9")
    hub.wave.write_text("destination,eject,requires\nYORK,eject-9,\nCOLD,eject-1,chilled\n")
    said = hub.run("sort-plan", hub.wave, status=2)
    assert "YORK: eject-9 is not on this site" in said and "COLD: no robot has chilled" in said

    site.start("robot-0", "robot-1")
    hub.run("plan", "capability", "chilled", "robot-0")
    hub.run("plan", "apply", "--yes")
    late_copy = site.submit("P", requires=["chilled"])
    assert late_copy.status_code == 428, "a request that got 422 was saved by its late copy"
    hub.submit("P", "COLD")
    assert hub.ended("P").robot == "robot-0"
