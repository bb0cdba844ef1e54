"""Stations advise robots of chains and swaps that no robot would begin by itself."""

import itertools
import math
from random import Random
from unittest.mock import Mock

import numpy as np
import pytest

from skerry.auction.rebalancing.advert_kinds import HEAD, MOVE, Advice, RobotIntent, StationDemand
from skerry.auction.rebalancing.adverts import Adverts
from skerry.auction.rebalancing.adviser import Adviser, slots_of
from skerry.auction.rebalancing.assignment import cheapest_columns
from skerry.auction.rebalancing.chargers import chargers_of
from skerry.auction.rebalancing.config import RebalancingConfig
from skerry.auction.rebalancing.supply import SupplyView
from skerry.auction.trip_times import nearest
from skerry.floors.floor import parse_floor
from skerry.model.equipment import Equipment, TrafficSettings
from tests.auction.rig import INDUCT, OTHER_INDUCT, Member, Rig
from tests.auction.test_stories import hall


@pytest.mark.parametrize("shape", [(1, 1), (3, 3), (4, 6), (5, 5)])
def test_no_assignment_is_cheaper_than_the_solvers(shape) -> None:
    rng, rows = np.random.default_rng(1), range(shape[0])
    for _ in range(100):
        costs = rng.integers(-5, 5, shape).astype(float)  # with many ties
        columns = cheapest_columns(costs.ravel().data, *shape)
        least = min(costs[rows, one].sum() for one in itertools.permutations(range(shape[1]), shape[0]))
        assert (len(set(columns)), costs[rows, columns].sum()) == (shape[0], least)


WALL = parse_floor("type octile\nheight 1\nwidth 101\nmap\n" + ("E" + "." * 29) * 3 + "." * 10 + "S")
A, B, C = WALL.induct_ids
NOW_S = 100.0


def advice(*robots, surpluses=(0, 0, 0), age_s=0.0, **fields):
    """What `B` advises. Each robot is a cell and a goal, and drives 1 m/s."""
    adverts, publisher, context = Adverts(WALL, Random(1)), Mock(), Member(Rig(floor=WALL), B).context
    for induct, surplus in zip(WALL.induct_ids, surpluses, strict=True):
        adverts.merge(StationDemand(induct, NOW_S - age_s, 0.05, surplus).pack(), NOW_S)
    for robot, (cell, goal) in enumerate(robots):
        intent = RobotIntent(robot, NOW_S, goal, NOW_S + abs(cell - WALL.cell_of(goal)), bids=2, cell=cell)
        adverts.merge(intent._replace(**fields).pack(), NOW_S)
    adviser = Adviser(context, Mock(listings={}), adverts, publisher, RebalancingConfig(advised_crowd=0))
    adviser.advise(NOW_S)
    sent = publisher.advertise.call_args
    return dict(MOVE.iter_unpack(sent.args[0][HEAD.size :])) if sent else {}


def test_solid_robots_get_no_advice_and_do_not_wait_for_any() -> None:
    context, config = Member(Rig(floor=WALL), B).context, RebalancingConfig(advised_crowd=0)
    adverts = Adverts(WALL, Random(1))
    for equipment, is_advised in ((Equipment(), True), (Equipment(traffic=TrafficSettings()), False)):
        context.equipment = equipment
        view = SupplyView(context, adverts, config)
        assert view.is_advised(view.outlook(StationDemand(B, NOW_S, 0.05, 0), 1.0, NOW_S)) is is_advised
        assert (Adviser(context, Mock(), adverts, Mock(), config).due_s < math.inf) is is_advised


def test_two_robots_that_would_pass_each_other_swap_their_goals() -> None:
    assert advice((8, B), (22, A), surpluses=(0, 0, 3)) == {0: A, 1: B}
    assert advice((8, A), (22, B), surpluses=(0, 0, 3)) == {}


def test_a_shortage_two_docks_away_is_mended_by_a_chain() -> None:
    assert advice((16, B), (46, C), surpluses=(0, 0, 3)) == {0: A, 1: B}


def test_stations_that_weigh_the_same_dock_never_share_a_slot() -> None:
    wall = parse_floor("type octile\nheight 1\nwidth 61\nmap\n" + "E.." * 20 + "S")
    slots = slots_of(wall, 5)
    docks = {induct: set(nearest(wall, wall.cell_of(induct), 5)) for induct in wall.induct_ids}
    assert not [
        (a, b) for a, b in itertools.combinations(docks, 2) if slots[a] == slots[b] and docks[a] & docks[b]
    ]


def test_the_problem_stays_small_however_many_robots_come(monkeypatch) -> None:
    solver = Mock(side_effect=cheapest_columns)
    monkeypatch.setattr("skerry.auction.rebalancing.adviser.cheapest_columns", solver)
    advice(*((cell % 60, B) for cell in range(1000)), surpluses=(0, 16, 0))
    assert solver.call_args.args[1] <= 18


@pytest.mark.parametrize("why", [{"bids": 0}, {"halted": True}, {"cell": 1 << 31}, {"age_s": 20.0}])
def test_no_advice_is_given_to_robots_that_are_not_free_or_on_old_news(why) -> None:
    assert advice((8, B), (22, A), **why) == {}


@pytest.mark.parametrize(
    ("has_a_claim", "age_s", "goal"), [(False, 0, OTHER_INDUCT), (True, 0, INDUCT), (False, 5, INDUCT)]
)
def test_a_robot_takes_fresh_advice_unless_it_has_a_parcel_to_fetch(has_a_claim, age_s, goal) -> None:
    rig = hall(40, halted=False, review_s=1000.0)
    rig.offer(*["a"] * has_a_claim)
    rig.run(6)
    station, robot = rig.members[INDUCT], rig.members[0].participant
    now_s = station.participant._gossip.clock.at(station.now)
    given = Advice(chargers_of(rig.floor).standby[INDUCT], now_s - age_s, {7: INDUCT, 0: OTHER_INDUCT})
    station.participant._gossip.advertise(given.pack(), now_s)
    rig.run(2.5)
    assert robot.goal == goal
