"""The one station that has kept its disk is written off, so the others' ledgers begin again from nothing."""

import pytest

from skerry.model.tasks import StatusCode
from tests.induct.fake_site import FIRST, HOME, FakeSite
from tests.ledger.test_changed_sites import retire
from tests.ledger.test_old_volume_goes_on import save
from tests.ledger.write_offs import in_a_word


def with_one_station_off(stations, others_disks):
    site = FakeSite(stations, robots=0)
    site.run(2)
    for owner in (HOME, FIRST):
        save(site, owner, "p")
    site.run(10)
    site.crash(FIRST)
    for station in set(site.inducts) - {FIRST}:
        site.crash(station, others_disks, for_s=1)
    site.run(5)
    return site


def write_off(site, *stations, at=HOME):
    for station in stations:
        assert retire(site, station, at, accept_loss=True).code is StatusCode.OK
    site.run(10)


def told(site):
    return [in_a_word(site.ask(HOME, "read", owner, "p")) for owner in (HOME, FIRST)]


@pytest.mark.parametrize("stations", [2, 3, 4])
@pytest.mark.parametrize(
    ("disks", "words"), [("kept", "seals no ledger"), ("empty", "of induct-0, induct-1")]
)
def test_the_preview_names_the_ledgers(stations, disks, words):
    assert words in with_one_station_off(stations, disks).ask(HOME, "retire", FIRST, preview=True).detail


@pytest.mark.parametrize("stations", [2, 3, 4])
def test_no_task_is_denied_and_the_outcomes_come_back_with_the_disk(stations):
    site = with_one_station_off(stations, "empty")
    write_off(site, FIRST)
    gaps = {ledger.induct for ledger in site.get(HOME, "health").ledgers if ledger.has_gap}
    assert (told(site), gaps) == (["UNAVAILABLE"] * 2, set(site.inducts))
    assert site.submit("p") is StatusCode.UNAVAILABLE
    for station in filter(site.running, site.inducts):
        assert site.ask(station, "accept_loss").code is StatusCode.OK
    assert (told(site), site.submit("q")) == (["written_off"] * 2, StatusCode.SAVED)
    site.start(FIRST)
    site.run(10)
    assert told(site) == ["cancelled"] * 2


def test_a_station_that_never_held_the_ledger_says_that_it_is_lost():
    site = FakeSite(7, robots=0)
    *gone, heir = site.inducts
    save(site, HOME, "p")
    for station in gone:
        site.crash(station)
    write_off(site, *gone, at=heir)
    assert {ledger.induct for ledger in site.get(heir, "health").ledgers if ledger.has_gap} == set(gone)
    assert site.ask(heir, "accept_loss").code is StatusCode.OK
    assert in_a_word(site.ask(heir, "read", HOME, "p")) == "written_off"
