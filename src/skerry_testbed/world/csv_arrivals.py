"""Reads the arrivals that a scenario replays from CSV files. scenarios/FORMAT.md describes the columns."""

import csv
import io
import logging
from collections.abc import Mapping
from datetime import datetime
from pathlib import Path
from typing import NamedTuple

from skerry.model.errors import BadInput, as_bad_input
from skerry.model.floor import Floor
from skerry.model.node_names import NodeId, name_of
from skerry_testbed.world.scenario import MOST_TASKS, ReplaySpec

log = logging.getLogger(__name__)

_REQUIRED = ("time", "induct", "eject")
_LATEST_S = 1e7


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
    with as_bad_input(f"{spec.csv}: can't read the arrivals", OSError, ValueError):
        text = Path(spec.csv).read_text(encoding="utf-8-sig")  # spreadsheets begin with a byte-order mark
    inducts, ejects = ({name_of(node): node for node in ids} for ids in (floor.induct_ids, floor.eject_ids))
    reader = csv.reader(io.StringIO(text), strict=True)
    rows: list[tuple[_Time, NodeId, NodeId, float]] = []
    try:
        header = _header(next(reader, []))
        for cells in filter(None, reader):
            if len(cells) != len(header):
                raise csv.Error(f"has {len(cells)} columns: expected {len(header)}, as in the header")
            if len(rows) >= MOST_TASKS:
                raise csv.Error(f"expected at most {MOST_TASKS:,} arrivals")
            row = dict(zip(header, map(str.strip, cells), strict=True))
            time = _time(row, "time", like=rows[0][0] if rows else None)
            stations = _station(row, "induct", inducts), _station(row, "eject", ejects)
            rows.append((time, *stations, _cutoff_s(row, time, spec.cutoff_s)))
    except (csv.Error, _BadCell) as error:
        raise BadInput(f"{spec.csv}:{max(reader.line_num, 1)}: {error}") from None
    return rows


def _header(cells: list[str]) -> list[str]:
    header = [cell.strip().lower() for cell in cells]
    for column in _REQUIRED:
        if header.count(column) != 1:
            example = "time,induct,eject,cutoff"
            raise csv.Error(f"expected a header that names the column {column!r} once, such as {example}")
    return header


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
    if not row.get("cutoff"):
        return default_s
    cutoff_s = _time(row, "cutoff", like=time).seconds - time.seconds
    if not 0 <= cutoff_s <= _LATEST_S:
        raise _BadCell("cutoff", row["cutoff"], f"0 to {_LATEST_S:,.0f} seconds after the row's time")
    return cutoff_s
