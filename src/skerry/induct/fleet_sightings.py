"""What this station has heard of robots and eject stations (`model.telemetry`). The API reads it.

There is one entry for each node at most, and nothing is stored: after a restart the table fills again.
It decides nothing, but a report of an emergency stop may make the belt wait longer for a robot, and one of a
carrier in this station's line has idle robots make way. A late carrier's reports put off its void.
A report also tells that the site is real (`stand_in_guard.py`).
"""

from collections.abc import Mapping, Sequence
from math import inf
from typing import NamedTuple

from skerry.model.node_names import NodeId
from skerry.model.ports import NodeContext
from skerry.model.real_hardware import Real
from skerry.model.strategy import Auctioneer
from skerry.model.telemetry import SILENT_AFTER_S, Activity, Sighting, collectors_of, latest, unpack_report
from skerry.net.wire.messages import EjectStatus

_COLLECT_EVERY_S = 0.5
_IN_LINE_S = 20.0  # two of a carrier's reports may be lost


class HeardEject(NamedTuple):
    heard_at: float
    queue: int


class Telemetry:
    """Collects status reports from the radio, the dock and the wire."""

    def __init__(self, context: NodeContext, auctioneer: Auctioneer) -> None:
        self._context = context
        self._auctioneer = auctioneer
        self._robots: dict[NodeId, Sighting] = {}
        self._ejects: dict[NodeId, HeardEject | None] = dict.fromkeys(self._collected())
        self._planned_robots = frozenset(context.robots)
        self._added_at: dict[NodeId, float] = {}  # when a plan made this station listen for each node
        self._hand_over_at = inf
        self._started_at = inf
        self._collect_at = self._carrier_reported_at = -inf
        self.stop_reported_at = -inf
        """When a robot last reported an emergency stop. It may be only that vehicle's."""

    @property
    def robots(self) -> Mapping[NodeId, Sighting]:
        return self._robots

    @property
    def ejects(self) -> Mapping[NodeId, HeardEject | None]:
        """The eject stations that report to this one. None: nothing has come since this one started."""
        return self._ejects

    def listening_s(self, now: float) -> float:
        return max(0.0, now - self._started_at)

    def added_s(self, now: float) -> dict[NodeId, float]:
        """In place of `listening_s`, for the nodes that a plan has added since this station started."""
        return {node: now - added_at for node, added_at in self._added_at.items()}

    def hears_of_a_carrier(self, now: float) -> bool:
        """A robot waits with a parcel for a berth here, so it has come to ask about its task."""
        return now < self._carrier_reported_at + _IN_LINE_S

    def on_plan(self, now: float) -> None:
        """The plan may give an eject station other collectors. The earlier ones go on saying when they last
        heard it until the new ones can tell, or a live station would pass for silent meanwhile."""
        context = self._context
        self._robots = {robot: seen for robot, seen in self._robots.items() if robot in context.robots}
        known = {eject: seen for eject, seen in self._ejects.items() if context.floor.has(eject)}
        self._ejects = dict.fromkeys(self._collected()) | known
        added = {*context.robots, *self._ejects} - self._planned_robots - known.keys()
        self._added_at |= dict.fromkeys(sorted(added), now)
        self._planned_robots = frozenset(context.robots)
        self._hand_over_at = now + SILENT_AFTER_S

    def step(self, now: float) -> Sequence[NodeId]:
        """Gives the robots whose reports have come by radio. It needs no timer: reports arrive in frames,
        and a station that hears frames is stepped."""
        if now < self._collect_at:
            return ()
        self._collect_at = now + _COLLECT_EVERY_S
        self._started_at = min(self._started_at, now)
        if now >= self._hand_over_at:
            self._ejects = {eject: self._ejects[eject] for eject in self._collected()}
            self._hand_over_at = inf
        reports = self._auctioneer.take_reports()
        for packed in reports:
            self._learn(packed, now)
        return [int.from_bytes(packed[:2], "big") for packed in reports]

    def on_dock_report(self, robot: NodeId, packed: bytes, now: float) -> None:
        if packed[:2] == robot.to_bytes(2, "big"):
            self._learn(packed, now)

    def on_eject_status(self, eject: NodeId, status: EjectStatus, now: float) -> None:
        if eject in self._ejects:
            self._ejects[eject] = HeardEject(now, status.queue)
            for packed, age_s in status.sightings:
                self.on_passed_on(packed, age_s, now)

    def on_passed_on(self, packed: bytes, age_s: float, now: float) -> None:
        if 0 <= age_s < inf:
            self._learn(packed, now - age_s)

    def _collected(self) -> list[NodeId]:
        me, floor = self._context.me, self._context.floor
        return [eject for eject in floor.eject_ids if me in collectors_of(eject, floor.induct_ids)]

    def _learn(self, packed: bytes, made_by: float) -> None:
        report = unpack_report(packed)
        if report and report.robot in self._context.robots and self._context.floor.has_cell(report.cell):
            sighting, known = Sighting(report, made_by), self._robots.get(report.robot)
            self._robots[report.robot] = sighting if known is None else latest(known, sighting)
            if report.site_is_real:
                self._context.hardware.learn(Real.VEHICLES)
            if report.activity is Activity.ESTOPPED:
                self.stop_reported_at = max(self.stop_reported_at, made_by)
            waits_loaded = report.loaded and report.activity is Activity.QUEUING
            if waits_loaded and self._context.floor.station_at(report.cell) == self._context.me:
                self._carrier_reported_at = max(self._carrier_reported_at, made_by)
