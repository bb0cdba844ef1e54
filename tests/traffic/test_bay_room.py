"""Rebalancing sends no robot to a bay that will have no room for it."""

from types import SimpleNamespace

import pytest

from skerry.auction.rebalancing.adverts import StationDemand
from skerry.auction.rebalancing.bay_room import BayRoom
from tests.traffic.test_navigator import HALL, TWO_BERTHS
from tests.world.floors import fleet_setup_of

ME, ROOM = 99, 6


def served_in_s(others_s, parcels, arrival_s, *, mine_s=None):
    """`others_s` are the times until the other robots are there."""
    setup = fleet_setup_of(HALL, f"fleet = {{ robots = 1, accel_m_s2 = 2, turn_s = 0.5 }}\n{TWO_BERTHS}")
    line = sorted([*((at_s, n) for n, at_s in enumerate(others_s)), *[(mine_s, ME)] * (mine_s is not None)])
    context = SimpleNamespace(me=ME, floor=setup.floor, equipment=setup.equipment, handling_s=3.0)
    room = BayRoom(context, SimpleNamespace(line=lambda *_: line))
    surplus = sum(at_s <= 0 for at_s, _ in line) - parcels
    demand = StationDemand(setup.floor.induct_ids[0], 0.0, 0.01, surplus)
    return room.served_in_s(demand, arrival_s, 0.0, chosen=mine_s is not None)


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
