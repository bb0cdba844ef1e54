"""A station whose ledger has gone back on every disk says so, if another station can tell that they did."""

import pytest

from skerry.model.tasks import StatusCode, TaskRequest
from tests.induct.fake_site import EJECT, HOME, FakeSite
from tests.induct.fakes import FakeHardware
from tests.known_issues import expect


@pytest.mark.parametrize("restored", [2, 6])
def test_a_restored_station_of_seven_never_says_that_a_saved_task_is_unknown(restored):
    site = FakeSite(7, robots=0)
    site.run(5)
    site.back_up()
    for station in site.inducts:
        assert site.ask(station, "submit", TaskRequest(f"P{station}", EJECT)).code is StatusCode.SAVED
    site.run(5)
    old = [HOME, *site.get(HOME, "health").mirrors][:restored]
    for station in site.inducts:
        site.crash(station, "old" if station in old else "kept", for_s=3 if station in old else 1)
    for station in old:  # its belt's file is restored too, and was empty
        table, site.hardware[station] = site.hardware[station].table, FakeHardware(site, station)
        site.hardware[station].table = table
    site.run(60)
    phases = [site.get(station, "health").phase for station in site.inducts]
    assert ("lost" in phases) == (restored == 6)
    answer = site.ask(HOME, "read", HOME, f"P{HOME}")
    expect(answer.status or (phases[0], answer.code) == ("lost", StatusCode.UNAVAILABLE), (phases, answer))
