"""Pilots on the test world's vehicles, with no other part of a node. It serves quick tests and benchmarks.

To its caller it looks like `Holds`. The radio loses each beacon for all hearers at once, and owners, which
never fail, answer after a fixed time.
"""

from collections import Counter, defaultdict
from heapq import heappop, heappush
from math import inf
from types import SimpleNamespace
from typing import Any, NamedTuple, cast

from msgspec.structs import replace

from skerry.floors.floor import Cell
from skerry.floors.layout import layout_of
from skerry.floors.layout.crossings import derive_crossings
from skerry.grants.beacons import KEPT_S, RIDE_WITHIN_S
from skerry.grants.messages import Answer, Done, Report, ThisPlan
from skerry.grants.owner import Duties, Owner
from skerry.model.node_names import NodeId
from skerry.model.ports import VehicleRoute
from skerry.model.standing_orders import StandingOrders
from skerry.robot.pilot import Pilot
from skerry_testbed.world.fleet_setup import FleetSetup
from skerry_testbed.world.scanner_fleet import ScannerFleet

_PLAN = bytes(8)
_REACH_M = 12.0
_BUCKET_M = 5.0
_ANSWER_S = 0.1


class Air(NamedTuple):
    loss: float
    has_owners: bool


RADIOS = {"good": Air(0.1, True), "poor": Air(0.5, True), "beacons": Air(0.1, False), "none": Air(1.0, False)}


class Status(NamedTuple):
    last: Cell  # its stop cell
    goal: Cell
    has_route: bool


