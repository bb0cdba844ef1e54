"""A parcel that may be in a chute is never called lost, however many other doubts that chute has."""

import pytest

from skerry.eject import unloading
from tests.induct.fake_site import EJECT
from tests.known_issues import expect
from tests.runtime.test_transfers_with_two_faults import revoke
from tests.runtime.transfer_site import Site


@pytest.mark.parametrize("room", [2, 1])
def test_the_last_drop_of_a_revoked_robot_does_not_end_carrier_lost(monkeypatch, room):
    monkeypatch.setattr(unloading, "_DOUBTS_MAX", room)
    site = Site(monkeypatch, late=[1], give_up_s=270.0)
    site.once(EJECT, "lifted", lambda site: (site.silence(0.1), revoke(site, 0)))
    site.submit("P")
    site.run(40)
    assert site.places["P"] == "eject-0"
    site.start(1)
    site.submit("Q")
    site.run(600)
    assert site.outcome("Q") == "delivered"
    expect(site.outcome("P") in ("delivered", "unconfirmed"), site.outcome("P"))
