"""The metrics of the work cover every task."""

from unittest.mock import Mock

import pytest

from skerry.model.requests import NumberedOutcome
from skerry.model.tasks import State, TaskRequest, TaskStatus
from skerry.runtime.api.operations_metrics import OperationsMetrics
from tests.induct.fake_site import EJECT, FIRST, HOME, UNIX_S, FakeSite


@pytest.mark.parametrize(("cutoff", "missed"), [(150.0, 1), (250.0, 0)])
def test_a_delivery_with_no_time_is_on_time_only_if_its_cutoff_is_still_ahead(cutoff, missed, monkeypatch):
    task = TaskStatus(TaskRequest("p", EJECT, cutoff), HOME, State.DELIVERED, picked_up_at=110.0)
    backend = Mock()
    backend.context.wall.return_value = 100.0
    backend.station.own_outcomes = lambda after, _: [] if after else [NumberedOutcome(1, task)]
    backend.station.requests.inherited = dict
    monkeypatch.setattr(OperationsMetrics, "collect", lambda _: ())
    metrics = OperationsMetrics(backend)
    backend.context.wall.return_value = 200.0
    page = metrics.page().decode().splitlines()
    assert 'skerry_outcomes_total{state="delivered"} 1.0' in page
    assert f"skerry_missed_cutoffs_total {missed}.0" in page


def metrics_of(site, station, monkeypatch):
    backend = Mock(station=site.nodes[station])
    backend.context.wall.return_value = UNIX_S
    monkeypatch.setattr(OperationsMetrics, "collect", OperationsMetrics._open_tasks)
    return OperationsMetrics(backend)


def test_the_gauges_see_more_than_a_page_of_open_tasks(monkeypatch):
    """Bug 1191."""
    monkeypatch.setattr("skerry.runtime.api.operations_metrics.PAGE_MAX", 2)
    site = FakeSite(robots=0)
    for barcode in "abc":
        site.submit(barcode, cutoff=1.0)
    assert b"skerry_tasks_past_cutoff 3.0" in metrics_of(site, HOME, monkeypatch).page()


def test_a_delivery_while_the_station_was_down_is_counted_and_no_earlier_outcome(monkeypatch):
    """Bug 1667."""
    site = FakeSite(6, trip_m=200)
    for barcode in ("carried", "cancelled"):
        site.submit(barcode, cutoff=1.0)
    site.ask(HOME, "cancel", "cancelled")
    site.run(10)
    site.crash(HOME)
    site.run(200)
    site.start(HOME)
    metrics = metrics_of(site, HOME, monkeypatch)
    metrics._started_at, metrics._backend.health = UNIX_S + site.now, lambda: site.get(HOME, "health")
    site.run(20)
    assert {*metrics.page().decode().splitlines()} >= {
        'skerry_outcomes_total{state="delivered"} 1.0',
        'skerry_outcomes_total{state="cancelled"} 0.0',
        "skerry_missed_cutoffs_total 1.0",
    }


def test_a_retired_station_s_tasks_are_counted_by_its_heir_and_none_twice(monkeypatch):
    """Bug 1189."""
    site = FakeSite(6, trip_m=200)
    metrics = metrics_of(site, FIRST, monkeypatch)
    for barcode in ("carried", "left", "cancelled"):
        site.submit(barcode, cutoff=1.0)
    site.ask(HOME, "cancel", "cancelled")
    site.run(10)
    site.crash(HOME)
    site.ask(FIRST, "retire", HOME)
    site.run(20)
    metrics.page()
    assert {*metrics.page().decode().splitlines()} >= {
        'skerry_outcomes_total{state="undeliverable"} 1.0',
        'skerry_outcomes_total{state="cancelled"} 0.0',
        "skerry_missed_cutoffs_total 1.0",
        "skerry_tasks_past_cutoff 1.0",
    }
