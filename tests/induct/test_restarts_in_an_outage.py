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


def test_but_not_if_those_stations_had_drained_it_behind_a_cut():
    """From its restart on, no running node can tell this story from the last."""
    site = FakeSite(16, trip_m=100)
    near, far = site.inducts[:6], site.inducts[6:]
    site.run(10)
    assert site.submit("p") is StatusCode.SAVED
    site.run(10)
    site.back_up()
    site.parted = {frozenset((one, other)) for one in near for other in (*far, EJECT)}
    assert site.ask(far[0], "drain_chute", EJECT, True).code is StatusCode.OK
    for station in far:
        site.crash(station)
    site.restart(EJECT, "old")
    site.parted = set()
    site.run(100)
    assert site.handovers and not site.delivered
