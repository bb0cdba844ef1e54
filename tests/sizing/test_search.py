"""The search for a fleet's size, on curves that stand in for simulations."""

import math

import pytest

from skerry_testbed.sizing.search import SEEDS, Result, Search


def searched(wait_s, guess=100, most=10_000, jobs=8, bound_s=1.0, given_up=lambda robots: 0):
    search, tried = Search(15, guess, most, jobs), []
    while batch := search.next_round():
        tried += batch
        for one in batch:
            waits_s = [wait_s(one.robots, one.seed)] * 100
            search.add(Result(one.robots, waits_s, [bound_s] * 100, 1000, given_up(one.robots)))
    assert len(set(tried)) == len(tried)
    assert all(1 <= one.robots <= most for one in tried)
    return search


@pytest.mark.parametrize("jobs", [1, 2, 32])
@pytest.mark.parametrize("needed", [1, 7, 60, 100, 173, 550])
def test_it_finds_the_smallest_fleet_on_either_side_of_its_guess(needed, jobs):
    answer = searched(lambda robots, _: 5 if robots >= needed else math.inf, jobs=jobs).answer
    assert needed <= answer.robots <= max(needed, 1.05 * needed)
    assert len(answer.seeds_p99_s) == SEEDS


def test_a_lucky_seed_is_no_answer():
    answer = searched(lambda robots, seed: 5 if robots >= (200 if seed else 150) else 40).answer
    assert 200 <= answer.robots <= 210


def test_a_floor_that_jams_with_many_robots_still_gets_its_answer():
    assert 150 <= searched(lambda robots, _: 5 if 150 <= robots <= 190 else 40).answer.robots <= 157


def test_a_fleet_that_gives_parcels_up_is_not_enough():
    assert 180 <= searched(lambda *_: 5, given_up=lambda robots: robots < 180).answer.robots <= 189


def test_it_stops_at_once_if_the_belts_are_the_limit():
    search = searched(lambda *_: 40, bound_s=20)
    assert (search.answer, search.fleets[-1].robots) == (None, 300)


def test_it_tries_no_more_robots_than_the_floor_has_room_for():
    search = searched(lambda *_: 40, most=420)
    assert (search.answer, search.fleets[-1].robots) == (None, 420)
