"""A belt that withdraws a parcel under a pick leaves the vehicle with nothing."""

from math import inf

import pytest

from tests.induct.fakes import HOME
from tests.known_issues import expect, known_issue
from tests.runtime.test_transfers_with_two_faults import revoke
from tests.transfer.tracking_site import EVERY_SENSOR, TrackingBelt, TrackingSite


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


@pytest.mark.parametrize("lists_picks", [False, True])
def test_a_pick_that_was_never_finished_delivers_nothing(monkeypatch, lists_picks):
    """Bug 1820."""
    site = TrackingSite(monkeypatch, robots=1)
    if lists_picks:
        site.list_picks(0)
    site.once(HOME, "Begun", lambda site: (site.places.update(P="a person's hands"), site.kill(0, for_s=25)))
    site.submit("P")
    site.run(90)
    assert site.has_ended("P") and site.places["P"] == "a person's hands"
    assert site.read("P") != "delivered"


@pytest.mark.parametrize(
    ("lists_picks", "counts", "outcome"),
    [(True, False, "delivered"), (False, True, "delivered"), (False, False, "unconfirmed")],
)
def test_one_that_was_finished_reaches_its_chute(monkeypatch, lists_picks, counts, outcome):
    site = TrackingSite(monkeypatch, robots=1, counts=counts)
    if lists_picks:
        site.list_picks(0)
    site.run(70 * counts)
    site.once(HOME, "lifted", lambda site: site.kill(0, for_s=25))
    site.submit("P")
    assert (site.follow("P", for_s=60), site.places["P"]) == ([outcome], "eject-0")


@pytest.mark.parametrize("down_s", [8, 25])
def test_a_parcel_that_was_taken_by_hand_before_a_power_cut_is_not_delivered(monkeypatch, down_s):
    """A fix of bug 1653 must not take this passing for the vehicle's pick."""
    site = TrackingSite(monkeypatch, robots=1)

    def cut_the_power():
        for method in (*EVERY_SENSOR, "open"):
            monkeypatch.setattr(TrackingBelt, method, lambda *_: None)
        site.crash(HOME, for_s=1)

    def strike(site):
        site.places["P"] = "a person's hands"
        site.at(site.now + 4, cut_the_power)
        site.kill(0, for_s=down_s)

    site.once(HOME, "Begun", strike)
    site.submit("P")
    assert site.follow("P", for_s=90) == ["unconfirmed"]


@pytest.mark.parametrize("berths", [1, pytest.param(2, marks=known_issue(1822, "it ends no_robot"))])
def test_a_parcel_whose_robot_never_comes_back_for_it_goes_to_another(monkeypatch, berths):
    site = TrackingSite(monkeypatch, robots=2, late=[1], berths=berths)
    site.once(HOME, "before Go", lambda site: site.kill(0, for_s=inf))
    site.submit("P")
    site.run(5)
    site.start(1)
    outcomes = site.follow("P", for_s=90)
    assert (outcomes, site.places["P"]) in ((["delivered"], "eject-0"), (["no_robot"], "diverted"))
    expect(outcomes == ["delivered"], outcomes)


@pytest.mark.parametrize("moment", ["before Go", "Begun"])
def test_a_parcel_whose_robot_is_removed_from_the_plan_goes_to_another(monkeypatch, moment):
    """Bug 2410."""
    site = TrackingSite(monkeypatch, robots=2, late=[1], give_up_s=270.0)
    site.once(HOME, moment, lambda site: site.kill(0, for_s=inf))
    site.submit("P")
    site.run(5)
    revoke(site, 0)
    site.start(1)
    assert (site.follow("P", for_s=120), site.places["P"]) == (["delivered"], "eject-0")
