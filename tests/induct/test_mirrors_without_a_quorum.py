"""A mirror that reaches too few others tells the final outcomes that it has, and no more. Bug 1321."""

import pytest

from skerry.model.tasks import StatusCode
from tests.induct.fake_site import FIRST, HOME, FakeSite
from tests.induct.test_tombstones import end
from tests.ledger.test_changed_sites import cut
from tests.ledger.test_only_copy_written_off import write_off


def streamed(site, after=0, told=(), at=FIRST):
    listing = site.ask(at, "outcomes", after, 9, induct=HOME, told=told)
    return listing, [(one.status.task_request.barcode, one.is_early) for one in listing.outcomes]


@pytest.mark.parametrize("stations", [2, 3])
def test_one_that_every_commit_needs_streams_them_in_their_turn(stations):
    site = FakeSite(stations, robots=0)
    site.run(2)
    end(site, "p", "q")
    site.run(6)
    cursors = [one.cursor for one in streamed(site, at=HOME)[0].outcomes]
    cut(site, [FIRST])
    listing, outcomes = streamed(site)
    assert (outcomes, [one.cursor for one in listing.outcomes]) == ([("p", False), ("q", False)], cursors)
    assert streamed(site, cursors[-1])[0].code is StatusCode.UNAVAILABLE


def test_one_that_may_have_missed_some_moves_no_cursor():
    site = FakeSite(6, robots=0)
    end(site, "p", "q")
    site.run(6)
    cut(site, [FIRST])
    end(site, "r")
    listing, outcomes = streamed(site)
    assert outcomes == [("p", True), ("q", True)]
    cursor, told = listing.outcomes[-1].cursor, [(one.status.task, None) for one in listing.outcomes]
    assert streamed(site, cursor, told)[0].code is StatusCode.UNAVAILABLE
    assert [barcode for barcode, _ in streamed(site, cursor, at=HOME)[1]] == ["p", "q", "r"]


@pytest.mark.parametrize("has_come_again", [False, True])
@pytest.mark.parametrize("stations", [2, 6])
def test_a_plain_read_is_told_the_outcome_but_not_that_it_is_the_newest(stations, has_come_again):
    site = FakeSite(stations, robots=0)
    site.run(2)
    end(site, "p")
    site.run(3)
    cut(site, [FIRST])
    if has_come_again:
        if stations == 2:
            write_off(site, FIRST)
        assert site.submit("p", attempt=2) is StatusCode.SAVED
    answer = site.ask(FIRST, "read", HOME, "p")
    assert answer.code is StatusCode.UNAVAILABLE and "attempt 1 ended as cancelled" in answer.detail
    assert site.ask(FIRST, "read", HOME, "p", attempt=1).code is StatusCode.OK


def test_its_stream_leaves_the_other_mirrors_time_to_answer_first():
    site = FakeSite(6, robots=0)
    end(site, "p")
    site.run(6)
    cut(site, [FIRST])
    streamed(site)
    asked_at = site.now
    assert streamed(site)[1] and 1 <= site.now - asked_at < 1.5
