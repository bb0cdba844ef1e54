"""Guidance spreads traffic, and changes no rule."""

import heapq
from random import Random

import numpy as np
import pytest

from skerry.floors.floor import floor_of, read_floor
from skerry.floors.layout import BARRED, STEP_COST, TURN_COST, derive_layout
from skerry.floors.layout.cheapest_ways import cheapest_ways, costs_to_go
from skerry.floors.layout.guidance import derive_guidance
from skerry.floors.map_file import letters_of
from tests.layout.test_any_floor import SCENARIOS


@pytest.fixture(scope="module")
def shed():
    floor = read_floor(SCENARIOS / "other/shed.map")
    layout = derive_layout(floor, 2, 8)
    return floor, layout, derive_guidance(floor, layout)


def as_grid(floor, costs):
    return costs.reshape(4, *floor.free.shape).astype(np.int32)


def test_the_sweeps_find_what_dijkstras_algorithm_finds():
    floor, rng = read_floor(SCENARIOS / "small-chargers.map"), Random(1)
    costs = derive_guidance(floor, derive_layout(floor, 2, 8)).costs
    turn_costs = TURN_COST + np.random.default_rng(1).integers(30, size=floor.free.shape, dtype=np.int32)
    goals = rng.sample(floor.inducts, 2)
    by_move, _ = costs_to_go(as_grid(floor, costs), turn_costs, goals)
    for start in rng.sample(floor.ejects, 8):
        frontier, seen = [(0, start, move) for move in range(4)], set()
        while (state := heapq.heappop(frontier))[1] not in goals:
            total, cell, heading = state
            if (cell, heading) not in seen:
                seen.add((cell, heading))
                for move in (move for move in range(4) if costs[move, cell] != BARRED):
                    cost = int(costs[move, cell]) + turn_costs.item(cell) * (move != heading)
                    heapq.heappush(frontier, (total + cost, cell + floor.strides[move], move))
        assert by_move.reshape(4, -1)[:, start].min() == state[0]
        cells, moves_in, moves_out = cheapest_ways(as_grid(floor, costs), turn_costs, [start], goals)
        for_turns = turn_costs.flat[cells[moves_in != moves_out]].sum()
        assert costs[moves_in[0], start] + costs[moves_out, cells].sum() + for_turns == state[0]


def test_tolls_bar_nothing_and_cost_less_than_driving_against_a_lane(shed):
    _, layout, guidance = shed
    tolls = guidance.costs.astype(int) - layout.costs
    assert ((guidance.costs == BARRED) == (layout.costs == BARRED)).all()
    assert tolls.min() == 0 and STEP_COST < tolls.max() < 15 * STEP_COST


def test_robots_that_pay_the_tolls_crowd_far_less(shed):
    floor, layout, guidance = shed

    def meetings(costs):
        """In proportion to how often two robots want the same cell."""
        passes = np.zeros(floor.free.size, int)
        turns = np.full(floor.free.shape, TURN_COST, np.int32)
        for induct in floor.inducts:
            np.add.at(passes, cheapest_ways(as_grid(floor, costs), turns, floor.ejects, [induct]).cells, 1)
        return (passes**2).sum()

    assert meetings(guidance.costs) < 0.6 * meetings(layout.costs)


def test_a_closed_aisle_changes_distant_tolls_by_a_small_part_of_a_step(shed):
    floor, _, guidance = shed
    letters = letters_of(floor.rows())
    letters[15, 31:36] = b"@"
    closed = floor_of(letters)
    after = derive_guidance(closed, derive_layout(closed, 2, 8))
    distant = np.abs(as_grid(floor, after.costs) - as_grid(floor, guidance.costs))[:, :, 76:]
    assert distant.mean() < STEP_COST / 10
