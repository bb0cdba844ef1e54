"""Rebalancing sends no robot to a bay that will have no room for it."""

from random import Random

import pytest

from skerry.auction.rebalancing.adverts import Adverts, RobotIntent, StationDemand
from skerry.auction.rebalancing.bay_room import BayRoom
from skerry.auction.rebalancing.config import RebalancingConfig
from skerry.auction.rebalancing.supply import SupplyView
from tests.contexts import context_of
from tests.traffic.test_navigator import HALL, TWO_BERTHS
from tests.world.floors import fleet_setup_of

ME, ROOM = 99, 6
NOW_S = 100.0


def served_in_s(others_s, parcels, arrival_s, *, mine_s=None):
    """`others_s` are the times until the other robots are there."""
    setup = fleet_setup_of(HALL, f"fleet = {{ robots = 1, accel_m_s2 = 2, turn_s = 0.5 }}\n{TWO_BERTHS}")
    context = context_of(ME, setup.floor, 3.0, b"", Random(1), None, None, equipment=setup.equipment)
    adverts, induct = Adverts(setup.floor, Random(1)), setup.floor.induct_ids[0]
    line = [*enumerate(others_s), *[(ME, mine_s)] * (mine_s is not None)]
    for robot, at_s in line:  # renewals at the dock are not passed on, so each intent is an old one
        adverts.merge(RobotIntent(robot, NOW_S - 30, induct, NOW_S + at_s).pack(), NOW_S)
    docked = sum(at_s <= 0 for _, at_s in line)
    demand = StationDemand(induct, NOW_S, 0.01, docked - parcels, docked=docked)
    outlook = SupplyView(context, adverts, RebalancingConfig()).outlook(demand, 1.5, NOW_S)
    return BayRoom(context).served_s(induct, outlook, arrival_s, chosen=mine_s is not None)


def test_a_robot_is_served_after_those_that_come_before_it():
    assert served_in_s([], 10, 20) == 20
    assert served_in_s([18, 19, 40], 10, 20) == pytest.approx(18 + 2 * 3600 / 1030, abs=0.1)


def test_a_bay_that_idle_robots_fill_has_no_room_but_keeps_those_that_are_in_it():
    assert served_in_s([-5] * (ROOM - 1), 0, 10) is not None
    assert served_in_s([-5] * (ROOM + 1), 0, 10) is None
    assert served_in_s([-5] * (ROOM + 9), 0, 0, mine_s=-9) == 0


def test_with_parcels_waiting_there_is_room_once_the_bay_has_had_time_to_load_those_ahead():
    assert served_in_s([0] * 10, 16, 5) is None
    assert served_in_s([0] * 10, 16, 30) is not None
