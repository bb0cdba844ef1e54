"""What the counters of outcomes make of a delivery that only its carrier has reported, and so has no time."""

from unittest.mock import Mock

import pytest

from skerry.model.requests import NumberedOutcome
from skerry.model.tasks import State, TaskRequest, TaskStatus
from skerry.runtime.api.operations_metrics import OperationsMetrics
from tests.induct.fake_site import EJECT, HOME


@pytest.mark.parametrize(("cutoff", "missed"), [(150.0, 1), (250.0, 0)])
def test_a_delivery_with_no_time_is_on_time_only_if_its_cutoff_is_still_ahead(cutoff, missed, monkeypatch):
    task = TaskStatus(TaskRequest("p", EJECT, cutoff), HOME, State.DELIVERED, picked_up_at=110.0)
    backend = Mock()
    backend.context.wall.return_value = 100.0
    backend.station.own_outcomes = lambda after, _: [] if after else [NumberedOutcome(1, task)]
    monkeypatch.setattr(OperationsMetrics, "collect", lambda _: ())
    metrics = OperationsMetrics(backend)
    backend.context.wall.return_value = 200.0
    page = metrics.page().decode().splitlines()
    assert 'skerry_outcomes_total{state="delivered"} 1.0' in page
    assert f"skerry_missed_cutoffs_total {missed}.0" in page
