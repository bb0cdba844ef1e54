"""Bug 354. A station dies before it has told its mirrors of a commit, and too few are left to commit anew."""

import math

import pytest

from skerry.model.tasks import StatusCode
from tests.induct.fake_site import FIRST, HOME, SECOND, FakeSite, on_time
from tests.induct.test_quorum_read import listed


@pytest.mark.parametrize("inducts", [3, 6])
@pytest.mark.parametrize("wait_s", [0, 10])
def test_its_mirrors_tell_of_a_task_that_it_had_just_saved(inducts: int, wait_s: float) -> None:
    site = FakeSite(inducts, robots=0)
    site.run(2)
    assert site.submit("p") is StatusCode.SAVED
    for station in (HOME, *site.inducts[4:]):
        site.crash(station)
    site.run(wait_s)
    for mirror in site.inducts[1:4]:
        assert (site.outcome("p", mirror), listed(site, mirror)) == ("waiting", {"p": "waiting"})


def test_a_mirror_that_had_the_row_from_another_asks_again_until_it_hears_of_the_commit() -> None:
    site = FakeSite(3, robots=0)
    site.run(2)
    site.parted.add(frozenset((HOME, SECOND)))
    assert site.submit("p") is StatusCode.UNAVAILABLE
    site.crash(HOME)
    assert site.outcome("p", FIRST) == "waiting"
    site.fate = lambda point: math.inf if point.what == "wire" else 0.0  # the announcement is lost
    site.run(2)
    site.fate = on_time
    site.run(10)
    assert site.outcome("p", SECOND) == "waiting"


def test_its_mirrors_tell_of_a_task_whose_carrier_has_since_come_to_the_chute() -> None:
    site = FakeSite(3)
    assert site.submit("p") is StatusCode.SAVED
    site.run(5)
    assert site.outcome("p", FIRST) == "picked_up"
    site.crash(HOME)
    site.run(60)
    assert site.nodes[FIRST]._held[HOME].ledger.rows[site.handovers[0][1]].permits
    for mirror in (FIRST, SECOND):
        assert (site.outcome("p", mirror), listed(site, mirror)) == ("picked_up", {"p": "picked_up"})
