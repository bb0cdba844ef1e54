"""What the later ranges of seeds add to a `random_scenario`. A seed keeps the case that it has always had.

from  30,000,000   robots are solid, up to 31,000,000 (see `solid_cases`)
from  32,000,000   as those, while the plan is changed, up to 33,000,000
from  35,000,000   the floor is a LIF layout, up to 36,000,000 (see `lif_cases`)
from 100,000,000   faults aim at transfers, and the hardware has sensors or not
from 140,000,000   as those, on less kind belts, up to 150,000,000 (see `belt_cases`)
from 200,000,000   every answer is cross-examined, and robots are drained through the stations. Some cases
                   aim at transfers, have a client with no stamps or one that only follows the stream,
                   faults that never heal, or a few robots on a large floor
from 220,000,000   as those, and ledgers prune after seconds, or because they are small
from 260,000,000   without that, and with one-way aisles
from 280,000,000   with both
from 300,000,000   some cases have a crowd, or logical clocks that are far apart
from 350,000,000   as those, and the operator's plans also change the radio's key
from 500,000,000   parcels are sorted (see `chute_cases`), with any of the above up to 300,000,000
from 600,000,000   sites have mirrors and zones (see `zone_cases`), and some are cross-examined
from 700,000,000   stations are evacuated (see `evacuation_operator`), and every answer is cross-examined
from 800,000,000   controllers, orderly restarts and single cut links (see `upkeep_cases`)
from 900,000,000   slow robots and distant chutes (see `distant_cases`)
from 1,000,000,000 stands that a person tends (see `stand_cases`)
from 1,100,000,000 chutes that only count, and drops that break (see `counting_chutes`)
from 1,200,000,000 parcels that fall, stick or come two at once (see `deck_cases`)
"""

import dataclasses
from collections.abc import Sequence
from random import Random

from msgspec.structs import replace

from skerry_testbed.fuzz.belt_cases import BELT_SEEDS, for_the_belts
from skerry_testbed.fuzz.chute_cases import CHUTE_SEEDS, draw_chute_case
from skerry_testbed.fuzz.counting_chutes import COUNTING_SEEDS, draw_counting_case
from skerry_testbed.fuzz.deck_cases import DECK_SEEDS
from skerry_testbed.fuzz.distant_cases import DISTANT_SEEDS, draw_distant_case
from skerry_testbed.fuzz.evacuation_operator import EVACUATION_SEEDS, draw_evacuation_case
from skerry_testbed.fuzz.lif_cases import LIF_SEEDS, on_a_lif_layout
from skerry_testbed.fuzz.one_way_floors import FIRST_ONE_WAY_SEED
from skerry_testbed.fuzz.random_scenario import SHORT_RETENTION_S, Case, draw_case, draw_floor
from skerry_testbed.fuzz.scanner_cases import SCANNER_SEEDS, with_scanners
from skerry_testbed.fuzz.solid_cases import REPLANNED_SOLID_SEEDS, SOLID_SEEDS, with_solid_robots
from skerry_testbed.fuzz.stand_cases import STAND_SEEDS, draw_stand_case
from skerry_testbed.fuzz.transfer_nemesis import FIRST_SEED
from skerry_testbed.fuzz.upkeep_cases import UPKEEP_SEEDS, for_the_upkeep
from skerry_testbed.fuzz.zone_cases import ZONE_SEEDS, draw_zone_case
from skerry_testbed.world.scenario import FaultKind, FaultSpec, Target

FIRST_HARSH_SEED = 200_000_000
FIRST_PRUNING_SEED = 220_000_000
FIRST_AUCTION_SEED = 300_000_000
FIRST_NEW_KEY_SEED = 350_000_000

# An induct station's radio may die, but not the station: `draw_case` already loses the one that may be lost.
_FOR_GOOD: tuple[tuple[FaultKind, Target], ...] = (
    ("crash", "robot"),
    ("pause", "robot"),
    ("mute", "robot"),
    ("deaf", "robot"),
    ("split", "robot"),
    ("mute", "induct"),
    ("deaf", "induct"),
    ("crash", "eject"),
    ("pause", "eject"),
)
_AGES_S = (0.0, 1e3, 1e6, 1e8)


def with_harsh_cases(seeds: Sequence[int]) -> list[int]:
    """These seeds, and a harsh one for every fourth of those in the first range. Half of those prune."""
    firsts = {2: FIRST_HARSH_SEED, 6: FIRST_PRUNING_SEED}
    return [*seeds, *(firsts[seed % 8] + seed for seed in seeds if seed % 4 == 2 and 0 <= seed < FIRST_SEED)]


