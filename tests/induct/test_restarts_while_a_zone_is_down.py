"""Three of seven stations are down, as with one zone of three. A restart elsewhere must cost no parcel.

Each story runs twice: without the restart, and with it.
"""

import pytest

from skerry.model.tasks import StatusCode
from tests.induct.fake_site import EJECT, HOME, FakeSite
from tests.known_issues import expect, known_issue

pytestmark = pytest.mark.full

RESTARTS = pytest.mark.parametrize(
    "restarts", [False, pytest.param(True, marks=known_issue(4206, "time counts while drains can't be read"))]
)


def site_without_a_zone(**options) -> FakeSite:
    site = FakeSite(7, **options)
    site.run(10)
    site.plan.zones = dict(zip(site.inducts, "aabbccc", strict=True))
    for station in site.inducts:
        site.restart(station)
    site.run(10)
    for station in site.inducts[4:]:
        site.crash(station)
    site.run(10)
    return site


@RESTARTS
def test_a_parcel_is_not_given_up_for_want_of_a_robot_beside_an_idle_one(restarts):
    site = site_without_a_zone(no_robot_s=30.0, standstill_max_s=30.0)
    if restarts:
        site.restart(HOME)
        site.confirm_plan(HOME)
        site.run(10)
    assert site.submit("p") is StatusCode.SAVED
    site.run(120)
    expect(site.outcome("p") in ("waiting", "claimed", "delivered"), site.outcome("p"))


@RESTARTS
def test_a_carrier_that_waits_at_its_chute_is_not_called_lost(restarts):
    site = site_without_a_zone(trip_m=100, give_up_s=100.0, standstill_max_s=100.0)
    assert site.submit("p") is StatusCode.SAVED
    site.run(10)
    assert site.outcome("p") == "picked_up"
    if restarts:
        site.restart(EJECT)
    site.run(400)
    expect(site.outcome("p") in ("picked_up", "delivered"), site.outcome("p"))
