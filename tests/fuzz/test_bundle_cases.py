"""The seeds whose robots have several load positions."""

import pytest

from skerry.auction import STRATEGY
from skerry.transfer.station_end import StationEnd
from skerry_testbed.fuzz import run_trial
from skerry_testbed.fuzz.bundle_cases import BUNDLE_SEEDS, lender_of, with_bundles, with_positions
from skerry_testbed.fuzz.harsh_cases import draw_any_case
from skerry_testbed.history import events, read_history
from skerry_testbed.world.physics import Physics

LOADED_FURTHER = "bundle: a further parcel was loaded"


def test_a_campaign_runs_one_for_every_two_plain_seeds_and_leaves_other_seeds_alone():
    assert with_bundles([9], range(4)) == [9, BUNDLE_SEEDS[0], BUNDLE_SEEDS[2]]
    assert lender_of(100_000_009) == 100_000_009


def test_they_draw_mixed_fleets_and_every_number_of_positions():
    fleets = [with_positions(draw_any_case(lender_of(seed))).scenario.fleet for seed in BUNDLE_SEEDS[:17]]
    assert {fleet.load_positions for fleet in fleets} == {2, 3, 4}
    assert {fleet.multi_load_share for fleet in fleets} == {0.5, 1.0}


@pytest.mark.full
def test_one_of_each_kind_keeps_the_promises_and_most_load_several_parcels():
    trials = [run_trial(seed, STRATEGY, site_changes=True, late_copies=True) for seed in BUNDLE_SEEDS[17:34]]
    assert not [trial for trial in trials if trial.failures]
    assert sum(LOADED_FURTHER in trial.reached for trial in trials) > len(trials) / 2


def drop_from_wrong_positions(patch):
    """Every drop into a chute lets go of another parcel, if there is one."""
    start = Physics.__init__

    def faulty(physics, *args):
        def other(robot, lift):
            others = (n for n in range(4) if n != lift.position and physics.parcels.deck(robot, n))
            return next(others, None) if lift.delivers else None

        start(physics, *args)
        physics.wrong_position = other

    patch.setattr(Physics, "__init__", faulty)


@pytest.mark.full
@pytest.mark.parametrize("trusts_the_chute", [False, True])
def test_a_drop_from_the_wrong_position_gives_no_false_delivery(monkeypatch, tmp_path, trusts_the_chute):
    """The control is a chute that takes whatever it counts for the parcel that it has asked for."""
    drop_from_wrong_positions(monkeypatch)
    if trusts_the_chute:
        follow = StationEnd.follow
        monkeypatch.setattr(StationEnd, "follow", lambda end, robot, go, **_: follow(end, robot, go))
    falsely = set()
    for seed in BUNDLE_SEEDS[17:19]:
        (out := tmp_path / str(seed)).mkdir()
        assert run_trial(seed, STRATEGY, out).reached[LOADED_FURTHER]
        history = read_history(out)
        in_a_chute = {drop.task for drop in history.of(events.Drop) if drop.at is not None}
        falsely |= {
            one.task for one in history.of(events.OutcomeRead) if one.state == "delivered"
        } - in_a_chute
    assert bool(falsely) == trusts_the_chute
