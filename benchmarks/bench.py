"""Measures the main scenarios against their targets: `make bench`, or `python benchmarks/bench.py --help`.

Each scenario runs as real processes, one run after another, so the machine should be quiet. With three
seeds at full size that takes about two hours on 32 cores. A run's folder is OUT/SCENARIO-STRATEGY-SEED.

Percentiles and ratios are over all seeds' parcels together, as in `skerry compare`. A cost is the mean of
the runs, and lag the worst. The table is Markdown. Exit status: 1 if a "must" was missed.
"""

import math
import subprocess
import sys
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from itertools import product
from operator import attrgetter
from pathlib import Path

import click

from skerry.model.errors import BadInput
from skerry.model.tasks import StatusCode
from skerry.strategies import DEFAULT
from skerry_testbed.report import plots
from skerry_testbed.report.compare import RIVAL, Pool
from skerry_testbed.report.run_record import FILE, Record, load_record
from skerry_testbed.report.tables import number, percent

ROOT = Path(__file__).resolve().parent.parent
TEXTBOOK = "cbba"
STRATEGIES = {"peak": (DEFAULT, RIVAL), "burst": (DEFAULT,), "overload": (DEFAULT,)}


@dataclass(frozen=True)
class Runs:
    """Of one scenario."""

    records: Sequence[Record]

    def pool(self, strategy: str = DEFAULT) -> Pool:
        return Pool(strategy, [record for record in self.records if record.setup.strategy == strategy])

    def on(self, seeds: set[int]) -> "Runs":
        return Runs([record for record in self.records if record.setup.seed in seeds])

    def seeds(self, strategy: str = DEFAULT) -> set[int]:
        return {record.setup.seed for record in self.pool(strategy).records}


@dataclass(frozen=True)
class Target:
    """A figure, and what is asked of it: at most `must` and `aim`, or with `at_least` the reverse."""

    scenario: str
    name: str
    unit: str
    must: float
    aim: float | None
    measure: Callable[[Runs], float | None]
    at_least: bool = False

    def meets(self, value: float, limit: float | None) -> bool:
        return limit is not None and (value >= limit if self.at_least else value <= limit)

    def verdict(self, value: float | None) -> str:
        if value is None:
            return "not measured"
        if not self.meets(value, self.must):
            return "**missed**"
        return "met" if self.aim is None else "aim met" if self.meets(value, self.aim) else "met, aim missed"

    def shown(self, value: float | None) -> str:
        return percent(value) if self.unit == "%" else number(value, self.unit)

    def asked(self, limit: float | None) -> str:
        if limit is None:
            return ""
        amount = percent(limit) if self.unit == "%" else f"{limit:,g} {self.unit}".rstrip()
        return f"at least {amount}" if self.at_least else amount


def _ratio(value: float | None, base: float | None) -> float | None:
    if value is None or base is None or math.isinf(base):
        return None
    return value / base if base else math.inf if value else 1.0


def _against_central(runs: Runs) -> float | None:
    """Only on seeds that both have, so that both met the same arrivals."""
    both = runs.on(runs.seeds() & runs.seeds(RIVAL))
    return _ratio(both.pool().service.belt_wait_s.p99, both.pool(RIVAL).service.belt_wait_s.p99)


def _central_against_bound(runs: Runs) -> float | None:
    service = runs.pool(RIVAL).service
    return _ratio(service.belt_wait_s.p99, service.dock_bound_s.p99)


def _service(figure: str) -> Callable[[Runs], float | None]:
    return lambda runs: attrgetter(figure)(runs.pool().service)


def _mean(figure: str) -> Callable[[Runs], float | None]:
    return lambda runs: runs.pool().mean(attrgetter(figure))


def _worst(figure: str) -> Callable[[Runs], float | None]:
    return lambda runs: runs.pool().worst(attrgetter(figure))


def _total(count: Callable[[Record], int]) -> Callable[[Runs], float | None]:
    return lambda runs: sum(map(count, records)) if (records := runs.pool().records) else None


def _refused_otherwise(record: Record) -> int:
    flow = record.figures.flow
    return flow.refusals - flow.refusals_by_status.get(str(int(StatusCode.FULL)), 0)


def _broken(record: Record) -> int:
    return sum(finding.broken for finding in record.judgement.findings)


_HOURLY = _mean("figures.flow.deliveries_an_hour")
_UNDELIVERABLE = _total(attrgetter("figures.flow.undeliverables"))

