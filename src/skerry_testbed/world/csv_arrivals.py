"""Reads the arrivals that a scenario replays from CSV files. scenarios/FORMAT.md describes the columns."""

import csv
import logging
import re
from collections.abc import Mapping
from datetime import datetime
from difflib import SequenceMatcher
from pathlib import Path
from typing import NamedTuple

from skerry.floors.floor import Floor
from skerry.model.csv_file import letters_of, names_in, reading_csv
from skerry.model.errors import BadInput
from skerry.model.node_names import NodeId, name_of
from skerry.model.tasks import EJECTS_MAX
from skerry_testbed.world.scenario import MOST_TASKS, OVERSIZE, ReplaySpec

log = logging.getLogger(__name__)

_REQUIRED = ("time", "induct", "eject")
_CUTOFFS = ("cutoff", "cutoff_s")
_KNOWN = (*_REQUIRED, *_CUTOFFS, "overflow", "requires")
_DECIMAL_COMMA = re.compile(r"\d+,\d+")
_THOUSANDS = re.compile(r"[1-9]\d{0,2}[.,]\d{3}")
_LATEST_S = 1e7
_MOST_MB = 500


class Sorting(NamedTuple):
    """What a task has beyond its first chute."""

    others: tuple[NodeId, ...] = ()
    overflow: NodeId | None = None
    is_oversize: bool = False


class ReplayedArrival(NamedTuple):
    at_s: float
    induct: NodeId
    eject: NodeId
    cutoff_s: float  # from the submission
    sorting: Sorting


class _Time(NamedTuple):
    seconds: float
    is_date: bool


class _BadCell(BadInput):
    def __init__(self, column: str, text: str, expected: str) -> None:
        super().__init__(f"{column}: {text!r}: expected {expected}")


def read_arrivals(spec: ReplaySpec, floor: Floor, duration_s: float) -> list[ReplayedArrival]:
    """The rows that arrive within `duration_s`. Every row is checked, also those that come later."""
    rows = _read_rows(spec, floor)
    if not rows:
        raise BadInput(f"{spec.csv}: has no arrivals: expected at least one line below the header")
    origin_s = min(time.seconds for time, *_ in rows) if rows[0][0].is_date else 0.0
    arrivals = [
        ReplayedArrival(spec.from_s + (time.seconds - origin_s), induct, eject, cutoff_s, sorting)
        for time, induct, eject, cutoff_s, sorting in rows
    ]
    if (first_s := min(arrival.at_s for arrival in arrivals)) > duration_s:
        expected = f"one within duration_s ({duration_s:g})"
        raise BadInput(f"{spec.csv}: the first arrival is at {first_s:g} s: expected {expected}")
    played = [arrival for arrival in arrivals if arrival.at_s <= duration_s]
    if late := len(arrivals) - len(played):
        log.warning("%s: rows after duration_s are left out: %d of %d", spec.csv, late, len(arrivals))
    return played


def _read_rows(spec: ReplaySpec, floor: Floor) -> list[tuple[_Time, NodeId, NodeId, float, Sorting]]:
    inducts, ejects = ({name_of(node): node for node in ids} for ids in (floor.induct_ids, floor.eject_ids))
    rows: list[tuple[_Time, NodeId, NodeId, float, Sorting]] = []
    # Only columns that are ignored can hold more than ASCII.
    with reading_csv(Path(spec.csv), _MOST_MB, errors="replace") as (lines, delimiter, _, _):
        width = len(header := _header(next(lines, [])))
        while not header[-1]:  # a delimiter may end some lines and not others
            header.pop()
        if ignored := [] if set(_CUTOFFS) & set(header) else [c for c in header if c not in ("", *_KNOWN)]:
            message = "%s: no column is named 'cutoff', so each task gets %g s. Ignored: %s"
            log.warning(message, spec.csv, spec.cutoff_s, ", ".join(ignored))
        for cells in lines:
            if len(cells) < len(header) or any(cells[width:]):
                raise csv.Error(f"has {len(cells)} columns: expected {len(header)}, as in the header")
            if len(rows) >= MOST_TASKS:
                raise csv.Error(f"expected at most {MOST_TASKS:,} arrivals")
            row = dict(zip(header, cells, strict=False))
            if delimiter != ",":
                row |= {
                    column: _with_point(row, column, delimiter) for column in {"time", *_CUTOFFS} & row.keys()
                }
            time = _time(row, "time", like=rows[0][0] if rows else None)
            induct, (eject, sorting) = _station("induct", row["induct"], inducts), _chutes(row, ejects)
            rows.append((time, induct, eject, _cutoff_s(row, time, spec.cutoff_s), sorting))
    return rows


