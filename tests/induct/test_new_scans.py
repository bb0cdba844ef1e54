"""Bug 4010. A barcode that comes back with another `scanned_at` is no repeat of its old task."""

import pytest

from skerry.model.tasks import StatusCode
from tests.induct.fake_site import HOME, UNIX_S, FakeSite
from tests.induct.test_late_copies import P


def submit(site: FakeSite, scanned_at: float | None) -> StatusCode:
    return site.ask(HOME, "submit", P, scanned_at=scanned_at).code


@pytest.mark.parametrize("state", ["picked_up", "delivered", "cancelled"])
def test_a_new_scan_of_a_parcel_that_has_left_gets_409_and_a_repeat_200(state: str) -> None:
    site = FakeSite(robots=int(state != "cancelled"))
    assert submit(site, UNIX_S) is StatusCode.SAVED
    if state == "cancelled":
        site.ask(HOME, "cancel", "p")
    site.run(5 if state == "picked_up" else 60)
    site.restart(HOME, "empty")
    assert site.outcome("p") == state
    assert submit(site, UNIX_S + site.now) is StatusCode.CONFLICT
    assert submit(site, UNIX_S) is submit(site, None) is StatusCode.OK


def test_a_parcel_that_is_scanned_again_while_it_waits_has_its_task() -> None:
    site = FakeSite(robots=0)
    assert [submit(site, UNIX_S), submit(site, UNIX_S + 1)] == [StatusCode.SAVED, StatusCode.OK]


@pytest.mark.parametrize("lead_s", [-3600, 0, 3600])
@pytest.mark.parametrize("disk", [None, "empty"])
def test_a_second_scan_that_got_200_gets_it_again_once_the_parcel_has_left(lead_s: int, disk: str) -> None:
    """Bug 4282. The scanner's clock is ahead by `lead_s`."""
    site, first = FakeSite(late=[0]), UNIX_S + lead_s
    assert [submit(site, first), submit(site, first + 1)] == [StatusCode.SAVED, StatusCode.OK]
    if disk:
        site.restart(HOME, disk)
    site.start(0)
    site.run(60)
    assert site.outcome("p") == "delivered"
    assert submit(site, first + 1) is submit(site, first) is StatusCode.OK
    assert submit(site, first + site.now) is StatusCode.CONFLICT
