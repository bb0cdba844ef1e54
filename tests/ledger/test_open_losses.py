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


@known_issue(11, "two computers drive one belt, and the old one loads while the other commits a cancel")
def test_an_old_copy_off_the_wire_hands_out_no_parcel_that_its_successor_is_cancelling() -> None:
    """The two copies hear nothing of each other, so each has a site of its own, with the same past."""
    with_old_copy, with_spare = sites = [FakeSite(6, late=[0]) for _ in range(2)]
    for site in sites:
        assert site.submit("p") is StatusCode.SAVED
    with_old_copy.cut.add(HOME)
    with_spare.hardware[HOME].parcels = with_old_copy.hardware[HOME].parcels
    with_spare.restart(HOME, "empty")
    with_spare.run(600, until=lambda: with_spare.get(HOME, "health").ready)
    answers = with_spare.send(HOME, "cancel", "p")
    with_old_copy.start(0)
    with_old_copy.run(30)
    with_spare.run(2)
    is_cancelled = answers[0].code is StatusCode.OK
    expect(not (is_cancelled and with_old_copy.handovers), "it was handed over, and its cancel got 200")
