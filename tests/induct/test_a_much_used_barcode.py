"""A read of one task takes no more work because its barcode has had many attempts, long since pruned."""

from unittest.mock import patch

from skerry.ledger.tombstones import Tombstone, Tombstones
from skerry.model.ledger_rows import OutcomeKind
from skerry.model.tasks import State
from tests.induct.fake_site import EJECT, HOME, FakeSite
from tests.induct.test_tombstones import end, write_tombstones


def searches_for_a_read_of(attempt: int) -> int:
    """Each search goes through all of the ledger's tombstones, in the station's one thread."""
    site = FakeSite(robots=0)
    site.run(2)
    write_tombstones(
        site, [Tombstone("tote", one, OutcomeKind.DELIVERED, EJECT) for one in range(1, attempt)]
    )
    end(site, "tote", attempt=attempt)
    with patch.object(Tombstones, "_slots_of", autospec=True, side_effect=Tombstones._slots_of) as find:
        status = site.ask(HOME, "read", HOME, "tote", attempt=attempt).status
    assert status and status.state is State.CANCELLED
    return find.call_count


def test_ten_times_the_attempts_cost_no_more_searches():
    """Bug 4123."""
    few, many = searches_for_a_read_of(100), searches_for_a_read_of(1000)
    assert 0 < many <= few


def test_one_missing_attempt_among_many_is_noticed():
    tombstones = Tombstones()
    held = [Tombstone("tote", one, OutcomeKind.DELIVERED, EJECT) for one in (1, 2, 2, 4, 5, 9)]
    for key, page in tombstones.appended([*held, held[0]._replace(barcode="box", attempt=3)], 0).items():
        tombstones.put(key, page)
    assert tombstones.has_all("tote", range(1, 6), but=[3]) and tombstones.has_all(
        "tote", range(4, 6), but=[]
    )
    assert not tombstones.has_all("tote", range(1, 6), but=[4, 6])
    assert not tombstones.has_all("tote", range(4, 7), but=[3])
