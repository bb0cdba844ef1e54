"""Each part of the rule of witnesses is taken out of the real code, and something must then go wrong."""

import pytest

from skerry.ledger import generation_proposer, local_replicas, witnesses
from skerry.ledger.replication import Replication
from tests.ledger.random_changes import RandomChanges

MOST_SEEDS = 300


def a_mirror_stays_in_step_through_its_restart(patch: pytest.MonkeyPatch) -> None:
    patch.setattr(Replication, "doubt", lambda self, peer: None)


def former_mirrors_with_empty_disks_count(patch: pytest.MonkeyPatch) -> None:
    patch.setattr(generation_proposer, "witnesses_among", lambda statuses, *_: set(statuses))


def retired_stations_count_at_a_founding(patch: pytest.MonkeyPatch) -> None:
    patch.setattr(
        local_replicas,
        "one_may_be_silent",
        lambda hosts, old, _: witnesses.one_may_be_silent(hosts, old, set()),
    )
