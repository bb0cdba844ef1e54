"""A station that reaches a bound of its tables still saves new tasks, and no old one.

Each story runs twice: without its trigger, and with it.
"""

import pytest

from skerry.model.tasks import BARE, StatusCode, TaskRequest
from tests.induct.fake_site import EJECT, HOME, UNIX_S, FakeSite
from tests.induct.test_late_copies import stamp
from tests.induct.test_tombstones import P, end, overwrite_tombstones, with_a_pruned_task
from tests.known_issues import expect

NEW = TaskRequest("new", EJECT)


@pytest.mark.parametrize("wrapped", [False, True])
def test_an_undated_repeat_with_a_new_stamp_is_never_saved_again(monkeypatch, wrapped):
    site = with_a_pruned_task()
    if wrapped:
        overwrite_tombstones(site, monkeypatch)
    answer = site.ask(HOME, "submit", P, stamp=stamp(site))
    expect(answer.code is not StatusCode.SAVED, answer.code)


@pytest.mark.parametrize("wrapped", [False, True])
def test_a_bare_repeat_is_never_saved_again(monkeypatch, wrapped):
    site = with_a_pruned_task()
    if wrapped:
        overwrite_tombstones(site, monkeypatch)
    answer = site.ask(HOME, "submit", P, stamp=BARE)
    expect(answer.code in (StatusCode.GONE, StatusCode.INVALID), answer.code)


@pytest.mark.parametrize("wrapped", [False, True])
def test_a_parcel_that_was_scanned_just_now_is_saved(monkeypatch, wrapped):
    site = with_a_pruned_task()
    if wrapped:
        overwrite_tombstones(site, monkeypatch)
    site.run(60)
    answer = site.ask(HOME, "submit", NEW, scanned_at=UNIX_S + site.now)
    expect(answer.code is StatusCode.SAVED, answer.detail)


@pytest.mark.parametrize("ahead_s", [0, 120])
def test_a_full_ledger_keeps_the_last_minute_s_outcomes_whatever_the_chute_s_clock_says(ahead_s):
    site = FakeSite(rows_max=10)
    site.nodes[EJECT]._context.wall = lambda: UNIX_S + site.now + ahead_s
    site.submit("p")
    site.run(20)
    assert site.outcome("p") == "delivered"
    site.crash(0)
    end(site, *"012345678")
    site.restart(HOME)
    site.run(15)
    answer = site.ask(HOME, "read", HOME, "p")
    assert answer.code is StatusCode.OK, answer.detail
