"""Reads the arrivals that a scenario replays from CSV files. scenarios/FORMAT.md describes the columns."""

import csv
import io
import logging
import re
from collections.abc import Mapping
from datetime import datetime
from difflib import SequenceMatcher
from pathlib import Path
from typing import NamedTuple

from skerry.model.errors import BadInput
from skerry.model.floor import Floor
from skerry.model.node_names import NodeId, name_of
from skerry.model.text_file import read_text
from skerry_testbed.world.scenario import MOST_TASKS, ReplaySpec

log = logging.getLogger(__name__)

_REQUIRED = ("time", "induct", "eject")
_CUTOFFS = ("cutoff", "cutoff_s")
_DELIMITERS = ",;\t"
_DECIMAL_COMMA = re.compile(r"\d+,\d+")
_THOUSANDS = re.compile(r"[1-9]\d{0,2}[.,]\d{3}")
_LATEST_S = 1e7
_MOST_MB = 500


class ReplayedArrival(NamedTuple):
    at_s: float
    induct: NodeId
    eject: NodeId
    cutoff_s: float  # from the submission


class _Time(NamedTuple):
    seconds: float
    is_date: bool


class _BadCell(Exception):
    def __init__(self, column: str, text: str, expected: str) -> None:
        super().__init__(f"{column}: {text!r}: expected {expected}")


def read_arrivals(spec: ReplaySpec, floor: Floor, duration_s: float) -> list[ReplayedArrival]:
    """The rows that arrive within `duration_s`. Every row is checked, also those that come later."""
    rows = _read_rows(spec, floor)
    if not rows:
        raise BadInput(f"{spec.csv}: has no arrivals: expected at least one line below the header")
    origin_s = min(time.seconds for time, *_ in rows) if rows[0][0].is_date else 0.0
    arrivals = [
        ReplayedArrival(spec.from_s + (time.seconds - origin_s), induct, eject, cutoff_s)
        for time, induct, eject, cutoff_s in rows
    ]
    if (first_s := min(arrivals).at_s) > duration_s:
        expected = f"one within duration_s ({duration_s:g})"
        raise BadInput(f"{spec.csv}: the first arrival is at {first_s:g} s: expected {expected}")
    played = [arrival for arrival in arrivals if arrival.at_s <= duration_s]
    if late := len(arrivals) - len(played):
        log.warning("%s: rows after duration_s are left out: %d of %d", spec.csv, late, len(arrivals))
    return played


def _read_rows(spec: ReplaySpec, floor: Floor) -> list[tuple[_Time, NodeId, NodeId, float]]:
    # Only columns that are ignored can hold more than ASCII.
    text = read_text(Path(spec.csv), _MOST_MB, errors="replace")
    inducts, ejects = ({name_of(node): node for node in ids} for ids in (floor.induct_ids, floor.eject_ids))
    delimiter = max(_DELIMITERS, key=text.lstrip().partition("\n")[0].count)
    reader = csv.reader(io.StringIO(text), delimiter=delimiter, strict=True)
    lines = (cells for cells in reader if any(map(str.strip, cells)))
    rows: list[tuple[_Time, NodeId, NodeId, float]] = []
    try:
        header = _header(next(lines, []))
        if ignored := [] if set(_CUTOFFS) & set(header) else [c for c in header if c not in ("", *_REQUIRED)]:
            message = "%s: no column is named 'cutoff', so each task gets %g s. Ignored: %s"
            log.warning(message, spec.csv, spec.cutoff_s, ", ".join(ignored))
        for cells in lines:
            if len(cells) != len(header):
                raise csv.Error(f"has {len(cells)} columns: expected {len(header)}, as in the header")
            if len(rows) >= MOST_TASKS:
                raise csv.Error(f"expected at most {MOST_TASKS:,} arrivals")
            row = dict(zip(header, map(str.strip, cells), strict=True))
            if delimiter != ",":
                row |= {
                    column: _with_point(row, column, delimiter) for column in {"time", *_CUTOFFS} & row.keys()
                }
            time = _time(row, "time", like=rows[0][0] if rows else None)
            stations = _station(row, "induct", inducts), _station(row, "eject", ejects)
            rows.append((time, *stations, _cutoff_s(row, time, spec.cutoff_s)))
    except (csv.Error, _BadCell) as error:
        raise BadInput(f"{spec.csv}:{max(reader.line_num, 1)}: {error}") from None
    return rows


def _header(cells: list[str]) -> list[str]:
    """A name counts in any case, and with any spaces or punctuation, as in "Cut-off (s)"."""
    known = {_letters(column): column for column in (*_REQUIRED, *_CUTOFFS)}
    header = [known.get(_letters(cell), cell.strip()) for cell in cells]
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


def _letters(name: str) -> str:
    return re.sub(r"[\W_]", "", name.lower())


def _resembles_cutoff(name: str) -> bool:
    letters = _letters(name)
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


def _station(row: Mapping[str, str], column: str, stations: Mapping[str, NodeId]) -> NodeId:
    if row[column] not in stations:
        names = list(stations)
        raise _BadCell(column, row[column], f"one of the map's stations, {names[0]} to {names[-1]}")
    return stations[row[column]]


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
