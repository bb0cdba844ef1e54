"""A chute's counter that has lost track of its parcels finds it again. Here it is the only sensor."""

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
