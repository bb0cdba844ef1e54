"""Fields and routes on floors with arrows, against a plain search that reads the map's letters."""

import heapq
from itertools import groupby, pairwise
from random import Random

import numpy as np
import pytest

from skerry.floors.floor import UNREACHABLE
from skerry.floors.routes import cells_of, moves_near_the_line, moves_with_fewest_turns, route
from skerry_testbed.fuzz.one_way_floors import FIRST_ONE_WAY_SEED, on_one_way_floors, with_arrows
from skerry_testbed.fuzz.random_scenario import draw_case, draw_floor

AGAINST = {(1, 0): "<", (-1, 0): ">", (0, 1): "^", (0, -1): "v"}


def best_ways(rows, origin):
    """The least (steps, legs) to each cell that can be reached."""
    width, best = len(rows[0]), {}
    frontier, seen = [(0, 0, origin, (0, 0))], set()
    while frontier:
        steps, legs, here, heading = heapq.heappop(frontier)
        best.setdefault(here, (steps, legs))
        if (here, heading) in seen:
            continue
        seen.add((here, heading))
        for move, against in AGAINST.items():
            x, y = here % width + move[0], here // width + move[1]
            inside = 0 <= x < width and 0 <= y < len(rows)
            if inside and rows[y][x] not in ("@", against) and rows[here // width][here % width] != against:
                heapq.heappush(frontier, (steps + 1, legs + (move != heading), y * width + x, move))
    return best


@pytest.mark.parametrize("seed", range(40))
def test_every_table_and_router_agrees_with_a_plain_search(seed):
    rng = Random(seed)
    floor = with_arrows(draw_floor(rng, (6, 40), (3, 16)), rng)
    rows, belt, cells = floor.rows(), floor.inducts[0], np.flatnonzero(floor.free).tolist()
    from_belt = best_ways(rows, belt)
    for origin in (belt, *rng.choices(cells, k=5)):
        best = best_ways(rows, origin)
        nowhere = (UNREACHABLE, UNREACHABLE)
        assert (floor.to_inducts[origin, 0], floor.legs_to_inducts[origin, 0]) == best.get(belt, nowhere)
        assert (floor.from_inducts[origin, 0], floor.legs_from_inducts[origin, 0]) == from_belt.get(
            origin, nowhere
        )
        assert floor.reachable[origin] == (belt in best and origin in from_belt)
        for goal in (belt, *rng.choices(cells, k=5)):
            steps, legs = best.get(goal, nowhere)
            assert floor.steps_from(origin)[goal] == floor.steps_to(goal)[origin] == steps
            straight = moves_with_fewest_turns(floor, origin, goal, rng.randrange(4))
            if goal not in best:
                assert straight == moves_near_the_line(floor, origin, goal) == b""
                with pytest.raises(ValueError, match="no way"):
                    route(floor, origin, goal)
                continue
            assert len(list(groupby(straight))) == legs
            for moves in (straight, moves_near_the_line(floor, origin, goal)):
                way = cells_of(floor, origin, moves)
                assert (len(moves), way[-1]) == (steps, goal)
                assert all(is_allowed(rows, *step) for step in pairwise(way))


def is_allowed(rows, origin, goal):
    (y, x), (to_y, to_x) = divmod(origin, len(rows[0])), divmod(goal, len(rows[0]))
    against = AGAINST[to_x - x, to_y - y]
    return rows[y][x] != against and rows[to_y][to_x] not in ("@", against)


def test_a_third_of_a_campaign_runs_on_one_way_floors_and_the_other_seeds_keep_theirs():
    seeds = on_one_way_floors(range(60))
    floors = {seed: draw_case(seed).floor for seed in seeds}
    lopsided = [seed for seed, floor in floors.items() if (floor.to_inducts != floor.from_inducts).any()]
    assert len(lopsided) >= 18 and min(lopsided) >= FIRST_ONE_WAY_SEED
    assert sum(seed < FIRST_ONE_WAY_SEED for seed in seeds) == 40
