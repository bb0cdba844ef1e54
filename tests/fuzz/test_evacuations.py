"""The seeds with evacuations pass, and catch each of these planted bugs."""

import pytest

from skerry.auction import STRATEGY
from skerry.client.hub_cursor import HubCursor
from skerry.ledger import evacuation
from skerry.ledger.mirrored_outcomes import MirroredOutcomes
from skerry_testbed.fuzz import CampaignTotals, campaign, run_trial
from skerry_testbed.fuzz.evacuation_operator import EVACUATION_SEEDS, with_evacuations

MOST_SEEDS = 6


def test_every_eighth_seed_brings_one_with_evacuations():
    assert with_evacuations([7, 8], range(7, 9)) == [7, 8, EVACUATION_SEEDS[7]]


@pytest.mark.full
def test_a_sample_passes_and_reaches_what_it_is_for():
    tally = CampaignTotals()
    for trial in campaign(EVACUATION_SEEDS[:8], STRATEGY.name, 4, late_copies=True):
        assert not trial.failures, f"skerry fuzz --seed {trial.seed}"
        tally.add(trial)
    assert tally.reached["evacuation: tasks cancelled"] and tally.reached["stream: an early outcome"]


def an_evacuation_that_ignores_carriers(patch):
    patch.setattr(evacuation, "is_surely_on_the_belt", lambda row, header: row.open and not row.picked)


def a_mirror_that_streams_only_what_is_numbered(patch):
    patch.setattr(MirroredOutcomes, "early", lambda *_: iter(()))


def a_cursor_that_forgets_early_outcomes(patch):
    as_text = HubCursor.__str__
    patch.setattr(HubCursor, "__str__", lambda cursor: as_text(cursor).partition("+")[0])


BUGS = {  # the clauses that give each away, and where to start looking
    an_evacuation_that_ignores_carriers: ({"untrue"}, 5),
    a_mirror_that_streams_only_what_is_numbered: ({"skipped"}, 1),
    a_cursor_that_forgets_early_outcomes: ({"streamed twice"}, 0),
}


@pytest.mark.full
@pytest.mark.parametrize("plant", BUGS, ids=lambda plant: plant.__name__)
def test_the_fuzzer_catches(plant):
    signs, first = BUGS[plant]
    for seed in EVACUATION_SEEDS[first : first + MOST_SEEDS]:
        with pytest.MonkeyPatch.context() as patch:
            plant(patch)
            clauses = {failure.clause for failure in run_trial(seed, STRATEGY, late_copies=True).failures}
        if clauses & signs:
            assert not run_trial(seed, STRATEGY, late_copies=True).failures, "it fails without the bug too"
            return
    pytest.fail(f"not caught in {MOST_SEEDS} seeds")
