"""Stations that are restored in the middle of a growth refuse, and don't deny a task or undo its outcome."""

import pytest

from skerry.model.tasks import StatusCode
from tests.known_issues import expect
from tests.ledger.write_offs import in_a_word
from tests.site_plan.test_held_growth import HeldSite
from tests.site_plan.test_on_virtual_time import EJECT

# The ledgers move once that eject station is back, which is before the restore or after it.
pytestmark = pytest.mark.parametrize("eject_off_s", [1, 100])


def told_after_a_restore(site):
    site.restore(plan=-1)
    site.run(120)
    return in_a_word(site.read("P"))


def test_two_restored_stations_do_not_deny_a_task_from_before_the_growth(eject_off_s):
    site = HeldSite(first=2)
    site.save_and_cancel("P")
    site.grow(eject_off_s=eject_off_s)
    told = told_after_a_restore(site)
    expect(told in ("cancelled", "UNAVAILABLE"), told)


def test_a_backup_from_the_middle_of_the_growth_does_not_undo_a_cancel(eject_off_s):
    site = HeldSite()
    assert site.submit("P", EJECT) is StatusCode.SAVED
    site.grow(eject_off_s=eject_off_s)
    site.back_up()
    assert in_a_word(site.request("cancel", "P")) == "cancelled"
    told = told_after_a_restore(site)
    expect(told in ("cancelled", "UNAVAILABLE"), told)
