"""The goals for solid robots, chutes and belt wait, on virtual time, each pooled over its seeds.

    python benchmarks/goals.py full-chute sort-peak --seeds 101-103 --jobs 6

With no names, all goals are measured. *Ghosts* are the same scenario, seed and strategy without `[traffic]`.
Under each figure is a line for each set of runs that it comes from, with what else has to hold there.
The longest runs start first, and each goal is printed as soon as its runs are in.
"""

import argparse
import gc
import math
import os
import sys
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor, as_completed
from statistics import fmean
from typing import NamedTuple

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

from msgspec.structs import replace
from trials import batteries, seeds_of

from skerry.strategies import DEFAULT
from skerry_testbed.baselines.central import any_strategy
from skerry_testbed.checker.metrics.run_statistics import ServiceFigures
from skerry_testbed.history.events import Chute, Drop
from skerry_testbed.report import Record, record_of
from skerry_testbed.sim import simulate
from skerry_testbed.world.scenario import FaultSpec, Scenario, TrafficSpec, read_scenario, shipped_scenarios


def with_every_radio_mute(scenario: Scenario) -> Scenario:
    robots = FaultSpec(at_s=0, kind="mute", count=scenario.fleet.robots)
    inducts = replace(robots, target="induct", count=len(scenario.read_floor().inducts))
    others = (fault for fault in scenario.fault if fault.kind != "mute")
    return replace(scenario, fault=(robots, inducts, *others))


VARIANTS: dict[str, Callable[[Scenario], Scenario]] = {
    "": lambda scenario: scenario,
    "central": lambda scenario: scenario,
    "ghosts": lambda scenario: replace(scenario, traffic=None),
    "traffic": lambda scenario: replace(
        scenario, traffic=TrafficSpec(), stations=replace(scenario.stations, swap_s=0.0)
    ),
    "mute": with_every_radio_mute,
    "no fault": lambda scenario: replace(scenario, fault=()),
    "fifo": lambda scenario: replace(scenario, stations=replace(scenario.stations, belt="fifo")),
    "oversize": lambda scenario: replace(
        scenario,
        fleet=replace(scenario.fleet, oversize_share=0.2),
        load=tuple(replace(load, oversize_share=0.1) for load in scenario.load),
    ),
}
LONGEST_FIRST = ("season", "sorter", "sort-overload", "solid-overload", "sort-peak", "solid-peak", "shift")


class Run(NamedTuple):
    record: Record
    drops: list[Drop]
    fillings: list[Chute]
    cpu_s: float


Runs = list[Run]


def run(name: str, seed: int) -> Run:
    """`name` is a shipped scenario's, and after a comma that of a variant."""
    gc.set_threshold(100_000, 50, 100)
    began_s = time.process_time()
    name, _, variant = name.partition(", ")
    scenario = VARIANTS[variant](read_scenario(shipped_scenarios()[name], seed))
    history = simulate(scenario, any_strategy("central" if variant == "central" else DEFAULT))
    return Run(record_of(history), history.of(Drop), history.of(Chute), time.process_time() - began_s)


def turn_of(name: str) -> tuple[bool, int]:
    """A run with no radio traffic is short, whatever its scenario."""
    name, _, variant = name.partition(", ")
    return variant in ("central", "mute"), (*LONGEST_FIRST, name).index(name)


def service(runs: Runs) -> ServiceFigures:
    return ServiceFigures.of([parcel for one in runs for parcel in one.record.measured_parcels])


def belt_wait_s(runs: Runs) -> float:
    return service(runs).belt_wait_s.p99 or 0.0


def deliveries(runs: Runs) -> float:
    return fmean(one.record.figures.flow.deliveries_an_hour or 0.0 for one in runs)


def loaded_trip_s(runs: Runs) -> float:
    flows = [one.record.figures.flow for one in runs]
    return fmean([flow.mean_loaded_trip_s or 0.0 for flow in flows], [flow.delivered for flow in flows])


def oversize_wait(runs: Runs) -> float:
    waits = service(runs).belt_wait_by_requirement_s
    return (waits["oversize"].p99 or 0.0) / (waits["none"].p99 or math.nan)


def deliveries_meanwhile(runs: Runs, without: Runs) -> float:
    """To the other chutes while one is full, over those in the same time without the fault."""
    totals = [0, 0]
    for pair in zip(runs, without, strict=True):
        filled, emptied = pair[0].fillings
        for side, one in enumerate(pair):
            elsewhere = (drop.t for drop in one.drops if drop.at not in (None, filled.eject))
            totals[side] += sum(filled.t <= t < emptied.t for t in elsewhere)
    return totals[0] / totals[1]


def ratio(figure: Callable[[Runs], float]) -> Callable[[Runs, Runs], float]:
    return lambda runs, yardstick: figure(runs) / figure(yardstick)


class Goal(NamedTuple):
    what: str
    figure: Callable[..., float]
    runs: tuple[str, ...]
    must: float = math.nan
    aim: float = math.nan

    def verdict(self, value: float) -> str:
        if math.isnan(self.must):
            return "every promise must be kept"
        sign = 1 if self.aim > self.must else -1
        reached = [sign * value >= sign * limit for limit in (self.must, self.aim)]
        return f"{('MISSED', 'met', 'met, and the aim')[sum(reached)]}: must {self.must:g}, aim {self.aim:g}"


