"""Whatever the order of writes and commits, a delivery is shown with only one pair of times."""

from random import Random

from msgspec.structs import replace

from skerry.model.delivery_times import Times
from skerry.model.ledger_rows import OutcomeKind, Row, RowOutcome
from skerry.model.node_names import Kind
from skerry.model.task_routes import Terms

OPEN = Row("p", Terms(Kind.EJECT), 1, b"salt")
PICKUP = replace(OPEN, picked_up_at=1.0)
RECEIPT = replace(OPEN, end=RowOutcome(OutcomeKind.DELIVERED, at=2.0))
CARRIERS_WORD = replace(OPEN, end=RowOutcome(OutcomeKind.DELIVERED))
NUMBERED_WORD = replace(OPEN, end=RowOutcome(OutcomeKind.DELIVERED, cursor=7))
NUMBERED_RECEIPT = replace(OPEN, end=RowOutcome(OutcomeKind.DELIVERED, cursor=8, at=1.5))


def times_shown(rng: Random, *more: Row) -> set[Times]:
    """The committed values form a chain, and a vote that any of them causes may be committed at any time."""
    committed, in_flight, shown = OPEN, [PICKUP, RECEIPT, CARRIERS_WORD, NUMBERED_WORD, *more], set()
    while in_flight:
        for _ in range(rng.randint(1, min(len(in_flight), 2))):
            newest_first = rng.random() < 0.6
            committed = committed.join(in_flight.pop(-1 if newest_first else rng.randrange(len(in_flight))))
        if committed.needs_vote:
            in_flight += {committed.with_next_vote()} - set(in_flight)
        elif not committed.open:
            shown.add(committed.times)
    assert not committed.needs_vote
    return shown


def test_only_one_pair_of_times_is_ever_shown() -> None:
    histories = [times_shown(Random(seed)) for seed in range(5000)]
    assert all(len(shown) == 1 for shown in histories)
    assert set().union(*histories) == {(0.0, 0.0), (1.0, 0.0), (0.0, 2.0), (1.0, 2.0)}


def test_nor_does_another_receipt_that_was_numbered_behind_a_cut_change_them() -> None:
    """Bug 370."""
    assert all(len(times_shown(Random(seed), NUMBERED_RECEIPT)) == 1 for seed in range(5000))


def test_a_numbered_delivery_with_both_times_needs_no_vote() -> None:
    assert not PICKUP.join(NUMBERED_RECEIPT).needs_vote
