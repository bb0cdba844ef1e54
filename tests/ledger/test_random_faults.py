"""Random ordeals of the real replicas."""

from collections import Counter

import pytest

from tests.ledger.random_changes import RandomChanges
from tests.ledger.random_faults import undergo


@pytest.mark.parametrize("seed", range(4))
def test_no_answer_is_wrong_and_everything_recovers(seed: int) -> None:
    assert undergo(seed)["outcomes"]


@pytest.mark.parametrize("seed", range(4))
def test_no_task_is_lost_through_the_changes_of_a_site(seed: int) -> None:
    RandomChanges(seed).run()


@pytest.mark.full
def test_ordeals_reach_what_they_are_for() -> None:
    reached = sum(map(undergo, range(4, 12)), Counter())
    for path in (
        "ledger_moved",
        "lost two at once",
        "disk_found_old",
        "station_retired",
        "cleared_by_mirror",
    ):
        assert reached[path], path
