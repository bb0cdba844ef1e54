"""Requests that the network holds back until their client has given them up, and delivers up to minutes late.

Meanwhile the client gets an answer that the late copy would contradict. It repeats a submission, which may
get a 429. It redirects the parcel to another eject station. It cancels again, and submits the next attempt.
The checker judges those three. It knows no priorities, so they are judged here.
"""

from collections import Counter
from functools import partial

from msgspec.structs import replace

from skerry.fuzz.operator import Operator
from skerry.fuzz.reuse import Reuse
from skerry.hub.names import NodeId
from skerry.hub.orders import Answer, Verdict
from skerry.hub.task_id import NEWEST
from skerry.induct import Induct
from skerry.sim import Simulation
from skerry.sim.exchange import deliver
from skerry.sim.host import Errand
from skerry.sim.timeline import ms_of
from skerry.world.client import ANSWER_S, Request
from skerry.world.load import Arrival

_GIVEN_UP_MS = ms_of(ANSWER_S) + 1
_LATE_S = ((0, 0.5), (0.5, 5), (0.5, 5), (5, 30), (5, 30), (60, 240))  # after it was given up


class LateCopies:
    def __init__(
        self, simulation: Simulation, operator: Operator, reuse: Reuse, counts: Counter[str]
    ) -> None:
        self.held = 0
        self.undone: list[str] = []
        """The tasks whose acknowledged priority a late copy has replaced."""
        self._simulation = simulation
        self._operator = operator
        self._reuse = reuse
        self._counts = counts
        self._dice = dice = simulation.cast.scenario.dice("late copies")
        self._share = dice.choice((0, 0, 0.2, 0.5))
        self._drawn: set[tuple[str, str]] = set()
        for arrival in simulation.load.arrivals:
            for act in (self._cancel, self._redirect, self._prioritise):
                if dice.random() < self._share / 2:
                    at_ms = ms_of(arrival.at_s) + dice.randint(10, 2000)
                    simulation.timeline.after(at_ms, partial(act, arrival))

    def holds_back(self, request: Request) -> bool:
        """Only a task's first request of each kind, since more would be a fault that the history lacks."""
        arrival, verb, simulation = request.arrival, request.verb, self._simulation
        if arrival is None or verb == "read" or (arrival.task, verb) in self._drawn:
            return False
        self._drawn.add((arrival.task, verb))
        is_in_time = simulation.timeline.now <= min(arrival.at_s + 15, simulation.cast.scenario.duration_s)
        if not is_in_time or self._dice.random() >= self._share * (1 if verb == "submit" else 2):
            return False
        if verb == "redirect":
            simulation.timeline.after(_GIVEN_UP_MS, partial(self._redirect, arrival))
        elif verb == "cancel":
            simulation.timeline.after(_GIVEN_UP_MS, partial(self._cancel_and_submit_again, arrival))
            if simulation.client.saved(arrival) and self._reuse.is_newest(arrival):
                request = replace(request, arrival=replace(arrival, attempt=NEWEST))  # as a client may put it
        self._hold(arrival.induct, partial(deliver, request, partial(self._count, verb)))
        return True

    def _cancel(self, arrival: Arrival) -> None:
        self._simulation.client.cancel(arrival, self._simulation.timeline.now)

    def _cancel_and_submit_again(self, arrival: Arrival) -> None:
        self._cancel(arrival)
        self._reuse.submit_again(arrival)

    def _redirect(self, arrival: Arrival) -> None:
        simulation = self._simulation
        simulation.client.redirect(
            arrival, self._dice.choice(simulation.cast.ejects), simulation.timeline.now
        )

    def _prioritise(self, arrival: Arrival) -> None:
        """A request for priority 1 is held back, and one for priority 2 overtakes it."""

        def ask(station: Induct, now: float) -> None:
            stamp = station.stamps.latest

            def late_copy(station: Induct, now: float) -> None:
                station.prioritise(arrival.barcode, 1, now, judge, arrival.attempt, stamp)

            def answered(answer: Answer) -> None:
                if answer.verdict is Verdict.OK:
                    self._hold(arrival.induct, late_copy)

            station.prioritise(arrival.barcode, 2, now, answered, arrival.attempt, stamp)

        def judge(answer: Answer) -> None:
            self._count("priority", answer)
            if answer.verdict is Verdict.OK and arrival.task not in self._operator.hurried:
                self.undone.append(arrival.task)

        if self._simulation.physics.health.wired(arrival.induct):
            self._simulation.hosts[arrival.induct].call(ask)

    def _hold(self, induct: NodeId, errand: Errand) -> None:
        simulation, host = self._simulation, self._simulation.hosts[induct]
        late_s, addressee = self._dice.uniform(*self._dice.choice(_LATE_S)), host.node

        def arrive() -> None:
            self.held -= 1
            if host.node is not None and simulation.physics.health.wired(induct):
                if late_s >= 60:
                    self._counts["late copy: over a minute late"] += 1
                if host.node is not addressee:
                    self._counts["late copy: after a restart"] += 1
                host.call(errand)

        self.held += 1
        simulation.timeline.after(_GIVEN_UP_MS + ms_of(late_s), arrive)

    def _count(self, verb: str, answer: Answer) -> None:
        self._counts[f"late copy: {verb}, {int(answer.verdict)}"] += 1
