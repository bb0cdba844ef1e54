"""All disks but one are restored from backups. Whenever that one returns, the ledger says `lost`."""

import pytest
from msgspec import msgpack

from skerry.ledger.commits import has_all_upto
from skerry.ledger.state_transfer import Snapshot
from skerry.model.ledger_rows import LedgerHeader, OutcomeKind, Row, RowOutcome
from skerry.model.task_routes import Terms
from skerry.model.tasks import StatusCode
from tests.induct.fake_site import EJECT, HOME, SECOND, FakeSite
from tests.ledger.no_keepers import keep_no_checkpoints
from tests.ledger.test_generations import replicas, restart_all
from tests.ledger.test_old_volume_goes_on import save
from tests.ledger.write_offs import read

INTACT = HOME + 5


@pytest.fixture(autouse=True, params=["kept", "lost"])
def checkpoints(request, monkeypatch):
    if request.param == "lost":
        keep_no_checkpoints(monkeypatch)


def restored_without_one(stations=6, *, starts_before=0, starts_after=1, saves=True, cancels=True):
    """Each start raises its history's ballots and epoch, so these decide which of the two outranks."""
    site = FakeSite(stations, robots=0)
    assert site.submit("cancelled") is StatusCode.SAVED
    site.run(5)
    site.back_up()
    for _ in range(starts_before):
        restart_all(site)
        site.run(3)
    if saves:
        save(site, HOME, "saved")  # and cancel it, or the parcel on the belt would show the loss
    assert not cancels or site.ask(HOME, "cancel", "cancelled").code is StatusCode.OK
    site.run(5)
    for station in site.inducts:
        site.crash(station, "kept" if station == INTACT else "old")
    for _ in range(starts_after):
        restart_all(site, INTACT)
        site.run(3)
    return site


def phase(site):
    return site.get(HOME, "health").phase


@pytest.mark.parametrize(("before", "after"), [(0, 3), (1, 1), (2, 2), (2, 1), (5, 1)])
@pytest.mark.parametrize("checkpoints", ["lost"], indirect=True)
def test_both_histories_keep_their_tasks_and_no_station_stops(before, after):
    site = restored_without_one(starts_before=before, starts_after=after)
    assert site.submit("since") is StatusCode.SAVED
    site.start(INTACT)
    site.run(10)
    told = [read(site, HOME, barcode) for barcode in ("cancelled", "saved", "since", "unknown")]
    assert (phase(site), told) == ("lost", ["cancelled", "cancelled", "waiting", "UNAVAILABLE"])
    assert site.ask(HOME, "accept_loss").code is StatusCode.OK
    restart_all(site)
    site.run(5)
    assert (phase(site), site.submit("next")) == ("serving", StatusCode.SAVED)


@pytest.mark.parametrize("lost", [{"saves": False}, {"cancels": False}])
def test_one_lost_task_or_outcome_is_enough(lost):
    site = restored_without_one(**lost)
    site.start(INTACT)
    site.run(10)
    assert phase(site) == "lost"


def test_a_mirror_that_was_replaced_meanwhile_keeps_its_rows_until_it_has_compared_them():
    site = restored_without_one(7)
    site.run(30)
    assert INTACT not in replicas(site, HOME)
    site.start(INTACT)
    site.run(10)
    assert (phase(site), read(site, HOME, "cancelled")) == ("lost", "cancelled")


def test_a_write_that_was_never_committed_is_no_sign_of_a_loss():
    site = FakeSite(6, robots=0)
    assert site.submit("p") is StatusCode.SAVED
    site.run(5)
    site.cut.add(HOME)
    assert site.submit("q") is StatusCode.UNAVAILABLE
    site.crash(HOME)
    site.cut.clear()
    restart_all(site, HOME)
    site.run(5)
    site.start(HOME)
    site.run(5)
    assert (phase(site), read(site, HOME, "q")) == ("serving", "NOT_FOUND")


@pytest.mark.parametrize(("upto", "is_whole"), [(8, True), (9, False)])
def test_a_row_may_have_been_pruned_unless_its_renewal_was_committed(upto, is_whole):
    row = Row("p", Terms(EJECT), 5, b"", end=RowOutcome(OutcomeKind.DELIVERED, 9), renewed=9)
    pruned, mine = Snapshot(LedgerHeader(horizon=7), {}), Snapshot(LedgerHeader(), {"p": row})
    assert has_all_upto(pruned, mine, upto) == is_whole


@pytest.mark.parametrize(("is_upgraded", "told"), [(False, "NOT_FOUND"), (True, "UNAVAILABLE")])
def test_one_disk_of_three_is_whole_unless_an_earlier_release_wrote_it(is_upgraded, told):
    """Version 0.1.0 committed on two of three."""
    site = FakeSite(3, robots=0)
    site.run(5)
    for station in site.inducts:
        site.crash(station, "kept" if station == SECOND else "empty", for_s=1)
    if is_upgraded:
        disk, key = site.hardware[SECOND], f"{HOME}/"
        metadata = msgpack.decode(disk.load()[key])
        metadata.pop("is_from_earlier_release", None)
        disk.commit({key: msgpack.encode(metadata)})
    site.run(10)
    assert read(site, HOME, "p") == told
