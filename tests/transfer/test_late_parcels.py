"""Parcels that the belt has lacked take turns with the others, so that neither kind starves."""

from functools import partial

from tests.induct.fake_site import UNIX_S
from tests.transfer.test_evidence import TrackingSite


def test_a_steady_flow_of_late_parcels_is_loaded_as_it_comes(monkeypatch):
    """Bug 1512."""
    site = TrackingSite(monkeypatch, robots=3, give_up_s=270.0)
    site.run(5)
    for number in range(10):
        site.submit_early(f"P{number}", 8)
        site.run(5 - (site.now - 5) % 5)
    assert sum(site.outcome(f"P{number}") == "delivered" for number in range(10)) >= 4


def test_a_late_parcel_keeps_its_priority(monkeypatch):
    """Bug 1513. It must not wait behind the one that has none either."""
    site = TrackingSite(monkeypatch, give_up_s=270.0)
    site.places["G"] = "coming"
    site.at(site.now + 120, partial(site.places.update, G="stand"))
    site.submit("G", priority=9)
    waiting = []
    for number in range(200):
        waiting = [parcel for parcel in waiting if site.places[parcel] == "stand"]
        if len(waiting) < 3:
            waiting.append(f"P{number}")
            site.submit(waiting[-1], priority=5)
        if number == 10:
            site.submit("least")
        site.run(1)
    assert (site.places["least"], site.places["G"]) == ("stand", "eject-0")


def test_absent_urgent_parcels_let_each_of_the_others_go_between_two_tries(monkeypatch):
    site = TrackingSite(monkeypatch, give_up_s=270.0)
    for parcel in "ABCD":
        site.places[parcel] = "coming"
        site.submit(parcel, priority=9)
    for parcel in "PQRS":
        site.submit(parcel)
    site.run(70)
    assert {site.places[parcel] for parcel in "PQRS"} == {"eject-0"}


def test_an_urgent_parcel_that_comes_late_does_not_wait_for_the_whole_belt(monkeypatch):
    """Bug 1541."""
    site = TrackingSite(monkeypatch, give_up_s=270.0)
    others = [f"P{number}" for number in range(12)]
    for parcel in others:
        site.submit(parcel)
    site.places["G"] = "coming"
    site.submit("G", priority=9)
    site.run(60, until=lambda: site.counts["parcel_absent"])
    site.places["G"] = "stand"
    site.run(200, until=lambda: site.places["G"] != "stand")
    assert sum(site.places[parcel] == "stand" for parcel in others) >= 9


def test_a_parcel_near_its_cutoff_that_was_still_riding_in_goes_first_once_it_has_come(monkeypatch):
    """Bug 4059."""
    site = TrackingSite(monkeypatch, give_up_s=270.0, late=[0])
    for parcel in "PQRST":
        site.submit(parcel)
    site.places["U"] = "coming"
    site.submit("U", cutoff=UNIX_S + site.now + 150)
    site.start(0)
    site.run(60, until=lambda: site.places["P"] != "stand")
    site.places["U"] = "stand"
    site.run(200, until=lambda: site.places["U"] != "stand")
    assert site.counts["parcel_absent"] and [site.places[parcel] for parcel in "QRST"] == ["stand"] * 4
