"""The scenario of a try, and its simulation on a core of its own."""

import math
import os
import signal
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import FIRST_COMPLETED, ProcessPoolExecutor, wait
from concurrent.futures.process import BrokenProcessPool
from multiprocessing import active_children, get_context
from multiprocessing.sharedctypes import Synchronized

import numpy as np
from msgspec.structs import replace

from skerry.auction import STRATEGY
from skerry.floors.floor import Floor
from skerry.floors.travel_times import TravelTimes
from skerry.model.errors import BadInput, RunFailed
from skerry.model.node_names import CAPACITY, Kind
from skerry.runtime.forking import tie_to
from skerry_testbed.checker import Evidence
from skerry_testbed.checker.metrics.allocation import parcel_metrics
from skerry_testbed.checker.metrics.run_statistics import figures
from skerry_testbed.history import MemoryWriter
from skerry_testbed.sim import Simulation
from skerry_testbed.sizing.search import Result, Try
from skerry_testbed.world.fleet_setup import FleetSetup
from skerry_testbed.world.scenario import LoadSpec, Scenario

_WARMUP_CYCLES = 2  # a cycle is a robot's drive from a belt to a chute and back
_LEAST_CYCLES = 3  # or a fleet that is too small would have no time to fall behind
_CELLS_A_SOLID_ROBOT = 3
_POLL_S = 0.5


class Tries:
    """What all tries share. Each runs the same steady load, and only the fleet and the seed differ."""

    def __init__(self, scenario: Scenario, per_hour: float, wait_s: float, parcels: int) -> None:
        """The scenario's first load gives the mix of stations."""
        self._floor = floor = scenario.read_floor()
        fleet, stations = scenario.fleet, scenario.stations
        lifts_s = per_hour * (fleet.handling_s + stations.swap_s)
        if lifts_s >= 3600 * (berths := len(floor.inducts) * stations.berths):
            raise BadInput(
                f"--per-hour {per_hour:g}: no fleet is enough, since the {berths} berths load at most "
                f"{3600 * berths * per_hour / lifts_s:,.0f} an hour: add induct stations or berths"
            )
        cycle_s = _cycle_s(scenario, floor)
        self.guess = math.ceil(per_hour * cycle_s / 3600 / math.sqrt(fleet.load_positions))
        """A fleet that would have to work without a break."""
        room = int(floor.reachable.sum()) // _CELLS_A_SOLID_ROBOT if scenario.traffic else math.inf
        self.most = max(int(min(room, CAPACITY[Kind.ROBOT])), 1)
        warmup_s = _WARMUP_CYCLES * cycle_s
        mix = scenario.load[0] if scenario.load else LoadSpec()
        self.scenario = replace(
            scenario,
            warmup_s=warmup_s,
            duration_s=warmup_s + max(3600 * parcels / per_hour, _LEAST_CYCLES * cycle_s),
            drain_s=max(4 * wait_s, cycle_s),
            load=(replace(mix, per_hour=per_hour, from_s=0, to_s=None),),
            burst=(),
            replay=(),
        )
        self._setup(Try(1, 0))  # it refuses what can't run, and builds the tables that the workers share

    def run(self, tries: Sequence[Try], jobs: int, on_progress: Callable[[float], None]) -> Iterator[Result]:
        """Results in the order in which they end. `on_progress` is given the share that is done."""
        context = get_context("fork")
        done = context.Value("d", 0.0)
        total = sum(one.robots for one in tries) * self._end_s
        shared = self, done, os.getpid()
        with ProcessPoolExecutor(min(jobs, len(tries)), context, _start_worker, shared) as pool:
            try:
                running = {pool.submit(_work, one) for one in tries}
                while running:
                    ended, running = wait(running, _POLL_S, FIRST_COMPLETED)
                    on_progress(done.value / total)
                    yield from (future.result() for future in ended)
            except BrokenProcessPool:
                raise RunFailed("a simulation was killed, perhaps for memory: give fewer --jobs") from None
            finally:
                for worker in active_children():  # or Ctrl-C would wait for them
                    worker.kill()

    def simulate(self, one: Try, on_work: Callable[[float], None]) -> Result:
        """`on_work` is given the seconds that have been simulated, times the robots."""
        simulation = Simulation(self._setup(one), STRATEGY, MemoryWriter)
        simulation.run(each_second=lambda _: on_work(one.robots))
        on_work(one.robots * max(self._end_s - simulation.timeline.now, 0))
        assert isinstance(simulation.writer, MemoryWriter)
        evidence = Evidence(simulation.writer.history())
        every = parcel_metrics(evidence)
        parcels, run = [p for p in every if p.t >= self.scenario.warmup_s], figures(evidence, every)
        return Result(
            one.robots,
            [parcel.belt_wait_s for parcel in parcels],
            [parcel.dock_bound_s for parcel in parcels],
            run.flow.deliveries_an_hour or 0.0,
            run.flow.undeliverables,
            run.batteries.flat_robots if run.batteries else 0,
        )

    @property
    def _end_s(self) -> float:
        return self.scenario.duration_s + self.scenario.drain_s

    def _setup(self, one: Try) -> FleetSetup:
        scenario = self.scenario
        fleet = replace(scenario.fleet, robots=one.robots)
        return FleetSetup(replace(scenario, fleet=fleet, seed=scenario.seed + one.seed), self._floor)


def _cycle_s(scenario: Scenario, floor: Floor) -> float:
    """From any belt to any chute, and on to the nearest belt."""
    travel, speed_m_s = TravelTimes(floor, scenario.equipment()), float(np.mean(scenario.fleet.speed_m_s))
    out_s = np.mean([travel.from_inducts_s(chute, speed_m_s) for chute in floor.ejects])
    back_s = travel.to_inducts_s(list(floor.ejects), speed_m_s).min(axis=1).mean()
    return float(out_s + back_s) + 2 * scenario.fleet.handling_s


_worker: "tuple[Tries, Synchronized[float]]"


def _start_worker(tries: Tries, done: "Synchronized[float]", parent: int) -> None:
    global _worker
    if not tie_to(parent):
        os._exit(1)
    _worker = tries, done
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # Ctrl-C is the parent's to handle


def _work(one: Try) -> Result:
    tries, done = _worker

    def on_work(amount: float) -> None:
        with done.get_lock():
            done.value += amount

    return tries.simulate(one, on_work)
