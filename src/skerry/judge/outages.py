"""When each node was out of action: crashed, paused, off the wire or drained."""

import math
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass

from skerry.history import History
from skerry.history.events import Apart, Down, Drain, Fault, Life, Mend, Up
from skerry.hub.names import NodeId

STOPS = ("crash", "pause")
_HARMLESS_TO_A_STATION = ("mute", "deaf", "split", "clock_jump", "freeze")


@dataclass(slots=True)
class Outage:
    node: NodeId
    kind: str  # one of STOPS, "drain", or another fault's kind, such as "wire_cut"
    start: float
    end: float = math.inf
    disk: str = "kept"
    reborn: float = math.inf  # a new life may begin to act a moment before the harness records `Up`


class Outages:
    def __init__(self, history: History) -> None:
        self._of: defaultdict[NodeId, list[Outage]] = defaultdict(list)
        self.partitions: list[Outage] = []
        """When a node's machine was out of some other's reach. That is no outage of the node's own."""
        apart: defaultdict[NodeId, list[Outage]] = defaultdict(list)
        by_fault: dict[int, list[Outage]] = {}
        for event in history.events:
            match event:
                case Down():
                    self._of[event.node].append(Outage(event.node, event.kind, event.t, disk=event.disk))
                case Life():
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
                    for node in event.nodes:
                        apart[node].append(Outage(node, "partition", event.t))
                        self.partitions.append(apart[node][-1])
                case Apart():
                    for node in event.nodes:
                        if apart[node]:
                            apart[node].pop().end = event.t
                case Mend():
                    for outage in by_fault.pop(event.number, ()):
                        outage.end = event.t

    def __iter__(self) -> Iterator[Outage]:
        for outages in self._of.values():
            yield from outages

    def during(self, node: NodeId, start: float, end: float) -> list[Outage]:
        return [outage for outage in self._of.get(node, ()) if outage.start <= end and outage.end >= start]

    def _open(self, node: NodeId, *kinds: str) -> list[Outage]:
        return [outage for outage in self._of[node] if outage.kind in kinds and outage.end == math.inf]
