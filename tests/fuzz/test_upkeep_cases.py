"""The seeds of a site's upkeep, and those with distant chutes. They must catch the bugs planted here."""

from random import Random

import pytest

from skerry.auction import STRATEGY
from skerry.induct.loading.belt_head import BeltHead
from skerry.induct.outcomes.trip_allowances import TripAllowances
from skerry.model.node_names import Kind
from skerry.transfer import InterlockedBelt
from skerry_testbed.fuzz import run_trial
from skerry_testbed.fuzz.distant_cases import DISTANT_SEEDS, with_distant_cases
from skerry_testbed.fuzz.random_scenario import HASTY
from skerry_testbed.fuzz.upkeep_cases import UPKEEP_SEEDS, UpkeepNemesis, with_upkeep_cases
from skerry_testbed.history import MemoryWriter
from skerry_testbed.sim import Failpoints, Simulation
from skerry_testbed.world.scenario import FaultSpec
from tests.world.floors import fleet_setup_of


def test_a_campaign_adds_them_to_the_seeds_that_it_was_given():
    assert with_upkeep_cases([9], range(8)) == [9, UPKEEP_SEEDS[1], UPKEEP_SEEDS[5]]
    assert with_distant_cases([9], range(8)) == [9, DISTANT_SEEDS[4]]


def test_an_orderly_stop_that_a_pause_interrupts_goes_on_after_it():
    """Bug 1844."""
    setup = fleet_setup_of(["E.....S"], "duration_s = 20", [(3, 0)])
    simulation = Simulation(setup, STRATEGY, MemoryWriter, HASTY, Failpoints())
    nemesis = UpkeepNemesis(Random(0))
    nemesis._simulation, nemesis._deferred_until_s, nemesis._stopping = simulation, {}, set()

    def stop_and_pause():
        nemesis.defer_stop(Kind.EJECT, 2.0)
        nemesis._restart_in_order(Kind.EJECT)
        simulation.inject(FaultSpec(kind="pause", for_s=5), [Kind.EJECT])

    simulation.timeline.after(1000, stop_and_pause)
    simulation.run()
    assert nemesis.counts["orderly restart: eject"] == 1


def taking_a_silent_controller_for_an_empty_belt(patch):
    patch.setattr(InterlockedBelt, "fault", lambda self: "")


def adding_up_the_gaps_at_a_belts_head(patch):
    note_absences = BeltHead._note_absences

    def until_the_parcel_itself_comes(self, gap_s, now):
        if self.task is None:
            note_absences(self, gap_s, now)
        elif (head := self._queue.parcels.get(self.task)) and head.empty_head_s:
            head.empty_head_s, head.never_came = 0.0, False
            self._queue.scan_again(now)

    patch.setattr(BeltHead, "_note_absences", until_the_parcel_itself_comes)


def allowing_no_trip_to_the_next_chute(patch):
    patch.setattr(TripAllowances, "reach_s", lambda self, row: 0.0)


TRIED = {
    taking_a_silent_controller_for_an_empty_belt: (UPKEEP_SEEDS[21::4], "fetchable"),
    adding_up_the_gaps_at_a_belts_head: (UPKEEP_SEEDS[401::4], "fetchable"),
    allowing_no_trip_to_the_next_chute: (DISTANT_SEEDS[92::8], "hasty"),
}


@pytest.mark.full
@pytest.mark.parametrize("plant", TRIED, ids=lambda plant: plant.__name__)
def test_they_catch(plant):
    """Both halves of bug 1144, and bug 1147. A campaign's seeds are tried, from one that once caught it."""
    seeds, clause = TRIED[plant]
    for seed in seeds[:300]:
        with pytest.MonkeyPatch.context() as patch:
            plant(patch)
            clauses = {failure.clause for failure in run_trial(seed, STRATEGY).failures}
        if clause in clauses and not run_trial(seed, STRATEGY).failures:
            return
    pytest.fail("no seed fails with the bug and passes without it")
