"""Is the fleet under an emergency stop? Then carriers are late through no fault of theirs.

Stations hear only the robots on their docks. An induct station that learns of a halted one tells the others.
A robot on its own dock that can drive overrules them all, since the stop may be one vehicle's.
Being wrong costs only time: parcels are given up on later, by `InductRules.standstill_max_s` at most.
"""

from math import inf

from skerry.dock import PRESENT_S
from skerry.hub.ports import Setting
from skerry.wire.messages import Halted, Wire

_TELL_EVERY_S = 4.0
_VALID_S = 6.0


class Standstill:
    def __init__(self, setting: Setting, wire: Wire) -> None:
        self._wire = wire
        self._setting = setting
        self._told_at = -inf  # by this station or to it, so that about one station speaks for all
        self._moving_at = -inf

    def holds(self, now: float) -> bool:
        return now < self._told_at + _VALID_S and not self._moving(now)

    def on_robot(self, halted: bool, now: float) -> None:
        if not halted:
            self._moving_at = now
        elif now >= self._told_at + _TELL_EVERY_S and not self._moving(now):
            self._told_at = now
            for station in self._setting.floor.induct_ids:
                if station != self._setting.me:
                    self._wire.send(station, Halted())

    def on_word(self, now: float) -> None:
        self._told_at = now

    def _moving(self, now: float) -> bool:
        return now < self._moving_at + PRESENT_S
