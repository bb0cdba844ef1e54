"""The nodes of a site whose vehicles have scanners. Each shows its frames and messages to traffic first.

Other sites build the plain nodes, and so pay nothing for this.
"""

from collections.abc import Sequence
from typing import cast

from skerry.eject import EjectNode
from skerry.grants.beacons import Beacons
from skerry.grants.station import TrafficStation
from skerry.induct import InductNode
from skerry.model.ports import Node
from skerry.robot import RobotNode


class RobotInTraffic(RobotNode):
    beacons: Beacons

    def step(self, now: float, frames: Sequence[bytes]) -> float:
        wake = super().step(now, self.beacons.sift(frames, now))
        return min(wake, self.beacons.flush(now))

    def on_dock(self, message: bytes, now: float) -> None:
        if not self.beacons.on_dock(message, now):
            super().on_dock(message, now)


class _StationInTraffic:
    """It comes before the station's own class among the bases."""

    traffic: TrafficStation

    def step(self, now: float, frames: Sequence[bytes]) -> float:
        wake = cast(Node, super()).step(now, self.traffic.sift(frames, now))
        return min(wake, self.traffic.flush(now))

    def on_dock(self, message: bytes, now: float) -> None:
        if not self.traffic.on_dock(message, now):
            cast(Node, super()).on_dock(message, now)

    def on_wire(self, message: bytes, now: float) -> None:
        if not self.traffic.on_wire(message, now):
            cast(Node, super()).on_wire(message, now)


class InductInTraffic(_StationInTraffic, InductNode):
    def follow_up(self, now: float) -> float:
        """The messages may have been for traffic, which only a step attends to."""
        return min(now, super().follow_up(now))


class EjectInTraffic(_StationInTraffic, EjectNode):
    pass
