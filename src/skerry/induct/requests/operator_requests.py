"""An operator's requests: health, drains, pauses, evacuations, retirements, a stand's head, losses, plans."""

from collections.abc import Callable
from functools import partial
from itertools import islice

from msgspec.structs import replace

from skerry.fleet_orders.subjects import subject_of
from skerry.induct.loading.belt_list import unaccounted_for
from skerry.induct.membership.station_evacuation import Evacuation, is_alive
from skerry.induct.membership.station_retirement import Retirement
from skerry.induct.requests.answering import Answering, Answers
from skerry.induct.requests.request_stamps import ACTS_WITHIN_S, stale
from skerry.induct.roles.quorum_read import ReadEvidence
from skerry.induct.saving.intake import STALE
from skerry.induct.service.robot_drains import quorum_size
from skerry.ledger.replica import Replica
from skerry.model.cell import Cell
from skerry.model.ledger_rows import FIRST_PLACE, NO_SPOT, LedgerHeader
from skerry.model.node_names import NodeId, name_of
from skerry.model.requests import ChuteStatus, EvacuationReport, Health, Reply
from skerry.model.tasks import StatusCode, TaskResponse

_CHUTE_ANSWERS_S = 1.0
_PLACES_NAMED = 20
_PENDING = TaskResponse(StatusCode.PENDING, detail="it is saved, and the eject station has yet to store it")
_LOSS_IS_NEW = TaskResponse(
    StatusCode.UNAVAILABLE, detail="a loss has come to light since this request: repeat it to accept that one"
)
_NOT_ONLY_MOVED = TaskResponse(
    StatusCode.CONFLICT, detail="more than a move shows that tasks may be missing: accept the loss instead"
)


