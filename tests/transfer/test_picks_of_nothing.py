"""A belt that withdraws a parcel under a pick leaves the vehicle with nothing."""

import pytest

from tests.induct.fakes import HOME
from tests.known_issues import expect, known_issue
from tests.transfer.tracking_site import TrackingBelt, TrackingSite


def restart_with_an_old_belt_file(site, moment):
    """The file is from when it listed the parcel as waiting."""
    old = {}

    def strike(site):
        site.at(site.now + 0.1, lambda: setattr(site.belt_memory, "table", old))
        site.kill(HOME, for_s=0.2)

    site.submit("P")
    site.run(1)
    old.update(site.belt_memory.table)
    site.once(HOME, moment, strike)
    site.start(0)


@pytest.mark.parametrize("moment", ["Held", "before Go", "Begun", "lifted"])
def test_a_station_whose_belt_file_is_old_withdraws_no_parcel_that_is_being_picked(monkeypatch, moment):
    """Bug 1720."""
    close, withdrawn = TrackingBelt.close, []

    def note(belt, task):
        withdrawn.append(belt.site.presented)
        close(belt, task)

    monkeypatch.setattr(TrackingBelt, "close", note)
    site = TrackingSite(monkeypatch, late=[0])
    restart_with_an_old_belt_file(site, moment)
    assert site.follow("P") == ["delivered"] and not (moment == "Begun" and "P" in withdrawn)
    site.submit("Q")
    assert site.follow("Q") == ["delivered"]


@known_issue(1721, "it ends no_robot at once")
def test_a_parcel_that_a_pick_has_missed_is_fetched_again(monkeypatch):
    """The belt withdraws it by itself, as when its controller restarts."""
    site = TrackingSite(monkeypatch, robots=2)
    site.once(HOME, "Begun", lambda site: setattr(site, "opened", None))
    site.submit("P")
    outcomes = site.follow("P", for_s=120)
    assert (outcomes, site.places["P"]) in ((["delivered"], "eject-0"), (["no_robot"], "diverted"))
    expect(outcomes == ["delivered"], outcomes)
