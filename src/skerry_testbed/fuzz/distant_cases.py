"""The seeds that have slow robots and distant chutes, so that a trip takes longer than any timeout.

Their nodes have the patience that is shipped: the short one of other seeds is out of proportion to the fixed
times after which a carrier moves on. Tasks have several chutes, and one often stops just as a carrier comes.
"""

from collections.abc import Sequence
from itertools import pairwise
from random import Random

from msgspec.structs import replace

from skerry.floors.floor import Floor
from skerry.model.node_names import Kind
from skerry.model.task_id import barcode_of
from skerry_testbed.fuzz.disk_loss_limit import DiskLossLimit
from skerry_testbed.fuzz.nemesis import Nemesis
from skerry_testbed.fuzz.random_scenario import Case, draw_case, draw_floor
from skerry_testbed.sim import ConfigOverrides, Simulation
from skerry_testbed.world.scenario import BurstSpec, ChutesSpec, FaultKind, FaultSpec, StationsSpec

DISTANT_SEEDS = range(900_000_000, 1_000_000_000)

_FLOOR = (100, 220), (3, 8), (2, 3)  # its widths, heights and chutes
_MOST_INDUCTS = 3
_CROSSING_S = 250, 700
_STOPS: tuple[FaultKind, ...] = ("crash", "crash", "pause", "full")
_STOPS_S = (1, 10), (10, 30), (10, 30), (10, 30), (30, 200)
_LOOK_MS = 1000


def with_distant_cases(seeds: Sequence[int], plain: Sequence[int]) -> list[int]:
    """These seeds, and one of this kind for every eighth plain one."""
    chosen = (seed for seed in plain if seed % 8 == 4 and 0 <= seed < len(DISTANT_SEEDS))
    return [*seeds, *(DISTANT_SEEDS[seed] for seed in chosen)]


def draw_distant_case(seed: int) -> Case:
    """It has a robot for each parcel and for each belt, so two crossings of the floor do all the work."""
    rng = Random(f"distances/{seed}")
    while not _suits(floor := draw_floor(rng, *_FLOOR)):
        pass
    case, robots = draw_case(seed, floor), rng.randint(max(len(floor.inducts), 2), _MOST_INDUCTS)
    scenario, speed_m_s = case.scenario, floor.width * floor.cell_m / rng.uniform(*_CROSSING_S)
    scenario = replace(
        scenario,
        fleet=replace(scenario.fleet, robots=robots, speed_m_s=(speed_m_s, speed_m_s)),
        stations=replace(scenario.stations, retention_s=StationsSpec().retention_s),
        chutes=ChutesSpec(per_destination=rng.choice((1, 2, 2, 2))),
        battery=None,
        load=(),
        burst=(BurstSpec(at_s=rng.uniform(0, scenario.duration_s), tasks=robots),),
        fault=tuple(fault for fault in scenario.fault if fault.for_s is not None),
    )
    return Case(scenario, case.floor, ConfigOverrides(), False, has_deadline=False, keeps_its_plan=True)


def _suits(floor: Floor) -> bool:
    xs = sorted(floor.xy(cell)[0] for cell in floor.ejects)
    return len(floor.inducts) <= _MOST_INDUCTS and all(b - a >= floor.width / 3 for a, b in pairwise(xs))


class ArrivalNemesis(Nemesis):
    def attach(self, simulation: Simulation, bound: DiskLossLimit) -> None:
        super().attach(simulation, bound)
        self._stops_left = {one.barcode: self._rng.choice((0, 1, 1, 2)) for one in simulation.load.arrivals}
        simulation.timeline.after(_LOOK_MS, self._look)

    def _look(self) -> None:
        simulation, physics, rng = self._simulation, self._simulation.physics, self._rng
        simulation.timeline.after(_LOOK_MS, self._look)
        for robot in physics.carriers():
            state = physics.state(robot, now := simulation.timeline.now)
            if not state.deck or state.goal is None or physics.motion.ends_s[robot] > now + _LOOK_MS / 1000:
                continue
            eject = simulation.fleet_setup.floor.station_at(state.goal) or 0
            barcode = barcode_of((physics.parcels.bound_for(robot, eject) or state.deck).task)
            is_open = physics.active_faults.running(eject) and eject not in physics.full_chutes
            if eject >= Kind.EJECT and is_open and self._stops_left.get(barcode):
                self._stops_left[barcode] -= 1
                self.counts["a chute stopped as a carrier came"] += 1
                fault = FaultSpec(kind=rng.choice(_STOPS), for_s=rng.uniform(*rng.choice(_STOPS_S)))
                simulation.inject(fault, [eject])
