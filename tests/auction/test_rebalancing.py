"""Adverts, the value of a robot at a station, and what old news is worth in a partitioned fleet."""

from random import Random

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from skerry.auction.rebalancing.adverts import Adverts, RobotIntent, StationDemand, Unusable
from skerry.auction.rebalancing.charging import Charging
from skerry.auction.rebalancing.config import RebalancingConfig
from skerry.auction.rebalancing.marginal_value import Supply, table_for
from skerry.auction.rebalancing.rate_estimator import RateEstimator
from skerry.auction.rebalancing.rebalancer import Rebalancer
from skerry.auction.trip_times import Trips
from skerry.floors.floor import parse_floor
from skerry.model.equipment import Equipment, TrafficSettings
from skerry.model.node_names import NOBODY, NodeId
from tests.auction.rig import CORRIDOR, INDUCT, OTHER_INDUCT, Member, Rig

NOW_S = 100.0
MIDDLE = 100
CONFIG = RebalancingConfig()


def near_both() -> Adverts:
    adverts = Adverts(CORRIDOR, Random(1))
    adverts.move_near([INDUCT, OTHER_INDUCT], NOW_S)
    return adverts


def count(adverts: Adverts, induct: NodeId, surplus: int, age_s: float) -> bool:
    return adverts.merge(StationDemand(induct, NOW_S - age_s, 0.1, surplus).pack(), NOW_S)


def send(adverts: Adverts, robot: NodeId, induct: NodeId, arrival_s: float, age_s: float = 15) -> bool:
    return adverts.merge(RobotIntent(robot, NOW_S - age_s, induct, arrival_s).pack(), NOW_S)


def choice(adverts: Adverts) -> NodeId:
    """Of a robot that is ten seconds from both stations."""
    context = Member(Rig(), 0).context
    rebalancer = Rebalancer(context, adverts, Charging(context, adverts, None, CONFIG), CONFIG)
    return rebalancer.choose(NOBODY, Trips(context, MIDDLE, 0.0, 10.0), lambda _: False, NOW_S, looking=True)


@pytest.mark.parametrize(
    "supply",
    [Supply(0.0953, 2, 0.0, [8.0, 30.0]), Supply(0.2044, 0, 0.0, []), Supply(0.0489, -2, 12.0, [15.0, 40.0])],
)
def test_a_robots_value_is_the_discounted_harm_that_it_saves_in_simulated_arrivals(supply: Supply) -> None:
    """The rates are rungs of the table's ladder. Between rungs, a value is out by up to 8%."""
    rng, arrival_s, runs = np.random.default_rng(1), 5, 20_000
    rates = rng.gamma(CONFIG.rate_prior_shape, supply.rate / CONFIG.rate_prior_shape, (runs, 1))
    waiting = max(0, -supply.surplus)
    waiting_since_s = [-supply.waited_s * (waiting - k) / waiting for k in range(waiting)]
    to_come_s = (rng.exponential(size=(runs, 6)) / rates).cumsum(axis=1)
    came_s, saved = np.hstack([np.tile(waiting_since_s, (runs, 1)), to_come_s]), 0.0
    for second in range(arrival_s, 300):
        robots = max(0, supply.surplus) + sum(other_s <= second for other_s in supply.arrivals_s)
        ages_s = second + 0.5 - came_s[:, robots]
        weight = np.exp(-(second + 0.5) / CONFIG.horizon_s) + CONFIG.discount_floor
        saved += weight * np.where(ages_s > 0, 1 + ages_s / CONFIG.tail_s, 0).mean()
    assert table_for(CONFIG).value(supply, arrival_s) == pytest.approx(saved, rel=0.04)


def test_a_surplus_that_was_counted_long_ago_has_probably_been_used() -> None:
    for stale, fresh in ((INDUCT, OTHER_INDUCT), (OTHER_INDUCT, INDUCT)):
        adverts = near_both()
        count(adverts, fresh, surplus=2, age_s=0)
        count(adverts, stale, surplus=2, age_s=15)
        assert choice(adverts) == stale


@pytest.mark.parametrize(("arrived_s_ago", "chosen"), [(12, INDUCT), (8, OTHER_INDUCT)])
def test_robots_add_to_a_count_only_if_they_came_after_it(arrived_s_ago: float, chosen: NodeId) -> None:
    adverts = near_both()
    count(adverts, INDUCT, surplus=2, age_s=10)
    count(adverts, OTHER_INDUCT, surplus=3, age_s=10)
    for robot in (1, 2):
        send(adverts, robot, INDUCT, NOW_S - arrived_s_ago)
    assert choice(adverts) == chosen


