"""The seeds whose induct stations are stands, which a person tends (`world/attendant.py`).

Picks fail, miss and knock parcels off, and vehicles have load sensors and barcode readers or not. Half of the
cases sort to chutes that fill, so that heads are diverted. Most also have the faults of `belt_cases`.
Half of the plans have the default belt, so that the stations must find out for themselves that it is a stand.
"""

import dataclasses
from collections.abc import Sequence
from functools import partial
from random import Random

from msgspec.structs import replace

from skerry_testbed.fuzz.belt_cases import BeltNemesis
from skerry_testbed.fuzz.chute_cases import draw_chute_case
from skerry_testbed.fuzz.random_scenario import Case, draw_case
from skerry_testbed.world.client_requests import Request
from skerry_testbed.world.scenario import StandSpec

STAND_SEEDS = range(1_000_000_000, 1_100_000_000)

_STRIKES_UNTIL_S = 300.0
_DRAIN_FACTOR = 3  # each parcel may have to wait for the person, and for the delivery of the one before


def with_stands(seeds: Sequence[int], plain: Sequence[int]) -> list[int]:
    """These seeds, and one of this kind for every fourth plain one."""
    chosen = (seed for seed in plain if seed % 4 == 3 and 0 <= seed < len(STAND_SEEDS))
    return [*seeds, *(STAND_SEEDS[seed - 3] for seed in chosen)]


def draw_stand_case(seed: int) -> Case:
    rng = Random(f"stands/{seed}")
    case = draw_chute_case(seed) if rng.random() < 0.5 else draw_case(seed)
    load_sensor_share = rng.choice((1, 1, 0.5, 0))
    stand = StandSpec(
        tend_s=rng.choice(((1, 5), (5, 30), (5, 30), (20, 60))),
        slip_share=rng.choice((0, 0.3)),
        fail_share=rng.choice((0, 0.1)),
        miss_share=rng.choice((0, 0.1)),
        knock_share=rng.choice((0, 0.1)),
        load_sensor_share=load_sensor_share,
        reader_share=rng.choice((0, 0, 0.5, 1)),
        chute_sensors=load_sensor_share < 1 or rng.random() < 0.5,
        barrier_share=Random(f"barriers/{seed}").choice((0, 0, 0, 0.5, 1)),
    )
    scenario = replace(
        case.scenario,
        stand=stand,
        stations=replace(case.scenario.stations, belt="fifo" if rng.random() < 0.5 else "any"),
        drain_s=_DRAIN_FACTOR * case.scenario.drain_s,
    )
    return dataclasses.replace(case, scenario=scenario, slow_transfers=rng.random() < 0.6)


class StandNemesis(BeltNemesis):
    """It also crashes a station as the person's word arrives, or soon after, when a pick may have begun."""

    _strikes_left = 3

    def holds_back(self, request: Request) -> bool:
        timeline, rng = self._simulation.timeline, self._rng
        is_in_time = self._strikes_left and timeline.now < _STRIKES_UNTIL_S
        if request.verb == "name_head" and is_in_time and rng.random() < 0.3:
            self._strikes_left -= 1
            self.counts["stand: its station crashed at a person's word"] += 1
            delay_ms = rng.randrange(rng.choice((5, 100, 10_000)))
            timeline.after(1 + delay_ms, partial(self._stop_soon, request.induct, "crash"))
        return super().holds_back(request)
