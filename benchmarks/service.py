"""Belt wait and batteries of a strategy on virtual time, for each seed and pooled.

    python benchmarks/service.py scenarios/real-peak.toml --seeds 1-8
    python benchmarks/service.py scenarios/real-peak.toml --strategy auction "robots=560" "berths=1
    chargers=60"

The strategy is `central`, the yardstick, unless another is named. Each further argument is a variant of the
scenario, which makes this a way to size a site: `robots`, `berths`, `chargers` (keeps that many of the map's,
evenly spread) and `battery=0` (robots never run down).
"""

import argparse
import gc
import math
from concurrent.futures import ProcessPoolExecutor
from itertools import product
from pathlib import Path
from statistics import fmean
from typing import NamedTuple

from msgspec.structs import replace

from skerry.floors.floor import Floor
from skerry_testbed.baselines.central import any_strategy
from skerry_testbed.checker.metrics.run_statistics import BatteryFigures, Spread
from skerry_testbed.report import record_of
from skerry_testbed.sim import simulate
from skerry_testbed.world.scenario import RadioSpec, Scenario, read_scenario


class Run(NamedTuple):
    waits_s: list[float]
    bounds_s: list[float]
    refusals: int
    deliveries_an_hour: float
    batteries: BatteryFigures | None
    violations: list[str]


def varied(scenario: Scenario, variant: str) -> tuple[Scenario, Floor]:
    changes = {name: int(value) for name, value in (pair.split("=") for pair in variant.split())}
    floor = scenario.read_floor()
    had = len(floor.chargers)
    kept = min(changes.pop("chargers", had), had)
    chargers = [floor.chargers[place * had // kept] for place in range(kept)]
    scenario = replace(
        scenario,
        fleet=replace(scenario.fleet, robots=changes.pop("robots", scenario.fleet.robots)),
        stations=replace(scenario.stations, berths=changes.pop("berths", scenario.stations.berths)),
        battery=scenario.battery if changes.pop("battery", 1) else None,
    )
    if changes:
        raise SystemExit(f"{', '.join(changes)}: expected robots, berths, chargers or battery")
    return scenario, Floor(
        floor.free, floor.inducts, floor.ejects, floor.cell_m, chargers=chargers, marks=floor.marks
    )


def run(path: Path, seed: int, strategy: str, variant: str, drain_s: float) -> Run:
    gc.set_threshold(100_000, 50, 100)
    scenario, floor = varied(read_scenario(path, seed), variant)
    if strategy == "central":  # it sends nothing by radio, and a mesh with no links is quicker to work out
        scenario = replace(scenario, radio=RadioSpec(range_m=0.01, fade_share=0))
    record = record_of(simulate(scenario, any_strategy(strategy), drain_s, floor=floor))
    parcel_metrics, flow = record.measured_parcels, record.figures.flow
    return Run(
        [metrics.belt_wait_s for metrics in parcel_metrics],
        [metrics.dock_bound_s for metrics in parcel_metrics],
        flow.refusals,
        flow.deliveries_an_hour or 0.0,
        record.figures.batteries,
        [str(violation) for violation in record.judgement.violations],
    )


def line(runs: list[Run]) -> str:
    waits_s = [wait_s for one in runs for wait_s in one.waits_s]
    wait, bound = Spread.of(waits_s), Spread.of(bound_s for one in runs for bound_s in one.bounds_s)
    text = (
        f"p99 {wait.p99:.1f} s, mean {fmean(filter(math.isfinite, waits_s)):.2f}, max {wait.max:.0f}"
        f" (dock bound p99 {bound.p99:.1f}) | {wait.count} parcels,"
        f" {sum(one.refusals for one in runs)} refused, {fmean(one.deliveries_an_hour for one in runs):.0f}/h"
    )
    if found := [one.batteries for one in runs if one.batteries]:
        points = [100 * (one.mean_charge_at_duration - one.mean_charge_at_warmup) for one in found]
        flat, least = sum(one.flat_robots for one in found), min(one.least_charge for one in found)
        text += (
            f" | {flat} flat, least {least:.0%}, {fmean(one.share_on_chargers for one in found):.1%}"
            f" on chargers, charge {fmean(points):+.2f} points"
        )
        text += f" ({min(points):+.2f} to {max(points):+.2f})" if len(points) > 1 else ""
    return text + "".join(f"\n    BROKEN: {violation}" for one in runs for violation in one.violations[:2])


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("scenarios", type=lambda text: list(map(Path, text.split(","))), help="A,B,...")
    parser.add_argument("variants", nargs="*", default=[""])
    parser.add_argument("--strategy", default="central")
    parser.add_argument("--seeds", default="1-3", help="FIRST-LAST")
    parser.add_argument(
        "--drain", type=float, default=60, help="a parcel still waiting then counts as infinite"
    )
    parser.add_argument("--jobs", type=int)
    options = parser.parse_intermixed_args()
    first, last = map(int, options.seeds.split("-"))
    with ProcessPoolExecutor(options.jobs) as pool:
        trials = {
            (path, variant): {
                seed: pool.submit(run, path, seed, options.strategy, variant, options.drain)
                for seed in range(first, last + 1)
            }
            for path, variant in product(options.scenarios, options.variants)
        }
        for (path, variant), futures in trials.items():
            for seed, future in futures.items():
                print(f"  seed {seed}: {line([future.result()])}", flush=True)
            pooled = line([future.result() for future in futures.values()])
            print(f"{path.stem}, {options.strategy} {variant}".rstrip() + f": {pooled}", flush=True)


if __name__ == "__main__":
    main()