def _header(cells: list[str]) -> list[str]:
    """A name counts in any case, and with any spaces or punctuation, as in "Cut-off (s)"."""
    known = {letters_of(column): column for column in _KNOWN}
    header = [known.get(letters_of(cell), cell.strip()) for cell in cells]
    for column in _REQUIRED:
        if header.count(column) != 1:
            example = "time,induct,eject,cutoff"
            raise csv.Error(f"expected a header that names the column {column!r} once, such as {example}")
    cutoffs = [column for column in header if column in _CUTOFFS]
    if len(cutoffs) > 1:
        raise csv.Error(f"has {len(cutoffs)} columns for the cutoff: expected one")
    if not cutoffs and (unclear := next(filter(_resembles_cutoff, header), None)):
        raise csv.Error(
            f"{unclear!r}: expected 'cutoff' for a time, or 'cutoff_s' for seconds after the row's time"
        )
    return header


def _resembles_cutoff(name: str) -> bool:
    letters = letters_of(name)
    return "cutoff" in letters or SequenceMatcher(None, letters, "cutoff").ratio() > 0.8


def _with_point(row: Mapping[str, str], column: str, delimiter: str) -> str:
    """Spreadsheets use semicolons just where the comma is the decimal mark. Tabs don't tell."""
    text = row[column]
    decimal_mark, other_mark = ("comma", ".") if delimiter == ";" else ("point", ",")
    if other_mark in text and _THOUSANDS.fullmatch(text):
        raise _BadCell(column, text, f"a decimal {decimal_mark}, and no mark between thousands")
    return text.replace(",", ".") if _DECIMAL_COMMA.fullmatch(text) else text


def _time(row: Mapping[str, str], column: str, like: _Time | None) -> _Time:
    text = row[column]
    try:
        time = _Time(float(text), is_date=False)
    except ValueError:
        try:
            date = datetime.fromisoformat(text)
        except ValueError:
            raise _BadCell(column, text, "seconds, or a time such as 2030-01-31T17:00:00Z") from None
        if date.tzinfo is None:
            raise _BadCell(column, text, "a time with its zone, such as 2030-01-31T17:00:00Z") from None
        time = _Time(date.timestamp(), is_date=True)
    if like is not None and like.is_date != time.is_date:
        raise _BadCell(column, text, f"{'a date' if like.is_date else 'seconds'}, like the first row's time")
    if not (time.is_date or 0 <= time.seconds <= _LATEST_S):
        raise _BadCell(column, text, f"0 to {_LATEST_S:,.0f} seconds")
    return time


def _chutes(row: Mapping[str, str], ejects: Mapping[str, NodeId]) -> tuple[NodeId, Sorting]:
    first, *others = (_station("eject", name, ejects) for name in names_in(row["eject"]) or ("",))
    if len(others) >= EJECTS_MAX:
        raise _BadCell("eject", row["eject"], f"at most {EJECTS_MAX} stations")
    overflow = _station("overflow", row["overflow"], ejects) if row.get("overflow") else None
    if (requires := names_in(row.get("requires", ""))) not in ((), (OVERSIZE,)):
        raise _BadCell("requires", row["requires"], f"{OVERSIZE!r} or nothing")
    return first, Sorting(tuple(others), overflow, bool(requires))


def _station(column: str, name: str, stations: Mapping[str, NodeId]) -> NodeId:
    if name.lower() not in stations:
        names = list(stations)
        raise _BadCell(column, name, f"one of the map's stations, {names[0]} to {names[-1]}")
    return stations[name.lower()]


def _cutoff_s(row: Mapping[str, str], time: _Time, default_s: float) -> float:
    if row.get("cutoff_s"):
        if (after := _time(row, "cutoff_s", like=None)).is_date:
            raise _BadCell("cutoff_s", row["cutoff_s"], "seconds. A column of times is named 'cutoff'")
        return after.seconds
    if not row.get("cutoff"):
        return default_s
    cutoff_s = _time(row, "cutoff", like=time).seconds - time.seconds
    if not 0 <= cutoff_s <= _LATEST_S:
        raise _BadCell("cutoff", row["cutoff"], f"0 to {_LATEST_S:,.0f} seconds after the row's time")
    return cutoff_s
