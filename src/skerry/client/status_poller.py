"""The state of a whole hub, put together from what each induct station has heard (`model.telemetry`).

A `StatusPoller` asks all stations in rounds, and remembers between rounds. So it still knows where a robot
was last seen after the station that saw it has gone down. Silence is measured only up to the last answer from
a station that could have heard the node: a poller that is itself cut off flags nobody new.
"""

import time
from collections import Counter
from collections.abc import Callable, Mapping
from contextlib import suppress
from dataclasses import dataclass
from math import inf
from typing import NamedTuple

from msgspec import Struct, field

from skerry.api_schema import Chute, Dispatch, EjectList, FleetOrders, FloorPlan, Place, RobotList, Station
from skerry.client.alarms import Alarm
from skerry.client.causes import alarms_of
from skerry.client.replies import Refused, Unknown
from skerry.client.site_problems import Eject, Problem, Robot, Trouble, problems_of
from skerry.client.transport import Transport
from skerry.client.waits import with_blockers
from skerry.model.node_names import id_of, is_mirror
from skerry.model.telemetry import (
    EJECT_STATUS_EVERY_S,
    REPORT_EVERY_S,
    SILENT_AFTER_S,
    RobotReport,
    Sighting,
    latest,
)

_ANSWER_S = 2.0
_RECENT_S, _EARLIER_S = 60.0, 900.0
_ASK_AGAIN_S = 0.5
_OUTDATED_S = 15.0  # a chute that is heard so long after it said that it is full would have said so again
_FIRST_REPORT_S = max(EJECT_STATUS_EVERY_S, REPORT_EVERY_S) + 2.0


class HubStatus(Struct, frozen=True):
    stations: list[Station]
    robots: list[Robot]
    ejects: list[Eject]
    problems: list[Problem]  # the worst first
    delivered_by_destination: dict[str, int] = {}  # like `Eject.delivered`; "" stands for all the rest
    stopped_by_zone: dict[str, list[str]] | None = (
        None  # the belts outside a zone that its loss would stop now
    )
    counted_s: dict[str, float] = {}
    """The counts of deliveries cover only these stations, and each for the seconds since it started."""
    alarms: list[Alarm] = []  # the same problems, grouped by fault
    orders: FleetOrders = field(default_factory=FleetOrders)


class _Answers(NamedTuple):
    station: Station
    robots: RobotList
    robots_at: float
    ejects: EjectList
    ejects_at: float

    def listens_for(self, node: str) -> float:
        """Since when."""
        return self.robots_at - self.robots.added_s.get(node, self.robots.listening_s)


@dataclass(slots=True)
class _EjectWatch:
    since: float = inf  # when the first of its collectors began to listen
    checked_at: float = -inf  # when one of them last answered
    heard_at: float = -inf
    queue: int = 0


