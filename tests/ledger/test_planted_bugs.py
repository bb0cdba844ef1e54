"""Each rule of the protocol is taken out of the real code, and a story must then go wrong."""

import pytest

from skerry.ledger import quorum
from skerry.ledger.recovery import ViewChange
from skerry.ledger.storage import LedgerStorage
from skerry.wire.replication import View
from tests.ledger import test_views as stories


def test_quorums_of_a_bare_majority(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(quorum, "commit_size", lambda replicas: 3)
    monkeypatch.setattr(quorum, "recovery_size", lambda replicas: 3)
    with pytest.raises(AssertionError, match="NOT_FOUND"):
        stories.TestLostDisks().test_two_old_disks_and_a_laggard_do_not_outvote_those_who_know()


def test_moving_without_a_joint_view(monkeypatch: pytest.MonkeyPatch) -> None:
    next_view = ViewChange._next_view
    monkeypatch.setattr(ViewChange, "_next_view", lambda self: View(self.ballot, next_view(self).replicas))
    with pytest.raises(AssertionError, match="both sides went on"):
        stories.TestHosts().test_the_wire_splits_between_the_old_mirrors_and_the_new_in_the_middle_of_a_move()


def test_keeping_rows_that_the_new_view_left_out(monkeypatch: pytest.MonkeyPatch) -> None:
    install = LedgerStorage.install
    monkeypatch.setattr(
        LedgerStorage, "install", lambda self, view, new: install(self, view, new.join(self.snapshot()))
    )
    with pytest.raises(AssertionError, match="cancelled"):
        stories.TestLostDisks().test_a_cancellation_that_reached_one_mirror_does_not_come_back_after_the_pickup()
