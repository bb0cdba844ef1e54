"""A record in words. The terminal and the page show the same tables."""

import math
from collections.abc import Collection, Mapping
from dataclasses import dataclass

from skerry_testbed.checker.findings import Finding
from skerry_testbed.checker.metrics.chute_use import ChuteUse
from skerry_testbed.checker.metrics.resource_cost import LAG_BUDGET_MS
from skerry_testbed.checker.metrics.run_statistics import Spread
from skerry_testbed.checker.metrics.who_chose import Chooser
from skerry_testbed.report.run_record import Record

Row = tuple[str, ...]

CHOOSERS = {
    Chooser.IN_BERTH: "To a robot already in a berth",
    Chooser.STANDING_BID: "To a standing bid, by the station",
    Chooser.OWN_BID: "To a bid from a robot's own bundle",
    Chooser.OTHER: "To a robot that overtook the claimant",
}

_EXAMPLES = 3
_BUSIEST_CHUTES = 5
_VERDICTS = {
    True: "No promise was broken.",
    False: "A PROMISE WAS BROKEN.",
    None: "NO VERDICT: the run failed, or its history is not whole. The first lines say why.",
}


@dataclass(frozen=True)
class Table:
    title: str
    rows: list[Row]
    heads: Row = ()


def number(value: float | None, unit: str = "") -> str:
    if value is None:
        return "-"
    if math.isinf(value):
        return "infinite"
    digits = 0 if abs(value) >= 100 or isinstance(value, int) else 1 if abs(value) >= 10 else 2
    return f"{value:,.{digits}f} {unit}".rstrip()


def percent(value: float | None) -> str:
    """Rounded down, so that nearly all is never shown as all."""
    return "-" if value is None else f"{math.floor(1000 * value + 1e-9) / 10:g}%"


def title(record: Record) -> str:
    setup = record.setup
    time = {"sim": "virtual time", "run": "real processes", "up": "real processes"}.get(setup.driver, "")
    return f"{setup.name}: {setup.robots:,} robots, {setup.strategy}, seed {setup.seed}, {time}".rstrip(", ")


def warnings(record: Record) -> list[str]:
    found = [f"NOT JUDGED IN FULL: {flaw}" for flaw in record.flaws[:_EXAMPLES]]
    if record.cost.emulator_fell_behind:
        found.append(
            f"THE EMULATOR FELL BEHIND: its lag was {number(record.cost.emulator_lag_p99_ms, 'ms')} at p99"
            f" (budget {LAG_BUDGET_MS:g} ms). The lag is in every figure below; none of it is subtracted."
        )
    if not record.drained:
        found.append(
            f"The run was cut short at {record.end_s:.0f} s. A parcel still waiting counts as infinite."
        )
    if short := [fault for fault in record.faults if fault.hit < fault.wanted]:
        listed = ", ".join(f"{s.kind} at {s.start:.0f} s hit {s.hit} of {s.wanted}" for s in short[:6])
        found.append(f"Too few nodes matched: {listed}{', and more' if len(short) > 6 else ''}.")
    if record.machines > 1:
        error = number(1000 * record.clock_error_s, "ms")
        found.append(f"Recorded on {record.machines} machines, whose clocks agree to within {error}.")
    return found


def extent(finding: Finding) -> str:
    """How much was judged, and what was not."""
    judged = ", ".join(f"{count:,} {what}" for what, count in finding.judged.items())
    return "; ".join(filter(None, [judged, finding.not_judged and f"not judged: {finding.not_judged}"]))


def status(finding: Finding) -> str:
    return f"BROKEN x {finding.broken:,}" if finding.broken else finding.status


def tables(record: Record) -> list[Table]:
    makers = (
        _times,
        _flow,
        _busiest_chutes,
        _traffic,
        _batteries,
        _auction,
        _who_chose,
        _merges,
        _contests,
        _cost,
        _kinds,
    )
    return [table for make in makers if (table := make(record)).rows]


def _times(record: Record) -> Table:
    def row(name: str, spread: Spread) -> Row:
        values = (number(value, "s") for value in (spread.p50, spread.p99, spread.max))
        return name, *values, f"{spread.count:,}"

    service = record.figures.service
    rows = [row("Belt wait", service.belt_wait_s)]
    if service.worst_station:
        worst_p99 = number(service.worst_station_p99_s, "s")
        rows.append((f"  at the worst station, {service.worst_station}", "", worst_p99, "", ""))
    rows += [row(f"  requirement: {needs}", of) for needs, of in service.belt_wait_by_requirement_s.items()]
    rows += [row("Dock bound", service.dock_bound_s), row("Allocation", service.allocation_s)]
    if 0 < service.allocation_by_radio_s.count < service.allocation_s.count:
        rows.append(row("  of those that a robot heard of", service.allocation_by_radio_s))
    if service.allocation_in_small_groups_s.count:
        rows.append(row("  in groups of under 10 robots", service.allocation_in_small_groups_s))
    rows.append(row("Submission to delivery", service.submission_to_delivery_s))
    if service.late_by_s.count:
        rows.append(row("Past the cutoff, of the late", service.late_by_s))
    since = f", from {record.start.warmup_s:g} s on" if record.start.warmup_s else ""
    return Table(f"Times{since}", rows, ("p50", "p99", "max", "tasks"))


