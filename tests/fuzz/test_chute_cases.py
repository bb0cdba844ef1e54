"""The seeds that sort: what they draw and reach, and that they catch bugs that are planted in the real code.

As in `test_planted_bugs.py`, seeds are tried in order, from one that caught the bug when this was written.
"""

import re

import pytest
from msgspec.structs import replace

from skerry.auction import STRATEGY
from skerry.eject.accounts import Accounts
from skerry.induct.chutes.states import ChuteStates
from skerry.induct.outcomes.carrier_timer import CarrierTimer
from skerry.induct.outcomes.directions import Director
from skerry.induct.outcomes.permit_recall import PermitRecall
from skerry.induct.saving.late_redirect import LateRedirect
from skerry.model.capabilities import Capabilities
from skerry.model.ledger_rows import Row
from skerry.net.wire.messages import Released
from skerry.transfer.chute import InterlockedChute
from skerry_testbed.fuzz import CampaignTotals, campaign, run_trial
from skerry_testbed.fuzz.chute_cases import CHUTE_SEEDS, with_chutes
from skerry_testbed.fuzz.harsh_cases import draw_any_case
from skerry_testbed.sim import Simulation
from skerry_testbed.world.emulated_hardware import EmulatedConveyor
from tests.known_issues import expect, known_issue

MOST_SEEDS = 300
DRAIN_S = 100  # with a bug, a task may never end

RARE_PATHS = (
    "parcel_redirected_on_its_way",
    "chute_changed_on_the_way",
    "permit_released",
    "outcome: undeliverable (chute_full)",
    "redirect: 409",
    "redirect: 503",
    "refused: 422",
    "change of route struck: eject crash",
    "change of route struck: induct crash",
    "change of route struck: induct wire_cut",
    "change of route struck: wire split",
)


def test_the_default_campaign_has_one_for_every_two_seeds():
    assert with_chutes([0, 1, 2, 3], range(4)) == [0, 1, 2, 3, CHUTE_SEEDS[1], CHUTE_SEEDS[3]]


def test_cases_have_each_feature_with_both_kinds_of_belt():
    features = set()
    for case in map(draw_any_case, CHUTE_SEEDS[:60]):
        scenario, chutes = case.scenario, case.scenario.chutes
        has = chutes.per_destination > 1, chutes.holds, chutes.overflow, scenario.fleet.oversize_share
        features |= {(scenario.stations.belt, number) for number, drawn in enumerate(has) if drawn}
    assert len(features) == 8


@pytest.mark.full
def test_a_fixed_sample_passes_and_reaches_the_rare_paths():
    tally = CampaignTotals()
    for trial in campaign(CHUTE_SEEDS[:60], STRATEGY.name, 4, site_changes=True, late_copies=True):
        assert not trial.failures, f"skerry fuzz --seed {trial.seed}"
        tally.add(trial)
    assert not [path for path in RARE_PATHS if not tally.reached[path]]


@pytest.mark.full
@pytest.mark.parametrize("seed", [500_001_322, 560_020_088])
def test_a_carrier_that_has_to_charge_on_its_way_to_another_chute_is_not_lost(seed):
    failures = run_trial(seed, STRATEGY, site_changes=True, late_copies=True).failures
    assert not failures


@pytest.mark.full
def test_the_only_capable_robot_finds_its_parcel_without_a_radio():
    failures = run_trial(500_012_012, STRATEGY, site_changes=True, late_copies=True).failures
    assert not failures


@pytest.mark.full
@known_issue(1225, "slow vehicles in a maze need just over a minute to get 3 m away")
def test_a_slow_carrier_does_not_leave_its_chute_to_ask_the_way_for_ever():
    """Only a stand of up to 70 s counts as the open bug. A longer one is a real failure, like any other."""
    failures = run_trial(500_042_474, STRATEGY, site_changes=True, late_copies=True).failures
    for failure in failures:
        assert failure.clause == "long stand", failure
        since_s, until_s = map(float, re.findall(r"([\d.]+) s\b", failure.story))
        assert until_s - since_s <= 70, failure
    expect(not failures, failures)


@pytest.mark.full
def test_the_only_capable_robot_gets_into_a_dead_end():
    failures = run_trial(500_040_090, STRATEGY, site_changes=True, late_copies=True).failures
    assert not failures


@pytest.mark.full
def test_an_unconfirmed_task_names_the_chute_that_may_have_its_parcel():
    failures = run_trial(500_043_441, STRATEGY, site_changes=True, late_copies=True).failures
    assert not failures


@pytest.mark.full
def test_no_parcel_is_given_up_needlessly():
    for seed in (500_040_051, 500_861_313):
        assert not run_trial(seed, STRATEGY, site_changes=True, late_copies=True).failures


