"""A read of one task takes no more work because its barcode has had many attempts, long since pruned."""

from unittest.mock import patch

from skerry.ledger.tombstones import Tombstone, Tombstones
from skerry.model.ledger_rows import OutcomeKind
from skerry.model.tasks import State
from tests.induct.fake_site import EJECT, HOME, FakeSite
from tests.induct.test_tombstones import end, write_tombstones
from tests.known_issues import expect, known_issue


def searches_for_a_read_of(attempt: int) -> int:
    """Each search goes through all of the ledger's tombstones, in the station's one thread."""
    site = FakeSite(robots=0)
    site.run(2)
    write_tombstones(
        site, [Tombstone("tote", one, OutcomeKind.DELIVERED, EJECT) for one in range(1, attempt)]
    )
    end(site, "tote", attempt=attempt)
    with patch.object(Tombstones, "find", autospec=True, side_effect=Tombstones.find) as find:
        status = site.ask(HOME, "read", HOME, "tote", attempt=attempt).status
    assert status and status.state is State.CANCELLED
    return find.call_count


@known_issue(4123, "every lower attempt is looked up")
def test_ten_times_the_attempts_cost_no_more_searches():
    few, many = searches_for_a_read_of(100), searches_for_a_read_of(1000)
    expect(many <= few, (few, many))
