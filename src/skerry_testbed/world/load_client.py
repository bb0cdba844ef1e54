"""The load's client, and the operator who retires dead stations, as one pure state machine.

It says which requests to send; the driver carries each to a station and calls `on_answer` exactly once for
it, with None if the connection failed or nothing came within `ANSWER_S`. A task goes through:

    submitting   the same request, again and again for up to 30 s, while there is no answer or a 503
    reading      every few seconds until it has an outcome: at its station or, if that is silent, a mirror
    last reading once the run has drained, to test that the outcome was final

A task whose submission was never answered may have been saved all the same, so it is read too.
A 410 tells an outcome too, but one that comes within the retention time is recorded as a loss.
Each request has its station's last stamp, and a write that gets 412 or 428 is sent again at once.
"""

import heapq
import itertools
import math
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Self

from msgspec import Struct
from msgspec.structs import replace

from skerry.ledger.placement import Mirrors
from skerry.model.node_names import NodeId
from skerry.model.tasks import (
    BARE,
    NO_STAMP,
    OUTCOMES,
    Redirect,
    StatusCode,
    TaskRequest,
    TaskResponse,
    TaskStatus,
)
from skerry_testbed.history import Writer, events
from skerry_testbed.world.attendant import Attendant, Stands
from skerry_testbed.world.chute_drains import ChuteDrains
from skerry_testbed.world.client_requests import Request
from skerry_testbed.world.fault_schedule import FaultSchedule
from skerry_testbed.world.load import Arrival, Load
from skerry_testbed.world.physical_events import FaultChange
from skerry_testbed.world.physics import Physics

ANSWER_S = 3.0
REPEAT_FOR_S = 30.0
_REPEAT_GAP_S = 0.25
_STALE_TRIES = 8  # in a row, after which a 412 counts as a 503
_GOLDEN_RATIO = (5**0.5 - 1) / 2  # its multiples spread any number of stations evenly over a period
_LAST_READINGS_S = 1000  # a second, so that the end of a big run is no flood


class LoadClientConfig(Struct, frozen=True, kw_only=True):
    read_every_s: float = 5.0
    read_together: bool = False  # all of a station's open tasks at once, so that it wakes once for them
    retire_after_s: float = 300.0
    reread_every_s: float = math.inf  # how often a task that has its outcome is read again
    retention_s: float = 1800.0  # stations may forget a finished task after this, so it isn't asked for
    bare: bool = False  # as with plain curl: a request has no stamp, unless it has just been asked for one
    polls: bool = True  # if not, it has only `on_streamed` until the last reading

    def within(self, retention_s: float) -> Self:
        """Where stations forget sooner, the last reading finds fewer tasks, so each is read again in time."""
        if retention_s >= self.retention_s:
            return self
        reread_every_s = min(self.reread_every_s, 0.45 * retention_s)
        return replace(self, retention_s=retention_s, reread_every_s=reread_every_s)


@dataclass(slots=True)
class _Task:
    open_s: float  # it had no outcome yet at this time
    saved: bool = False  # acknowledged, or seen in a ledger
    acked: bool = False
    answered: bool = False
    outside: bool = False  # its client records nothing
    told: tuple[str, str | None, NodeId | None] = "", None, None  # the state, reason and chute last recorded
    finished_s: float = math.inf
    mirror_said: TaskStatus | None = None  # what a mirror said in this reading, short of an outcome


