"""A hall for stories: real robots and stations on a small floor, with the simplest world round them.

Every message takes a millisecond. Each write, each act of a belt or chute and each message passes through
`Hall.fate`, where a story can lose it, hold it up, or cut the power.
"""

import heapq
import itertools
import math
from collections import Counter
from collections.abc import Callable, Mapping, Sequence
from functools import partial
from random import Random
from typing import Any, Literal, NamedTuple

from skerry.eject import Eject, EjectRules
from skerry.hub.floor import Cell, parse_floor
from skerry.hub.names import Kind, NodeId, kind_of
from skerry.hub.orders import Answer, Order, TaskStatus, Verdict
from skerry.hub.ports import DiskError, Label, Setting, VehicleState
from skerry.hub.strategy import Outlook
from skerry.induct import Induct, InductRules
from skerry.robot import Robot, RobotRules
from skerry.wire import plan_mirrors

HOME, FIRST, SECOND = Kind.INDUCT + 0, Kind.INDUCT + 1, Kind.INDUCT + 2
EJECT, OTHER_EJECT = Kind.EJECT + 0, Kind.EJECT + 1
KEY = b"k" * 32
HANDLING_S = 3.0
UNIX_S = 1.8e9

DiskFate = Literal["kept", "old", "empty"]
Table = dict[str, bytes]


class Point(NamedTuple):
    """Somewhere that a fault can strike."""

    node: NodeId
    what: str  # "wire", "dock", or "before" or "after" and then "disk", "belt" or "chute"
    to: NodeId | None = None


class PowerCut(BaseException):
    def __init__(self, disk: DiskFate = "kept", for_s: float = 1.0) -> None:
        self.disk, self.for_s = disk, for_s


class Desk:
    """The lowest rank goes to the robot that has waited longest."""

    def __init__(self) -> None:
        self.ranks: dict[str, float] = {}
        self.named: dict[str, NodeId] = {}
        self.offers: list[str] = []

    def open(self, epoch: int, now: float) -> None:
        self.epoch = epoch

    def offer(self, task: str, eject: NodeId, rank_s: float, now: float, *, fresh: bool) -> None:
        self.ranks[task] = rank_s
        self.named.pop(task, None)
        self.offers.append(task)

    def close(self, task: str, now: float) -> None:
        self.ranks.pop(task, None)
        self.named.pop(task, None)

    def claimant(self, task: str) -> NodeId | None:
        return self.named.get(task)

    def award(self, ready: Sequence[NodeId], now: float) -> tuple[str, NodeId] | None:
        task = min(self.ranks, key=self.ranks.__getitem__)
        self.named[task] = ready[0]
        return task, ready[0]

    def step(self, now: float, frames: Sequence[bytes]) -> float:
        return math.inf

    def note(self, now: float) -> bytes:
        return b"desk"

    def on_note(self, note: bytes, now: float) -> None:
        assert note == b"bidder"


class Bidder:
    def __init__(self) -> None:
        self.goal: NodeId | None = HOME
        self.outlook: Outlook | None = None
        self.silent_docks: list[NodeId] = []

    def on_outlook(self, outlook: Outlook, now: float) -> None:
        self.outlook = outlook

    def on_silent_dock(self, induct: NodeId, now: float) -> None:
        self.silent_docks.append(induct)

    def step(self, now: float, frames: Sequence[bytes]) -> float:
        return math.inf

    def note(self, now: float) -> bytes:
        return b"bidder"

    def on_note(self, note: bytes, now: float) -> None:
        assert note == b"desk"


