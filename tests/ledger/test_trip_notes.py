"""A pruned task's note decides what may correct it, just as its row did."""

import pytest
from msgspec.structs import replace

from skerry.induct.membership.take_back import _ClosedVolume
from skerry.ledger import trip_notes
from skerry.ledger.volumes import ALL_COMMITTED
from skerry.model.ledger_rows import LedgerHeader, OutcomeKind, RowOutcome
from tests.induct.fake_site import HOME, FakeSite
from tests.induct.test_tombstones import await_pruning, with_a_pruned_task
from tests.ledger.write_offs import ROBOT, read


def end_unconfirmed(site, barcode, **trips):
    """In a sealed ledger. It returns the row as it was saved."""
    site.submit(barcode)
    ledger = site.nodes[HOME]._own.ledger
    row = ledger.rows[ledger.index.find(barcode)]
    ended = replace(row, void=True, end=RowOutcome(OutcomeKind.UNCONFIRMED), **trips)
    sealed = LedgerHeader(sealed=1, first_volume_epoch=ledger.header.epoch)
    site.call(HOME, lambda *_: (ledger.write_header(sealed), ledger.write(ended)))
    return row


def taken_back(site, copy):
    """How the task reads once the ledger has been given these rows of its first volume."""

    def take(node, now):
        own = node._own
        _ClosedVolume(node._context, own.ledger, own.role.sequencer, 0, None)._fill(copy, ALL_COMMITTED)

    site.call(HOME, take)
    site.run(1)
    return read(site, HOME, "p")


@pytest.mark.parametrize(
    ("trips", "ends_it"),
    [
        ({}, True),
        ({"carrier": ROBOT}, True),  # a loading that the other volume has called off
        ({"carrier": ROBOT, "call_offs": 1}, False),
        ({"carrier": ROBOT, "picked": True}, False),
        ({"permits": ((7, 1),)}, False),
    ],
)
def test_a_cancel_that_comes_back_ends_no_trip_of_a_pruned_task(trips, ends_it):
    site = FakeSite(robots=0, retention_s=5.0)
    row = end_unconfirmed(site, "p", **trips)
    await_pruning(site)
    site.restart(HOME, "empty")
    site.run(5)
    cancelled = replace(row, call_offs=1, end=RowOutcome(OutcomeKind.CANCELLED, cursor=row.serial + 1))
    assert taken_back(site, {row.task: cancelled}) == ("cancelled" if ends_it else "unconfirmed")


def test_a_task_that_both_sides_have_pruned_is_corrected():
    site = FakeSite(robots=0, retention_s=5.0)
    end_unconfirmed(site, "p")
    await_pruning(site)
    assert taken_back(site, with_a_pruned_task().nodes[HOME]._own.ledger.rows) == "cancelled"


def test_a_task_whose_note_finds_no_room_is_pruned_without_one(monkeypatch):
    monkeypatch.setattr(trip_notes, "NOTES_MAX", 1)
    site = FakeSite(robots=0, retention_s=5.0)
    rows = [end_unconfirmed(site, barcode) for barcode in "pq"]
    await_pruning(site)
    assert [bool(trip_notes.noted(row.task, site.nodes[HOME]._own.ledger)) for row in rows] == [True, False]
