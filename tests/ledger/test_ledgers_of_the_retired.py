"""After a write-off every retired station has a ledger, which says whether it may have lost tasks."""

import pytest

from skerry.model.tasks import StatusCode
from tests.induct.fake_site import HOME, FakeSite
from tests.ledger.test_changed_sites import retire
from tests.ledger.test_old_volume_goes_on import save
from tests.ledger.test_only_copy_written_off import write_off
from tests.ledger.write_offs import in_a_word


def gaps(site, at):
    return {ledger.induct: ledger.has_gap for ledger in site.get(at, "health").ledgers}


@pytest.mark.parametrize("disks", [{6: "kept"}, {5: "empty", 6: "kept"}])
def test_one_that_was_retired_earlier_is_lost_with_the_stations_that_held_it(disks):
    """Bug 1524."""
    site = FakeSite(8, robots=0)
    *others, retired = site.inducts
    heir = HOME + min(disks)
    site.run(2)
    save(site, retired, "p")
    site.crash(retired)
    assert retire(site, retired, HOME).code is StatusCode.OK
    site.run(10)
    dead = [station for station in others if station - HOME not in disks]
    for station in dead:
        site.crash(station)
    for number, disk in disks.items():
        site.restart(HOME + number, disk)
    write_off(site, *dead, at=heir)
    assert gaps(site, heir).get(retired)
    assert site.ask(heir, "accept_loss").code is StatusCode.OK
    assert in_a_word(site.ask(heir, "read", retired, "p")) == "written_off"


@pytest.mark.parametrize("another_is_written_off", [False, True])
def test_one_that_never_started_gets_an_empty_ledger(another_is_written_off):
    """Bug 1525."""
    never_started = HOME + 5
    site = FakeSite(6, robots=0, late=[never_started])
    site.run(10)
    assert retire(site, never_started, HOME, accept_loss=not another_is_written_off).code is StatusCode.OK
    site.run(10)
    if another_is_written_off:
        site.crash(HOME + 4)
        write_off(site, HOME + 4)
    assert gaps(site, HOME) == dict.fromkeys(site.inducts, False)
    assert site.ask(HOME, "read", never_started, "p").code is StatusCode.NOT_FOUND
    assert site.ask(HOME, "outcomes", 0, 9, induct=never_started).code is StatusCode.OK