TARGETS = (
    Target("peak", "belt wait p99", "s", 20, None, _service("belt_wait_s.p99")),
    Target("peak", "belt wait p99 / central's", "x", 1.5, 1.1, _against_central),
    Target("peak", "belt wait, worst parcel", "s", 90, 45, _service("belt_wait_s.max")),
    Target("peak", "central's p99 / dock bound's", "x", 1.5, 1.15, _central_against_bound),
    Target("peak", "allocation time p99", "s", 1, 0.4, _service("allocation_s.p99")),
    Target("peak", "claims kept", "%", 0.8, 0.95, _service("claims_kept"), at_least=True),
    Target("peak", "cores, emulator included", "", 16, 8, _mean("cost.cores")),
    Target("peak", "a robot's PSS", "MB", 12, 6, _mean("cost.robot_pss_mb")),
    Target("peak", "a robot sends, payload", "B/s", 5000, 2000, _mean("cost.robot_tx_bytes_s")),
    Target("peak", "a robot sends, on the air", "B/s", 5000, 2000, _mean("cost.robot_air_bytes_s")),
    Target("peak", "emulator lag p99", "ms", 20, 10, _worst("cost.emulator_lag_p99_ms")),
    Target("burst", "allocation time p99", "s", 1, 0.6, _service("allocation_s.p99")),
    Target("burst", "changes of a settled claimant in 5 s", "", 1, 0.3, _service("settled_changes_in_5_s")),
    Target("burst", "claims kept", "%", 0.8, 0.95, _service("claims_kept"), at_least=True),
    Target("overload", "deliveries an hour", "", 15_000, 16_500, _HOURLY, at_least=True),
    Target("overload", "turned away without a 429", "", 0, None, _total(_refused_otherwise)),
    *(Target(scenario, "breaches of a promise", "", 0, None, _total(_broken)) for scenario in STRATEGIES),
    *(Target(scenario, "parcels undeliverable", "", 0, None, _UNDELIVERABLE) for scenario in STRATEGIES),
)


def run(scenario: Path, strategy: str, seed: int, drain_s: float | None, out: Path) -> None:
    """A broken promise (status 1) still leaves a record, which the table shows."""
    click.echo(f"{out} ...", err=True)
    out.mkdir(parents=True, exist_ok=True)
    (out / FILE).unlink(missing_ok=True)
    options = ["--strategy", strategy, "--seed", str(seed), "--out", str(out)]
    options += [] if drain_s is None else ["--drain", str(drain_s)]
    log = out.with_name(f"{out.name}.log")
    with log.open("w") as lines:
        command = [sys.executable, "-m", "skerry", "run", str(scenario), *options]
        subprocess.run(command, stdout=lines, stderr=subprocess.STDOUT, check=False)
    if not (out / FILE).exists():
        raise click.ClickException(f"the run failed: see {log}")


def table(measured: dict[str, Runs], seeds: Sequence[int]) -> tuple[list[str], bool]:
    """Its lines, and whether no "must" in it was missed."""
    rows = [["scenario", "figure", "must", "aim", "pooled", "", *(f"seed {seed}" for seed in seeds)]]
    met = True
    for scenario, runs in measured.items():
        for target in TARGETS:
            if target.scenario != scenario:
                continue
            value = target.measure(runs)
            met &= value is None or target.meets(value, target.must)
            asked = target.asked(target.must), target.asked(target.aim)
            each = (target.shown(target.measure(runs.on({seed}))) for seed in seeds)
            rows.append([scenario, target.name, *asked, target.shown(value), target.verdict(value), *each])
    widths = [max(3, *map(len, column)) for column in zip(*rows, strict=True)]
    rows.insert(1, ["-" * width for width in widths])
    return [f"| {' | '.join(map(str.ljust, row, widths))} |" for row in rows], met


