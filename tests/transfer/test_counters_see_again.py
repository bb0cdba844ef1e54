"""A chute's counter that has lost track of its parcels finds it again. Here it is the only sensor."""

from math import inf

from tests.induct.fake_site import EJECT
from tests.transfer.tracking_site import TrackingSite


def test_a_parcel_that_fell_off_does_not_blind_it_for_good(monkeypatch):
    site = TrackingSite(monkeypatch, (), counts=True, robots=2, settings={})
    site.run(70)
    site.submit("P")
    site.run(10, until=lambda: site.places["P"] != "stand")
    site.places["P"] = "floor"
    site.run(120)
    site.submit("Q")
    assert site.follow(*"PQ") == ["unconfirmed", "delivered"]


def test_a_chute_that_is_busy_from_its_start_rests_until_it_can_tell(monkeypatch):
    """Bug 1582."""
    site = TrackingSite(monkeypatch, (), counts=True, robots=4, queue=100, give_up_s=270.0, settings={})
    for number in range(50):
        site.submit(f"P{number}")
        site.run(3)
    assert site.follow(*(f"P{number}" for number in range(40, 50))) == ["delivered"] * 10


def with_a_broken_drop(monkeypatch, robots, down_s):
    """The robot dies as its drop begins, and loses its deck's file. The parcel stays aboard."""
    site = TrackingSite(monkeypatch, (), counts=True, robots=robots, settings={})
    site.run(70)

    def strike(site):
        site.vehicles[site.robot].memory.table = {}
        site.kill(site.robot, for_s=down_s)

    site.once(EJECT, "Begun", strike)
    site.submit("P")
    site.run(100)
    return site


def test_a_broken_drop_blinds_it_only_until_that_vehicle_says_that_it_has_the_parcel_no_more(monkeypatch):
    """Bug 2008."""
    site = with_a_broken_drop(monkeypatch, robots=1, down_s=5)
    site.submit("Q")
    assert site.follow(*"PQ") == ["unconfirmed", "delivered"] and site.places["P"] == "reject"


def test_it_awaits_the_drop_of_a_silent_robot_until_that_is_removed_and_says_so(monkeypatch):
    """That vehicle may still drop by itself, and the count would then pass for another parcel's."""
    site = with_a_broken_drop(monkeypatch, robots=2, down_s=inf)
    site.submit("Q")
    assert site.follow("Q", for_s=60) == ["unconfirmed"]
    chute = site.hardware[EJECT].driver
    assert f"while robot-{site.robot} may yet drop one" in chute.fault()
    chute._context.robots = {1 - site.robot}
    site.run(15)
    site.submit("R")
    assert site.follow("R") == ["delivered"] and not chute.fault()
