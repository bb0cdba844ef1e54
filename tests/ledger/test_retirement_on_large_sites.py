"""A retirement works however many stations a site has, or has had."""

import pytest

from skerry.model.tasks import OUTCOMES, StatusCode, TaskRequest
from tests.induct.fake_site import EJECT, HOME, FakeSite
from tests.ledger.test_changed_sites import retire


def test_a_retirement_reaches_the_mirrors_across_stations_that_were_retired_before() -> None:
    site, asked = FakeSite(14, robots=0), HOME + 5
    *earlier, last = (HOME + number for number in (0, 1, 2, 3, 4, 7, 8, 9, 10, 11))
    assert site.ask(last, "submit", TaskRequest("p", EJECT)).code is StatusCode.SAVED
    for station in (*earlier, last):
        site.crash(station)
        assert retire(site, station, asked).code is StatusCode.OK
        site.run(30)
    site.run(site.config.give_up_s)
    status = site.ask(last + 1, "read", last, "p").status
    assert status
    assert status.state in OUTCOMES, f"the retired station's task is still {status.state}"


def test_and_across_stations_that_are_dead() -> None:
    site, asked, last = FakeSite(20, robots=0, trip_m=30, replace_after_s=10.0), HOME + 5, HOME + 12
    assert site.ask(last, "submit", TaskRequest("p", EJECT)).code is StatusCode.SAVED
    for number in (0, 1, 2, 3, 4, 7, 8, 9, 10, 11):
        site.crash(HOME + number)
        site.run(30)
    site.crash(last)
    assert retire(site, last, asked).code is StatusCode.OK
    site.run(60)
    status = site.ask(last + 1, "read", last, "p").status
    assert status
    assert status.state in OUTCOMES, f"the retired station's task is still {status.state}"


def test_a_new_disk_learns_of_a_retirement_though_its_neighbours_have_died_since() -> None:
    site, lonely, retired = FakeSite(20, robots=0, trip_m=30, replace_after_s=10.0), HOME + 5, HOME + 15
    site.crash(retired)
    assert retire(site, retired, lonely).code is StatusCode.OK
    site.run(25)
    for number in (0, 1, 2, 3, 4, 6, 7, 8, 9, 10):
        site.crash(HOME + number)
        site.run(25)
    site.restart(lonely, "empty")
    site.run(30)
    assert site.get(lonely, "health").ready
    assert retired in site.nodes[lonely]._registry.retired, "it takes the retired station to be in service"


@pytest.mark.parametrize("stations", [6, 7])
def test_a_retired_station_s_tasks_end_though_its_first_mirror_is_dead_too(stations: int) -> None:
    site, left = FakeSite(stations, robots=0), HOME + 2
    assert site.submit("p") is StatusCode.SAVED
    site.run(2)
    site.crash(HOME)
    site.crash(HOME + 1)
    assert retire(site, HOME, left).code is StatusCode.OK
    site.run(60)
    assert site.outcome("p", left) == "induct_retired"
    site.start(HOME + 1)
    site.run(10)
    assert site.outcome("p", HOME + 1) == "induct_retired"
    assert len(site.get(left, "outcomes", 0, 9, induct=HOME).outcomes) == 1


@pytest.mark.parametrize(("stations", "dead"), [(6, [1]), (7, [1]), (14, [10, 11, 12, 13, 1])])
def test_and_though_that_mirror_dies_after_it_has_taken_over(stations: int, dead: list[int]) -> None:
    """On the largest site, no other ledger gives the second mirror a reason to ask the first anything."""
    site, left = FakeSite(stations), HOME + 2
    assert site.submit("p") is StatusCode.SAVED
    site.run(3)
    site.crash(0)
    site.crash(HOME)
    assert retire(site, HOME, left).code is StatusCode.OK
    site.run(10)
    assert site.outcome("p", left) == "picked_up"
    site.run(2)
    for number in dead:
        site.crash(HOME + number)
    site.run(360)
    assert site.outcome("p", left) == "carrier_lost"


def test_one_dead_station_of_250_can_be_retired() -> None:
    site = FakeSite(250, robots=0, trip_m=260)
    site.run(4)
    assert all(site.get(station, "health").ready for station in site.inducts)
    site.crash(HOME + 7)
    answer = retire(site, HOME + 7)
    assert answer.code is StatusCode.OK, answer.detail
