"""A run as the page shows it: a snapshot for each second, and every parcel's events, at any time.

Watching live and replaying are the same thing: the dashboard asks for the latest snapshot.
"""

import math
from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterable
from dataclasses import dataclass
from functools import cached_property
from operator import attrgetter

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from skerry.console.page_model import UNKNOWN, Alert, ChuteView, Frame, StationState
from skerry.console.trends import trends
from skerry.floors.floor import Cell, Floor
from skerry.model.node_names import NOBODY, Kind, NodeId, name_of
from skerry.model.telemetry import Activity
from skerry_testbed.checker.evidence.parcels import Parcel
from skerry_testbed.history import events

WINDOW_S = 60.0
TREND_S = 300.0
_ALERTS = 200
_DOWN_IN_WORDS = {
    "crash": "has crashed",
    "pause": "is paused",
    "flat": "has a flat battery",
    "towed": "has been towed off the floor",
}
_NO_GROUPS = events.Groups(b"", b"")


@dataclass(frozen=True, slots=True)
class Snapshot:
    t: float
    cells: NDArray[np.uint32]
    loaded: NDArray[np.bool_]
    groups: events.Groups
    down: dict[NodeId, str]
    charges: events.Charges | None
    closed: frozenset[tuple[NodeId, str]]  # chutes, each with "full" or "drained"


class Mark(Struct):
    """A fault, for the time slider."""

    number: int
    kind: str
    nodes: int
    start: float
    end: float | None = None