class LoadClient:
    """Submits the load, and follows each task to its outcome."""

    def __init__(
        self, load: Load, mirrors: Mirrors, writer: Writer, config: LoadClientConfig | None = None
    ) -> None:
        self._mirrors = mirrors
        self._write = writer.write
        self._config = (config or LoadClientConfig()).within(load.scenario.stations.retention_s)
        self._scenario = load.scenario
        self._arrivals = list(load.arrivals)
        self._tasks: dict[str, _Task] = {}
        self._unsettled = {arrival.task for arrival in load.arrivals}
        self._retire_s: dict[NodeId, float] = {}
        self._retiring: set[tuple[NodeId, bool]] = set()  # whom it has asked to retire, and with what flag
        self._gone_for_good: set[NodeId] = set()
        self._retired_without_loss: set[NodeId] = set()
        self._stamps: dict[NodeId, str] = {}
        self._last_readings: int | None = None  # how many are still out
        self._read_all_s = 0.0  # when the last reading began
        self._serials = itertools.count()
        self._agenda: list[tuple[float, int, Request]] = []
        self._put_off: list[Request] = []  # requests to retire that the last reading has interrupted
        self.drains = ChuteDrains(sorted(mirrors), self._plan, self._write)
        self._attendant: Attendant | None = None
        for arrival in load.arrivals:
            self._plan(arrival.at_s, Request("submit", arrival.induct, arrival.induct, arrival))

    @property
    def next_s(self) -> float:
        return self._agenda[0][0] if self._agenda else math.inf

    @property
    def arrivals(self) -> Sequence[Arrival]:
        """The load's, and those that were added."""
        return self._arrivals

    @property
    def settled(self) -> bool:
        """Every task has been submitted, and every saved one has an outcome."""
        return not self._unsettled

    @property
    def finished(self) -> bool:
        """The last reading is over."""
        return self._last_readings == 0

    def due(self, now: float) -> list[Request]:
        requests = []
        while self._agenda and self._agenda[0][0] <= now:
            request = heapq.heappop(self._agenda)[2]
            if request.verb == "retire" and now < self._retire_s.get(request.induct, math.inf):
                continue
            is_bare = self._config.bare and not request.stale_tries
            stamp = BARE if is_bare else self._stamps.get(request.to, NO_STAMP)
            requests.append(replace(request, stamp=stamp))
            if (arrival := request.arrival) and arrival.task not in self._tasks and not request.is_in_hand:
                self._tasks[arrival.task] = _Task(now)
                self._write(arrival.submission())
            elif request.verb == "retire" and (request.induct, request.accept_loss) not in self._retiring:
                self._retiring.add((request.induct, request.accept_loss))
                self._write(events.Retire(request.induct, self._mirrors[request.induct], request.accept_loss))
        return requests

    def apply(self, change: FaultChange, *, presumed: bool = False) -> None:
        """A fault is `presumed` if it is only inferred from silence, which may be that of a cut."""
        if change.kind == "drain":
            self.drains.apply(change)
        if change.endless and change.kind in ("crash", "pause", "wire_cut"):
            for node in change.nodes:
                if not change.on:
                    self._retire_s.pop(node, None)  # it has come back after all
                    self._gone_for_good.discard(node)
                else:
                    self.retire(node, change.t + self._config.retire_after_s, gone_for_good=not presumed)

    def retire(self, node: NodeId, at_s: float, *, gone_for_good: bool = False) -> None:
        """From then on, asks an induct station's mirrors in turn until one has retired it.

        If a refusal names that remedy, it accepts the loss of a station that it knows to be gone for good.
        """
        if gone_for_good:
            self._gone_for_good.add(node)
        if mirrors := self._mirrors.get(node):
            self._retire_s.setdefault(node, at_s)
            self._plan(at_s, Request("retire", mirrors[0], node))

    def tend(self, stands: Stands) -> None:
        """Gives these stands a person, from the start of the run."""
        self._attendant = Attendant(stands, self._scenario, self._plan, self._cancel_barcode, self._write)
        self._attendant.start(0.0)
        self._attendant.expect(self._arrivals)

    def add(self, arrival: Arrival) -> None:
        """A task that is not in the load."""
        self._arrivals.append(arrival)
        self._unsettled.add(arrival.task)
        self._plan(arrival.at_s, Request("submit", arrival.induct, arrival.induct, arrival))

    def adopt(self, arrival: Arrival, now: float, *, acked: bool, saved: bool) -> None:
        """Follows a task that somebody else submitted."""
        self._arrivals.append(arrival)
        self._tasks[arrival.task] = _Task(arrival.at_s, saved, acked, outside=bool(arrival.nonce))
        self._plan(now, Request("read", arrival.induct, arrival.induct, arrival))

    def cancel(self, arrival: Arrival, now: float) -> None:
        """Asks once for a task that has been submitted to be cancelled."""
        if arrival.task in self._tasks and self._last_readings is None:
            self._write(events.Cancel(arrival.task))
            self._plan(now, Request("cancel", arrival.induct, arrival.induct, arrival))

    def _cancel_barcode(self, induct: NodeId, barcode: str, now: float) -> None:
        uses = (one for one in reversed(self._arrivals) if (one.induct, one.barcode) == (induct, barcode))
        if newest := next(uses, None):
            self.cancel(newest, now)

    def redirect(self, arrival: Arrival, route: Redirect, now: float) -> None:
        """Asks once for a task that has been submitted to be sent to other chutes."""
        if arrival.task in self._tasks and self._last_readings is None:
            self._write(events.Redirect(arrival.task, route.chutes[0], route.chutes[1:], route.requires))
            self._plan(now, Request("redirect", arrival.induct, arrival.induct, arrival, route=route))

    def answered(self, arrival: Arrival) -> bool:
        """Whether it has stopped repeating a task's submission, so that the barcode may be used again."""
        return arrival.task in self._tasks and self._tasks[arrival.task].answered

    def saved(self, arrival: Arrival) -> bool:
        return arrival.task in self._tasks and self._tasks[arrival.task].saved

    def outcome(self, arrival: Arrival) -> tuple[str, str | None]:
        """The state and the reason that it last read of a saved task. The state is empty while it is open."""
        task = self._tasks[arrival.task]
        return task.told[:2] if task.finished_s < math.inf else ("", None)

    def resume(self, now: float) -> None:
        """After the last reading, it takes tasks again, and polls for their outcomes. The operator goes on
        with the drains and retirements that it had begun."""
        self._last_readings, self._config = None, replace(self._config, polls=True)
        begun = {node for node, _ in self._retiring}
        put_off, self._put_off = self._put_off, []
        for request in put_off:
            if request.induct in begun:
                self._plan(now, request)
        self.drains.resume(self._read_all_s)
        if self._attendant:
            self._attendant.start(self._read_all_s)

    def read_all(self, now: float) -> None:
        """Drops whatever else it meant to do, and starts the last reading."""
        self._put_off += (request for *_, request in sorted(self._agenda) if request.verb == "retire")
        self._agenda.clear()
        self._read_all_s = now
        saved = filter(self.saved, self._arrivals)
        arrivals = [arrival for arrival in saved if self._retained(self._tasks[arrival.task], now)]
        for number, arrival in enumerate(arrivals):
            request = Request("read", arrival.induct, arrival.induct, arrival, last=True)
            self._plan(now + number / _LAST_READINGS_S, request)
        self._last_readings = len(arrivals)

    def note_stamp(self, induct: NodeId, stamp: str) -> None:
        """From a station that was asked whether it is ready. With none, a whole burst would get 412."""
        self._stamps.setdefault(induct, stamp)

    def on_answer(
        self,
        request: Request,
        answer: TaskResponse | None,
        now: float,
        retry_after: bool = True,
        stamp: str | None = None,
    ) -> None:
        """`retry_after`: whether a 429 came with its header."""
        if stamp is not None:
            self._stamps[request.to] = stamp
        if answer and answer.code in (StatusCode.STALE, StatusCode.NEEDS_STAMP):
            if request.stale_tries < _STALE_TRIES:
                self._plan(now, replace(request, stale_tries=request.stale_tries + 1))
                return
            answer = TaskResponse(StatusCode.UNAVAILABLE)
        request = replace(request, stale_tries=0)
        if self._attendant and request.is_an_attendants:
            self._attendant.on_answer(request, answer, now)
            return
        if request.verb == "drain":
            self.drains.on_answer(request, answer, now)
            return
        if request.verb == "retire" and answer is not None and answer.code is StatusCode.OK:
            self._write(events.Retired(request.induct))
            if not request.accept_loss:
                self._retired_without_loss.add(request.induct)
        elif request.verb != "retire" and _asks_to_accept_a_loss(answer):
            # The station that granted a retirement may not have known of this ledger, so it is asked again.
            for node in sorted(self._retired_without_loss & self._gone_for_good):
                self.retire(node, now)
            self._retired_without_loss.clear()
        if request.arrival is None:
            if answer is None or answer.code is not StatusCode.OK:
                mirrors = self._mirrors[request.induct]
                refused = _asks_to_accept_a_loss(answer)
                accept_loss = (refused or request.accept_loss) and request.induct in self._gone_for_good
                if accept_loss and not request.accept_loss:
                    self._plan(now, replace(request, accept_loss=True))
                else:
                    to = mirrors[mirrors.index(request.to) - 1]
                    self._plan(now + 1.0, replace(request, to=to, accept_loss=accept_loss))
        elif request.verb == "submit":
            self._submitted(request, request.arrival, answer, now, retry_after)
        elif request.verb == "read":
            self._read(request, request.arrival, answer, now)
        elif route := request.route:
            task, status = request.arrival.task, int(answer.code if answer else 0)
            self._write(events.Redirected(task, route.chutes[0], status, route.chutes[1:], route.requires))
        elif answer and answer.code is StatusCode.OK and answer.status:
            self._learn(request.arrival.task, answer.status, now)

    def on_streamed(self, induct: NodeId, statuses: Sequence[TaskStatus], asked_s: float, now: float) -> None:
        """The next outcomes of a station's stream. If there are none, its other tasks were still open."""
        told = {(status.task_request.barcode, status.task_request.attempt): status for status in statuses}
        for arrival in self._arrivals:
            if arrival.induct == induct and (task := self._tasks.get(arrival.task)):
                if status := told.get((arrival.barcode, arrival.attempt)):
                    self._learn(arrival.task, status, now)
                elif not told and task.finished_s > now:
                    task.open_s = max(task.open_s, asked_s)

    def _submitted(
        self, request: Request, arrival: Arrival, answer: TaskResponse | None, now: float, retry_after: bool
    ) -> None:
        task = self._tasks[arrival.task]
        code = answer.code if answer else 0
        unknown = code in (0, StatusCode.UNAVAILABLE)
        if unknown and now + _REPEAT_GAP_S <= arrival.at_s + REPEAT_FOR_S:
            self._plan(now + _REPEAT_GAP_S, request)
            return
        task.answered = True
        if code in (StatusCode.SAVED, StatusCode.OK) or outcome_in(answer):
            task.saved = task.acked = True
            self._write(events.Ack(arrival.task))
        else:
            self._write(events.Refuse(arrival.task, int(code), retry_after))
            if not task.saved:
                self._unsettled.discard(arrival.task)
        if (task.saved or unknown) and self._config.polls:
            self._plan(self._next_reading_s(request.induct, now), replace(request, verb="read"))

    def _read(self, request: Request, arrival: Arrival, answer: TaskResponse | None, now: float) -> None:
        task = self._tasks[arrival.task]
        status = answer.status if answer and answer.code is StatusCode.OK else None
        at_home = request.to == request.induct
        if at_home:
            task.mirror_said = None
        if at_home and status and status.state not in OUTCOMES:
            task.open_s = max(task.open_s, now - ANSWER_S)  # the request is no older than that
        if pruned := outcome_in(answer):
            was_told = task.finished_s <= now
            is_early = self._retained(task, now) if was_told else now < task.open_s + self._config.retention_s
            if task.acked and is_early:
                self._tell(arrival.task, "missing", None, now, request.last)
            self._learn(arrival.task, pruned, now, request.last)
        elif at_home and answer and answer.code in (StatusCode.NOT_FOUND, StatusCode.GONE):
            if task.acked and self._retained(task, now):
                self._tell(arrival.task, "missing", None, now, request.last)
        elif status and (at_home or status.state in OUTCOMES):
            self._learn(arrival.task, status, now, request.last)
        else:
            # A mirror may lag, or the ledger may have moved away from it.
            task.mirror_said = status or task.mirror_said
            sources = (request.induct, *self._mirrors[request.induct])
            if request.to != sources[-1]:
                self._plan(now, replace(request, to=sources[sources.index(request.to) + 1]))
                return
            if task.mirror_said and request.last:
                self._learn(arrival.task, task.mirror_said, now, request.last)
        if request.last and self._last_readings:
            self._last_readings -= 1
        elif self._retained(task, now):
            final = task.finished_s <= now and task.told[:2] != ("undeliverable", "unconfirmed")
            at_s = now + self._config.reread_every_s if final else self._next_reading_s(request.induct, now)
            self._plan(at_s, replace(request, to=request.induct))

    def _next_reading_s(self, induct: NodeId, now: float) -> float:
        """Never later than `read_every_s` from now."""
        every_s = self._config.read_every_s
        if not self._config.read_together:
            return now + every_s
        return now + every_s - (now - induct * _GOLDEN_RATIO * every_s) % every_s

    def _learn(self, name: str, status: TaskStatus, now: float, last: bool = False) -> None:
        task = self._tasks[name]
        task.saved = True
        if status.state in OUTCOMES:
            task.finished_s = min(task.finished_s, now)
            self._unsettled.discard(name)
        elif task.finished_s > now:
            self._unsettled.add(name)
        if last or task.finished_s <= now:
            self._tell(name, status.state.value, status.reason, now, last, status.task_request)

    def _tell(
        self,
        name: str,
        state: str,
        reason: str | None,
        now: float,
        last: bool,
        terms: TaskRequest | None = None,
    ) -> None:
        task, eject = self._tasks[name], terms.eject if terms else None
        if last or task.told != (state, reason, eject):
            task.told = state, reason, eject
            ejects = Redirect(terms.ejects, terms.overflow).chutes if terms and task.outside else ()
            self._write(events.OutcomeRead(name, state, reason, round(now - task.open_s, 3), eject, ejects))

    def _retained(self, task: _Task, now: float) -> bool:
        # The client learns of an outcome later than the station does, hence the margin.
        return now < task.finished_s + self._config.retention_s / 2

    def _plan(self, at_s: float, request: Request) -> None:
        if at_s < math.inf and (request.last or self._last_readings is None):
            heapq.heappush(self._agenda, (at_s, next(self._serials), request))
        elif at_s < math.inf and request.verb == "retire":
            self._put_off.append(request)


def outcome_in(answer: TaskResponse | None) -> TaskStatus | None:
    """What a 410 tells of a pruned task, in the form of any other answer."""
    gone = answer.gone if answer else None
    if gone is None or gone.state is None or gone.eject is None or gone.attempt is None:
        return None
    task_request = TaskRequest(gone.barcode, gone.eject, attempt=gone.attempt)
    return TaskStatus(task_request, gone.induct, gone.state, reason=gone.reason)


def _asks_to_accept_a_loss(answer: TaskResponse | None) -> bool:
    refusals = StatusCode.CONFLICT, StatusCode.UNAVAILABLE
    return answer is not None and answer.code in refusals and "--accept-loss" in answer.detail


def drained(now: float, client: LoadClient, faults: FaultSchedule, physics: Physics) -> bool:
    """The rule by which a run ends before `drain_s` is up."""
    load_is_over = now >= physics.fleet_setup.scenario.duration_s
    return load_is_over and client.settled and faults.over and not physics.carriers()
