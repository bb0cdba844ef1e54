"""The eject stations keep each ledger's last commit, so a ledger that has gone back on every disk says so."""

import pytest
from msgspec.structs import replace

from skerry.model.tasks import StatusCode, TaskRequest
from tests.induct.fake_site import EJECT, FIRST, HOME, OTHER_EJECT, FakeSite
from tests.ledger.test_changed_sites import retire
from tests.ledger.write_offs import read


def saved_since_the_backup(site, barcode="p"):
    """It is cancelled too, or the parcel on the belt would show the loss."""
    site.run(5)
    site.back_up()
    assert site.submit(barcode) is StatusCode.SAVED
    assert site.ask(HOME, "cancel", barcode).code is StatusCode.OK
    return site


def restore(site, disk="old"):
    for station in site.inducts:
        site.crash(station, disk, for_s=1)
    site.run(10)


def phase(site):
    return site.get(HOME, "health").phase


@pytest.mark.parametrize("stations", [1, 2])
def test_a_small_ledger_tells_nothing_before_its_keepers_have_it(stations):
    site = FakeSite(stations, robots=0)
    site.run(5)
    assert site.submit("p") is StatusCode.SAVED
    site.back_up()
    site.cut = {EJECT, OTHER_EJECT}
    answers = site.send(HOME, "prioritise", "p", 7)
    site.run(0.5)
    assert not answers
    site.cut = set()
    site.run(1, until=lambda: answers)
    assert answers[0].code is StatusCode.OK
    restore(site)
    assert phase(site) == "lost"


@pytest.mark.parametrize("stations", [1, 2, 3, 6])
@pytest.mark.parametrize("disk", ["old", "empty"])
def test_no_answer_slips_out_before_the_loss_is_found(stations, disk):
    site = saved_since_the_backup(FakeSite(stations, robots=0))
    site.run(2)
    site.fate = lambda point: 0.2 * (point.what == "wire" and point.node in (EJECT, OTHER_EJECT))
    for station in site.inducts:
        site.crash(station, disk, for_s=0)
    for _ in range(20):
        site.run(0.05)
        assert read(site, HOME, "p") == "UNAVAILABLE"
    assert phase(site) == "lost"


@pytest.mark.parametrize("stations", [1, 2, 6])
def test_a_backup_that_lacks_only_restarts_is_no_loss(stations):
    site = saved_since_the_backup(FakeSite(stations, robots=0))
    site.run(2)
    site.back_up()
    restore(site, "kept")
    restore(site)
    assert (phase(site), read(site, HOME, "p")) == ("serving", "cancelled")


@pytest.mark.parametrize("stations", [1, 6])
def test_a_loss_is_told_once_and_the_next_is_told_too(stations):
    site = FakeSite(stations, robots=0)
    for barcode in "pq":
        saved_since_the_backup(site, barcode).run(2)
        restore(site)
        assert phase(site) == "lost"
        assert site.ask(HOME, "accept_loss").code is StatusCode.OK
        restore(site, "kept")
        assert phase(site) == "serving"
        site.run(600)


def test_a_large_site_waits_for_its_keepers_and_says_lost_when_two_have_come():
    site = saved_since_the_backup(FakeSite(6, robots=0))
    site.run(2)
    site.cut = {EJECT, OTHER_EJECT}
    restore(site)
    assert phase(site) == "catching_up"
    site.cut = {EJECT}
    site.run(5)
    assert phase(site) == "catching_up", "one eject station's word has proved a loss, or none"
    site.cut = set()
    site.run(5)
    assert phase(site) == "lost"


@pytest.mark.parametrize("chutes", ["SS", "SSS"])
def test_one_keeper_that_lies_does_not_stop_a_large_site(chutes):
    site = saved_since_the_backup(FakeSite(6, robots=0, chutes=chutes))
    site.run(2)
    kept, key = site.nodes[EJECT]._checkpoints._kept, f"chute/checkpoint/{HOME}"
    kept[key] = replace(kept[key], drain_version=kept[key].drain_version + 2)
    restore(site, "kept")
    assert phase(site) == "serving"


def test_restored_mirrors_do_not_undo_an_outcome_while_the_intact_owner_is_off():
    site = FakeSite(6, robots=0)
    assert site.submit("p") is StatusCode.SAVED
    site.run(5)
    site.back_up()
    assert site.ask(HOME, "cancel", "p").code is StatusCode.OK
    site.run(2)
    site.crash(HOME)
    for station in site.inducts[1:]:
        site.crash(station, "old", for_s=1)
    site.run(10)
    assert site.ask(FIRST, "read", HOME, "p").code is StatusCode.UNAVAILABLE
    site.start(HOME)
    site.run(10)
    assert read(site, HOME, "p") == "cancelled"


@pytest.mark.parametrize("disk", ["kept", "empty"])
def test_keepers_that_were_dead_or_have_lost_their_disks_are_told_when_they_return(disk):
    site = FakeSite(1, robots=0)
    site.run(5)
    site.cut = {EJECT, OTHER_EJECT} if disk == "kept" else set()
    saved_since_the_backup(site).cut = set()
    for eject in (EJECT, OTHER_EJECT):
        site.restart(eject, disk)
    site.run(5)
    restore(site)
    assert phase(site) == "lost"


