"""A restart that an eject station makes of its own accord should leave no drop in doubt."""

from copy import copy

from tests.induct.fake_site import EJECT
from tests.transfer.tracking_site import TrackingSite


def test_a_restart_for_a_new_plan_waits_for_what_the_chutes_sensor_shows(monkeypatch):
    """Bug 1801."""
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
    site.once(EJECT, "Begun", lambda site: fetched.append(lambda: site.restart(EJECT)))
    site.submit("P")
    outcome = site.follow("P", for_s=200)
    assert site.places["P"] == "eject-0" and not fetched
    assert outcome == ["delivered"]
