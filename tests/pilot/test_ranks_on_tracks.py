"""Where tracks cross or fork, one of the lanes is spared its creep."""

from itertools import pairwise

import pytest

from skerry.floors.layout import layout_of
from skerry.floors.layout.crossings import derive_crossings
from skerry.floors.routes import route
from skerry.robot.pilot.limits import Limits
from skerry_testbed.world.scenario import read_scenario
from tests.layout.test_any_floor import SCENARIOS
from tests.vehicles.piloted import EQUIPMENT


@pytest.fixture(scope="module")
def limits():
    floor = read_scenario(SCENARIOS / "racetrack.toml").read_floor()
    return Limits(floor, EQUIPMENT, derive_crossings(floor, layout_of(floor, EQUIPMENT), (), 14.0))


def creeps(limits, start, junction):
    way = route(limits.floor, *map(limits.floor.ground.cell_at, (start, junction)))
    steps = list(pairwise(way))[-3:]
    return min(limit for step in steps for _, limit in limits.step(*step).creeping) < 0.5


def test_a_lane_does_not_creep_for_a_branch_that_leaves_it_backwards(limits):
    assert not creeps(limits, "N30", "N22")


def test_of_two_one_way_tracks_and_an_aisle_one_track_has_the_right_of_way(limits):
    assert sorted(creeps(limits, start, "HUB") for start in ("S22", "N22")) == [False, True]
    assert creeps(limits, "A38", "HUB")
