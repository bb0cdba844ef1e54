"""An unloading that was ordered before its chute became full or drained does not begin after that."""

import pytest

from skerry.model.tasks import StatusCode
from tests.induct.fake_site import EJECT, HOME, OTHER_EJECT
from tests.runtime.transfer_site import Site


def fill(site, chute, full=True):
    site.hardware[chute].full = full
    site.call(chute)


def ordered_in_vain(monkeypatch, silent_s):
    site = Site(monkeypatch, robots=1, give_up_s=100)
    site.once(EJECT, "before Go", lambda site: site.silence(silent_s))
    site.submit("P", ejects=(EJECT, OTHER_EJECT))
    site.run(30, until=lambda: site.when is None)
    return site


@pytest.mark.parametrize("silent_s", [1, 6])
def test_no_repeat_of_the_order_starts_it_at_a_full_chute(monkeypatch, silent_s):
    site = ordered_in_vain(monkeypatch, silent_s)
    fill(site, EJECT)
    site.run(20)
    assert site.places["P"] == 0
    fill(site, EJECT, full=False)
    assert (site.follow("P"), site.places["P"]) == (["delivered"], "eject-0")


def test_a_drain_is_pending_while_that_order_may_be_on_its_way(monkeypatch):
    site = ordered_in_vain(monkeypatch, 2)
    assert site.ask(HOME, "drain_chute", EJECT, True).code is StatusCode.PENDING
    site.run(5)
    assert (site.get(HOME, "chute", EJECT).pending, site.places["P"]) == (False, 0)


def test_nor_does_a_hold_that_a_late_order_has_renewed_start_it(monkeypatch):
    """Bug 1646."""
    site = ordered_in_vain(monkeypatch, 6)

    def delay_it(site):
        site.dock_delay_s = 2.5
        site.at(site.now + 0.001, lambda: (setattr(site, "dock_delay_s", 0.0), fill(site, EJECT)))

    site.once(EJECT, "Ended", lambda site: site.once(EJECT, "before Go", delay_it))
    site.run(18)
    assert (site.places["P"], site.when) == (0, None)


def test_a_lapsed_hold_is_renewed_at_the_chute_that_asks_and_not_at_the_label_s(monkeypatch):
    site = Site(monkeypatch, robots=1, give_up_s=100)
    site.once(OTHER_EJECT, "before Go", lambda site: site.silence(6))
    site.submit("P", ejects=(EJECT, OTHER_EJECT))
    site.run(2)
    fill(site, EJECT)
    assert (site.follow("P"), site.places["P"], site.counts["robot_changed_chute"]) == (
        ["delivered"],
        "eject-1",
        1,
    )