def _flow(record: Record) -> Table:
    def split(total: int, parts: Mapping[str, int]) -> str:
        listed = ", ".join(f"{name}: {count:,}" for name, count in parts.items())
        return f"{total:,} ({listed})" if parts else "0"

    flow, service = record.figures.flow, record.figures.service
    urgent = f"{service.urgent_parcels:,}; {service.urgent_parcels_late:,}"
    rows: list[Row] = [
        ("Submitted", f"{flow.submitted:,}"),
        ("Saved", f"{flow.saved:,} ({percent(flow.share_saved)})"),
        ("Refused", split(flow.refusals, flow.refusals_by_status)),
        ("Delivered", f"{flow.delivered:,} ({percent(flow.share_delivered)} of those saved)"),
        ("Undeliverable", split(flow.undeliverables, flow.undeliverables_by_reason)),
        *([("Cancelled", f"{flow.cancelled:,}")] if flow.cancelled else []),
        ("Missed cutoffs", f"{flow.missed_cutoffs:,}"),
        *([("Urgent when submitted; late", urgent)] if service.urgent_parcels else []),
        ("Deliveries an hour", number(flow.deliveries_an_hour)),
        ("Driven empty; loaded", f"{flow.driven_empty_m:,.0f} m; {flow.driven_loaded_m:,.0f} m"),
        ("Mean loaded trip", number(flow.mean_loaded_trip_s, "s")),
        ("Parcels a trip", number(flow.mean_parcels_a_trip)),
    ]
    if flow.overlaps is not None:
        rows.append(("Overlaps; long stands", f"{flow.overlaps:,}; {flow.long_stands:,}"))
    if flow.contacts is not None:
        counts = f"{flow.contacts:,}; {flow.protective_stops:,}; {flow.long_stands:,}"
        rows.append(("Contacts; protective stops; long stands", counts))
    return Table("Parcels", rows)


def chutes(record: Record, most: int | None = None) -> Table:
    """All together, and then the busiest first."""

    def row(name: str, uses: Collection[ChuteUse]) -> Row:
        counts = (sum(one.deliveries for one in uses), sum(one.times_full for one in uses))
        times_s = (sum(one.full_s for one in uses), sum(one.drained_s for one in uses))
        return name, *(f"{count:,}" for count in counts), *(f"{time_s:,.0f} s" for time_s in times_s)

    uses = record.figures.chutes
    busiest = sorted(uses, key=lambda name: -uses[name].deliveries)[:most]
    rows = [row(f"All {len(uses):,}", uses.values()), *(row(name, [uses[name]]) for name in busiest)]
    return Table("Chutes", rows if uses else [], ("deliveries", "times full", "full", "drained"))


def _busiest_chutes(record: Record) -> Table:
    return chutes(record, _BUSIEST_CHUTES)


def _traffic(record: Record) -> Table:
    if (delay := record.figures.traffic_delay) is None:
        return Table("Stood in traffic", [])
    deliveries = sum(one.deliveries for one in record.figures.chutes.values())
    places = {
        "In induct stations' bays": delay.at_inducts_s,
        "In chutes' bays": delay.at_ejects_s,
        "On the way": delay.elsewhere_s,
    }
    rows: list[Row] = [
        (place, f"{lost_s:,.0f} s", number(lost_s / deliveries if deliveries else None, "s"))
        for place, lost_s in places.items()
    ]
    return Table("Stood in traffic", rows, ("all robots", "a delivery"))


def _batteries(record: Record) -> Table:
    if (found := record.figures.batteries) is None:
        return Table("Batteries", [])
    before, after = found.mean_charge_at_warmup, found.mean_charge_at_duration
    points = 100 * (after - before)
    rows: list[Row] = [
        ("Robots that ran flat", f"{found.flat_robots:,} (least charge {percent(found.least_charge)})"),
        ("On chargers, on average", f"{percent(found.share_on_chargers)} of the fleet"),
        (f"Mean charge at {record.start.warmup_s:g} s", f"{before:.1%}"),
        (f"Mean charge at {record.start.duration_s:g} s", f"{after:.1%} ({points:+.1f} points)"),
    ]
    return Table("Batteries", rows)


