"""The fuzzer restores backups from before each kind of change of a site, and sees it if they are believed."""

from collections import Counter
from itertools import count, islice
from multiprocessing import Pool

import pytest

from skerry.ledger import quorum
from skerry.ledger.environment import ReplicaEnvironment
from skerry.ledger.generation_proposer import Proposer
from skerry_testbed.fuzz.backup_operator import restores_backups
from skerry_testbed.fuzz.random_scenario import draw_case
from tests.fuzz.test_site_operator import trial_of
from tests.ledger.no_keepers import keep_no_checkpoints
from tests.site_plan.test_planted_growth_bugs import the_wait_for_eject_stations_times_out

ACTIONS = (
    *(f"restore a backup from before the site {change}" for change in ("grew", "shrank", "was replaced")),
    *(f"restore backups: {n} at once, with the {age} plan file" for n in (1, 2) for age in ("old", "new")),
    "restore a whole small site, with the old plan file",
)


def restoring_seeds(many):
    return list(islice((seed for seed in count() if restores_backups(draw_case(seed))), many))


@pytest.mark.full
def test_a_fixed_sample_passes_and_reaches_every_action():
    with Pool(4) as pool:
        trials = pool.map(trial_of, restoring_seeds(60), chunksize=1)
    assert not [trial.seed for trial in trials if trial.failures]
    reached = sum((Counter(trial.reached) for trial in trials), Counter())
    assert not [action for action in ACTIONS if not reached[f"site operator: {action}"]]


def retired_members_stop_counting(patch):
    """Those that are left go on by themselves, with no acceptance of loss and no word from the others."""
    suffices = Proposer._suffices_with_everybody

    def those_left_suffice(self, generation, heard):
        members, retired = set(generation.members), self._env.retired
        return members - retired <= heard if members & retired else suffices(self, generation, heard)

    patch.setattr(ReplicaEnvironment, "may_abandon", ReplicaEnvironment.is_stranded)
    patch.setattr(Proposer, "_suffices_with_everybody", those_left_suffice)


def trusting_a_generation_that_the_site_has_outgrown(patch):
    patch.setattr(quorum, "is_outgrown", lambda generation, *_: len(generation.members) == 1)


@pytest.mark.full
@pytest.mark.parametrize(
    "plant",
    [
        retired_members_stop_counting,
        trusting_a_generation_that_the_site_has_outgrown,
        the_wait_for_eject_stations_times_out,
    ],
)
def test_a_planted_bug_is_caught(plant, monkeypatch):
    for seed in restoring_seeds(60):
        with monkeypatch.context() as patch:
            plant(patch)
            keep_no_checkpoints(patch)
            caught = trial_of(seed).failures
        if caught:
            assert not trial_of(seed).failures, "that seed fails without the bug too"
            return
    pytest.fail("not caught")
