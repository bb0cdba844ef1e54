"""Tells the robot when its vehicle should be driving and gets nowhere.

After a few seconds that is *sight*: the next cell seems to be taken. VDA 5050 has no other way to say so, and
a robot that chooses its own routes then waits or plans round it. If its protective field keeps stopping it
in one place, it is *blocked*, and its robot says so. After minutes the vehicle is *stalled*: its robot gives
up its claims, so that others come in its place. It is still given its orders.
"""

from math import inf

from skerry.floors.floor import Cell, Floor
from skerry.runtime.drivers.vda5050.order import Order
from skerry.runtime.drivers.vda5050.state import State
from skerry.runtime.drivers.vda5050.supervisor import Supervisor
from skerry.transfer.hardware import Aim, Lift

_STALLED_S = 120.0  # longer than a queue stands behind a lift that fails
_STALLED_ATTEMPTS = 9  # they take longer than that
_BLOCKED_S = 15.0  # longer than it waits for one that passes or lifts
_STANDING_S = 4.0
_STOPPED_S = 1.0  # by something in its protective field
_REMEMBERED_S = 8.0  # while it stands there, and tries other ways
_TURNED_RAD = 0.3
_LONGEST_GAP_S = 2.0  # a longer one was a pause of the robot


class Headway:
    def __init__(self) -> None:
        self.is_blocked = self.is_stalled = False
        self._stopped_since = inf  # by its protective field, there
        self._stood_at_m = complex(inf)
        self._standing_s = 0.0  # there, while it should have been driving
        self._watched_at = -inf
        self._heading_for: list[Cell] = []
        self._trying_since, self._theta = inf, 0.0
        self._seen_at: dict[Cell, float] = {}

    def watch(
        self,
        floor: Floor,
        aim: Aim,
        cell: Cell | None,
        state: State | None,
        supervisor: Supervisor,
        now: float,
    ) -> None:
        """A lift has a limit of its own, and the wait for a charger can rightly be long.

        The facility's emergency stop doesn't count, since a fleet that stands still must keep its claims.
        """
        is_fleets_stop = state is not None and state.safety_state.e_stop == "REMOTE"
        gap_s = 0.0 if is_fleets_stop else min(now - self._watched_at, _LONGEST_GAP_S)
        self._watched_at = now
        if state and cell is not None and abs((state.at_m or 0) - self._stood_at_m) >= floor.cell_m / 2:
            self._stood_at_m, self._standing_s, self._trying_since = state.at_m or 0j, 0.0, now
            self._seen_at, self._stopped_since = {}, inf
        is_excused = state is None or not state.takes_orders or supervisor.is_at_a_door(state)
        if is_excused or (state and abs(state.theta - self._theta) > _TURNED_RAD):
            self._trying_since, self._theta = now, state.theta if state else 0.0
        is_there = False
        if state and cell is not None and aim == cell:
            is_there = not state.is_busy and supervisor.has_reached(cell, state)
        should_drive = not (aim is None or isinstance(aim, Lift) or is_there or aim in floor.chargers)
        should_drive &= not supervisor.waits_for_a_resume
        self._standing_s += gap_s * should_drive
        is_in_vain = self._standing_s >= _STALLED_S or supervisor.attempts_at(aim) >= _STALLED_ATTEMPTS
        self.is_stalled = should_drive and is_in_vain
        if state and state.has_a_protective_stop and (should_drive or state.is_busy):
            self._stopped_since = min(self._stopped_since, now)
        elif is_excused or not should_drive:  # a cancel alone may clear the field, until the next order
            self._stopped_since = inf
        self.is_blocked = now >= self._stopped_since + _BLOCKED_S

    def sight(self, order: Order | None, state: State, heard_at: float) -> tuple[Cell, ...]:
        """One that says that it drives is blocked only if a later state finds it in the same place."""
        onward = order.next_stretch[:1] if order else []
        if onward != self._heading_for:
            self._heading_for, self._trying_since = onward, self._watched_at
        now, until = self._watched_at, heard_at if state.driving else self._watched_at
        if until >= self._trying_since + (_STOPPED_S if state.has_a_protective_stop else _STANDING_S):
            self._seen_at |= dict.fromkeys(onward, now)
        self._seen_at = {cell: at for cell, at in self._seen_at.items() if now < at + _REMEMBERED_S}
        return tuple(self._seen_at)
