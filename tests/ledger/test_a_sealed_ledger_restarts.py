"""A ledger whose keepers have stored its write-off needs no more of them at a restart than any other."""

import pytest

from skerry.model.tasks import StatusCode
from tests.induct.fake_site import EJECT, HOME, FakeSite
from tests.ledger.write_offs import WriteOff


def sealed() -> FakeSite:
    story = WriteOff(far=3, owner_is_far=False)
    story.cut()
    story.write_off()
    assert story.save("p") == "waiting"
    return story.site


def restart(site: FakeSite, *, keepers_run: bool) -> None:
    """One of its two keepers runs in either case, which is enough for a start but not for a write-off."""
    if not keepers_run:
        site.crash(EJECT)
    site.restart(HOME)
    site.run(10)


@pytest.mark.parametrize("keepers_run", [True, False])
def test_it_saves_after_a_restart(keepers_run):
    restart(site := sealed(), keepers_run=keepers_run)
    assert site.submit("q") is StatusCode.SAVED, site.get(HOME, "health").detail


def test_but_not_if_they_have_since_said_that_they_have_lost_it():
    site = sealed()
    for eject in site.floor.eject_ids:
        site.crash(eject, "empty")
        site.start(eject)
        site.hardware[eject].failing = "unwritten"
    site.run(30)
    restart(site, keepers_run=False)
    assert site.submit("q") is StatusCode.UNAVAILABLE
    assert "its keepers, eject-0, eject-1" in site.get(HOME, "health").detail
