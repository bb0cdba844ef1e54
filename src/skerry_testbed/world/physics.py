"""Vehicles, docks, belts and chutes: what stands behind the nodes' hardware.

Each machine has a `Physics` that knows the whole floor but decides only for its own nodes. A node's call is
decided here and becomes *facts* (`physical_events`), which are applied at once and handed to `tell`. Facts
from other machines and from the fault schedule come in through `apply`. Only a robot's own machine moves it
and its parcel: that learns of a crash or a freeze like any other machine, and answers with a new trip.

A lift takes `handling_s`, and the parcel changes hands as it ends. One that has begun goes on if the robot
stops.

Any number of robots may stand on a station's cell, as a line of them would stand beside it. With no swap
time, those in the dock are the ones being served and, while berths remain, those that came first. With a swap
time, `Berths` gives out the berths. A robot that crashes, pauses or runs flat in the dock blocks its berth
until it runs again or is pushed clear. Swap times and batteries need all robots in one `Physics`.

That is so for robots that pass through each other. `bay_physics` has the other kinds.

Nothing ticks. Each robot has one timer, which is set for its next report or change, and `_attend` then brings
its berth, its charger and its battery up to date. A full chute has one too, for its emptying.

Physics hides no bug: it never asks whether a parcel ought to change hands. A pick gets the parcel that is
there (`picks`), and a drop lets go of what is on its position, even into a full chute. The history names the
true one.
"""

import math
from collections import Counter
from collections.abc import Callable, Container

from skerry.floors.floor import Cell
from skerry.model.equipment import PUSH_CLEAR_S
from skerry.model.node_names import Kind, NodeId
from skerry.model.orders import Order, Progress
from skerry.model.ports import Docking, Label, VehicleRoute, VehicleState
from skerry.transfer.hardware import Lift
from skerry_testbed.history import events
from skerry_testbed.world import physical_events as facts
from skerry_testbed.world.active_faults import ActiveFaults
from skerry_testbed.world.batteries import Batteries
from skerry_testbed.world.berths import Berths
from skerry_testbed.world.chutes import ChuteLevels
from skerry_testbed.world.fleet_setup import FleetSetup
from skerry_testbed.world.lifts import Lifts
from skerry_testbed.world.motion import Bodies, Motion
from skerry_testbed.world.parcels import Parcels
from skerry_testbed.world.physical_events import Fact, FaultChange
from skerry_testbed.world.picks import Picks
from skerry_testbed.world.timer_heap import TimerHeap

REPORT_S = 1.0
STANDING_REPORT_S = 2.0
_LEAST_WAIT_S = 1e-6
_SOON_CLEAR_S = 0.05  # a station may ask the next vehicle while a lift is about to end
_BLOCKED_S = 0.5  # a vehicle that can't begin its lift looks again after this long, at the latest
_RETRY_LIFT_S = 0.1  # after a lift has failed, so that a vehicle that waits for the berth gets its turn
_RETRY_AT_A_STAND_S = 2.0  # as with a real vehicle, its robot hears of the failure first
_LEAVING_S = 0.25  # for which one that drives out of a berth after its lift still has the dock link


