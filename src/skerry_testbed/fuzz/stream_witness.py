"""Follows each ledger's outcomes with the client's own cursor, at its station and at its mirrors by turns.

Each connection begins as after a restart, with nothing but the text of the cursor that came with the last
outcome. No outcome may come twice, and a stream that has caught up must have had all that any client knew of.
The `answer_witness` holds each outcome against every other answer.
"""

from collections import Counter
from collections.abc import Callable
from random import Random

from skerry.client.hub_cursor import HubCursor
from skerry.induct import InductNode
from skerry.model.node_names import NodeId, name_of
from skerry.model.requests import NumberedOutcome, OutcomeListing
from skerry.model.task_id import TaskId
from skerry.model.tasks import StatusCode
from skerry_testbed.fuzz.answer_witness import AnswerWitness, name_in
from skerry_testbed.fuzz.side_requests import ask
from skerry_testbed.sim import Simulation

_BUSY_S = 150.0  # after this, faults are over, and it asks less often


class StreamWitness:
    """For one ledger."""

    def __init__(
        self,
        simulation: Simulation,
        induct: NodeId,
        witness: AnswerWitness,
        rng: Random,
        counts: Counter[str],
    ) -> None:
        self._simulation = simulation
        self._induct = induct
        self._witness = witness
        self._rng = rng
        self._counts = counts
        self._stored = f"{name_of(induct).removeprefix('induct-')}:1"
        self._had: set[tuple[str, str | None]] = set()
        self._accounted_for: set[TaskId] = set()
        simulation.timeline.after(1, self._connect)

    def _connect(self) -> None:
        mirrors = self._simulation.fleet.mirrors[self._induct]
        self._source = self._rng.choice((self._induct, self._rng.choice(mirrors)))
        self._cursor, self._told = HubCursor(self._stored), set[tuple[str, str | None]]()
        self._ask()

    def _ask(self) -> None:
        after, limit = self._cursor.positions[name_of(self._induct)], self._rng.choice((1, 3, 50))
        sent_s = self._simulation.timeline.now

        def request(station: InductNode, now: float, reply: Callable[[OutcomeListing], None]) -> None:
            station.requests.outcomes(after, limit, now, reply, self._induct, self._told)

        ask(self._simulation, self._source, request, lambda batch: self._on_batch(batch, sent_s))

    def _on_batch(self, batch: OutcomeListing | None, sent_s: float) -> None:
        timeline, rng, induct = self._simulation.timeline, self._rng, self._induct
        is_served = batch is not None and batch.code is StatusCode.OK
        if batch and batch.code is StatusCode.GONE:
            self._cursor.positions[name_of(induct)] = batch.first_cursor
            self._stored = str(self._cursor)
            self._accounted_for.update(self._witness.perhaps_pruned())
        elif batch and batch.outcomes:
            self._witness.on_shown("stream", self._source, sent_s, [one.status for one in batch.outcomes])
            for outcome in batch.outcomes:
                self._on_outcome(outcome)
        elif is_served:
            self._witness.on_caught_up(self._source, induct, sent_s, self._accounted_for)
        wait_ms = rng.choice((5, 300, 1000, 2000)) if timeline.now < _BUSY_S else 10_000
        timeline.after(wait_ms, self._ask if is_served and rng.random() < 0.7 else self._connect)

    def _on_outcome(self, outcome: NumberedOutcome) -> None:
        status, is_early = outcome.status, outcome.is_early
        what = status.task, status.reason
        if is_early:
            self._told.add(what)
        if not self._cursor.advance(name_of(self._induct), outcome.cursor, *what, is_early=is_early):
            self._counts["stream: an early outcome left out when it came again"] += 1
            return
        self._counts["stream: an early outcome"] += is_early
        if what in self._had:
            self._witness.complain("streamed twice", name_in(status), f"again by {name_of(self._source)}")
        self._had.add(what)
        self._accounted_for.add(name_in(status))
        self._stored = str(self._cursor)
