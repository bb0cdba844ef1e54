"""A ledger whose keepers have stored its write-off needs them no more for that."""

import pytest

from skerry.model.tasks import StatusCode
from tests.induct.fake_site import HOME
from tests.known_issues import expect, known_issue
from tests.ledger.write_offs import WriteOff


@pytest.mark.parametrize(
    "keepers_run", [True, pytest.param(False, marks=known_issue(1613, "it asks them again at each start"))]
)
def test_it_saves_after_a_restart(keepers_run):
    story = WriteOff(far=3, owner_is_far=False)
    site = story.site
    story.cut()
    story.write_off()
    assert story.save("p") == "waiting"
    for eject in () if keepers_run else site.floor.eject_ids:
        site.crash(eject)
    site.restart(HOME)
    site.run(10)
    detail = site.get(HOME, "health").detail
    assert keepers_run or not detail or "to store the write-off" in detail
    expect(site.submit("q") is StatusCode.SAVED, detail)
