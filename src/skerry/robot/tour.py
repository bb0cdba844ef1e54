"""The parcels aboard, and which of them the robot takes to its chute next.

Each parcel has its own `Course`, and the robot follows only the first. The station that loaded them gives the
order. The robot orders them anew when one is sent to another chute, and after a restart.

A parcel that can't be unloaded is *put off*: it goes to the end, with any others for its chute. While some
parcel has yet to be tried, that happens as soon as the robot would wait or ask the way. After that the
parcels take turns, each long enough to ask the way, so that none holds another aboard. Parcels for one chute
take turns too, since only the ledger knows which of them can go elsewhere.

The last parcel's chute was chosen longest ago. If it has others, the robot asks the way at the stop before.
"""

from math import inf

from skerry.floors.floor import Cell
from skerry.floors.next_door import ASK_NEXT_DOOR_S
from skerry.floors.tours import Drop, Stop, Tours
from skerry.model.node_names import NOBODY, NodeId
from skerry.model.ports import Label, NodeContext, VehicleState
from skerry.model.strategy import Bidder
from skerry.robot import spare_charge
from skerry.robot.course import Course, drop_off
from skerry.robot.dock_session import SILENT_S, DockSession
from skerry.robot.store import RobotStore

_NEAR_S = 10.0  # a parcel's turn begins this far from its chute, since the robot may get no nearer
_STUCK_S = 45.0  # a full line that moves takes less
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
        self._turn_began_at = inf  # when the robot first came near that chute, or was turned back
        self._came_at = inf  # near it, this time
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
            self._begin_a_turn()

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
            self._turn_began_at = self._came_at = inf
            self._reorder(state)
        elif first is self._followed and self._turn_is_over(state, session, now):
            self._context.recorder.count("robot_put_a_parcel_off")
            alike = (course for course in self._courses[1:] if course.chute == first.chute)
            blocked = [*sorted(alike, key=self._may_be_sent_on, reverse=True), first]
            self._put_off = [course for course in self._put_off if course not in blocked] + blocked
            self._reorder(state)
        if (first := self._courses[0]) is self._followed:
            return False
        if self._followed and self._followed in self._courses:
            self._followed.on_put_off(session)
        self._begin_a_turn()
        may_be_stale = len(self._courses) == 1 and self._store.has_other_chutes(first.label.task)
        asks_here = state.dropped is not None and (first in self._put_off or may_be_stale)
        first.on_taken_up(state, now, asks_here=asks_here)
        return True

    def _may_be_sent_on(self, course: Course) -> bool:
        """It has other chutes, and has yet to be tried."""
        return course not in self._put_off and self._store.has_other_chutes(course.label.task)

    def _begin_a_turn(self) -> None:
        self._followed, self._turn_began_at, self._came_at = self.course, inf, inf

    def _reorder(self, state: VehicleState) -> None:
        """Those that have not been put off come first, in the order that is quickest from here."""
        untried = {course.label.task: course for course in self._courses if course not in self._put_off}
        drops = [Drop(task, (course.drop_off,)) for task, course in untried.items()]
        stops = self._tours(state).best(state.cell, drops) if len(drops) > 1 else drops
        self._courses = [untried[stop.task] for stop in stops] + self._put_off
        self._ordered_for = self._courses[0].chute

    def _turn_is_over(self, state: VehicleState, session: DockSession | None, now: float) -> bool:
        first, floor = self._courses[0], self._context.floor
        other = min(self._courses[1:], key=lambda course: course.chute == first.chute, default=None)
        if other is None or state.halted:
            return False
        is_turned_back = first.is_waiting or first.neighbour is not None
        is_near = state.goal is not None and state.to_go_s is not None and state.to_go_s < _NEAR_S
        if first.is_held_up:
            self._came_at = inf
        elif is_near or state.cell == floor.cell_of(first.drop_off):
            self._came_at = min(self._came_at, now)
        self._turn_began_at = min(self._turn_began_at, now if is_turned_back else self._came_at)
        stuck_at = inf if other.chute == first.chute else self._came_at + _STUCK_S
        ends_at = self._turn_began_at + _TURN_S
        self.due = min((at for at in (stuck_at, ends_at) if at > now), default=inf)
        if other not in self._put_off:
            return is_turned_back or now >= stuck_at
        # A robot that is on its way to the chute tries it first.
        is_silent = session is not None and session.station == first.chute and session.silent_s >= SILENT_S
        is_blocked = first.is_waiting or is_silent or now >= stuck_at
        is_over = now >= ends_at and is_blocked and not first.needs_charge
        return is_over and spare_charge.affords_a_question(self._context, state, other.drop_off)

    def end(self, state: VehicleState, lift_ends_in_s: float) -> tuple[Cell, float]:
        """Where the deck will be empty, and in how long. The state's `deck` is the first parcel."""
        context, floor, label = self._context, self._context.floor, state.deck
        assert label is not None
        cell = floor.cell_of(drop_off(floor, label.eject))
        if cell in (state.goal, state.cell) or not floor.has(label.induct):
            to_go_s = state.to_go_m / state.speed_m_s if state.to_go_s is None else state.to_go_s
        elif state.dropped:  # the vehicle has no route yet, from a chute or from the belt
            to_go_s = context.travel.between_s(state.cell, cell, state.speed_m_s)
        else:
            to_go_s = context.travel.from_induct_s(label.induct, cell, state.speed_m_s)
        is_dropping = state.handling and state.cell == cell
        first_s = max(0.0, lift_ends_in_s) + (0.0 if is_dropping else to_go_s + context.handling_s)
        cell, rest_s = self.rest(state) or (cell, 0.0)
        return cell, first_s + rest_s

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
