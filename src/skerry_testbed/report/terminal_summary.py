"""The report for a terminal: warnings first, the verdict last, where the eye comes to rest."""

from skerry_testbed.report.run_record import Record
from skerry_testbed.report.tables import Table, extent, status, tables, title, warnings

_EXAMPLES = 3


def summary(record: Record) -> str:
    lines = [*warnings(record), title(record)]
    for table in tables(record):
        lines += ["", *table_lines(table)]
    lines += ["", "Promises"]
    for finding in record.judgement.findings:
        lines.append(f"  {finding.promise} {finding.title:<13} {status(finding):<11} {extent(finding)}")
        lines += [f"      {violation}" for violation in finding.violations[:_EXAMPLES]]
    lines += ["", "No promise was broken." if record.judgement.kept else "A PROMISE WAS BROKEN."]
    return "\n".join(lines)


def table_lines(table: Table) -> list[str]:
    rows = [(f"  {row[0]}", *row[1:]) for row in table.rows]
    if table.heads:
        rows.insert(0, (table.title, *table.heads))
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    align = str.rjust if table.heads else str.ljust
    lines = ["  ".join([row[0].ljust(max(widths[0], 35)), *map(align, row[1:], widths[1:])]) for row in rows]
    return [line.rstrip() for line in (lines if table.heads else [table.title, *lines])]
