"""Vehicles, docks, belts and chutes: what stands behind the hub's ports.

Each machine has a `Physics` that knows the whole floor but decides only for its own nodes. A port call is
*decided* here and becomes facts, which are applied at once and handed to `tell`; facts from other machines
and from the fault schedule come in through `apply`. Only a robot's own machine moves it: it learns of a
handover, a crash or a freeze like any other, and answers with a new trip.

Any number of robots may stand on a station's cell, as a line of them would stand beside it. One of them is in
the dock: the one being served or, if there is none, the one that came first. If that one crashes or pauses,
it blocks the dock until it runs again or is pushed clear.

Physics hides no bug: it never asks whether a parcel ought to change hands, only whether it can.
"""

import heapq
import math
from collections.abc import Callable, Container, Sequence

from skerry.hub.floor import Cell
from skerry.hub.names import Kind, NodeId
from skerry.hub.ports import Label, VehicleState
from skerry.world.cast import Cast
from skerry.world.facts import Admitted, Diverted, Drop, Fact, Handover, Hit, Trip
from skerry.world.health import Health
from skerry.world.motion import Motion
from skerry.world.parcels import Parcels
from skerry.world.routes import reverse, route, strides

PUSH_CLEAR_S = 10.0
REPORT_S = 0.5


class Physics:
    def __init__(
        self, cast: Cast, tell: Callable[[Fact], None], mine: Container[NodeId] | None = None
    ) -> None:
        self.cast = cast
        self.health = Health()
        self.motion = Motion(cast)
        self.parcels = Parcels()
        self.empty_m = self.loaded_m = 0.0
        """How far this machine's robots have driven."""
        self._floor = cast.floor
        self._handling_s = cast.scenario.fleet.handling_s
        self._tell = tell
        self._mine = {robot for robot in cast.robots if mine is None or robot in mine}
        self._cells = {station: self._floor.cell_of(station) for station in (*cast.inducts, *cast.ejects)}
        self._stations = {cell: station for station, cell in self._cells.items()}
        self._handled_s = dict.fromkeys(cast.nodes, -math.inf)  # until when a robot or a dock is busy
        self._served: dict[NodeId, NodeId] = {}  # by station: the last robot that it loaded or unloaded
        self._rejected: dict[NodeId, Label] = {}  # by robot, until it is next loaded
        self._blockers: dict[NodeId, NodeId] = {}  # by station: a robot that went down in its dock
        self._push_s: dict[NodeId, float] = {}  # by robot: when it is to be pushed clear
        self._goals: dict[NodeId, Cell] = {}
        self._metered = dict.fromkeys(self._mine, 0.0)
        self._due_s = dict.fromkeys(self._mine, 0.0)
        self._timers = [(0.0, robot) for robot in sorted(self._mine)]

    # The vehicle port.

    def drive(self, robot: NodeId, goal: Cell, now: float) -> None:
        if not 0 <= goal < self._floor.free.size or not self._floor.free.flat[goal]:
            raise ValueError(f"robot-{robot} was sent to cell {goal}, which is not on the floor")
        if robot in self.health.down or goal == self._goal(robot, now):
            return
        if self._goal(robot, now) is not None or goal != self.motion.stands_on(robot, now):
            self._goals[robot] = goal
            self._plan(robot, now)

    def reject(self, robot: NodeId, task: str, now: float) -> None:
        station = self._stations.get(self.motion.cell(robot, now))
        label = self.parcels.deck(robot)
        if (
            station
            and station >= Kind.EJECT
            and label
            and label.task == task
            and self._at(station, robot, now)
        ):
            self._decide(Drop(now, label, robot, station, rejected=True))

    def state(self, robot: NodeId, now: float) -> VehicleState:
        goal = self._goal(robot, now)
        steps = len(self.motion.trips[robot].moves) - self.motion.done(robot, now)
        return VehicleState(
            self.motion.cell(robot, now),
            goal,
            0.0 if goal is None else steps * self._floor.cell_m,
            self.cast.speeds_m_s[robot],
            self.parcels.deck(robot),
            self.handling(robot, now),
            self.health.frozen,
            self._rejected.get(robot),
        )

    @property
    def next_s(self) -> float:
        """When `reports` is next to be called. Any other call may bring it forward."""
        return self._timers[0][0] if self._timers else math.inf

    def reports(self, now: float) -> list[tuple[NodeId, VehicleState]]:
        """Does what is due, and gives the reports that this machine's running robots are owed."""
        reports = []
        while self._timers and self._timers[0][0] <= now:
            due_s, robot = heapq.heappop(self._timers)
            if due_s != self._due_s[robot]:
                continue
            self._due_s[robot] = math.inf
            if robot in self.health.down:
                self._push_clear(robot, now)
                continue
            self._meter(robot, now)
            reports.append((robot, self.state(robot, now)))
            if self.handling(robot, now):
                self._wake(robot, self._handled_s[robot])
            elif now < self.motion.ends_s[robot]:
                self._wake(robot, min(now + REPORT_S, self.motion.ends_s[robot]))
        return reports

    # The belt and chute ports.

    def admit(self, label: Label, now: float) -> None:
        there = self.parcels.belts[label.induct].get(label.task) == label
        if not there and (label.induct, label.task) not in self.parcels.handed:
            self._decide(Admitted(now, label))

    def divert(self, induct: NodeId, task: str, now: float) -> None:
        if label := self.parcels.belts[induct].get(task):
            self._decide(Diverted(now, label))

    def scan(self, induct: NodeId) -> Sequence[Label]:
        return list(self.parcels.belts[induct].values())

    def hand_over(self, induct: NodeId, task: str, robot: NodeId, token: str, now: float) -> bool:
        if not self._can_serve(induct, robot, now) or self.parcels.deck(robot):
            return False
        # A parcel that is not on the belt is handed over all the same, for the checker to see.
        label = self.parcels.labels.get((induct, task), Label(task, induct, Kind.EJECT.value))
        self._decide(Handover(now, label, robot, token))
        return True

    def take(self, eject: NodeId, task: str, robot: NodeId, now: float) -> bool:
        label = self.parcels.deck(robot) if self._can_serve(eject, robot, now) else None
        if label is None or label.task != task:
            return False
        self._decide(Drop(now, label, robot, eject, rejected=False))
        return True

    # For the drivers.

    def docked(self, robot: NodeId, station: NodeId, now: float) -> bool:
        """Whether the two have a dock link."""
        return robot in self.cast.robots and self.motion.cell(robot, now) == self._cells.get(station)

    def handling(self, node: NodeId, now: float) -> bool:
        return now < self._handled_s[node]

    def carriers(self) -> list[NodeId]:
        """The running robots that have a parcel on their deck."""
        return [
            robot for robot in self.cast.robots if self.parcels.deck(robot) and self.health.running(robot)
        ]

    def snapshot(self) -> list[Fact]:
        """Facts that bring a new `Physics`, on a machine that has lost its own, up to date."""
        return [*self.health.snapshot(), *self.parcels.snapshot(), *self.motion.trips]

    def apply(self, fact: Fact) -> None:
        if isinstance(fact, Trip):
            self.motion.apply(fact)
            if fact.robot in self._mine:
                self._metered[fact.robot] = fact.done
                self._wake(fact.robot, 0.0)
        elif isinstance(fact, Hit):
            self._suffer(fact)
        elif self.parcels.apply(fact) and isinstance(fact, Handover | Drop):
            self._handle(fact)

    def _decide(self, fact: Fact) -> None:
        self._tell(fact)
        self.apply(fact)

    def _handle(self, fact: Handover | Drop) -> None:
        robot, until_s = fact.robot, fact.t + self._handling_s
        self._handled_s[robot] = max(self._handled_s[robot], until_s)
        if isinstance(fact, Handover) or not fact.rejected:
            station = fact.label.induct if isinstance(fact, Handover) else fact.at
            self._handled_s[station] = max(self._handled_s[station], until_s)
            self._served[station] = robot
            self._rejected.pop(robot, None)
        else:
            self._rejected[robot] = fact.label
        if robot in self._mine:
            self._wake(robot, 0.0)
            # It set off just as a station on another machine began to serve it: it is held where it is.
            if self._goal(robot, fact.t) is not None:
                self._plan(robot, fact.t)

    def _suffer(self, hit: Hit) -> None:
        was_down, was_frozen = self.health.down, self.health.frozen
        if not self.health.apply(hit):
            return
        for robot in hit.nodes:
            if robot in self.cast.robots and (robot in was_down) != (robot in self.health.down):
                (self._go_down if hit.on else self._come_up)(robot, hit.t)
        if self.health.frozen != was_frozen:
            for robot in sorted(self._mine):
                self._wake(robot, 0.0)
                if self._goal(robot, hit.t) is not None:
                    self._plan(robot, hit.t)

    def _go_down(self, robot: NodeId, now: float) -> None:
        cell = self.motion.cell(robot, now)
        if station := self._stations.get(cell):
            self._push_s[robot] = now + PUSH_CLEAR_S
            if self._in_dock(station, now) == robot:
                self._blockers[station] = robot
        if robot in self._mine:
            self._meter(robot, now)
            self._goals.pop(robot, None)
            self._decide(Trip(now, robot, cell))

    def _come_up(self, robot: NodeId, now: float) -> None:
        self._push_s.pop(robot, None)
        self._blockers = {station: other for station, other in self._blockers.items() if other != robot}
        if robot in self._mine:
            self._wake(robot, 0.0)

    def _push_clear(self, robot: NodeId, now: float) -> None:
        if now < self._push_s.get(robot, math.inf):
            self._wake(robot, self._push_s.get(robot, math.inf))
            return
        del self._push_s[robot]
        floor, cell = self._floor, self.motion.cell(robot, now)
        beside = [
            other
            for other in (cell + stride for stride in strides(floor))
            if 0 <= other < floor.free.size
            and floor.free.flat[other]
            and math.dist(floor.xy(other), floor.xy(cell)) == 1
        ]
        self._decide(Trip(now, robot, min(beside, key=self._stations.__contains__)))

    def _in_dock(self, station: NodeId, now: float) -> NodeId | None:
        if self._blocked(station, now):
            return self._blockers[station]
        if self.handling(station, now):
            return self._served[station]
        cell = self._cells[station]
        line = (robot for robot in self.cast.robots if self.motion.stands_on(robot, now) == cell)
        return min(line, key=self.motion.ends_s.__getitem__, default=None)

    def _blocked(self, station: NodeId, now: float) -> bool:
        blocker = self._blockers.get(station)
        return blocker is not None and now < self._push_s.get(blocker, -math.inf)

    def _can_serve(self, station: NodeId, robot: NodeId, now: float) -> bool:
        return (
            not self.handling(station, now)
            and not self._blocked(station, now)
            and self._at(station, robot, now)
        )

    def _at(self, station: NodeId, robot: NodeId, now: float) -> bool:
        return (
            robot in self.cast.robots
            and self.health.running(robot)
            and not self.handling(robot, now)
            and self.motion.stands_on(robot, now) == self._cells[station]
        )

    def _goal(self, robot: NodeId, now: float) -> Cell | None:
        arrived = self.motion.done(robot, now) == len(self.motion.trips[robot].moves)
        return None if arrived else self._goals.get(robot)

    def _plan(self, robot: NodeId, now: float) -> None:
        """Sets out for the goal from where it is, as soon as it may. Between two cells it can turn round."""
        self._meter(robot, now)
        floor, goal, way = self._floor, self._goals[robot], self.motion.ways[robot]
        whole, done = divmod(self.motion.done(robot, now), 1)
        behind = int(whole)
        origin, moves = way[behind], route(floor, way[behind], goal)
        if done:
            step, onward = (
                self.motion.trips[robot].moves[behind : behind + 1],
                route(floor, way[behind + 1], goal),
            )
            if len(onward) < len(moves):
                moves = step + onward
            else:
                origin, moves, done = way[behind + 1], reverse(step) + moves, 1 - done
        steps_s = 0.0 if self.health.frozen else self.cast.speeds_m_s[robot] / floor.cell_m
        self._decide(Trip(max(now, self._handled_s[robot]), robot, origin, moves, done, steps_s))

    def _meter(self, robot: NodeId, now: float) -> None:
        done = self.motion.done(robot, now)
        driven_m = max(done - self._metered[robot], 0.0) * self._floor.cell_m
        self._metered[robot] = done
        if self.parcels.deck(robot):
            self.loaded_m += driven_m
        else:
            self.empty_m += driven_m

    def _wake(self, robot: NodeId, at_s: float) -> None:
        if at_s < self._due_s[robot]:
            self._due_s[robot] = at_s
            heapq.heappush(self._timers, (at_s, robot))
