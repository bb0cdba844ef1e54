"""The side of an induct station that the API sees: the requests of clients and operators.

Every call is answered exactly once. One that has to wait, for a commit or for the station to catch up,
is tried again until `answer_s` has passed, and then gets a 503 that says what it was waiting for.

Every answer about tasks leaves through `_answer`, which waits for its evidence (see `quorum_read`).

A write takes the `stamp` that its client last saw, and gets 412 or 428 where it might be a late copy (see
`request_stamps`).
"""

from collections.abc import Callable, Iterator, Mapping
from functools import partial
from itertools import islice

from msgspec.structs import replace

from skerry.induct.config import InductConfig
from skerry.induct.membership.plan_confirmation import PlanConfirmation
from skerry.induct.membership.station_retirement import LedgerCensus, Retirement
from skerry.induct.pending_requests import PendingRequests, Steps
from skerry.induct.requests.denials import Denials
from skerry.induct.requests.request_stamps import ACTS_WITHIN_S, Stamps, stale
from skerry.induct.roles.ledger_roles import HeldLedger, Primary
from skerry.induct.roles.quorum_read import GAP, OUT_OF_DATE, Evidence, read, without_a_row
from skerry.induct.roles.readiness import RETIRED, Readiness
from skerry.induct.saving.amendments import Amendment, NewPriority, NewRoute
from skerry.induct.saving.intake import PRIORITIES, STALE, Intake, fault_in
from skerry.induct.service.robot_drains import RobotDrains, quorum_size
from skerry.induct.service.service_registry import ServiceRegistry
from skerry.ledger.local_replicas import LocalReplicas
from skerry.model.ledger_rows import LedgerHeader
from skerry.model.node_names import NodeId, name_of
from skerry.model.ports import NodeContext
from skerry.model.requests import PAGE_MAX, AnyAnswer, Health, OutcomeListing, Query, Reply, TaskListing
from skerry.model.task_id import NEWEST, TaskId, is_barcode, parse_task
from skerry.model.tasks import BARE, MAY_BE_FORGOTTEN, NOT_SAVED_SO_FAR, StatusCode, TaskRequest, TaskResponse
from skerry.net.wire.messages import Wire

_CLIENT_VOUCHES_S = 5.0  # a client can't be pinged, so its request has to count for a while

_MAY_BE_FORGOTTEN = TaskResponse(StatusCode.UNAVAILABLE, detail=MAY_BE_FORGOTTEN)
_OWNER_HAS = 0.75  # of the time for an answer, in which to agree to a mirror's 404
_OWNER_IS_AWAY = TaskResponse(StatusCode.UNAVAILABLE, detail=NOT_SAVED_SO_FAR)
_BEING_LOADED = "the parcel is being loaded, but that may yet be called off; try again"

_Answers = Iterator[TaskResponse | None]
"""A request in progress. It yields None while it has to wait, and then its answer as that stands, again and
again until there is the evidence for it."""


