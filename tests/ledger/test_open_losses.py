"""The cases in which a saved task, or the answer that a client has had about it, can still be lost."""

from skerry.model.tasks import StatusCode
from tests.induct.fake_site import HOME, FakeSite
from tests.known_issues import expect, known_issue
from tests.ledger.test_changed_sites import cut, retire
from tests.ledger.test_salvage import FAR, NEAR, behind_a_cut, read, write_off


@known_issue(6, "each side of a cut has told a client its own outcome")
def test_a_task_has_one_outcome_though_its_station_is_written_off_behind_a_cut() -> None:
    site = behind_a_cut()
    assert site.ask(HOME, "cancel", "before").code is StatusCode.OK
    write_off(site)
    site.run(60)
    expect((state := read(site, NEAR, "before")) in ("cancelled", "UNAVAILABLE"), f"it reads {state}")


@known_issue(150, "the replica that is left was cut off before the refusal, so it takes a stale row back")
def test_a_task_that_was_refused_behind_a_cut_is_not_revived() -> None:
    site, left = FakeSite(6, robots=0, queue=1), NEAR + 1
    site.run(1)
    cut(site, [left])
    lasting_cut = set(site.parted)
    cut(site, FAR[:2])
    assert site.submit("refused") is StatusCode.UNAVAILABLE
    site.crash(stale := FAR[1])
    site.parted = lasting_cut
    site.restart(HOME, "empty")
    site.run(5)
    assert (site.submit("saved"), site.submit("refused")) == (201, 429)
    for station in (*FAR, NEAR):
        assert retire(site, station, left, accept_loss=True).code is StatusCode.OK
    site.start(stale)
    site.parted.clear()
    site.run(60)
    assert site.ask(left, "accept_loss").code is StatusCode.OK
    expect((state := read(site, left, "refused")) == "NOT_FOUND", f"it reads {state}")
