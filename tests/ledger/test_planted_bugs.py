"""Each rule of the protocol is taken out of the real code, and a story must then go wrong."""

import pytest

from skerry.ledger import quorum
from skerry.ledger.environment import ReplicaEnvironment
from skerry.ledger.generation_proposer import Proposer
from skerry.ledger.storage import LedgerStorage
from skerry.net.wire.replication import Generation
from tests.ledger import test_changed_sites as changes
from tests.ledger import test_generations as stories
from tests.ledger.no_keepers import keep_no_checkpoints


def test_quorums_of_a_bare_majority(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(quorum, "commit_size", lambda replicas: 3)
    monkeypatch.setattr(quorum, "recovery_size", lambda replicas: 3)
    with pytest.raises(AssertionError, match="NOT_FOUND"):
        stories.TestLostDisks().test_two_old_disks_and_a_laggard_do_not_outvote_those_who_know()


def test_moving_without_a_joint_generation(monkeypatch: pytest.MonkeyPatch) -> None:
    next_generation = Proposer._next_generation
    monkeypatch.setattr(
        Proposer, "_next_generation", lambda self: Generation(self.ballot, next_generation(self).replicas)
    )
    with pytest.raises(AssertionError, match="both sides went on"):
        stories.TestHosts().test_the_wire_splits_between_the_old_mirrors_and_the_new_in_the_middle_of_a_move()


def test_keeping_rows_that_the_new_generation_left_out(monkeypatch: pytest.MonkeyPatch) -> None:
    install = LedgerStorage.install
    monkeypatch.setattr(
        LedgerStorage,
        "install",
        lambda self, generation, new: install(self, generation, new.join(self.snapshot())),
    )
    with pytest.raises(AssertionError, match="cancelled"):
        stories.TestLostDisks().test_a_cancellation_that_reached_one_mirror_does_not_come_back_after_the_pickup()


def test_an_acceptance_of_loss_that_needs_no_word_from_the_others(monkeypatch: pytest.MonkeyPatch) -> None:
    keep_no_checkpoints(monkeypatch)
    monkeypatch.setattr(ReplicaEnvironment, "in_service", lambda self: {self.me})
    with pytest.raises(AssertionError, match="it went on alone"):
        changes.TestOldDisks().test_from_before_the_other_stations_were_replaced(2, 1)


def test_trusting_a_generation_that_the_site_has_outgrown(monkeypatch: pytest.MonkeyPatch) -> None:
    keep_no_checkpoints(monkeypatch)
    monkeypatch.setattr(quorum, "is_outgrown", lambda *_: False)
    with pytest.raises(AssertionError, match="it went on alone"):
        changes.TestOldDisks().test_from_before_the_site_grew(2, 4, 2)
