"""The eject stations whose parcels are kept on the belt.

A robot sent to a dead eject station is lost to the fleet for minutes, so its parcels are *withheld*. A change
takes effect when a robot is at the dock or a parcel arrives. Until then it matters little, and a fleet that
stands still is spared a change of its views. Even so, a change waits for no more than `_SWITCH_S`.
"""

from math import inf

from skerry.model.node_names import NodeId

_SWITCH_S = 120.0


class Withholding:
    def __init__(self) -> None:
        self.ejects: set[NodeId] = set()
        self._wanted: set[NodeId] = set()  # what that is to become
        self.switch_by = inf
        """When the change is due in any case. A halt of the fleet puts that off."""
        self.release_by = inf
        """When its releases are due. A halt may be one vehicle's, so it stops none."""

    @property
    def is_pending(self) -> bool:
        return self.ejects != self._wanted

    def ask(self, eject: NodeId, on: bool) -> None:
        self._wanted = self._wanted | {eject} if on else self._wanted - {eject}

    def set_deadlines(self, now: float, *, halted: bool) -> None:
        if self.is_pending:
            self.switch_by = now + _SWITCH_S if halted else min(self.switch_by, now + _SWITCH_S)
            self.release_by = min(self.release_by, now + _SWITCH_S)
        else:
            self.switch_by = self.release_by = inf

    def switch(self, *, releases_only: bool) -> set[NodeId]:
        """Puts what was asked into effect, and returns the eject stations for which that is a change."""
        withheld = self.ejects & self._wanted if releases_only else self._wanted
        changed, self.ejects = self.ejects ^ withheld, withheld
        self.switch_by = self.release_by = inf
        return changed
