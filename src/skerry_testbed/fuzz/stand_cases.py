"""The seeds whose induct stations are stands, which a person tends (`world/attendant.py`).

Picks fail, miss and knock parcels off, and vehicles have load sensors and barcode readers or not. Half of the
cases sort to chutes that fill, so that heads are diverted. Most also have the faults of `belt_cases`.
Half of the plans have the default belt, so that the stations must find out for themselves that it is a stand.

In `SLIP_SEEDS` every vehicle reads barcodes, and the person swaps parcels and puts on strays, which have no
task. Picks then get wrong parcels, and sound ones are given up. So only `is_a_false_answer` judges those.
"""

import dataclasses
from collections.abc import Sequence
from functools import partial
from random import Random

from msgspec.structs import replace

from skerry.model.node_names import NodeId
from skerry.model.ports import Label
from skerry.model.task_id import TaskId
from skerry.model.tasks import StatusCode, TaskResponse
from skerry_testbed.fuzz.belt_cases import BeltNemesis
from skerry_testbed.fuzz.chute_cases import draw_chute_case
from skerry_testbed.fuzz.disk_loss_limit import DiskLossLimit
from skerry_testbed.fuzz.random_scenario import Case, draw_case
from skerry_testbed.sim import Simulation
from skerry_testbed.sim.timeline import ms_of
from skerry_testbed.world.client_requests import Request
from skerry_testbed.world.scenario import StandSpec

STAND_SEEDS = range(1_000_000_000, 1_100_000_000)
SLIP_SEEDS = STAND_SEEDS[50_000_000:]

_STRIKES_UNTIL_S = 300.0
_COSTS_OF_A_SLIP = ("mistaken", "order", "token", "unnamed")
_DRAIN_FACTOR = 3  # each parcel may have to wait for the person, and for the delivery of the one before


def with_stands(seeds: Sequence[int], plain: Sequence[int]) -> list[int]:
    """These seeds, and one of this kind for every fourth plain one."""
    chosen = (seed for seed in plain if seed % 4 == 3 and 0 <= seed < len(STAND_SEEDS))
    return [*seeds, *(STAND_SEEDS[seed - 3] for seed in chosen)]


def with_slips(seeds: Sequence[int], plain: Sequence[int]) -> list[int]:
    """These seeds, and one of `SLIP_SEEDS` for every eighth plain one."""
    return [*seeds, *(SLIP_SEEDS[seed] for seed in plain if seed % 8 == 7 and 0 <= seed < len(SLIP_SEEDS))]


def is_a_false_answer(clause: str, story: str) -> bool:
    """A parcel that a wrong pick has taken to a reject lane is one that has gone missing from its stand."""
    return clause not in _COSTS_OF_A_SLIP and (clause != "untrue" or "read as delivered" in story)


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
        put_s=Random(f"hands/{seed}").choice((0, 0, 4, 15)),
        barrier_share=Random(f"barriers/{seed}").choice((0, 0, 0, 0.5, 1)),
    )
    if seed in SLIP_SEEDS:
        stand = replace(stand, load_sensor_share=1, reader_share=1)
    scenario = replace(
        case.scenario,
        stand=stand,
        stations=replace(case.scenario.stations, belt="fifo" if rng.random() < 0.5 else "any"),
        drain_s=_DRAIN_FACTOR * case.scenario.drain_s,
    )
    return dataclasses.replace(
        case, scenario=scenario, slow_transfers=rng.random() < 0.6 or seed in SLIP_SEEDS
    )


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


class SlipNemesis(StandNemesis):
    """A person who slips soon after some submissions, and puts the stand in order when Skerry says so."""

    def attach(self, simulation: Simulation, bound: DiskLossLimit) -> None:
        super().attach(simulation, bound)
        for number, arrival in enumerate(simulation.load.arrivals):
            if self._rng.random() < 0.3:
                at_ms = ms_of(arrival.at_s) + self._rng.randrange(20_000)
                simulation.timeline.after(at_ms, partial(self._slip, arrival.induct, arrival.eject, number))

    def _slip(self, induct: NodeId, eject: NodeId, number: int) -> None:
        rng, parcels = self._rng, self._simulation.physics.scan(induct)
        if len(parcels) > 1 and rng.random() < 0.6:
            self.counts["stand: two parcels were swapped"] += 1
            first, second = rng.sample(range(min(len(parcels), 3)), 2)
            parcels[first], parcels[second] = parcels[second], parcels[first]
        else:
            self.counts["stand: a stray was put on"] += 1
            barcode = rng.choice((f"{number}", f"stray-{number}"))  # a short number could be a vehicle's own
            stray = Label(str(TaskId(barcode, 1, induct, rng.randbytes(6).hex())), induct, eject)
            parcels.insert(rng.randint(0, len(parcels)), stray)
        self._rearrange(induct, parcels)

    def on_answer(self, request: Request, answer: TaskResponse | None, sent_s: float) -> None:
        if request.verb == "name_head" and answer and answer.code is StatusCode.CONFLICT and answer.status:
            head, parcels = answer.status.task, self._simulation.physics.scan(request.induct)
            self._rearrange(request.induct, sorted(parcels, key=lambda label: label.task != head))
        super().on_answer(request, answer, sent_s)

    def _rearrange(self, induct: NodeId, parcels: Sequence[Label]) -> None:
        self._simulation.physics.parcels.belts[induct] = {label.task: label for label in parcels}
