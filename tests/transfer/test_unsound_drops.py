"""On any chassis, a load that goes before its drop or long after it is no delivery. This is bug 4319."""

import pytest

from tests.induct.fake_site import EJECT
from tests.runtime.transfer_site import Site


def dropping(monkeypatch, moment, strike):
    site = Site(monkeypatch, robots=1, settings={})
    site.once(EJECT, moment, strike)
    site.submit("P")
    site.run(30, until=lambda: site.when is None)
    return site


def test_a_parcel_falls_just_as_its_drop_is_ordered(monkeypatch):
    site = dropping(monkeypatch, "before Go", lambda site: site.places.update(P="floor"))
    assert site.follow("P", for_s=100) == ["unconfirmed"]


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize(("after_s", "place"), [(2, "eject-0"), (7, "floor")])
def test_a_load_is_still_shown_after_its_drop(monkeypatch, after_s, place, restarts):
    def stick(site):
        site.places["P"] = 0

    site = dropping(monkeypatch, "lifted", stick)
    site.run(after_s)
    if restarts:
        site.crash(0, "kept", 1)
    site.places["P"] = place
    assert site.follow("P", for_s=100) == ["unconfirmed" if place == "floor" else "delivered"]