def test_no_parcel_is_loaded_on_the_word_of_old_files_until_the_loss_is_accepted():
    site = FakeSite(1, late=[0])
    site.run(5)
    assert site.submit("p") is StatusCode.SAVED
    restore(saved_since_the_backup(site, "q"))
    site.start(0)
    site.run(30)
    assert (read(site, HOME, "p"), site.handovers) == ("UNAVAILABLE", [])
    assert site.ask(HOME, "accept_loss").code is StatusCode.OK
    site.run(60)
    assert site.outcome("p") == "delivered"


def test_nor_is_its_task_changed_or_shown_to_a_repeat():
    site = FakeSite(1, robots=0)
    site.run(5)
    assert site.submit("p") is StatusCode.SAVED
    restore(saved_since_the_backup(site, "q"))
    codes = site.submit("p"), site.ask(HOME, "prioritise", "p", 1).code, site.ask(HOME, "cancel", "p").code
    assert set(codes) == {StatusCode.UNAVAILABLE}
    assert site.ask(HOME, "accept_loss").code is StatusCode.OK
    assert site.outcome("p") == "waiting"


def test_a_ledger_that_has_lost_its_write_off_gives_its_keepers_checkpoints_again():
    """Bug 1571."""
    pair = FakeSite(2, robots=0)
    pair.run(5)
    pair.crash(FIRST)
    assert retire(pair, FIRST, HOME, accept_loss=True).code is StatusCode.OK
    saved_since_the_backup(pair)
    site = FakeSite(1, robots=0, late=[HOME, EJECT, OTHER_EJECT])
    for eject in (EJECT, OTHER_EJECT):
        site.hardware[eject].table = pair.hardware[eject].table
        site.start(eject)
    restore(site, "empty")
    assert phase(site) == "lost"
    assert site.ask(HOME, "accept_loss").code is StatusCode.OK
    restore(saved_since_the_backup(site, "q"))
    assert phase(site) == "lost"


@pytest.mark.parametrize("stations", [1, 6])
def test_a_restart_does_not_replace_the_checkpoint_with_an_older_row(stations):
    """Bug 1572."""
    site = FakeSite(stations, robots=0)
    site.run(5)
    assert site.submit("a") is site.submit("b") is StatusCode.SAVED
    site.run(2)
    site.back_up()
    assert site.ask(HOME, "redirect", "a", OTHER_EJECT).code is StatusCode.OK
    site.run(2)
    restore(site, "kept")
    restore(site)
    assert phase(site) == "lost"


@pytest.mark.parametrize("outcome", ["cancelled", "delivered"])
def test_what_mirrors_commit_without_the_owner_has_a_checkpoint(outcome):
    """Bug 1573."""
    site = FakeSite(6, robots=int(outcome == "delivered"), trip_m=60)
    assert site.submit("p") is StatusCode.SAVED
    site.run(10)
    site.crash(HOME)
    site.back_up()
    if outcome == "cancelled":
        site.send(FIRST, "evacuate", HOME)
    site.run(60)
    assert site.outcome("p", FIRST) == outcome
    restore(site)
    assert phase(site) == "lost"


def test_a_ledger_that_is_marked_for_its_lost_disks_still_heeds_its_keepers():
    """Bug 1574."""
    site = FakeSite(4, robots=0)
    assert site.submit("p") is StatusCode.SAVED
    site.run(5)
    site.back_up()
    assert site.ask(HOME, "redirect", "p", OTHER_EJECT).code is StatusCode.OK
    site.run(2)
    for station in site.inducts:
        site.crash(station, "old" if station == FIRST else "empty", for_s=1)
    site.run(10)
    assert (phase(site), read(site, HOME, "p")) == ("lost", "UNAVAILABLE")


@pytest.mark.parametrize(("disk", "then"), [("kept", "serving"), ("old", "lost")])
def test_a_stations_drain_has_a_checkpoint(disk, then):
    """Bug 1575."""
    site = FakeSite(1, robots=0)
    site.run(5)
    site.back_up()
    assert site.ask(HOME, "drain", True).code is StatusCode.OK
    restore(site, disk)
    assert (phase(site), site.submit("p")) == (then, StatusCode.UNAVAILABLE)


@pytest.mark.parametrize("stations", [1, 6])
def test_a_slow_keeper_spends_little_of_its_time_on_checkpoints(stations):
    """Bug 1431."""
    site, syncs = FakeSite(stations, robots=0, queue=100), []
    site.run(5)

    def sync(changes):
        syncs.append(changes)
        site.wall_error_s += 0.4

    site.hardware[EJECT].commit = sync
    for number in range(100):
        site.send(site.inducts[number % stations], "submit", TaskRequest(str(number), EJECT))
        site.run(0.1)
    assert len(syncs) <= 4 and len(syncs[-1]) == stations


@pytest.mark.parametrize("witness", ["its disk", "a stamp"])
def test_a_lone_station_that_is_restored_with_its_eject_stations_does_not_deny_a_saved_task(witness):
    """Bug 1127. With neither witness, see `test_histories_that_look_alike.py`."""
    site = saved_since_the_backup(FakeSite(1, robots=0))
    stamp = site.nodes[HOME].requests.stamps.latest
    for eject in (EJECT, OTHER_EJECT):
        site.crash(eject, "old", for_s=1)
    restore(site, "copy" if witness == "its disk" else "old")
    if witness == "a stamp":
        site.nodes[HOME].requests.witness.hear(stamp)
    assert read(site, HOME, "p") in ("cancelled", "UNAVAILABLE")
