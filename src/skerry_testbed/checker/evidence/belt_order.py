"""The physical order of the parcels on each belt, which is that in which they came onto it."""

import math
from collections import defaultdict
from collections.abc import Mapping

from skerry.model.node_names import NodeId
from skerry_testbed.checker.evidence.parcels import Parcel
from skerry_testbed.history import History
from skerry_testbed.history.events import Admit


class BeltOrder:
    def __init__(self, history: History, parcels: Mapping[str, Parcel]) -> None:
        self.belts: defaultdict[NodeId, list[Parcel]] = defaultdict(list)
        self.ahead: dict[str, list[Parcel]] = {}
        """By task: the parcels that were on its belt when it came."""
        waiting: defaultdict[NodeId, list[Parcel]] = defaultdict(list)
        for admit in history.of(Admit):
            if admit.task not in self.ahead:
                ahead = [parcel for parcel in waiting[admit.induct] if parcel.left_belt_at > admit.t]
                self.ahead[admit.task], waiting[admit.induct] = ahead, [*ahead, parcels[admit.task]]
                self.belts[admit.induct].append(parcels[admit.task])

    def head_from(self, parcel: Parcel) -> float:
        """When all those before it had left."""
        came = parcel.admit.t if parcel.admit else math.inf
        return max([came, *(other.left_belt_at for other in self.ahead.get(parcel.task, ()))])
