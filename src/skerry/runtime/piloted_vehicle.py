"""A robot's `Vehicle` port for a vehicle that has only a scanner: a pilot between it and the chassis.

To `ChassisVehicle` the pair looks like a chassis with holds, so lifts, holds and recalls need nothing new.
"""

from collections.abc import Sequence
from math import inf

from msgspec.structs import replace

from skerry.floors.floor import Cell
from skerry.floors.routes import route as shortest_route
from skerry.grants.beacons import Beacons
from skerry.grants.holder import Holder
from skerry.grants.messages import Call, ThisPlan
from skerry.model.errors import BadInput
from skerry.model.orders import Progress
from skerry.model.ports import NodeContext, VehicleRoute, VehicleState
from skerry.model.vehicle_faults import VehicleFault
from skerry.robot.pilot import Pilot
from skerry.transfer import ChassisVehicle
from skerry.transfer.hardware import Aim, Chassis, FaultFinder, Lift, OrderTaker, Pose

_BEACON_S = 1.0


class PilotedChassis:
    def __init__(self, context: NodeContext, chassis: Chassis, pilot: Pilot) -> None:
        if not isinstance(chassis, OrderTaker):
            raise BadInput(
                "this robot's driver can't release a base with speed limits, so nothing would keep its "
                "vehicle from others. Give it another driver. If the vehicles steer round each other, "
                "take this table out of the plan, and set equipment.steers_round"
            )
        self.pilot = pilot
        self._context, self._chassis = context, chassis
        self._wanted: VehicleRoute | Cell | None = None
        self._progress: Progress | None = None
        self._ignores_turns = False  # it then stands until its robot restarts, whatever other fault follows

    @property
    def speed_m_s(self) -> float:
        return min(self._chassis.speed_m_s, self.pilot.top_m_s)

    def fault(self) -> VehicleFault | None:
        if self._ignores_turns:
            return VehicleFault.IGNORES_TURNS
        fault = self._chassis.fault() if isinstance(self._chassis, FaultFinder) else None
        return VehicleFault.MARKED_OFF if self.pilot.is_marked_off else fault

    def on_plan(self, context: NodeContext) -> None:
        self._chassis.on_plan(context)
        self.pilot.on_plan()

    def follow(self, route: VehicleRoute, now: float) -> Pose | None:
        return self._steer(route, route[-1], None, now)

    def pursue(self, aim: Aim, now: float) -> Pose | None:
        """A cell for which the robot has given no route is reached by the shortest way."""
        if isinstance(aim, Lift):
            return self._steer(aim.cell, aim.cell, aim, now)
        return self._steer(aim, aim, None, now)

    def _steer(
        self, wanted: VehicleRoute | Cell | None, goal: Cell | None, lift: Lift | None, now: float
    ) -> Pose | None:
        pilot, order, aim = self.pilot, self.pilot.order, lift or goal
        was_there = self._is_at(goal)
        pose = self._chassis.pursue(lift, now) if was_there else self._chassis.release(order, aim, now)
        if pose is None or pose.progress is None:
            return None
        progress = pose.progress
        if progress.is_held and isinstance(self._chassis, FaultFinder):
            self._ignores_turns |= self._chassis.fault() is VehicleFault.IGNORES_TURNS
        if self._ignores_turns:
            pose = replace(pose, halted=True, stalled=True)
        is_kept = pose.halted or pose.is_at_a_door
        if not pilot.is_placed:
            pilot.place(pose.cell)
        if isinstance(wanted, tuple) or wanted is None:
            if wanted != self._wanted:
                pilot.follow(wanted or ())
        elif wanted != pilot.goal:
            pilot.follow(tuple(shortest_route(self._context.floor, pilot.stop_cell, wanted)))
        self._wanted, is_done = wanted, pose.done and order is pilot.order
        # A lift may take the vehicle into another cell, and its progress then stays as it was.
        cell = pilot.stop_cell if lift and was_there and pose.progress == self._progress else pose.cell
        self._progress = pose.progress
        is_held = pose.halted and not pose.stalled  # a stalled vehicle still gets its orders
        pilot.step(
            replace(progress, is_held=True) if is_held else progress,
            cell,
            now,
            is_done=is_done,
            is_kept=is_kept,
        )
        if lift and not was_there:  # only the order is done
            pose = replace(pose, done=False)
        if pilot.order is not order:
            if (later := self._chassis.release(pilot.order, aim, now)) and later.restarted:
                pose = later  # a chassis says that only once
        elif lift and not (was_there or pose.restarted) and self._is_at(goal):
            pose = self._chassis.pursue(lift, now) or pose
        done = pose.done and self._is_at(goal)
        return replace(pose, done=done, stop_cell=pilot.stop_cell, sight=pilot.sight)

    def _is_at(self, goal: Cell | None) -> bool:
        return self.pilot.is_at_rest and goal in (None, self.pilot.stop_cell)


class PilotedVehicle(ChassisVehicle):
    def listen_to(self, beacons: Beacons) -> None:
        beacons.on_answer = self._on_answer

    def _on_answer(self) -> None:
        assert isinstance(self._chassis, PilotedChassis)
        if self._chassis.pilot.awaits_an_answer:
            self.wake()

    def step(self, now: float) -> Sequence[VehicleState]:
        states = super().step(now)
        assert isinstance(self._chassis, PilotedChassis)
        if (due := self._chassis.pilot.due) > now:  # or else the pilot was not asked, and will be
            self.due_at = min(self.due_at, due)
        if states and self._chassis.pilot.is_marked_off:  # it delivers what it has, and takes no more
            return [one if one.deck else replace(one, can_lift=False) for one in states]
        if states and (station := self._chassis.pilot.crawls_until_near(states[-1].cell)) is not None:
            return [replace(one, crawls_until_near=station) for one in states]
        return states

    def on_plan(self) -> None:
        super().on_plan()
        self._reported = ()  # the mark may have come or gone


class BodilessVehicle(ChassisVehicle):
    """A stand-in on a site with traffic control. It has no body to keep from others and takes no grant,
    but a plan that crawls waits until every robot has answered its roll call."""

    def listen_to(self, beacons: Beacons) -> None:
        self._beacons, self._plan = beacons, beacons.terms.plan
        self._holder = Holder(self._context.me, self._plan, self._context.random)
        self._holder.on_progress(self._holder.order_id, 0)
        self._speaks_at = -inf

    def step(self, now: float) -> Sequence[VehicleState]:
        states, holder, beacons = super().step(now), self._holder, self._beacons
        if self._plan != beacons.terms.plan:
            self._plan = beacons.terms.plan
            holder.on_plan(self._plan)
        for answer in beacons.take_answers():
            if isinstance(answer, Call):
                holder.on_call(answer)
            elif isinstance(answer, ThisPlan):
                holder.on_this_plan(answer)
        if now >= self._speaks_at:
            self._speaks_at = now + _BEACON_S
            beacons.send(b"", holder.take_report(), now)
        self.due_at = min(self.due_at, self._speaks_at)
        return states