@pytest.mark.parametrize(("age_s", "share"), [(1, 0), (12, 1)])
def test_a_count_is_carried_with_those_still_to_come_but_only_in_a_partition(
    age_s: float, share: float
) -> None:
    adverts = near_both()
    count(adverts, INDUCT, surplus=1, age_s=age_s)
    send(adverts, 1, INDUCT, NOW_S - 14)
    send(adverts, 2, INDUCT, NOW_S + 20)
    adverts.move_near([INDUCT], NOW_S)
    said = [set(refresher) for _ in range(200) if (refresher := adverts.refresher(NOW_S))]
    assert len(said) / 200 == share
    assert all(one == {adverts.own(INDUCT), adverts.own(2)} for one in said)


@pytest.mark.parametrize(("carrying", "chosen"), [(True, OTHER_INDUCT), (False, INDUCT)])
def test_a_shortage_that_was_met_in_one_island_is_not_met_again_in_the_next(
    carrying: bool, chosen: NodeId, monkeypatch: pytest.MonkeyPatch
) -> None:
    if not carrying:
        monkeypatch.setattr(Adverts, "refresher", lambda self, logical_now_s: [])
    messenger, latecomer, crowd = 0, 1, range(2, 8)
    rig = Rig()
    rig.station()
    rig.robot(messenger, 20, halted=False)
    for robot in crowd:
        rig.robot(robot, 10, halted=False)
    rig.run(20)
    rig.split([messenger, latecomer])
    rig.robot(latecomer, 90, halted=False)
    rig.run(8)
    assert rig.members[latecomer].participant.goal == chosen


def test_an_intent_is_passed_on_when_it_changes_and_not_when_it_is_renewed() -> None:
    adverts = near_both()
    count(adverts, INDUCT, surplus=0, age_s=0)
    assert send(adverts, 1, INDUCT, NOW_S + 8, age_s=9)
    assert not send(adverts, 1, INDUCT, NOW_S + 9, age_s=6)
    assert send(adverts, 1, INDUCT, NOW_S + 20, age_s=3)
    assert send(adverts, 1, NOBODY, NOW_S, age_s=0)
    assert adverts.line(INDUCT, NOW_S) == []


def test_adverts_go_only_as_far_as_they_matter_but_for_one_in_each_period() -> None:
    adverts = near_both()
    adverts.move_near([OTHER_INDUCT], NOW_S)
    assert sum(count(adverts, INDUCT, surplus=0, age_s=age_s) for age_s in range(60, -1, -5)) == 1 + 3
    assert not send(adverts, 1, INDUCT, NOW_S + 20)


def test_a_station_that_speaks_again_overrules_the_robot_that_found_it_silent() -> None:
    adverts = near_both()
    assert adverts.merge(Unusable(INDUCT, NOW_S - 5).pack(), NOW_S)
    assert not count(adverts, INDUCT, surplus=0, age_s=6)
    assert INDUCT in adverts.unusable
    assert count(adverts, INDUCT, surplus=0, age_s=4)
    assert not adverts.unusable


sources = st.sampled_from([0, 1, INDUCT, OTHER_INDUCT, INDUCT + 2, NOBODY]).map(lambda id_: id_.to_bytes(2))
stamps = st.sampled_from([0, 900, 1000, 2**32 - 1]).map(lambda stamp: stamp.to_bytes(4))
rests = st.one_of(st.binary(max_size=6), st.tuples(sources, st.binary(min_size=3, max_size=3)).map(b"".join))


@given(st.lists(st.one_of(st.binary(max_size=12), st.tuples(sources, stamps, rests).map(b"".join))))
def test_any_bytes_are_survived_and_all_but_a_stations_demand_expires(heard: list[bytes]) -> None:
    adverts = near_both()
    for packed in heard:
        adverts.merge(packed, NOW_S)
    adverts.refresher(NOW_S)
    assert choice(adverts) in (INDUCT, OTHER_INDUCT)
    adverts.expire(NOW_S + 10_000)
    assert (adverts.intents, adverts.unusable, adverts.line(INDUCT, NOW_S)) == ({}, {}, [])
    assert len(adverts.held) <= 2


def test_a_rate_is_averaged_while_it_is_steady_and_a_jump_is_noticed_within_a_minute() -> None:
    estimator = RateEstimator(CONFIG.steady_s)
    steady = [estimator.update(second % 20 == 0, 1.0, [0.11]) for second in range(1000)]
    assert 0.04 < min(steady[500:]) < max(steady[500:]) < 0.07
    assert [estimator.update(second % 4 == 0, 1.0, [0.11]) for second in range(60)][-1] > 3 * 0.05


