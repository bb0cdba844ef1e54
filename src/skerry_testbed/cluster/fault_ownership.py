"""Who starts and ends a fault, when there are several machines and any of them may be lost.

Every machine follows the scenario's schedule, but only the first of those in contact acts on it. A fault
carries its own end, so whichever machine is first by then can end it. Each side of a partition has a first
machine, and so suffers its own faults. A fault that is asked for by hand is a schedule of its own, on that
machine.
"""

import secrets
from collections.abc import Iterator, Sequence
from typing import get_args

from msgspec.structs import replace

from skerry.model.node_names import NodeId
from skerry_testbed.machine.addresses import Machines
from skerry_testbed.world.fault_schedule import Claiming, FaultSchedule
from skerry_testbed.world.load import Load
from skerry_testbed.world.physical_events import FaultChange
from skerry_testbed.world.physics import Physics
from skerry_testbed.world.scenario import FaultKind, FaultSpec

_STALE_S = 2.0  # a fault that fell due while this machine was away has been injected by another
_FOREVER_S = 1e9


def own_serial() -> int:
    """For a fault that is not of the scenario's schedule."""
    return -1 - secrets.randbits(40)


class FaultOwnership:
    def __init__(self, physics: Physics, load: Load, claiming: Claiming, machines: Machines) -> None:
        self._physics = physics
        self._load = load
        self._claiming = claiming
        self._machines = machines
        self._schedule = FaultSchedule(physics.fleet_setup, load)
        self._by_hand: list[FaultSchedule] = []

    @property
    def next_s(self) -> float:
        return min(faults.next_s for faults in (self._schedule, *self._by_hand))

    @property
    def over(self) -> bool:
        return self._schedule.over and all(change.endless for change in self.in_force())

    def in_force(self) -> list[FaultChange]:
        return list(self._physics.active_faults.in_force(*get_args(FaultKind)))

    def due(self, now: float, *, first: bool) -> Iterator[FaultChange]:
        """Apply each change before taking the next."""
        if first:
            for change in self.in_force():
                if change.until_s <= now:
                    yield replace(change, t=now, on=False)
        due_s = self._schedule.next_s
        for change in self._schedule.due(now, self._physics, self._claiming):
            if change.on and first and (self._machines.count == 1 or now - due_s < _STALE_S):
                yield replace(change, serial=change.serial * self._machines.count + self._machines.place)
            due_s = self._schedule.next_s
        for faults in self._by_hand:
            yield from self._injected_by_hand(faults, now)
        self._by_hand = [faults for faults in self._by_hand if not faults.over]

    def ask(self, fault: FaultSpec, nodes: Sequence[NodeId], now: float) -> FaultChange:
        """Injects a fault now, on these nodes or, if there are none, on those that it describes."""
        fault = replace(fault, at_s=now, until_s=None if fault.until_s is None else now + fault.until_s)
        changes = {"seed": secrets.randbits(32), "duration_s": _FOREVER_S, "fault": () if nodes else (fault,)}
        fleet_setup = self._physics.fleet_setup.varied(**changes)
        faults = FaultSchedule(fleet_setup, self._load)
        self._by_hand.append(faults)
        if nodes:
            return replace(faults.inject(fault, list(nodes), now), serial=own_serial())
        return next(self._injected_by_hand(faults, now))

    def _injected_by_hand(self, faults: FaultSchedule, now: float) -> Iterator[FaultChange]:
        for change in faults.due(now, self._physics, self._claiming):
            if change.on:
                yield replace(change, serial=own_serial())
