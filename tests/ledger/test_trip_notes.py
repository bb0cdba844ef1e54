"""A pruned task's note decides what may correct it, just as its row did."""

import pytest
from msgspec.structs import replace

from skerry.induct.membership.take_back import corrects
from skerry.ledger import trip_notes
from skerry.model.ledger_rows import LedgerHeader, OutcomeKind, RowOutcome
from tests.induct.fake_site import HOME, FakeSite
from tests.induct.test_tombstones import await_pruning
from tests.ledger.write_offs import ROBOT


def end_unconfirmed(site, barcode, **trips):
    """In a sealed ledger. It returns the row as it was saved."""
    site.submit(barcode)
    ledger = site.nodes[HOME]._own.ledger
    row = ledger.rows[ledger.index.find(barcode)]
    ended = replace(row, void=True, end=RowOutcome(OutcomeKind.UNCONFIRMED), **trips)
    site.call(HOME, lambda *_: (ledger.write_header(LedgerHeader(sealed=1)), ledger.write(ended)))
    return row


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
    cancelled = replace(row, call_offs=1, end=RowOutcome(OutcomeKind.CANCELLED))
    assert corrects(cancelled, trip_notes.noted(row.task, site.nodes[HOME]._own.ledger)) == ends_it


def test_a_task_whose_note_finds_no_room_is_pruned_without_one(monkeypatch):
    monkeypatch.setattr(trip_notes, "NOTES_MAX", 1)
    site = FakeSite(robots=0, retention_s=5.0)
    rows = [end_unconfirmed(site, barcode) for barcode in "pq"]
    await_pruning(site)
    assert [bool(trip_notes.noted(row.task, site.nodes[HOME]._own.ledger)) for row in rows] == [True, False]
