"""All that a station does for traffic. Each is a relay, most are owners, and five are keepers.

An induct station also confirms robots' plans. The first one in service calls the roll of a plan that crawls,
once every induct station in service holds that plan (`site_plan/rights.py`).

No frame that only asks for a crossing wakes an induct station, and an eject station naps between frames.
So while robots ask nearby, a station reads its radio every `_POLL_S`, and takes all that has come at once.
"""

from collections.abc import Callable, Sequence, Set
from dataclasses import dataclass
from math import inf

from msgspec import DecodeError
from msgspec.structs import replace

from skerry.grants import wire as wired
from skerry.grants.beacons import report_in
from skerry.grants.fleet_calls import FleetCalls
from skerry.grants.frames import BODY_AT, BODY_END, FRAME, MARK, NO_DIGEST, SENDER, SENT_S, TrafficFrames
from skerry.grants.messages import Report, ThisPlan
from skerry.grants.ownership import COMPLAIN_EVERY_S, Ownership
from skerry.grants.relay import Relay
from skerry.grants.roll import Keeper, Rolls
from skerry.grants.roll_call import FleetRollCall
from skerry.grants.search import Search
from skerry.grants.terms import Terms
from skerry.model.node_names import Kind, NodeId, kind_of
from skerry.model.ports import DIGEST_AT, DIGEST_END, Disk, Link, NodeContext, Radio

_POLL_S = 0.08
_IDLE_NAP_S = 0.2
_BUSY_S = 2.0  # after a request
_TIDY_S = 2.0
_SAME_REPORT_S = 0.1  # a report that comes again within this time is the second hearer's copy
_CLOCK_LAG_S = 0.1  # a robot at the dock that is further behind is told the time


@dataclass(frozen=True, slots=True)
class StationPorts:
    radio: Radio | None
    dock: Link
    wire: Link
    disk: Disk
    rolls: Rolls  # that were on the disk at the start
    when_synced: Callable[[Callable[[], object]], object]  # acts once the disk has all that was committed
    has_confirmed_plan: Callable[[], bool] = bool  # only an induct station's answer counts
    retired: Set[NodeId] = frozenset()  # as far as an induct station knows


