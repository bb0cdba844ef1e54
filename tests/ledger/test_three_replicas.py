"""A ledger on three replicas commits on all of them, so that any one good disk has all that was saved."""

import pytest

from skerry.ledger import quorum
from skerry.model.tasks import StatusCode
from tests.induct.fake_site import FIRST, HOME, SECOND, FakeSite
from tests.ledger.test_changed_sites import retire
from tests.ledger.test_generations import replicas
from tests.ledger.write_offs import read


@pytest.mark.parametrize("third_is_off", [True, False])
def test_two_old_disks_of_three_never_deny_a_task_that_was_saved(third_is_off: bool) -> None:
    site = FakeSite(3)
    if third_is_off:
        site.crash(SECOND)
    site.back_up()
    is_saved = site.submit("p") is StatusCode.SAVED
    assert is_saved or third_is_off
    site.run(60)
    assert site.delivered == ["p"] * is_saved
    for station in (HOME, FIRST):
        site.crash(station, "old", for_s=1)
    site.start(SECOND)
    site.run(30)
    assert not is_saved or read(site, HOME, "p") == "delivered"


def test_two_empty_disks_of_three_cost_only_a_task_that_was_never_saved() -> None:
    site = FakeSite(3)
    assert site.submit("known") is StatusCode.SAVED
    site.run(30)
    site.cut.add(SECOND)
    assert site.submit("unsaved") is StatusCode.UNAVAILABLE
    site.run(30)
    for station in (HOME, FIRST):
        site.crash(station, "empty", for_s=1)
    site.cut.clear()
    site.run(3)
    assert site.get(HOME, "health").phase == "serving"
    assert (read(site, HOME, "known"), read(site, HOME, "unsaved")) == ("delivered", "NOT_FOUND")


def test_while_one_of_three_is_down_the_others_answer_reads_and_save_nothing() -> None:
    site = FakeSite(3, robots=0)
    assert site.submit("p") is StatusCode.SAVED
    site.run(2)
    site.crash(SECOND)
    assert (site.submit("q"), read(site, FIRST, "p")) == (StatusCode.UNAVAILABLE, "waiting")
    assert "waiting for induct-2" in site.get(HOME, "health").detail


def test_a_retired_station_s_ledger_that_has_lost_every_copy_says_so() -> None:
    site = FakeSite(6, robots=0, hosts="abcabc")
    assert site.submit("p") is StatusCode.SAVED
    site.crash(HOME)
    assert retire(site, HOME, FIRST, accept_loss=True).code is StatusCode.OK
    site.run(10)
    assert replicas(site, FIRST) == {FIRST, SECOND, HOME + 3}
    for station in (FIRST, SECOND, HOME + 3):
        site.crash(station, "empty", for_s=1)
    site.run(30)
    assert read(site, FIRST, "p") == "UNAVAILABLE"


class TestALedgerThatCommittedOnTwo:
    """As earlier versions of Skerry did. The third station has missed a task."""

    @pytest.fixture
    def site(self, monkeypatch: pytest.MonkeyPatch) -> FakeSite:
        with monkeypatch.context() as earlier_version:
            earlier_version.setattr(quorum, "commit_size", lambda replicas: 2)
            site = FakeSite(3, robots=0)
            site.crash(SECOND)
            assert site.submit("p") is StatusCode.SAVED
            assert site.ask(HOME, "cancel", "p").code is StatusCode.OK
            for station in (HOME, FIRST):
                site.crash(station)
        return site

    def test_its_first_start_puts_that_on_the_third_disk(self, site: FakeSite) -> None:
        for station in site.inducts:
            site.start(station)
        site.run(5)
        for station in (HOME, FIRST):
            site.crash(station, "empty", for_s=1)
        site.run(10)
        assert read(site, SECOND, "p") == "cancelled"

    def test_the_third_alone_does_not_deny_it(self, site: FakeSite) -> None:
        site.start(SECOND)
        site.run(1)
        for station in (HOME, FIRST):
            assert retire(site, station, SECOND, accept_loss=True).code is StatusCode.OK
        site.run(10)
        assert read(site, SECOND, "p") == "UNAVAILABLE"
