"""Bugs 4008 and 1126. What a client was told outlasts a write-off, if the written-off can't commit alone."""

import math
from itertools import combinations

import pytest

from skerry.model.requests import Query
from skerry.model.tasks import StatusCode
from tests.induct.fake_site import FIRST, HOME, FakeSite, on_time
from tests.induct.fakes import Point
from tests.ledger.test_changed_sites import retire
from tests.ledger.write_offs import in_a_word, read

SEALS = [(3, dead) for dead in combinations(range(3), 2)] + [(4, (0, 1)), (4, (2, 3)), (6, (0, 1, 2))]


def write_off(site: FakeSite, dead: tuple[int, ...], *, restarts: bool = False) -> int:
    """Returns a station that is left."""
    left = [station for station in site.inducts if station - HOME not in dead]
    site.cut = set(site.inducts)
    for station in site.inducts:
        if station not in left or restarts:
            site.crash(station, for_s=0.1 if station in left else math.inf)
    site.run(0.05)
    site.cut, site.fate = set(), on_time
    site.run(5)
    for number in dead:
        assert retire(site, HOME + number, left[0], accept_loss=True).code is StatusCode.OK
    site.run(10)
    assert site.counts["ledger_sealed"]
    assert site.ask(left[0], "accept_loss").code is StatusCode.OK
    return left[0]


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize(("stations", "dead"), SEALS)
def test_a_cancel_stands_if_stations_die_at_the_instant_of_its_200(stations, dead, restarts):
    site = FakeSite(stations, robots=0)
    site.run(2)
    assert site.submit("p") is StatusCode.SAVED
    site.run(5)
    assert in_a_word(site.ask(HOME, "cancel", "p")) == "cancelled"
    left = write_off(site, dead, restarts=restarts)
    assert read(site, left, "p") == "cancelled"
    stream = site.get(left, "outcomes", 0, 10, induct=HOME).outcomes
    assert {one.status.state.value for one in stream} == {"cancelled"}


@pytest.mark.parametrize("asked", [HOME, FIRST])
def test_so_does_a_task_that_was_given_up(asked):
    site = FakeSite(3, robots=0, no_robot_s=60.0)
    assert site.submit("p") is StatusCode.SAVED
    ledger = site.nodes[HOME]._own.ledger
    site.run(300, until=lambda: not all(row.open or row.is_page for row in ledger.rows.values()))
    assert read(site, asked, "p") == "no_robot"
    assert read(site, write_off(site, (0, 1)), "p") == "no_robot"


@pytest.mark.parametrize(("stations", "dead"), [seal for seal in SEALS if 0 in seal[1]])
def test_a_task_is_listed_and_gets_an_outcome_if_stations_die_at_the_instant_of_its_201(stations, dead):
    site = FakeSite(stations, robots=0)
    site.run(2)
    ledger = site.nodes[HOME]._own.ledger

    def loses_the_news(point: Point) -> float:
        is_saved = any(not row.is_page for row in ledger.committed.values())
        return math.inf if is_saved and point.what == "wire" else 0.0

    site.fate = loses_the_news
    assert site.submit("p") is StatusCode.SAVED
    left = write_off(site, dead)
    assert [task.reason for task in site.get(left, "page", Query(induct=HOME)).tasks] == ["unconfirmed"]
    stream = site.get(left, "outcomes", 0, 10, induct=HOME).outcomes
    assert {one.status.reason for one in stream} == {"unconfirmed"}