class TrafficStation:
    def __init__(self, context: NodeContext, terms: Terms, key: bytes, ports: StationPorts) -> None:
        self._context, self._me, self._ports = context, context.me, ports
        self._frames = TrafficFrames(context.me, key, context.recorder)
        self._wire = wired.open_traffic_wire(context, ports.wire)
        self._relay = Relay(context, terms, self._frames, ports.radio, ports.dock, self._send)
        self._search = Search(context, self._send)
        self._fleet_calls = FleetCalls(context.me, context.random, self._send)
        self.ownership: Ownership | None = None
        self._keeper: Keeper | None = None
        self._inbox: list[tuple[NodeId, int, wired.Message]] = []
        self._last_reports: dict[NodeId, tuple[Report, float]] = {}
        self._complaints: dict[NodeId, tuple[tuple[NodeId, ...], float]] = {}  # by the owner
        self._tidy_at = self._busy_until = -inf
        self._take_up(terms)

    def on_plan(self, terms: Terms, key: bytes) -> None:
        self._frames.use_key(key)
        self._wire.on_plan()
        self._search.on_plan()
        self._fleet_calls.on_plan()
        self._take_up(terms)

    def _take_up(self, terms: Terms) -> None:
        """A station that has once been an owner stays one, since its grants may be open."""
        self._terms = self._relay.terms = terms
        self._plan_call: FleetRollCall | None = None
        self._plan_holders: set[NodeId] = set()
        life, ports = self._wire.incarnation, self._ports
        if self.ownership:
            self.ownership.on_plan(terms)
        elif self._me in terms.cells_of:
            self.ownership = Ownership(self._context, terms, life, ports.rolls, self._search, self._send)
        if self._keeper is None and (self.ownership or self._me in terms.keepers):
            self._keeper = Keeper(life, ports.disk, ports.rolls, ports.when_synced, self._send)

    @property
    def switched_off(self) -> Set[NodeId]:
        return self._terms.switched_off

    def plan_waits_for(self) -> set[NodeId] | None:
        """The stations or robots that have yet to answer the plan's roll call. None at other stations."""
        if not self._terms.crawls or self._me != min(in_service := self._in_service(), default=None):
            return None
        if self._plan_call is None and (lackers := in_service - self._plan_holders):
            return lackers
        return self._plan_call.missing if self._plan_call else {self._me}

    def _in_service(self) -> set[NodeId]:
        return set(self._context.ledger_stations) - self._ports.retired

    def awaited_robots(self) -> dict[NodeId, list[NodeId]]:
        """Each robot that has long kept owners from granting, with those owners. Only keepers know."""
        owners: dict[NodeId, list[NodeId]] = {}
        for owner, (robots, _) in sorted(self._complaints.items()):
            for robot in filter(self._terms.robots.__contains__, robots):
                owners.setdefault(robot, []).append(owner)
        return owners

    def on_wire(self, message: bytes, now: float) -> bool:
        """Is shown each wire message first. True if it was traffic's."""
        if not message.startswith(MARK):
            return False
        if received := self._wire.receive(message[len(MARK) :], now):
            self._inbox.append(received)
        return True

    def on_dock(self, message: bytes, now: float) -> bool:
        """Is shown each dock message first. True if it was traffic's."""
        if is_traffic := message.startswith(MARK):
            self._hear([bytes(message)], now, at_dock=True)
        return is_traffic

    def sift(self, frames: Sequence[bytes], now: float) -> Sequence[bytes]:
        """Begins a step. It takes what is traffic's, and gives the rest."""
        if not frames:
            return frames
        others = self._hear(frames, now, at_dock=False)
        if self._ports.radio and kind_of(self._me) is Kind.EJECT:
            self._ports.radio.nap(_POLL_S if now < self._busy_until else _IDLE_NAP_S)
        return others

    def flush(self, now: float) -> float:
        """Ends a step. It does what is due, and says when to step next."""
        self._wire.advance(now)
        if now >= self._tidy_at:
            self._tidy(now)
        relayed, self._inbox = self._inbox, []
        wake = min(self._relay.pass_on(now), self._tidy_at)
        self._inbox += relayed  # what it has heard itself comes first, and is then answered directly
        while True:
            inbox, self._inbox = self._inbox, []
            for sender, life, message in inbox:
                self._dispatch(sender, life, message, now)
            due = min(part.step(now) if part else inf for part in (self.ownership, self._keeper))
            self._search.flush()
            if not self._inbox:
                break
        self._relay.speak(now)
        polls = now < self._busy_until and kind_of(self._me) is Kind.INDUCT
        return min(wake, due, now + _POLL_S if polls else inf)

    def _hear(self, frames: Sequence[bytes], now: float, *, at_dock: bool) -> Sequence[bytes]:
        others, heard, row = self._frames.sift(frames, now), self._frames.heard, 0
        while row := heard.after(row):
            robot, end = heard.ints[row + SENDER], heard.ints[row + BODY_END]
            if robot >= Kind.INDUCT or end < BODY_AT + 2:
                continue
            try:
                report = report_in(frame := frames[heard.ints[row + FRAME]], end)
            except DecodeError:
                self._context.recorder.count("traffic_malformed")
                continue
            if at_dock and report:  # a robot with no radio would keep a grant until its next dock
                report = replace(report, asks=())
            self._search.on_heard(robot, self._me, now)
            if report and self.ownership:
                self.ownership.overhear(report, now)
            if self._relay.on_robot(robot, report, now, at_dock=at_dock):
                self._busy_until = now + _BUSY_S
            if not at_dock:
                self._relay.digest = frame[DIGEST_AT:DIGEST_END]
            elif heard.floats[row + SENT_S] < self._frames.clock.at(now) - _CLOCK_LAG_S:
                self._ports.dock.send(robot, self._frames.close(b"", NO_DIGEST, now))
        return others

    def _send(self, to: NodeId, message: wired.Message) -> None:
        if to == self._me:
            self._inbox.append((to, self._wire.incarnation, message))
        else:
            self._wire.send(to, message)

    def _dispatch(self, sender: NodeId, life: int, message: wired.Message, now: float) -> None:
        match message:
            case wired.Heard(reports):
                for report in reports:
                    self._on_report(sender, report, now)
            case wired.Tell(answers):
                self._relay.tell(answers, now)
            case wired.Seek():
                self._relay.on_seek(sender, message, now)
            case wired.ReadRoll() if self._keeper:
                may_vouch = kind_of(self._me) is Kind.INDUCT and self._context.plan_port.protocol_level >= 2
                self._keeper.on_read(sender, life, may_vouch=may_vouch)
            case wired.KeepRoll() if self._keeper:
                self._keeper.on_keep(sender, life, message)
            case wired.CallFleet():
                self._fleet_calls.on_ask(sender, life, now)
            case wired.RollRead() | wired.RollKept() | wired.FleetCalled() if self.ownership:
                self.ownership.on_keeper(sender, life, message, now)
            case wired.FleetLacks(robots) if self.ownership:
                self.ownership.on_fleet_lacks(robots, now)
            case wired.WaitsFor(robots):
                self._complaints[sender] = robots, now + 2.5 * COMPLAIN_EVERY_S
            case wired.HoldsPlan(self._terms.plan) if self._plan_call is None:
                self._plan_holders.add(sender)
                if self._plan_holders >= self._in_service():
                    terms, random = self._terms, self._context.random
                    self._plan_call = FleetRollCall(self._me, terms.plan, terms.robots, random)

    def _on_report(self, hearer: NodeId, report: Report, now: float) -> None:
        robot, (last, at) = report.robot, self._last_reports.get(report.robot, (None, -inf))
        if report == last and now < at + _SAME_REPORT_S:
            return
        self._last_reports[robot] = report, now
        self._search.on_heard(robot, hearer, now)
        if self.ownership:
            self.ownership.on_report(report, now)
        self._fleet_calls.on_report(report)
        if self._plan_call:
            self._plan_call.on_report(report)
        if report.which_plan is not None and robot in self._terms.robots and self._may_confirm_plans():
            self._search.tell(robot, ThisPlan(report.which_plan, self._terms.plan))

    def _may_confirm_plans(self) -> bool:
        """No crawl waits for a retired station to get its plan."""
        return self._ports.has_confirmed_plan() and self._me not in self._ports.retired

    def _tidy(self, now: float) -> None:
        self._tidy_at = now + _TIDY_S
        self._last_reports.clear()
        self._complaints = {owner: said for owner, said in self._complaints.items() if now < said[1]}
        self._relay.tidy(now)
        questions = self.ownership.tidy(now) if self.ownership else {}
        questions.update(self._fleet_calls.tidy(self._terms, now).items())
        if self._plan_call and self._plan_call.missing:
            questions[self._plan_call.call] = self._plan_call.missing
        self._search.repeat(questions, now)
        if self._terms.crawls and self._me in (in_service := self._in_service()):
            self._send(min(in_service), wired.HoldsPlan(self._terms.plan))
