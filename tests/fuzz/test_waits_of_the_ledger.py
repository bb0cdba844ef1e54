"""Fuzz seeds in which a ledger answers 503, since it can't rule out another history."""

import pytest

from skerry.auction import STRATEGY
from skerry_testbed.fuzz import run_trial
from tests.known_issues import expect, known_issue


def test_a_new_disk_may_wait_for_its_keepers():
    """Bug 1125."""
    assert not run_trial(30_434_013, STRATEGY, site_changes=True, late_copies=True).failures


@known_issue(1780, "new disks look like replaced ones")
def test_a_new_site_of_three_saves_after_a_write_off_before_its_first_meeting():
    failures = run_trial(600_745_281, STRATEGY, site_changes=True, late_copies=True).failures
    expect(not failures, failures)


def test_a_backup_from_before_its_first_start_may_wait_for_its_keepers():
    """Bug 1781."""
    assert not run_trial(100_868_073, STRATEGY, site_changes=True, late_copies=True).failures


@pytest.mark.full
@pytest.mark.parametrize("seed", [100_415_029, 160_419_155], ids=["bug 1842", "bug 1930"])
def test_tasks_end_while_a_station_waits_for_its_eject_stations(seed):
    assert not run_trial(seed, STRATEGY, site_changes=True, late_copies=True).failures
