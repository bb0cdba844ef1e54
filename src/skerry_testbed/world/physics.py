"""Vehicles, docks, belts and chutes: what stands behind the nodes' ports.

Each machine has a `Physics` that knows the whole floor but decides only for its own nodes. A port call is
decided here and becomes *facts* (`physical_events`), which are applied at once and handed to `tell`. Facts
from other machines and from the fault schedule come in through `apply`. Only a robot's own machine moves it:
that learns of a handover, a crash or a freeze like any other machine, and answers with a new trip.

Any number of robots may stand on a station's cell, as a line of them would stand beside it. With no swap
time, those in the dock are the ones being served and, while berths remain, those that came first. With a swap
time, `Berths` gives out the berths. A robot that crashes, pauses or runs flat in the dock blocks its berth
until it runs again or is pushed clear. Swap times and batteries need all robots on one machine.

Nothing ticks. Each robot has one timer, which is set for its next report or change, and `_attend` then brings
its berth, its charger and its battery up to date.

Physics hides no bug: it never asks whether a parcel ought to change hands, only whether it can.
"""

import heapq
import math
from collections.abc import Callable, Container, Sequence

from skerry.model.equipment import PUSH_CLEAR_S
from skerry.model.floor import Cell
from skerry.model.node_names import Kind, NodeId
from skerry.model.ports import Docking, Label, VehicleState
from skerry_testbed.world import physical_events as facts
from skerry_testbed.world.active_faults import ActiveFaults
from skerry_testbed.world.batteries import Batteries
from skerry_testbed.world.berths import Berths
from skerry_testbed.world.fleet_setup import FleetSetup
from skerry_testbed.world.motion import Motion
from skerry_testbed.world.parcels import Parcels
from skerry_testbed.world.physical_events import Fact, FaultChange

REPORT_S = 1.0
STANDING_REPORT_S = 2.0
_LEAST_WAIT_S = 1e-6


