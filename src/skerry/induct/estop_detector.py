"""Tells whether the fleet is under an emergency stop, during which carriers are late but not lost.

Stations hear only the robots on their docks. An induct station that learns of a halted one tells the others.
A station that has a robot on its own dock that can drive ignores them, since the stop may be one vehicle's.
Being wrong costs only time: parcels are given up on later, by `InductConfig.standstill_max_s` at most.
"""

from math import inf

from skerry.model.ports import NodeContext
from skerry.net.dock import PRESENT_S
from skerry.net.wire.messages import FleetHalted, Wire

_TELL_EVERY_S = 4.0
_VALID_S = 6.0


class HaltDetector:
    """Believes in a halt for a few seconds after each report of one."""

    def __init__(self, context: NodeContext, wire: Wire) -> None:
        self._wire = wire
        self._context = context
        self._told_at = -inf  # by this station or to it, so that about one station speaks for all
        self._moving_at = -inf

    def holds(self, now: float) -> bool:
        return now < self._told_at + _VALID_S and not self._moving(now)

    def on_robot(self, halted: bool, now: float) -> None:
        if not halted:
            self._moving_at = now
        elif now >= self._told_at + _TELL_EVERY_S and not self._moving(now):
            self._told_at = now
            for station in self._context.floor.induct_ids:
                if station != self._context.me:
                    self._wire.send(station, FleetHalted())

    def on_fleet_halted(self, now: float) -> None:
        self._told_at = now

    def _moving(self, now: float) -> bool:
        return now < self._moving_at + PRESENT_S
