"""A station's ears and voice. It passes what robots report to the stations that need it, and says their
answers to the robots, by radio and at its dock. No safety rests on it.
"""

from collections.abc import Iterable
from dataclasses import dataclass, field
from math import inf

from skerry.grants.beacons import packed_answer
from skerry.grants.frames import NO_DIGEST, OVERHEAD_BYTES, TrafficFrames
from skerry.grants.messages import Answer, Call, Done, Grant, Present, Report, ThisPlan
from skerry.grants.roll import Send
from skerry.grants.terms import Terms
from skerry.grants.wire import REPORTS_A_MESSAGE, Heard, Seek, batched
from skerry.model.node_names import Kind, NodeId, kind_of
from skerry.model.ports import Link, NodeContext, Radio

SOUGHT_S = 70.0
_ASK_AGAIN_S = 2.0
_DOCKED_S = 2.0
_BATCH_S = 0.3  # a report that is not about a crossing of this relay's may wait so long for others
_SAYS_ITS_PLAN = 3  # times, since a robot that misses it may crawl for minutes
_MOST_SEARCHES = 2048
_MOST_WAITING = 256  # reports for one station


@dataclass(slots=True)
class _Search:
    until: float
    robots: set[NodeId] = field(default_factory=set)
    asked_at: dict[NodeId, float] = field(default_factory=dict)


class Relay:
    def __init__(
        self,
        context: NodeContext,
        terms: Terms,
        frames: TrafficFrames,
        radio: Radio | None,
        dock: Link,
        send: Send,
    ) -> None:
        self.terms = terms
        self.digest = NO_DIGEST
        """That of the last robot to report. An answer that has it wakes none of the robots that agree."""
        self._context, self._me = context, context.me
        self._frames, self._radio, self._dock, self._send = frames, radio, dock, send
        self._searches: dict[tuple[NodeId, Grant | Call], _Search] = {}  # by the seeker and its question
        self._docked_until: dict[NodeId, float] = {}
        self._dones: set[Done] = set()  # those heard lately, which robots repeat
        self._to_pass_on: dict[NodeId, list[Report]] = {}
        self._pass_on_at = inf
        self._to_say: list[bytes] = []
        self._confirms_a_plan = False  # some answer among those
        self._turn = context.me

    def on_robot(self, robot: NodeId, report: Report | None, now: float, *, at_dock: bool) -> bool:
        """Says whether the robot asks for a crossing that this station owns or relays for."""
        if at_dock:
            self._docked_until[robot] = now + _DOCKED_S
        stations = self._seekers_of(robot, report, now) if self._searches else set()
        asks_here = False
        if report is not None:
            crossings, me = self.terms.crossings, self._me
            asked = [ask.cell for ask in report.asks]
            for cell in asked + [done.cell for done in report.dones if done not in self._dones]:
                owner = crossings.owners.get(cell)
                if owner is not None and (at_dock or me in (owner, crossings.relays.get(cell))):
                    stations.add(owner)
                    self._pass_on_at, asks_here = now, not at_dock
            self._dones.update(report.dones)
            if report.which_plan is not None:
                stations.add(self._induct_to_ask())
        for station in stations:
            if len(reports := self._to_pass_on.setdefault(station, [])) < _MOST_WAITING:
                reports.append(report or Report(robot, b""))
            self._pass_on_at = min(self._pass_on_at, now + _BATCH_S)
        return asks_here

    def on_seek(self, seeker: NodeId, seek: Seek, now: float) -> None:
        if (key := (seeker, seek.question)) in self._searches or len(self._searches) < _MOST_SEARCHES:
            search = self._searches.setdefault(key, _Search(now))
            search.until = now + SOUGHT_S
            search.robots.update(seek.robots)

    def tell(self, answers: Iterable[tuple[NodeId, Answer]], now: float) -> None:
        for robot, answer in answers:
            packed = packed_answer(robot, answer)
            if now < self._docked_until.get(robot, -inf):
                self._dock.send(robot, self._frames.close(packed, NO_DIGEST, now))
            if self._radio and packed not in self._to_say:
                self._to_say.append(packed)
                self._confirms_a_plan |= isinstance(answer, ThisPlan)

    def pass_on(self, now: float) -> float:
        """Says when to call it again."""
        if now >= self._pass_on_at:
            waiting, self._to_pass_on, self._pass_on_at = self._to_pass_on, {}, inf
            self._turn += 1
            for station, reports in waiting.items():
                for some in batched(reports, REPORTS_A_MESSAGE):
                    self._send(station, Heard(some))
        return self._pass_on_at

    def speak(self, now: float) -> None:
        """Sends the answers that have gathered, in as few frames as hold them."""
        times, self._confirms_a_plan = _SAYS_ITS_PLAN if self._confirms_a_plan else 1, False
        while self._to_say and self._radio:
            body = b""
            while self._to_say and len(body) + len(self._to_say[0]) <= self._radio.mtu - OVERHEAD_BYTES:
                body += self._to_say.pop(0)
            for _ in range(times):
                self._radio.send(self._frames.close(body, self.digest, now))

    def tidy(self, now: float) -> None:
        self._searches = {key: one for key, one in self._searches.items() if one.robots and now < one.until}
        self._dones.clear()
        self._docked_until = {robot: until for robot, until in self._docked_until.items() if now < until}

    def _seekers_of(self, robot: NodeId, report: Report | None, now: float) -> set[NodeId]:
        """Puts their questions to the robot. Gives those that should learn that it was heard."""
        seekers = set()
        for (seeker, question), search in self._searches.items():
            if robot not in search.robots:
                continue
            if report and _reply_to(question) in (*report.dones, *report.presents):
                search.robots.remove(robot)
                seekers.add(seeker)
            elif now >= search.asked_at.get(robot, -inf) + _ASK_AGAIN_S:
                search.asked_at[robot] = now
                self.tell([(robot, question)], now)
                if isinstance(question, Grant):  # the holder may only be standing in a queue
                    seekers.add(seeker)
        return seekers

    def _induct_to_ask(self) -> NodeId:
        inducts = self._context.ledger_stations
        return self._me if kind_of(self._me) is Kind.INDUCT else inducts[self._turn % len(inducts)]


def _reply_to(question: Grant | Call) -> Done | Present:
    if isinstance(question, Grant):
        return Done(question.number, question.cell)
    return Present(question.station, question.nonce)
