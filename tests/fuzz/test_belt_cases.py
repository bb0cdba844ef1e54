"""The seeds that aim at belts. Each bug here is planted in the real code, and they must catch it."""

import pytest

from skerry.auction import STRATEGY
from skerry.induct.loading.pairing import Pairing
from skerry.model.ports import Sight
from skerry.transfer import InterlockedBelt
from skerry.transfer.vehicle_end import VehicleEnd
from skerry_testbed.fuzz import run_trial
from skerry_testbed.fuzz.belt_cases import BELT_SEEDS, with_belt_cases, with_lost_orders


def test_a_campaign_adds_them_to_the_seeds_that_it_was_given():
    assert with_belt_cases([9], range(8)) == [9, BELT_SEEDS[3], BELT_SEEDS[7]]


def lifting_a_parcel_that_has_not_come(patch):
    patch.setattr(Sight, "allows_a_lift", property(lambda sight: True))


def forgetting_a_diversion_with_the_belts_file(patch):
    patch.setattr("skerry.induct.loading.belt_queue.forgotten_diversions", lambda *_, is_fifo: set())


def never_taking_up_a_forgotten_loading(patch):
    account_for = VehicleEnd._account_for

    def only_of_known_holds(self, go, sender):
        return account_for(self, go, sender) if go.hold in dict(self._file.deck.holds) else None

    patch.setattr(VehicleEnd, "_account_for", only_of_known_holds)
    patch.setattr(InterlockedBelt, "can_withdraw", lambda self, task: False)


FIRST_TRIED = {
    lifting_a_parcel_that_has_not_come: 14,
    forgetting_a_diversion_with_the_belts_file: 110,
    never_taking_up_a_forgotten_loading: 15,
}


@pytest.mark.full
@pytest.mark.parametrize("plant", FIRST_TRIED, ids=lambda plant: plant.__name__)
def test_they_catch(plant):
    for seed in BELT_SEEDS[FIRST_TRIED[plant] :][:300]:
        with pytest.MonkeyPatch.context() as patch:
            plant(patch)
            is_caught = run_trial(seed, STRATEGY).failures
        if is_caught and not run_trial(seed, STRATEGY).failures:
            return
    pytest.fail("no seed fails with the bug and passes without it")


@pytest.mark.full
def test_the_seeds_that_lose_orders_catch_a_second_loading_of_one_robot():
    """Bug 3113."""
    loading_of = Pairing._loading_of

    def only_a_new_one(pairing, robot):
        return loading if (loading := loading_of(pairing, robot)) and loading.lasted_s < 4 else None

    def clauses(seed):
        trial = run_trial(seed, STRATEGY, site_changes=True, late_copies=True)
        return {failure.clause for failure in trial.failures}

    for seed in with_lost_orders([], range(400)):
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(Pairing, "_loading_of", only_a_new_one)
            is_caught = {"mistaken", "untrue"} <= clauses(seed)
        if is_caught:
            assert not clauses(seed)
            return
    pytest.fail("no seed shows a false outcome")