class RequestHandler:
    """Answers clients and operators. It calls `wake_up` before a request may give the station work."""

    def __init__(
        self,
        context: NodeContext,
        config: InductConfig,
        wire: Wire,
        ledgers: LocalReplicas,
        held: Mapping[NodeId, HeldLedger],
        registry: ServiceRegistry,
        drains: RobotDrains,
        readiness: Readiness,
        census: LedgerCensus,
        plan_confirmation: PlanConfirmation,
        pending: PendingRequests,
        wake_up: Callable[[float], None],
    ) -> None:
        self._context = context
        self._config = config
        self._wire = wire
        self._ledgers = ledgers
        self._held = held
        self._own = held[context.me]
        self._registry = registry
        self._drains = drains
        self._readiness = readiness
        self._census = census
        self._plan_confirmation = plan_confirmation
        self._pending = pending
        self._wake_up = wake_up
        self.stamps = Stamps(wire.incarnation, context.recorder, lambda: wire.now)
        self.denials = Denials(wire, self._own, self.stamps, pending)
        self.client_vouches: Callable[[], bool] = lambda: True
        """False while the request is from the station's own computer, or has come by a second network."""

    @property
    def position(self) -> int | None:
        return self._own.role.sequencer.position if isinstance(self._own.role, Primary) else None

    def submit(
        self,
        task_request: TaskRequest,
        now: float,
        reply: Reply,
        stamp: str | None = None,
        position: int | None = None,
    ) -> None:
        """201 saved, 200 a repeat, 409 other contents, 422, 429 full, 503 unknown.

        `position` is that of the ledger before the client's first try.
        """
        barcode, ledger = task_request.barcode, self._own.ledger
        task = TaskId(barcode, task_request.attempt, self._context.me)
        evidence = Evidence(self._own, task)
        # Even a request with no stamp is new only as it arrives: its repeat may get a 429 while it waits.
        since = self.stamps.latest if stamp in (None, BARE) else stamp
        to_this_eject = f"{barcode} to {task_request.eject}"  # a 422 says nothing of any other

        refusal: TaskResponse | None = None  # it stands while it is being committed, though room may come

        def needs_stamp() -> bool:
            return stamp == BARE and any(map(self.denials.may_include, (barcode, to_this_eject, task.name)))

        def admit() -> bool:
            evidence.saved = not needs_stamp() and self.stamps.admit(barcode, since)
            return evidence.saved

        def poll(now: float) -> TaskResponse | None:
            nonlocal refusal
            is_old = position is not None and position < ledger.header.horizon
            if is_old and not ledger.index.find(barcode, task_request.attempt):
                return _MAY_BE_FORGOTTEN
            answer = self._intake.submit(task_request, now, self._readiness.obstacle(), admit)
            if answer and answer.code in (StatusCode.FULL, StatusCode.INVALID):
                if not evidence.supports(answer, now):
                    return None
                refusal = answer
            elif ledger.index.find(barcode, task_request.attempt):
                refusal = None
            if refusal:
                subject = barcode if refusal.code is StatusCode.FULL else to_this_eject
                return refusal if self.denials.note(barcode, subject) else None
            if answer is STALE and since != stamp and not needs_stamp():
                detail = "another request for this id has overtaken it"
                return TaskResponse(StatusCode.UNAVAILABLE, detail=detail)
            return answer

        def tell(answer: TaskResponse) -> None:
            if self._own.intake:
                self._own.intake.on_answered(task_request, answer)
            reply(answer)

        if fault := fault_in(task_request, self._context.floor):
            reply(TaskResponse(StatusCode.INVALID, detail=fault))
        else:
            self._ask_intake(now, self.stamps.marking(barcode, stamp, tell), self._polled(poll), evidence)

    def cancel(
        self,
        barcode: str,
        now: float,
        reply: Reply,
        attempt: int = NEWEST,
        stamp: str | None = None,
        uid: str | None = None,
    ) -> None:
        """200 cancelled (also on a repeat), 409 too late, 404, 503."""
        reply = self.stamps.marking(barcode, stamp, reply)

        def admit(task: str) -> bool:
            """A bare cancel acts if it can only be meant for this task, and nothing has overtaken it."""
            row = self._own.ledger.rows[task]
            is_harmless = (
                stamp == BARE
                and (attempt != NEWEST or task == self._own.ledger.index.find(barcode, 1))
                and not (row.route.version or row.priority.version)
                and not self.denials.may_include(barcode)
            )
            return self.stamps.admit(barcode, None if is_harmless else stamp)

        def change(task: str) -> _Answers:
            while True:
                yield self._intake.cancel(task, partial(admit, task))

        def tell(answer: TaskResponse) -> None:
            if answer.code is StatusCode.CONFLICT:
                self._context.recorder.count("cancel_too_late")
            reply(answer)

        self._ask_about(barcode, attempt, uid, now, tell, change)

    def prioritise(
        self,
        barcode: str,
        priority: int,
        now: float,
        reply: Reply,
        attempt: int = NEWEST,
        stamp: str | None = None,
        uid: str | None = None,
    ) -> None:
        """200, 409 no longer on the belt, 404, 422, 503."""
        if priority in PRIORITIES:
            self._amend(barcode, NewPriority(priority), now, reply, attempt, stamp, uid)
        else:
            reply(TaskResponse(StatusCode.INVALID, detail="priority: expected 0 to 9"))

    def redirect(
        self,
        barcode: str,
        eject: NodeId,
        now: float,
        reply: Reply,
        attempt: int = NEWEST,
        stamp: str | None = None,
        uid: str | None = None,
    ) -> None:
        """200 the parcel goes to that eject station, 409 no longer on the belt, 404, 422, 503."""
        self._amend(barcode, NewRoute(eject), now, reply, attempt, stamp, uid)

    def _amend(
        self,
        barcode: str,
        amendment: Amendment,
        now: float,
        reply: Reply,
        attempt: int,
        stamp: str | None,
        uid: str | None,
    ) -> None:
        admit = partial(self.stamps.admit, barcode, stamp)

        def change(task: str) -> _Answers:
            while self._intake.is_in_doubt(task):
                yield self._intake.amended(task, amendment, 0)
            # It writes only once, or two such requests would overwrite each other without end.
            refusal = self._intake.amend(task, amendment, admit)
            row = self._own.ledger.rows[task]
            version = amendment.version_in(row) if amendment.holds_in(row) else 0
            while True:
                yield refusal or self._intake.amended(task, amendment, version)

        self._ask_about(barcode, attempt, uid, now, self.stamps.marking(barcode, stamp, reply), change)

    def read(
        self,
        induct: NodeId,
        barcode: str,
        now: float,
        reply: Reply,
        attempt: int = NEWEST,
        stamp: str | None = None,
        *,
        may_write: bool = True,
    ) -> None:
        """A task of this station or of one that it mirrors: 200, 404, 422 (no mirror of it) or 503.

        A client that may not write has no late copies, so nothing is saved about its 404.
        """
        if (held := self._held_for(induct)) is None:
            reply(TaskResponse(StatusCode.INVALID, detail=self._no_mirror_of(induct)))
            return
        wanted = TaskId(barcode, attempt, induct)
        evidence = Evidence(held, wanted, with_earlier=True)
        owner_agrees = self.denials.tell_owner(wanted)
        away_at = now + _OWNER_HAS * self._config.answer_s

        def poll(now: float) -> TaskResponse | None:
            answer = read(held, wanted)
            # If every read were marked, a client that polls a task could keep others from changing it.
            if answer and answer.code is StatusCode.NOT_FOUND and evidence.supports(answer, now):
                if not may_write:
                    self.stamps.mark(barcode)
                elif held is self._own:
                    return answer if self.denials.note(barcode) else None
                elif induct not in self._registry.retired and not next(owner_agrees) and stamp is not None:
                    return _OWNER_IS_AWAY if now >= away_at else None
            return answer

        if not is_barcode(barcode):
            reply(TaskResponse(StatusCode.NOT_FOUND, detail="no task can have this id"))
        elif held is self._own:
            self._ask_intake(now, reply, self._polled(poll), evidence)
        else:
            self._ask(now, reply, self._polled(poll), evidence)

    def retire(
        self, induct: NodeId, now: float, reply: Reply, accept_loss: bool = False, stamp: str | None = None
    ) -> None:
        """Of a station that is gone for good: 200 (also on a repeat), 409 alive or needed, 422, 503."""
        self._wake_up(now)
        if not self.stamps.admit_unexpired(induct, stamp):
            reply(stale(stamp))
        elif induct in self._config.hosts or induct in self._registry.retired:
            retirement = Retirement(
                self._context, self._wire, self._registry, self._census, induct, now, accept_loss
            )
            self._ask(now, reply, self._polled(retirement.poll), None, ACTS_WITHIN_S)
        else:
            reply(TaskResponse(StatusCode.INVALID, detail=f"there is no induct station {name_of(induct)}"))

    def accept_loss(self, now: float, reply: Reply, stamp: str | None = None) -> None:
        """After more disks were lost than a ledger can bear: it takes tasks again, and unknown ids are 404.

        This covers the station's own ledger, and those of retired stations that it holds.
        """
        if not self.stamps.admit(self._context.me, stamp):
            reply(stale(stamp))
            return
        whose = {self._context.me, *self._registry.retired}
        covered = (held.ledger for owner, held in self._held.items() if owner in whose)
        ledgers = [ledger for ledger in covered if ledger.header.has_gap]

        def poll(now: float) -> TaskResponse | None:
            for ledger in ledgers:
                if ledger.recovered and ledger.header.has_gap:
                    ledger.write_header(replace(ledger.header, accepted_epoch=ledger.header.gap_epoch))
            waiting = any(one.header.has_gap or one.committed_header != one.header for one in ledgers)
            return None if waiting else TaskResponse(StatusCode.OK)

        self._ask_intake(now, reply, self._polled(poll), Evidence(self._own))

    def confirm_plan(self, version: int, now: float, reply: Reply) -> None:
        """An operator says which plan is the newest: 200, or 409 if this station has another."""
        if version != (held := self._context.plan_port.version):
            detail = f"this station has version {held} of the plan: start it with the newest site.plan"
            reply(TaskResponse(StatusCode.CONFLICT, detail=detail))
            return
        self._wake_up(now)
        self._ledgers.confirm_plan()
        self._plan_confirmation.confirm()
        self._context.recorder.event("plan_confirmed", version=version)
        reply(TaskResponse(StatusCode.OK))

    def drain(self, on: bool, now: float, reply: Reply, stamp: str | None = None) -> None:
        """A drained station hands out what it has and answers 503 to new tasks. It is saved in its ledger."""
        ledger = self._own.ledger

        def change() -> _Answers:
            if not self.stamps.admit(self._context.me, stamp):
                yield stale(stamp)
                return
            version = ledger.header.drain_version + 1
            version += version % 2 != on
            ledger.write_header(LedgerHeader(drain_version=version))
            # After a recovery, another request may have been given this version.
            intake = self._intake
            while True:
                is_saved = self._intake is intake and ledger.committed_header.drain_version >= version
                yield TaskResponse(StatusCode.OK) if is_saved else None

        self._ask_intake(now, reply, change(), None)

    def drain_robot(
        self, robot: NodeId, on: bool, now: float, reply: Reply, stamp: str | None = None
    ) -> None:
        """Asked of any station; the robot learns of it when it next docks at an induct station."""

        def change() -> _Answers:
            known = self._registry.about(robot)
            while not self._readiness.serving:  # until then, its plan may lack some of the voters
                yield None
            yield from self._drains.settle(robot)
            if stamp is not None and self._registry.about(robot) != known:
                yield STALE  # another station has taken a request that this one's client may have made since
            else:
                yield from self._drains.write(robot, on)
                yield TaskResponse(StatusCode.OK)

        def tell(answer: TaskResponse) -> None:
            if answer.code is StatusCode.UNAVAILABLE and self._readiness.serving:
                voters = len(self._drains.voters)
                detail = (
                    f"{quorum_size(voters)} of the {voters} induct stations have to save it, and fewer did"
                )
                answer = replace(answer, detail=detail)
            reply(answer)

        self._wake_up(now)
        if robot not in self._context.robots:
            reply(TaskResponse(StatusCode.INVALID, detail=f"the site's plan has no robot {name_of(robot)}"))
        elif not self.stamps.admit_unexpired(robot, stamp):
            reply(stale(stamp))
        else:
            self._ask(now, tell, change(), None, ACTS_WITHIN_S)

    def page(self, query: Query, now: float, reply: Callable[[TaskListing], None]) -> None:
        """200, 422 (no mirror of that station) or 503."""
        if (held := self._held_for(self._context.me if query.induct is None else query.induct)) is None:
            reply(TaskListing(StatusCode.INVALID, detail=self._no_mirror_of(query.induct or 0)))
            return

        evidence = Evidence(held)

        def poll(now: float) -> TaskListing | None:
            if not (self._readiness.serving if held is self._own else held.ledger.recovered):
                return None
            if held.ledger.header.has_gap:
                return TaskListing(StatusCode.UNAVAILABLE, detail=GAP)
            if not evidence.supports(TaskListing(StatusCode.OK), now):  # so that it is built only once
                return None
            limit = min(max(query.limit, 1), PAGE_MAX)
            found = tuple(islice(held.listed(query), limit + 1))
            return TaskListing(StatusCode.OK, found[:limit], found[-2].task if len(found) > limit else None)

        self._answer(now, reply, self._polled(poll), evidence, TaskListing)

    def outcomes(
        self,
        after: int,
        limit: int,
        now: float,
        reply: Callable[[OutcomeListing], None],
        induct: NodeId | None = None,
    ) -> None:
        """Outcomes with a cursor above `after` (0: all that are retained). If none, there are no more."""
        if (held := self._held_for(self._context.me if induct is None else induct)) is None:
            reply(OutcomeListing(StatusCode.INVALID, detail=self._no_mirror_of(induct or 0)))
            return

        def poll(now: float) -> OutcomeListing | None:
            if (known := held.ledger.generation) and (sequencer := known.replicas[0]) != self._context.me:
                detail = f"these outcomes are streamed by {name_of(sequencer)}"
                return OutcomeListing(StatusCode.UNAVAILABLE, detail=detail)
            held.react(now)
            if not isinstance(held.role, Primary):
                return OutcomeListing(StatusCode.UNAVAILABLE, detail=self._readiness.trouble(held))
            if outcomes := held.outcomes(after, min(limit, PAGE_MAX)):
                return OutcomeListing(StatusCode.OK, outcomes)
            if held.ledger.header.has_gap:
                return OutcomeListing(StatusCode.UNAVAILABLE, detail=GAP)
            return OutcomeListing(StatusCode.OK) if held.role.sequencer.has_published_all else None

        self._answer(now, reply, self._polled(poll), Evidence(held), OutcomeListing)

    def has_outcomes(self, after: int, induct: NodeId | None = None) -> bool:
        """A cheap hint for a reader that waits. It proves nothing."""
        held = self._held_for(self._context.me if induct is None else induct)
        return held is not None and bool(held.outcomes(after, 1))

    def health(self, now: float) -> Health:
        return self._readiness.health()

    def mirrored(self) -> list[NodeId]:
        """The other stations whose ledgers this one holds now."""
        return [owner for owner in self._held if owner != self._context.me and self._held_for(owner)]

    @property
    def mirrors_have_recovered(self) -> bool:
        return all(self._held[owner].ledger.recovered for owner in self.mirrored())

    def _held_for(self, owner: NodeId) -> HeldLedger | None:
        return self._held[owner] if self._ledgers.belongs_here(owner) else None

    @property
    def _intake(self) -> Intake:
        """A waiting request must not keep this, since the station gets a new one after each recovery."""
        assert self._own.intake is not None, "`_ask_intake` resumes a request only while the station serves"
        return self._own.intake

    def _ask(
        self, now: float, reply: Reply, answers: _Answers, evidence: Evidence | None, for_s: float = 0.0
    ) -> None:
        self._answer(now, reply, answers, evidence, TaskResponse, for_s)

    def _answer(
        self,
        now: float,
        reply: Callable[[AnyAnswer], None],
        answers: Iterator[AnyAnswer | None],
        evidence: Evidence | None,
        kind: type[AnyAnswer],
        for_s: float = 0.0,
    ) -> None:
        """Only a request that is not about tasks, and has a protocol of its own, comes with no `evidence`."""

        def steps() -> Steps:
            while not self._readiness.retired:
                answer = None if self._ledgers.is_listening else next(answers)
                if answer and (evidence is None or evidence.supports(answer, self._wire.now)):
                    reply(answer)
                    return
                yield
            reply(kind(StatusCode.UNAVAILABLE, detail=RETIRED))

        def give_up() -> None:
            self._context.recorder.count("request_timed_out")
            held = evidence.held if evidence else self._own
            detail = OUT_OF_DATE if evidence and evidence.is_out_of_date else self._readiness.trouble(held)
            reply(kind(StatusCode.UNAVAILABLE, detail=detail))

        self._wake_up(now)
        for each in self._held.values():
            # Without mirrors, a client's request is the only sign that the wire works.
            if each.overdue_tracker and not each.ledger.peers and self.client_vouches():
                each.overdue_tracker.eject_monitor.wire_works(now + _CLIENT_VOUCHES_S)
        self._pending.start(steps(), now + (for_s or self._config.answer_s), give_up)

    def _ask_intake(self, now: float, reply: Reply, answers: _Answers, evidence: Evidence | None) -> None:
        """Like `_ask`, but the request is resumed only while the station is serving."""

        def poll(now: float) -> TaskResponse | None:
            if not self._readiness.serving:
                return None
            self._own.react(now)
            return next(answers)

        self._ask(now, reply, self._polled(poll), evidence)

    def _ask_about(
        self,
        barcode: str,
        attempt: int,
        uid: str | None,
        now: float,
        reply: Reply,
        act: Callable[[str], _Answers],
    ) -> None:
        """The request stays with the task that it first found, though a newer attempt may come meanwhile.

        With a `uid` it finds no other task, such as one that has taken a forgotten task's attempt.
        """
        ledger = self._own.ledger
        if attempt == NEWEST and uid and (meant := parse_task(uid)):
            attempt = meant.attempt
        evidence = Evidence(self._own, TaskId(barcode, attempt, ledger.owner))

        def deny() -> TaskResponse | None:
            answer = without_a_row(self._own, TaskId(barcode, attempt, ledger.owner))
            if answer.code is not StatusCode.NOT_FOUND:
                return answer
            return (
                answer if evidence.supports(answer, self._wire.now) and self.denials.note(barcode) else None
            )

        def find() -> str | None:
            found = ledger.index.find(barcode, attempt)
            return found if uid in (None, found) else None

        task: str | None = None

        def tell(answer: TaskResponse) -> None:
            is_loading = task and self._readiness.serving and self._intake.is_in_doubt(task)
            if answer.code is StatusCode.UNAVAILABLE and is_loading and ledger.can_write:
                answer = replace(answer, detail=_BEING_LOADED)
            reply(answer)

        def while_committed() -> _Answers:
            nonlocal task
            while (task := find()) is None:
                yield deny()
            answers = act(task)
            while task in ledger.rows:
                yield next(answers) if task in ledger.committed else None
            while True:
                yield deny()

        self._ask_intake(now, tell, while_committed(), evidence)

    def _polled(self, poll: Callable[[float], AnyAnswer | None]) -> Iterator[AnyAnswer | None]:
        while True:
            yield poll(self._wire.now)

    def _no_mirror_of(self, induct: NodeId) -> str:
        return f"{name_of(self._context.me)} is no mirror of {name_of(induct)}"
