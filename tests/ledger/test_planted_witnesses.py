"""Each part of the rule of witnesses is taken out of the real code, and something must then go wrong."""

from collections.abc import Callable

import pytest

from skerry.ledger import generation_proposer, local_replicas, witnesses
from skerry.ledger.replication import Replication
from tests.ledger.no_keepers import keep_no_checkpoints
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
    patch.setattr(local_replicas, "is_covered", lambda *_: True)  # it leaves the retired out too


@pytest.mark.full
@pytest.mark.parametrize(
    ("plant", "sign", "first"),
    [
        (a_mirror_stays_in_step_through_its_restart, "an empty mirror", 66),
        (former_mirrors_with_empty_disks_count, "was lost", 99),
        (retired_stations_count_at_a_founding, "was lost", 10),
    ],
)
def test_random_changes_catch(plant: Callable[[pytest.MonkeyPatch], None], sign: str, first: int) -> None:
    """Seeds are tried in order, from one that caught the bug when this was written."""
    with pytest.MonkeyPatch.context() as patch:
        plant(patch)
        keep_no_checkpoints(patch)
        with pytest.raises(AssertionError, match=sign):
            for seed in range(first, first + MOST_SEEDS):
                RandomChanges(seed).run()
    RandomChanges(seed).run()
