"""The navigator of a solid robot. It keeps a stack of manoeuvres, with the one for the job at the bottom.

Two rules come before any manoeuvre. A robot that is blocked in a two-way block backs out or stays, as
`blocks` says. And one that has got nowhere for half a minute drives off in any direction that is open, which
thins out a jam from its edge.

To the rest of the robot, a station is one cell. So `locate` says that a robot is on that cell while it stands
in any berth, and that it waits there while it is in the line, or rests because the line is full.
"""

from math import inf

from msgspec.structs import replace

from skerry.model.floor import Cell
from skerry.model.layout import Role
from skerry.model.ports import Docking, NodeContext, Vehicle, VehicleState
from skerry.robot.berth_yielding import Turns
from skerry.robot.traffic import blocks
from skerry.robot.traffic.driver import Driver
from skerry.robot.traffic.manoeuvres import OVER, DriveOff, Manoeuvre, Rest
from skerry.robot.traffic.queues import Charge, Errand, Gate, Visit
from skerry.robot.traffic.road_map import road_map_of

_JAM_ACROSS_M = 6.0
_JAMMED_S = 30.0
_JAMMED_AT_A_BLOCK_S = 48.0
_JITTER = (0.9, 1.2)
_HELD_UP = 1.05  # by stops for others
_LINGER_S = 3.0  # a robot that has just restarted is soon told where it is wanted
_GUIDANCE_GAP_S = (0.5, 1.5)
_LOOK_AGAIN_S = 2.0
_MOST_MANOEUVRES = 4
_MOST_CHANGES = 6  # of the stack, in one call


