"""The seeds that have stands. Each bug here is planted in the real code, and a campaign must catch it."""

import pytest

from skerry.auction import STRATEGY
from skerry.induct.loading import blind_stand
from skerry.model.ledger_rows import OutcomeKind
from skerry.transfer import ChassisVehicle
from skerry.transfer.load_watch import LoadWatch
from skerry_testbed.cli.fuzz import fuzz
from skerry_testbed.fuzz import run_trial
from skerry_testbed.fuzz.stand_cases import SLIP_SEEDS, STAND_SEEDS, with_stands

ORDINARY_SIZE = next(option.default for option in fuzz.params if option.name == "seeds")


def test_a_campaign_adds_them_to_the_seeds_that_it_was_given():
    assert with_stands([9], range(8)) == [9, STAND_SEEDS[0], STAND_SEEDS[4]]


def going_on_after(patch, *kinds):
    has_left = blind_stand._has_left
    patch.setattr(blind_stand, "_has_left", lambda row: row.end.kind in kinds or has_left(row))


def taking_a_diversion_for_made(patch):
    """Bug 2003."""
    going_on_after(patch, OutcomeKind.CANCELLED, OutcomeKind.CHUTE_FULL, OutcomeKind.EJECT_DOWN)


def going_on_after_a_loading_in_doubt(patch):
    """Bug 1927."""
    going_on_after(patch, OutcomeKind.UNCONFIRMED)


def repeating_a_failed_pick(patch):
    """Bug 1920."""
    patch.setattr(ChassisVehicle, "_watch_the_pick", lambda self, pose: None)


@pytest.mark.full
@pytest.mark.parametrize(
    "plant",
    [taking_a_diversion_for_made, going_on_after_a_loading_in_doubt, repeating_a_failed_pick],
    ids=lambda plant: plant.__name__,
)
def test_a_campaign_of_ordinary_size_catches(plant):
    def clauses(seed):
        trial = run_trial(seed, STRATEGY, site_changes=True, late_copies=True)
        return {failure.clause for failure in trial.failures}

    for seed in with_stands([], range(ORDINARY_SIZE)):
        with pytest.MonkeyPatch.context() as patch:
            plant(patch)
            is_caught = {"mistaken", "untrue"} <= clauses(seed)
        if is_caught:
            assert not clauses(seed)
            return
    pytest.fail("no seed shows a false outcome")


@pytest.mark.full
def test_a_person_who_slips_gets_false_answers_only_if_no_barcode_is_checked():
    """Bug 2303."""
    for seed in SLIP_SEEDS[:20]:
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(LoadWatch, "check_the_barcodes", lambda self, pose: None)
            is_caught = any(failure.clause == "untrue" for failure in run_trial(seed, STRATEGY).failures)
        if is_caught:
            assert not run_trial(seed, STRATEGY).failures
            return
    pytest.fail("no seed shows a false outcome")
