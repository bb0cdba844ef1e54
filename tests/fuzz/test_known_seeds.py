"""Fresh seeds that have shown a bug. Any change can move a seed's history, so each has a story too."""

from skerry.auction import STRATEGY
from skerry_testbed.fuzz import run_trial


def test_both_replicas_of_a_ledger_restart_while_a_third_station_is_cut_off():
    """Bug 310."""
    assert not run_trial(5031010, STRATEGY, site_changes=True, late_copies=True).failures
