"""A station whose disks have gone back refuses, and does not deny a saved task or undo an outcome.

Each story runs twice: without its trigger, and with it.
"""

import pytest

from skerry.model.tasks import StatusCode
from tests.induct.fake_site import FIRST, HOME, SECOND, FakeSite
from tests.known_issues import expect, known_issue
from tests.ledger.write_offs import read

TRUE_OR_REFUSED = ("cancelled", "UNAVAILABLE")


def save_and_cancel(site, barcode):
    assert site.submit(barcode) is StatusCode.SAVED
    assert site.ask(HOME, "cancel", barcode).code is StatusCode.OK
    site.run(12)


@pytest.mark.parametrize(
    "intact_starts",
    ["first", pytest.param("last", marks=known_issue(1120, "a replica replaces committed rows unchecked"))],
)
def test_five_restored_stations_do_not_overwrite_the_one_intact_disk(intact_starts):
    site = FakeSite(6, robots=0)
    *restored, intact = site.inducts
    site.run(5)
    site.back_up()
    save_and_cancel(site, "p")
    for station in site.inducts:
        site.crash(station, "kept" if station == intact else "old")
    first, last = ([intact], restored) if intact_starts == "first" else (restored, [intact])
    for _ in range(3):  # each start raises their ballots
        for station in first:
            site.restart(station)
        site.run(5)
    for station in last:
        site.start(station)
    site.run(30)
    told = read(site, HOME, "p")
    expect(told in TRUE_OR_REFUSED, told)


@pytest.mark.parametrize(
    "disk",
    [
        "kept",
        pytest.param("old", marks=known_issue(1127, "nobody witnesses how far a single copy had come")),
        pytest.param("empty", marks=known_issue(1127, "a single copy that is lost looks like a new site")),
    ],
)
def test_a_lone_station_does_not_deny_a_saved_task(disk):
    site = FakeSite(1, robots=0)
    site.run(5)
    site.back_up()
    save_and_cancel(site, "p")
    site.restart(HOME, disk)
    site.run(30)
    told = read(site, HOME, "p")
    expect(told in TRUE_OR_REFUSED, told)


@pytest.mark.parametrize(
    "third_disk",
    ["kept", pytest.param("old", marks=known_issue(1131, "any one of three replicas is taken to be whole"))],
)
def test_a_third_replica_that_was_behind_is_not_believed_once_the_other_two_are_lost(third_disk):
    """Version 0.1.0 committed on two of three. The old disk stands for a third that it left behind."""
    site = FakeSite(3, robots=0)
    site.run(5)
    site.back_up()
    save_and_cancel(site, "p")
    for station, disk in ((HOME, "empty"), (FIRST, "empty"), (SECOND, third_disk)):
        site.crash(station, disk, for_s=1)
    site.run(30)
    told = read(site, HOME, "p")
    expect(told in TRUE_OR_REFUSED, told)
