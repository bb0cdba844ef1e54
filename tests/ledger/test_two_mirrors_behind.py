"""Two mirrors that have been off catch up by themselves, though each needs long to fetch the ledger."""

import pytest

from skerry.model.tasks import StatusCode
from tests.induct.fake_site import HOME, FakeSite
from tests.induct.test_tombstones import end

ROWS = 250
FAR, OTHER_FAR = HOME + 4, HOME + 5


@pytest.mark.full
@pytest.mark.parametrize("nearest", [HOME + 1, HOME + 2])
def test_both_are_let_in_whichever_station_is_nearest_to_each(monkeypatch, nearest):
    """Bug 4122. With one page under way at a time, a small ledger takes as long as a large one."""
    monkeypatch.setattr("skerry.ledger.state_transfer._PAGES_AT_ONCE", 1)
    monkeypatch.setattr("skerry.ledger.state_transfer._ROW_BYTES_A_MESSAGE", 150)
    site = FakeSite(6, robots=0)
    site.run(5)
    site.crash(FAR)
    site.crash(OTHER_FAR)
    site.run(5)
    end(site, *(f"p{number}" for number in range(ROWS)))

    def by_distance(point) -> float:
        ends = {point.node, point.to}
        if point.what != "wire" or not ends & {FAR, OTHER_FAR}:
            return 0.0
        return 0.03 if ends in ({FAR, HOME + 1}, {OTHER_FAR, nearest}) else 0.08

    site.fate = by_distance
    site.start(FAR)
    site.run(8)
    site.start(OTHER_FAR)
    assert site.get(HOME, "health").mirrors_in_step == 3
    site.run(120, until=lambda: site.get(HOME, "health").mirrors_in_step == 5)
    in_step = site.get(HOME, "health").mirrors_in_step
    assert site.submit("last") is StatusCode.SAVED
    assert in_step == 5
