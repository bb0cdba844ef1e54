"""A station is added, never starts, and is taken out again."""

import pytest

from skerry.model.tasks import StatusCode
from tests.induct.fake_site import HOME
from tests.ledger.test_changed_sites import retire, site_of
from tests.ledger.test_generations import restart_all


@pytest.mark.parametrize("size", [1, 2])
def test_a_small_site_says_lost_once_a_station_that_never_started_is_written_off(size: int) -> None:
    """Its disks look just like backups from before a growth that had saved tasks."""
    site = site_of(size, room_for=size + 1)
    assert site.submit("p") is StatusCode.SAVED
    site.inducts = [*site.inducts, newcomer := HOME + size]
    site.plan.sizes.append(size + 1)
    site.plan.version = site.plan.hosts_since = 1
    site.replan("abc"[: size + 1])
    restart_all(site, newcomer)
    site.run(10)
    assert not site.running(newcomer)
    assert retire(site, newcomer, accept_loss=True).code is StatusCode.OK
    site.run(10)
    assert (site.get(HOME, "health").phase, site.submit("q")) == ("lost", StatusCode.UNAVAILABLE)
    assert site.ask(HOME, "accept_loss").code is StatusCode.OK
    assert (site.outcome("p"), site.submit("q")) == ("unconfirmed", StatusCode.SAVED)