class Vehicle:
    """It stays where it is for as long as the trip takes, and then is at its goal."""

    def __init__(self, hall: "Hall", robot: NodeId) -> None:
        self.hall, self.robot = hall, robot
        self.cell = hall.floor.cell_of(HOME)
        self.goal: Cell | None = None
        self.deck: Label | None = None
        self.busy_until = 0.0
        self.speed_m_s = 2.0
        self.halted = False  # only reported
        self.trips = 0

    def drive(self, goal: Cell) -> None:
        self.trips += 1
        self.goal = None if goal == self.cell else goal
        drive_s = int(self.hall.floor.field(goal)[self.cell]) / self.speed_m_s
        self.hall.at(max(self.hall.now, self.busy_until) + drive_s, partial(self._arrive, self.trips))
        self.hall.at(self.hall.now, self.report)

    def stop(self) -> None:
        self.trips += 1
        self.goal = None

    def reject(self, task: str) -> None:
        if self.deck and self.deck.task == task:
            self.hall.rejected.append(task)
            self.handle(None)

    def handle(self, deck: Label | None) -> None:
        self.deck, self.busy_until = deck, self.hall.now + HANDLING_S
        self.hall.at(self.hall.now, self.report)
        self.hall.at(self.busy_until, self.report)

    def stands_at(self, station: NodeId) -> bool:
        here = self.goal is None and self.cell == self.hall.floor.cell_of(station)
        return here and self.hall.now >= self.busy_until and self.hall.running(self.robot)

    def report(self) -> None:
        handling = self.hall.now < self.busy_until
        state = VehicleState(self.cell, self.goal, 0.0, self.speed_m_s, self.deck, handling, self.halted)
        if self.hall.running(self.robot):
            self.hall.call(self.robot, lambda robot, now: robot.on_vehicle(state, now))

    def _arrive(self, trip: int) -> None:
        if trip == self.trips and self.goal is not None:
            self.cell, self.goal = self.goal, None
            self.report()


class Fittings:
    """One node's disk, belt, chute and recorder. They outlast its lives."""

    def __init__(self, hall: "Hall", node: NodeId) -> None:
        self.hall, self.node = hall, node
        self.table: Table = {}
        self.backup: Table = {}
        self.failing: Literal["", "unwritten", "written"] = ""
        self.commits = 0
        self.belt: dict[str, Label] = {}
        self.busy_until = 0.0

    def load(self) -> Mapping[str, bytes]:
        return dict(sorted(self.table.items()))

    def commit(self, changes: Mapping[str, bytes | None]) -> None:
        self._pass("before disk")
        self.commits += 1
        if self.failing != "unwritten":
            self.table = {key: value for key, value in {**self.table, **changes}.items() if value is not None}
        self._pass("after disk")
        if self.failing:
            raise DiskError

    def admit(self, label: Label) -> None:
        if all(task != label.task for _, task, _, _ in self.hall.handovers):
            self.belt[label.task] = label
        self._pass("after belt")

    def divert(self, task: str) -> None:
        self.belt.pop(task, None)
        self._pass("after belt")

    def scan(self) -> Sequence[Label]:
        return list(self.belt.values())

    def hand_over(self, task: str, robot: NodeId, token: str) -> bool:
        hall, vehicle = self.hall, self.hall.vehicles[robot]
        if hall.now < self.busy_until or not vehicle.stands_at(self.node) or vehicle.deck:
            return False
        self._pass("before belt")
        assert task in self.belt, f"{task} was handed over twice"
        assert hall.desks[self.node].claimant(task) == robot
        hall.handovers.append((hall.now, task, robot, token))
        self.busy_until = hall.now + HANDLING_S
        vehicle.handle(self.belt.pop(task))
        self._pass("after belt")
        return True

    def take(self, task: str, robot: NodeId) -> bool:
        vehicle = self.hall.vehicles[robot]
        if self.hall.now < self.busy_until or not vehicle.stands_at(self.node):
            return False
        if not vehicle.deck or vehicle.deck.task != task:
            return False
        self._pass("before chute")
        self.hall.delivered.append(task)
        self.busy_until = self.hall.now + HANDLING_S
        vehicle.handle(None)
        self._pass("after chute")
        return True

    def count(self, counter: str, by: int = 1) -> None:
        self.hall.counts[counter] += by

    def event(self, ev: str, **fields: object) -> None: ...

    def view(self, lot: int, claimant: NodeId) -> None: ...

    def lot(self, lot: int, task: str) -> None: ...

    def _pass(self, what: str) -> None:
        self.hall.fate(Point(self.node, what))


