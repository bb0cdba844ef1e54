"""A *sort plan* says which chutes serve each destination. Only clients read it: a task carries its chutes.

It is a CSV file, which docs/chutes.md describes:

    destination,eject,overflow
    LEEDS,eject-3 eject-13,eject-0
"""

import re
from collections.abc import Iterator, Mapping, Sequence
from difflib import get_close_matches
from pathlib import Path
from typing import NamedTuple

from skerry.api_schema import FloorPlan
from skerry.model.capabilities import check_capability
from skerry.model.csv_file import letters_of, names_in, reading_csv
from skerry.model.errors import BadInput
from skerry.model.node_labels import NO_LABELS, NodeLabels
from skerry.model.tasks import DESTINATION_BYTES, EJECTS_MAX, REQUIRES_MAX

_MOST_MB = 5
_MOST_COLUMNS = 256
_SUGGESTS_AMONG = 5000  # a search for a like name among more would delay the refusal
_EJECT = re.compile("eject-(0|[1-9][0-9]{0,4})")
_HEADINGS = {
    "destination": ("destination", "destinations", "dest"),
    "eject": ("eject", "ejects", "ejectstation", "ejectstations", "chute", "chutes"),
    "overflow": ("overflow", "overflowchute", "overfloweject"),
    "requires": ("requires", "requirement", "requirements"),
}
_COLUMNS = {heading: column for column, headings in _HEADINGS.items() for heading in headings}
_TELLTALES = {"overflow": "overflow", "require": "requires", "capabilit": "requires"}  # parts of headings
_ORDINAL = re.compile(r"[\W_][A-Za-z]\W*$")
_REMARKS = ("note", "comment", "old")  # columns whose headings begin so may hold anything

Names = str | Sequence[str]
"""One name, or several."""


class Destination(NamedTuple):
    name: str
    ejects: tuple[str, ...] = ()
    overflow: str | None = None
    requires: tuple[str, ...] = ()


class SortPlan(Mapping[str, Destination]):
    """The destinations of a file, by their names in any case. A bad file raises `BadInput` with its line.

    With a client's `labels`, the file may call chutes by those.
    """

    def __init__(self, path: Path | str, labels: NodeLabels = NO_LABELS) -> None:
        self.path, self._labels = Path(path), labels
        self._destinations: dict[str, Destination] = {}
        with reading_csv(self.path, _MOST_MB) as table:
            columns = _columns(header := next(table.rows, []))
            for cells in table.rows:
                _check_ignored(header, columns, cells, labels)
                self._add(_row(columns, cells))
        if not self._destinations:
            raise BadInput(f"{path}: has no destinations: expected at least one line below the header")

    def __getitem__(self, name: str) -> Destination:
        return self._destinations[_key(name)]

    def __iter__(self) -> Iterator[str]:
        return (destination.name for destination in self._destinations.values())

    def __len__(self) -> int:
        return len(self._destinations)

    def look_up(self, name: str) -> Destination:
        if name in self:
            return self[name]
        like = get_close_matches(_key(name), self._destinations, 1) if len(self) <= _SUGGESTS_AMONG else []
        hint = f". Did you mean {self[like[0]].name!r}?" if like else ""
        raise BadInput(f"{self.path}: has no destination {name!r}{hint}")

    def faults_on(self, floor: FloorPlan) -> Iterator[str]:
        """Why a site would refuse tasks for some of these destinations."""
        closed, kinds = set(floor.closed), set(map(frozenset, floor.capabilities.values()))
        for name, ejects, overflow, requires in self._destinations.values():
            for eject in (*ejects, overflow) if overflow else ejects:
                if eject not in floor.ejects or eject in closed:
                    yield f"{name}: {eject} is {'closed' if eject in closed else 'not on this site'}"
            if requires and not any(kind.issuperset(requires) for kind in kinds):
                yield f"{name}: no robot has {' and '.join(requires)}"

    def _chutes(self, cell: str) -> tuple[str, ...]:
        return tuple(map(self._labels.name, names_in(cell)))

    def _add(self, row: Mapping[str, str]) -> None:
        """A destination may have several lines, such as one for each chute."""
        name, ejects, requires = row["destination"], self._chutes(row["eject"]), names_in(row["requires"])
        if not (name and name.isprintable() and len(name.encode()) <= DESTINATION_BYTES):
            raise BadInput(f"destination: {name[:80]!r}: expected text of 1 to {DESTINATION_BYTES} bytes")
        known = self.get(name) or Destination(name)
        overflows = names_in(known.overflow or "", *self._chutes(row["overflow"]))
        _check_ejects("eject", ejects or ("",))
        _check_ejects("overflow", overflows)
        for capability in requires:
            check_capability(capability)
        ejects, requires = names_in(*known.ejects, *ejects), names_in(*known.requires, *requires)
        limits = (
            ("eject", ejects, EJECTS_MAX),
            ("overflow", overflows, 1),
            ("requires", requires, REQUIRES_MAX),
        )
        for column, names, most in limits:
            if len(names) > most:
                raise BadInput(f"{column}: {name} has {len(names)}: expected at most {most}")
        self._destinations[_key(name)] = Destination(
            known.name, ejects, next(iter(overflows), None), requires
        )


