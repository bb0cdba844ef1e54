"""Tells whether the fleet is under an emergency stop, during which carriers are late but not lost.

Stations hear only the robots on their docks. An induct station that learns of a halted one tells the others.
A station that has a robot on its own dock that can drive ignores them, since the stop may be one vehicle's.
Being wrong costs only time: parcels are given up on later, by `InductConfig.standstill_max_s` at most.

A halted robot that is at no dock is heard only by the stations that its status reports reach. They tell the
others. Such reports put off only the waits of parcels on belts.
"""

from math import inf

from skerry.model.ports import NodeContext
from skerry.model.telemetry import SILENT_AFTER_S
from skerry.net.dock import PRESENT_S
from skerry.net.wire.messages import FleetHalted, StopReported, Wire

_TELL_EVERY_S = 4.0
_VALID_S = 6.0
_PASS_ON_S = 10.0


class HaltDetector:
    """Believes in a halt for a few seconds after each report of one."""

    def __init__(self, context: NodeContext, wire: Wire) -> None:
        self._wire = wire
        self._context = context
        self._told_at = -inf  # by this station or to it, so that about one station speaks for all
        self._moving_at = -inf
        self._reported_elsewhere_at = self._passed_on_at = -inf

    def holds(self, now: float) -> bool:
        return now < self._told_at + _VALID_S and not self._moving(now)

    def on_robot(self, halted: bool, now: float) -> None:
        if not halted:
            self._moving_at = now
        elif now >= self._told_at + _TELL_EVERY_S and not self._moving(now):
            self._told_at = now
            self._tell_all(FleetHalted())

    def on_fleet_halted(self, now: float) -> None:
        self._told_at = now

    def on_stop_reported(self, message: StopReported, now: float) -> None:
        if message.age_s >= 0:
            self._reported_elsewhere_at = max(self._reported_elsewhere_at, now - message.age_s)

    def share_reports(self, reported_at: float, now: float) -> bool:
        """Given the last report of a stop that has reached this station, says whether any has a fresh one."""
        is_fresh = now < reported_at + SILENT_AFTER_S
        if is_fresh and now >= self._passed_on_at + _PASS_ON_S:
            self._passed_on_at = now
            self._tell_all(StopReported(now - reported_at))
        return is_fresh or now < self._reported_elsewhere_at + SILENT_AFTER_S

    def _tell_all(self, message: FleetHalted | StopReported) -> None:
        for station in self._context.ledger_stations:
            if station != self._context.me:
                self._wire.send(station, message)

    def _moving(self, now: float) -> bool:
        return now < self._moving_at + PRESENT_S
