"""The check that shares no rule with the product: once all faults have ended, the site works again.

The checker excuses a refusal or a wait by quorums and timers that are the product's own, so it can't see a
rule that is wrong in both. This check knows none of them. After a trial has been judged, it ends the faults
that are left, and gives each induct station a new task. Each must be saved and delivered, and every other
task must end, within a fixed time.

Two faults have no end. A node that was retired, removed or never added gets no task. And a flat robot stays
flat, so a task that it carries need only end. If all are flat, or a solid one that may block the
others, a task need only be saved: the hours that it may then take are what a trial is run on for.
An operator who has written a station off accepts that loss at those that it mirrored, and at no others.
"""

from collections.abc import Callable, Iterator
from itertools import count
from typing import get_args

from skerry.model.node_names import NodeId, name_of
from skerry.model.tasks import State
from skerry_testbed.history import History, events
from skerry_testbed.sim import Simulation
from skerry_testbed.world.load import Arrival
from skerry_testbed.world.scenario import FaultKind

SAVES_S = 60
ENDS_S = 1800


class Recovery:
    def __init__(self, simulation: Simulation, history: History, each_second: Callable[[int], None]) -> None:
        self._simulation = simulation
        self._each_second = each_second
        self._rng = simulation.fleet_setup.scenario.rng("recovery")
        self._numbers = count()
        self._gone = {retire.node for retire in history.of(events.Retire)}
        self._gone.update(*(fault.nodes for fault in history.of(events.Fault) if fault.kind == "removed"))
        plans = (note.fields["hosts"] for note in history.of(events.Note) if note.what == "plan_signed")
        added = {name for hosts in plans for name in hosts}
        self._gone.update(one for one in simulation.fleet_setup.inducts if name_of(one) not in added)
        self._written_off = {retire.node for retire in history.of(events.Retire) if retire.accept_loss}
        self._written_off &= {granted.node for granted in history.of(events.Retired)}
        self._tasks: dict[NodeId, Arrival] = {}
        self._filled: set[NodeId] = set()  # chutes that have had to be emptied, which may take any time

    def complaints(self) -> Iterator[tuple[str, str]]:
        """Runs the simulation on, and gives a clause and a story for each failure."""
        simulation, client = self._simulation, self._simulation.client
        client.resume(simulation.timeline.now)
        for fault in list(simulation.physics.active_faults.in_force(*get_args(FaultKind))):
            if fault.endless and not self._gone.issuperset(fault.nodes):
                simulation.end(fault)
        mirrors = simulation.fleet.mirrors
        for induct in (one for one in mirrors if not self._written_off.isdisjoint(mirrors[one])):
            simulation.hosts[induct].call(lambda station, now: station.requests.accept_loss(now, _ignore))
        saved_by_s = simulation.timeline.now + SAVES_S
        if not self._comes_true(lambda: client.drains.pending <= self._gone, saved_by_s):
            yield "never reopens", f"the end of a chute's drain is pending after {SAVES_S} s without a fault"
            return
        if not self._comes_true(self._has_each_saved, saved_by_s):
            for induct, arrival in self._tasks.items():
                if not client.saved(arrival):
                    yield "never saves", f"{name_of(induct)} saved no task in {SAVES_S} s without a fault"
            return
        self._comes_true(lambda: client.settled or self._is_stranded(), simulation.timeline.now + ENDS_S)
        for arrival in () if self._is_stranded() else filter(client.saved, client.arrivals):
            state, reason = client.outcome(arrival)
            if not state:
                yield "never ends", f"{arrival.task} is open after {ENDS_S} s without a fault"
            elif state != State.DELIVERED and self._must_arrive(arrival):
                yield "not delivered", f"{arrival.task} came after the last fault, but is {state} ({reason})"

    def _must_arrive(self, arrival: Arrival) -> bool:
        is_excused = arrival.eject in self._filled or self._is_on_a_flat_robot(arrival)
        return arrival in self._tasks.values() and not is_excused

    def _is_on_a_flat_robot(self, arrival: Arrival) -> bool:
        physics = self._simulation.physics
        return any(
            one.task == arrival.task for robot in physics.flat for one in physics.parcels.aboard(robot)
        )

    def _is_stranded(self) -> bool:
        setup, flat = self._simulation.fleet_setup, self._simulation.physics.flat
        return bool(flat and (setup.scenario.traffic or self._gone.union(flat).issuperset(setup.robots)))

    def _has_each_saved(self) -> bool:
        """A station that has refused its task gets another."""
        simulation, client = self._simulation, self._simulation.client
        ejects = [eject for eject in simulation.fleet_setup.ejects if eject not in self._gone]
        for induct in sorted(set(simulation.fleet_setup.inducts) - self._gone):
            last = self._tasks.get(induct)
            if last is None or (client.answered(last) and not client.saved(last)):
                barcode, eject = f"R{next(self._numbers)}", self._rng.choice(ejects)
                self._tasks[induct] = Arrival(simulation.timeline.now, barcode, induct, eject, ENDS_S)
                client.add(self._tasks[induct])
        return all(map(client.saved, self._tasks.values()))

    def _comes_true(self, condition: Callable[[], bool], by_s: float) -> bool:
        for second in range(int(self._simulation.timeline.now) + 1, int(by_s) + 1):
            if condition():
                return True
            self._simulation.run_until(second)
            self._each_second(second)
            self._filled |= self._simulation.physics.full_chutes
        return condition()


def _ignore(answer: object) -> None:
    pass
