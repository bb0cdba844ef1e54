"""The eject stations whose parcels are kept on the belt.

A robot sent to a dead, full or drained chute is lost to the fleet for minutes, so the parcels that are
bound for one are *withheld*. They keep their places, and draw no robot. The same goes for a chute to
which a paused place bars the way.

A fleet that stands still is to be spared a change of its views. So in a halt, and always if a chute has only
fallen silent, withholding begins when a robot is at the dock or a parcel arrives. Until then it matters
little. Outside a halt it waits for no more than `_SWITCH_S`. A release never waits, since a halt may be only
one vehicle's.
"""

from math import inf

from skerry.fleet_orders.barred_ways import BarredChutes
from skerry.induct.chutes.states import ChuteStates
from skerry.model.ledger_rows import OutcomeKind
from skerry.model.node_names import NodeId

_SWITCH_S = 120.0


class Withholding:
    def __init__(self, chutes: ChuteStates, barred: BarredChutes) -> None:
        self._barred = barred
        self._chutes = chutes
        self._revision = -1
        self._blocked: set[NodeId] = set()
        self._silent: set[NodeId] = set()
        self._is_urgent = False
        self.ejects: set[NodeId] = set()
        self.switch_by = inf
        """When the change is due in any case. A halt of the fleet puts that off."""

    @property
    def is_pending(self) -> bool:
        return self.ejects != self._wanted()

    @property
    def has_releases(self) -> bool:
        return not self.ejects <= self._wanted()

    def why(self, eject: NodeId) -> OutcomeKind | None:
        """What keeps a chute from taking parcels now, whether or not that has taken effect."""
        if eject in self._silent:
            return OutcomeKind.EJECT_DOWN
        return OutcomeKind.CHUTE_FULL if self._chutes.is_blocked(eject) else None

    def ask(self, eject: NodeId, on: bool) -> None:
        """For its silence."""
        self._silent = self._silent | {eject} if on else self._silent - {eject}

    def forget_silences(self) -> None:
        """A new epoch watches the eject stations afresh, and would never say that an old silence is over."""
        self._silent = set()

    def set_deadlines(self, now: float, *, halted: bool) -> None:
        if self.is_pending:
            wait_s = 0.0 if self._is_urgent else _SWITCH_S
            self.switch_by = now + _SWITCH_S if halted else min(self.switch_by, now + wait_s)
        else:
            self.switch_by = inf

    def switch(self, *, releases_only: bool) -> set[NodeId]:
        """Puts what was asked into effect, and returns the eject stations for which that is a change."""
        withheld = self.ejects & self._wanted() if releases_only else self._wanted()
        changed, self.ejects = self.ejects ^ withheld, withheld
        self.switch_by = inf
        self._is_urgent &= releases_only
        return changed

    def _wanted(self) -> set[NodeId]:
        if self._revision != self._chutes.revision:
            self._revision, blocked = self._chutes.revision, self._chutes.blocked()
            self._is_urgent |= blocked != self._blocked
            self._blocked = blocked
        barred = self._barred.now()
        self._is_urgent |= not barred <= self.ejects
        return self._silent | self._blocked | barred
