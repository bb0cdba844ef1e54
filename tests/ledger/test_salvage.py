"""Four stations of six are written off while they run behind a cut. Then the cut heals."""

import pytest

from skerry.model.tasks import StatusCode, TaskRequest
from tests.induct.fake_site import EJECT, HOME, FakeSite
from tests.ledger.test_changed_sites import cut, retire

FAR, NEAR = [HOME + number for number in range(4)], HOME + 4


def read(site: FakeSite, at: int, barcode: str) -> str:
    answer = site.ask(at, "read", HOME, barcode)
    return answer.status.state.value if answer.status else answer.code.name


def behind_a_cut() -> FakeSite:
    site = FakeSite(6, late=[0])
    assert site.submit("before") is StatusCode.SAVED
    cut(site, FAR)
    return site


def write_off(site: FakeSite) -> None:
    for station in FAR:
        assert retire(site, station, NEAR, accept_loss=True).code is StatusCode.OK
    site.run(10)


def heal(site: FakeSite) -> None:
    site.parted.clear()
    site.run(60)
    assert site.ask(NEAR, "accept_loss").code is StatusCode.OK


@pytest.mark.parametrize("acknowledged", ["a task", "a cancel"])
def test_writing_off_stations_that_run_behind_a_cut_loses_nothing_once_it_heals(acknowledged: str) -> None:
    site = behind_a_cut()
    if acknowledged == "a task":
        assert site.submit("behind") is StatusCode.SAVED
    else:
        assert site.ask(HOME, "cancel", "before").code is StatusCode.OK
    write_off(site)
    heal(site)
    barcode, outcome = ("behind", "undeliverable") if acknowledged == "a task" else ("before", "cancelled")
    assert read(site, NEAR, barcode) == outcome


def test_the_stream_tells_of_every_task_that_is_taken_back() -> None:
    site = behind_a_cut()
    write_off(site)
    site.run(60)
    assert site.ask(NEAR, "accept_loss").code is StatusCode.OK
    cursor = site.get(NEAR, "outcomes", 0, 100, induct=HOME).outcomes[-1].cursor
    barcodes = ["before", *(f"p{number}" for number in range(40))]
    for barcode in barcodes:
        assert site.submit(barcode) in (StatusCode.SAVED, StatusCode.OK)
        assert site.ask(HOME, "cancel", barcode).code is StatusCode.OK
    heal(site)
    told = [one.status for one in site.get(NEAR, "outcomes", cursor, 100, induct=HOME).outcomes]
    assert {one.task_request.barcode: one.state.value for one in told} == dict.fromkeys(barcodes, "cancelled")


def test_stations_that_have_restarted_give_back_their_tasks_and_deliveries() -> None:
    site = behind_a_cut()
    site.start(0)
    site.run(30)
    site.crash(0)
    assert (site.outcome("before"), site.submit("behind")) == ("delivered", StatusCode.SAVED)
    for station in FAR:
        site.crash(station)
    write_off(site)
    site.run(60)
    for station in FAR:
        site.start(station)
    heal(site)
    assert [site.outcome(barcode, NEAR) for barcode in ("before", "behind")] == ["delivered", "unconfirmed"]


def test_a_cancel_that_was_never_committed_is_not_taken_back() -> None:
    site = behind_a_cut()
    cut(site, [HOME])
    assert site.ask(HOME, "cancel", "before").code is StatusCode.UNAVAILABLE
    write_off(site)
    site.parted = {frozenset((HOME, other)) for other in FAR[1:]}  # or they could still commit it
    site.run(60)
    assert site.outcome("before", NEAR) == "unconfirmed"


def test_a_ledger_that_lost_nothing_takes_nothing_back() -> None:
    site = FakeSite(6, robots=0)
    cut(site, [HOME])
    site.send(HOME, "submit", TaskRequest("unsaved", EJECT))
    assert retire(site, HOME, NEAR).code is StatusCode.OK
    site.run(10)
    heal(site)
    assert read(site, NEAR, "unsaved") == "NOT_FOUND"
