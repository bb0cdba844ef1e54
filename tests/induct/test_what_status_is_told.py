"""What stations and robots report, from which `skerry status`, the console and the metrics are made."""

from datetime import UTC, datetime
from unittest.mock import Mock

from msgspec import to_builtins

from skerry.cli.site_status import hub_in_words
from skerry.client import HubStatus, Station
from skerry.model.tasks import StatusCode
from skerry.model.telemetry import Activity, unpack_report
from skerry.runtime.api.metrics import Metrics
from tests.contexts import FixedPlan
from tests.induct.fake_site import EJECT, FIRST, HOME, FakeSite


def test_a_retired_stations_overdue_parcel_is_still_counted() -> None:
    site = FakeSite(4)
    assert site.submit("p") is StatusCode.SAVED
    site.run(5)
    site.crash(0)
    site.run(60)
    assert site.get(HOME, "health").overdue == 1
    site.crash(HOME)
    assert site.ask(FIRST, "retire", HOME).code is StatusCode.OK
    site.run(60)
    assert site.status("p", FIRST).overdue
    counted = [site.get(station, "health").overdue for station in site.inducts[1:]]
    assert sum(counted) == 1, counted


def test_a_robot_that_waits_to_unload_is_not_called_idle() -> None:
    site = FakeSite()
    assert site.submit("p") is StatusCode.SAVED
    site.crash(EJECT)
    site.run(60)
    report = unpack_report(site.bidders[0].reported)
    assert report and report.loaded and report.cell == site.floor.cell_of(EJECT)
    assert report.activity is not Activity.IDLE, report


def test_a_belt_from_which_no_robot_fetches_is_shown_until_one_does() -> None:
    site = FakeSite(late=[0])
    assert (site.submit("p"), site.submit("q")) == (StatusCode.SAVED, StatusCode.SAVED)
    site.run(site.config.give_up_s - 10)
    assert site.get(HOME, "health").unfetched == 0
    site.run(20)
    assert site.get(HOME, "health").unfetched == 2
    site.start(0)
    site.run(5)
    assert site.get(HOME, "health").unfetched == 0


def test_a_station_that_is_catching_up_does_not_say_that_its_belt_is_empty() -> None:
    site = FakeSite(late=[0])
    assert site.submit("p") is StatusCode.SAVED
    site.crash(FIRST)
    site.restart(HOME)
    site.run(10)
    health = site.get(HOME, "health")
    assert (health.phase, health.waiting, health.carried) == ("catching_up", None, None)
    page = Metrics(Mock(me=HOME, plan_port=FixedPlan()), site.config).page(health, {})
    assert b"skerry_tasks_waiting" not in page
    station = Station(name="induct-0", phase=health.phase, time=datetime.now(UTC), waiting=health.waiting)
    assert "waiting" not in hub_in_words(to_builtins(HubStatus([station], [], [], [])))
    site.start(FIRST)
    site.run(10)
    assert site.get(HOME, "health").waiting == 1


def test_a_drain_does_not_hide_a_full_disk_from_the_alerts() -> None:
    site = FakeSite(robots=0)
    site.run(2)
    assert site.ask(HOME, "drain", True).code is StatusCode.OK
    metrics = Metrics(Mock(me=HOME, plan_port=FixedPlan()), site.config)
    assert b"skerry_unfit 0.0" in metrics.page(site.get(HOME, "health"), {})
    site.hardware[HOME].failing = "unwritten"
    site.run(5)
    assert b"skerry_unfit 1.0" in metrics.page(site.get(HOME, "health"), {})
