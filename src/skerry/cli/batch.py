"""`skerry batch` submits, cancels or redirects the tasks of a CSV file, and prints an answer for each.

A fault in the file is refused before anything changes. The exit status is the highest of the tasks' own.
"""

import json
import re
from collections.abc import Sequence
from datetime import datetime
from pathlib import Path
from typing import Any, get_args

import click

from skerry.cli.api_commands import exit_status, site_command
from skerry.cli.task_words import tasks_in_words
from skerry.client import Client, Redirection, Reply, SortPlan, Submission, Task
from skerry.client.batches import Action, Write, change_of
from skerry.client.sort_plan import route_fields
from skerry.client.threads import side_by_side
from skerry.client.transport import task_path
from skerry.model.csv_file import WrittenCell, letters_of, names_in, reading_csv
from skerry.model.errors import BadInput
from skerry.model.node_labels import NodeLabels
from skerry.model.rfc_3339 import checked_time
from skerry.model.task_id import NEWEST, is_barcode

_MOST_MB = 5
_READS_AT_ONCE = 8

_NAMING = ("barcode", "induct", "attempt")
_ROUTE = ("eject", "overflow", "destination", "requires")
_COLUMNS: dict[Action, tuple[str, ...]] = {
    "submit": (*_NAMING, *_ROUTE, "priority", "cutoff", "scanned_at"),
    "cancel": (*_NAMING, "uid"),
    "redirect": (*_NAMING, "uid", *_ROUTE),
}
_SYNONYMS = {
    "id": "barcode",
    "chute": "eject",
    "chutes": "eject",
    "ejects": "eject",
    "scannedat": "scanned_at",
}
_ROUNDED = re.compile(r"[0-9]([.,][0-9]+)?[Ee]\+[0-9]{2,3}")  # what a spreadsheet makes of a long number
_WHOLE_NUMBER = re.compile("([+-]?[0-9]{1,18})([.,]00?)?")  # 2.000 could mean two thousand
_SHORT_OFFSET = re.compile(r"([+-][0-9]{2})([0-9]{2})?$")  # as PostgreSQL and strftime write a zone
_WITH_SPACES = "with_spaces"  # in a change's line: the barcode, if the spaces around it are no strays

_Line = dict[str, Any]
"""The cells of one line that are not empty, by the names of the client's arguments."""


@site_command
@click.argument("action", type=click.Choice(get_args(Action)))
@click.argument("csv", type=click.Path(path_type=Path))
@click.option("--induct", metavar="NAME", help="The station, for lines that name none.")
@click.option("--sort-plan", metavar="CSV", help="Take each destination's chutes from this file.")
def batch(
    client: Client, as_json: bool, action: Action, csv: Path, induct: str | None, sort_plan: str | None
) -> int:
    """Submit, cancel or redirect many tasks. CSV has a line for each.

    Its header names the columns: barcode, and any options of the command for one task, such as induct,
    attempt and eject. Give every submission a scanned_at, which a station that has forgotten old tasks
    requires.
    """
    plan = None if sort_plan is None else SortPlan(sort_plan, client.labels)
    lines = _read_lines(client, csv, action, induct, plan)
    if action == "submit":
        replies = client.batches.send(action, [Submission(**line, sort_plan=plan).write() for line in lines])
    else:
        replies = _change(client, action, lines, plan)
    answers = [
        _answer(line, reply, as_json, client.labels) for line, reply in zip(lines, replies, strict=True)
    ]
    click.echo("".join(f"{answer}\n" for answer in answers), nl=False)
    return max(map(exit_status, replies), default=0)


def _answer(line: _Line, reply: Reply, as_json: bool, labels: NodeLabels) -> str:
    if as_json:
        return json.dumps(
            {"id": line["barcode"], "induct": line["induct"], "status": reply.status, **reply.body}
        )
    if reply.ok:
        return tasks_in_words(reply.body, labels)
    induct, detail = labels.label(line["induct"]), labels.in_text(reply.detail)
    return f"{line['barcode']} ({induct}): {reply.status or 'unknown'}: {detail}"


def _change(client: Client, action: Action, lines: Sequence[_Line], plan: SortPlan | None) -> list[Reply]:
    """Each task is read first, so that no repeat of its write can find a newer attempt."""

    def write_for(line: _Line, task: Task) -> Write:
        route = {name: line[name] for name in _ROUTE if name in line}
        return change_of(task) if action == "cancel" else Redirection(task, **route, sort_plan=plan).write()

    replies = _read_tasks(client, lines)
    tasks = {place: reply.body_as(Task) for place, reply in enumerate(replies) if reply.ok}
    writes = [write_for(lines[place], task) for place, task in tasks.items()]
    for (place, task), reply in zip(tasks.items(), client.batches.send(action, writes), strict=True):
        advice = (
            f"{reply.detail}. Repeat it with the uid {task.uid}"  # the barcode may have come again by then
        )
        replies[place] = Reply.problem(reply.status, advice) if reply.unknown else reply
    return replies


