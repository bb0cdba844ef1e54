"""Sorting, for the seeds from 500,000,000 to 599,999,999.

A case has up to seven chutes. Its tasks may have several of them, an overflow and requirements. Chutes fill
and are drained, from a moment to for good, and some belts are first-in, first-out.
The load goes on for a minute after the scenario's faults, so that the `rerouter` has carriers to aim at.
"""

import dataclasses
from collections.abc import Sequence
from random import Random

from msgspec.structs import replace

from skerry_testbed.fuzz.random_scenario import DISK_FATES, SMALL_FLOOR, Case, draw_case, draw_floor, outage_s
from skerry_testbed.world.scenario import ChutesSpec, FaultKind, FaultSpec, StationsSpec

CHUTE_SEEDS = range(500_000_000, 600_000_000)

_EJECTS = 2, 7
_INDUCTS = 1, 1, 2, 2, 3, 3, 3, 3, 4, 5, 6  # most of a trial's time goes on them
_FAULTS: tuple[FaultKind, ...] = ("full", "full", "drain", "drain", "crash")
_LONGER_S = 60.0
_LOAD_SHARE = 2 / 3
_NO_ROBOT_S = 400.0  # the few robots that can take an oversize parcel may all be lost


def with_chutes(seeds: Sequence[int], among: range) -> list[int]:
    """These seeds, and one that sorts for every second of `among` that is in the first range."""
    return [*seeds, *(CHUTE_SEEDS[seed] for seed in among if seed % 2 and 0 <= seed < len(CHUTE_SEEDS))]


def draw_chute_case(seed: int) -> Case:
    rng = Random(f"chutes/{seed}")
    inducts = rng.choice(_INDUCTS)
    while len((floor := draw_floor(rng, *SMALL_FLOOR, _EJECTS)).inducts) != inducts:
        pass
    case = draw_case(seed, floor)
    scenario, ejects = case.scenario, len(case.floor.ejects)
    chutes = ChutesSpec(
        per_destination=min(rng.choice((1, 2, 2, 3, 7)), ejects),
        holds=rng.choice((0, 1, 2, 5)),
        empty_s=rng.choice(((0, 0.5), (0.5, 5), (0.5, 5), (5, 20), (5, 100))),
        overflow=f"eject-{rng.choice((ejects - 1, rng.randrange(ejects)))}" if rng.random() < 0.35 else "",
    )
    settings = {"chute_full_s": rng.choice((15.0, 45.0, 120.0)), "blocked_head_s": rng.choice((5.0, 15.0))}
    robots_share = tasks_share = 0.0
    if rng.random() < 0.35:
        robots_share, tasks_share = rng.choice((0, 0.2, 0.5, 0.5)), rng.choice((0.1, 0.5))
        settings["no_robot_s"] = _NO_ROBOT_S
    stations = replace(scenario.stations, retention_s=StationsSpec().retention_s)
    faults = (*scenario.fault, *(_fault(rng, scenario.duration_s) for _ in range(rng.randint(0, 5))))
    scenario = replace(
        scenario,
        duration_s=scenario.duration_s + _LONGER_S,
        drain_s=scenario.drain_s * _LOAD_SHARE * (1 + _LONGER_S / scenario.duration_s),  # as much a parcel
        chutes=chutes,
        fleet=replace(scenario.fleet, oversize_share=robots_share),
        stations=replace(stations, belt="fifo") if rng.random() < 0.4 else stations,
        load=tuple(
            replace(load, oversize_share=tasks_share, per_hour=load.per_hour * _LOAD_SHARE)
            for load in scenario.load
        ),
        burst=tuple(replace(burst, oversize_share=tasks_share) for burst in scenario.burst),
        fault=tuple(replace(fault, until_s=scenario.duration_s) for fault in faults),
    )
    client = replace(case.config.client, reread_every_s=20.0)
    config = replace(case.config, induct={**case.config.induct, **settings}, client=client)
    return dataclasses.replace(case, scenario=scenario, config=config, sorts=True)


def _fault(rng: Random, duration_s: float) -> FaultSpec:
    kind = rng.choice(_FAULTS)
    endless = kind != "crash" and rng.random() < 0.15
    return FaultSpec(
        at_s=rng.uniform(0, duration_s),
        kind=kind,
        target="eject",
        count=1 if endless else rng.choice((1, 1, 2, 7)),
        when="busiest" if rng.random() < 0.5 else "any",
        for_s=None if endless else outage_s(rng),
        disk=rng.choice(DISK_FATES) if kind == "crash" else "kept",
        every_s=0 if endless or rng.random() < 0.7 else rng.uniform(2, 15),
    )