@pytest.mark.full
def test_no_parcel_is_loaded_for_a_full_chute_that_has_restarted_on_a_lossy_wire():
    failures = run_trial(500_014_127, STRATEGY, site_changes=True, late_copies=True).failures
    assert not failures


@pytest.mark.full
def test_a_claimed_parcel_is_fetched():
    failures = run_trial(560_020_121, STRATEGY, site_changes=True, late_copies=True).failures
    assert not failures


def a_new_route_that_is_opened_while_a_chute_holds_a_permit(patch):
    """That needs a permit that another replica grants just as the new route is proposed."""

    def open_at_once(self, task):
        if (row := self._ledger.rows[task]).proposed:
            self._ledger.write(replace(row, route=replace(row.proposed, requires=row.requires)))
        yield
        return True

    patch.setattr(PermitRecall, "open_proposed_route", open_at_once)


def a_new_route_that_is_merged_with_a_permit_for_the_old(patch):
    def write_at_once(self, task, change, admit):
        if (row := self._ledger.rows[task]).open and not change.holds_in(row) and admit():
            self._ledger.write(replace(row, route=replace(change.applied_to(row).route, is_late=True)))
        yield from ()

    patch.setattr(LateRedirect, "answers", write_at_once)


def a_chute_that_releases_the_permit_that_it_is_using(patch):
    def release(self, replica, recall, now):
        label = recall.label
        self._wire.send(replica, Released(label, ((self._wire.incarnation, self._unloading.requests),)))

    patch.setattr(Accounts, "release", release)


def a_permit_for_the_chute_on_an_old_label(patch):
    patch.setattr(Director, "is_welcome", lambda self, row, request: request.label.eject not in request.avoid)


def an_outcome_that_names_the_first_chute(patch):
    with_end = Row.with_end
    patch.setattr(Row, "with_end", lambda row, end, chute=None: with_end(row, end, row.wanted.eject))


def a_sensor_that_is_never_read(patch):
    patch.setattr(InterlockedChute, "is_full", lambda self: False)


def a_parcel_that_never_changes_its_chute(patch):
    patch.setattr(ChuteStates, "best_for", lambda self, row, *args, **kwargs: row.eject)


def a_chute_that_is_out_of_service_as_soon_as_it_is_full(patch):
    patch.setattr(ChuteStates, "is_out_of_service", lambda self, chute, *_: self.is_blocked(chute))


def a_carrier_that_counts_as_lost_while_it_waits(patch):
    patch.setattr(CarrierTimer, "renew", lambda self, fresh, is_on_time: None)
    patch.setattr("skerry.eject.unloading.Unloading.waiting", lambda self, now: set())


def a_dock_that_ignores_requirements(patch):
    patch.setattr(Capabilities, "meets", lambda self, robot, requires: True)


def a_head_that_is_never_scanned(patch):
    patch.setattr(EmulatedConveyor, "scan_head", lambda self: None)


WRONG = {"wrong chute", "misreported chute"}
BUGS = {  # the clauses that give each away, and where to start looking
    a_new_route_that_is_opened_while_a_chute_holds_a_permit: (WRONG, 188),
    a_new_route_that_is_merged_with_a_permit_for_the_old: (WRONG, 26),
    a_chute_that_releases_the_permit_that_it_is_using: (WRONG, 5),
    a_permit_for_the_chute_on_an_old_label: ({"wrong chute"}, 5),
    an_outcome_that_names_the_first_chute: ({"misreported chute"}, 6),
    a_sensor_that_is_never_read: ({"full"}, 0),
    a_parcel_that_never_changes_its_chute: ({"kept", "passed over"}, 9),
    a_chute_that_is_out_of_service_as_soon_as_it_is_full: ({"chute_full"}, 0),
    a_carrier_that_counts_as_lost_while_it_waits: ({"given up"}, 72),
    a_dock_that_ignores_requirements: ({"requirements"}, 11),
    a_head_that_is_never_scanned: ({"order"}, 31),
}


@pytest.mark.parametrize("plant", BUGS, ids=lambda plant: plant.__name__)
def test_the_fuzzer_catches(plant):
    (signs, first), run = BUGS[plant], Simulation.run
    for seed in CHUTE_SEEDS[first : first + MOST_SEEDS]:
        with pytest.MonkeyPatch.context() as patch:
            plant(patch)
            patch.setattr(Simulation, "run", lambda self, drain_s, **more: run(self, DRAIN_S, **more))
            clauses = {failure.clause for failure in run_trial(seed, STRATEGY).failures}
        if clauses & signs:
            assert not run_trial(seed, STRATEGY).failures, "that seed fails without the bug too"
            return
    pytest.fail(f"not caught in {MOST_SEEDS} seeds")
