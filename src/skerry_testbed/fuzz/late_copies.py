"""Requests that the network holds back until their client has given them up, and delivers up to minutes late.

Meanwhile the client gets an answer that the late copy would contradict. It repeats a submission, which may
get a 429. It redirects the parcel to another eject station. It cancels again, and submits the next attempt.
The checker judges those three. A late copy of a priority is judged here.
"""

from collections import Counter
from functools import partial

from msgspec.structs import replace

from skerry.induct import InductNode
from skerry.model.node_names import NodeId
from skerry.model.task_id import NEWEST
from skerry.model.tasks import BARE, Redirect, StatusCode, TaskResponse
from skerry_testbed.fuzz.barcode_reuse import BarcodeReuse
from skerry_testbed.fuzz.task_operator import TaskOperator
from skerry_testbed.sim import Simulation
from skerry_testbed.sim.http import deliver
from skerry_testbed.sim.node_process import Call
from skerry_testbed.sim.timeline import ms_of
from skerry_testbed.world.client_requests import Request
from skerry_testbed.world.load import Arrival
from skerry_testbed.world.load_client import ANSWER_S

_GIVEN_UP_MS = ms_of(ANSWER_S) + 1
LATE_S = ((0, 0.5), (0.5, 5), (0.5, 5), (5, 30), (5, 30), (60, 240))  # after it was given up


class LateCopies:
    def __init__(
        self,
        simulation: Simulation,
        operator: TaskOperator,
        reuse: BarcodeReuse,
        counts: Counter[str],
        bare: bool,
    ) -> None:
        self._bare = bare
        self.held = 0
        self.undone: list[str] = []
        """The tasks whose acknowledged priority a late copy has replaced."""
        self._simulation = simulation
        self._operator = operator
        self._reuse = reuse
        self._counts = counts
        self._rng = rng = simulation.fleet_setup.scenario.rng("late copies")
        self._share = rng.choice((0, 0, 0.2, 0.5))
        self._drawn: set[tuple[str, str]] = set()
        for arrival in simulation.load.arrivals:
            for act in (operator.cancel, self._redirect, self._prioritise):
                if rng.random() < self._share / 2:
                    at_ms = ms_of(arrival.at_s) + rng.randint(10, 2000)
                    simulation.timeline.after(at_ms, partial(act, arrival))

    def holds_back(self, request: Request) -> bool:
        """Only a task's first request of each kind, since more would be a fault that the history lacks."""
        arrival, verb, simulation = request.arrival, request.verb, self._simulation
        if verb == "drain" and simulation.timeline.now <= simulation.fleet_setup.scenario.duration_s:
            if is_held := self._rng.random() < self._share / 2:
                self._hold(request.to, partial(deliver, request, partial(self._count, "a chute's drain")))
            return is_held
        if arrival is None or verb == "read" or (arrival.task, verb) in self._drawn:
            return False
        self._drawn.add((arrival.task, verb))
        last_s = min(arrival.at_s + 15, simulation.fleet_setup.scenario.duration_s)
        is_in_time = simulation.timeline.now <= last_s
        if not is_in_time or self._rng.random() >= self._share * (1 if verb == "submit" else 2):
            return False
        if verb == "redirect":
            simulation.timeline.after(_GIVEN_UP_MS, partial(self._redirect, arrival))
        elif verb == "cancel":
            simulation.timeline.after(_GIVEN_UP_MS, partial(self._cancel_and_submit_again, arrival))
            if simulation.client.saved(arrival) and self._reuse.is_newest(arrival):
                request = replace(request, arrival=replace(arrival, attempt=NEWEST))  # as a client may put it
        self._hold(arrival.induct, partial(deliver, request, partial(self._count, verb)))
        return True

    def _cancel_and_submit_again(self, arrival: Arrival) -> None:
        self._operator.cancel(arrival)
        self._reuse.submit_again(arrival)

    def _redirect(self, arrival: Arrival) -> None:
        simulation = self._simulation
        eject = self._rng.choice(simulation.fleet_setup.ejects)
        simulation.client.redirect(arrival, Redirect((eject,)), simulation.timeline.now)

    def _prioritise(self, arrival: Arrival) -> None:
        """A request for priority 1 is held back, and one for priority 2 overtakes it."""

        def ask(station: InductNode, now: float) -> None:
            stamp = station.requests.stamps.latest

            def late_copy(station: InductNode, now: float) -> None:
                late_stamp = BARE if self._bare else stamp
                station.requests.prioritise(arrival.barcode, 1, now, judge, arrival.attempt, late_stamp)

            def answered(answer: TaskResponse) -> None:
                self._operator.record_priority(arrival, 2, answer)
                if answer.code is StatusCode.OK:
                    self._hold(arrival.induct, late_copy)

            self._operator.record_asking(arrival, 2)
            station.requests.prioritise(
                arrival.barcode, 2, now, station.gated(answered), arrival.attempt, stamp
            )

        def judge(answer: TaskResponse) -> None:
            self._count("priority", answer)
            self._operator.record_priority(arrival, 1, answer)
            if answer.code is StatusCode.OK and arrival.task not in self._operator.hurried:
                self.undone.append(arrival.task)

        if self._simulation.physics.active_faults.wired(arrival.induct):
            self._simulation.hosts[arrival.induct].call(ask)

    def _hold(self, induct: NodeId, call: Call) -> None:
        simulation, host = self._simulation, self._simulation.hosts[induct]
        late_s, addressee = self._rng.uniform(*self._rng.choice(LATE_S)), host.node

        def arrive() -> None:
            self.held -= 1
            if host.node is not None and simulation.physics.active_faults.wired(induct):
                if late_s >= 60:
                    self._counts["late copy: over a minute late"] += 1
                if host.node is not addressee:
                    self._counts["late copy: after a restart"] += 1
                host.call(call)

        self.held += 1
        simulation.timeline.after(_GIVEN_UP_MS + ms_of(late_s), arrive)

    def _count(self, verb: str, answer: TaskResponse) -> None:
        self._counts[f"late copy: {'bare ' * self._bare}{verb}, {int(answer.code)}"] += 1
