"""The parcels aboard, and which of them the robot takes to its chute next.

Each parcel has its own `Course`, and the robot follows only the first. The station that loaded them gives the
order. The robot orders them anew when one is sent to another chute, and after a restart.

A parcel that can't be unloaded is *put off*: it goes to the end, with any others for its chute. While some
parcel has yet to be tried, that happens as soon as the robot would wait or ask the way. After that the
parcels take turns, each long enough to ask the way, so that none holds another aboard.
"""

from math import inf

from skerry.floors.floor import Cell
from skerry.floors.next_door import ASK_NEXT_DOOR_S
from skerry.floors.tours import Drop, Stop, Tours
from skerry.model.node_names import NOBODY, NodeId
from skerry.model.ports import Label, NodeContext, VehicleState
from skerry.model.strategy import Bidder
from skerry.robot import spare_charge
from skerry.robot.course import Course
from skerry.robot.dock_session import DockSession
from skerry.robot.store import RobotStore

_NEAR_S = 10.0  # a parcel's turn begins this far from its chute, since the robot may get no nearer
_FIRST_TURN_S = 45.0  # a full line that moves takes less
_TURN_S = _NEAR_S + ASK_NEXT_DOOR_S + _NEAR_S


class Tour:
    def __init__(self, context: NodeContext, store: RobotStore, bidder: Bidder) -> None:
        self._context = context
        self._store = store
        self._bidder = bidder
        self._courses: list[Course] = []
        self._stops: tuple[Stop, ...] = ()  # as the station has planned them
        self._put_off: list[Course] = []
        self._followed: Course | None = None  # for which the robot last set out
        self._ordered_for = NOBODY  # the first parcel's chute, when the order was last settled
        self._turn_began_at = inf
        self._timed: tuple[tuple[NodeId, ...], float] = (), 0.0  # chutes, and the time from the first on
        self.due = inf
        """When `step` is to be called again, if nothing happens first."""

    @property
    def course(self) -> Course | None:
        return self._courses[0] if self._courses else None

    def on_plan(self) -> None:
        self._timed = (), 0.0
        for course in self._courses:
            course.on_plan()

    def on_vehicle(self, reported: VehicleState) -> None:
        self._match([load.label for load in reported.loads])
        context = self._context
        if reported.handling and context.station_at(reported.cell) not in context.floor.induct_ids:
            # After a restart, a chute may take another parcel than the first.
            lifted = [load.label for load in reported.loads if load.is_lifted]
            self._courses.sort(key=lambda course: course.label not in lifted)

    def _match(self, labels: list[Label]) -> None:
        """Brings the courses into line with what is aboard. Parcels with no label share one course."""
        known = {course.label for course in self._courses}
        if known == set(labels):
            return
        new = [label for label in dict.fromkeys(labels) if label not in known]
        self._courses = [course for course in self._courses if course.label in labels]
        self._courses += [Course(self._context, self._store, self._bidder, label) for label in new]
        self._put_off = [course for course in self._put_off if course in self._courses]
        self._store.aboard = {label.task for label in labels}
        self.on_stops(self._stops if new else ())
        if len(new) > 1:  # the robot has restarted, and the station's order is lost
            self._ordered_for = NOBODY
        if known.isdisjoint(labels):
            self._followed, self._turn_began_at = self.course, inf

    def on_stops(self, stops: tuple[Stop, ...]) -> None:
        """Follows the station's plan, which may name a parcel that the vehicle has yet to report."""
        self._stops, chutes = stops, dict(stops)
        for course in self._courses:
            course.on_planned(chutes.get(course.label.task, course.chute))
        places = {task: place for place, task in enumerate(chutes)}
        self._courses.sort(key=lambda course: places.get(course.label.task, inf))
        self._ordered_for = self._courses[0].chute if self._courses else NOBODY

    def step(self, state: VehicleState, session: DockSession | None, now: float) -> bool:
        """Called while the robot is free to leave. True if it now sets out for another parcel's chute."""
        first = self._courses[0]
        if first.chute != self._ordered_for:
            self._put_off = [course for course in self._put_off if course is not first]
            self._reorder(state)
        elif first is self._followed and self._turn_is_over(state, now):
            self._context.recorder.count("robot_put_a_parcel_off")
            blocked = [course for course in self._courses if course.chute == first.chute]
            self._put_off = [course for course in self._put_off if course not in blocked] + blocked
            self._reorder(state)
        if (first := self._courses[0]) is self._followed:
            return False
        has_unloaded = self._followed not in self._courses
        if self._followed and not has_unloaded:
            self._followed.on_put_off(session)
        self._followed, self._turn_began_at = first, inf
        first.on_taken_up(state, now, asks_here=has_unloaded and first in self._put_off)
        return True

    def _reorder(self, state: VehicleState) -> None:
        """Those that have not been put off come first, in the order that is quickest from here."""
        untried = {course.label.task: course for course in self._courses if course not in self._put_off}
        drops = [Drop(task, (course.drop_off,)) for task, course in untried.items()]
        stops = self._tours(state).best(state.cell, drops) if len(drops) > 1 else drops
        self._courses = [untried[stop.task] for stop in stops] + self._put_off
        self._ordered_for = self._courses[0].chute

    def _turn_is_over(self, state: VehicleState, now: float) -> bool:
        first, floor = self._courses[0], self._context.floor
        other = next((course for course in self._courses if course.chute != first.chute), None)
        if other is None or state.halted:
            return False
        is_turned_back = first.is_waiting or first.neighbour is not None
        is_near = state.goal is not None and state.to_go_s is not None and state.to_go_s < _NEAR_S
        is_there = is_near or state.cell == floor.cell_of(first.drop_off)
        if is_turned_back or (is_there and not first.needs_charge):
            self._turn_began_at = min(self._turn_began_at, now)
        is_untried = other not in self._put_off
        if now < (ends_at := self._turn_began_at + (_FIRST_TURN_S if is_untried else _TURN_S)):
            self.due = ends_at
            return is_untried and is_turned_back
        is_free = first.neighbour is None and not first.needs_charge
        return is_untried or (
            is_free and spare_charge.affords_a_question(self._context, state, other.drop_off)
        )

    def rest(self, state: VehicleState) -> tuple[Cell, float] | None:
        """With several parcels aboard: where the tour ends, and how long after the first unloading."""
        if len(self._courses) < 2:
            return None
        chutes, floor = tuple(course.drop_off for course in self._courses), self._context.floor
        if chutes != self._timed[0]:
            self._timed = chutes, self._tours(state).times_s(floor.cell_of(chutes[0]), chutes[1:])[-1]
        return floor.cell_of(chutes[-1]), self._timed[1]

    def _tours(self, state: VehicleState) -> Tours:
        context = self._context
        return Tours(context.floor, context.travel, state.speed_m_s, context.handling_s)