class _Robot:
    """A pilot, and its port for beacons."""

    def __init__(self, fleet: "PilotedFleet", number: NodeId) -> None:
        self.fleet, self.number, self.terms = fleet, number, fleet.terms
        self.due_s, self.stays_until_s = inf, 0.0
        self.goal: Cell | None = None
        self.answers: list[tuple[float, Answer]] = []
        self.beacons: list[tuple[float, tuple[NodeId, float, bytes]]] = []  # each after when it is heard
        self.bucket = (0, 0)
        self.dones: tuple[Done, ...] = ()  # that no beacon has delivered yet
        self.progress = fleet.bodies.vehicles[number].progress()
        self.restart()

    def restart(self) -> None:
        fleet, setup = self.fleet, self.fleet.setup
        recorder = SimpleNamespace(count=lambda name: fleet.counts.update([name]))
        context = SimpleNamespace(
            me=self.number, floor=setup.floor, equipment=setup.equipment, random=fleet.rng, recorder=recorder
        )
        context.orders = fleet.orders
        self.pilot = Pilot(cast(Any, context), cast(Any, self))
        self.pilot.place(fleet.bodies.cell(self.number, fleet.now))
        fleet.bodies.release(self.number, self.pilot.order, fleet.now)

    def heard(self, now: float) -> list[tuple[NodeId, float, bytes]]:
        (x, y), buckets, heard = self.bucket, self.fleet.buckets, []
        for other in (one for dx in (-1, 0, 1) for dy in (-1, 0, 1) for one in buckets[x + dx, y + dy]):
            for heard_s, beacon in other.beacons if other is not self else ():
                if now - KEPT_S < heard_s <= now:
                    heard.append(beacon)
                    break
        return heard

    def take_answers(self) -> list[Answer]:
        answers = [answer for at_s, answer in self.answers if at_s <= self.fleet.now]
        del self.answers[: len(answers)]
        return answers

    def send(self, vehicle: bytes, report: Report, now: float) -> None:
        fleet = self.fleet
        if report.which_plan is not None:
            fleet.answer(self.number, ThisPlan(report.which_plan, _PLAN))
        self.dones += report.dones
        if fleet.rng.random() < fleet.air.loss:
            return
        report, self.dones = replace(report, dones=self.dones), ()
        bucket = int(self.progress.x_m // _BUCKET_M), int(self.progress.y_m // _BUCKET_M)
        fleet.buckets[self.bucket].pop(self, None)
        self.bucket, fleet.buckets[bucket][self] = bucket, None
        heard_s = now + fleet.rng.uniform(0, RIDE_WITHIN_S) * (not (report.asks or report.dones))
        self.beacons = [(heard_s, (self.number, now, vehicle)), *self.beacons[:2]]
        if report.asks or report.dones:
            fleet.tell_the_owner(report)


class PilotedFleet:
    def __init__(self, setup: FleetSetup, air: Air) -> None:
        scenario, equipment, floor = setup.scenario, setup.equipment, setup.floor
        assert equipment.scanner
        self.setup, self.air, self.rng, self.now = setup, air, scenario.rng("pilots"), 0.0
        self.bodies = ScannerFleet(
            floor,
            setup.start_cells,
            setup.speeds_m_s,
            equipment.scanner,
            accel_m_s2=equipment.accel_m_s2,
            turn_s=equipment.turn_s,
            rng=scenario.rng("vehicles"),
        )
        self.log = self.bodies.log
        self.changed: set[NodeId] = set()
        """Those whose navigators have news. The caller empties it."""
        self.orders = StandingOrders()
        self.counts: Counter[str] = Counter()
        self.buckets: defaultdict[tuple[int, int], dict[_Robot, None]] = defaultdict(dict)
        radios = (*floor.induct_ids, *floor.eject_ids) if air.has_owners else ()
        crossings = derive_crossings(floor, layout_of(floor, equipment), radios, _REACH_M)
        self.terms = SimpleNamespace(plan=_PLAN, crossings=crossings, crawls=False)
        self._owner = Owner(0, Duties(_PLAN, crossings.owners), (), setup.robots, self.rng)
        self._timers: list[tuple[float, NodeId]] = []
        self.robots = [_Robot(self, number) for number in setup.robots]

    @property
    def next_s(self) -> float:
        return min(self.bodies.next_s, self._timers[0][0] if self._timers else inf)

    def advance(self, now: float) -> float:
        """No event may lie before this time."""
        self.now, bodies = now, self.bodies
        bodies.advance(now)
        for number in sorted(bodies.changed):
            self.robots[number].progress = bodies.vehicles[number].progress()
            self._wake(self.robots[number], now)
        bodies.changed.clear()
        while self._timers and self._timers[0][0] <= now:
            due_s, number = heappop(self._timers)
            if (robot := self.robots[number]).due_s == due_s:
                self._step(robot)
        return now

    def follow(self, number: NodeId, onward: VehicleRoute, now: float) -> None:
        """The route leaves out the stop cell."""
        robot = self.robots[number]
        robot.pilot.follow((robot.pilot.stop_cell, *onward))
        robot.goal = robot.pilot.goal
        self._wake(robot, now)

    def stay(self, number: NodeId, until_s: float, now: float) -> None:
        self.robots[number].stays_until_s = until_s

    def vehicle(self, number: NodeId, now: float) -> Status:
        pilot, goal = self.robots[number].pilot, self.robots[number].goal
        has_route = goal is not None and not (pilot.is_at_rest and pilot.stop_cell == goal)
        return Status(pilot.stop_cell, pilot.stop_cell if goal is None else goal, has_route)

    def cell(self, number: NodeId, now: float) -> Cell:
        return self.bodies.vehicles[number].cell

    def sight(self, number: NodeId, now: float) -> tuple[Cell, ...]:
        return self.robots[number].pilot.sight

    def tell_the_owner(self, report: Report) -> None:
        for number, answer in self._owner.on_report(report, self.now):
            self.answer(number, answer)

    def answer(self, number: NodeId, answer: Answer) -> None:
        self.robots[number].answers.append((self.now + _ANSWER_S, answer))
        if self.robots[number].pilot.awaits_an_answer:
            self._wake(self.robots[number], self.now + _ANSWER_S)

    def _wake(self, robot: _Robot, at_s: float) -> None:
        if (at_s := max(at_s, robot.stays_until_s)) < robot.due_s:
            robot.due_s = at_s
            heappush(self._timers, (at_s, robot.number))

    def _step(self, robot: _Robot) -> None:
        pilot, number, now = robot.pilot, robot.number, self.now
        order, shown = pilot.order, (pilot.stop_cell, pilot.sight, pilot.is_at_rest)
        vehicle, robot.due_s = self.bodies.vehicles[number], inf
        pilot.step(robot.progress, vehicle.cell, now, is_done=not vehicle.is_busy(), is_kept=False)
        self.counts.update(["pilot's steps", *["orders"] * (pilot.order is not order)])
        if pilot.order is not order:
            self.bodies.release(number, pilot.order, now)
        if (pilot.stop_cell, pilot.sight, pilot.is_at_rest) != shown:
            self.changed.add(number)
        self._wake(robot, pilot.due)
