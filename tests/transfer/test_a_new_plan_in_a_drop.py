"""A restart that an eject station makes of its own accord should leave no drop in doubt."""

from copy import copy

import pytest

from tests.induct.fake_site import EJECT
from tests.transfer.tracking_site import TrackingSite


@pytest.mark.parametrize("robot_is_heard", [True, False])
def test_a_restart_for_a_new_plan_waits_for_what_the_chutes_sensor_shows(monkeypatch, robot_is_heard):
    """Bugs 1801 and 4247. A robot that has the new plan already is not heard on the old."""
    site = TrackingSite(monkeypatch, robots=1, counts=True, settings={})
    site.run(70)
    fetched = []

    def adopt(cell):
        if fetched:
            site.at(site.now, fetched.pop())
        return False

    context = site.nodes[EJECT]._context
    context.plan_port = copy(context.plan_port)
    context.plan_port.adopt = adopt

    def spread(site):
        fetched.append(lambda: site.restart(EJECT))
        if not robot_is_heard:
            site.at(site.now + site.nodes[EJECT]._context.handling_s * 0.8, lambda: site.silence(20))

    site.once(EJECT, "Begun", spread)
    site.submit("P")
    outcome = site.follow("P", for_s=200)
    assert site.places["P"] == "eject-0" and not fetched
    assert outcome == ["delivered"]