def notes(scenario: str, runs: Runs) -> Iterator[str]:
    """What stands behind the table's ratios, and whatever makes a run's figures mean less."""
    for strategy in (DEFAULT, RIVAL, TEXTBOOK):
        if (pool := runs.pool(strategy)).records:
            service, seeds = pool.service, ", ".join(map(str, sorted(runs.seeds(strategy))))
            waits, by_radio = service.belt_wait_s, service.allocation_by_radio_s
            heard = (
                f" Of {by_radio.count:,} that a robot heard of, allocation p99 {number(by_radio.p99, 's')}."
            )
            yield (
                f"{scenario}, {strategy}, seeds {seeds}: {waits.count:,} parcels, belt wait p50 "
                f"{number(waits.p50, 's')}, p99 {number(waits.p99, 's')} (dock bound "
                f"{number(service.dock_bound_s.p99, 's')}).{heard if by_radio.count else ''}"
            )
    for record in runs.records:
        doubts = {
            "not real processes": record.setup.driver != "run",
            f"cut short at {record.end_s:.0f} s": not record.drained,
            "the emulator fell behind": record.cost.emulator_fell_behind,
            f"on {record.machines} machines": record.machines > 1,
            "NOT JUDGED IN FULL": bool(record.flaws),
            "BROKE A PROMISE": not record.judgement.kept,
        }
        if found := [doubt for doubt, applies in doubts.items() if applies]:
            yield f"{scenario}, {record.setup.strategy}, seed {record.setup.seed}: {'; '.join(found)}."


def draw(measured: dict[str, Runs], folder: Path) -> Iterator[Path]:
    """Gives each file that it wrote."""
    ours = {name: runs.pool() for name, runs in measured.items() if runs.seeds()}
    figures = {}
    if "peak" in ours:
        pools = [measured["peak"].pool(strategy) for strategy in (DEFAULT, RIVAL, TEXTBOOK)]
        waits = {pool.name: [metrics.belt_wait_s for metrics in pool.parcel_metrics] for pool in pools}
        waits["dock bound"] = [metrics.dock_bound_s for metrics in ours["peak"].parcel_metrics]
        figures["belt-wait.svg"] = plots.tails("Belt wait at peak", waits)
    allocations = {
        name: [metrics.allocation_s for metrics in ours[name].parcel_metrics if not metrics.small_group]
        for name in ("peak", "burst")
        if name in ours
    }
    if allocations:
        figures["allocation.svg"] = plots.tails("Allocation time", allocations)
    folder.mkdir(parents=True, exist_ok=True)
    for name, figure in figures.items():
        (folder / name).write_bytes(plots.svg(figure))
        yield folder / name


def _seeds(_context: click.Context, _option: click.Parameter, text: str) -> list[int]:
    return [click.INT(word) for word in text.replace(",", " ").split()]


def _scenarios(_context: click.Context, _option: click.Parameter, text: str) -> list[str]:
    return [click.Choice(list(STRATEGIES))(word) for word in text.replace(",", " ").split()]


_FOLDER = click.Path(file_okay=False, path_type=Path)


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--seeds", default="101,102,103", callback=_seeds)
@click.option("--scenarios", default=",".join(STRATEGIES), callback=_scenarios)
@click.option("--drain", type=float, metavar="S", help="Instead of each scenario's drain_s.")
@click.option("--out", type=_FOLDER, default="runs/bench", help="Where the runs go.")
@click.option("--from", "earlier", type=_FOLDER, help="Run nothing: read the runs that are in this folder.")
@click.option("--read", type=_FOLDER, default=ROOT / "scenarios", help="Where SCENARIO.toml is.")
@click.option("--plots", "pictures", type=_FOLDER, help="Where the plots go. Default: beside the runs.")
def main(
    seeds: list[int],
    scenarios: list[str],
    drain: float | None,
    out: Path,
    earlier: Path | None,
    read: Path,
    pictures: Path | None,
) -> None:
    measured = {}
    for scenario in scenarios:
        records = []
        for seed, strategy in product(seeds, (DEFAULT, RIVAL, TEXTBOOK)):
            folder = (earlier or out) / f"{scenario}-{strategy}-{seed}"
            wanted = strategy in STRATEGIES[scenario]
            if wanted and not earlier:
                run(read / f"{scenario}.toml", strategy, seed, drain, folder)
            if (folder / FILE).exists():
                records.append(load_record(folder))
            elif wanted:
                click.echo(f"{folder} is missing: skipped", err=True)
        if records:
            measured[scenario] = Runs(records)
    if not measured:
        raise click.UsageError(f"{earlier or out} has no run of these scenarios and seeds")
    lines, met = table(measured, seeds)
    remarks = [f"- {note}" for scenario, runs in measured.items() for note in notes(scenario, runs)]
    click.echo("\n".join([*lines, "", *remarks]))
    for path in draw(measured, pictures or earlier or out):
        click.echo(f"Drew {path}", err=True)
    sys.exit(0 if met else 1)


if __name__ == "__main__":
    try:
        main()
    except BadInput as error:
        sys.exit(str(error))
