"""The router, against a plain search of every state."""

from heapq import heappop, heappush
from itertools import pairwise
from random import Random

import pytest

from skerry.floors.ground import ANY_HEADING
from skerry.floors.layout import BARRED
from skerry.robot.traffic.road_map import RoadMap
from skerry.robot.traffic.router import Router
from tests.traffic.test_navigator import HALL
from tests.world.floors import fleet_setup_of

TURN = 38


@pytest.fixture(scope="module")
def setup():
    return fleet_setup_of(HALL, "fleet.robots = 1\n[traffic]")


def move_cost(costs, cell, heading, move):
    turn = 0 if heading in (move, ANY_HEADING) else TURN + TURN // 2 * (heading + move == 3)
    return int(costs[move, cell]) + turn


def least_cost(floor, costs, origin, goal):
    heap, settled = [(0, origin, ANY_HEADING)], set()
    while heap[0][1] != goal:
        paid, cell, heading = heappop(heap)
        if (cell, heading) not in settled:
            settled.add((cell, heading))
            for move in (move for move in range(4) if costs[move, cell] != BARRED):
                heappush(
                    heap, (paid + move_cost(costs, cell, heading, move), cell + floor.strides[move], move)
                )
    return heap[0][0]


def test_a_route_is_the_cheapest(setup):
    floor, costs, random = setup.floor, setup.layout.costs, Random(1)
    router, cells = Router(costs, floor.ground, TURN), floor.reachable.nonzero()[0].tolist()
    for origin, goal in (random.sample(cells, 2) for _ in range(40)):
        route = router.route(origin, ANY_HEADING, goal, {})
        moves = [floor.strides.index(after - cell) for cell, after in pairwise(route)]
        paid = sum(move_cost(costs, *step) for step in zip(route, [ANY_HEADING, *moves], moves, strict=False))
        assert (route[0], route[-1], paid) == (origin, goal, least_cost(floor, costs, origin, goal))


def test_a_barred_cell_is_avoided_and_only_in_that_search(setup):
    floor = setup.floor
    router, origin, goal = (
        Router(setup.layout.costs, floor.ground, TURN),
        floor.cell_at(2, 6),
        floor.cell_at(20, 6),
    )
    route = router.route(origin, ANY_HEADING, goal, {})
    assert route[4] not in router.route(origin, ANY_HEADING, goal, {route[4]: BARRED})
    assert router.route(origin, ANY_HEADING, goal, {goal: BARRED}) == []
    assert router.route(origin, ANY_HEADING, goal, {}) == route


def test_a_robot_can_route_before_the_guidance_is_complete(setup):
    road_map, floor, rounds = RoadMap(setup.floor, setup.equipment), setup.floor, 0
    while not road_map.is_complete:
        assert road_map.router.route(floor.inducts[0], ANY_HEADING, floor.ejects[0], {})
        road_map.work_on_guidance()
        rounds += 1
    assert rounds > 50
