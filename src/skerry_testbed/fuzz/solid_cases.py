"""Solid robots on random floors, for the seeds from 30,000,000 to 30,999,999.

A case keeps the load and the faults of its `random_scenario`. It gets a floor of shelves, rooms or rubble
that the layout accepts, and at most one robot for each `_CELLS_A_ROBOT` cells of its road.
"""

import dataclasses
from collections.abc import Callable, Sequence
from random import Random

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from skerry.floors.floor import Floor, floor_of
from skerry.floors.layout import Role, derive_layout
from skerry.model.errors import BadInput
from skerry_testbed.fuzz.one_way_floors import with_arrows
from skerry_testbed.fuzz.random_scenario import Case
from skerry_testbed.world.scenario import TrafficSpec

SOLID_SEEDS = range(30_000_000, 31_000_000)
REPLANNED_SOLID_SEEDS = range(32_000_000, 33_000_000)
"""These also have an operator who changes the plan."""

_CELLS_A_ROBOT = 12
_LEAST_RUN_S = 1200.0  # a battery of a minute or two is used up by one queue


def with_solid_cases(seeds: Sequence[int], plain: range) -> list[int]:
    """These seeds, and a solid one for every second plain one, and a replanned one for every eighth."""
    numbers = [seed // 2 for seed in plain if seed % 2 and 0 <= seed // 2 < len(SOLID_SEEDS)]
    replanned = (REPLANNED_SOLID_SEEDS[number] for number in numbers if number % 4 == 3)
    return [*seeds, *(SOLID_SEEDS[number] for number in numbers), *replanned]


def with_solid_robots(
    case: Case, rng: Random, draw_floor: Callable[[Random, Floor], Floor] | None = None
) -> Case:
    scenario = case.scenario
    traffic = TrafficSpec(
        sense_s=rng.choice((0.05, 0.2, 0.2)),
        sight_m=rng.choice((1, 1, 3)),
        line=rng.choice((1, 4, 8)),
        tow_s=rng.choice((10, 120)),
    )
    stations = replace(scenario.stations, berths=rng.randint(1, 3), swap_s=0.0)
    robots = scenario.fleet.robots * rng.choice((1, 1, 2))
    while True:
        floor = (draw_floor or draw_grid)(rng, case.floor)
        try:
            roles = derive_layout(floor, stations.berths, traffic.line).roles
        except BadInput:
            continue
        if (roles == Role.ROAD).sum() >= _CELLS_A_ROBOT * robots:
            break
    battery = scenario.battery and replace(scenario.battery, run_s=max(scenario.battery.run_s, _LEAST_RUN_S))
    fleet = replace(scenario.fleet, robots=robots)
    scenario = replace(scenario, traffic=traffic, stations=stations, fleet=fleet, battery=battery)
    return dataclasses.replace(case, scenario=scenario, floor=floor)


def shelves(rng: Random, width: int, height: int) -> NDArray[np.bool_]:
    """In rows, with aisles of one to four cells."""
    across, down, aisle = rng.randint(1, 9), rng.randint(1, 3), rng.randint(1, 4)
    y, x = np.indices((height, width))
    free: NDArray[np.bool_] = (x % (across + aisle) < aisle) | (y % (down + aisle) < aisle)
    return free


def rooms(rng: Random, width: int, height: int) -> NDArray[np.bool_]:
    """Walls with doors of one or two cells."""
    free = np.ones((height, width), bool)
    for _ in range(rng.randint(1, 6)):
        view = free if rng.random() < 0.5 else free.T
        at, thick = rng.randrange(len(view)), rng.randint(1, 4)
        view[at : at + thick] = False
        for door in rng.choices(range(view.shape[1]), k=rng.randint(1, 5)):
            view[at : at + thick, door : door + rng.randint(1, 2)] = True
    return free


def rubble(rng: Random, width: int, height: int) -> NDArray[np.bool_]:
    share = rng.uniform(0.05, 0.35)
    return np.array([[rng.random() > share for _ in range(width)] for _ in range(height)])


def draw_grid(rng: Random, like: Floor) -> Floor:
    """With as many stations and chargers, since the faults were drawn for so many."""
    places = "E" * len(like.inducts) + "S" * len(like.ejects) + "C" * len(like.chargers)
    while True:
        free = rng.choice((shelves, shelves, rooms, rooms, rubble))(
            rng, rng.randint(8, 40), rng.randint(6, 24)
        )
        letters, cells = np.where(free, b".", b"@"), np.flatnonzero(free).tolist()
        if len(cells) >= len(places):
            letters.flat[rng.sample(cells, len(places))] = list(places)
            if not (floor := floor_of(letters)).cut_off_place():
                return with_arrows(floor, rng) if rng.random() < 0.2 else floor
