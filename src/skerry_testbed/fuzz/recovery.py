"""The check that shares no rule with the product: once all faults have ended, the site works again.

The checker excuses a refusal or a wait by quorums and timers that are the product's own, so it can't see a
rule that is wrong in both. This check knows none of them. After a trial has been judged, it ends the faults
that are left, and gives each induct station a new task. Each must be saved and delivered, and every other
task must end, within a fixed time.

Two faults have no end. A node that was retired, removed or never added gets no task. And while a robot is
flat, a task need only be saved: the hours that it may then take are what a trial is run on for.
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
        client.resume()
        for fault in list(simulation.physics.active_faults.in_force(*get_args(FaultKind))):
            if fault.endless and not self._gone.issuperset(fault.nodes):
                simulation.end(fault)
        mirrors = simulation.fleet.mirrors
        for induct in (one for one in mirrors if not self._written_off.isdisjoint(mirrors[one])):
            simulation.hosts[induct].call(lambda station, now: station.requests.accept_loss(now, _ignore))
        if not self._comes_true(lambda: client.drains.pending <= self._gone, SAVES_S):
            yield "never reopens", f"the end of a chute's drain is pending after {SAVES_S} s without a fault"
            return
        if not self._comes_true(self._has_each_saved, SAVES_S):
            for induct, arrival in self._tasks.items():
                if not client.saved(arrival):
                    yield "never saves", f"{name_of(induct)} saved no task in {SAVES_S} s without a fault"
            return
        self._comes_true(lambda: client.settled or bool(simulation.physics.flat), ENDS_S)
        for arrival in () if simulation.physics.flat else filter(client.saved, client.arrivals):
            state, reason = client.outcome(arrival)
            if not state:
                yield "never ends", f"{arrival.task} is open after {ENDS_S} s without a fault"
            elif state != State.DELIVERED and self._must_arrive(arrival):
                yield "not delivered", f"{arrival.task} came after the last fault, but is {state} ({reason})"

    def _must_arrive(self, arrival: Arrival) -> bool:
        return arrival in self._tasks.values() and arrival.eject not in self._filled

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

    def _comes_true(self, condition: Callable[[], bool], within_s: int) -> bool:
        first = int(self._simulation.timeline.now) + 1
        for second in range(first, first + within_s):
            if condition():
                return True
            self._simulation.run_until(second)
            self._each_second(second)
            self._filled |= self._simulation.physics.full_chutes
        return condition()


def _ignore(answer: object) -> None:
    pass
