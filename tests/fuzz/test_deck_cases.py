"""The seeds whose parcels fall off, stay on their deck, or come two at once."""

import pytest

from skerry.auction import STRATEGY
from skerry.transfer.vehicle_end import VehicleEnd
from skerry_testbed.checker import Violation
from skerry_testbed.fuzz import run_trial
from skerry_testbed.fuzz.deck_cases import DECK_SEEDS, owed, with_deck_cases
from skerry_testbed.history import events
from tests.checker.story import INDUCT, Story


def test_a_campaign_adds_them_to_the_seeds_that_it_was_given():
    assert with_deck_cases([9], range(8)) == [9, DECK_SEEDS[0], DECK_SEEDS[1]]


@pytest.mark.parametrize(
    ("task", "clause", "story", "is_owed"),
    [
        ("fallen", "hasty", "", False),
        ("fallen", "no outcome", "", True),
        ("fallen", "untrue", "read as delivered, but", True),
        ("fallen", "untrue", "read as undeliverable (no_robot), but", True),
        ("fallen", "token", "", True),
        ("second", "untrue", "read as delivered, but", True),
        ("fallen", "wrong chute", "", True),
        ("second", "wrong chute", "", False),
        ("sound", "hasty", "", True),
    ],
)
def test_a_mishap_excuses_only_what_became_of_its_own_parcel(task, clause, story, is_owed):
    struck = ("fallen", "fell off"), ("second", "came on with another")
    notes = [events.Note(INDUCT, "struck", {"task": one, "how": how}, t=1) for one, how in struck]
    assert bool([*owed([Violation(1, clause, 2, task, story)], Story().add(*notes).history())]) == is_owed


@pytest.mark.full
def test_they_catch_a_robot_that_is_loaded_on_top_of_a_parcel_that_stayed():
    """Bug 4003."""
    for seed in DECK_SEEDS[39:99]:  # from one that has caught it
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(VehicleEnd, "has_emptied", lambda self, lift: True)
            failures = run_trial(seed, STRATEGY).failures
        if any(failure.clause == "wrong chute" for failure in failures):
            assert not run_trial(seed, STRATEGY).failures
            return
    pytest.fail("no seed shows the bug")
