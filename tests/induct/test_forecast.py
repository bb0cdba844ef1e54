"""A task's expected time of delivery, and whether it is at risk."""

from skerry.model.requests import Query
from tests.induct.fake_site import EJECT, HOME, UNIX_S, FakeSite


def at_work(**more):
    """Its robot has fetched a few parcels in a row, and more are waiting."""
    site = FakeSite(**more)
    for number in range(14):
        site.submit(f"p{number}")
    site.run(600, until=lambda: len(site.delivered) == 8)
    return site


def at_risk(site):
    listed = [one.task_request.barcode for one in site.get(HOME, "page", Query(at_risk=True)).tasks]
    assert site.get(HOME, "health").at_risk == len(listed)
    return listed


def test_the_expected_times_follow_the_line_and_come_true():
    site = at_work()
    site.run(60, until=lambda: site.status("p8").picked_up_at)
    asked_at, expected = UNIX_S + site.now, {f"p{n}": site.status(f"p{n}").expected_at for n in range(8, 14)}
    assert list(expected.values()) == sorted(set(expected.values()))
    site.run(600)
    for task, expected_at in expected.items():
        status = site.status(task)
        assert abs(status.ended_at - expected_at) < 2 + 0.25 * (status.ended_at - asked_at)
        assert status.expected_at is None


def test_a_parcel_is_at_risk_behind_higher_priorities_until_its_own_is_raised():
    site = at_work()
    for number in range(9, 14):
        site.ask(HOME, "prioritise", f"p{number}", 1)
    site.submit("due", cutoff=site.status("p12").expected_at)
    assert at_risk(site) == ["due"]
    site.ask(HOME, "prioritise", "due", 2)
    assert at_risk(site) == []


def test_no_time_is_given_for_a_belt_that_has_stalled_so_an_urgent_parcel_is_at_risk():
    site = at_work()
    site.crash(0)
    site.submit("due", cutoff=UNIX_S + site.now + 400)
    site.submit("idle", cutoff=UNIX_S + site.now + 6 * 3600)
    assert site.status("due").expected_at and at_risk(site) == []
    site.run(200)
    assert site.status("due").expected_at is site.status("idle").expected_at is None
    assert at_risk(site) == ["due"]


def test_no_time_is_given_for_an_overdue_parcel():
    site = FakeSite()
    site.submit("a", EJECT, cutoff=UNIX_S + 300)
    site.run(30, until=lambda: site.status("a").picked_up_at)
    assert site.status("a").expected_at == site.status("a", HOME + 1).expected_at is not None
    site.crash(0)
    site.run(100)
    status = site.status("a")
    assert (status.overdue, status.expected_at, status.at_risk) == (True, None, True)
