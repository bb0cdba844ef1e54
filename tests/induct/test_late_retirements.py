"""Bug 4242. A retirement that has got 503 does not act once a stall has ended."""

import pytest

from skerry.model.tasks import StatusCode
from tests.induct.fake_site import FIRST, HOME, SECOND, FakeSite, on_time
from tests.induct.fakes import Point

LAST = HOME + 3


@pytest.mark.parametrize("stalls", ["the others", "its own messages"])
def test_a_station_that_has_come_back_stays_in_service(stalls: str) -> None:
    site = FakeSite(4, robots=0)
    site.run(2)
    site.crash(LAST)
    site.run(3)
    answers, ends_at = site.send(HOME, "retire", LAST), site.now + 30
    site.run(0.5)

    def held_up(point: Point) -> float:
        return ends_at - site.now if (point.node, point.what) == (HOME, "wire") else 0.0

    site.fate = held_up if stalls == "its own messages" else on_time
    for station in (FIRST, SECOND) if stalls == "the others" else ():
        site.pause(station)
    site.run(10)
    assert [answer.code for answer in answers] == [StatusCode.UNAVAILABLE]
    site.start(LAST)
    site.run(ends_at - site.now - 0.01)
    site.fate = on_time
    for station in (FIRST, SECOND):
        site.resume(station)
    site.run(10)
    assert not any(site.get(station, "health").retired for station in site.inducts)
