"""Bug 1722. A station writes the end of a loading to its belt's file first, and then to its ledger."""

import pytest

from skerry.transfer import InterlockedBelt
from tests.induct.fakes import PowerCut
from tests.transfer.tracking_site import TrackingSite


@pytest.mark.parametrize(("robot_dies", "outcome"), [(False, "delivered"), (True, "carrier_lost")])
def test_what_the_belt_saw_outlasts_a_crash_between_the_two(monkeypatch, robot_dies, outcome):
    site, end_doubt = TrackingSite(monkeypatch), InterlockedBelt._end_doubt

    def and_crash(*arguments):
        end_doubt(*arguments)
        if robot_dies:
            site.crash(0)
        raise PowerCut(for_s=1)

    monkeypatch.setattr(InterlockedBelt, "_end_doubt", and_crash)
    site.submit("P")
    assert site.follow("P", for_s=120) == [outcome] and site.counts["handover_inferred_from_scan"]
