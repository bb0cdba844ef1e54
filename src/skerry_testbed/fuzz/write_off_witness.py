"""Judges that no two answers contradict each other, on both sides of a write-off and after it has healed.

An `AnswerWitness` expects every answer to follow all earlier ones, which two sides of a cut can't. Here a
task may read `unconfirmed` on one side while the other knows better. But it has at most one other outcome,
which the world bears out, and at most one pickup, and nobody denies it once it has been shown.

A station that joins the written-off with another disk has forgotten its tasks, and only its keepers can tell
it so. It may deny a task, or save a repeat again, only if a keeper does not know of the write-off: an
operator has waived the keepers before they had stored it, or an eject station has lost its disk since the cut
(docs/known-issues.md, "What no node can know").
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from functools import partial

from skerry.induct import InductNode
from skerry.model.node_names import NodeId, name_of
from skerry.model.requests import PAGE_MAX, OutcomeListing, Reply
from skerry.model.task_id import TaskId
from skerry.model.tasks import BARE, OUTCOMES, WRITTEN_OFF, StatusCode, TaskResponse, TaskStatus
from skerry_testbed.fuzz.side_requests import ask
from skerry_testbed.fuzz.write_off_operator import WriteOffOperator
from skerry_testbed.history import History, events
from skerry_testbed.sim import Simulation
from skerry_testbed.sim.http import deliver
from skerry_testbed.world.client_requests import Request
from skerry_testbed.world.load import Arrival

_ASK_EVERY_MS = 200
_FOLLOW_EVERY_MS = 2000
_SUBMIT_EVERY_MS = 700
_CANCEL_AFTER_MS = 50
_SETTLES_S = 20.0  # for news of the write-offs, once the cut has healed and every station is in reach
_OPEN_WORDS = {"waiting", "claimed", "picked_up", "unconfirmed", WRITTEN_OFF}


@dataclass
class _Task:
    submission: Request
    shown_at_s: float | None = None
    is_newer: bool = False  # the side in service was the first to show it, after the cut
    was_refused: bool = False
    words: defaultdict[str, dict[str, str]] = field(default_factory=lambda: defaultdict(dict))
    """By uid, what has been said of it and who first said that. A 410 has no uid."""
    streamed: str = ""
    final_before: set[str] | None = None  # the last reading, if it had been shown by then
    last_read: list[TaskResponse] = field(default_factory=list)

    @property
    def final(self) -> set[str]:
        return {word for words in self.words.values() for word in words} - _OPEN_WORDS


class WriteOffWitness:
    def __init__(self, simulation: Simulation, operator: WriteOffOperator, counts: Counter[str]) -> None:
        self._simulation = simulation
        self._operator = operator
        self._counts = counts
        self._rng = simulation.fleet_setup.scenario.rng("witness")
        self._tasks: dict[TaskId, _Task] = {}
        self.complaints: list[tuple[str, str]] = []
        self._deserters_denials: list[tuple[str, str]] = []
        self._parted_until_s = operator.heals_at_s  # or until a station that was out of reach came back
        self._cursors = dict.fromkeys(simulation.fleet_setup.inducts, 0)
        simulation.timeline.after(_ASK_EVERY_MS, self._question)
        simulation.timeline.after(_FOLLOW_EVERY_MS, self._follow_streams)
        simulation.timeline.after(_SUBMIT_EVERY_MS, partial(self._submit, 0))

    def on_answer(self, request: Request, answer: TaskResponse | None, sent_s: float) -> None:
        if (arrival := request.arrival) is not None:
            name = TaskId(arrival.barcode, arrival.attempt, request.induct)
            if request.verb == "submit":
                self._tasks.setdefault(name, _Task(request))
            if answer and name in self._tasks:
                self._hear(name, request.to, sent_s, answer)

    def read_everything(self) -> None:
        """Once the site has settled. Give the answers a few seconds, and then call `judge`."""
        for name, task in self._tasks.items():
            if task.shown_at_s is not None:
                task.final_before = task.final
                for induct in self._simulation.fleet_setup.ledger_stations:
                    self._read(name, induct, task.last_read)

    def judge(self, history: History, *, has_pruned: bool) -> list[tuple[str, str]]:
        """The load uses each barcode once, so that is what the history calls its task."""
        pickups = Counter(event.task for event in history.of(events.Handover))
        delivered = {event.task for event in history.of(events.Drop) if event.at is not None}
        is_unwarned = self._keepers_could_not_tell(history)
        found = [*self.complaints, *(() if is_unwarned else self._deserters_denials)]
        for name, task in self._tasks.items():
            may_be_two = is_unwarned and name.induct == self._operator.deserter and task.is_newer
            faults = [
                *self._contradictions(task, pickups[name.barcode], name.barcode in delivered, may_be_two)
            ]
            if not has_pruned:
                faults += self._losses(task)
            last = sorted({f"{answer.code:d} {answer.detail}" for answer in task.last_read})
            found += [
                (clause, f"{name.name}: {clause}: {dict(task.words)}, at last {last}") for clause in faults
            ]
        return found

    def _keepers_could_not_tell(self, history: History) -> bool:
        since_s, deserter = self._operator.cut_at_s, self._operator.deserter
        notes = (note for note in history.of(events.Note) if note.node == deserter and note.t >= since_s)
        losses = (down for down in history.of(events.Down) if down.disk != "kept" and down.t >= since_s)
        ejects = self._simulation.fleet_setup.ejects
        return any(note.what == "plan_confirmed" and note.fields["waives_keepers"] for note in notes) or any(
            one.node in ejects for one in losses
        )

    def _submit(self, number: int) -> None:
        """Tasks of its own, most of which it cancels, keep both sides deciding until the cut has healed."""
        simulation, rng, now = self._simulation, self._rng, self._simulation.timeline.now
        induct, eject = rng.choice(simulation.fleet_setup.inducts), rng.choice(simulation.fleet_setup.ejects)
        arrival = Arrival(now, f"W{number}", induct, eject, cutoff_s=3600.0)
        self._send(Request("submit", induct, induct, arrival, stamp=BARE))
        if rng.random() < 0.8:
            cancel = partial(self._send, Request("cancel", induct, induct, arrival, stamp=BARE))
            simulation.timeline.after(rng.randint(_CANCEL_AFTER_MS, rng.choice((5000, 25_000))), cancel)
        if now < self._operator.heals_at_s:
            simulation.timeline.after(_SUBMIT_EVERY_MS, partial(self._submit, number + 1))

    def _send(self, request: Request) -> None:
        on_answer = partial(self.on_answer, request, sent_s=self._simulation.timeline.now)
        ask(self._simulation, request.to, lambda at, now, reply: deliver(request, reply, at, now), on_answer)

    def _question(self) -> None:
        simulation, rng = self._simulation, self._rng
        simulation.timeline.after(_ASK_EVERY_MS, self._question)
        faults, now = simulation.physics.active_faults, simulation.timeline.now
        if not all(
            faults.running(one) and faults.wired(one) for one in simulation.fleet_setup.ledger_stations
        ):
            self._parted_until_s = max(self._parted_until_s, now)
        if not (shown := [name for name, task in self._tasks.items() if task.shown_at_s is not None]):
            return
        name = rng.choice(shown)
        if rng.random() < 0.8:
            self._read(name, rng.choice(simulation.fleet_setup.ledger_stations), [])
        else:
            self._send(self._tasks[name].submission)

    def _read(self, name: TaskId, to: NodeId, answers: list[TaskResponse]) -> None:
        sent_s = self._simulation.timeline.now

        def on_answer(answer: TaskResponse | None) -> None:
            self._hear(name, to, sent_s, answer)
            answers.extend(filter(None, [answer]))

        def request(station: InductNode, now: float, reply: Reply) -> None:
            station.requests.read(name.induct, name.barcode, now, reply, name.attempt)

        ask(self._simulation, to, request, on_answer)

    def _follow_streams(self) -> None:
        self._simulation.timeline.after(_FOLLOW_EVERY_MS, self._follow_streams)
        for owner in self._cursors:
            for to in self._simulation.fleet_setup.ledger_stations:
                self._follow(owner, to)

    def _follow(self, owner: NodeId, to: NodeId) -> None:
        """One cursor for each ledger goes to whichever station answers, on either side."""
        cursor = self._cursors[owner]

        def on_listing(listing: OutcomeListing | None) -> None:
            if listing is None or self._cursors[owner] != cursor:
                return
            if listing.code is StatusCode.GONE:
                self._cursors[owner] = 0
            for one in listing.outcomes:
                self._cursors[owner], asked = one.cursor, one.status.task_request
                if task := self._tasks.get(name := TaskId(asked.barcode, asked.attempt, owner)):
                    if task.streamed in ("", "unconfirmed"):
                        task.streamed = _word(one.status)
                    self._hear(
                        name, to, self._simulation.timeline.now, TaskResponse(StatusCode.OK, one.status)
                    )

        def request(station: InductNode, now: float, reply: Callable[[OutcomeListing], None]) -> None:
            station.requests.outcomes(cursor, PAGE_MAX, now, reply, owner)

        ask(self._simulation, to, request, on_listing)

    def _hear(self, name: TaskId, by: NodeId, sent_s: float, answer: TaskResponse | None) -> None:
        if answer is None:
            return
        task, operator, now = self._tasks[name], self._operator, self._simulation.timeline.now
        self._counts["write-offs: answers judged"] += 1
        if told := answer.status or answer.gone:
            word = told.reason or (told.state.value if told.state else "")
            self._counts[f"write-offs: told {word}{' by a 410' * bool(answer.gone)}"] += 1
            uid = answer.status.task if answer.status else ""
            task.words[uid].setdefault(word, f"{name_of(by)} at {now:.1f} s")
            if task.shown_at_s is None and word != WRITTEN_OFF:
                task.shown_at_s, task.is_newer = now, now >= operator.cut_at_s and by in operator.near
        elif answer.code in (StatusCode.NOT_FOUND, StatusCode.FULL):
            task.was_refused |= answer.code is StatusCode.FULL
            was_shown = task.shown_at_s is not None and task.shown_at_s < sent_s
            if was_shown:
                story = f"{name.name}: {name_of(by)} said {answer.code:d} at {now:.1f} s: {dict(task.words)}"
                denials = self._deserters_denials if self._cannot_know(name, sent_s) else self.complaints
                denials.append(("denied once shown", story))

    def _cannot_know(self, name: TaskId, sent_s: float) -> bool:
        is_parted = sent_s < self._parted_until_s + _SETTLES_S
        return is_parted and name.induct == self._operator.deserter and self._tasks[name].is_newer

    def _contradictions(
        self, task: _Task, pickups: int, is_delivered: bool, may_be_two: bool
    ) -> Iterator[str]:
        uids = task.words.keys() - {""}
        if may_be_two:  # tasks by that name
            if any(len(task.words[uid].keys() - _OPEN_WORDS) > 1 for uid in uids):
                yield "two outcomes"
            return
        final = task.final
        if len(uids) > 1:
            yield "saved twice"
        if task.was_refused and (task.shown_at_s is not None or pickups):
            yield "both refused and saved"
        if len(final) > 1:
            yield "two outcomes"
        if pickups > 1:
            yield "picked up twice"
        if pickups and final & {"cancelled", "eject_down", "no_robot"}:
            yield "picked up, though it ended on the belt"
        if final and is_delivered != ("delivered" in final):
            yield "untrue outcome"

    def _losses(self, task: _Task) -> Iterator[str]:
        """Every station has returned, and no disk was lost but a deserter's."""
        if self._operator.deserter is not None or task.final_before is None:
            return
        shown = [one.status for one in task.last_read if one.status]
        if not shown:
            yield "a saved task has not come back"
        elif task.final_before - set(map(_word, shown)) - {"induct_retired"}:
            yield "an outcome has not come back"
        ended = {_word(status) for status in shown if status.state in OUTCOMES}
        if ended and (not task.streamed or ended - {task.streamed, "unconfirmed"}):
            yield "not streamed"


def _word(status: TaskStatus) -> str:
    return status.reason or status.state.value
