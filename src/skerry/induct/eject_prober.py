"""Notices a dead eject station before any parcel for it has come.

A station asks an eject station how it is only while it has tasks for it. On its own, that would let every
induct station hand out a minute's parcels for one that has been dead for an hour. Asking all of them all the
time would cost the product of their numbers. So each eject station has three monitors among the induct
stations, which ask it in turn. A monitor that gets no answer tells all induct stations, and each then watches
for itself. If all three monitors are down, the death is still noticed in the old way, only later.
"""

from math import inf

from skerry.induct.eject_monitor import EjectMonitor
from skerry.model.node_names import NodeId
from skerry.model.ports import NodeContext
from skerry.net.wire.messages import Suspect, Wire

MONITORS = 3
ROUND_S = 20.0


class EjectProber:
    def __init__(self, context: NodeContext, wire: Wire, eject_monitor: EjectMonitor) -> None:
        self._wire = wire
        self._eject_monitor = eject_monitor
        self._turn = 0
        self.on_plan(context)

    def on_plan(self, context: NodeContext) -> None:
        inducts = context.floor.induct_ids
        self._others = [induct for induct in inducts if induct != context.me]
        stride = max(len(inducts) // MONITORS, 1)  # neighbours in the list are likely to share a host
        self._monitored: list[NodeId] = [
            eject
            for number, eject in enumerate(context.floor.eject_ids)
            if context.me in (inducts[(number + k * stride) % len(inducts)] for k in range(MONITORS))
        ]
        self.due = -inf if self._monitored else inf

    def step(self, now: float) -> None:
        if now < self.due:
            return
        self.due = now + ROUND_S / len(self._monitored)
        eject = self._monitored[self._turn % len(self._monitored)]
        self._turn += 1
        self._eject_monitor.watch(eject)
        if silent_s := self._eject_monitor.silent_s(eject):
            for induct in self._others:
                self._wire.send(induct, Suspect(eject, silent_s))