def against_ghosts(name: str, must: float, aim: float) -> Goal:
    return Goal("deliveries, over the ghosts'", ratio(deliveries), (name, f"{name}, ghosts"), must, aim)


def against_central(name: str, must: float) -> Goal:
    return Goal("belt wait p99, over central's", ratio(belt_wait_s), (name, f"{name}, central"), must, 1.1)


_TRIPS = "solid-peak", "solid-peak, ghosts"
_FULL, _OVERLOADS = ("full-chute", "full-chute, no fault"), ("sort-overload", "solid-overload")
GOALS = {
    "solid-trips": Goal("mean loaded trip, over the ghosts'", ratio(loaded_trip_s), _TRIPS, 1.12, 1.05),
    "solid-peak": against_central("solid-peak", 1.4),
    "solid-overload": against_ghosts("solid-overload", 0.85, 0.92),
    "sorter": against_ghosts("sorter", 0.55, 0.76),
    "narrows": against_ghosts("narrows", 0.9, 0.99),
    "shift": Goal("with traffic, belt wait p99 (s)", belt_wait_s, ("shift, traffic",)),
    "mute": Goal("deliveries an hour with every radio mute", deliveries, ("solid-peak, mute",)),
    "full-chute": Goal("deliveries to other chutes meanwhile", deliveries_meanwhile, _FULL, 0.95, 1),
    "sort-peak": Goal("belt wait p99 (s)", belt_wait_s, ("sort-peak",), 40, 12),
    "sort-overload": Goal("deliveries, over solid-overload's", ratio(deliveries), _OVERLOADS, 1.25, 1.5),
    "oversize": Goal("their belt wait p99, over the others'", oversize_wait, ("sort-peak, oversize",), 2, 1),
    "fifo": Goal("belt wait p99 (s)", belt_wait_s, ("sort-peak, fifo",)),
    "season": Goal("belt wait p99 (s)", belt_wait_s, ("season",), 45, 15),
    "real-peak": against_central("real-peak", 1.3),
    "flat-fleet": against_central("flat-fleet", 1.4),
}


def line(runs: Runs) -> str:
    records, pooled = [one.record for one in runs], service(runs)
    flows = [record.figures.flow for record in records]
    broken = [(record.setup.seed, found) for record in records for found in record.judgement.violations[:2]]
    return (
        f"belt wait p99 {belt_wait_s(runs):.1f} s ({', '.join(f'{belt_wait_s([one]):.1f}' for one in runs)};"
        f" dock bound {pooled.dock_bound_s.p99:.1f}) | {deliveries(runs):,.0f} an hour"
        f" | loaded trip {loaded_trip_s(runs):.1f} s"
        f" | {sum(flow.delivered for flow in flows) / sum(flow.submitted for flow in flows):.2%} delivered,"
        f" {sum(flow.refusals for flow in flows)} refused,"
        f" {sum(flow.undeliverables for flow in flows)} given up"
        f" | {fmean(one.cpu_s for one in runs) / 60:.0f} CPU minutes a seed"
        + batteries(records)
        + (
            "".join(f"\n        BROKEN in seed {seed}: {found}" for seed, found in broken)
            or " | promises kept"
        )
    )


def report(title: str, runs: dict[str, Runs]) -> None:
    goal = GOALS[title]
    value = goal.figure(*runs.values())
    print(f"{title}: {goal.what}: {value:.3f} ({goal.verdict(value)})")
    print(*(f"    {name}: {line(its)}" for name, its in runs.items()), sep="\n", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("goals", nargs="*", default=list(GOALS), help=", ".join(GOALS))
    parser.add_argument("--seeds", type=seeds_of, default="1-3", help="FIRST-LAST")
    parser.add_argument("--jobs", type=int)
    options = parser.parse_args()
    if unknown := set(options.goals) - GOALS.keys():
        parser.error(f"{', '.join(sorted(unknown))}: expected some of {', '.join(GOALS)}")
    names = dict.fromkeys(name for goal in options.goals for name in GOALS[goal].runs)
    seeds, left = options.seeds, options.goals
    done: dict[str, dict[int, Run]] = {name: {} for name in sorted(names, key=turn_of)}
    with ProcessPoolExecutor(options.jobs, max_tasks_per_child=1) as pool:
        futures = {pool.submit(run, name, seed): (name, seed) for name in done for seed in seeds}
        for future in as_completed(futures):
            name, seed = futures[future]
            if error := future.exception():  # the other runs are too dear to lose
                print(f"{name}, seed {seed}, FAILED: {error.__cause__ or error}", flush=True)
                continue
            done[name][seed] = future.result()
            print(f"({name}, seed {seed}: {line([done[name][seed]])})", file=sys.stderr, flush=True)
            whole = {
                name: [its[seed] for seed in seeds] for name, its in done.items() if len(its) == len(seeds)
            }
            for title in [title for title in left if whole.keys() >= set(GOALS[title].runs)]:
                left.remove(title)
                report(title, {name: whole[name] for name in GOALS[title].runs})
    if left:
        sys.exit(f"Not measured: {', '.join(left)}")


if __name__ == "__main__":
    main()
