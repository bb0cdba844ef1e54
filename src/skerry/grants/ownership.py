"""An owner at work: it ties the `Owner` to its roll, and to the search for robots."""

from collections.abc import Collection
from math import inf

from skerry.grants.messages import Call, Grant, Report, Wait
from skerry.grants.owner import Duties, Owner
from skerry.grants.roll import Roll, Rolls, Send
from skerry.grants.search import Search
from skerry.grants.terms import Terms
from skerry.grants.wire import ROBOTS_A_MESSAGE, CallFleet, FleetCalled, Message, RollKept, RollRead, WaitsFor
from skerry.model.node_names import NodeId
from skerry.model.ports import NodeContext

COMPLAIN_EVERY_S = 10.0
_QUESTION_AFTER_S = 2.0  # a grant that is open for so long is sent again, which asks whether it is done
_COMPLAIN_AFTER_S = 30.0


class Ownership:
    def __init__(
        self, context: NodeContext, terms: Terms, life: int, rolls: Rolls, search: Search, send: Send
    ) -> None:
        """`rolls` are those on this station's disk."""
        self.owner: Owner | None = None
        """It is made once the roll has been read."""
        self._context, self._search, self._send = context, search, send
        me, may_hold = context.me, self._may_hold_a_grant
        self._roll = Roll(me, life, terms.keepers, rolls.get(me), self._send_for_the_roll, may_hold)
        self.overhear = self._roll.overhear
        self._duties = self._duties_under(terms)
        self._called_since = self._complain_at = -inf

    def on_plan(self, terms: Terms) -> None:
        self._duties = self._duties_under(terms)
        self._roll.on_plan(terms.keepers)
        if self.owner:
            self.owner.on_plan(self._duties)

    def on_report(self, report: Report, now: float) -> None:
        if self.owner is None:
            return
        if any(ask.cell in self._duties.cells for ask in report.asks):
            self._roll.on_ask(report.robot, now)
        for robot, answer in self.owner.on_report(report, now):
            self._tell(robot, answer)

    def on_keeper(
        self, keeper: NodeId, life: int, reply: RollRead | RollKept | FleetCalled, now: float
    ) -> None:
        roll, context = self._roll, self._context
        if isinstance(reply, RollRead):
            roll.on_read(keeper, life, reply)
        elif isinstance(reply, RollKept):
            roll.on_kept(keeper, life, reply)
        else:
            roll.on_fleet_called(reply.life)
        if self.owner:
            self._review(self.owner, now)
        elif roll.inherited is not None:
            self.owner = Owner(context.me, self._duties, roll.inherited, roll, context.random)
            self._called_since = now

    def on_fleet_lacks(self, robots: Collection[NodeId], now: float) -> None:
        if self.owner is None:
            self._complain(robots, now)

    def step(self, now: float) -> float:
        return self._roll.step(now)

    def tidy(self, now: float) -> dict[Grant | Call, set[NodeId]]:
        """Call it every few seconds. It gives the open questions, with the robots that owe a reply."""
        if (owner := self.owner) is None:
            return {}
        self._review(owner, now)
        grants, missing = owner.open_grants(), owner.roll_call.missing
        stuck = {grant.robot for grant, at in grants.items() if now >= at + _COMPLAIN_AFTER_S}
        stuck |= missing if now >= self._called_since + _COMPLAIN_AFTER_S else set()
        self._complain(set(filter(self._search.has_lost, stuck)), now)
        questions: dict[Grant | Call, set[NodeId]] = {owner.roll_call.call: missing} if missing else {}
        return questions | {one: {one.robot} for one, at in grants.items() if now >= at + _QUESTION_AFTER_S}

    def _complain(self, robots: Collection[NodeId], now: float) -> None:
        if robots and now >= self._complain_at:
            self._complain_at = now + COMPLAIN_EVERY_S
            for keeper in self._roll.keepers:
                self._send(keeper, WaitsFor(tuple(sorted(robots)[:ROBOTS_A_MESSAGE])))

    def _send_for_the_roll(self, keeper: NodeId, message: Message) -> None:
        """Below protocol level 2 a keeper may be unable to call the fleet, so this station does that."""
        calls_itself = isinstance(message, CallFleet) and self._context.plan_port.protocol_level < 2
        self._send(self._context.me if calls_itself else keeper, message)

    def _may_hold_a_grant(self) -> set[NodeId]:
        assert self.owner is not None, "the roll is revised only after it has been read"
        return self.owner.may_hold_a_grant()

    def _review(self, owner: Owner, now: float) -> None:
        for grant in owner.review(now):
            self._tell(grant.robot, grant)

    def _tell(self, robot: NodeId, answer: Grant | Wait) -> None:
        self._context.recorder.count("grant_sent" if isinstance(answer, Grant) else "grant_put_off")
        self._search.tell(robot, answer)

    def _duties_under(self, terms: Terms) -> Duties:
        return Duties(terms.plan, terms.cells_of.get(self._context.me, ()), terms.switched_off)
