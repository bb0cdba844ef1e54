"""When a solid robot had somewhere to go, and where.

The world can tell that of a robot that carries a parcel, and of one whose vehicle has a route. A robot's own
word counts only against it: one that names itself a task's claimant has to fetch that parcel.
A robot with several parcels may go to a chute of any, so it is excused only if it can use none of them.
"""

import math
from collections import defaultdict
from collections.abc import Iterator, Sequence
from functools import cached_property
from itertools import chain
from typing import NamedTuple

import numpy as np

from skerry.model.node_names import NodeId
from skerry_testbed.checker.evidence.floor_use import FloorUse
from skerry_testbed.checker.evidence.indexed_history import Evidence
from skerry_testbed.checker.intervals import Span, gaps, union
from skerry_testbed.history.events import Drop, Handover

_THINKING_S = 10.0
"""A robot that is without an errand for no longer than this has only been making up its mind."""


class Errand(NamedTuple):
    start: float
    end: float
    stations: Sequence[NodeId]  # any of these will do; none if the history doesn't show them

    @property
    def span(self) -> Span:
        return self.start, self.end


class Errands:
    def __init__(self, evidence: Evidence, floor_use: FloorUse) -> None:
        self._evidence = evidence
        self._floor_use = floor_use
        self.carrying: defaultdict[NodeId, list[Errand]] = defaultdict(list)
        self.handling: defaultdict[NodeId, list[Span]] = defaultdict(list)
        for event in evidence.history.events:
            if isinstance(event, Handover | Drop):
                self.handling[event.robot].append((event.t - evidence.start.handling_s, event.t))
        for robot, stretches in evidence.loads.carried.items():
            for start, end, parcels in stretches:
                chutes = (one.destinations or filter(None, [one.label]) for one in parcels)
                self.carrying[robot].append(Errand(start, end, list(dict.fromkeys(chain(*chutes)))))

    def somewhere_to_go(self, robot: NodeId) -> list[Span]:
        routes = [(route.start, route.end) for route in self._floor_use.routes(robot)]
        return union([*routes, *(errand.span for errand in self.of(robot))], _THINKING_S)

    def of(self, robot: NodeId) -> list[Errand]:
        """The parcels that it carried, and then those that it claimed."""
        return self.carrying[robot] + self._claims[robot]

    def at_ease(self, robot: NodeId) -> list[Span]:
        """When its vehicle had no route, so that nothing stood in its way."""
        return gaps((route.start, route.end) for route in self._floor_use.routes(robot))

    @cached_property
    def _claims(self) -> defaultdict[NodeId, list[Errand]]:
        claims: defaultdict[NodeId, list[Errand]] = defaultdict(list)
        for robot, errand in self._own_claims():
            claims[robot].append(errand)
        return claims

    def _own_claims(self) -> Iterator[tuple[NodeId, Errand]]:
        evidence = self._evidence
        for task, track in evidence.tracks.items():
            own = np.flatnonzero(evidence.node_indices.nodes[track.node_index] == track.claimant)
            if own.size and (parcel := evidence.parcels.get(task)):
                # A robot that hasn't heard that the parcel has gone has nothing left to fetch.
                gone = min((event.t for event in (parcel.handover, parcel.divert) if event), default=math.inf)
                columns = track.claimant[own], track.t[own], np.minimum(track.untils()[own], gone)
                for robot, start, end in zip(*(column.tolist() for column in columns), strict=True):
                    if start < end:
                        yield robot, Errand(start, end, [parcel.induct] if parcel.induct else ())
