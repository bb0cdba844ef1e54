"""A history as JSON lines in time order, with the names and fields of docs/promises.md."""

import heapq
from collections.abc import Iterable, Iterator
from functools import cache
from operator import itemgetter
from typing import Any

import msgspec
import numpy as np

from skerry.model.node_names import NOBODY, NodeId, name_of
from skerry.model.task_id import barcode_of
from skerry_testbed.history.events import (
    Agreed,
    Charges,
    Drop,
    Event,
    Groups,
    Handover,
    Holds,
    Layout,
    Note,
    Poses,
    Positions,
    Setup,
    Start,
    TaskKey,
)
from skerry_testbed.history.hold_rows import Change, rows_of
from skerry_testbed.history.reader import History, ViewPiece
from skerry_testbed.history.task_keys import TaskKeyIndex

_NODE_FIELDS = ("node", "robot", "induct", "eject", "at", "overflow")
_ROWS_AT_ONCE = 1 << 16

_CHANGES = [change.name.lower() for change in Change]

_name = cache(name_of)
_encode = msgspec.json.Encoder(enc_hook=str).encode


def lines(history: History, task: str | None = None) -> Iterator[bytes]:
    """All of it, or only what is about one task, or about all those that have one barcode."""
    events = (e for e in history.events if task is None or _is_about(getattr(e, "task", ""), task))
    in_order = sorted(
        _timed(event for event in events if not isinstance(event, Holds | Poses)), key=itemgetter(0)
    )
    # At one instant, views come first: a station names a robot before it hands over, and a crash wipes last.
    others = ((t, _encode(shown(event, t))) for t, event in in_order)
    timed = heapq.merge(_views(history, task), others, key=itemgetter(0))
    for _, line in timed:
        yield line + b"\n"


def hold_lines(history: History) -> Iterator[bytes]:
    """Each cell that a solid robot took or gave up, and each tow. `lines` leaves the cells out."""
    floor = next((setup.floor() for setup in history.of(Setup) if setup.rows), None)
    for block in history.of(Holds):
        rows = rows_of([block])
        for t, change, robot, cell in rows[rows["change"] <= Change.TOW].tolist():
            line = {"t": round(t, 6), "ev": _CHANGES[change], "robot": _name(robot)}
            yield _encode(line | {"cell": floor.xy(cell) if floor else (0, cell)}) + b"\n"


def shown(event: Event, t: float) -> dict[str, Any]:
    head = {"t": round(t, 6), "ev": event.__struct_config__.tag}
    match event:
        case Groups():
            return head | {"groups": [[_name(node) for node in group] for group in event.lists()]}
        case Positions():
            robots, cells, loaded = event.arrays()
            return head | {"robots": robots.tolist(), "cells": cells.tolist(), "loaded": loaded.tolist()}
        case Charges():
            percent, charging = event.arrays()
            return head | {"percent": percent.tolist(), "charging": charging.tolist()}
        case Layout():
            bays = {_name(station): bay for station, bay in event.bays.items()}
            return head | {"bays": bays, "parking": event.parking}
        case Note():
            # Under a key of its own, so that no node can pass a note off as the world's word.
            return head | {"node": _name(event.node), "what": event.what, "fields": event.fields}
    fields = {
        key: value for key, value in msgspec.structs.asdict(event).items() if value is not msgspec.UNSET
    }
    del fields["t"]
    for key in _NODE_FIELDS:
        if fields.get(key) is not None:
            fields[key] = _name(fields[key])
    for key in fields.keys() & {"nodes", "mirrors", "missed_by", "ejects", "others"}:
        fields[key] = [_name(node) for node in fields[key]]
    if isinstance(event, Start):
        fields["capabilities"] = {_name(robot): its for robot, its in event.capabilities.items()}
    if isinstance(event, Setup):
        fields["mirrors_of"] = {_name(own): list(map(_name, its)) for own, its in event.mirrors_of.items()}
    if isinstance(event, Handover):
        fields |= {"lift_after_s": round(event.began - t, 6), "lift_s": round(event.lift_s, 6)}
    if isinstance(event, Drop) and event.at is None:
        fields["at"] = "reject"
    elif isinstance(event, Drop):
        del fields["charge"]
    if isinstance(event, Drop) and not event.into_full:
        del fields["into_full"]
    if "task" in fields and (barcode := barcode_of(fields["task"])) != fields["task"]:
        fields["barcode"] = barcode
    return head | fields


def _timed(events: Iterable[Event]) -> Iterator[tuple[float, Event]]:
    """A handover is recorded as its lift ends. It is shown from when its vehicle agreed to that loading,
    which is when the station chose the robot."""
    agreed_at: dict[tuple[str, NodeId], float] = {}
    for event in events:
        if isinstance(event, Agreed):
            agreed_at[event.task, event.robot] = event.t
        if isinstance(event, Handover):
            yield min(event.began, agreed_at.get((event.task, event.robot), event.t)), event
        else:
            yield event.t, event


def _is_about(task: str, wanted: str) -> bool:
    return wanted in (task, barcode_of(task))


def _views(history: History, only: str | None) -> Iterator[tuple[float, bytes]]:
    key_index = TaskKeyIndex(history)
    wanted = np.array([only is None or _is_about(task, only) for task in key_index.tasks] + [False])
    pieces = []
    task_keys = np.array([e.task_key for e in history.of(TaskKey) if only in (None, e.task)], np.uint64)
    for piece in history.views(task_keys):
        keep = wanted[key_index.numbers(piece.task_key, piece.t)]
        pieces.append(ViewPiece(piece.t[keep], piece.task_key[keep], piece.node[keep], piece.claimant[keep]))
    if not pieces:
        return
    views = ViewPiece.joined(pieces)
    del pieces
    order = np.argsort(views.t, kind="stable")
    for first in range(0, len(order), _ROWS_AT_ONCE):
        rows = order[first : first + _ROWS_AT_ONCE]
        tasks = key_index.numbers(views.task_key[rows], views.t[rows])
        columns = views.t[rows], tasks, views.node[rows], views.claimant[rows]
        for t, task, node, claimant in zip(*(column.tolist() for column in columns), strict=True):
            named = None if claimant == NOBODY else _name(claimant)
            line = {"t": round(t, 6), "ev": "view", "node": _name(node), "task": key_index.tasks[task]}
            yield t, _encode(line | {"claimant": named})
