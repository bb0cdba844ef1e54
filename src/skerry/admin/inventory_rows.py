"""The rows of an inventory, as text. Each knows where its cells are, so that a refusal can say."""

import re
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from difflib import get_close_matches
from pathlib import Path
from typing import NamedTuple

from skerry.model.csv_file import letters_of, reading_csv
from skerry.model.errors import BadInput
from skerry.runtime.drivers.plugins import Port

TABLES = (*map(str, Port), "tls")
"""A heading such as `vehicle.broker` is a key of one of these tables in the node's own file."""

_MOST_MB = 10
_MOST_COLUMNS = 256
_MOST_ROWS = 1 << 16  # a node's number has 16 bits
_HEADINGS = {
    "name": ("name", "node", "nodename"),
    "kind": ("kind", "type"),
    "label": ("label",),
    "host": ("host", "hostname", "ip", "ipaddress", "address"),
    "zone": ("zone",),
    "capabilities": ("capabilities", "capability"),
    "load_positions": ("loadpositions",),
    "x": ("x",),
    "y": ("y",),
    "at": ("at",),
    "heading_deg": ("headingdeg", "heading"),
    "radio_interface": ("radiointerface",),
    "trust_lifts": ("trustlifts",),
}
_COLUMNS = {heading: column for column, headings in _HEADINGS.items() for heading in headings}


class Row(NamedTuple):
    path: Path
    line: int
    cells: Mapping[str, str]  # those that are not empty, by column
    headings: Mapping[str, str]  # how to point a person at each column

    def refusal(self, column: str, why: object) -> BadInput:
        where = self.headings.get(column, f"the missing column {column!r}")
        return BadInput(f"{self.path}:{self.line}: {where}: {why}")

    @contextmanager
    def cell(self, column: str) -> Iterator[str]:
        """Its text. Bad input is blamed on it meanwhile."""
        try:
            yield self.cells.get(column, "")
        except BadInput as error:
            raise self.refusal(column, error) from None

    def first_filled(self, *columns: str) -> str:
        """Or else the first that the file has."""
        return max(columns, key=lambda column: (column in self.cells, column in self.headings))


def read_rows(path: Path, warn: Callable[[str], None]) -> list[Row]:
    rows = []
    with reading_csv(path, _MOST_MB) as table:
        columns = _columns(header := next(table.rows, []))
        headings = {column: _heading(place, header) for place, column in enumerate(columns)}
        for cells in table.rows:
            for place, cell in enumerate(cells):
                if cell and not any(header[place : place + 1]):
                    advice = "Put spaces between a robot's capabilities"
                    raise BadInput(f"column {place + 1}: {cell[:80]!r} is under no heading. {advice}")
            filled = {column: cell for column, cell in zip(columns, cells, strict=False) if column and cell}
            if filled:
                rows.append(Row(path, table.line(), filled, headings))
            if len(rows) > _MOST_ROWS:
                raise BadInput(f"a site has fewer than {_MOST_ROWS:,} nodes")
    for heading, column in zip(header, columns, strict=True):
        if heading and not column:
            warn(f"{path}: the column {heading[:80]!r} is ignored.")
    return rows


def _heading(place: int, header: Sequence[str]) -> str:
    return f"column {place + 1} ({repr(header[place][:80])[1:-1]})"


def _columns(header: Sequence[str]) -> list[str]:
    """What each column holds, or nothing if it is the hub's own, such as an asset's number."""
    if len(header) > _MOST_COLUMNS:
        raise BadInput(f"has {len(header)} columns: expected at most {_MOST_COLUMNS}")
    dotted = tuple(f"{table}." for table in TABLES)
    columns = [
        re.sub("[ -]", "_", cell.lower())
        if cell.lower().startswith(dotted)
        else _COLUMNS.get(letters_of(cell), "")
        for cell in header
    ]
    absent = [heading for heading, column in _COLUMNS.items() if column not in columns and len(heading) > 2]
    for place, (cell, column) in enumerate(zip(header, columns, strict=True)):
        if column in columns[:place] and column:
            raise BadInput(
                f"{_heading(place, header)}: {_heading(columns.index(column), header)} means the same"
            )
        if column:
            continue
        table, dot, _ = cell[:80].lower().partition(".")
        like = [_COLUMNS[one] for one in get_close_matches(letters_of(cell[:80]), absent, 1, cutoff=0.75)]
        like += [f"{one}.kind" for one in map(str, Port) if letters_of(cell) == f"{one}kind"]
        if like := like or get_close_matches(table, TABLES if dot else (), 1, cutoff=0.75):
            raise BadInput(f"{_heading(place, header)}: expected {like[0]!r}, or a heading that is unlike it")
    if "host" not in columns or not {"name", "kind"} & set(columns):
        raise BadInput(
            "expected a header as the first row, with a column 'host', and a column 'name' or 'kind'"
        )
    return columns
