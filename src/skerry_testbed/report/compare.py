"""Several runs side by side. Runs that differ only in their seed form a *pool*, whose parcels are taken
together for every percentile and ratio; each run is shown as well."""

import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path

from matplotlib.figure import Figure

from skerry.model.errors import as_bad_input
from skerry_testbed.checker.metrics.allocation import ParcelMetrics
from skerry_testbed.checker.metrics.run_statistics import ServiceFigures, known_mean
from skerry_testbed.report import plots
from skerry_testbed.report.html_page import document, grid_html, plot_html, table_html
from skerry_testbed.report.run_record import Record, exit_status, load_record, write_json
from skerry_testbed.report.tables import CHOOSERS, Row, Table, number, percent, table_lines

RIVAL = "central"


@dataclass(frozen=True)
class Pool:
    name: str
    records: Sequence[Record]

    @cached_property
    def parcel_metrics(self) -> list[ParcelMetrics]:
        return [parcel for record in self.records for parcel in record.measured_parcels]

    @cached_property
    def service(self) -> ServiceFigures:
        return ServiceFigures.of(self.parcel_metrics)

    def mean(self, figure: Callable[[Record], float | None]) -> float | None:
        return known_mean(map(figure, self.records))

    def worst(self, figure: Callable[[Record], float | None]) -> float | None:
        return max((value for record in self.records if (value := figure(record)) is not None), default=None)


def compare(runs: Sequence[Path], out: Path) -> int:
    """Writes compare.html, compare.json and the plots, prints the tables, and gives the exit status."""
    records = [load_record(run) for run in runs]
    with as_bad_input(f"--out {out}: expected a folder that can be written", OSError, briefly=True):
        out.mkdir(parents=True, exist_ok=True)
    notes = [
        f"The emulator fell behind in {run}: lag p99 {number(record.cost.emulator_lag_p99_ms, 'ms')}."
        for run, record in zip(runs, records, strict=True)
        if record.cost.emulator_fell_behind
    ]
    notes += [
        f"{run} was not judged in full: {record.flaws[0]}"
        for run, record in zip(runs, records, strict=True)
        if record.flaws
    ]
    lines, parts, pooled = list(notes), [], {}
    scenarios = list(dict.fromkeys(record.setup.name for record in records))
    for index, scenario in enumerate(scenarios):
        pools = _pools([record for record in records if record.setup.name == scenario])
        tables = [_pooled(scenario, pools), _each(scenario, pools)]
        figures = _plots(scenario, pools)
        stem = scenario if scenario.replace("-", "").isalnum() else f"scenario-{index}"
        for name, figure in figures.items():
            (out / f"{stem}-{name}.svg").write_bytes(plots.svg(figure))
        parts += [table_html(tables[0]), grid_html(map(plot_html, figures.values())), table_html(tables[1])]
        lines += [line for table in tables for line in (*table_lines(table), "")]
        pooled[scenario] = {pool.name: pool.service for pool in pools}
    (out / "compare.html").write_text(document(", ".join(scenarios), notes, parts), encoding="utf-8")
    write_json(out / "compare.json", pooled)
    print("\n".join([*lines, f"Report: {(out / 'compare.html').resolve()}"]))
    return exit_status(records)


def _pools(records: Sequence[Record]) -> list[Pool]:
    """Named by strategy, and by whatever else tells them apart."""
    drivers = len({record.setup.driver for record in records}) > 1
    fleets = len({record.setup.robots for record in records}) > 1
    sites = len({record.machines for record in records}) > 1
    named: dict[str, list[Record]] = {}
    for record in records:
        setup = record.setup
        words = [setup.strategy, drivers and setup.driver, fleets and f"{setup.robots} robots"]
        words.append(sites and f"on {record.machines}")
        named.setdefault(", ".join(word for word in words if word), []).append(record)
    return [Pool(name, members) for name, members in named.items()]


def _ratio(value: float | None, base: float | None) -> str:
    return "-" if value is None or not base or math.isinf(base) else number(value / base, "x")


def _broken(records: Sequence[Record]) -> str:
    broken = {f.promise for record in records for f in record.judgement.findings if f.broken}
    return ", ".join(map(str, sorted(broken))) or ("unknown" if any(r.flaws for r in records) else "none")