class Line:
    def __init__(self, hall: "Hall", node: NodeId, name: str) -> None:
        self.hall, self.node, self.name = hall, node, name

    def send(self, to: NodeId, message: bytes) -> None:
        hall = self.hall
        hall.counts[f"sent on the {self.name}"] += 1
        if self.name == "wire":
            linked = not {self.node, to} & hall.cut and frozenset((self.node, to)) not in hall.parted
        else:
            robot, station = sorted((self.node, to))
            linked = hall.vehicles[robot].cell == hall.floor.cell_of(station)
        if linked and (delay_s := hall.fate(Point(self.node, self.name, to))) < math.inf:
            receive = partial(hall.call, to, lambda node, now: getattr(node, f"on_{self.name}")(message, now))
            hall.at(hall.now + 0.001 + delay_s, receive)


def on_time(point: Point) -> float:
    return 0.0


class Hall:
    def __init__(
        self,
        inducts: int = 3,
        robots: int = 1,
        *,
        late: Sequence[NodeId] = (),
        trip_m: int = 20,
        robot_rules: RobotRules | None = None,
        fate: Callable[[Point], float] = on_time,
        **rules: Any,
    ) -> None:
        """Robots start on the dock of `HOME`, which is `trip_m` from `EJECT`."""
        row = ("E" * inducts).ljust(trip_m, ".") + "SS"
        self.floor = parse_floor(f"type octile\nheight 1\nwidth {len(row)}\nmap\n{row}")
        self.inducts = [Kind.INDUCT + number for number in range(inducts)]
        self.rules = InductRules(mirrors=plan_mirrors({node: node for node in self.inducts}), **rules)
        self.robot_rules = robot_rules
        self.fate = fate  # returns a message's delay (inf loses it), or raises PowerCut
        self.now = self.wall_error_s = 0.0
        self.counts: Counter[str] = Counter()
        self.handovers: list[tuple[float, str, NodeId, str]] = []
        self.delivered: list[str] = []
        self.rejected: list[str] = []
        self.cut: set[NodeId] = set()
        self.parted: set[frozenset[NodeId]] = set()  # pairs that can't reach each other
        self.nodes: dict[NodeId, Any] = {}
        self.desks: dict[NodeId, Desk] = {}
        self.bidders: dict[NodeId, Bidder] = {}
        self.vehicles = {robot: Vehicle(self, robot) for robot in range(robots)}
        everyone = (*self.inducts, EJECT, OTHER_EJECT, *self.vehicles)
        self.fittings = {node: Fittings(self, node) for node in everyone}
        self._paused: dict[NodeId, list[Callable[[Any, float], object]]] = {}
        self._timers: dict[NodeId, float] = {}
        self._origins: dict[NodeId, float] = {}
        self._agenda: list[tuple[float, int, Callable[[], object]]] = []
        self._order = itertools.count()
        for node in everyone:
            if node not in late:
                self.start(node)
        self.run(0.1)

    # Time.

    def at(self, when: float, act: Callable[[], object]) -> None:
        heapq.heappush(self._agenda, (when, next(self._order), act))

    def run(self, for_s: float, until: Callable[[], object] = bool) -> None:
        end = self.now + for_s
        while self._agenda and self._agenda[0][0] <= end:
            if until():
                return
            self.now, _, act = heapq.heappop(self._agenda)
            act()
        self.now = self.now if until() else end

    def call(self, node: NodeId, errand: Callable[[Any, float], object] | None = None) -> None:
        if node in self._paused:
            self._paused[node] += [errand] if errand else []
        elif logic := self.nodes.get(node):
            now = self.now + self._origins[node]
            try:
                if errand:
                    errand(logic, now)
                wake = max(logic.step(now, ()) - self._origins[node], self.now) + 1e-6
            except PowerCut as cut:
                self.crash(node, cut.disk, cut.for_s)
                return
            if wake < self._timers.get(node, math.inf):
                self._timers[node] = wake
                self.at(wake, partial(self._wake, node, wake))

    def _wake(self, node: NodeId, wake: float) -> None:
        if self._timers.get(node) == wake:
            del self._timers[node]
            self.call(node)

    # Faults.

    def running(self, node: NodeId) -> bool:
        return node in self.nodes and node not in self._paused

    def start(self, node: NodeId) -> None:
        if node in self.nodes:
            return
        fittings, dock, wire = self.fittings[node], Line(self, node, "dock"), Line(self, node, "wire")
        dice = Random(next(self._order))
        setting = Setting(
            node, self.floor, HANDLING_S, KEY, dice, lambda: UNIX_S + self.now + self.wall_error_s, fittings
        )
        self._origins[node] = dice.randrange(1000) - self.now
        if kind_of(node) is Kind.INDUCT:
            desk = self.desks[node] = Desk()
            self.nodes[node] = Induct(setting, desk, fittings, dock, wire, fittings, self.rules)
        elif kind_of(node) is Kind.EJECT:
            self.nodes[node] = Eject(
                setting, fittings, dock, wire, fittings, EjectRules(mirrors=self.rules.mirrors)
            )
        else:
            bidder = self.bidders[node] = Bidder()
            self.nodes[node] = Robot(setting, bidder, self.vehicles[node], dock, fittings, self.robot_rules)
            self.vehicles[node].report()
        self.call(node)

    def back_up(self, *nodes: NodeId) -> None:
        """An old disk is the disk as it is now."""
        for node in nodes or self.fittings:
            self.fittings[node].backup = self.fittings[node].table

    def crash(self, node: NodeId, disk: DiskFate = "kept", for_s: float = math.inf) -> None:
        self.nodes.pop(node, None)
        self._paused.pop(node, None)
        fittings = self.fittings[node]
        fittings.table = {"kept": fittings.table, "old": fittings.backup, "empty": {}}[disk]
        if node in self.vehicles:
            self.vehicles[node].stop()
        self.at(self.now + for_s, partial(self.start, node))

    def restart(self, node: NodeId, disk: DiskFate = "kept") -> None:
        self.crash(node, disk)
        self.start(node)
        self.run(0.5)

    def pause(self, node: NodeId) -> None:
        self._paused[node] = []
        if node in self.vehicles:
            self.vehicles[node].stop()

    def resume(self, node: NodeId) -> None:
        for errand in self._paused.pop(node, ()):
            self.call(node, errand)
        if node in self.vehicles:
            self.vehicles[node].report()
        self.call(node)

    # The client.

    def send(self, station: NodeId, verb: str, *arguments: object) -> list[Answer]:
        """The answer appears in the list when it comes."""
        answers: list[Answer] = []
        if station not in self.cut:
            self.call(station, lambda node, now: getattr(node, verb)(*arguments, now, answers.append))
        return answers

    def ask(self, station: NodeId, verb: str, *arguments: object) -> Answer:
        answers = self.send(station, verb, *arguments)
        self.run(2.5, until=lambda: answers)
        assert len(answers) <= 1
        return answers[0] if answers else Answer(Verdict.UNAVAILABLE, detail="no answer")

    def submit(self, task: str, eject: NodeId = EJECT, **more: Any) -> Verdict:
        return self.ask(HOME, "submit", Order(task, eject, **more)).verdict

    def status(self, task: str, at: NodeId = HOME) -> TaskStatus:
        answer = self.ask(at, "read", HOME, task)
        assert answer.status, answer
        return answer.status

    def outcome(self, task: str, at: NodeId = HOME) -> str:
        status = self.status(task, at)
        return status.reason or status.state.value

    def get(self, station: NodeId, verb: str, *arguments: object) -> Any:
        return getattr(self.nodes[station], verb)(*arguments, self.now + self._origins[station])