def _auction(record: Record) -> Table:
    service, churn = record.figures.service, record.figures.churn
    rows: list[Row] = [
        ("Changes of claimant a task", number(service.claimant_changes_a_task)),
        ("  once settled, in its first 5 s", number(service.settled_changes_in_5_s)),
        ("Claims kept", percent(service.claims_kept)),
        ("Longest disagreement", number(record.figures.longest_disagreement_s, "s")),
        ("Islands; merges a minute", f"{number(churn.islands_a_minute)}; {number(churn.merges_a_minute)}"),
        ("Groups, on average", number(churn.mean_groups)),
    ]
    return Table("Claims and islands", rows)


def _who_chose(record: Record) -> Table:
    shares = record.figures.service.who_chose
    return Table("Who chose the carrier", [(CHOOSERS[kind], percent(part)) for kind, part in shares.items()])


def _merges(record: Record) -> Table:
    rows: list[Row] = [
        (
            f"at {merge.t:.0f} s, {f'{merge.nodes:,} nodes' if merge.joined else 'sides out of range'}",
            number(merge.merge_s, "s"),
            f"{merge.disputed_tasks:,}",
            f"{merge.conflicting_claims:,} on {merge.conflicting_tasks:,} tasks",
        )
        for merge in record.figures.merges
    ]
    return Table("Splits that ended", rows, ("merge time", "tasks at odds", "conflicting claims"))


def _contests(record: Record) -> Table:
    rows: list[Row] = []
    for merge in record.figures.merges:
        if not (met := merge.contests) or not met.tasks:
            continue
        rows += [
            (f"At {merge.t:.0f} s, tasks with rival claimants", f"{met.tasks:,}"),
            ("  to the best, or within the margin", f"{met.to_the_best:,}"),
            *((f"  {excuse}", f"{count:,}") for excuse, count in met.excused.items()),
            ("  to a worse claim", f"{met.missed:,}" + "".join(f", as: {miss}" for miss in met.misses[:1])),
            ("  worst excess over the best", number(met.worst_excess_s, "s")),
            ("  bids that positions disprove", f"{met.false_bids:,}"),
        ]
    return Table("Who won when claims met", rows)


def _cost(record: Record) -> Table:
    cost = record.cost
    rows: list[Row] = []
    if record.setup.build:
        rows.append(("Build", record.setup.build))
    if cost.cores is not None:
        rows.append(("Cores, all processes", number(cost.cores)))
    if cost.robot_tx_bytes_s is not None:
        arriving = cost.frames_heard + cost.frames_lost_to_airtime
        lost = cost.frames_lost_to_airtime / max(arriving, 1)
        rows.append(("A robot sends, payload", number(cost.robot_tx_bytes_s, "bytes/s")))
        rows.append(("A robot sends, on the air", number(cost.robot_air_bytes_s, "bytes/s")))
        label = "Frames lost to the airtime cap, or in collisions"
        rows.append((label, f"{cost.frames_lost_to_airtime:,} ({lost:.2%})"))
        if cost.frames_dropped_unsent:
            rows.append(("Frames dropped by a sender's queue", f"{cost.frames_dropped_unsent:,}"))
    if cost.emulator_lag_p99_ms is not None:
        lags = (number(ms, "ms") for ms in (cost.emulator_lag_p99_ms, cost.emulator_lag_max_ms))
        rows.append(("Emulator lag p99; max", "; ".join(lags)))
    return Table("Cost", rows)


def _kinds(record: Record) -> Table:
    rows: list[Row] = [
        (name, f"{kind.processes:,}", number(kind.cores), number(kind.pss_mb_each, "MB"))
        for name, kind in record.cost.by_kind.items()
    ]
    return Table("By kind of process", rows, ("processes", "cores", "PSS each"))


def summary(record: Record) -> str:
    """The report for a terminal: warnings first, the verdict last, where the eye comes to rest."""
    lines = [*warnings(record), title(record)]
    for table in tables(record):
        lines += ["", *table_lines(table)]
    lines += ["", "Promises"]
    for finding in record.judgement.findings:
        lines.append(f"  {finding.promise} {finding.title:<13} {status(finding):<11} {extent(finding)}")
        lines += [f"      {violation}" for violation in finding.violations[:_EXAMPLES]]
    lines += ["", _VERDICTS[record.promises_kept]]
    return "\n".join(lines)


def table_lines(table: Table) -> list[str]:
    rows = [(f"  {row[0]}", *row[1:]) for row in table.rows]
    if table.heads:
        rows.insert(0, (table.title, *table.heads))
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    align = str.rjust if table.heads else str.ljust
    lines = ["  ".join([row[0].ljust(max(widths[0], 35)), *map(align, row[1:], widths[1:])]) for row in rows]
    return [line.rstrip() for line in (lines if table.heads else [table.title, *lines])]
