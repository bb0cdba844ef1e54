"""Mirrors without belts, and zones, for the seeds from 600,000,000 to 699,999,999.

Most cases are small hubs, with one to four belts and up to five mirrors. The others have seven to ten
stations that hold ledgers, so that their zones decide where those are. Whole zones lose their power or their
wire. An operator who changes the site also adds and removes mirrors, and deals the zones anew.
"""

import dataclasses
from collections.abc import Sequence
from random import Random

from msgspec.structs import replace

from skerry.model.node_names import IDS, NodeId, name_of
from skerry_testbed.fuzz.random_scenario import ABSENCES, SMALL_FLOOR, Case, draw_case, draw_floor, outage_s
from skerry_testbed.world.scenario import FaultSpec, StationsSpec

ZONE_SEEDS = range(600_000_000, 700_000_000)
MIRROR_WRITE_OFF_SEEDS = range(650_000_000, 660_000_000)
"""These are the cases of `write_off_operator`, with mirrors in place of some belts."""

_SHARE_LARGE = 0.35


def with_zones(seeds: Sequence[int], among: range) -> list[int]:
    """These seeds, and one with mirrors for every fourth of `among` that is in the first range."""
    chosen = [seed for seed in among if seed % 4 == 1 and 0 <= seed < len(MIRROR_WRITE_OFF_SEEDS)]
    return [*seeds, *((ZONE_SEEDS if seed % 16 != 13 else MIRROR_WRITE_OFF_SEEDS)[seed] for seed in chosen)]


def draw_zone_case(seed: int) -> Case:
    rng = Random(f"zones/{seed}")
    is_large = rng.random() < _SHARE_LARGE
    belts = rng.randint(1, 7) if is_large else rng.choice((1, 1, 2, 2, 3, 4))
    mirrors = rng.randint(7 - belts, 10 - belts) if is_large else rng.randint(1, 6 - belts)
    while len((floor := draw_floor(rng, *SMALL_FLOOR)).inducts) != belts:
        pass
    case, holders = draw_case(seed, floor), [*floor.induct_ids, *IDS["mirror"][:mirrors]]
    zones = draw_zones(rng, holders) if rng.random() < (0.85 if is_large else 0.3) else {}
    scenario, faults = case.scenario, []
    for _ in range(rng.choice((1, 1, 2)) if zones else 0):
        zone, at_s = rng.choice(list(zones.values())), rng.uniform(0, scenario.duration_s)
        names = tuple(name_of(node) for node in holders if zones[node] == zone)
        for_s = rng.choice((outage_s(rng), rng.uniform(35, 70)))
        faults.append(FaultSpec(at_s=at_s, kind=rng.choice(("crash", *ABSENCES)), nodes=names, for_s=for_s))
    if mirrors and not case.loses_a_station and rng.random() < 0.15:
        name, at_s = name_of(rng.choice(holders[belts:])), rng.uniform(0, scenario.duration_s)
        faults.append(FaultSpec(at_s=at_s, kind="crash", target="induct", nodes=(name,)))
    if any(fault.kind != "crash" for fault in faults):  # as in `draw_case`
        scenario = replace(
            scenario, stations=replace(scenario.stations, retention_s=StationsSpec().retention_s)
        )
    scenario = replace(scenario, fault=(*scenario.fault, *faults))
    return dataclasses.replace(case, scenario=scenario, mirrors=mirrors, zones=zones, changes_zones=is_large)


def draw_zones(rng: Random, stations: Sequence[NodeId]) -> dict[NodeId, str]:
    """Neighbours by number share a zone, or else each station draws one. No name is ever drawn twice."""
    names = [f"zone-{rng.getrandbits(32):x}" for _ in range(rng.choice((2, 3, 3, 3, 4, 6)))]
    if rng.random() < 0.3:
        return {station: rng.choice(names) for station in stations}
    return {station: names[rank * len(names) // len(stations)] for rank, station in enumerate(stations)}
