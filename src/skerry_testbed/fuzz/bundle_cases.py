"""The seeds whose robots have several load positions.

Each borrows the case, the faults and the operators of a seed of another kind, and the kinds take turns.
Some or all of its robots get two to four positions, and a burst fills the belts so that they are used.
"""

import dataclasses
from collections.abc import Sequence

from msgspec.structs import replace

from skerry_testbed.fuzz.belt_cases import BELT_SEEDS
from skerry_testbed.fuzz.chute_cases import CHUTE_SEEDS
from skerry_testbed.fuzz.distant_cases import DISTANT_SEEDS
from skerry_testbed.fuzz.evacuation_operator import EVACUATION_SEEDS
from skerry_testbed.fuzz.harsh_cases import FIRST_HARSH_SEED, draw_any_case
from skerry_testbed.fuzz.one_way_floors import FIRST_ONE_WAY_SEED
from skerry_testbed.fuzz.random_scenario import Case
from skerry_testbed.fuzz.solid_cases import SOLID_SEEDS
from skerry_testbed.fuzz.stand_cases import STAND_SEEDS
from skerry_testbed.fuzz.transfer_nemesis import FIRST_SEED as FIRST_TRANSFER_SEED
from skerry_testbed.fuzz.upkeep_cases import UPKEEP_SEEDS
from skerry_testbed.fuzz.zone_cases import ZONE_SEEDS
from skerry_testbed.world.scenario import BurstSpec

BUNDLE_SEEDS = range(2_000_000_000, 2_100_000_000)

LEAST_SENSOR_SHARE = 0.75  # of the vehicles, since one with no load sensor carries one parcel

_CANDIDATES = 5
_ANY_SITE_EVERY = 10
_FIRST_OF_EACH_KIND = (
    0,
    FIRST_ONE_WAY_SEED,
    FIRST_TRANSFER_SEED,
    FIRST_TRANSFER_SEED + 10_000_000,
    FIRST_TRANSFER_SEED + FIRST_ONE_WAY_SEED,
    BELT_SEEDS.start,
    BELT_SEEDS.start + 5_000_000,
    FIRST_HARSH_SEED,
    CHUTE_SEEDS.start,
    CHUTE_SEEDS.start + 10_000_000,
    ZONE_SEEDS.start,
    EVACUATION_SEEDS.start,
    UPKEEP_SEEDS.start,
    UPKEEP_SEEDS.start + 10_000_000,
    DISTANT_SEEDS.start,
    STAND_SEEDS.start,
    SOLID_SEEDS.start,
)


def with_bundles(seeds: Sequence[int], plain: Sequence[int]) -> list[int]:
    """These seeds, and one of this kind for every second plain one."""
    chosen = (seed for seed in plain if seed % 2 == 1 and 0 <= seed < len(BUNDLE_SEEDS))
    return [*seeds, *(BUNDLE_SEEDS[seed - 1] for seed in chosen)]


def lender_of(seed: int) -> int:
    """The seed whose case this one borrows. Any but a bundle seed has its own.

    Most choose the candidate with the fewest belts, where more parcels share a robot and ledgers cost less.
    """
    if seed not in BUNDLE_SEEDS:
        return seed
    turn, kind = divmod(seed - BUNDLE_SEEDS.start, len(_FIRST_OF_EACH_KIND))
    first = _FIRST_OF_EACH_KIND[kind] + turn * _CANDIDATES % len(SOLID_SEEDS)  # the smallest of those ranges
    candidates = range(first, first + (_CANDIDATES if turn % _ANY_SITE_EVERY else 1))
    return min(candidates, key=lambda one: len(draw_any_case(one).floor.inducts))


def with_positions(case: Case) -> Case:
    scenario, rng = case.scenario, case.scenario.rng("bundles")
    positions, share = rng.choice((2, 2, 3, 4)), rng.choice((1.0, 1.0, 0.5))
    at_s, tasks = rng.uniform(0, scenario.duration_s / 2), rng.randint(positions, 2 * positions)
    scenario = replace(
        scenario,
        fleet=replace(scenario.fleet, load_positions=positions, multi_load_share=share),
        stations=replace(scenario.stations, queue=max(scenario.stations.queue, 2)),
        burst=(*scenario.burst, BurstSpec(at_s=at_s, tasks=tasks, induct_zipf=2)),
    )
    return dataclasses.replace(case, scenario=scenario)
