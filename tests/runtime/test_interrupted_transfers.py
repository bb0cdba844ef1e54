"""A transfer that a fault has interrupted gives no sound parcel up."""

from math import inf

import pytest

from tests.induct.fake_site import EJECT, OTHER_EJECT
from tests.induct.fakes import HOME
from tests.known_issues import expect
from tests.runtime import transfer_site
from tests.runtime.transfer_site import Site


@pytest.mark.parametrize("new_key", [False, True])
def test_a_replaced_station_resumes_its_loading(monkeypatch, new_key):
    site, keys = Site(monkeypatch, robots=1), transfer_site.Keys

    def replace_it(site):
        monkeypatch.setattr(transfer_site, "Keys", lambda node: keys(node + new_key))
        site.at(site.now + 0.5, lambda: setattr(site.belt_memory, "table", {}))
        site.kill(HOME, for_s=2, disk="empty")

    site.once(HOME, "before Go", replace_it)
    site.submit("P")
    expect((outcome := site.follow("P")) == ["delivered"], outcome)


def test_so_does_one_whose_new_belt_file_fails_at_first(monkeypatch):
    """Bug 1492."""
    site = Site(monkeypatch, robots=1)

    def replace_it(site):
        site.fail(site.belt_memory, "unwritten")
        site.swap(HOME, site.belt_memory, 0)

    site.once(HOME, "before Go", replace_it)
    site.submit("P")
    assert site.follow("P") == ["delivered"]


@pytest.mark.parametrize("drains", [False, True])
def test_a_carrier_that_missed_the_order_to_drop_is_not_kept_at_a_blocked_chute(monkeypatch, drains):
    site = Site(monkeypatch, robots=1)

    def lose_the_order(site):
        site.silence(4)
        if drains:
            site.at(site.now + 0.1, lambda: site.send(HOME, "drain_chute", EJECT, True))

    site.once(EJECT, "before Go", lose_the_order)
    site.submit("P", overflow=OTHER_EJECT)
    site.run(120)
    expect(site.outcome("P") == "delivered", site.outcome("P"))


@pytest.mark.parametrize("fate", ["runs", "loses its disk"])
def test_a_drop_that_only_its_vehicle_denies_never_ends_carrier_lost(monkeypatch, fate):
    site = Site(monkeypatch, robots=1, give_up_s=90.0)

    def deny(site):
        site.vehicles[0].denies = [EJECT]
        site.fate = lambda point: inf if point.node == 0 else 0.0
        site.at(site.now + 0.5, lambda: site.send(HOME, "drain_chute", EJECT, True))

    site.once(EJECT, "Held", deny)
    site.submit("P")
    site.run(40)
    assert site.counts["unloading_called_off"] == 1
    if fate == "loses its disk":
        site.ask(HOME, "redirect", "P", OTHER_EJECT)
        site.restart(EJECT, "empty")
    assert (site.follow("P", for_s=400), site.places["P"]) == (["unconfirmed"], "eject-0")