class OperatorRequests(Answering):
    def health(self, now: float) -> Health:
        return self._readiness.health()

    def retire(
        self,
        induct: NodeId,
        now: float,
        reply: Reply,
        accept_loss: bool = False,
        stamp: str | None = None,
        preview: bool = False,
    ) -> None:
        """Of a station that is gone for good: 200 (also on a repeat), 409 alive or needed, 422, 503."""
        self._wake_up(now)
        if not (preview or self.stamps.admit_unexpired(induct, stamp)):
            reply(stale(stamp))
        elif induct in self._config.hosts or induct in self._registry.retired:
            retirement = Retirement(
                self._context,
                self._wire,
                self._registry,
                self._drains,
                self._census,
                induct,
                now,
                now + ACTS_WITHIN_S,
                accept_loss=accept_loss,
                preview=preview,
            )
            answers = self.relayed_pings.during(
                self._polled(retirement.poll), induct, self._census.in_service()
            )
            self._ask(now, reply, answers, None, ACTS_WITHIN_S)
        else:
            reply(TaskResponse(StatusCode.INVALID, detail=f"there is no induct station {name_of(induct)}"))

    def evacuate(
        self, induct: NodeId, now: float, reply: Callable[[EvacuationReport], None], stamp: str | None = None
    ) -> None:
        """Of a silent station that this one mirrors: 200 (a repeat too), 409 alive or retired, 422, 503."""
        self._wake_up(now)
        if induct == self._context.me:
            reply(is_alive(name_of(induct)))
        elif (held := self._held_for(induct)) is None:
            reply(EvacuationReport(StatusCode.INVALID, detail=self._no_mirror_of(induct)))
        elif not self.stamps.admit_unexpired(induct, stamp):
            reply(EvacuationReport(stale(stamp).code, detail=stale(stamp).detail))
        else:
            request = Evacuation(self._wire, self._census, held, now, now + ACTS_WITHIN_S)
            answers = self.relayed_pings.during(self._polled(request.poll), induct, held.ledger.peers)
            self._answer(now, reply, answers, request.evidence, EvacuationReport, ACTS_WITHIN_S)

    def accept_loss(self, now: float, reply: Reply, stamp: str | None = None) -> None:
        """After more disks were lost than a ledger can bear: it takes tasks again, and unknown ids are 404,
        or 410 if it has been sealed.

        This covers the station's own ledger, and those of retired stations that it holds.
        """
        if not self.stamps.admit(self._context.me, stamp):
            reply(stale(stamp))
            return
        ledgers, wall_ms = self._ledgers_with_gaps(), int(1000 * self._context.wall())

        def poll(now: float) -> TaskResponse | None:
            for ledger in ledgers:
                if ledger.recovered and ledger.header.has_gap and self._has_ended_unaccounted_for(ledger):
                    header = ledger.header
                    epoch = max(header.gap_epoch, header.restored_epoch if header.is_restored else 0)
                    marks = LedgerHeader(gap_epoch=epoch, accepted_epoch=epoch, accepted_at_ms=wall_ms)
                    ledger.write_header(replace(marks, lasting_doubt_epoch=header.doubt_epoch))
            waiting = any(one.header.has_gap or one.committed_header != one.header for one in ledgers)
            if waiting:
                return None
            return _LOSS_IS_NEW if self._ledgers_with_gaps() else TaskResponse(StatusCode.OK)

        self._ask_intake(now, reply, self._polled(poll), ReadEvidence(self._own))

    def dismiss_restore(self, now: float, reply: Reply, stamp: str | None = None) -> None:
        """An operator says that the disks which were found to be copies lack nothing. It covers the same
        ledgers as `accept_loss`, and ends no task. 409 if anything else suggests a loss."""
        if not self.stamps.admit(self._context.me, stamp):
            reply(stale(stamp))
            return

        def answers() -> Answers:
            ledgers = self._ledgers_with_gaps()
            while not all(ledger.header.may_have_been_moved for ledger in ledgers):
                yield _NOT_ONLY_MOVED
            while any(one.header.is_restored or one.committed_header != one.header for one in ledgers):
                for ledger in ledgers:
                    if ledger.recovered and ledger.header.is_restored:
                        ledger.write_header(LedgerHeader(dismissed_epoch=ledger.header.restored_epoch))
                yield None
            while True:
                yield _NOT_ONLY_MOVED if self._ledgers_with_gaps() else TaskResponse(StatusCode.OK)

        self._ask_intake(now, reply, answers(), ReadEvidence(self._own))

    def _ledgers_with_gaps(self) -> list[Replica]:
        whose = {self._context.me, *self._registry.retired}
        covered = (held.ledger for owner, held in self._held.items() if owner in whose)
        return [ledger for ledger in covered if ledger.header.has_gap]

    def _has_ended_unaccounted_for(self, ledger: Replica) -> bool:
        """A retired station's sequencer ends them as it takes office, and it may be another station."""
        if ledger is self._own.ledger:
            return self._intake.end_unaccounted_for()
        return not unaccounted_for(ledger.rows, None, ledger) and ledger.has_committed_its_outcomes

    def name_head(
        self, stop: int, barcode: str | None, now: float, reply: Reply, stamp: str | None = None
    ) -> None:
        """A person says which parcel is at the head of a stopped stand, or None if it is empty.

        200 (also on a repeat), 409 if that is not the expected parcel or the present stop, 503.
        """
        me = self._context.me
        admit = partial(self.stamps.admit, me, stamp)
        answers = self._polled(lambda _: self._intake.name_head(stop, barcode, admit))
        self._ask_intake(now, self.stamps.marking(me, stamp, reply), answers, ReadEvidence(self._own))

    def confirm_plan(self, version: int, now: float, reply: Reply, write_offs: int | None = None) -> None:
        """An operator says which plan is the newest, and perhaps how many stations have been written off,
        which waives the silent keepers. 200, or 409 if this station knows otherwise."""
        if version != (held := self._context.plan_port.version):
            detail = f"this station has version {held} of the plan: start it with the newest site.plan"
            reply(TaskResponse(StatusCode.CONFLICT, detail=detail))
            return
        if write_offs not in (None, known := len(self._registry.written_off)):
            detail = (
                f"this station knows of {known} stations that were written off, and not {write_offs}: "
                "let it reach the stations that are in service, or its keepers"
            )
            reply(TaskResponse(StatusCode.CONFLICT, detail=detail))
            return
        self._wake_up(now)
        if write_offs is not None:
            self._ledgers.waive_keepers()
        self._ledgers.confirm_plan()
        self._plan_confirmation.confirm()
        self._context.recorder.event("plan_confirmed", version=version, waives_keepers=write_offs is not None)
        reply(TaskResponse(StatusCode.OK))

    def drain(self, on: bool, now: float, reply: Reply, stamp: str | None = None) -> None:
        """A drained station hands out what it has and answers 503 to new tasks. It is saved in its ledger."""
        ledger = self._own.ledger

        def change() -> Answers:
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
        self,
        robot: NodeId,
        on: bool,
        now: float,
        reply: Reply,
        stamp: str | None = None,
        spot: Cell = NO_SPOT,
    ) -> None:
        """Asked of any station; the robot learns of it when it next docks at an induct station."""
        if robot in self._context.robots:
            self._drain_node(robot, on, now, reply, stamp, iter([TaskResponse(StatusCode.OK)]), spot)
        else:
            reply(TaskResponse(StatusCode.INVALID, detail=f"the site's plan has no robot {name_of(robot)}"))

    def drain_chute(
        self, eject: NodeId, on: bool, now: float, reply: Reply, stamp: str | None = None
    ) -> None:
        """Asked of any station. 200: the chute has stored it. 202: it is saved, and pending. 422, 503."""

        def once_saved() -> Answers:
            while self._chutes.is_pending(eject):
                yield _PENDING if self._wire.now >= now + _CHUTE_ANSWERS_S else None
            yield TaskResponse(StatusCode.OK)

        if eject in self._context.floor.eject_ids:
            self._drain_node(eject, on, now, reply, stamp, once_saved())
        else:
            detail = f"the site's plan has no eject station {name_of(eject)}"
            reply(TaskResponse(StatusCode.INVALID, detail=detail))

    def pause(self, place: str, on: bool, now: float, reply: Reply, stamp: str | None = None) -> None:
        """Of one of the plan's places, or with "" of the whole fleet. Asked of any station."""
        if place and place not in self._context.orders.places:
            reply(self._no_such_place(place))
        else:
            self._drain_node(subject_of(place), on, now, reply, stamp, iter([TaskResponse(StatusCode.OK)]))

    def send(self, robot: NodeId, place: str, now: float, reply: Reply, stamp: str | None = None) -> None:
        """Drains a robot, and gives it a spot in that place. 409 if none is left."""
        if place not in self._context.orders.places:
            reply(self._no_such_place(place))
        elif (spot := self.orders.free_spot(place, robot)) is None:
            detail = f"{place} has no room left for {name_of(robot)}"
            hint = ": a solid robot needs a parking cell there" * self._context.equipment.is_solid
            reply(TaskResponse(StatusCode.CONFLICT, detail=detail + hint))
        else:
            self.drain_robot(robot, True, now, reply, stamp, spot)

    def _no_such_place(self, place: str) -> TaskResponse:
        known = ", ".join(islice(self._context.orders.places, _PLACES_NAMED)) or "none in [places]"
        return TaskResponse(
            StatusCode.INVALID, detail=f"the site's plan has no place {place}: it has {known}"
        )

    def chute(self, eject: NodeId, now: float) -> ChuteStatus:
        return self._chutes.status(eject, now)

    def _drain_node(
        self,
        node: NodeId,
        on: bool,
        now: float,
        reply: Reply,
        stamp: str | None,
        once_saved: Answers,
        spot: Cell = NO_SPOT,
    ) -> None:
        def change() -> Answers:
            known = self._registry.about(node)
            while not self._readiness.serving:  # until then, its plan may lack some of the voters
                yield None
            yield from self._drains.settle(node, is_resume=not on)
            if stamp is not None and self._registry.about(node) != known:
                yield STALE  # another station has taken a request that this one's client may have made since
            else:
                yield from self._drains.write(node, on, now + ACTS_WITHIN_S, spot)
                yield from once_saved

        def tell(answer: TaskResponse) -> None:
            if answer.code is StatusCode.UNAVAILABLE and self._readiness.serving:
                voters = len(self._drains.voters)
                needed = quorum_size(voters) if node < FIRST_PLACE else (voters + 2 - on) // 2
                detail = f"{needed} of the {voters} induct stations have to save it, and fewer did"
                answer = replace(answer, detail=detail)
            reply(answer)

        self._wake_up(now)
        if not self.stamps.admit_unexpired(node, stamp):
            reply(stale(stamp))
        else:
            self._ask(now, tell, change(), None, ACTS_WITHIN_S)