class Physics:
    """Decides what the nodes' port calls do to vehicles and parcels."""

    def __init__(
        self, fleet_setup: FleetSetup, tell: Callable[[Fact], None], mine: Container[NodeId] | None = None
    ) -> None:
        self.fleet_setup = fleet_setup
        self.active_faults = ActiveFaults()
        self.motion = Motion(fleet_setup)
        self.parcels = Parcels()
        self.empty_m = self.loaded_m = 0.0
        """How far this machine's robots have driven."""
        self._floor = fleet_setup.floor
        self._handling_s = fleet_setup.scenario.fleet.handling_s
        self._tell = tell
        self._mine = {robot for robot in fleet_setup.robots if mine is None or robot in mine}
        self._cells = {station: self._floor.cell_of(station) for station in fleet_setup.stations}
        self._handled_s = dict.fromkeys(fleet_setup.robots, -math.inf)  # when its loading or unloading ends
        self._served: dict[NodeId, dict[NodeId, float]] = {station: {} for station in self._cells}  # likewise
        equipment = fleet_setup.equipment
        self._berths = dict.fromkeys(fleet_setup.inducts, equipment.berths)
        self._berths |= dict.fromkeys(fleet_setup.ejects, 1)
        self._swaps = equipment.swap_s > 0
        self._places: dict[Cell, Berths] = {}
        if self._swaps:
            self._places = {self._cells[at]: Berths(n, equipment.swap_s) for at, n in self._berths.items()}
        battery = equipment.battery
        self._batteries = Batteries(battery, fleet_setup.first_charges) if battery else None
        self._chargers = frozenset(self._floor.chargers if self._batteries else ())
        self._places.update({cell: Berths(1, 0.0) for cell in self._chargers})
        self._placed: dict[NodeId, Cell] = {}  # by robot: where it holds a place or waits for one
        self.flat: set[NodeId] = set()
        self._rejected: dict[NodeId, Label] = {}  # by robot, until it is next loaded
        self._blockers: dict[NodeId, NodeId] = {}  # by robot: the station in whose dock it stopped
        self._push_s: dict[NodeId, float] = {}  # by robot: when it is to be pushed clear
        self._goals: dict[NodeId, Cell] = {}
        self._metered = dict.fromkeys(self._mine, 0.0)
        self._due_s = dict.fromkeys(self._mine, 0.0)
        self._timers = [(0.0, robot) for robot in sorted(self._mine)]

    # The vehicle port.

    def drive(self, robot: NodeId, goal: Cell, now: float) -> None:
        if not 0 <= goal < self._floor.free.size or not self._floor.free.flat[goal]:
            raise ValueError(f"robot-{robot} was sent to cell {goal}, which is not on the floor")
        if not self._can_drive(robot) or goal == self._goal(robot, now):
            return
        if self._goal(robot, now) is not None or goal != self.motion.stands_on(robot, now):
            self._goals[robot] = goal
            self._plan(robot, now)

    def reject(self, robot: NodeId, task: str, now: float) -> None:
        station = self._floor.station_at(self.motion.cell(robot, now))
        label = self.parcels.deck(robot)
        at_eject = station and station >= Kind.EJECT and self._at(station, robot, now)
        if station and at_eject and label and label.task == task:
            charge = self.state(robot, now).charge
            self._decide(facts.UnloadingBegan(now, label, robot, station, rejected=True, charge=charge))

    def state(self, robot: NodeId, now: float) -> VehicleState:
        trip, done = self.motion.trips[robot], self.motion.done(robot, now)
        steps = len(trip.moves) - done
        goal = self._goals.get(robot) if steps else None
        return VehicleState(
            self.motion.ways[robot][math.floor(done + 0.5)],
            goal,
            0.0 if goal is None else steps * self._floor.cell_m,
            self.fleet_setup.speeds_m_s[robot],
            self.parcels.deck(robot),
            self.handling(robot, now),
            self.active_faults.frozen,
            self._rejected.get(robot),
            self._batteries.charge(robot, now) if self._batteries else 1.0,
            self.docking(robot),
            None if goal is None or not trip.steps_s else self.motion.ends_s[robot] - max(now, trip.t),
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
            if self._places:
                self._attend(robot, now)
            if robot in self._push_s:
                self._push_clear(robot, now)
            if robot in self.active_faults.down:
                continue
            self._meter(robot, now)
            reports.append((robot, self.state(robot, now)))
            if self.handling(robot, now):
                self._wake(robot, self._handled_s[robot])
            elif now < self.motion.ends_s[robot]:
                self._wake(robot, min(now + REPORT_S, self.motion.ends_s[robot]))
            elif self._batteries:
                self._wake(robot, now + STANDING_REPORT_S)
        return reports

    # The belt and chute ports.

    def admit(self, label: Label, now: float) -> None:
        there = self.parcels.belts[label.induct].get(label.task) == label
        if not there and (label.induct, label.task) not in self.parcels.handed:
            while self.parcels.knows(facts.Admitted(now, label)):  # relabelled and back again in one instant
                now = math.nextafter(now, math.inf)
            self._decide(facts.Admitted(now, label))

    def divert(self, induct: NodeId, task: str, now: float) -> None:
        if label := self.parcels.belts[induct].get(task):
            self._decide(facts.Diverted(now, label))

    def scan(self, induct: NodeId) -> Sequence[Label]:
        return list(self.parcels.belts[induct].values())

    def hand_over(self, induct: NodeId, task: str, robot: NodeId, token: str, now: float) -> bool:
        if not self._can_serve(induct, robot, now) or self.parcels.deck(robot):
            return False
        # A parcel that is not on the belt is handed over all the same, for the checker to see.
        label = self.parcels.labels.get((induct, task), Label(task, induct, Kind.EJECT.value))
        self._decide(facts.LoadingBegan(now, label, robot, token))
        return True

    def take(self, eject: NodeId, task: str, robot: NodeId, now: float) -> bool:
        label = self.parcels.deck(robot) if self._can_serve(eject, robot, now) else None
        if label is None or label.task != task:
            return False
        self._decide(facts.UnloadingBegan(now, label, robot, eject, rejected=False))
        return True

    # For a vehicle that times its own lifts. The parcel moves as a lift ends.

    def end_pick(self, label: Label, robot: NodeId, token: str, now: float) -> None:
        self._move(facts.LoadingBegan(now, label, robot, token))

    def end_drop(self, robot: NodeId, *, rejected: bool, now: float) -> None:
        state = self.state(robot, now)
        if state.deck and (station := self._floor.station_at(state.cell)):
            charge = state.charge if rejected else 1.0
            self._move(facts.UnloadingBegan(now, state.deck, robot, station, rejected, charge))

    def _move(self, fact: facts.LoadingBegan | facts.UnloadingBegan) -> None:
        self._tell(fact)
        self.parcels.apply(fact)

    # For the drivers.

    def docked(self, robot: NodeId, station: NodeId, now: float) -> bool:
        """Whether the two have a dock link."""
        if self._swaps:
            return station in self._cells and robot in self._places[self._cells[station]].holders
        return robot in self.fleet_setup.robots and self.motion.cell(robot, now) == self._cells.get(station)

    def docking(self, robot: NodeId) -> Docking:
        if (cell := self._placed.get(robot)) is None:
            return Docking.NONE
        if robot in self._places[cell].holders:
            return Docking.ON_CHARGER if cell in self._chargers else Docking.IN_BERTH
        return Docking.WAITING_FOR_CHARGER if cell in self._chargers else Docking.WAITING_FOR_BERTH

    def charges(self, now: float) -> list[float]:
        """Every robot's; none if they have no batteries."""
        robots = self.fleet_setup.robots
        return [self._batteries.charge(robot, now) for robot in robots] if self._batteries else []

    def handling(self, robot: NodeId, now: float) -> bool:
        return now < self._handled_s[robot]

    def carriers(self) -> list[NodeId]:
        """The robots that can drive and have a parcel on their deck."""
        return list(filter(self._can_drive, filter(self.parcels.deck, self.fleet_setup.robots)))

    def apply(self, fact: Fact) -> None:
        if isinstance(fact, facts.Trip):
            self.motion.apply(fact)
            if fact.robot in self._mine:
                self._metered[fact.robot] = fact.done
                self._wake(fact.robot, 0.0)
        elif isinstance(fact, FaultChange):
            self._apply_fault(fact)
        elif isinstance(fact, facts.RanFlat):
            self.flat.add(fact.robot)
            self._stop(fact.robot, fact.t)
        elif self.parcels.apply(fact) and isinstance(fact, facts.LoadingBegan | facts.UnloadingBegan):
            self._handle(fact)

    def _decide(self, fact: Fact) -> None:
        self._tell(fact)
        self.apply(fact)

    def _handle(self, fact: facts.LoadingBegan | facts.UnloadingBegan) -> None:
        robot, until_s = fact.robot, fact.t + self._handling_s
        self._handled_s[robot] = max(self._handled_s[robot], until_s)
        if isinstance(fact, facts.LoadingBegan) or not fact.rejected:
            station = fact.label.induct if isinstance(fact, facts.LoadingBegan) else fact.at
            served = {other: end_s for other, end_s in self._served[station].items() if end_s > fact.t}
            self._served[station] = {**served, robot: self._handled_s[robot]}
            self._rejected.pop(robot, None)
        else:
            self._rejected[robot] = fact.label
        if robot in self._mine:
            self._wake(robot, 0.0)
            # It set off just as a station on another machine began to serve it: it is held where it is.
            if self._goal(robot, fact.t) is not None:
                self._plan(robot, fact.t)

    def _apply_fault(self, change: FaultChange) -> None:
        was_down, was_frozen = self.active_faults.down, self.active_faults.frozen
        if not self.active_faults.apply(change):
            return
        for robot in change.nodes:
            if robot in self.fleet_setup.robots and (robot in was_down) != (robot in self.active_faults.down):
                (self._stop if change.on else self._come_up)(robot, change.t)
            if self._batteries and robot in self._mine:  # a crash may begin or end within a pause
                self._wake(robot, 0.0)
        if self.active_faults.frozen != was_frozen:
            for robot in sorted(self._mine):
                self._wake(robot, 0.0)
                if self._goal(robot, change.t) is not None:
                    self._plan(robot, change.t)

    def _attend(self, robot: NodeId, now: float) -> None:
        """Brings the robot's place and battery up to date, and sets its timer for their next change."""
        if self._batteries and robot not in self.flat and not self._batteries.charge(robot, now):
            self._decide(facts.RanFlat(now, robot))
        if (cell := self._placed.get(robot)) is not None and not self._keeps_place(robot, cell, now):
            self._places[self._placed.pop(robot)].leave(robot, now)
            self._call_next(self._places[cell])
        end = self.motion.ways[robot][-1]
        arrived = end in self._places and self._goal(robot, now) is None and now >= self.motion.ends_s[robot]
        if arrived and robot not in self._placed and self._can_drive(robot):
            self._placed[robot] = end
            self._places[end].arrive(robot, now)
        on_charger_since_s = math.inf
        if (cell := self._placed.get(robot)) is not None:
            places = self._places[cell]
            if robot in places.waiting and not self.active_faults.frozen:
                places.admit(robot, now)
                self._call_next(places)
            if cell in self._chargers:
                on_charger_since_s = places.holders.get(robot, math.inf)
            if now < self.motion.trips[robot].t:
                self._wake(robot, self.motion.trips[robot].t)
        if self._batteries:
            crashed = robot in self.active_faults.down and robot in self.active_faults.suffering("crash")
            working_until_s = max(self._handled_s[robot], self.motion.ends_s[robot])
            self._batteries.update(robot, now, working_until_s, on_charger_since_s, crashed=crashed)
            self._wake(robot, max(self._batteries.empty_s(robot), now + _LEAST_WAIT_S))

    def _keeps_place(self, robot: NodeId, cell: Cell, now: float) -> bool:
        if self.motion.stands_on(robot, now) != cell:
            return False
        if robot in self._places[cell].holders:
            return True
        return robot not in self.flat if cell in self._chargers else self._can_drive(robot)

    def _call_next(self, places: Berths) -> None:
        if places.waiting:
            self._wake(next(iter(places.waiting)), places.next_s)

    def _stop(self, robot: NodeId, now: float) -> None:
        """For a robot that has crashed, paused or run flat."""
        cell = self.motion.cell(robot, now)
        station = self._floor.station_at(cell)
        if station and (not self._swaps or self.docked(robot, station, now)):
            self._push_s.setdefault(robot, now + PUSH_CLEAR_S)
            if not self._swaps and robot in self._in_dock(station, now):
                self._blockers[robot] = station
        if robot in self._mine:
            self._meter(robot, now)
            self._goals.pop(robot, None)
            self._decide(self.motion.stop_on(robot, cell, now))

    def _come_up(self, robot: NodeId, now: float) -> None:
        if robot not in self.flat:
            self._push_s.pop(robot, None)
            self._blockers.pop(robot, None)
        if robot in self._mine:
            self._wake(robot, 0.0)

    def _push_clear(self, robot: NodeId, now: float) -> None:
        if now < self._push_s[robot]:
            self._wake(robot, self._push_s[robot])
            return
        del self._push_s[robot]
        self._blockers.pop(robot, None)
        self._decide(self.motion.stop_on(robot, self._floor.beside(self.motion.cell(robot, now)), now))

    def _in_dock(self, station: NodeId, now: float) -> list[NodeId]:
        """For floors that have no swap time."""
        busy, cell = self._busy(station, now), self._cells[station]
        line = [robot for robot in self.motion.standing_on(cell, now) if robot not in busy]
        line.sort(key=self.motion.ends_s.__getitem__)
        return [*busy, *line][: max(self._berths[station], len(busy))]

    def _busy(self, station: NodeId, now: float) -> set[NodeId]:
        """The robots that make one of its berths useless to others."""
        served = {robot for robot, until_s in self._served[station].items() if now < until_s}
        return served | {r for r, at in self._blockers.items() if at == station and now < self._push_s[r]}

    def _can_serve(self, station: NodeId, robot: NodeId, now: float) -> bool:
        if self._swaps:
            return self.docked(robot, station, now) and self._at(station, robot, now)
        return len(self._busy(station, now)) < self._berths[station] and self._at(station, robot, now)

    def _can_drive(self, robot: NodeId) -> bool:
        return robot not in self.active_faults.down and robot not in self.flat

    def _at(self, station: NodeId, robot: NodeId, now: float) -> bool:
        is_free = (
            robot in self.fleet_setup.robots and self._can_drive(robot) and not self.handling(robot, now)
        )
        return is_free and self.motion.stands_on(robot, now) == self._cells[station]

    def _goal(self, robot: NodeId, now: float) -> Cell | None:
        arrived = self.motion.done(robot, now) == len(self.motion.trips[robot].moves)
        return None if arrived else self._goals.get(robot)

    def _plan(self, robot: NodeId, now: float) -> None:
        """Sets out for the goal from where it is, as soon as it may."""
        self._meter(robot, now)
        goal, free_s = self._goals[robot], self._handled_s[robot]
        self._decide(self.motion.set_out(robot, goal, now, free_s, frozen=self.active_faults.frozen))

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
