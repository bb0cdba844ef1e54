"""A run as the page shows it: a still for each second, and every parcel's story, at any time.

Watching live and replaying are the same thing: the live floor asks for the latest still.
"""

import math
from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterable
from dataclasses import dataclass
from operator import attrgetter

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from skerry.console.page_model import UNKNOWN, Alert, Frame, StationState
from skerry.console.trends import trends
from skerry.model.floor import Cell
from skerry.model.node_names import NOBODY, Kind, NodeId, name_of
from skerry.model.telemetry import Activity
from skerry_testbed.checker.evidence.parcels import Parcel
from skerry_testbed.history import events

WINDOW_S = 60.0
TREND_S = 300.0
_ALERTS = 200
_DOWN_IN_WORDS = {"crash": "has crashed", "pause": "is paused", "flat": "has a flat battery"}
_NO_GROUPS = events.Groups(b"", b"")


@dataclass(frozen=True, slots=True)
class PlaybackFrame:
    t: float
    cells: NDArray[np.uint32]
    loaded: NDArray[np.bool_]
    groups: events.Groups
    down: dict[NodeId, str]
    charges: events.Charges | None


class Mark(Struct):
    """A fault, for the time slider."""

    number: int
    kind: str
    nodes: int
    start: float
    end: float | None = None


class Playback:
    def __init__(self) -> None:
        self.start: events.Start | None = None
        self.setup: events.Setup | None = None
        self.ended = False
        self.stills: list[PlaybackFrame] = []
        self.marks: dict[int, Mark] = {}
        self.parcels: dict[str, Parcel] = {}
        self.notes: defaultdict[str, list[events.Note]] = defaultdict(list)
        self.inducts: list[Cell] = []
        self.ejects: list[Cell] = []
        self._groups = _NO_GROUPS
        self._charges: events.Charges | None = None
        self._down: dict[NodeId, str] = {}
        self._times: NDArray[np.float64] | None = None
        self._forgotten: Counter[str] = Counter()

    def add(self, news: Iterable[events.Event]) -> None:
        for event in news:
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
                case events.Down():
                    self._down = self._down | {event.node: event.kind}
                case events.Up():
                    self._down = {node: kind for node, kind in self._down.items() if node != event.node}
                case events.Positions():
                    self._shoot(event)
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
        del self.stills[: max(0, self._index(t))]
        self.marks = {number: mark for number, mark in self.marks.items() if mark.end is None or mark.end > t}
        ended = [task for task, parcel in self.parcels.items() if over(parcel) < t]
        for task in ended:
            parcel = self.parcels.pop(task)
            self._forgotten.update(delivered=bool(parcel.delivery), refused=bool(parcel.refuse))
            self.notes.pop(task, None)
            self._times = None
        return ended

    def still(self, t: float) -> PlaybackFrame:
        return self.stills[max(0, self._index(t))]

    def frame(self, t: float) -> Frame:
        still = self.still(t)
        t = still.t
        induct, came, left, picked, delivered, refused = self._parcel_times()
        waiting = (came <= t) & (t < left)
        islands, sizes = self._islands(still)
        figures = trends(came, picked, delivered, t, WINDOW_S, TREND_S)
        queues = np.bincount(induct[waiting].astype(int), minlength=len(self.inducts)).tolist()
        charges, charging = _batteries(still)
        down = {name_of(robot): "flat" for robot, charge in enumerate(charges) if charge == 0}
        down |= {name_of(node): kind for node, kind in sorted(still.down.items())}
        stations_first = sorted(down.items(), key=lambda item: item[0].startswith("robot"))
        return Frame(
            t=t,
            first=self.stills[0].t,
            last=self.stills[-1].t,
            cells=still.cells.tolist(),
            loaded=still.loaded.astype(int).tolist(),
            charges=charges,
            activities=[Activity.CHARGING if is_charging else "" for is_charging in charging],
            islands=islands[: len(still.cells)].tolist(),
            induct_islands=islands[Kind.INDUCT :][: len(self.inducts)].tolist(),
            island_sizes=sizes,
            down=down,
            alerts=[
                Alert(node, _DOWN_IN_WORDS[kind], kind != "pause") for node, kind in stations_first[:_ALERTS]
            ],
            queues=queues,
            stations=[self._state_of(still, Kind.INDUCT + n, queue) for n, queue in enumerate(queues)],
            longest_wait_s=float((t - came[waiting]).max(initial=0.0)),
            wait_p50_s=figures.wait_p50_s,
            wait_p99_s=figures.wait_p99_s,
            deliveries_an_hour=figures.deliveries_an_hour,
            delivered=int((delivered <= t).sum()) + self._forgotten["delivered"],
            refused=int((refused <= t).sum()) + self._forgotten["refused"],
        )

    def _state_of(self, still: PlaybackFrame, induct: NodeId, queue: int) -> StationState:
        if induct in still.down:
            return StationState("crashed" if still.down[induct] == "crash" else "paused", "bad")
        is_full = self.start is not None and queue >= self.start.queue
        return StationState("full", "bad") if is_full else StationState("running", "good")

    def _index(self, t: float) -> int:
        return bisect_right(self.stills, t, key=attrgetter("t")) - 1

    def _shoot(self, positions: events.Positions) -> None:
        if not self.setup:
            return
        if self.stills:
            cells, loaded = self.stills[-1].cells.copy(), self.stills[-1].loaded.copy()
        else:
            cells, loaded = np.zeros(self.setup.robots, np.uint32), np.zeros(self.setup.robots, bool)
        robots, cells_now, loaded_now = positions.arrays()
        cells[robots], loaded[robots] = cells_now, loaded_now
        self.stills.append(PlaybackFrame(positions.t, cells, loaded, self._groups, self._down, self._charges))

    def _islands(self, still: PlaybackFrame) -> tuple[NDArray[np.intp], list[int]]:
        """Each node's group, by rank of size, and the groups' robots."""
        nodes, labels = still.groups.arrays()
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
                    came(parcel) if parcel.ack or parcel.admit else math.inf,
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


def _batteries(still: PlaybackFrame) -> tuple[list[int], list[bool]]:
    """Each robot's charge in percent, and whether it is on a charger."""
    if still.charges is None:
        return [UNKNOWN] * len(still.cells), [False] * len(still.cells)
    percent, charging = still.charges.arrays()
    return percent.tolist(), charging.tolist()


def came(parcel: Parcel) -> float:
    """A task that was sent by hand shows first when its parcel comes onto the belt."""
    return _first(parcel.submit, parcel.admit)


def over(parcel: Parcel) -> float:
    return _first(*parcel.drops, parcel.divert, *parcel.outcomes, None if parcel.admit else parcel.refuse)


def _first(*happenings: events.Event | None) -> float:
    return min((event.t for event in happenings if event), default=math.inf)
