"""What each robot had aboard, by the world's record of its lifts."""

import math
from collections import defaultdict
from typing import NamedTuple

from skerry.model.node_names import NodeId
from skerry_testbed.checker.evidence.parcels import Parcel
from skerry_testbed.checker.intervals import Span
from skerry_testbed.history import History
from skerry_testbed.history.events import Drop, Handover


class Stretch(NamedTuple):
    """From one lift of a robot to its next."""

    start: float
    end: float
    parcels: tuple[Parcel, ...]


class Loads:
    def __init__(self, history: History, parcels: dict[str, Parcel]) -> None:
        self.carried: defaultdict[NodeId, list[Stretch]] = defaultdict(list)
        """For each robot, the stretches in which it had any parcel."""
        self.trips: list[list[Handover]] = []
        """The handovers to one robot, from when it was empty until it was empty again."""
        positions: defaultdict[NodeId, dict[int, Parcel]] = defaultdict(dict)
        trips: dict[NodeId, list[Handover]] = {}
        for event in history.events:
            if not isinstance(event, Handover | Drop):
                continue
            aboard, own = positions[event.robot], self.carried[event.robot]
            if aboard:
                own[-1] = own[-1]._replace(end=event.t)
            aboard.pop(event.position, None)
            if isinstance(event, Handover):
                if not aboard:
                    trips[event.robot] = []
                    self.trips.append(trips[event.robot])
                trips[event.robot].append(event)
                aboard[event.position] = parcels[event.task]
            if aboard:
                own.append(Stretch(event.t, math.inf, tuple(aboard.values())))

    def companions(self, parcel: Parcel) -> list[tuple[Parcel, Span]]:
        """The other parcels that were on its carrier with it, and when."""
        shared: dict[str, tuple[Parcel, Span]] = {}
        for start, end, aboard in self.carried[parcel.handover.robot] if parcel.handover else ():
            if len(aboard) > 1 and any(one is parcel for one in aboard):
                for other in aboard:
                    since = shared[other.task][1][0] if other.task in shared else start
                    shared[other.task] = other, (since, end)
        return [entry for task, entry in shared.items() if task != parcel.task]
