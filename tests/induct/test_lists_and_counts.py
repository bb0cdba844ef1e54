"""What a list costs, and what a station counts."""

from unittest.mock import Mock

import pytest

from skerry.model.requests import Query
from tests.induct.fake_site import FIRST, HOME, OTHER_EJECT, FakeSite
from tests.induct.test_inherited_writes import site
from tests.induct.test_tombstones import end

__all__ = ["site"]


@pytest.mark.parametrize(
    "only",
    [
        {"destination": "YORK"},
        {"requires": "cold"},
        {"robot": 3},
        {"eject": OTHER_EJECT},
        {"ejects": OTHER_EJECT},
    ],
)
def test_a_list_works_out_no_status_of_a_task_that_its_filter_leaves_out(only):
    """Bug 1155."""
    site = FakeSite(robots=0)
    end(site, "a", "b")
    own = site.nodes[HOME]._own
    own.status = Mock(wraps=own.status)
    assert (site.get(HOME, "page", Query(**only)).tasks, own.status.call_count) == ((), 0)
    assert len(site.get(HOME, "page", Query()).tasks) == 2


def test_a_retired_station_s_carried_parcel_is_counted_by_its_heir(site):
    """Bug 1189."""
    counts = {station: site.get(station, "health") for station in site.inducts[1:]}
    assert {station: (one.waiting, one.carried) for station, one in counts.items() if one.carried} == {
        FIRST: (0, 1)
    }
