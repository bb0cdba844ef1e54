"""A fake site for stories: real robots and stations on a small floor, with the simplest world round them.

Every message takes a millisecond. Each write, each act of a belt or chute and each message passes through
`FakeSite.fate`, where a story can lose it, hold it up, or cut the power.
"""

import heapq
import itertools
import math
from collections import Counter
from collections.abc import Callable, Sequence
from functools import partial
from random import Random
from typing import Any

from msgspec.structs import replace

from skerry.eject import EjectConfig, EjectNode
from skerry.floors.floor import parse_floor
from skerry.induct import InductConfig, InductNode
from skerry.model.capabilities import NO_CAPABILITIES, Capabilities
from skerry.model.equipment import Equipment
from skerry.model.node_names import Kind, NodeId, kind_of
from skerry.model.ports import DISK_RESTORED
from skerry.model.tasks import StatusCode, TaskRequest, TaskResponse, TaskStatus
from skerry.robot import RobotConfig, RobotNode
from tests.contexts import FixedPlan, context_of
from tests.induct.fakes import (
    HANDLING_S,
    HOME,
    DiskFate,
    FakeAuctioneer,
    FakeBidder,
    FakeHardware,
    FakeLink,
    FakeVehicle,
    Point,
    PowerCut,
)

FIRST, SECOND = HOME + 1, HOME + 2
EJECT, OTHER_EJECT = Kind.EJECT + 0, Kind.EJECT + 1
KEY = b"k" * 32
UNIX_S = 1.8e9
_IDEAL = Equipment()


class GrowingPlan(FixedPlan):
    """It knows which induct stations the site had at each of its growths, if a story tells it."""

    def __init__(self) -> None:
        self.sizes: list[int] = []

    def inducts_as_old_as(self, station: NodeId) -> range:
        return range(HOME, min((HOME + size for size in self.sizes if HOME + size > station), default=EJECT))


def on_time(point: Point) -> float:
    return 0.0


