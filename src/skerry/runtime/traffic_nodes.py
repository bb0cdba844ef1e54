"""The nodes of a site whose vehicles have scanners. Each shows its frames and messages to traffic first.

Other sites build the plain nodes, and so pay nothing for this.
"""

from collections.abc import Sequence

from skerry.grants.beacons import Beacons
from skerry.robot import RobotNode


class RobotInTraffic(RobotNode):
    beacons: Beacons

    def step(self, now: float, frames: Sequence[bytes]) -> float:
        wake = super().step(now, self.beacons.sift(frames, now))
        return min(wake, self.beacons.flush(now))

    def on_dock(self, message: bytes, now: float) -> None:
        if not self.beacons.on_dock(message, now):
            super().on_dock(message, now)
