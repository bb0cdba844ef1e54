"""The cases in which a saved task, or the answer that a client has had about it, can still be lost."""

import pytest

from skerry.model.tasks import StatusCode
from tests.induct.fake_site import HOME, FakeSite
from tests.known_issues import expect, known_issue
from tests.ledger.test_changed_sites import cut, retire


def read(site: FakeSite, at: int, barcode: str) -> str:
    answer = site.ask(at, "read", HOME, barcode)
    return answer.status.state.value if answer.status else answer.code.name


@known_issue(6, "--accept-loss loses what stations behind a cut have acknowledged")
@pytest.mark.parametrize("acknowledged", ["a task", "a cancel"])
def test_writing_off_stations_that_run_behind_a_cut_loses_nothing_once_it_heals(acknowledged: str) -> None:
    site = FakeSite(6, robots=0)
    far, near = site.inducts[:4], site.inducts[4]
    assert site.submit("before") is StatusCode.SAVED
    cut(site, far)
    if acknowledged == "a task":
        assert site.submit("behind") is StatusCode.SAVED
    else:
        assert site.ask(HOME, "cancel", "before").code is StatusCode.OK
    for station in far:
        assert retire(site, station, near, accept_loss=True).code is StatusCode.OK
    site.run(10)
    site.parted.clear()
    site.run(60)
    assert site.ask(near, "accept_loss").code is StatusCode.OK
    barcode, outcome = ("behind", "undeliverable") if acknowledged == "a task" else ("before", "cancelled")
    expect((state := read(site, near, barcode)) == outcome, f"it reads {state}")


@known_issue(11, "an old copy of a station, off the wire, hands out a cancelled parcel")
def test_an_old_copy_off_the_wire_hands_out_no_parcel_that_its_successor_has_cancelled() -> None:
    """The two copies hear nothing of each other, so each has a site of its own, with the same past."""
    with_old_copy, with_spare = sites = [FakeSite(6, late=[0]) for _ in range(2)]
    for site in sites:
        assert site.submit("p") is StatusCode.SAVED
    with_old_copy.cut.add(HOME)
    with_spare.restart(HOME, "empty")
    with_spare.run(600, until=lambda: with_spare.get(HOME, "health").ready)
    assert with_spare.ask(HOME, "cancel", "p").code is StatusCode.OK
    with_old_copy.run(with_spare.now - with_old_copy.now)
    with_old_copy.start(0)
    with_old_copy.run(30)
    expect(not with_old_copy.handovers, "the parcel was handed over after its cancel's 200")