class TrafficNavigator:
    def __init__(self, context: NodeContext, vehicle: Vehicle) -> None:
        self.way_out: Cell | None = None
        self.due = inf
        self._context = context
        self._vehicle = vehicle
        self._road_map = road_map_of(context.floor, context.equipment)
        self._driver: Driver | None = None
        self._state: VehicleState | None = None  # as the vehicle reported it
        self._target: Cell | None = None
        self._stack: list[Manoeuvre] = []
        self._retreats = 0
        self._jitter = context.random.uniform(*_JITTER)
        self._trail: dict[
            Cell, float
        ] = {}  # its last cells, as far as all are near each other, and since when
        self._idle_at = inf
        self._guide_at = -inf

    def on_plan(self) -> None:
        road_map = road_map_of(self._context.floor, self._context.equipment)
        if road_map is not self._road_map:
            self._road_map, self._driver, self._stack = road_map, None, []

    def locate(self, state: VehicleState) -> VehicleState:
        self._state, target, floor = state, self._target, self._context.floor
        station = self._road_map.layout.station_at.get(state.cell)
        if station is not None and state.goal is None:
            return replace(state, cell=floor.cell_of(station))
        if station is not None and (state.handling or state.held):
            return replace(state, cell=floor.cell_of(station), goal=target)
        if target is None or (state.cell == target and state.goal is None):
            return state
        if self._stack and self._stack[-1].is_queueing:
            at_charger = isinstance(self._stack[0], Charge)
            docking = Docking.WAITING_FOR_CHARGER if at_charger else Docking.WAITING_FOR_BERTH
            return replace(state, cell=target, goal=None, to_go_m=0.0, docking=docking)
        to_go_s = self._driver.to_go_s(state) if self._driver and len(self._stack) == 1 else None
        if to_go_s is None:  # it has something else to do first
            return replace(state, goal=target, to_go_s=None)
        return replace(state, goal=target, to_go_s=to_go_s * _HELD_UP)

    def steer(self, state: VehicleState, target: Cell | None, turns: Turns, now: float) -> bool:
        self.due = inf
        if self._state is None or state.charge <= 0:
            return False
        driver = self._driver = self._driver or Driver(
            self._road_map, self._vehicle, self._context.random, self._state
        )
        driver.observe(self._state, now)
        self._work_on_guidance(driver)
        target = target if self.way_out is None else self.way_out
        if not self._lingers(driver, target):
            if target != self._target or not self._stack:
                self._begin(driver, target)
            if isinstance(errand := self._stack[0], Errand):
                errand.turns = turns
            if driver.can_drive:
                self._change(self._out_of_a_block(driver) or self._out_of_a_jam(driver))
            if driver.can_drive and not blocks.block_ahead(driver):
                self._change(self._stack[-1].step())
        is_blocked = driver.blocker is not None and not self._stack[-1].is_settled
        self.due = min(driver.due, now + _LOOK_AGAIN_S if is_blocked else inf)
        return len(self._stack) == 1 and isinstance(visit := self._stack[0], Visit) and visit.is_in_berth

    def _work_on_guidance(self, driver: Driver) -> None:
        if not self._road_map.is_complete and driver.is_past(self._guide_at):
            self._road_map.work_on_guidance()
            self._guide_at = driver.now + driver.random.uniform(*_GUIDANCE_GAP_S)
            driver.is_past(self._guide_at)

    def _lingers(self, driver: Driver, target: Cell | None) -> bool:
        """It doesn't give up a berth or a charger in the first moments after a start."""
        if self._stack or target is not None or driver.state.docking is Docking.NONE:
            return False
        self._idle_at = min(self._idle_at, driver.now + _LINGER_S)
        return not driver.is_past(self._idle_at)

    def _begin(self, driver: Driver, target: Cell | None) -> None:
        unfinished = [manoeuvre for manoeuvre in self._stack[-1:] if manoeuvre.makes_room]
        self._target, self._stack, self._retreats = target, [], 0
        first: Manoeuvre
        if target is None:
            first = Rest(driver)
        elif bay := self._road_map.bay_at.get(target):
            first = Visit(driver, self._context, bay)
        else:
            first = Charge(driver, self._context, target)
        if unfinished:
            self._stack, unfinished[0].is_queueing = [first, *unfinished], False
        else:
            self._change(first)

    def _change(self, manoeuvre: Manoeuvre | None) -> None:
        """Puts a manoeuvre on the stack, or takes off one that is `OVER`. Then it starts the one on top."""
        for _ in range(_MOST_CHANGES):
            if manoeuvre is None:
                return
            if manoeuvre is OVER:
                self._stack.pop()
            else:
                self._stack[_MOST_MANOEUVRES - 1 :] = [manoeuvre]
            manoeuvre = self._stack[-1].start()
            assert self._driver is not None
            self._driver.is_past(self._driver.now + _LOOK_AGAIN_S)  # in case its route is the one that it had

    def _out_of_a_block(self, driver: Driver) -> Manoeuvre | None:
        if (block := blocks.block_ahead(driver)) is None:
            return None
        patience_s = self._jitter * blocks.patience_s(driver, block, self._retreats)
        if not driver.is_past(driver.blocked_at + patience_s) or not (way := blocks.retreat(driver, block)):
            return None
        self._context.recorder.count("robot_backed_out")
        self._retreats, self._jitter = self._retreats + 1, driver.random.uniform(*_JITTER)
        errand, stay_s = self._stack[0], 0.0
        if isinstance(errand, Errand) and self._target in self._road_map.inside:
            errand.is_at_the_gate = self._road_map.inside[self._target] is block
            stay_s = errand.stay_s if errand.is_at_the_gate else 0.0
        plan: list[Manoeuvre] = [
            Gate(driver, way.mouth, behind_s=stay_s, wait_s=driver.random.uniform(0, _LINGER_S))
        ]
        if isinstance(errand, Errand) and driver.blocker == self._target and self._retreats > 1:
            plan.append(errand.try_later())  # a robot may wait in that berth for a parcel
        if way.is_inside:
            plan.append(DriveOff(driver, way.mouth.exit, barred=driver.blocker))
        self._stack[1:] = plan[:-1]
        return plan[-1]

    def _out_of_a_jam(self, driver: Driver) -> Manoeuvre | None:
        """One that has a turn in a block to lose holds out for longer."""
        top, roles = self._stack[-1], self._road_map.roles
        if top.is_settled:
            self._trail.clear()
            return None
        since = self._near_here_since(driver)
        if not driver.is_past(since + _JAMMED_S * self._jitter):
            return None
        has_a_turn = any(roles[cell] in (Role.WAITING, Role.BLOCK) for cell in self._trail)
        if has_a_turn and not driver.is_past(since + _JAMMED_AT_A_BLOCK_S):
            return None
        if isinstance(top, Gate) and driver.has_arrived:
            return OVER
        if has_a_turn and isinstance(top, Errand) and driver.blocker is None:
            return None  # it is driving in
        self._context.recorder.count("robot_left_a_jam")
        self._trail.clear()
        return Rest(driver, 0.0)

    def _near_here_since(self, driver: Driver) -> float:
        trail, here = self._trail, driver.here
        if here not in trail:
            far = [cell for cell in trail if self._road_map.apart_m(cell, here) > _JAM_ACROSS_M]
            left_at = max((trail[cell] for cell in far), default=None)
            if left_at is not None:
                self._trail = trail = {cell: at for cell, at in trail.items() if at > left_at}
            trail[here] = driver.now
        return next(iter(trail.values()))
