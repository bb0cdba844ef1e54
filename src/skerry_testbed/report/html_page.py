"""report.html: one file that needs nothing else, not even a script."""

import base64
import json
from collections.abc import Iterable
from html import escape
from importlib.resources import files

from matplotlib.figure import Figure

from skerry_testbed.report import plots
from skerry_testbed.report.run_record import Record
from skerry_testbed.report.tables import (
    Row,
    Table,
    chutes,
    extent,
    number,
    percent,
    status,
    tables,
    title,
    warnings,
)


def page(record: Record) -> str:
    parcel_metrics = record.measured_parcels
    waits = {
        "belt wait": [parcel.belt_wait_s for parcel in parcel_metrics],
        "dock bound": [parcel.dock_bound_s for parcel in parcel_metrics],
    }
    allocations = {
        "groups of 10 robots or more": [one.allocation_s for one in parcel_metrics if not one.small_group],
        "smaller groups": [parcel.allocation_s for parcel in parcel_metrics if parcel.small_group],
    }
    halves = [plots.tails("Belt wait and the dock bound", waits), plots.stations(record)]
    if any(parcel.slack_s is not None for parcel in parcel_metrics):
        halves.append(plots.slack_at_delivery(record))
    if record.setup.radio:
        halves += [plots.tails("Allocation time", allocations), plots.islands(record)]
    parts = [
        _tiles(record),
        _promises(record),
        plot_html(plots.belt_wait_over_time(record)),
        *([plot_html(plots.batteries(record))] if record.batteries else []),
        *([plot_html(plots.chutes(record))] if record.figures.chutes else []),
        *([plot_html(plots.lost_time(record, delay))] if (delay := record.figures.traffic_delay) else []),
        grid_html(map(plot_html, halves)),
        grid_html(map(table_html, tables(record))),
        *_appendix(record),
    ]
    return document(title(record), warnings(record), parts)


def document(heading: str, notes: Iterable[str], parts: Iterable[str]) -> str:
    style = files(__package__).joinpath("page.css").read_text(encoding="utf-8")
    lines = [
        '<!doctype html><html lang="en"><meta charset="utf-8">',
        '<meta name="viewport" content="width=device-width, initial-scale=1">',
        f"<title>Skerry: {escape(heading)}</title><style>{style}</style><main>",
        *(f'<p class="warning">{escape(note)}</p>' for note in notes),
        f"<h1><span>Skerry</span> {escape(heading)}</h1>",
        *parts,
        "</main></html>",
    ]
    return "\n".join(lines)


def grid_html(parts: Iterable[str]) -> str:
    return f'<div class="grid">{"".join(parts)}</div>'


def plot_html(figure: Figure) -> str:
    data = base64.b64encode(plots.svg(figure)).decode()
    name = escape(figure.axes[0].get_title("left"))
    return f'<section><img alt="{name}" src="data:image/svg+xml;base64,{data}"></section>'


def table_html(table: Table) -> str:
    def row(tag: str, cells: Row) -> str:
        return f"<tr>{''.join(f'<{tag}>{escape(cell)}</{tag}>' for cell in cells)}</tr>"

    heads = row("th", (table.title, *(table.heads or [""] * (len(table.rows[0]) - 1))))
    return f"<section><table>{heads}{''.join(row('td', cells) for cells in table.rows)}</table></section>"


def _tiles(record: Record) -> str:
    service, flow = record.figures.service, record.figures.flow
    verdicts = {True: ("none broken", "kept"), False: ("BROKEN", "broken"), None: ("NO VERDICT", "broken")}
    tiles = [
        ("promises", *verdicts[record.promises_kept]),
        ("belt wait p99", number(service.belt_wait_s.p99, "s"), ""),
        ("dock bound p99", number(service.dock_bound_s.p99, "s"), ""),
        (f"allocation p99, of {service.allocation_s.count:,}", number(service.allocation_s.p99, "s"), ""),
        (f"delivered, of {flow.saved:,} saved", percent(flow.share_delivered), ""),
    ]
    cells = (f'<section><b class="{mood}">{value}</b>{name}</section>' for name, value, mood in tiles)
    return f'<div class="tiles">{"".join(cells)}</div>'


def _promises(record: Record) -> str:
    rows = []
    for finding in record.judgement.findings:
        mood = {"kept": "kept", "BROKEN": "broken"}.get(finding.status, "")
        examples = "".join(f"<li>{escape(str(violation))}</li>" for violation in finding.violations[:8])
        rows.append(
            f'<tr><td>{finding.promise}. {finding.title}</td><td><b class="{mood}">{status(finding)}</b></td>'
            f"<td>{escape(extent(finding))}{examples and f'<ul>{examples}</ul>'}</td></tr>"
        )
    heads = "<tr><th>Promise</th><th></th><th>How much was judged</th></tr>"
    return f'<section><table class="promises">{heads}{"".join(rows)}</table></section>'


def _appendix(record: Record) -> list[str]:
    faults: list[Row] = [
        (f"{s.kind} {s.target}", number(s.start, "s"), number(s.end, "s"), f"{s.hit} of {s.wanted or s.hit}")
        for s in record.faults
    ]
    counters: list[Row] = [(name, f"{count:,}") for name, count in record.counters.items()]
    scenario = escape(json.dumps(record.setup.scenario, indent=2, default=str))
    folded = {
        "Every chute": record.figures.chutes and table_html(chutes(record)),
        "Faults": faults and table_html(Table("Fault", faults, ("from", "to", "nodes hit"))),
        "The nodes' counters": counters and table_html(Table("Counter", counters)),
        "The scenario": record.setup.scenario and f"<section><pre>{scenario}</pre></section>",
    }
    return [f"<details><summary>{name}</summary>{html}</details>" for name, html in folded.items() if html]
