"""The fault schedule: when each fault begins, which nodes it hits, and when it ends.

Each time, all nodes of the fault's target are shuffled by the seed alone, and the first that match are hit.
So two runs of one seed hit the same nodes where their states allow it, under any driver or strategy.
"""

import heapq
import math
from collections.abc import Callable, Iterator

import numpy as np
from msgspec.structs import replace

from skerry.model.node_names import Kind, NodeId
from skerry_testbed.world.fleet_setup import FleetSetup
from skerry_testbed.world.load import Load
from skerry_testbed.world.physical_events import FaultChange
from skerry_testbed.world.physics import Physics
from skerry_testbed.world.scenario import FaultSpec, target_of

Claiming = Callable[[NodeId], bool]
"""Whether a robot claims a task. Only the driver can know, from the views that are recorded."""


class FaultSchedule:
    """Turns a scenario's faults into changes, as they fall due."""

    def __init__(self, fleet_setup: FleetSetup, load: Load) -> None:
        self._fleet_setup = fleet_setup
        self._load = load
        self._scenario = fleet_setup.scenario
        self._serial = 0
        self._starts = [  # when, which fault, and how often it has begun before
            (fault.at_s, number, 0)
            for number, fault in enumerate(self._scenario.fault)
            if fault.at_s <= self._scenario.duration_s
        ]
        heapq.heapify(self._starts)
        self._ends: list[tuple[float, int, FaultChange]] = []

    @property
    def next_s(self) -> float:
        return min(
            self._starts[0][0] if self._starts else math.inf, self._ends[0][0] if self._ends else math.inf
        )

    @property
    def over(self) -> bool:
        """Every fault with an end has ended."""
        return not self._starts and not self._ends

    def due(self, now: float, physics: Physics, claiming: Claiming) -> Iterator[FaultChange]:
        """Apply each change to `physics` before taking the next, whose victims depend on it."""
        while (next_s := self.next_s) <= now:
            if self._ends and self._ends[0][0] == next_s:
                yield replace(heapq.heappop(self._ends)[2], t=now, on=False)
                continue
            at_s, number, repeats = heapq.heappop(self._starts)
            fault = self._scenario.fault[number]
            again_s = fault.at_s + (repeats + 1) * fault.every_s
            until_s = math.inf if fault.until_s is None else fault.until_s
            if fault.every_s and again_s <= min(until_s, self._scenario.duration_s):
                heapq.heappush(self._starts, (again_s, number, repeats + 1))
            if fault.nodes or fault.area:
                chosen = self._fleet_setup.named(fault) or self._within(fault, physics, now)
                # A node that is down still belongs to its side of a split.
                nodes = [
                    node for node in chosen if fault.kind == "split" or _can_suffer(fault, node, physics)
                ]
                short = len(chosen) - len(nodes)
            elif fault.kind == "split":
                nodes, short = self._island(fault.count, physics, now)
            else:
                line = self._line_up(fault, f"{number}/{repeats}", at_s)
                matching = [node for node in line if _matches(fault, node, physics, claiming, now)]
                nodes = matching[: fault.count]
                short = 0 if fault.kind == "freeze" else fault.count - len(nodes)
            yield self.inject(fault, nodes, now, short, since_s=at_s)

    def inject(
        self, fault: FaultSpec, nodes: list[NodeId], now: float, short: int = 0, since_s: float | None = None
    ) -> FaultChange:
        """Starts a fault on these nodes, and schedules its end. A driver may add its own this way."""
        endless = fault.for_s is None
        change = FaultChange(
            now, self._serial, fault.kind, tuple(nodes), True, endless, fault.disk, fault.by_s or 0.0, short
        )
        self._serial += 1
        if fault.for_s is not None:
            change = replace(change, until_s=(now if since_s is None else since_s) + fault.for_s)
            heapq.heappush(self._ends, (change.until_s, change.serial, change))
        return change

    def _line_up(self, fault: FaultSpec, occasion: str, at_s: float) -> list[NodeId]:
        if fault.kind == "freeze":
            return []
        fleet_setup, kind = self._fleet_setup, Kind[target_of(fault).upper()]
        if fault.when == "busiest":
            return self._load.busiest(kind, at_s)
        nodes = fleet_setup.of_kind[kind]
        return self._scenario.rng(f"victims/{occasion}").sample(nodes, len(nodes))

    def _within(self, fault: FaultSpec, physics: Physics, now: float) -> list[NodeId]:
        """The nodes of the fault's target that are in its area, edges included."""
        floor, kind = self._fleet_setup.floor, Kind[target_of(fault).upper()]
        nodes, (left, top, right, bottom) = self._fleet_setup.of_kind[kind], fault.area
        cells = physics.bodies.positions(now)[1].tolist() if kind is Kind.ROBOT else map(floor.cell_of, nodes)
        places = zip(nodes, map(floor.xy, cells), strict=True)
        return [node for node, (x, y) in places if left <= x <= right and top <= y <= bottom]

    def _island(self, count: int, physics: Physics, now: float) -> tuple[list[NodeId], int]:
        """Robots that are down don't count, but like stations they belong to the side on which they stand."""
        fleet_setup, active_faults = self._fleet_setup, physics.active_faults
        xs = physics.bodies.positions(now)[0][0]
        eastward = np.argsort(xs, kind="stable").tolist()
        robots = [robot for robot in eastward if active_faults.running(robot)][:count]
        edge = xs[robots[-1]] if robots else -math.inf
        down = [robot for robot in fleet_setup.robots if robot in active_faults.down and xs[robot] < edge]
        floor = fleet_setup.floor
        with_radios = fleet_setup.radios[len(fleet_setup.robots) :]
        stations = [node for node in with_radios if floor.ground.point(floor.cell_of(node))[0] < edge]
        return sorted(robots + down + stations), count - len(robots)


def _can_suffer(fault: FaultSpec, node: NodeId, physics: Physics) -> bool:
    never_fills = fault.kind == "full" and node == physics.fleet_setup.overflow
    return physics.active_faults.running(node) and not never_fills


def _matches(fault: FaultSpec, node: NodeId, physics: Physics, claiming: Claiming, now: float) -> bool:
    if not _can_suffer(fault, node, physics):
        return False
    match fault.when:
        case "claiming":
            return claiming(node)
        case "carrying":
            return physics.parcels.deck(node) is not None
        case "docked":
            return physics.handling(node, now)
    return True