def _pooled(scenario: str, pools: Sequence[Pool]) -> Table:
    def rival_p99(pool: Pool) -> float | None:
        name = pool.name.replace(pool.records[0].setup.strategy, RIVAL, 1)
        return next((other.service.belt_wait_s.p99 for other in pools if other.name == name), None)

    def share(pool: Pool, part: str, whole: str) -> str:
        counts = [sum(getattr(r.figures.flow, name) for r in pool.records) for name in (part, whole)]
        return percent(counts[0] / counts[1] if counts[1] else None)

    cells: dict[str, Callable[[Pool], str]] = {
        "Runs; parcels": lambda p: f"{len(p.records)}; {len(p.parcel_metrics):,}",
        "Promises broken": lambda p: _broken(p.records),
        "Belt wait p50": lambda p: number(p.service.belt_wait_s.p50, "s"),
        "Belt wait p99": lambda p: number(p.service.belt_wait_s.p99, "s"),
        "  against central": lambda p: _ratio(p.service.belt_wait_s.p99, rival_p99(p)),
        "  against the dock bound": lambda p: _ratio(p.service.belt_wait_s.p99, p.service.dock_bound_s.p99),
        "  at the worst station": lambda p: number(p.service.worst_station_p99_s, "s"),
        "Belt wait, worst parcel": lambda p: number(p.service.belt_wait_s.max, "s"),
        "Dock bound p99": lambda p: number(p.service.dock_bound_s.p99, "s"),
        "Allocation p50": lambda p: number(p.service.allocation_s.p50, "s"),
        "Allocation p99": lambda p: number(p.service.allocation_s.p99, "s"),
        "Allocation p50, by radio": lambda p: number(p.service.allocation_by_radio_s.p50, "s"),
        "Allocation p99, by radio": lambda p: number(p.service.allocation_by_radio_s.p99, "s"),
        "Changes of claimant a task": lambda p: number(p.service.claimant_changes_a_task),
        "  once settled, in its first 5 s": lambda p: number(p.service.settled_changes_in_5_s),
        "Claims kept": lambda p: percent(p.service.claims_kept),
        "Longest disagreement": lambda p: number(p.worst(lambda r: r.figures.longest_disagreement_s), "s"),
        "Merge time, worst": lambda p: number(p.worst(lambda r: r.figures.merge_time_s), "s"),
        "Saved": lambda p: share(p, "saved", "submitted"),
        "Delivered, of those saved": lambda p: share(p, "delivered", "saved"),
        "Undeliverable": lambda p: number(sum(r.figures.flow.undeliverables for r in p.records)),
        "Deliveries an hour": lambda p: number(p.mean(lambda r: r.figures.flow.deliveries_an_hour)),
        "Cores": lambda p: number(p.mean(lambda r: r.cost.cores)),
        "A robot's PSS": lambda p: number(p.mean(lambda r: r.cost.robot_pss_mb), "MB"),
        "A robot sends, payload": lambda p: number(p.mean(lambda r: r.cost.robot_tx_bytes_s), "bytes/s"),
        "A robot sends, on the air": lambda p: number(p.mean(lambda r: r.cost.robot_air_bytes_s), "bytes/s"),
        "Emulator lag p99, worst": lambda p: number(p.worst(lambda r: r.cost.emulator_lag_p99_ms), "ms"),
    }
    rows: list[Row] = [(name, *map(cell, pools)) for name, cell in cells.items()]
    for kind, name in CHOOSERS.items():
        shares = (percent(pool.service.who_chose.get(kind)) for pool in pools)
        rows.append((f"Parcels {name.lower()}", *shares))
    rows = [row for row in rows if set(row[1:]) != {"-"}]
    return Table(f"{scenario}, pooled", rows, tuple(pool.name for pool in pools))


def _each(scenario: str, pools: Sequence[Pool]) -> Table:
    rows: list[Row] = []
    for pool in pools:
        for record in pool.records:
            service, flow = record.figures.service, record.figures.flow
            waits = service.belt_wait_s
            times = waits.p50, waits.p99, waits.max, service.dock_bound_s.p99, service.allocation_s.p99
            name = f"{pool.name}, seed {record.setup.seed}"
            counts = percent(service.claims_kept), number(flow.refusals), number(flow.deliveries_an_hour)
            rows.append((name, *(number(time, "s") for time in times), *counts, _broken([record])))
    heads = ("wait p50", "p99", "max", "bound p99", "alloc. p99", "kept", "refused", "an hour", "broken")
    return Table(f"{scenario}, each run", rows, heads)


def _plots(scenario: str, pools: Sequence[Pool]) -> dict[str, Figure]:
    # The bound depends on the arrivals alone, so one run of each seed gives it.
    seeds = Pool("dock bound", list({r.setup.seed: r for pool in pools for r in pool.records}.values()))
    waits = {pool.name: [parcel.belt_wait_s for parcel in pool.parcel_metrics] for pool in pools}
    waits[seeds.name] = [parcel.dock_bound_s for parcel in seeds.parcel_metrics]
    p99 = {pool.name: pool.service.belt_wait_s.p99 or 0.0 for pool in pools}
    p99[seeds.name] = seeds.service.dock_bound_s.p99 or 0.0
    each = {p.name: [r.figures.service.belt_wait_s.p99 or 0.0 for r in p.records] for p in pools}
    each[seeds.name] = [r.figures.service.dock_bound_s.p99 or 0.0 for r in seeds.records]
    allocations = {
        p.name: [one.allocation_s for one in p.parcel_metrics if not one.small_group] for p in pools
    }
    return {
        "belt-wait": plots.tails(f"Belt wait, {scenario}", waits),
        "belt-wait-p99": plots.pooled_bars(f"Belt wait p99, {scenario}", p99, each),
        "allocation": plots.tails(f"Allocation time, {scenario}", allocations),
    }
