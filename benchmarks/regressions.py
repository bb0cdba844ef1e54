"""The main scenarios on virtual time, against an earlier commit: `python benchmarks/regressions.py COMMIT`.

It builds that commit in a temporary folder, and runs both on today's scenarios and the same seeds. To be
quick, a scenario ends at most two minutes after its warm-up. A cell is the mean of the seeds, "earlier >
now", and a wait is infinite if that parcel was still on its belt at the end. It exits with 1 if a promise is
broken now, or if a figure has become worse by more than a quarter, the range of the earlier seeds, and 0.1.
"""

import json
import re
import shutil
import subprocess
import sys
import tomllib
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from os import sched_getaffinity
from pathlib import Path
from statistics import fmean
from tempfile import TemporaryDirectory
from typing import Any

import click

ROOT = Path(__file__).parents[1]
SCENARIOS = "real-peak,real-burst,skewed-burst,hot-docks,merge,poor-radio,low-batteries,overload"
MEASURED_S, DRAIN_S = 120, 30
TOLERANCE, LEAST_CHANGE = 0.25, 0.1

Report = dict[str, Any]
FIGURES: dict[str, Callable[[Report], float | str | None]] = {  # less is better
    "belt wait p50, s": lambda report: report["belt_wait_s"]["p50"],
    "belt wait p99, s": lambda report: report["belt_wait_s"]["p99"],
    "allocation p50, s": lambda report: report["allocation_s"]["p50"],
    "allocation p99, s": lambda report: report["allocation_s"]["p99"],
    "merge, s": lambda report: report["merge_time_s"],
    "s for 1,000 deliveries": lambda report: (rate := report["deliveries_an_hour"]) and 3.6e6 / rate,
    "a robot's B/s": lambda report: report["robot_tx_bytes_s"],
}


def checkout_of(earlier: str, folder: Path) -> Path:
    if Path(earlier, ".venv").is_dir():
        return Path(earlier)
    subprocess.run(["git", "clone", "--quiet", "--shared", "--no-checkout", ROOT, folder], check=True)
    commit = subprocess.check_output(["git", "-C", ROOT, "rev-parse", earlier], text=True).strip()
    subprocess.run(["git", "-C", folder, "checkout", "--quiet", "--detach", commit], check=True)
    subprocess.run(["make", "-C", folder, "compile"], check=True, stdout=sys.stderr)
    return folder


def shortened(scenario: Path) -> Path:
    settings = tomllib.loads(text := scenario.read_text())
    if "warmup_s" in settings:
        duration_s = min(settings["duration_s"], settings["warmup_s"] + MEASURED_S)
        scenario.write_text(re.sub(r"(?m)^duration_s = .*", f"duration_s = {duration_s}", text))
    return scenario


def simulate(checkout: Path, scenario: Path, seed: int) -> Report | None:
    """None if that checkout refuses the scenario."""
    with TemporaryDirectory() as out:
        options = ["--seed", str(seed), "--drain", str(DRAIN_S), "--out", out]
        command = [checkout / ".venv/bin/skerry", "sim", scenario, *options]
        subprocess.run(command, stdout=subprocess.DEVNULL, check=False)
        report = Path(out, "report.json")
        return json.loads(report.read_text()) if report.exists() else None


def has_worsened(earlier: list[float], now: list[float]) -> bool:
    if not (earlier and now):
        return False
    allowed = max(TOLERANCE * fmean(earlier), max(earlier) - min(earlier), LEAST_CHANGE)
    return fmean(now) > fmean(earlier) + allowed


def row(earlier: list[Report | None], now: list[Report | None]) -> tuple[list[str], bool]:
    """The cells, and whether all is well."""
    cells, is_well = [], None not in now
    sides = [[report for report in side if report] for side in (earlier, now)]
    for figure in FIGURES.values():
        old, new = ([float(value) for value in map(figure, side) if value is not None] for side in sides)
        cell = " > ".join(f"{fmean(values):.4g}" if values else "-" for values in (old, new))
        cells.append(f"**{cell}**" if has_worsened(old, new) else cell)
        is_well &= not has_worsened(old, new)
    broken = [sum(found["broken"] for report in side for found in report["promises"]) for side in sides]
    return [*cells, f"{broken[0]} > {broken[1]}"], is_well and not broken[1]


@click.command(help=__doc__)
@click.argument("earlier", metavar="COMMIT_OR_CHECKOUT")
@click.option("--scenarios", default=SCENARIOS, show_default=True)
@click.option("--first-seed", default=1, show_default=True)
@click.option("--seeds", default=2, show_default=True)
def main(earlier: str, scenarios: str, first_seed: int, seeds: int) -> None:
    with TemporaryDirectory() as folder, ThreadPoolExecutor(len(sched_getaffinity(0))) as pool:
        checkouts = checkout_of(earlier, Path(folder, "earlier")), ROOT
        copies = shutil.copytree(ROOT / "scenarios", Path(folder, "scenarios"))
        paths = {name: shortened(copies / f"{name}.toml") for name in scenarios.split(",")}
        runs = {
            name: [
                [pool.submit(simulate, checkout, path, first_seed + number) for number in range(seeds)]
                for checkout in checkouts
            ]
            for name, path in paths.items()
        }
        click.echo(f"| scenario | {' | '.join(FIGURES)} | promises broken |")
        click.echo("| --- " * (len(FIGURES) + 2) + "|")
        verdicts = []
        for name, sides in runs.items():
            cells, is_well = row(*([run.result() for run in side] for side in sides))
            click.echo(f"| {name} | {' | '.join(cells)} |")
            verdicts.append(is_well)
    sys.exit(not all(verdicts))


if __name__ == "__main__":
    main()