def route_fields(
    eject: Names,
    overflow: str | None,
    destination: str | None,
    requires: Names | None,
    sort_plan: SortPlan | None,
    *,
    is_redirect: bool = False,
) -> dict[str, object]:
    """Those fields of a submission or a redirect. A plan's requirements add to the parcel's own.
    If a redirect gives no `requires`, only the station knows those, so it does the adding."""
    ejects, required = _several(eject), None if requires is None else _several(requires)
    added = None
    if sort_plan is None and not ejects:
        raise BadInput("expected an eject station, or else a destination and a sort plan")
    if sort_plan is not None:
        if ejects or not destination:
            raise BadInput("with a sort plan, expected a destination and no eject station")
        planned = sort_plan.look_up(destination)
        destination, ejects, overflow = planned.name, planned.ejects, overflow or planned.overflow
        if planned.requires and is_redirect and required is None:
            added = planned.requires
        elif planned.requires:
            required = tuple(sorted({*planned.requires, *(required or ())}))
    optional = {
        "overflow": overflow,
        "destination": destination,
        "requires": required,
        "also_requires": added,
    }
    given = {field: value for field, value in optional.items() if value is not None}
    return {"eject": ejects[0] if len(ejects) == 1 else ejects, **given}


def _several(names: Names) -> tuple[str, ...]:
    return (names,) if isinstance(names, str) else tuple(names)


def _key(name: str) -> str:
    return " ".join(name.casefold().split())


def _columns(header: Sequence[str]) -> list[str]:
    """What each column holds, or nothing if it is ignored. Chutes may have several, such as "Chute B"."""
    if len(header) > _MOST_COLUMNS:
        raise BadInput(f"has {len(header)} columns: expected at most {_MOST_COLUMNS}")
    headings = [letters_of(_ORDINAL.sub("", cell)).rstrip("0123456789") for cell in header]
    columns = [_COLUMNS.get(heading, "") for heading in headings]
    if columns.count("destination") != 1 or "eject" not in columns:
        raise BadInput("expected a header with one column 'destination', and a column 'eject' or 'chute'")
    absent = [heading for heading, column in _COLUMNS.items() if column not in columns]
    for cell, heading, column in zip(header, headings, columns, strict=True):
        told = [meant for part, meant in _TELLTALES.items() if part in heading and meant not in columns]
        if not column and (like := told or get_close_matches(heading, absent, 1, cutoff=0.75)):
            raise BadInput(f"{cell!r}: expected {_COLUMNS[like[0]]!r}, or a name that is unlike it")
    return columns


def _check_ignored(
    header: Sequence[str], columns: Sequence[str], cells: Sequence[str], labels: NodeLabels
) -> None:
    """No chute is left out in silence. A spreadsheet pads its header with empty cells, if further chutes were
    typed beside the first."""
    for heading, column, cell in zip(header, columns, cells, strict=False):
        if column or letters_of(heading).startswith(_REMARKS):
            continue
        if not any(_EJECT.match(labels.name(first)) for first in names_in(cell)[:1]):
            continue
        if not heading:
            raise BadInput(f"{cell[:80]!r} is in a column with no heading: expected one such as 'Chute 2'")
        raise BadInput(
            f"{cell[:80]!r} is in the unknown column {heading[:80]!r}: expected a heading such as 'Chute 2' "
            "or 'Overflow', or 'Notes' if the column is to be ignored"
        )


def _row(columns: Sequence[str], cells: Sequence[str]) -> dict[str, str]:
    if any(cells[len(columns) :]):
        advice = "Put spaces between a destination's chutes"
        raise BadInput(f"has {len(cells)} columns: expected {len(columns)}, as in the header. {advice}")
    row = dict.fromkeys(_HEADINGS, "")
    for column, cell in zip(columns, cells, strict=False):
        if column:
            row[column] = " ".join(f"{row[column]} {cell}".split())
    return row


def _check_ejects(column: str, names: Sequence[str]) -> None:
    for name in names:
        if not _EJECT.fullmatch(name):
            raise BadInput(
                f"{column}: {name[:80]!r}: expected an eject station's name, such as eject-13, or its label "
                "in endpoints.json. A program gives those as `SortPlan(path, client.labels)`"
            )
