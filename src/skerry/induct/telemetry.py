"""What this station has heard of robots and eject stations (`hub.telemetry`). Only the API reads it.

There is one entry for each node at most, and nothing is stored: after a restart the table fills again.
"""

from collections.abc import Mapping
from math import inf
from typing import NamedTuple

from skerry.hub.names import NodeId
from skerry.hub.ports import Setting
from skerry.hub.strategy import Desk
from skerry.hub.telemetry import Sighting, latest, unpack_report
from skerry.wire.messages import EjectStatus
from skerry.wire.telemetry import collectors_of

_COLLECT_EVERY_S = 0.5


class EjectSighting(NamedTuple):
    heard_at: float
    queue: int


class Telemetry:
    def __init__(self, setting: Setting, desk: Desk) -> None:
        self._floor = floor = setting.floor
        self._known_robots = setting.robots
        self._desk = desk
        self._robots: dict[NodeId, Sighting] = {}
        self._ejects: dict[NodeId, EjectSighting | None] = {
            eject: None for eject in floor.eject_ids if setting.me in collectors_of(eject, floor)
        }
        self._started_at = inf
        self._collect_at = -inf

    @property
    def robots(self) -> Mapping[NodeId, Sighting]:
        return self._robots

    @property
    def ejects(self) -> Mapping[NodeId, EjectSighting | None]:
        """The eject stations that report to this one. None: nothing has come since this one started."""
        return self._ejects

    def listening_s(self, now: float) -> float:
        return max(0.0, now - self._started_at)

    def step(self, now: float) -> None:
        """Needs no timer: reports arrive in frames, and a station that hears frames is stepped."""
        if now >= self._collect_at:
            self._collect_at = now + _COLLECT_EVERY_S
            self._started_at = min(self._started_at, now)
            for packed in self._desk.take_reports():
                self._learn(packed, now)

    def on_dock_report(self, robot: NodeId, packed: bytes, now: float) -> None:
        if packed[:2] == robot.to_bytes(2, "big"):
            self._learn(packed, now)

    def on_eject_status(self, eject: NodeId, status: EjectStatus, now: float) -> None:
        if eject in self._ejects:
            self._ejects[eject] = EjectSighting(now, status.queue)
            for packed, age_s in status.sightings:
                if 0 <= age_s < inf:
                    self._learn(packed, now - age_s)

    def _learn(self, packed: bytes, made_by: float) -> None:
        report = unpack_report(packed)
        if report and report.robot in self._known_robots and report.cell < self._floor.free.size:
            sighting, known = Sighting(report, made_by), self._robots.get(report.robot)
            self._robots[report.robot] = sighting if known is None else latest(known, sighting)
