"""When each node was out of action: crashed, paused, off the wire, flat or drained."""

import math
from collections import defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass

from skerry.model.equipment import PUSH_CLEAR_S
from skerry.model.node_names import Kind, NodeId
from skerry_testbed.checker.intervals import Span
from skerry_testbed.history import History
from skerry_testbed.history.events import (
    Agreed,
    Apart,
    Down,
    Drain,
    Fault,
    FaultEnd,
    Flat,
    Incarnation,
    Note,
    Setup,
    Start,
    Up,
)

STOPS = ("crash", "pause")
_HARMLESS_TO_A_STATION = ("mute", "deaf", "split", "clock_jump", "freeze", "full", "drain", "blocked")
_ORDER_S = 3.0  # from a vehicle's agreeing to a transfer until its lift begins


@dataclass(slots=True)
class Outage:
    node: NodeId
    kind: str  # one of STOPS, "drain", "flat", or another fault's kind, such as "wire_cut"
    start: float
    end: float = math.inf
    disk: str = "kept"
    reborn: float = math.inf  # the next incarnation's start, which may be a moment before `Up` is recorded

    @property
    def span(self) -> Span:
        return self.start, self.end


@dataclass(slots=True)
class _Partition:
    nodes: set[NodeId]
    missed_by: set[NodeId]  # empty if that was not recorded
    start: float
    end: float = math.inf

    def hides(self, node: NodeId, viewer: NodeId) -> bool:
        is_missed = viewer in self.missed_by if self.missed_by else viewer not in self.nodes
        return node in self.nodes and is_missed


class Outages:
    def __init__(self, history: History) -> None:
        self._of: defaultdict[NodeId, list[Outage]] = defaultdict(list)
        self._partitions: list[_Partition] = []
        by_fault: dict[int, list[Outage]] = {}
        for event in history.events:
            match event:
                case Down():
                    self._of[event.node].append(Outage(event.node, event.kind, event.t, disk=event.disk))
                case Flat():
                    self._of[event.node].append(Outage(event.node, "flat", event.t))
                case Incarnation():
                    for outage in self._open(event.node, "crash"):
                        outage.reborn = min(outage.reborn, event.t)
                case Up():
                    for outage in self._open(event.node, *STOPS):
                        outage.end, outage.reborn = event.t, min(outage.reborn, event.t)
                case Drain(on=True):
                    self._of[event.node].append(Outage(event.node, "drain", event.t))
                case Drain():
                    for outage in self._open(event.node, "drain"):
                        outage.end = event.t
                case Fault() if event.kind not in (*STOPS, *_HARMLESS_TO_A_STATION):
                    by_fault[event.number] = [Outage(node, event.kind, event.t) for node in event.nodes]
                    for outage in by_fault[event.number]:
                        self._of[outage.node].append(outage)
                case Apart(on=True):
                    self._partitions.append(_Partition(set(event.nodes), set(event.missed_by), event.t))
                case Apart():
                    sides = set(event.nodes), set(event.missed_by), math.inf
                    for partition in reversed(self._partitions):
                        if (partition.nodes, partition.missed_by, partition.end) == sides:
                            partition.end = event.t
                            break
                case FaultEnd():
                    for outage in by_fault.pop(event.number, ()):
                        outage.end = event.t
        if any("stand" in setup.scenario for setup in history.of(Setup)):
            for outage in list(self._left_by_crashes(history)):
                self._of[outage.node].append(outage)

    def _left_by_crashes(self, history: History) -> Iterator[Outage]:
        """What keeps a restarted vehicle with few sensors from knowing its load. Only the fuzzer records that
        by itself, and a scenario with stands has such vehicles too."""
        lift_s = _ORDER_S + history.of(Start)[0].handling_s
        for note in (note for note in history.of(Note) if note.what == "sensors" and note.node < Kind.INDUCT):
            orders = [agreed.t for agreed in history.of(Agreed) if agreed.robot == note.node]
            for crash in (outage for outage in self.of(note.node) if outage.kind == "crash"):
                if "load" not in note.fields["has"]:
                    yield Outage(note.node, "no_sensor", crash.start, crash.start)
                was_lifting = any(0 <= crash.start - t <= lift_s for t in orders)
                if was_lifting and crash.start + PUSH_CLEAR_S <= crash.end < math.inf:
                    yield Outage(note.node, "moved_in_a_lift", crash.end, crash.end)

    def __iter__(self) -> Iterator[Outage]:
        for outages in self._of.values():
            yield from outages

    def of(self, node: NodeId) -> Sequence[Outage]:
        return self._of.get(node, ())

    def during(self, node: NodeId, start: float, end: float) -> list[Outage]:
        return [outage for outage in self.of(node) if outage.start <= end and outage.end >= start]

    def away(self, node: NodeId, viewers: Sequence[NodeId] = ()) -> list[Span]:
        """When it could not answer one of these: by its own fault, or as their machines were out of contact.

        A partition is no outage of the node's own: to everyone on its side it is as good as ever.
        """
        return [outage.span for outage in self.of(node) if outage.kind != "drain"] + self.apart(node, viewers)

    def apart(self, node: NodeId, viewers: Sequence[NodeId]) -> list[Span]:
        return [
            (partition.start, partition.end)
            for partition in self._partitions
            if any(partition.hides(node, viewer) or partition.hides(viewer, node) for viewer in viewers)
        ]

    def _open(self, node: NodeId, *kinds: str) -> list[Outage]:
        return [outage for outage in self._of[node] if outage.kind in kinds and outage.end == math.inf]