class FakeSite:
    def __init__(
        self,
        inducts: int = 3,
        robots: int = 1,
        *,
        late: Sequence[NodeId] = (),
        hosts: str = "",
        trip_m: int = 20,
        chutes: str = "SS",
        robot_config: RobotConfig | None = None,
        fate: Callable[[Point], float] = on_time,
        equipment: Equipment = _IDEAL,
        capabilities: Capabilities = NO_CAPABILITIES,
        **config: Any,
    ) -> None:
        """Robots start on the dock of `HOME`, which is `trip_m` from `EJECT`, where `chutes` begins.

        `hosts` has a letter for each induct station's host. By default each has its own.
        """
        row = ("E" * inducts).ljust(trip_m, ".") + chutes
        self.floor = parse_floor(f"type octile\nheight 1\nwidth {len(row)}\nmap\n{row}")
        self.inducts = [Kind.INDUCT + number for number in range(inducts)]
        self.config = InductConfig(hosts=self._hosts(hosts), **config)
        self.equipment, self.capabilities = equipment, capabilities
        self.plan = GrowingPlan()
        self.robot_config = robot_config
        self.fate = fate  # returns a message's delay (inf loses it), or raises PowerCut
        self.now = self.wall_error_s = 0.0
        self.counts: Counter[str] = Counter()
        self.handovers: list[tuple[float, str, NodeId, str]] = []
        self.delivered: list[str] = []
        self.rejected: list[str] = []
        self.cut: set[NodeId] = set()
        self.parted: set[frozenset[NodeId]] = set()  # pairs that can't reach each other
        self.nodes: dict[NodeId, Any] = {}
        self.auctioneers: dict[NodeId, FakeAuctioneer] = {}
        self.bidders: dict[NodeId, FakeBidder] = {}
        self.vehicles = {robot: FakeVehicle(self, robot) for robot in range(robots)}
        everyone = (*self.inducts, *self.floor.eject_ids, *self.vehicles)
        self.hardware = {node: FakeHardware(self, node) for node in everyone}
        self._paused: dict[NodeId, list[Callable[[Any, float], object]]] = {}
        self._timers: dict[NodeId, float] = {}
        self._origins: dict[NodeId, float] = {}
        self._agenda: list[tuple[float, int, Callable[[], object]]] = []
        self._serial = itertools.count()
        for node in everyone:
            if node not in late:
                self.start(node)
        self.run(0.1)

    def confirm_plan(self, station: NodeId) -> None:
        """What an operator does for a station that can't reach enough witnesses of its plan, or keepers.

        It states the write-offs that the station knows of, though there may have been more.
        """
        known = len(self.get(station, "health").written_off)
        assert self.ask(station, "confirm_plan", self.plan.version, write_offs=known).code is StatusCode.OK
        self.run(1)

    def replan(self, hosts: str) -> None:
        """Each station learns of it at its next start."""
        self.config = replace(self.config, hosts=self._hosts(hosts))

    def _hosts(self, letters: str) -> dict[NodeId, str]:
        return dict(zip(self.inducts, letters or map(str, self.inducts), strict=True))

    # Time.

    def at(self, when: float, act: Callable[[], object]) -> None:
        heapq.heappush(self._agenda, (when, next(self._serial), act))

    def run(self, for_s: float, until: Callable[[], object] = bool) -> None:
        end = self.now + for_s
        while self._agenda and self._agenda[0][0] <= end:
            if until():
                return
            self.now, _, act = heapq.heappop(self._agenda)
            act()
        self.now = self.now if until() else end

    def call(self, node: NodeId, action: Callable[[Any, float], object] | None = None) -> None:
        if node in self._paused:
            self._paused[node] += [action] if action else []
        elif logic := self.nodes.get(node):
            now = self.now + self._origins[node]
            try:
                if action:
                    action(logic, now)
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
        hardware, dock, wire = self.hardware[node], FakeLink(self, node, "dock"), FakeLink(self, node, "wire")
        rng = Random(next(self._serial))
        context = context_of(
            node,
            self.floor,
            HANDLING_S,
            KEY,
            rng,
            lambda: UNIX_S + self.now + self.wall_error_s,
            hardware,
            robots=self.vehicles.keys(),
            plan_port=self.plan,
            equipment=self.equipment,
            capabilities=self.capabilities,
        )
        self._origins[node] = rng.randrange(1000) - self.now
        if kind_of(node) is Kind.INDUCT:
            auctioneer = self.auctioneers[node] = FakeAuctioneer()
            self.nodes[node] = InductNode(
                context, auctioneer, hardware, *self._gated(dock, wire, hardware), self.config
            )
        elif kind_of(node) is Kind.EJECT:
            self.nodes[node] = EjectNode(
                context, hardware, dock, wire, hardware, EjectConfig(hosts=self.config.hosts)
            )
        else:
            bidder = self.bidders[node] = FakeBidder()
            self.nodes[node] = RobotNode(
                context, bidder, self.vehicles[node], dock, hardware, self.robot_config
            )
            self.vehicles[node].report()
        self.call(node)

    def _gated(self, dock: FakeLink, wire: FakeLink, disk: FakeHardware) -> tuple[Any, Any, Any]:
        """An induct station's syncs take no time here, so nothing has to wait for them."""
        return dock, wire, disk

    def as_the_next_lift_starts(self, act: Callable[[], object]) -> None:
        """By then its carrier is committed, and its pickup is not."""

        def fate(point: Point) -> float:
            if point.what == "before belt":
                self.fate = on_time
                act()
            return 0.0

        self.fate = fate

    def back_up(self, *nodes: NodeId) -> None:
        """An old disk is the disk as it is now."""
        for node in nodes or self.hardware:
            self.hardware[node].backup = self.hardware[node].table

    def crash(self, node: NodeId, disk: DiskFate = "kept", for_s: float = math.inf) -> None:
        self.nodes.pop(node, None)
        self._paused.pop(node, None)
        hardware = self.hardware[node]
        copy = {**hardware.backup, DISK_RESTORED: b""} if node in self.inducts else hardware.backup
        hardware.table = {"kept": hardware.table, "old": hardware.backup, "copy": copy, "empty": {}}[disk]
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
        for action in self._paused.pop(node, ()):
            self.call(node, action)
        if node in self.vehicles:
            self.vehicles[node].report()
        self.call(node)

    # The client.

    def send(self, station: NodeId, verb: str, *arguments: object, **more: object) -> list[TaskResponse]:
        """The answer appears in the list when it comes."""
        answers: list[TaskResponse] = []
        if station not in self.cut:
            self.call(
                station,
                lambda node, now: getattr(node.requests, verb)(
                    *arguments, now, node.gated(answers.append), **more
                ),
            )
        return answers

    def ask(self, station: NodeId, verb: str, *arguments: object, **more: object) -> TaskResponse:
        answers = self.send(station, verb, *arguments, **more)
        self.run(2.5, until=lambda: answers)
        assert len(answers) <= 1
        return answers[0] if answers else TaskResponse(StatusCode.UNAVAILABLE, detail="no answer")

    def submit(self, task: str, eject: NodeId = EJECT, **more: Any) -> StatusCode:
        return self.ask(HOME, "submit", TaskRequest(task, eject, **more)).code

    def status(self, task: str, at: NodeId = HOME) -> TaskStatus:
        answer = self.ask(at, "read", HOME, task)
        assert answer.status, answer
        return answer.status

    def outcome(self, task: str, at: NodeId = HOME) -> str:
        status = self.status(task, at)
        return status.reason or status.state.value

    def get(self, station: NodeId, verb: str, *arguments: object, **more: object) -> Any:
        if verb in ("page", "outcomes"):
            return self.ask(station, verb, *arguments, **more)
        return getattr(self.nodes[station].requests, verb)(
            *arguments, self.now + self._origins[station], **more
        )