def estimates_of(rates: list[float], estimators: list[RateEstimator], for_s: int) -> list[float]:
    """Each station hears the others' last estimates."""
    random, estimates = np.random.default_rng(for_s), [0.05] * len(rates)
    for _ in range(for_s // 5):
        for one, (rate, estimator) in enumerate(zip(rates, estimators, strict=True)):
            estimates[one] = estimator.update(
                random.poisson(5 * rate), 5.0, estimates[:one] + estimates[one + 1 :]
            )
    return estimates


def test_belts_that_are_fed_evenly_learn_not_to_take_luck_for_a_new_rate() -> None:
    estimators = [RateEstimator(CONFIG.steady_s) for _ in range(30)]
    assert np.log(estimates_of([0.1] * 30, estimators, 600)).std() < 0.1
    assert estimates_of([0.4] + [0.1] * 29, estimators, 90)[0] > 0.2


def test_belts_that_are_fed_unevenly_keep_their_own_rates() -> None:
    estimates = estimates_of([0.04, 0.2] * 15, [RateEstimator(CONFIG.steady_s) for _ in range(30)], 600)
    assert np.mean(estimates[1::2]) > 3 * np.mean(estimates[::2])


def test_an_intent_for_a_far_station_goes_everywhere_only_after_this_node_has_listened_for_it() -> None:
    adverts = Adverts(CORRIDOR, Random(1))
    passed_on = [
        adverts.merge(RobotIntent(robot, now_s, INDUCT, now_s + 30).pack(), now_s)
        for robot, now_s in enumerate((10_000.0, 10_059.0, 10_061.0))
    ]
    assert passed_on == [False, False, True]


@pytest.mark.parametrize(("waited_s", "goes"), [(5, False), (60, True)])
def test_a_far_station_is_weighed_at_every_look_once_its_parcel_is_neglected(
    waited_s: float, goes: bool
) -> None:
    floor = parse_floor("type octile\nheight 1\nwidth 21\nmap\nSEEEE" + "." * 15 + "E")
    far, config = floor.induct_ids[-1], RebalancingConfig(far_chance=0)
    context, adverts = Member(Rig(floor=floor), 0).context, Adverts(floor, Random(1))
    adverts.merge(StationDemand(far, NOW_S - 30, 0.1, -8, waited_s).pack(), NOW_S)
    for induct in floor.induct_ids[:-1]:
        adverts.merge(StationDemand(induct, NOW_S, 0.01, 0).pack(), NOW_S)
    rebalancer = Rebalancer(context, adverts, Charging(context, adverts, None, config), config)
    target = rebalancer.choose(NOBODY, Trips(context, 0, 0.0, 2.0), lambda _: False, NOW_S, looking=True)
    assert (target == far) == goes


def test_a_robot_to_which_the_other_station_always_seems_nearer_soon_keeps_to_one() -> None:
    adverts, context = near_both(), Member(Rig(), 0).context
    for induct in (INDUCT, OTHER_INDUCT):
        count(adverts, induct, surplus=-1, age_s=0)
    rebalancer = Rebalancer(context, adverts, Charging(context, adverts, None, CONFIG), CONFIG)
    targets = [INDUCT]
    for _ in range(20):
        trips = Trips(context, MIDDLE, 0.0, 10.0)
        trips.correct(targets[-1], 25.0)
        targets.append(rebalancer.choose(targets[-1], trips, lambda _: False, NOW_S, looking=True))
    assert targets[1] == OTHER_INDUCT and len(set(targets[4:])) == 1


def test_what_lanes_add_to_a_solid_robots_drive_is_added_to_its_other_drives_with_the_turn() -> None:
    context = Member(Rig(), 0).context
    context.equipment = Equipment(traffic=TrafficSettings())
    trips = Trips(context, MIDDLE, 0.0, 10.0)
    trips.correct(INDUCT, 25.0)
    assert (trips.drive_s(INDUCT), trips.drive_s(OTHER_INDUCT)) == pytest.approx((25.0, 25.0 + 5.0))


def test_the_arrivals_at_a_place_say_what_its_intents_say() -> None:
    adverts = near_both()
    for robot in range(8):
        flags = {"halted": robot & 1 > 0, "recharging": robot & 2 > 0, "place": robot, "bids": 3 - robot % 4}
        intent = RobotIntent(
            robot, NOW_S - robot, OTHER_INDUCT if robot & 4 else INDUCT, NOW_S + 7.25, **flags
        )
        adverts.merge(intent.pack(), NOW_S)
    arrivals, intents = (
        [
            (one.robot, one.stamp_s, one.halted, one.recharging, one.bids, one.place, one.remaining_s(NOW_S))
            for one in some
        ]
        for some in (adverts.arrivals(INDUCT), adverts.inbound(INDUCT).values())
    )
    assert arrivals == intents and len(arrivals) == 4
