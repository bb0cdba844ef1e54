"""Random ordeals of the real replicas, and the proof that an ordeal can fail."""

from collections import Counter

import pytest

from skerry.ledger import quorum
from skerry.ledger.recovery import ViewChange
from skerry.ledger.storage import LedgerStorage
from skerry.wire.replication import View
from tests.ledger.ordeal import undergo


@pytest.mark.parametrize("seed", range(4))
def test_no_answer_is_wrong_and_everything_recovers(seed: int) -> None:
    assert undergo(seed)["outcomes"]


@pytest.mark.full
def test_ordeals_reach_what_they_are_for() -> None:
    reached = sum(map(undergo, range(4, 16)), Counter())
    for path in (
        "ledger_moved",
        "lost two at once",
        "disk_found_old",
        "station_retired",
        "cleared_by_mirror",
    ):
        assert reached[path], path


def commit_on_two_of_five(patch: pytest.MonkeyPatch) -> None:
    patch.setattr(quorum, "commit_size", lambda replicas: min(replicas, 2))
    patch.setattr(quorum, "covering_size", lambda replicas: 2)


def move_without_a_joint_view(patch: pytest.MonkeyPatch) -> None:
    next_view = ViewChange._next_view
    patch.setattr(ViewChange, "_next_view", lambda self: View(self.ballot, next_view(self).replicas))


def keep_rows_that_the_new_view_left_out(patch: pytest.MonkeyPatch) -> None:
    install = LedgerStorage.install
    patch.setattr(
        LedgerStorage, "install", lambda self, view, new: install(self, view, new.join(self.snapshot()))
    )


BUGS = {commit_on_two_of_five: 0, move_without_a_joint_view: 0, keep_rows_that_the_new_view_left_out: 0}
