"""A tour's chutes and their order are chosen together."""

from itertools import permutations, product
from random import Random

import numpy as np
import pytest

from skerry.floors.floor import Floor
from skerry.floors.tours import Drop, Tours
from skerry.floors.travel_times import TravelTimes
from skerry.model.equipment import Equipment
from skerry.model.node_names import Kind

BELT = 50
FAR_WEST, WEST, EAST, FAR_EAST = range(Kind.EJECT, Kind.EJECT + 4)


def tours_on(floor):
    return Tours(floor, TravelTimes(floor, Equipment()), floor.cell_m, 3.0)


AISLE = tours_on(Floor(np.ones((1, 101), bool), inducts=[BELT], ejects=[0, 30, 60, 100]))


def chutes_of(*drops, **options):
    return [stop.chute for stop in AISLE.best(BELT, drops, **options)]


def test_a_parcel_gives_up_its_nearest_chute_for_one_on_its_companions_way():
    assert chutes_of(Drop("a", [WEST, EAST])) == [EAST]
    assert chutes_of(Drop("b", [FAR_WEST]), Drop("a", [WEST, EAST])) == [WEST, FAR_WEST]


def test_a_busy_chute_is_avoided_and_two_parcels_share_one_wait():
    line_s = {WEST: 0.0, EAST: 30.0}.__getitem__
    assert chutes_of(Drop("a", [WEST, EAST]), line_s=line_s) == [WEST]
    assert chutes_of(Drop("a", [WEST, EAST]), Drop("b", [WEST, EAST]), line_s=lambda _: 30.0) == [EAST, EAST]


@pytest.mark.parametrize("time", [{"hurry_s": 0.0}, {"cutoff_s": 60.0}])
def test_a_parcel_that_is_short_of_time_goes_first(time):
    assert chutes_of(Drop("a", [EAST]), Drop("b", [FAR_WEST])) == [EAST, FAR_WEST]
    assert chutes_of(Drop("a", [EAST]), Drop("b", [FAR_WEST], **time)) == [FAR_WEST, EAST]


def test_each_unloading_takes_its_own_time():
    assert AISLE.times_s(BELT, [EAST, EAST, WEST]) == [13.0, 16.0, 49.0]


def test_no_order_and_no_choice_of_chutes_makes_a_shorter_cycle(monkeypatch):
    monkeypatch.setattr("skerry.floors.tours._DELAY_WEIGHT", 0.0)
    rng = Random(1)
    belt, *cells = rng.sample(range(900), 13)
    floor = Floor(np.ones((30, 30), bool), inducts=[belt], ejects=cells)
    tours = tours_on(floor)

    def cycle_s(chutes):
        return tours.times_s(belt, chutes)[-1] + tours.drive_s(belt, floor.cell_of(chutes[-1]))

    for _ in range(10):
        drops = [Drop(task, rng.sample(floor.eject_ids, 2)) for task in "abcd"]
        every = (one for order in permutations(drops) for one in product(*(drop.chutes for drop in order)))
        best = tours.best(belt, drops)
        assert sorted(stop.task for stop in best) == list("abcd")
        assert cycle_s([stop.chute for stop in best]) == pytest.approx(min(map(cycle_s, every)))
