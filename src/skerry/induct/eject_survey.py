"""Notices a dead eject station before any parcel for it has come.

A station asks an eject station how it is only while it has tasks for it. On its own, that would let every
induct station hand out a minute's parcels for one that has been dead for an hour. Asking all of them all the
time would cost the product of their numbers. So each eject station has three monitors among the induct
stations, which ask it in turn. A monitor that gets no answer tells all induct stations, and each then watches
for itself. If all three monitors are down, the death is still noticed in the old way, only later.
"""

from math import inf

from skerry.hub.names import NodeId
from skerry.hub.ports import Setting
from skerry.induct.lookout import Lookout
from skerry.wire.messages import Suspect, Wire

MONITORS = 3
ROUND_S = 20.0


class EjectSurvey:
    def __init__(self, setting: Setting, wire: Wire, lookout: Lookout) -> None:
        self._wire = wire
        self._lookout = lookout
        self._turn = 0
        self.on_plan(setting)

    def on_plan(self, setting: Setting) -> None:
        inducts = setting.floor.induct_ids
        self._others = [induct for induct in inducts if induct != setting.me]
        stride = max(len(inducts) // MONITORS, 1)  # neighbours in the list are likely to share a host
        self._monitored: list[NodeId] = [
            eject
            for number, eject in enumerate(setting.floor.eject_ids)
            if setting.me in (inducts[(number + k * stride) % len(inducts)] for k in range(MONITORS))
        ]
        self.due = -inf if self._monitored else inf

    def step(self, now: float) -> None:
        if now < self.due:
            return
        self.due = now + ROUND_S / len(self._monitored)
        eject = self._monitored[self._turn % len(self._monitored)]
        self._turn += 1
        self._lookout.watch(eject)
        if silent_s := self._lookout.silent_s(eject):
            for induct in self._others:
                self._wire.send(induct, Suspect(eject, silent_s))