class Physics:
    """Decides what the nodes' calls do to vehicles and parcels."""

    def __init__(
        self, fleet_setup: FleetSetup, tell: Callable[[Fact], None], mine: Container[NodeId] | None = None
    ) -> None:
        self.fleet_setup = fleet_setup
        self.active_faults = ActiveFaults()
        self.motion = Motion(fleet_setup)
        self.bodies: Bodies = self.motion
        self.parcels = Parcels()
        self.lifts = Lifts()
        self.lift_fails: Callable[[NodeId], bool] = lambda robot: False
        """Asked as each lift ends."""
        self.wrong_position: Callable[[NodeId, Lift], int | None] = lambda robot, lift: None
        """Asked as each drop ends: the position that it empties by mistake, if it does."""
        self.sticks: Callable[[NodeId, Lift, int], bool] = lambda robot, lift, position: False
        """Asked as each drop ends: whether the load stays on, although the vehicle has finished."""
        self.full_chutes: set[NodeId] = set()
        self.stops: Counter[NodeId] = Counter()
        """How often each robot has crashed, paused or run flat."""
        self.empty_m = self.loaded_m = 0.0
        """How far this machine's robots have driven."""
        self._floor = fleet_setup.floor
        self._handling_s = fleet_setup.scenario.fleet.handling_s
        self._tell = tell
        self._mine = {robot for robot in fleet_setup.robots if mine is None or robot in mine}
        self._cells = {
            station: self._floor.cell_of(station) for station in (*fleet_setup.inducts, *fleet_setup.ejects)
        }
        self._handled_s = dict.fromkeys(fleet_setup.robots, -math.inf)  # when its loading or unloading ends
        self._served: dict[NodeId, dict[NodeId, float]] = {station: {} for station in self._cells}  # likewise
        equipment = fleet_setup.equipment
        has_every_robot = len(self._mine) == len(fleet_setup.robots)
        self.picks = Picks(self.parcels, self.lifts, goes_by_head=equipment.is_fifo and has_every_robot)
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
        self._retry_s: dict[NodeId, float] = {}  # by robot: when it may try again after a failed lift
        self._blockers: dict[NodeId, NodeId] = {}  # by robot: the station in whose dock it stopped
        self._push_s: dict[NodeId, float] = {}  # by robot: when it is to be pushed clear
        self._goals: dict[NodeId, Cell] = {}
        self._metered = dict.fromkeys(self._mine, 0.0)
        self._chutes = ChuteLevels(fleet_setup)
        self._my_ejects = {eject for eject in fleet_setup.ejects if mine is None or eject in mine}
        self._due_s = dict.fromkeys(self._mine, 0.0) | dict.fromkeys(fleet_setup.ejects, math.inf)
        self._timers = TimerHeap()
        for robot in self._mine:
            self._timers.push(0.0, robot)

    # Vehicles.

    def drive(self, robot: NodeId, goal: Cell, now: float) -> None:
        if not 0 <= goal < self._floor.free.size or not self._floor.free.flat[goal]:
            raise ValueError(f"robot-{robot} was sent to cell {goal}, which is not on the floor")
        if not self._can_drive(robot) or goal == self._goal(robot, now):
            return
        if self._goal(robot, now) is not None or goal != self.motion.stands_on(robot, now):
            self._goals[robot] = goal
            self._plan(robot, now)

    def follow(self, robot: NodeId, route: VehicleRoute, now: float) -> None:
        """A vehicle that passes through others has no use for a route but its end."""
        self.drive(robot, route[-1], now)

    def release(self, robot: NodeId, order: Order, now: float) -> None:
        raise ValueError(f"robot-{robot} gave an order to a vehicle that has no scanner")

    def progress(self, robot: NodeId) -> Progress | None:
        """Of a vehicle that takes orders, as of the last call for its `state`."""
        return None

    def begin_lift(self, robot: NodeId, lift: Lift, now: float) -> None:
        """Unless the vehicle has to wait for a berth. It is then owed a report when it may have one."""
        station = self._floor.station_at(lift.cell)
        if station is None or not self._at(station, robot, now):
            return
        if lift.station == "reject" and station < Kind.EJECT:  # it has no reject lane
            return
        if now < self._retry_s.get(robot, now):
            self.wake(robot, self._retry_s[robot])
            return
        if self._swaps:
            has_berth = robot in self._places[lift.cell].holders
        else:
            has_berth = len(self._busy(station, now)) < self._berths[station]
        if has_berth or lift.station == "reject":
            self._decide(facts.LiftBegan(now, robot, lift))
        else:
            ends_s = (until_s for until_s in self._served[station].values() if until_s > now)
            self.wake(robot, min(now + _BLOCKED_S, *ends_s, math.inf))

    def let_fall(self, robot: NodeId, position: int, now: float) -> None:
        for label in self.parcels.on(robot, position):
            self._decide(facts.Unloaded(now, label, robot, label.eject, True, position=position, fell=True))
        self.wake(robot, now)

    def state(self, robot: NodeId, now: float) -> VehicleState:
        trip, done = self.motion.trips[robot], self.motion.done(robot, now)
        steps = self.motion.marks[robot][-1] - done
        goal = self._goals.get(robot) if steps else None
        return VehicleState(
            self.motion.cell_at(robot, done),
            goal,
            0.0 if goal is None else steps * self._floor.cell_m,
            self.fleet_setup.speeds_m_s[robot],
            self.parcels.deck(robot),
            self.handling(robot, now),
            self.active_faults.frozen,
            None,
            self._batteries.charge(robot, now) if self._batteries else 1.0,
            self.docking(robot),
            None if goal is None or not trip.steps_s else self.motion.ends_s[robot] - max(now, trip.t),
        )

    @property
    def next_s(self) -> float:
        """When `reports` is next to be called. Any other call may bring it forward."""
        return self._timers.first_at

    def reports(self, now: float) -> list[tuple[NodeId, VehicleState]]:
        """Does what is due, and gives the reports that this machine's running robots are owed."""
        reports = []
        while self._timers.count and (due_s := self._timers.first_at) <= now:
            robot = self._timers.pop()
            if due_s != self._due_s[robot]:
                continue
            self._due_s[robot] = math.inf
            if robot in self._chutes.emptied_at:
                self._chutes.empty(robot)
                self._sense_chute(robot, now)
                continue
            if began := self.lifts.under_way.get(robot):
                self._end_lift(began, now)
            self._attend(robot, now)
            if robot in self._push_s:
                self._push_clear(robot, now)
            if robot in self.active_faults.down:
                continue
            self._meter(robot, now)
            reports.append((robot, self.state(robot, now)))
            if now < self.motion.ends_s[robot]:
                self.wake(robot, min(now + REPORT_S, self.motion.ends_s[robot]))
            elif self._batteries:
                self.wake(robot, now + STANDING_REPORT_S)
        return reports

    def take_blocks(self, now: float) -> list[events.Event]:
        """What solid vehicles have done since the last call."""
        return []

    # Belts and chutes.

    def admit(self, label: Label, now: float) -> None:
        """Nobody puts a parcel back on a stand."""
        there, key = self.parcels.belts[label.induct].get(label.task), (label.induct, label.task)
        was_taken_off = not there and label.induct in self.picks.stands and key in self.parcels.labels
        if there != label and key not in self.parcels.passed and not was_taken_off:
            while self.parcels.knows(facts.Admitted(now, label)):  # relabelled and back again in one instant
                now = math.nextafter(now, math.inf)
            self._decide(facts.Admitted(now, label))

    def divert(self, induct: NodeId, task: str, now: float) -> None:
        """A station's order, which moves nothing on a stand."""
        if induct not in self.picks.stands:
            self.take_off(induct, task, now)

    def take_off(self, induct: NodeId, task: str, now: float) -> None:
        if label := self.parcels.belts[induct].get(task):
            self._decide(facts.Diverted(now, label))

    def scan(self, induct: NodeId) -> list[Label]:
        return list(self.parcels.belts[induct].values())

    def is_clear(self, station: NodeId, now: float) -> bool:
        """With a swap time, only a vehicle that has a berth is asked to lift. A chute that can fill is not
        clear until the last parcel has gone down, since only then can its sensor tell."""
        if self._chutes.can_fill(station):
            cell = self._cells[station]
            if any(one.lift.cell == cell and one.lift.delivers for one in self.lifts.under_way.values()):
                return False
        return self._swaps or len(self._busy(station, now + _SOON_CLEAR_S)) < self._berths[station]

    def open_gate(self, station: NodeId, task: str, robot: NodeId, token: str, now: float) -> None:
        """With no token, a belt takes up an earlier loading."""
        if token or station >= Kind.EJECT or task not in self.lifts.awaited:
            self._decide(facts.GateOpened(now, task, robot, station, token))

    def close_gate(self, task: str, now: float) -> None:
        if task in self.lifts.awaited:
            self._decide(facts.GateClosed(now, task))

    # For the drivers.

    def docked(self, robot: NodeId, station: NodeId, now: float) -> bool:
        """Whether the two have a dock link."""
        if robot not in self.fleet_setup.robots or station not in self._cells:
            return False
        if self._swaps and now >= self._handled_s[robot] + _LEAVING_S:
            return robot in self._places[self._cells[station]].holders
        return self.motion.cell(robot, now) == self._cells[station]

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
                self.wake(fact.robot, 0.0)
        elif isinstance(fact, FaultChange):
            self._apply_fault(fact)
        elif isinstance(fact, facts.RanFlat):
            self.flat.add(fact.robot)
            self._stop(fact.robot, fact.t)
        elif isinstance(fact, facts.GateOpened):
            self.lifts.on_gate_opened(fact)
        elif isinstance(fact, facts.LiftBegan):
            self._on_lift_began(fact)
        elif isinstance(fact, facts.GateClosed):
            self.lifts.on_gate_closed(fact)
        elif not isinstance(fact, facts.Towed | facts.ChuteChanged | facts.Missed):
            is_new = self.parcels.apply(fact)
            if is_new and isinstance(fact, facts.Loaded | facts.Unloaded) and not _has_fallen(fact):
                self.lifts.on_made(fact.robot)

    def _decide(self, fact: Fact) -> None:
        self._tell(fact)
        self.apply(fact)

    def _on_lift_began(self, fact: facts.LiftBegan) -> None:
        robot, until_s = fact.robot, fact.t + self._handling_s
        if until_s <= self._handled_s[robot]:  # a repeat
            return
        self.lifts.on_began(fact)
        self._handled_s[robot] = until_s
        if fact.lift.station != "reject" and (station := self._floor.station_at(fact.lift.cell)):
            served = {other: end_s for other, end_s in self._served[station].items() if end_s > fact.t}
            self._served[station] = {**served, robot: until_s}
        if robot in self._mine:
            self.wake(robot, 0.0)

    def _end_lift(self, began: facts.LiftBegan, now: float) -> None:
        robot, lift = began.robot, began.lift
        if now < self._handled_s[robot]:
            self.wake(robot, self._handled_s[robot])
            return
        station = self._station_at(lift.cell)
        if station is None or self.bodies.cell(robot, now) != lift.cell or self.lift_fails(robot):
            self._fail_lift(began, station, now)
        elif lift.action == "pick":
            self._end_pick(began, station, now)
        else:
            self._end_drop(robot, lift, station, now)

    def _end_drop(self, robot: NodeId, lift: Lift, station: NodeId, now: float) -> None:
        position = lift.position if (wrong := self.wrong_position(robot, lift)) is None else wrong
        if (load := self.parcels.on(robot, position)) and not self.sticks(robot, lift, position):
            for label in load:
                self._unload(robot, lift, label, position, station, now)
        self.lifts.on_made(robot)

    def _unload(
        self, robot: NodeId, lift: Lift, label: Label, position: int, station: NodeId, now: float
    ) -> None:
        rejected = lift.station == "reject"
        charge = self.state(robot, now).charge if rejected else 1.0
        into_full = not rejected and station in self.full_chutes
        meant = "" if lift.task == label.task else lift.task
        self._decide(facts.Unloaded(now, label, robot, station, rejected, charge, into_full, meant, position))
        if not rejected:
            self._chutes.add_parcel(station, now)
            self._sense_chute(station, now)

    def _end_pick(self, began: facts.LiftBegan, station: NodeId, now: float) -> None:
        robot, meant, is_stand = began.robot, began.lift.task, station in self.picks.stands
        if self.picks.is_in_hand(station, meant, now):  # that is no mishap, so it excuses nothing
            self.lifts.on_made(robot)
            return
        label = self.picks.found(station, robot, meant)
        mishap = self.picks.mishap() if is_stand else None
        if label and not mishap:
            if label.task != meant:
                self._decide(facts.Missed(now, meant, robot, got_another=True))
            token = self.lifts.tokens.get((meant, robot), "")
            self._decide(facts.Loaded(now, label, robot, token, now - began.t, began.lift.position))
            if second := self.picks.second(station):
                self._decide(facts.Loaded(now, second, robot, "", now - began.t, began.lift.position))
            return
        if label and mishap == "knocks_off":
            self._decide(facts.Diverted(now, label, knocked_off=True))
        if is_stand and (mishap == "fails" or self.picks.senses_load(robot)):
            self._fail_lift(began, station, now)
            return
        if is_stand:
            self._decide(facts.Missed(now, meant, robot, got_another=False))
        self.lifts.on_made(robot)

    def _fail_lift(self, began: facts.LiftBegan, station: NodeId | None, now: float) -> None:
        """The vehicle tries again for as long as the lift is its aim."""
        robot, lift = began.robot, began.lift
        del self.lifts.under_way[robot]
        self._retry_s[robot] = now + _RETRY_LIFT_S
        if lift.action == "pick" and station in self.picks.stands:
            self._decide(facts.Missed(now, lift.task, robot, got_another=False))
            self.lifts.fumbled[robot], self._retry_s[robot] = lift.id, now + _RETRY_AT_A_STAND_S

    def _sense_chute(self, eject: NodeId, now: float) -> None:
        self.wake(eject, self._chutes.emptied_at.get(eject, math.inf))
        is_full = eject in self._chutes.emptied_at or eject in self.active_faults.suffering("full")
        if is_full != (eject in self.full_chutes):
            self.full_chutes ^= {eject}
            if eject in self._my_ejects:
                self._tell(facts.ChuteChanged(now, eject, is_full))

    def _apply_fault(self, change: FaultChange) -> None:
        was_down, was_frozen = self.active_faults.down, self.active_faults.frozen
        if not self.active_faults.apply(change):
            return
        for eject in change.nodes if change.kind == "full" else ():
            self._sense_chute(eject, change.t)
        for robot in change.nodes:
            if robot in self.fleet_setup.robots and (robot in was_down) != (robot in self.active_faults.down):
                (self._stop if change.on else self._come_up)(robot, change.t)
            if self._batteries and robot in self._mine:  # a crash may begin or end within a pause
                self.wake(robot, 0.0)
        if self.active_faults.frozen != was_frozen:
            self._on_freeze(change.t)

    def _on_freeze(self, now: float) -> None:
        """An emergency stop has begun or ended."""
        for robot in sorted(self._mine):
            self.wake(robot, 0.0)
            if self._goal(robot, now) is not None:
                self._plan(robot, now)

    def _attend(self, robot: NodeId, now: float) -> None:
        """Brings the robot's place and battery up to date, and sets its timer for their next change."""
        if not self._places:
            return
        self._notice_flat(robot, now)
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
                self.wake(robot, self.motion.trips[robot].t)
        self._update_battery(robot, now, self.motion.ends_s[robot], on_charger_since_s)

    def _notice_flat(self, robot: NodeId, now: float) -> None:
        if self._batteries and robot not in self.flat and not self._batteries.charge(robot, now):
            self._decide(facts.RanFlat(now, robot))

    def _update_battery(self, robot: NodeId, now: float, stands_s: float, on_charger_since_s: float) -> None:
        if self._batteries:
            crashed = robot in self.active_faults.down and robot in self.active_faults.suffering("crash")
            working_until_s = max(self._handled_s[robot], stands_s)
            self._batteries.update(robot, now, working_until_s, on_charger_since_s, crashed=crashed)
            self.wake(robot, max(self._batteries.empty_s(robot), now + _LEAST_WAIT_S))

    def _keeps_place(self, robot: NodeId, cell: Cell, now: float) -> bool:
        if self.motion.stands_on(robot, now) != cell:
            return False
        if robot in self._places[cell].holders:
            return True
        return robot not in self.flat if cell in self._chargers else self._can_drive(robot)

    def _call_next(self, places: Berths) -> None:
        if places.waiting:
            self.wake(next(iter(places.waiting)), places.next_s)

    def _stop(self, robot: NodeId, now: float) -> None:
        """For a robot that has crashed, paused or run flat."""
        self.stops[robot] += 1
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
            self.wake(robot, 0.0)

    def _push_clear(self, robot: NodeId, now: float) -> None:
        if now < self._push_s[robot]:
            self.wake(robot, self._push_s[robot])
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

    def _station_at(self, cell: Cell) -> NodeId | None:
        """The station that serves a robot on this cell."""
        return self._floor.station_at(cell)

    def _can_drive(self, robot: NodeId) -> bool:
        return robot not in self.active_faults.down and robot not in self.flat

    def _at(self, station: NodeId, robot: NodeId, now: float) -> bool:
        is_free = (
            robot in self.fleet_setup.robots and self._can_drive(robot) and not self.handling(robot, now)
        )
        return is_free and self.motion.stands_on(robot, now) == self._cells[station]

    def _goal(self, robot: NodeId, now: float) -> Cell | None:
        arrived = self.motion.done(robot, now) == self.motion.marks[robot][-1]
        return None if arrived else self._goals.get(robot)

    def _plan(self, robot: NodeId, now: float) -> None:
        """Sets out for the goal from where it is, as soon as it may."""
        self._meter(robot, now)
        goal, free_s = self._goals[robot], self._handled_s[robot]
        self._decide(self.motion.set_out(robot, goal, now, free_s, frozen=self.active_faults.frozen))

    def _meter(self, robot: NodeId, now: float) -> None:
        done = self.bodies.done(robot, now)
        driven_m = max(done - self._metered[robot], 0.0) * self._floor.cell_m
        self._metered[robot] = done
        if self.parcels.deck(robot):
            self.loaded_m += driven_m
        else:
            self.empty_m += driven_m

    def wake(self, robot: NodeId, at_s: float) -> None:
        """Its next report is due by then."""
        if at_s < self._due_s[robot]:
            self._due_s[robot] = at_s
            self._timers.push(at_s, robot)


def _has_fallen(fact: Fact) -> bool:
    return isinstance(fact, facts.Unloaded) and fact.fell
