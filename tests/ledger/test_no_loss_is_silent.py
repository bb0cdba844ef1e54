"""A station whose disks have gone back refuses, and does not deny a saved task or undo an outcome.

Each story runs twice: without its trigger, and with it.
"""

import pytest

from skerry.model.tasks import StatusCode
from tests.induct.fake_site import FIRST, HOME, SECOND, FakeSite
from tests.known_issues import expect
from tests.ledger.test_changed_sites import retire, site_of
from tests.ledger.test_old_volume_goes_on import save
from tests.ledger.write_offs import in_a_word, read
from tests.site_plan.test_earlier_places import grow

TRUE_OR_REFUSED = ("cancelled", "UNAVAILABLE")


def save_and_cancel(site, barcode):
    assert site.submit(barcode) is StatusCode.SAVED
    assert site.ask(HOME, "cancel", barcode).code is StatusCode.OK
    site.run(12)


@pytest.mark.parametrize("intact_starts", ["first", "last"])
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
    assert told in TRUE_OR_REFUSED


@pytest.mark.parametrize("disk", ["kept", "old", "empty"])
def test_a_lone_station_does_not_deny_a_saved_task(disk):
    site = FakeSite(1, robots=0)
    site.run(5)
    site.back_up()
    save_and_cancel(site, "p")
    site.restart(HOME, disk)
    site.run(30)
    told = read(site, HOME, "p")
    expect(told in TRUE_OR_REFUSED, told)


def test_the_intact_disk_tells_of_a_lost_change_of_an_open_task():
    site = FakeSite(6, robots=0)
    *restored, intact = site.inducts
    assert site.submit("p") is StatusCode.SAVED
    site.run(5)
    site.back_up()
    assert site.ask(HOME, "prioritise", "p", 7).code is StatusCode.OK
    site.run(12)
    for station in site.inducts:
        site.crash(station, "old" if station in restored else "kept", for_s=10 if station == intact else 1)
    site.run(20)
    expect(site.get(HOME, "health").phase == "lost" or site.status("p").task_request.priority == 7, "silence")


def test_added_stations_that_have_all_lost_their_disks_do_not_deny_a_task():
    site = site_of(1, room_for=4)
    grow(site, 3)
    site.run(10)
    save(site, FIRST, "p")
    site.crash(HOME)
    for station in site.inducts[1:]:
        site.crash(station, "empty", for_s=1)
    site.run(5)
    assert retire(site, HOME, FIRST, accept_loss=True).code is StatusCode.OK
    site.run(10)
    told = in_a_word(site.ask(FIRST, "read", FIRST, "p"))
    expect(told in TRUE_OR_REFUSED, told)


@pytest.mark.parametrize("third_disk", ["kept", "old"])
def test_a_third_replica_that_was_behind_is_not_believed_once_the_other_two_are_lost(third_disk):
    site = FakeSite(3, robots=0)
    site.run(5)
    site.back_up()
    save_and_cancel(site, "p")
    for station, disk in ((HOME, "empty"), (FIRST, "empty"), (SECOND, third_disk)):
        site.crash(station, disk, for_s=1)
    site.run(30)
    told = read(site, HOME, "p")
    expect(told in TRUE_OR_REFUSED, told)
