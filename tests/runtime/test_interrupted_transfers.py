"""A transfer that a fault has interrupted gives no sound parcel up.

Each story runs twice: without its trigger, and with it.
"""

import pytest

from tests.induct.fake_site import EJECT, OTHER_EJECT
from tests.induct.fakes import HOME
from tests.known_issues import expect, known_issue
from tests.runtime import transfer_site
from tests.runtime.transfer_site import Site


@pytest.mark.parametrize(
    "new_key", [False, pytest.param(True, marks=known_issue(1346, "a hold is named by its station's key"))]
)
def test_a_replaced_station_resumes_its_loading(monkeypatch, new_key):
    site, keys = Site(monkeypatch, robots=1), transfer_site.Keys

    def replace_it(site):
        monkeypatch.setattr(transfer_site, "Keys", lambda node: keys(node + new_key))
        site.at(site.now + 0.5, lambda: setattr(site.belt_memory, "table", {}))
        site.kill(HOME, for_s=2, disk="empty")

    site.once(HOME, "before Go", replace_it)
    site.submit("P")
    expect((outcome := site.follow("P")) == ["delivered"], outcome)


@pytest.mark.parametrize(
    "drains", [False, pytest.param(True, marks=known_issue(1314, "a blocked chute never ends its doubt"))]
)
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
