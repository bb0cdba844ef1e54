"""The ring of pages that holds a ledger's tombstones."""

import math

import pytest
from msgspec import msgpack

from skerry.ledger import tombstones as module
from skerry.ledger.state_transfer import _ROW_BYTES_A_MESSAGE
from skerry.ledger.tombstones import PER_PAGE, TOMBSTONES_KEPT, Tombstone, Tombstones
from skerry.model.ledger_rows import OutcomeKind, page_row
from skerry.model.node_names import NOBODY
from skerry.model.task_id import ATTEMPT_MAX


def stone(barcode, attempt=1, kind=OutcomeKind.DELIVERED):
    return Tombstone(str(barcode), attempt, kind, 40960)


def append(ring, stones, wall=0.0):
    pages = ring.appended(stones, wall)
    for key, contents in pages.items():
        ring.put(key, contents)
    return pages


def test_the_latest_are_all_kept_in_under_4_mb_and_each_page_fits_a_message():
    ring, count = Tombstones(), TOMBSTONES_KEPT + 10 * PER_PAGE + 1
    pages = append(ring, map(stone, range(count)))
    assert TOMBSTONES_KEPT <= len(ring) < TOMBSTONES_KEPT + 2 * PER_PAGE
    assert all(ring.find(str(number)) for number in range(count - TOMBSTONES_KEPT, count, 997))
    assert ring.find("0") is None and sum(map(len, pages.values())) < 4_000_000
    longest = max(len(msgpack.encode(page_row(key, 2**62, contents))) for key, contents in pages.items())
    assert longest <= _ROW_BYTES_A_MESSAGE


@pytest.mark.parametrize("kind", OutcomeKind)
def test_a_tombstone_is_read_back_whole(kind):
    ring, written = Tombstones(), Tombstone("a/b #1@", ATTEMPT_MAX, kind, NOBODY)
    append(ring, [written])
    assert ring.find(written.barcode).tombstone == written


def test_the_newest_is_the_highest_attempt_and_a_later_one_corrects_an_earlier(monkeypatch):
    monkeypatch.setattr(module, "TOMBSTONES_KEPT", PER_PAGE)
    ring = Tombstones()
    append(ring, map(stone, range(2 * PER_PAGE - 2)))
    append(ring, [stone("p", 3), stone("p", 1, OutcomeKind.UNCONFIRMED)])
    assert append(ring, [stone("p", 1)]).keys() == {"tombstones/0"}  # the ring has come round
    assert [ring.find("p", attempt).tombstone for attempt in (0, 1)] == [stone("p", 3), stone("p", 1)]
    assert ring.find("p", 2) is None


def test_digests_that_begin_alike_are_told_apart(monkeypatch):
    monkeypatch.setattr(module, "_digest", lambda barcode: barcode.encode().rjust(8))
    ring = Tombstones()
    append(ring, [stone("a", 1), stone("b", 2)])
    assert (ring.find("a").tombstone, ring.find("a", 2), ring.find("c")) == (stone("a", 1), None, None)


def test_a_page_that_a_new_generation_drops_or_replaces_leaves_nothing_behind():
    ring = Tombstones()
    [(key, shorter)] = append(ring, [stone("a")]).items()
    append(ring, [stone("b")])
    ring.put(key, shorter)
    assert (len(ring), ring.find("b")) == (1, None)
    ring.remove(key)
    assert (len(ring), ring.find("a")) == (0, None)


def test_a_page_that_was_dated_by_a_fast_clock_does_not_refuse_every_scan(monkeypatch):
    monkeypatch.setattr(module, "TOMBSTONES_KEPT", 2 * PER_PAGE)
    ring = Tombstones()
    for wall in (100.0, 1e12, 300.0):
        append(ring, map(stone, range(PER_PAGE)), wall)
    assert ring.dropped_until(400.0) == -math.inf
    append(ring, [stone("one more")], 400.0)
    assert ring.dropped_until(1000.0) == 300.0
