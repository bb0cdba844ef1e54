"""Starts charging on a charger, stops it when the vehicle is to leave, and says how full the battery is.

Many vehicles stop short of 100% to spare their battery. That level is in a factsheet of version 3, and is
otherwise learnt: it is where a well filled battery takes no more. The robot is then told that it is full.
"""

from math import inf

from skerry.floors.graph import Action
from skerry.model.ports import Docking
from skerry.runtime.drivers.vda5050.attempts import Attempts
from skerry.runtime.drivers.vda5050.ids import Kind
from skerry.runtime.drivers.vda5050.state import State
from skerry.runtime.drivers.vda5050.writer import Writer

_FULL = 0.99  # vehicles stop charging by themselves near the top, and are not told to start again
_PLUG_PATIENCE_S = 30.0  # a charger that gives nothing for this long counts as taken
_UNPLUG_PATIENCE_S = 10.0
_SLOWEST_PERCENT_S = 600.0
_LOWEST_LIMIT_PERCENT = 60.0
_HIGHEST_EMPTY_PERCENT = 50.0  # that a factsheet is believed about
_LIMIT_KEPT_S = 3600.0  # it may have been the charger's fault


class Charging:
    def __init__(self, writer: Writer, empty_percent: float) -> None:
        self.docking = Docking.NONE
        self.attempts = Attempts(3.0)
        self._writer = writer
        self._empty_percent = empty_percent
        self._percent = 100.0
        self._limit_percent, self._limit_until = 100.0, inf
        self._best_percent, self._rose_at = -inf, inf  # in this stay on a charger
        self._unserved_since = self._leaving_since = inf

    @property
    def charge(self) -> float:
        """The share that is left of what the vehicle can drive on."""
        levels = self._writer.sheet.vehicle_config.battery_charging
        empty = max(self._empty_percent, min(levels.critical_low_charging_level, _HIGHEST_EMPTY_PERCENT))
        full = min(self._limit_percent, levels.maximum_desired_charging_level or 100.0)
        return min(max((self._percent - empty) / max(full - empty, 1.0), 0.0), 1.0)

    def step(self, state: State, now: float, *, on_charger: bool, leaves: bool) -> Kind | None:
        """The action that would close the gap, if there is one."""
        if state.battery_state and state.battery_state.battery_charge is not None:
            self._percent = state.battery_state.battery_charge
        self._learn_the_limit(state, now, on_charger=on_charger and not state.is_held)
        unserved = on_charger and not state.charging and self.charge < _FULL
        is_plugged = state.charging or state.is_doing(Kind.START_CHARGING, Kind.STOP_CHARGING)
        self._unserved_since = min(self._unserved_since, now) if unserved else inf
        self._leaving_since = min(self._leaving_since, now) if leaves and is_plugged else inf
        self.docking = Docking.ON_CHARGER if on_charger else Docking.NONE
        if now >= self._unserved_since + _PLUG_PATIENCE_S:
            self.docking = Docking.WAITING_FOR_CHARGER
        wanted = (
            Kind.START_CHARGING if unserved else Kind.STOP_CHARGING if leaves and state.charging else None
        )
        self.attempts.want((on_charger, leaves, self._best_percent))
        return None if wanted is None or state.is_held or state.is_doing(wanted) else wanted

    def send(self, kind: Kind, layouts: Action | None, now: float) -> None:
        if self.attempts.take(now):
            self._writer.send_instant(kind, layouts=layouts)

    def holds_it_back(self, now: float) -> bool:
        """Most vehicles refuse an order while they charge, but some stop charging only for one."""
        can_be_told = self._writer.sheet.offers(Kind.STOP_CHARGING, "INSTANT")
        return can_be_told and self._leaving_since <= now < self._leaving_since + _UNPLUG_PATIENCE_S

    def _learn_the_limit(self, state: State, now: float, *, on_charger: bool) -> None:
        if self._percent > self._limit_percent or (now >= self._limit_until and not on_charger):
            self._limit_percent, self._limit_until = 100.0, inf
        if not on_charger:
            self._best_percent, self._rose_at = -inf, inf
        elif self._percent > self._best_percent:
            self._best_percent, self._rose_at = self._percent, now
        takes_no_more = now >= self._rose_at + (_SLOWEST_PERCENT_S if state.charging else _PLUG_PATIENCE_S)
        if takes_no_more and self._percent >= _LOWEST_LIMIT_PERCENT and self.charge < _FULL:
            self._limit_percent, self._limit_until = self._percent, now + _LIMIT_KEPT_S
