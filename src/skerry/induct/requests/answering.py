"""What all requests share: how they wait, and how their answers leave.

Every call is answered exactly once. One that has to wait, for a commit or for the station to catch up,
is tried again until `answer_s` has passed, and then gets a 503 that says what it was waiting for.

Every answer about tasks leaves through `_answer`, which waits for its evidence (see `quorum_read`).
"""

from collections.abc import Callable, Iterator, Mapping

from skerry.fleet_orders.station import StationOrders
from skerry.induct.chutes.states import ChuteStates
from skerry.induct.config import InductConfig
from skerry.induct.membership.plan_confirmation import PlanConfirmation
from skerry.induct.membership.relayed_pings import RelayedPings
from skerry.induct.membership.station_retirement import LedgerCensus
from skerry.induct.pending_requests import PendingRequests, Steps
from skerry.induct.requests.denials import Denials
from skerry.induct.requests.request_stamps import Stamps
from skerry.induct.requests.stamp_witness import StampWitness
from skerry.induct.roles.ledger_roles import HeldLedger
from skerry.induct.roles.quorum_read import GAP, OUT_OF_DATE, ReadEvidence
from skerry.induct.roles.readiness import RETIRED, Readiness
from skerry.induct.saving.intake import Intake
from skerry.induct.service.robot_drains import RobotDrains
from skerry.induct.service.service_registry import ServiceRegistry
from skerry.ledger.local_replicas import LocalReplicas
from skerry.ledger.quorum import can_read
from skerry.model.node_names import NodeId, is_mirror, name_of
from skerry.model.ports import NodeContext
from skerry.model.requests import AnyAnswer, Reply
from skerry.model.tasks import StatusCode, TaskResponse
from skerry.net.wire.messages import Wire

_CLIENT_VOUCHES_S = 5.0  # a client can't be pinged, so its request has to count for a while
_OVERLOADED = "the station is overloaded: too many requests are waiting for their answers"
NO_SUCH_ID = TaskResponse(StatusCode.NOT_FOUND, detail="no task can have this id")

Answers = Iterator[TaskResponse | None]
"""A request in progress. It yields None while it has to wait, and then its answer as that stands, again and
again until there is the evidence for it."""


class Answering:
    """It calls `wake_up` before a request may give the station work."""

    def __init__(
        self,
        context: NodeContext,
        config: InductConfig,
        wire: Wire,
        ledgers: LocalReplicas,
        held: Mapping[NodeId, HeldLedger],
        registry: ServiceRegistry,
        drains: RobotDrains,
        chutes: ChuteStates,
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
        self._chutes = chutes
        self._readiness = readiness
        self._census = census
        self._plan_confirmation = plan_confirmation
        self._pending = pending
        self._wake_up = wake_up
        self.witness = StampWitness(context, self._own)
        self.stamps = Stamps(
            wire.incarnation,
            lambda: self._own.ledger.header.evacuated_epoch,
            context.recorder,
            lambda: wire.now,
            lambda: self.witness.testimony,
        )
        self.orders = StationOrders(context, registry.about)
        self.denials = Denials(wire, self._own, self.stamps, pending)
        self.relayed_pings = RelayedPings(context.me, wire, census)
        self.client_vouches: Callable[[], bool] = lambda: True
        """False while the request is from the station's own computer, or has come by a second network."""

    @property
    def _intake(self) -> Intake:
        """A waiting request must not keep this, since the station gets a new one after each recovery."""
        assert self._own.intake is not None, "`_ask_intake` resumes a request only while the station serves"
        return self._own.intake

    def _held_for(self, owner: NodeId) -> HeldLedger | None:
        """A mirror's own ledger is empty, and no client's business."""
        return self._held[owner] if self._ledgers.belongs_here(owner) and not is_mirror(owner) else None

    def _is_cut_off(self, held: HeldLedger) -> bool:
        """This replica works, but so many others are silent that it can't ask a read quorum."""
        ledger = held.ledger
        answering = {self._context.me, *ledger.peers}.difference(ledger.silent_peers)
        return bool(ledger.recovered and ledger.generation and not can_read(ledger.generation, answering))

    def _no_mirror_of(self, induct: NodeId | None) -> str:
        if induct in (None, self._context.me):
            return f"{name_of(self._context.me)} has no belt: name an induct station with induct=NAME"
        return f"{name_of(self._context.me)} is no mirror of {name_of(induct)}"

    def _ask(
        self, now: float, reply: Reply, answers: Answers, evidence: ReadEvidence | None, for_s: float = 0.0
    ) -> None:
        self._answer(now, reply, answers, evidence, TaskResponse, for_s)

    def _answer(
        self,
        now: float,
        reply: Callable[[AnyAnswer], None],
        answers: Iterator[AnyAnswer | None],
        evidence: ReadEvidence | None,
        kind: type[AnyAnswer],
        for_s: float = 0.0,
    ) -> None:
        """Only a request that is not about tasks, and has a protocol of its own, comes with no `evidence`."""

        def steps() -> Steps:
            while not self._readiness.retired:
                self.witness.judge(self._wire.now)
                if evidence and evidence.is_undone:
                    reply(kind(StatusCode.UNAVAILABLE, detail=GAP))
                    return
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
            if self._pending.is_full and self._readiness.serving and not held.ledger.silent_peers:
                detail = _OVERLOADED
            reply(kind(StatusCode.UNAVAILABLE, detail=detail))

        self._wake_up(now)
        for each in self._held.values():
            # Without mirrors, a client's request is the only sign that the wire works.
            if each.overdue_tracker and not each.ledger.peers and self.client_vouches():
                each.overdue_tracker.eject_monitor.wire_works(now + _CLIENT_VOUCHES_S)
        self._pending.start(steps(), now + (for_s or self._config.answer_s), give_up)

    def _ask_intake(self, now: float, reply: Reply, answers: Answers, evidence: ReadEvidence | None) -> None:
        """Like `_ask`, but the request is resumed only while the station is serving."""

        def poll(now: float) -> TaskResponse | None:
            if not self._readiness.serving:
                return None
            self._own.react(now)
            return next(answers)

        self._ask(now, reply, self._polled(poll), evidence)

    def _polled(self, poll: Callable[[float], AnyAnswer | None]) -> Iterator[AnyAnswer | None]:
        while True:
            yield poll(self._wire.now)
