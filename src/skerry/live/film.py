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

from skerry.history import events
from skerry.hub.floor import Cell
from skerry.hub.names import NOBODY, Kind, NodeId, name_of
from skerry.judge.parcels import Parcel

WINDOW_S = 60.0
_TREND_S = 300
_TREND_STEP_S = 5
_NO_GROUPS = events.Groups(b"", b"")


@dataclass(frozen=True, slots=True)
class Still:
    t: float
    cells: NDArray[np.uint32]
    loaded: NDArray[np.bool_]
    groups: events.Groups
    down: dict[NodeId, str]


class Mark(Struct):
    """A fault, for the time slider."""

    number: int
    kind: str
    nodes: int
    start: float
    end: float | None = None


class Frame(Struct, frozen=True):
    t: float
    first: float
    last: float
    cells: list[Cell]  # these three by robot
    loaded: list[int]
    islands: list[int]  # 0 is the largest group; -1 is none
    induct_islands: list[int]
    island_sizes: list[int]  # in robots
    down: dict[str, str]
    queues: list[int]
    longest_wait_s: float
    wait_p50_s: float | None  # of the parcels picked up in the last `WINDOW_S`
    wait_p99_s: list[float | None]  # likewise, for the last minutes; the last is now
    deliveries_an_hour: list[float]  # likewise
    delivered: int
    refused: int


class Film:
    def __init__(self) -> None:
        self.start: events.Start | None = None
        self.setup: events.Setup | None = None
        self.ended = False
        self.stills: list[Still] = []
        self.marks: dict[int, Mark] = {}
        self.parcels: dict[str, Parcel] = {}
        self.notes: defaultdict[str, list[events.Note]] = defaultdict(list)
        self.inducts: list[Cell] = []
        self.ejects: list[Cell] = []
        self._groups = _NO_GROUPS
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
                case events.Down():
                    self._down = self._down | {event.node: event.kind}
                case events.Up():
                    self._down = {node: kind for node, kind in self._down.items() if node != event.node}
                case events.Positions():
                    self._shoot(event)
                case events.Fault():
                    self.marks[event.number] = Mark(event.number, event.kind, len(event.nodes), event.t)
                case events.Mend() if event.number in self.marks:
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
        over = [task for task, parcel in self.parcels.items() if _over(parcel) < t]
        for task in over:
            parcel = self.parcels.pop(task)
            self._forgotten.update(delivered=bool(parcel.delivery), refused=bool(parcel.refuse))
            self.notes.pop(task, None)
            self._times = None
        return over

    def still(self, t: float) -> Still:
        return self.stills[max(0, self._index(t))]

    def frame(self, t: float) -> Frame:
        still = self.still(t)
        t = still.t
        induct, came, left, picked, delivered, refused = self._parcel_times()
        waiting = (came <= t) & (t < left)
        islands, sizes = self._islands(still)
        ends = [t - back for back in range(_TREND_S, -1, -_TREND_STEP_S) if back <= t or not back]
        waits = [(picked[last] - came[last]) for end in ends for last in [_within(picked, end)]]
        return Frame(
            t=t,
            first=self.stills[0].t,
            last=self.stills[-1].t,
            cells=still.cells.tolist(),
            loaded=still.loaded.astype(int).tolist(),
            islands=islands[: len(still.cells)].tolist(),
            induct_islands=islands[Kind.INDUCT :][: len(self.inducts)].tolist(),
            island_sizes=sizes,
            down={name_of(node): kind for node, kind in still.down.items()},
            queues=np.bincount(induct[waiting].astype(int), minlength=len(self.inducts)).tolist(),
            longest_wait_s=float((t - came[waiting]).max(initial=0.0)),
            wait_p50_s=_percentile(waits[-1], 50),
            wait_p99_s=[_percentile(wait, 99) for wait in waits],
            deliveries_an_hour=[3600 / WINDOW_S * int(_within(delivered, end).sum()) for end in ends],
            delivered=int((delivered <= t).sum()) + self._forgotten["delivered"],
            refused=int((refused <= t).sum()) + self._forgotten["refused"],
        )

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
        self.stills.append(Still(positions.t, cells, loaded, self._groups, self._down))

    def _islands(self, still: Still) -> tuple[NDArray[np.intp], list[int]]:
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


def came(parcel: Parcel) -> float:
    """A task that was sent by hand shows first when its parcel comes onto the belt."""
    return _first(parcel.submit, parcel.admit)


def _over(parcel: Parcel) -> float:
    return _first(*parcel.drops, parcel.divert, *parcel.outcomes, None if parcel.admit else parcel.refuse)


def _first(*happenings: events.Event | None) -> float:
    return min((event.t for event in happenings if event), default=math.inf)


def _within(times: NDArray[np.float64], end: float) -> NDArray[np.bool_]:
    return (end - WINDOW_S < times) & (times <= end)


def _percentile(values: NDArray[np.float64], percent: int) -> float | None:
    return float(np.percentile(values, percent, method="inverted_cdf")) if len(values) else None