class Playback:
    """Collects a history's events, and makes the page's frame for any time."""

    def __init__(self) -> None:
        self.start: events.Start | None = None
        self.setup: events.Setup | None = None
        self.layout: events.Layout | None = None
        self.ended = False
        self.snapshots: list[Snapshot] = []
        self.marks: dict[int, Mark] = {}
        self.parcels: dict[str, Parcel] = {}
        self.notes: defaultdict[str, list[events.Note]] = defaultdict(list)
        self.inducts: list[Cell] = []
        self.ejects: list[Cell] = []
        self._groups = _NO_GROUPS
        self._charges: events.Charges | None = None
        self._down: dict[NodeId, str] = {}
        self._closed: frozenset[tuple[NodeId, str]] = frozenset()
        self._flat: set[NodeId] = set()
        self._times: NDArray[np.float64] | None = None
        self._forgotten: Counter[str] = Counter()

    @cached_property
    def floor(self) -> Floor:
        assert self.setup
        return self.setup.floor()

    def add(self, new: Iterable[events.Event]) -> None:
        for event in new:
            match event:
                case events.Start():
                    self.start = self.start or event
                case events.Setup():
                    self.setup = event
                    self.inducts, self.ejects = event.cells("E"), event.cells("S")
                case events.End():
                    self.ended = True
                case events.Groups():
                    self._groups = event
                case events.Charges():
                    self._charges = event
                case events.Layout():
                    self.layout = event
                case events.Chute():
                    self._note_chute(event.eject, "full", event.full)
                case events.Drain() if event.node >= Kind.EJECT:
                    self._note_chute(event.node, "drained", event.on)
                case events.Flat():
                    self._flat.add(event.node)
                case events.Tow():
                    self._down = self._down | {event.robot: "towed"}
                case events.Down() | events.Up() if event.node in self._flat and self._is_towed(event.node):
                    pass  # it never comes back
                case events.Down() if not self._is_towed(event.node):
                    self._down = self._down | {event.node: event.kind}
                case events.Up():
                    self._down = {node: kind for node, kind in self._down.items() if node != event.node}
                case events.Positions():
                    self._add_snapshot(event)
                case events.Fault():
                    self.marks[event.number] = Mark(event.number, event.kind, len(event.nodes), event.t)
                case events.FaultEnd() if event.number in self.marks:
                    self.marks[event.number].end = event.t
                case events.Note() if isinstance(task := event.fields.get("task"), str):
                    self.notes[task].append(event)
                case _ if (task := getattr(event, "task", None)) is not None:
                    self.parcels.setdefault(task, Parcel(task)).note(event)
                    self._times = None

    def forget_before(self, t: float) -> list[str]:
        """Bounds what a fleet that runs for days leaves here. Gives the tasks that were dropped."""
        del self.snapshots[: max(0, self._index(t))]
        self.marks = {number: mark for number, mark in self.marks.items() if mark.end is None or mark.end > t}
        ended = [task for task, parcel in self.parcels.items() if ended_at(parcel) < t]
        for task in ended:
            parcel = self.parcels.pop(task)
            self._forgotten.update(delivered=bool(parcel.delivery), refused=bool(parcel.refuse))
            self.notes.pop(task, None)
            self._times = None
        return ended

    def snapshot(self, t: float) -> Snapshot:
        return self.snapshots[max(0, self._index(t))]

    def frame(self, t: float) -> Frame:
        snapshot = self.snapshot(t)
        t = snapshot.t
        induct, came, left, picked, delivered, refused = self._parcel_times()
        waiting = (came <= t) & (t < left)
        islands, sizes = self._islands(snapshot)
        figures = trends(came, picked, delivered, t, WINDOW_S, TREND_S)
        queues = np.bincount(induct[waiting].astype(int), minlength=len(self.inducts)).tolist()
        charges, charging = _batteries(snapshot)
        down = {name_of(robot): "flat" for robot, charge in enumerate(charges) if charge == 0}
        down |= {name_of(node): kind for node, kind in sorted(snapshot.down.items())}
        stations_first = sorted(down.items(), key=lambda item: item[0].startswith("robot"))[:_ALERTS]
        chutes = {name_of(eject): _chute_view(snapshot, eject) for eject, _ in sorted(snapshot.closed)}
        alerts = [Alert(eject, f"is {view.state}", False) for eject, view in chutes.items()]
        alerts += [Alert(node, _DOWN_IN_WORDS[kind], kind != "pause") for node, kind in stations_first]
        cells = snapshot.cells.tolist()
        for node, kind in snapshot.down.items():
            if kind == "towed":
                cells[node] = UNKNOWN
        return Frame(
            t=t,
            first=self.snapshots[0].t,
            last=self.snapshots[-1].t,
            cells=cells,
            loaded=snapshot.loaded.astype(int).tolist(),
            charges=charges,
            activities=[Activity.CHARGING if is_charging else "" for is_charging in charging],
            islands=islands[: len(snapshot.cells)].tolist(),
            induct_islands=islands[Kind.INDUCT :][: len(self.inducts)].tolist(),
            island_sizes=sizes,
            down=down,
            alerts=alerts,
            chutes=chutes,
            queues=queues,
            stations=[self._state_of(snapshot, Kind.INDUCT + n, queue) for n, queue in enumerate(queues)],
            longest_wait_s=float((t - came[waiting]).max(initial=0.0)),
            wait_p50_s=figures.wait_p50_s,
            wait_p99_s=figures.wait_p99_s,
            deliveries_an_hour=figures.deliveries_an_hour,
            delivered=int((delivered <= t).sum()) + self._forgotten["delivered"],
            refused=int((refused <= t).sum()) + self._forgotten["refused"],
        )

    def _note_chute(self, eject: NodeId, why: str, on: bool) -> None:
        self._closed = self._closed | {(eject, why)} if on else self._closed - {(eject, why)}

    def _is_towed(self, node: NodeId) -> bool:
        return self._down.get(node) == "towed"

    def _state_of(self, snapshot: Snapshot, induct: NodeId, queue: int) -> StationState:
        if induct in snapshot.down:
            return StationState("crashed" if snapshot.down[induct] == "crash" else "paused", "bad")
        is_full = self.start is not None and queue >= self.start.queue
        return StationState("full", "bad") if is_full else StationState("running", "good")

    def _index(self, t: float) -> int:
        return bisect_right(self.snapshots, t, key=attrgetter("t")) - 1

    def _add_snapshot(self, positions: events.Positions) -> None:
        if not self.setup:
            return
        if self.snapshots:
            cells, loaded = self.snapshots[-1].cells.copy(), self.snapshots[-1].loaded.copy()
        else:
            cells, loaded = np.zeros(self.setup.robots, np.uint32), np.zeros(self.setup.robots, bool)
        robots, cells_now, loaded_now = positions.arrays()
        cells[robots], loaded[robots] = cells_now, loaded_now
        self.snapshots.append(
            Snapshot(positions.t, cells, loaded, self._groups, self._down, self._charges, self._closed)
        )

    def _islands(self, snapshot: Snapshot) -> tuple[NDArray[np.intp], list[int]]:
        """Each node's group, by rank of size, and the groups' robots."""
        nodes, labels = snapshot.groups.arrays()
        _, group, members = np.unique(labels, return_inverse=True, return_counts=True)
        robots = np.bincount(group[nodes < Kind.INDUCT], minlength=len(members))
        order = np.argsort(-robots, kind="stable")
        ranks = np.full(NOBODY, -1)
        ranks[nodes] = np.argsort(order)[group]
        return ranks, robots[order].tolist()

    def _parcel_times(self) -> NDArray[np.float64]:
        if self._times is None:
            rows = [
                (
                    parcel.induct - Kind.INDUCT,
                    arrived_at(parcel) if parcel.ack or parcel.admit else math.inf,
                    _first(parcel.handover, parcel.divert, *parcel.outcomes),
                    _first(parcel.handover) if parcel.ack or parcel.admit else math.inf,
                    _first(parcel.delivery),
                    _first(parcel.refuse),
                )
                for parcel in self.parcels.values()
                if parcel.induct is not None
            ]
            self._times = np.array(rows, np.float64).reshape(-1, 6).T
        return self._times


def _chute_view(snapshot: Snapshot, eject: NodeId) -> ChuteView:
    states = [state for state in ("full", "drained") if (eject, state) in snapshot.closed]
    return ChuteView(" and ".join(states), "full" in states, "drained" in states)


def _batteries(snapshot: Snapshot) -> tuple[list[int], list[bool]]:
    """Each robot's charge in percent, and whether it is on a charger."""
    if snapshot.charges is None:
        return [UNKNOWN] * len(snapshot.cells), [False] * len(snapshot.cells)
    percent, charging = snapshot.charges.arrays()
    return percent.tolist(), charging.tolist()


def arrived_at(parcel: Parcel) -> float:
    """A task that was sent by hand shows first when its parcel comes onto the belt."""
    return _first(parcel.submit, parcel.admit)


def ended_at(parcel: Parcel) -> float:
    return _first(*parcel.drops, parcel.divert, *parcel.outcomes, None if parcel.admit else parcel.refuse)


def _first(*candidates: events.Event | None) -> float:
    return min((event.t for event in candidates if event), default=math.inf)
