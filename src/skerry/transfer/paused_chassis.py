"""Keeps a vehicle still during an operator's pause (`skerry.fleet_orders`). It is no safety stop.

To the rest of the robot, a pause looks like an emergency stop: the robot bids as a halted one, agrees to no
transfer, and takes nobody for dead who stands in its way. But the vehicle only has its goal taken away. So a
solid one stops where its navigator has already let it go, and a lift that is running may finish. Any other
lift waits for the resume, since its order would start the vehicle.
"""

from msgspec.structs import replace

from skerry.floors.floor import Cell
from skerry.model.ports import NodeContext, VehicleRoute
from skerry.transfer.hardware import Aim, Chassis, Lift, Pose, RouteFollower


class PausedChassis:
    def __init__(self, context: NodeContext, chassis: Chassis) -> None:
        self._chassis = chassis
        self._orders = context.orders
        self._follower = chassis if isinstance(chassis, RouteFollower) else None
        self._pose: Pose | None = None
        self._goal: Cell | None = None  # the last that the vehicle was given
        self._lift: Lift | None = None  # likewise, while that is its aim
        self.is_held = False
        """The vehicle counts as halted, and only because of a pause."""

    def follow(self, route: VehicleRoute, now: float) -> Pose | None:
        if self._follower is None:
            return self.pursue(route[-1], now)
        if not self._orders.has_a_pause:
            self._pose, self._goal, self.is_held = self._follower.follow(route, now), route[-1], False
            return self._pose
        if self._must_stand(self._pose):
            return self.pursue(route[-1], now)
        allowed = self._short_of_a_pause(route)
        self._goal = allowed[-1]
        self._pose = pose = self._follower.follow(allowed, now)
        if pose is None or allowed == route:
            self.is_held = False
            return pose
        return self._shown(replace(pose, done=False), is_held=pose.done)

    def pursue(self, aim: Aim, now: float) -> Pose | None:
        lift = aim if isinstance(aim, Lift) else None
        is_put_off = lift is not None and self.puts_off(lift)
        self._lift = None if is_put_off else lift
        if is_put_off:
            self._goal, self._pose = None, (pose := self._chassis.pursue(None, now))
            return pose and self._shown(replace(pose, done=False), is_held=True)
        if not self._orders.has_a_pause or isinstance(aim, Lift):
            self._goal = aim.cell if isinstance(aim, Lift) else aim
            self._pose, self.is_held = self._chassis.pursue(aim, now), False
            return self._pose
        stood, pose = self._must_stand(self._pose), self._approach(aim, now)
        if pose is None or pose.restarted or self._must_stand(pose) == stood:  # it says `restarted` only once
            return pose
        return self._approach(aim, now)

    def puts_off(self, lift: Lift) -> bool:
        return self._orders.has_a_pause and not self._may_go_on(lift)

    def _may_go_on(self, lift: Lift) -> bool:
        pose = self._pose
        if not (self._must_stand(pose) or lift.cell in self._orders.paused_cells):
            return True
        return lift == self._lift if pose is None or pose.begun_lift is None else lift.id == pose.begun_lift

    def _approach(self, goal: Cell | None, now: float) -> Pose | None:
        """A vehicle that has to stand keeps the berth or the charger that it has reached. It gets no new
        goal, since even its own cell's middle may be a drive away."""
        stands = self._must_stand(last := self._pose)
        is_there = last is not None and goal == last.cell == self._goal and last.stop_cell in (None, goal)
        is_put_off = stands and goal is not None and not is_there
        self._goal = None if is_put_off else goal
        self._pose = pose = self._chassis.pursue(self._goal, now)
        if pose and is_put_off:
            pose = replace(pose, done=False, to_go_m=None, to_go_s=None)
        return pose and self._shown(pose, is_held=stands)

    def _shown(self, pose: Pose, *, is_held: bool) -> Pose:
        self.is_held = is_held and not pose.halted
        return replace(pose, halted=True) if self.is_held else pose

    def _must_stand(self, pose: Pose | None) -> bool:
        cells = self._orders.paused_cells
        return self._orders.fleet_is_paused or pose is None or pose.cell in cells or pose.stop_cell in cells

    def _short_of_a_pause(self, route: VehicleRoute) -> VehicleRoute:
        """The route as far as the first paused cell that lies ahead of the vehicle."""
        assert self._pose is not None
        here: Cell = self._pose.cell if self._pose.stop_cell is None else self._pose.stop_cell
        ahead = range(route.index(here) + 1 if here in route else 1, len(route))
        return route[: next((at for at in ahead if route[at] in self._orders.paused_cells), len(route))]
