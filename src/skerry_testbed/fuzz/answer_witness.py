"""Holds each answer about a task against all that clients had been told before its request was sent.

It hears what the load's client gets, and adds reads, lists and repeats of its own, at any station. It also
follows each station's stream. If the load's client doesn't poll, the stream is all that either of them has.
No answer may show a task in an earlier state, or with another final outcome, or leave out one that is still
retained. Nor may it show one that its station has denied since its submission was given up.
The `route_witness` judges the chutes in each.

A 410 counts as showing its task. However late a request comes, a task that a client has had is neither denied
nor saved again. Where stations prune, a second follower keeps falling behind: once it has caught up, it must
have had every outcome, or a 410 that can account for those that it lacks.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from functools import partial

from skerry.induct import InductNode
from skerry.model.node_names import NodeId, name_of
from skerry.model.requests import PAGE_MAX, OutcomeListing, Query, TaskListing
from skerry.model.task_id import NEWEST, TaskId
from skerry.model.tasks import OUTCOMES, WRITTEN_OFF, State, StatusCode, TaskResponse, TaskStatus
from skerry_testbed.fuzz.random_scenario import Case
from skerry_testbed.fuzz.route_witness import RouteWitness
from skerry_testbed.fuzz.side_requests import ask
from skerry_testbed.sim import Simulation
from skerry_testbed.sim.http import deliver
from skerry_testbed.world.client_requests import Request
from skerry_testbed.world.load_client import outcome_in

_BUSY_S = 150.0  # after this, faults are mostly over, and it asks less often
_SLOW_CLOCKS = 0.99  # a station measures its retention time by a clock of its own
_STREAM_LOOKS = 16  # for news, before an idle stream asks again
_LOOK_MS = 250
_RECONNECT_MS = 1000
_BEFORE_ALL = 1  # the cursor before a ledger's first outcome
_AWAY_MS = (200, 1000, 15_000, 40_000, 90_000)
_ON_THE_BELT, _CARRIED, _UNCONFIRMED, _FINAL = range(4)


@dataclass(frozen=True)
class _Told:
    at_s: float
    status: TaskStatus
    by: str


class AnswerWitness:
    def __init__(self, simulation: Simulation, case: Case, counts: Counter[str]) -> None:
        self._complaints: dict[str, str] = {}  # the first of each clause
        self._routes = RouteWitness(simulation)
        self._simulation = simulation
        self._counts = counts
        self._polls = case.config.client.polls
        self._retained_s = _SLOW_CLOCKS * case.scenario.stations.retention_s
        self._rng = case.scenario.rng("witness")
        self._every_ms = 1000 if case.sorts else self._rng.choice((100, 300, 1000))
        self._told: defaultdict[TaskId, list[_Told]] = defaultdict(list)  # each step forward
        self._open_s: defaultdict[TaskId, float] = defaultdict(float)  # it had not ended before this
        self._denied: set[TaskId] = set()
        self._saved: list[Request] = []
        self._may_be_written_off = False
        for induct in simulation.fleet_setup.inducts if not self._polls or self._rng.random() < 0.5 else ():
            simulation.timeline.after(1, partial(self._follow, induct, 0, 0))
        if self._polls:
            simulation.timeline.after(self._every_ms, self._question)
        for induct in simulation.fleet_setup.inducts if case.prunes else ():
            simulation.timeline.after(1, partial(self._lag, induct, _BEFORE_ALL, set()))

    @property
    def complaints(self) -> list[tuple[str, str]]:
        for clause, task, story in self._routes.complaints():
            self._complaints.setdefault(clause, f"{clause}: {task.name}: {story}")
        return list(self._complaints.items())

    def on_answer(self, request: Request, answer: TaskResponse | None, sent_s: float) -> None:
        if (arrival := request.arrival) is None:
            self._may_be_written_off |= request.accept_loss
            return
        task = TaskId(arrival.barcode, arrival.attempt, request.induct)
        self._routes.on_answer(task, request, answer, sent_s)
        if request.verb == "submit":
            self._open_s.setdefault(task, sent_s)
        if answer is None:
            return
        if answer.code is StatusCode.SAVED:
            self._saved.append(request)
        if answer.code is StatusCode.NOT_FOUND and request.verb == "read" and task not in self._told:
            self._denied.add(task)  # the load's client reads only what it has stopped submitting
        self._judge(request.verb, request.to, task, sent_s, answer)

    def _question(self) -> None:
        simulation, rng, now = self._simulation, self._rng, self._simulation.timeline.now
        simulation.timeline.after(self._every_ms if now < _BUSY_S else 10_000, self._question)
        if self._saved:
            self._ask_about(rng.choice(self._saved))

    def ask_about(self, task: str) -> None:
        for submission in self._saved:
            if submission.arrival and submission.arrival.task == task:
                self._ask_about(submission)

    def _ask_about(self, submission: Request) -> None:
        simulation, rng, now = self._simulation, self._rng, self._simulation.timeline.now
        assert submission.arrival
        barcode, induct = submission.arrival.barcode, submission.induct
        task = TaskId(barcode, submission.arrival.attempt, induct)
        to, kind = rng.choice((induct, *simulation.fleet.mirrors[induct])), rng.random()
        if kind < 0.3:
            query = Query(induct=induct, limit=PAGE_MAX)
            on_list = partial(self._on_list, to, induct, now)
            ask(simulation, to, lambda at, now, reply: at.requests.page(query, now, reply), on_list)
        elif kind < 0.8:
            attempt = rng.choice((task.attempt, NEWEST))
            on_read = partial(self._judge, "read", to, TaskId(barcode, attempt, induct), now)
            ask(
                simulation,
                to,
                lambda at, now, reply: at.requests.read(induct, barcode, now, reply, attempt),
                on_read,
            )
        else:
            on_repeat = partial(self._judge, "repeat", induct, task, now)
            ask(simulation, induct, lambda at, now, reply: deliver(submission, reply, at, now), on_repeat)

    def _follow(self, induct: NodeId, cursor: int, failures: int) -> None:
        """As `/v1/outcomes` and its client do. From a mirror it goes back to the station."""
        simulation, sent_s = self._simulation, self._simulation.timeline.now
        sources = (induct, *simulation.fleet.mirrors[induct])
        source = failures % len(sources)

        def on_batch(batch: OutcomeListing | None) -> None:
            if batch is None or batch.code is not StatusCode.OK:
                after = batch.first_cursor if batch and batch.code is StatusCode.GONE else cursor
                simulation.timeline.after(_RECONNECT_MS, partial(self._follow, induct, after, source + 1))
                return
            statuses = [outcome.status for outcome in batch.outcomes]
            self.on_shown("stream", sources[source], sent_s, statuses)
            if not self._polls:
                simulation.client.on_streamed(induct, statuses, sent_s, simulation.timeline.now)
            after = batch.outcomes[-1].cursor if batch.outcomes else cursor
            if source:
                simulation.timeline.after(_LOOK_MS, partial(self._follow, induct, after, 0))
            else:
                wait(after, _STREAM_LOOKS)

        def wait(cursor: int, looks: int) -> None:
            station = simulation.hosts[sources[source]].node
            if (
                looks
                and isinstance(station, InductNode)
                and not station.requests.has_outcomes(cursor, induct)
            ):
                simulation.timeline.after(_LOOK_MS, partial(wait, cursor, looks - 1))
            else:
                self._follow(induct, cursor, source)

        def request(station: InductNode, now: float, reply: Callable[[OutcomeListing], None]) -> None:
            station.requests.outcomes(cursor, PAGE_MAX, now, reply, induct)

        ask(simulation, sources[source], request, on_batch)

    def _lag(self, induct: NodeId, cursor: int, accounted_for: set[TaskId]) -> None:
        """Reads a few outcomes, and then is away for a while."""
        simulation, rng, sent_s = self._simulation, self._rng, self._simulation.timeline.now
        source, limit = (
            rng.choice((induct, induct, *simulation.fleet.mirrors[induct][:2])),
            rng.choice((1, 3, 50)),
        )

        def on_batch(batch: OutcomeListing | None) -> None:
            after = cursor
            if batch and batch.code is StatusCode.GONE:
                self._counts["answer: a gap in the stream"] += 1
                after = batch.first_cursor
                accounted_for.update(self.perhaps_pruned())
            elif batch and batch.outcomes:
                after, statuses = batch.outcomes[-1].cursor, [outcome.status for outcome in batch.outcomes]
                self.on_shown("stream", source, sent_s, statuses)
                accounted_for.update(map(name_in, statuses))
            elif batch and batch.code is StatusCode.OK:
                self.on_caught_up(source, induct, sent_s, accounted_for)
            away_ms = rng.choice(_AWAY_MS) if batch and batch.code is StatusCode.OK else _RECONNECT_MS
            simulation.timeline.after(away_ms, partial(self._lag, induct, after, accounted_for))

        def request(station: InductNode, now: float, reply: Callable[[OutcomeListing], None]) -> None:
            station.requests.outcomes(cursor, limit, now, reply, induct)

        ask(simulation, source, request, on_batch)

    def perhaps_pruned(self) -> list[TaskId]:
        return [
            task for task in list(self._open_s) if self._may_be_pruned(task, self._simulation.timeline.now)
        ]

    def on_caught_up(self, by: NodeId, induct: NodeId, sent_s: float, accounted_for: set[TaskId]) -> None:
        self._counts["answer: a stream that has caught up"] += 1
        for task, steps in self._told.items():
            has_ended = any(one.at_s < sent_s and one.status.state in OUTCOMES for one in steps)
            if task.induct == induct and has_ended and task not in accounted_for:
                self.complain("skipped", task, f"the stream at {name_of(by)} has caught up without it")

    def _on_list(self, by: NodeId, induct: NodeId, sent_s: float, listing: TaskListing | None) -> None:
        if listing and listing.code is StatusCode.OK:
            owed = [task for task in self._told if task.induct == induct]
            self.on_shown("list", by, sent_s, listing.tasks, owed)

    def _judge(self, verb: str, by: NodeId, task: TaskId, sent_s: float, answer: TaskResponse | None) -> None:
        if answer is None or not (answer.status or answer.code in (StatusCode.NOT_FOUND, StatusCode.GONE)):
            return
        if answer.gone and answer.gone.reason == WRITTEN_OFF and self._may_be_written_off:
            self._counts["answer: written off"] += 1
            return
        status = answer.status or outcome_in(answer)
        self._judge_forgetting(f"a {verb} at {name_of(by)}", task, sent_s, answer)
        if verb == "repeat" and answer.code is StatusCode.SAVED:
            self.complain("saved again", task, "a repeat got 201")
        if answer.gone:
            self._counts[f"answer: 410 to a {verb}{' at a mirror' * (by != task.induct)}"] += 1
        owed = [task]
        if verb == "read" and (status or task.attempt == NEWEST):
            attempts = (one for one in self._told if (one.barcode, one.induct) == (task.barcode, task.induct))
            owed = [one for one in attempts if task.attempt == NEWEST or one.attempt <= task.attempt]
        self._counts["answer: with earlier attempts"] += bool(answer.earlier)
        self.on_shown(verb, by, sent_s, [status, *answer.earlier] if status else [], owed)

    def _judge_forgetting(self, what: str, asked: TaskId, sent_s: float, answer: TaskResponse) -> None:
        """The rules that hold however long ago a task has ended."""
        known = [
            task.attempt
            for task, steps in self._told.items()
            if (task.barcode, task.induct) == (asked.barcode, asked.induct) and steps[0].at_s < sent_s
        ]
        pruned, newest = outcome_in(answer), max(known, default=0)
        status = answer.status or pruned
        owed = newest if asked.attempt == NEWEST else asked.attempt if asked.attempt in known else 0
        if (status.task_request.attempt if status else 0) < owed:
            self.complain("forgotten", asked, f"{what} said {_words(status)}, and not how attempt {owed} is")
        if pruned and not self._may_be_pruned(name_in(pruned), self._simulation.timeline.now):
            self.complain("pruned early", asked, f"{what} got 410 within the retention time")
        if pruned and answer.gone and (answer.gone.next_attempt or 0) <= newest:
            self.complain("attempt in use", asked, f"{what} offered attempt {answer.gone.next_attempt}")

    def _may_be_pruned(self, task: TaskId, now: float) -> bool:
        return now >= self._open_s[task] + self._retained_s

    def on_shown(
        self,
        verb: str,
        by: NodeId,
        sent_s: float,
        statuses: Iterable[TaskStatus],
        owed: Iterable[TaskId] = (),
    ) -> None:
        """An answer has these tasks, and should have those that are `owed`."""
        now, answer = self._simulation.timeline.now, f"a {verb} at {name_of(by)}"
        shown = {name_in(status): status for status in statuses}
        for task in dict.fromkeys((*shown, *owed)):
            status = shown.get(task)
            self._counts[f"answer: {verb}{' at a mirror' * (by != task.induct)}"] += 1
            earlier = [told for told in self._told.get(task, ()) if told.at_s < sent_s]
            if earlier and self._goes_back(task, earlier[-1].status, status):
                told = earlier[-1]
                before = f"{told.by} had said {_words(told.status)} at {told.at_s:.3f} s"
                self.complain("goes back", task, f"{answer} said {_words(status)}, but {before}")
            if status is None:
                continue
            self._routes.on_status(task, status, sent_s, answer)
            if task in self._denied:
                self.complain("404 undone", task, f"{answer} said {_words(status)}, after a 404")
            if _stage(status) < _UNCONFIRMED:
                self._open_s[task] = max(self._open_s[task], sent_s)
            if task not in self._told or _stage(status) > _stage(self._told[task][-1].status):
                self._told[task].append(_Told(now, status, answer))

    def _goes_back(self, task: TaskId, before: TaskStatus, status: TaskStatus | None) -> bool:
        if status is None:
            return not self._may_be_pruned(task, self._simulation.timeline.now)
        if before.task and status.task and before.task != status.task:
            return True
        if _stage(before) == _FINAL:
            return _words(status) != _words(before)
        return _stage(status) < _stage(before)

    def complain(self, clause: str, task: TaskId, story: str) -> None:
        now = self._simulation.timeline.now
        self._complaints.setdefault(clause, f"{clause} at {now:.3f} s: {task.name}: {story}")


def name_in(status: TaskStatus) -> TaskId:
    return TaskId(status.task_request.barcode, status.task_request.attempt, status.induct)


def _stage(status: TaskStatus) -> int:
    if status.state in OUTCOMES:
        return _UNCONFIRMED if status.reason == "unconfirmed" else _FINAL
    return _CARRIED if status.state is State.PICKED_UP else _ON_THE_BELT


def _words(status: TaskStatus | None) -> str:
    if status is None:
        return "that there is no such task"
    reason = f" ({status.reason})" if status.reason else ""
    return f"{status.state.value}{reason} for {name_of(status.task_request.eject)}"
