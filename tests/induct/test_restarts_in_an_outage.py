"""A node that restarts while others are down goes on working, as long as its ledger can commit.

Each story runs twice: without its trigger, and with it.
"""

import pytest

from skerry.model.tasks import StatusCode
from tests.induct.fake_site import EJECT, HOME, FakeSite
from tests.known_issues import expect, known_issue


@pytest.mark.parametrize("dead", [2, 3])
def test_a_station_confirms_its_plan_while_a_third_of_the_site_is_down(dead):
    site = FakeSite(9, robots=0)
    site.run(5)
    for station in site.inducts[-dead:]:
        site.crash(station)
    site.restart(HOME)
    site.run(60)
    expect(site.nodes[HOME].plan_confirmation.confirmed, "it still waits")


@pytest.mark.parametrize(
    "restarts", [False, pytest.param(True, marks=known_issue(1168, "drains are read from the whole site"))]
)
def test_a_chute_unloads_while_most_stations_are_down(restarts):
    site = FakeSite(16, trip_m=100)
    site.run(10)
    assert site.submit("p") is StatusCode.SAVED
    site.run(10)
    for station in site.inducts[6:]:
        site.crash(station)
    if restarts:
        site.restart(EJECT)
    site.run(100)
    expect(site.delivered == ["p"], site.outcome("p"))