def _read_tasks(client: Client, lines: Sequence[_Line]) -> list[Reply]:
    failures: dict[str, Reply] = {}  # by station, since each further read would take as long to fail

    def read(line: _Line, barcode: str) -> Reply:
        path = task_path(barcode, line.get("attempt", NEWEST), uid=line.get("uid", ""))
        reply = failures.get(induct := line["induct"]) or client.transport.read_to_change(induct, path)
        if reply.unknown:
            failures[induct] = reply
        return reply

    def read_the_one_meant(line: _Line) -> Reply:
        if _WITH_SPACES not in line or (other := read(line, line[_WITH_SPACES])).has_no_task:
            return read(line, line["barcode"])
        doubt = f"a task has the barcode {line[_WITH_SPACES]!r}. Put the one that you mean in double quotes"
        return Reply.problem(422, doubt) if other.ok else other

    return side_by_side(read_the_one_meant, lines, _READS_AT_ONCE)


def _read_lines(
    client: Client, path: Path, action: Action, induct: str | None, plan: SortPlan | None
) -> list[_Line]:
    lines = []
    require = client.transport.require_station if action == "submit" else client.transport.require_ledger
    with reading_csv(path, _MOST_MB) as table:
        columns = _columns(next(table.rows, []), action)
        for cells in table.rows:
            if any(cell for place, cell in enumerate(cells) if not any(columns[place : place + 1])):
                raise BadInput("has a cell in a column with no heading. Put spaces between a task's chutes")
            for place, (column, cell) in enumerate(zip(columns, cells, strict=False)):
                if "'" in cell:
                    _refuse_an_apostrophe(column, table.as_written(place))
            line: _Line = {
                name: _value(name, cell) for name, cell in zip(columns, cells, strict=False) if cell
            }
            if "barcode" not in line or not line.setdefault("induct", induct):
                raise BadInput("expected a barcode, and its station in a column 'induct' or in --induct")
            line["induct"] = client.labels.name(line["induct"])
            require(line["induct"])
            line |= _barcodes_in(table.as_written(columns.index("barcode")), action)
            if action != "cancel":
                route_fields(line.get("eject", ()), None, line.get("destination"), None, plan)
            lines.append(line)
    return lines


def _refuse_an_apostrophe(column: str, cell: WrittenCell) -> None:
    if (text := cell.text.strip()).startswith("'") and not cell.is_formula:
        raise BadInput(
            f"{column}: {text[:80]!r}: reports and spreadsheets put an apostrophe before text. Remove it, "
            f'or write ="{text[:80]}" if it belongs there'
        )


def _barcodes_in(cell: WrittenCell, action: Action) -> _Line:
    """A barcode may begin or end with a space. Within quotes it does, and elsewhere that is unlikely."""
    barcode = cell.text if cell.is_quoted else cell.text.strip()
    rounded = _ROUNDED.fullmatch(barcode)
    if rounded and (rounded[1] or not cell.is_quoted):  # a spreadsheet may quote a fraction by itself
        way_out = "" if rounded[1] else ", or put a barcode that is meant in double quotes"
        raise BadInput(
            f"barcode: {barcode!r}: a spreadsheet has rounded it. Format that column as text{way_out}"
        )
    may_be_another = action != "submit" and barcode != cell.text and is_barcode(cell.text)
    return {"barcode": barcode, _WITH_SPACES: cell.text} if may_be_another else {"barcode": barcode}


def _columns(header: Sequence[str], action: Action) -> list[str]:
    """A column that would be ignored is refused, since its author means something by it."""
    columns = [_SYNONYMS.get(letters, letters) for letters in map(letters_of, header)]
    for place, (cell, column) in enumerate(zip(header, columns, strict=True)):
        if cell and (column not in _COLUMNS[action] or column in columns[:place]):
            raise BadInput(
                f"{cell[:80]!r}: expected a header with some of {', '.join(_COLUMNS[action])}, each once"
            )
    if "barcode" not in columns:
        raise BadInput("expected a header with a column 'barcode'")
    return columns


def _value(column: str, cell: str) -> object:
    try:
        match column:
            case "attempt" | "priority":
                if not (number := _WHOLE_NUMBER.fullmatch(cell)):
                    raise ValueError("expected a whole number")
                return int(number[1])
            case "cutoff" | "scanned_at":
                return datetime.fromisoformat(checked_time(_SHORT_OFFSET.sub(_in_full, cell)).upper())
            case "eject" | "requires":
                return names_in(cell)
            case "induct" | "overflow":
                return cell.lower()
    except ValueError as error:
        raise BadInput(f"{column}: {cell[:80]!r}: {error}") from None
    return cell


def _in_full(offset: re.Match[str]) -> str:
    return f"{offset[1]}:{offset[2] or '00'}"
