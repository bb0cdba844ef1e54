"""Runs scenarios on virtual time under several settings of the auction, and prints a line for each.

    python benchmarks/trials.py scenarios/burst.toml --seeds 1-4 --drain 90 -- "" "repeats=1" central

A setting is name=value pairs of `auction.AuctionConfig`, or another strategy's name. Seeds are pooled.
"""

import argparse
import ast
import gc
from concurrent.futures import ProcessPoolExecutor
from itertools import product
from math import inf
from pathlib import Path
from statistics import fmean

from skerry.auction import AuctionConfig, tuned
from skerry.model.strategy import Strategy
from skerry_testbed.baselines.central import any_strategy
from skerry_testbed.checker.metrics.run_statistics import ServiceFigures
from skerry_testbed.report import Record, record_of
from skerry_testbed.sim import simulate
from skerry_testbed.world.scenario import read_scenario


def tuning_of(setting: str) -> AuctionConfig:
    pairs = (pair.split("=") for pair in setting.split())
    return AuctionConfig.of(**{name: ast.literal_eval(value) for name, value in pairs})


def seeds_of(text: str) -> range:
    first, last = map(int, text.split("-"))
    return range(first, last + 1)


def strategy_of(setting: str) -> Strategy:
    return any_strategy(setting) if setting.isalpha() else tuned(tuning_of(setting))


def trial(path: Path, seed: int, setting: str, drain_s: float) -> Record:
    gc.set_threshold(100_000, 50, 100)
    return record_of(simulate(read_scenario(path, seed), strategy_of(setting), drain_s))


def batteries(records: list[Record]) -> str:
    figures = [record.figures.batteries for record in records if record.figures.batteries]
    if not figures:
        return ""
    gains = [100 * (each.mean_charge_at_duration - each.mean_charge_at_warmup) for each in figures]
    return (
        f" | charge {fmean(gains):+.1f} points (worst {min(gains):+.1f}),"
        f" least {min(each.least_charge for each in figures):.2f},"
        f" {sum(each.flat_robots for each in figures)} flat"
    )


def line(records: list[Record]) -> str:
    def shown(value: float | None, digits: int = 1) -> str:
        return "-" if value is None else f"{value:.{digits}f}"

    parcel_metrics = [metrics for record in records for metrics in record.measured_parcels]
    service = ServiceFigures.of(parcel_metrics)
    waits_s = [metrics.belt_wait_s for metrics in parcel_metrics if metrics.belt_wait_s < inf]
    wait, allocation = service.belt_wait_s, service.allocation_s
    merges = [merge for record in records for merge in record.figures.merges]
    broken = [violation for record in records for violation in record.judgement.violations]
    return (
        f"wait mean {fmean(waits_s):.2f} p50 {shown(wait.p50)} p99 {shown(wait.p99)} max {shown(wait.max)}"
        f" (bound {shown(service.dock_bound_s.p99)})"
        f" | allocation p50 {shown(allocation.p50, 2)} p99 {shown(allocation.p99, 2)}"
        f" | changes {shown(service.settled_changes_in_5_s, 2)}, kept {shown(service.claims_kept, 3)}"
        f" | disagreement {max(record.figures.longest_disagreement_s or 0 for record in records):.2f}"
        f" | {fmean(record.figures.flow.deliveries_an_hour or 0 for record in records):.0f}/h"
        f" | {fmean(record.cost.robot_tx_bytes_s or 0 for record in records):.0f} B/s"
        f" ({fmean(record.cost.robot_air_bytes_s or 0 for record in records):.0f} on the air)"
        + (
            f" | {len(parcel_metrics) - len(waits_s)} not fetched"
            if len(parcel_metrics) > len(waits_s)
            else ""
        )
        + batteries(records)
        + "".join(f" | merge {merge.merge_s:.2f} s of {merge.conflicting_claims}" for merge in merges[:6])
        + "".join(f"\n    BROKEN: {violation}" for violation in broken[:3])
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", type=lambda text: list(map(Path, text.split(","))))
    parser.add_argument("settings", nargs="+")
    parser.add_argument("--seeds", type=seeds_of, default="1-3")
    parser.add_argument("--drain", type=float, default=60)
    parser.add_argument("--jobs", type=int)
    options = parser.parse_args()
    with ProcessPoolExecutor(options.jobs) as pool:
        trials = {
            (path, setting): [
                pool.submit(trial, path, seed, setting, options.drain) for seed in options.seeds
            ]
            for path, setting in product(options.scenarios, options.settings)
        }
        for (path, setting), futures in trials.items():
            records = [future.result() for future in futures]
            print(f"{path.stem} {setting or 'defaults'}: {line(records)}", flush=True)


if __name__ == "__main__":
    main()
