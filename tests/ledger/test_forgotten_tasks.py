"""The repeat of a task that has left no trace is told by its age, whatever the clocks say."""

import pytest
from msgspec import msgpack

from skerry.induct.requests.saving_order import SavingOrder
from skerry.ledger.forgotten_tasks import CLOCKS_DIFFER_S
from skerry.ledger.tombstones import PAGE_PREFIX
from skerry.model.tasks import BARE, StatusCode, TaskRequest
from tests.induct.fake_site import EJECT, HOME, UNIX_S, FakeSite
from tests.induct.test_late_copies import stamp
from tests.induct.test_tombstones import P, await_pruning, overwrite_tombstones, with_a_pruned_task
from tests.ledger.no_keepers import keep_no_checkpoints

NEW = TaskRequest("new", EJECT)
REFUSED = (StatusCode.GONE, StatusCode.UNAVAILABLE)
FIELDS_OF_AN_EARLIER_HEADER = 12


def upgrade(site, *, had_tombstones):
    """Restarts the site on disks as an earlier release would have left them."""
    for eject in site.floor.eject_ids:  # they kept no checkpoints
        site.crash(eject, "empty", for_s=1)
    for station in site.inducts:
        site.crash(station, for_s=1)
        table = site.hardware[station].table
        table = {key: value for key, value in table.items() if had_tombstones or PAGE_PREFIX not in key}
        metadata = msgpack.decode(table[f"{HOME}/"])
        del metadata["head"][FIELDS_OF_AN_EARLIER_HEADER:]
        site.hardware[station].table = {**table, f"{HOME}/": msgpack.encode(metadata)}
    site.run(5)


def with_a_scanned_task(scanned_at):
    site = FakeSite(robots=0, retention_s=5.0)
    assert site.ask(HOME, "submit", P, scanned_at=scanned_at).code is StatusCode.SAVED
    assert site.ask(HOME, "cancel", "p").code is StatusCode.OK
    return site


@pytest.mark.parametrize("lead_s", [100, 3600, CLOCKS_DIFFER_S])
def test_a_scanner_whose_clock_is_ahead_gets_no_repeat_saved(monkeypatch, lead_s):
    site = with_a_scanned_task(UNIX_S + lead_s)
    site.restart(HOME, "empty")
    site.run(5)
    await_pruning(site)
    overwrite_tombstones(site, monkeypatch)
    site.run(60)
    assert site.ask(HOME, "submit", P, scanned_at=UNIX_S + lead_s).code in REFUSED
    assert site.ask(HOME, "submit", NEW, scanned_at=UNIX_S + site.now + lead_s).code is StatusCode.SAVED


def test_nor_does_a_station_whose_clock_is_set_back_save_one(monkeypatch):
    site = with_a_scanned_task(UNIX_S)
    site.wall_error_s = -3600
    await_pruning(site)
    overwrite_tombstones(site, monkeypatch)
    assert site.ask(HOME, "submit", P, scanned_at=UNIX_S).code in REFUSED


def test_an_earlier_release_may_have_saved_a_task_with_any_lead(monkeypatch):
    site = with_a_pruned_task()
    overwrite_tombstones(site, monkeypatch)
    upgrade(site, had_tombstones=True)
    assert site.ask(HOME, "submit", P, scanned_at=UNIX_S + 3600).code in REFUSED


def test_even_one_that_it_had_not_pruned_yet(monkeypatch):
    site = with_a_scanned_task(UNIX_S + 3600)
    upgrade(site, had_tombstones=True)
    await_pruning(site)
    overwrite_tombstones(site, monkeypatch)
    assert site.ask(HOME, "submit", P, scanned_at=UNIX_S + 3600).code in REFUSED


def test_so_may_another_volume(monkeypatch):
    other = with_a_scanned_task(UNIX_S + 3600).nodes[HOME]._own.ledger
    site = FakeSite(robots=0, retention_s=5.0)
    site.run(1)
    site.call(HOME, lambda node, now: node._own.role.sequencer.restore(other.rows[other.index.find("p")]))
    await_pruning(site)
    overwrite_tombstones(site, monkeypatch)
    assert site.ask(HOME, "submit", P, scanned_at=UNIX_S + 3600).code in REFUSED


def test_a_task_that_was_pruned_before_there_were_tombstones_is_not_saved_again(monkeypatch):
    keep_no_checkpoints(monkeypatch)  # nor did that release
    site = with_a_pruned_task()
    site.run(60)
    upgrade(site, had_tombstones=False)
    assert site.ask(HOME, "submit", NEW, stamp=BARE, scanned_at=UNIX_S + site.now).code is StatusCode.SAVED
    assert site.ask(HOME, "cancel", "new").code is StatusCode.OK
    await_pruning(site)
    site.restart(HOME)
    assert site.ask(HOME, "submit", P, stamp=BARE).code is StatusCode.INVALID
    assert site.ask(HOME, "submit", P, scanned_at=UNIX_S).code is StatusCode.GONE
    assert site.ask(HOME, "submit", P, stamp=stamp(site)).code is StatusCode.INVALID
    answer = site.ask(HOME, "submit", TaskRequest("q", EJECT), scanned_at=UNIX_S + site.now)
    assert answer.code is StatusCode.SAVED


def test_an_upgraded_ledger_that_has_forgotten_nothing_takes_a_bare_submission():
    site = with_a_pruned_task()
    upgrade(site, had_tombstones=True)
    assert site.ask(HOME, "submit", NEW, stamp=BARE).code is StatusCode.SAVED


def test_a_scanner_that_is_ahead_since_the_upgrade_shuts_no_other_out():
    site = with_a_pruned_task()
    upgrade(site, had_tombstones=False)
    for barcode, lead_s in (("ahead", 3600), ("right", 0)):
        answer = site.ask(HOME, "submit", TaskRequest(barcode, EJECT), scanned_at=UNIX_S + site.now + lead_s)
        assert answer.code is StatusCode.SAVED


def test_nor_does_it_hold_up_the_rest_of_its_batch():
    site, order = FakeSite(robots=0), SavingOrder(["p", "new"])
    first = site.send(HOME, "submit", P, scanned_at=UNIX_S + 3600, batch=order)
    second = site.send(HOME, "submit", NEW, scanned_at=UNIX_S, batch=order)
    site.run(3)
    assert [answer.code for answer in (*first, *second)] == [StatusCode.SAVED] * 2