def draw_any_case(seed: int) -> Case:
    rng = Random(f"harshness/{seed}")
    if seed in CHUTE_SEEDS:
        return _for_the_chutes(draw_chute_case(seed), rng)
    if seed in ZONE_SEEDS:
        case = draw_zone_case(seed)
        return _cross_examined(case, rng) if rng.random() < 0.3 else case
    if seed in EVACUATION_SEEDS:
        case = _cross_examined(draw_evacuation_case(seed), rng)
        return _pruning(case, rng) if rng.random() < 0.2 else case
    if seed in STAND_SEEDS:
        return _for_the_stands(draw_stand_case(seed), rng)
    if seed in COUNTING_SEEDS:
        return draw_counting_case(seed)
    if seed in DISTANT_SEEDS:
        return draw_distant_case(seed)
    case = draw_case(seed)
    if seed in DECK_SEEDS:
        return dataclasses.replace(case, slow_transfers=True)
    if seed in UPKEEP_SEEDS:
        return for_the_upkeep(case, rng)
    if seed in BELT_SEEDS:
        return for_the_belts(case, rng)
    if seed in SCANNER_SEEDS:
        return with_scanners(case, rng)
    if seed in LIF_SEEDS:
        return on_a_lif_layout(case, rng)
    if seed in SOLID_SEEDS or seed in REPLANNED_SOLID_SEEDS:
        return with_solid_robots(case, rng)
    if seed >= FIRST_AUCTION_SEED:
        return dataclasses.replace(_for_the_auction(case, rng), changes_radio_key=seed >= FIRST_NEW_KEY_SEED)
    if seed >= FIRST_HARSH_SEED:
        case = _for_the_stations(case, rng)
        prunes = (seed - FIRST_HARSH_SEED) % FIRST_ONE_WAY_SEED >= FIRST_PRUNING_SEED - FIRST_HARSH_SEED
        return _pruning(case, rng) if prunes else case
    return dataclasses.replace(case, slow_transfers=seed >= FIRST_SEED)


def _cross_examined(case: Case, rng: Random) -> Case:
    client = replace(case.config.client, bare=rng.random() < 0.5, polls=rng.random() < 0.75)
    config, slow_transfers = replace(case.config, client=client), rng.random() < 0.3
    return dataclasses.replace(case, config=config, slow_transfers=slow_transfers, cross_examined=True)


def _for_the_chutes(case: Case, rng: Random) -> Case:
    """Only a case that is not cross-examined can have its site changed."""
    if rng.random() < 0.15:
        return case
    case = _cross_examined(case, rng)
    for share, vary in ((0.15, _pruning), (0.1, with_solid_robots)):
        case = vary(case, rng) if rng.random() < share else case
    return case


def _for_the_stands(case: Case, rng: Random) -> Case:
    if rng.random() < 0.7:
        return case
    case = dataclasses.replace(_cross_examined(case, rng), slow_transfers=case.slow_transfers)
    return _pruning(case, rng) if rng.random() < 0.6 else case


def _for_the_stations(case: Case, rng: Random) -> Case:
    case = _cross_examined(case, rng)
    for share, worsen in ((0.15, _far_apart), (0.25, _never_healing)):
        if rng.random() < share:
            case = dataclasses.replace(worsen(case, rng), has_deadline=False)
    return case


def _pruning(case: Case, rng: Random) -> Case:
    """The scenario has the retention that the stations are held to. A small ledger keeps an outcome for a
    minute, but goes by wall clocks for those from before its start, so it is held to none."""
    scenario, config = case.scenario, case.config
    retention_s, settings = rng.choice((3.0, 10.0, 20.0)), {}
    if rng.random() < 0.3:
        retention_s, settings = 0.001, {"retention_s": 3600.0, "rows_max": rng.choice((4, 10, 30))}
    stations = replace(scenario.stations, retention_s=retention_s)
    config = replace(
        config,
        induct={**config.induct, **settings},
        eject={**config.eject, "retention_s": SHORT_RETENTION_S},
        client=replace(config.client, polls=True),
    )
    return dataclasses.replace(
        case, scenario=replace(scenario, stations=stations), config=config, prunes=True
    )


def _far_apart(case: Case, rng: Random) -> Case:
    """Two or three robots, which seldom hear each other or any station."""
    scenario, floor = case.scenario, case.floor
    while len((large := draw_floor(rng, (80, 250), (3, 40))).inducts) != len(floor.inducts):
        pass  # the faults were drawn for so many
    robots = min(scenario.fleet.robots, rng.randint(2, 3))
    scenario = replace(scenario, fleet=replace(scenario.fleet, robots=robots), battery=None)
    return dataclasses.replace(case, scenario=scenario, floor=large)


def _never_healing(case: Case, rng: Random) -> Case:
    """Unlike those of `draw_case`, these may hit every robot, every radio or every chute."""
    scenario = case.scenario
    most = {
        "robot": scenario.fleet.robots,
        "induct": len(case.floor.inducts),
        "eject": len(case.floor.ejects),
    }
    faults = (
        FaultSpec(
            at_s=rng.uniform(0, scenario.duration_s),
            kind=kind,
            target=target,
            count=rng.choice((most[target], rng.randint(1, most[target]))),
        )
        for kind, target in rng.sample(_FOR_GOOD, rng.randint(1, 2))
    )
    return dataclasses.replace(case, scenario=replace(scenario, fault=(*scenario.fault, *faults)))


def _for_the_auction(case: Case, rng: Random) -> Case:
    scenario, ages_s = case.scenario, _AGES_S if rng.random() < 0.4 else ()
    if rng.random() < 0.2:  # the load stays as it is, so most of them stand idle
        scenario = replace(scenario, fleet=replace(scenario.fleet, robots=rng.randint(25, 60)))
    if ages_s:  # so that a clock can be ahead of a fleet that is at work
        restart = FaultSpec(at_s=rng.uniform(0, scenario.duration_s), kind="crash", target="robot", for_s=1.0)
        scenario = replace(scenario, fault=(*scenario.fault, restart))
    return dataclasses.replace(case, scenario=scenario, ages_s=ages_s)