class StatusPoller:
    """Asks every station in each round, and keeps the newest report of each node."""

    def __init__(self, transport: Transport, clock: Callable[[], float] = time.monotonic) -> None:
        self.floor: FloorPlan | None = None
        self.answered_at: dict[str, float] = {}
        self.refusal: Refused | None = None
        """Set while the stations refuse the token."""
        self._transport = transport
        self._clock = clock
        self._places: list[Place] = []  # cells are numbered here as they are seen, whatever the floor's plan
        self._place_numbers: dict[Place, int] = {}
        self._stations: dict[str, Station] = {}
        self._sightings: dict[str, Sighting] = {}
        self._expected_since: dict[str, float] = {}
        self._retired: set[str] = set()
        self._drained: set[str] = set()  # robots and chutes
        self._pending: set[str] = set()
        self._switched_off: set[str] = set()
        self._orders = FleetOrders()
        self._ejects: dict[str, _EjectWatch] = {}
        self._chutes: dict[str, list[tuple[float, Chute]]] = {}  # when each told a station, and what
        self._by_chute: Counter[str] = Counter()
        self._by_destination: Counter[str] = Counter()
        self._counted_s: dict[str, float] = {}
        self._robots_silent_after_s = SILENT_AFTER_S
        self._round_began = -inf

    def ask_all(self) -> None:
        """One round. It takes a few seconds at most, whoever is silent."""
        self._round_began, self.refusal = self._clock(), None
        answers = self._transport.each(self._ask)
        self._stations = {name: a.station if isinstance(a, _Answers) else a for name, a in answers.items()}
        heard = {name: answer for name, answer in answers.items() if isinstance(answer, _Answers)}
        said_retired = {name for answer in heard.values() for name in answer.station.retired}
        held = {ledger.induct for answer in heard.values() for ledger in answer.station.ledgers}
        self._retired |= said_retired - held  # one that never started has no ledger to show it
        for answer in heard.values():
            for ledger in answer.station.ledgers:
                if ledger.induct not in ledger.replicas:
                    self._retired.add(ledger.induct)
        for name in (self._retired & answers.keys()) - heard.keys():
            self._stations[name] = Station(name=name, phase="retired", detail="its replicas answer for it")
        if not heard:
            return
        is_first = self.floor is None
        self._refresh_floor(heard)
        if self.floor is None:
            return
        self._expect(self.floor.robots, [one for name, one in heard.items() if is_first and _has_radio(name)])
        # A retired station is told of no drain or undoing, and may not even know that it is retired.
        if in_service := [heard[name] for name in heard.keys() - self._retired - said_retired]:
            self._learn_drains(in_service)
            self._learn_chutes(in_service)
            self._switched_off = {name for one in in_service for name in one.robots.switched_off}
            self._orders = max((one.robots for one in in_service), key=_newness).orders
        lately = self._round_began - _RECENT_S / 4
        new = {name: one for name, one in heard.items() if self.answered_at.get(name, -inf) <= lately}
        for name, answer in heard.items():
            self.answered_at[name] = answer.robots_at
            self._learn_robots(answer.robots, answer.robots_at)
            self._learn_ejects(answer)
        self._ask_further_back(new, _RECENT_S, f"&within_s={_EARLIER_S:g}")
        self._ask_further_back(new, _EARLIER_S, "")

    def _expect(self, robots: list[str], listeners: list[_Answers]) -> None:
        """A robot that a later plan adds is expected only from then on."""
        now, added = self._clock(), {name for one in listeners for name in one.robots.added_s}
        usual = min((one.robots_at - one.robots.listening_s for one in listeners), default=now)
        for name in robots:
            if name not in self._expected_since:
                since = min(one.listens_for(name) for one in listeners) if name in added else usual
                self._expected_since[name] = since

    def _ask_further_back(self, stations: Mapping[str, _Answers], asked_s: float, limit: str) -> None:
        """For the robots that nobody has seen in the last `asked_s`. In time each station meets most of the
        fleet, so all their sightings together would take a large site many seconds to read."""
        assert self.floor
        names = [name for name, answer in stations.items() if answer.robots.listening_s > asked_s / 2]
        since, seen = self._round_began - asked_s, self._sightings
        lacking = (one for one in self.floor.robots if one not in seen or seen[one].made_by < since)
        if not names or not (only := sum(1 << id_of(robot) for robot in lacking)):
            return

        def ask(name: str) -> tuple[RobotList, float] | None:
            with suppress(Refused, Unknown):
                reply = self._transport.ask(name, "GET", f"/v1/robots?only={only:x}{limit}", None, _ANSWER_S)
                return reply.as_type(RobotList), self._clock()
            return None

        for answer in filter(None, self._transport.each(ask, names).values()):
            self._learn_robots(*answer)

    def ask_until_heard(self, sleep: Callable[[float], None] = time.sleep) -> HubStatus:
        """One round, and more while all that is wrong is that some nodes have yet to make their first report.

        So a sound site that has just started is found sound. It gives up once each node's report was due.
        """
        give_up_at = self._clock() + _FIRST_REPORT_S
        while True:
            self.ask_all()
            status = self.status()
            kinds = {problem.kind for problem in status.problems}
            if kinds != {Trouble.NOT_HEARD_YET} or self._clock() >= give_up_at:
                return status
            sleep(_ASK_AGAIN_S)

    def status(self) -> HubStatus:
        now, stations = self._clock(), list(self._stations.values())
        robots, ejects, unasked = [], [], []
        if self.floor is not None:
            checked_at = max((at for name, at in self.answered_at.items() if _has_radio(name)), default=-inf)
            sent = {one.robot: one for one in self._orders.sent}
            robots = with_blockers(
                [self._robot(one, sent.get(one), now, checked_at) for one in self.floor.robots]
            )
            ejects = [self._eject(name, now, name in self.floor.closed) for name in self.floor.ejects]
            unasked = sorted(
                {*self.floor.inducts, *self.floor.mirrors} - self._stations.keys() - self._retired
            )
        problems = problems_of(stations, robots, ejects, unasked, self._orders)
        by_destination = dict(sorted(self._by_destination.items()))
        stopped = self._stopped_by_zone()
        alarms = alarms_of(problems, stations, robots, ejects, self.floor.zones if self.floor else {})
        rest = by_destination, stopped, self._counted_s, alarms, self._orders
        return HubStatus(stations, robots, ejects, problems, *rest)

    def _stopped_by_zone(self) -> dict[str, list[str]] | None:
        """None for a site without zones."""
        if self.floor is None or not self.floor.zones:
            return None
        stopped: dict[str, list[str]] = {}
        for station in self._stations.values():
            for zone in station.needs_zones:
                stopped.setdefault(zone, []).append(station.name)
        return dict(sorted(stopped.items()))

    def _ask(self, name: str) -> _Answers | Station:
        ask = self._transport.ask
        try:
            reply = ask(name, "GET", "/v1/station", None, _ANSWER_S)
            if reply.unknown and reply.phase:
                return Station(name=name, phase=reply.phase, detail=reply.detail)
            station = reply.as_type(Station)
            path = f"/v1/robots?within_s={_RECENT_S:g}"
            robots, robots_at = ask(name, "GET", path, None, _ANSWER_S).as_type(RobotList), self._clock()
            ejects = ask(name, "GET", "/v1/ejects", None, _ANSWER_S).as_type(EjectList)
        except Refused as refusal:
            self.refusal = refusal
            return Station(name=name, phase="down", detail=f"it refuses this client: {refusal}")
        except Unknown as error:
            return Station(name=name, phase="down", detail=str(error))
        return _Answers(station, robots, robots_at, ejects, self._clock())

    def _refresh_floor(self, heard: dict[str, _Answers]) -> None:
        """While a new plan spreads, stations differ. The floor that most of them have is the one shown."""
        versions = [answer.robots.floor_version for answer in heard.values()]
        current = self.floor and self.floor.version
        version = max(sorted(set(versions)), key=lambda one: (versions.count(one), one == current))
        if version != current:
            name = list(heard)[versions.index(version)]
            if (reply := self._transport.ask(name, "GET", "/v1/floor")).ok:
                self.floor = reply.as_type(FloorPlan)
            elif self.floor is None:  # no robot or eject station can be checked, which must not go unsaid
                self._stations[name] = Station(name=name, phase="down", detail=reply.detail)

    def _number_of(self, place: Place) -> int:
        if place not in self._place_numbers:
            self._place_numbers[place] = len(self._places)
            self._places.append(place)
        return self._place_numbers[place]

    def _learn_robots(self, answer: RobotList, answered_at: float) -> None:
        self._robots_silent_after_s = answer.silent_after_s
        for seen in answer.robots:
            cell = self._number_of(seen.place) if seen.place else 0
            state = seen.charge, cell, seen.loaded, seen.activity, seen.held_up, seen.fault, bool(seen.place)
            rest = seen.highest_level, seen.orders, self._number_of(seen.waits_at) if seen.waits_at else None
            report = RobotReport(id_of(seen.name), seen.stamp, seen.incarnation, *state, False, *rest)
            sighting, known = Sighting(report, answered_at - seen.age_s), self._sightings.get(seen.name)
            self._sightings[seen.name] = sighting if known is None else latest(known, sighting)

    def _learn_ejects(self, answer: _Answers) -> None:
        for seen in answer.ejects.ejects:
            watch = self._ejects.setdefault(seen.name, _EjectWatch())
            watch.since = min(watch.since, answer.listens_for(seen.name))
            watch.checked_at = max(watch.checked_at, answer.ejects_at)
            if seen.age_s is not None and answer.ejects_at - seen.age_s > watch.heard_at:
                watch.heard_at, watch.queue = answer.ejects_at - seen.age_s, seen.queue or 0

    def _learn_drains(self, answers: list[_Answers]) -> None:
        """A station that is cut from the wire misses news. Only those that have a node's latest count."""
        newest: Counter[str] = Counter()
        for answer in answers:
            newest |= Counter(answer.robots.drain_versions)
        self._drained, self._pending, stored = set(), set(), set()
        for answer in answers:
            versions, chutes = Counter(answer.robots.drain_versions), answer.ejects.chutes
            missed = (newest - versions).keys()
            pending = {chute.name for chute in chutes if chute.pending}
            self._drained |= {*answer.robots.drained, *(one.name for one in chutes if one.drained)} - missed
            self._pending |= pending - missed
            stored |= {*versions, *(chute.name for chute in chutes)} - pending - missed
        self._pending -= stored

    def _learn_chutes(self, answers: list[_Answers]) -> None:
        self._chutes, self._by_chute, self._by_destination = {}, Counter(), Counter()
        belts = [answer for answer in answers if _has_radio(answer.station.name)]
        self._counted_s = dict(sorted((one.station.name, one.ejects.listening_s) for one in belts))
        for answer in answers:
            one = answer.ejects
            self._by_chute.update(one.delivered_by_chute)
            self._by_destination.update(one.delivered_by_destination)
            for chute in one.chutes:
                self._chutes.setdefault(chute.name, []).append((answer.ejects_at - chute.age_s, chute))

    def _robot(self, name: str, sent: Dispatch | None, now: float, checked_at: float) -> Robot:
        sighting, drained = self._sightings.get(name), name in self._drained
        quiet_since = self._expected_since[name] if sighting is None else sighting.made_by
        silent = checked_at - quiet_since > self._robots_silent_after_s
        digest, sent_to = (sent.digest, sent.place) if sent else (self._orders.digest, None)
        if sighting is None:
            return Robot(
                name=name, silent=silent, drained=drained, sent_to=sent_to, lacks_orders=bool(digest)
            )
        report = sighting.report
        return Robot(
            name=name,
            silent=silent,
            drained=drained,
            age_s=round(now - sighting.made_by, 1),
            place=self._places[report.cell] if report.placed else None,
            activity=report.activity,
            loaded=report.loaded,
            charge=report.charge,
            held_up=report.held_up,
            fault=report.fault,
            highest_level=report.highest_level,
            switched_off=name in self._switched_off,
            sent_to=sent_to,
            lacks_orders=report.orders != digest,
            waits_at=None if silent or report.waits_at is None else self._places[report.waits_at],
        )

    def _eject(self, name: str, now: float, closed: bool) -> Eject:
        watch = self._ejects.get(name, _EjectWatch())
        was_heard = watch.heard_at > -inf
        told = [chute for at, chute in self._chutes.get(name, []) if at > watch.heard_at - _OUTDATED_S]
        return Eject(
            name=name,
            silent=watch.checked_at - (watch.heard_at if was_heard else watch.since) > SILENT_AFTER_S,
            closed=closed,
            watched=watch.checked_at >= self._round_began,
            age_s=round(now - watch.heard_at, 1) if was_heard else None,
            queue=watch.queue,
            full=any(chute.full for chute in told),
            drained=name in self._drained,
            pending=name in self._pending,
            blocked_s=max((one.blocked_s for one in told if one.blocked_s is not None), default=None),
            out_of_service=any(chute.out_of_service for chute in told),
            fault=max((chute.fault for chute in told), default=""),
            delivered=self._by_chute[name],
        )


def _newness(answer: RobotList) -> tuple[int, int]:
    return answer.orders.version, sum(answer.drain_versions.values())


def _has_radio(station: str) -> bool:
    return not is_mirror(id_of(station))
