"""Which chute a carrier is bound for, which is the one on the label until a chute says otherwise.

No robot is on the wire, so only a chute can tell it where else to go:

    that chute                    the carrier
    names another                 drives there
    can't take it, nor can any    waits off the lanes, and comes back to ask again
    is silent, cut off or removed asks the way at another chute, and goes farther if that is dead too
    is crowded, or reported full  asks the way at another chute, if robots are solid (`crowds.py`)

A solid carrier whose task has several chutes does its waiting at a chute that is clear of its own, and asks
there. So no crowd gathers while they are all blocked, and each carrier soon learns when one has been emptied.

Each of those may take more charge than the robot had in hand when it was loaded. So it then charges first,
with the parcel aboard. No promise rests on any of this: a chute unloads only with the ledger's permit.
"""

from functools import partial
from math import inf

from msgspec.structs import replace

from skerry.floors.floor import Cell, Floor
from skerry.floors.next_door import ASK_NEXT_DOOR_S, NEXT_DOOR_STAY_S, places_to_ask
from skerry.model.node_names import Kind, NodeId, kind_of
from skerry.model.ports import Label, Load, NodeContext, VehicleState
from skerry.model.strategy import Bidder, ChuteNews
from skerry.net.dock import AVOID_MAX, Directions
from skerry.robot import spare_charge
from skerry.robot.crowds import Crowds
from skerry.robot.dock_session import SILENT_S, DockSession
from skerry.robot.outcome_trip import OutcomeTrip
from skerry.robot.store import RobotStore

_PASS_OVER_S = 10.0  # in place of `ASK_NEXT_DOOR_S`, the first time, if the task has other chutes
_ASK_AGAIN_S = 3.0
_COME_BACK_S = (10.0, 20.0)  # in place of that where each question takes a turn in the berth
_AVOIDED_S = 120.0
_DRIVE_MARGIN = 1.5
_LINE_S = 30.0


def drop_off(floor: Floor, chute: NodeId) -> NodeId:
    """Where a parcel is to go. If this robot's plan lacks its eject station, another will either give the
    robot a newer plan, or send the parcel to its reject lane."""
    return chute if floor.has(chute) else floor.eject_ids[0]


class Course:
    """For one parcel."""

    def __init__(self, context: NodeContext, store: RobotStore, bidder: Bidder, label: Label) -> None:
        self._context = context
        self._store = store
        self._bidder = bidder
        self.label = label
        self.chute = store.chute(label)
        self.neighbour: NodeId | None = None
        """Where it is going to ask the way, or is asking."""
        self.outcome_trip: OutcomeTrip | None = None
        """Once a chute has held it."""
        self._needs_charge = store.needs_charge(label.task)
        self.crowded: frozenset[Cell] = frozenset()
        """What its routes are to go round."""
        self._left: DockSession | None = None  # at its chute, to ask the way
        self._waits_until = self._avoids_until = self._stays_until = -inf
        self._waits_at: NodeId | None = None  # where it is to ask again, while it keeps clear of its chute
        self._turn_back_at = self._unanswered_since = inf
        self._is_unanswered = False  # by the chute's last word, it can't reach the ledger
        self._avoid: tuple[NodeId, ...] = ()
        self._crowds = Crowds(context, partial(store.chutes, label.task))
        self._asks = 0  # about this chute
        self._asked_after_s = 0.0  # of its silence
        self._asks_in_vain = 0  # which of the near places it tries first
        self._untried: list[NodeId] = []  # where it goes on to, if the neighbour is silent
        self._neighbour_is_silent = False
        self._is_silent = True  # its own chute was, when it left. If not, the fault may be the ledger's

    @property
    def drop_off(self) -> NodeId:
        return drop_off(self._context.floor, self.chute)

    @property
    def needs_charge(self) -> bool:
        return self._needs_charge and self._context.floor.carriers_may_charge

    @needs_charge.setter
    def needs_charge(self, needs_charge: bool) -> None:
        self._needs_charge = needs_charge
        self._store.keep_needs_charge(self.label.task, needs_charge)

    @property
    def is_waiting(self) -> bool:
        return self._waits_until > -inf

    @property
    def is_held_up(self) -> bool:
        return self.is_waiting or self.needs_charge or self.neighbour is not None

    @property
    def due(self) -> float:
        return self._waits_until if self.is_waiting else self._turn_back_at

    def avoid(self, here: NodeId, now: float) -> tuple[NodeId, ...]:
        """The chutes that it has lately found silent."""
        return tuple(chute for chute in self._avoid if chute != here) if now < self._avoids_until else ()

    def load(self, state: VehicleState) -> Load:
        return next(load for load in state.loads if load.label == self.label)

    def relabelled(self, state: VehicleState) -> VehicleState:
        """The report with this parcel as its `deck`, as if the label named the station to which it goes."""
        floor = self._context.floor
        station = floor.station_at(state.cell) if state.handling and self.load(state).is_lifted else None
        if station is not None and kind_of(station) is Kind.EJECT:  # it may have lost its disk in the drop
            self._end_detour()
            self.chute, self.needs_charge = station, False
        goal = self.chute if self.neighbour is None else self.neighbour
        label = self.label if self.label.eject == goal else replace(self.label, eject=goal)
        return state if state.deck == label else replace(state, deck=label)

    def on_planned(self, chute: NodeId) -> None:
        """The station that loads the robot has chosen this chute, for the sake of the tour."""
        if chute != self.chute and kind_of(chute) is Kind.EJECT:
            self.chute = chute
            self._store.keep_chute(self.label.task, chute)

    def on_put_off(self, session: DockSession | None) -> None:
        """The robot turns to another parcel. Back at a silent chute, its patience goes on."""
        if session and (session.station, session.task) == (self.chute, self.label.task):
            self._left = session if session.silent_s >= SILENT_S else None
        self._end_detour()
        self._waits_at, self.needs_charge = None, False

    def on_taken_up(self, state: VehicleState, now: float, *, asks_here: bool) -> None:
        """The robot turns from another parcel to this one. It may ask the way at the chute where it is."""
        context, here = self._context, self._context.floor.station_at(state.cell)
        self._end_detour()
        if here != self.chute:
            self.needs_charge = spare_charge.must_top_up(context, state, self.chute, is_waiting=False)
            if asks_here and here in context.floor.eject_ids and not self.needs_charge:
                self._sets_off_for(here, state, now)

    def step(self, state: VehicleState, now: float) -> bool:
        """Ends a wait, a question or a charge that is over. True if anything has changed."""
        floor = self._context.floor
        if self.needs_charge and spare_charge.has_topped_up(self._context, state, self.chute):
            self.needs_charge = False
        elif now >= self._turn_back_at and self._neighbour_is_silent and self._asks_further(state, now):
            pass
        elif now >= self.due or (self.neighbour is not None and not floor.has(self.neighbour)):
            self._waits_at = self._waits_at if self.is_waiting else None
            self._asks_in_vain += self.neighbour is not None
            self._end_detour()
            if self._waits_at != self.chute:
                self._sets_off_for(self._waits_at, state, now)
        else:
            return self._asks_for_a_chute(state, now)
        self._asks_for_a_chute(state, now)
        return True

    def _asks_for_a_chute(self, state: VehicleState, now: float) -> bool:
        """In place of one that has been removed. Only the ledger knows whether the task has another."""
        floor = self._context.floor
        if self.chute not in floor.removed or self.is_held_up:
            return False
        other = floor.eject_ids[self._asks_in_vain % len(floor.eject_ids)]
        if goes := not self._asks or spare_charge.affords_a_question(self._context, state, other):
            self._ask_at(other, state, now)
        return goes

    def charger(self, state: VehicleState, wished: Cell | None) -> Cell:
        """The bidder knows which are free, so the nearest only stands in for its choice."""
        if wished is not None:
            return wished
        drives_s = self._context.travel.to_chargers_s(state.cell, state.speed_m_s)
        return self._context.floor.chargers[int(drives_s.argmin())]

    def session_at(self, station: NodeId, now: float) -> DockSession:
        """Back at its own chute, the robot's patience goes on from where it was."""
        if station == self.neighbour:
            self._neighbour_is_silent = True
            self._turn_back_at = min(self._turn_back_at, now + NEXT_DOOR_STAY_S)
        elif (left := self._left) and left.station == station:
            self._left, self._asked_after_s = None, self._asked_after_s + now - left.due
            left.interrupt()
            return left
        return DockSession(station, self.label.task, now)

    def on_hold(self, now: float, *, is_unanswered: bool) -> None:
        if self.neighbour is None and is_unanswered:
            self._unanswered_since = min(self._unanswered_since, now)
        self._is_unanswered, self._neighbour_is_silent = is_unanswered, False

    def on_asking_elsewhere(self) -> None:
        """An induct station can tell it the way too. Back from there, it first tries its own chute again."""
        self._unanswered_since, self._is_unanswered = inf, False

    def leaves_to_ask(self, session: DockSession, state: VehicleState, now: float) -> bool:
        """Called while it waits at a chute. True if it now sets off to ask the way."""
        floor, has_others = self._context.floor, self._store.has_other_chutes(self.label.task)
        if session.station != self.chute or state.held:
            return False
        unanswered_s = now - self._unanswered_since if self._is_unanswered else 0.0
        self._asked_after_s = min(self._asked_after_s, session.silent_s)
        in_vain_s = max(session.silent_s - self._asked_after_s, unanswered_s)
        if in_vain_s < (_PASS_OVER_S if has_others and not self._asks else ASK_NEXT_DOOR_S):
            return False
        self._asked_after_s, self._unanswered_since = session.silent_s, inf
        near, far = places_to_ask(floor, self.chute, self._store.chutes(self.label.task))
        first = self._asks_in_vain % max(len(near), 1)
        self._untried = [*near[first:], *near[:first], *(far if in_vain_s >= ASK_NEXT_DOOR_S else ())]
        self._is_silent = session.silent_s >= SILENT_S
        if leaves := self._asks_further(state, now):
            self._left = session
        return leaves

    def _asks_further(self, state: VehicleState, now: float) -> bool:
        """Sets off for the next place that it has the charge for, if there is one."""
        while self._untried:
            other = self._untried.pop(0)
            if self._context.floor.has(other) and spare_charge.affords_a_question(
                self._context, state, other
            ):
                self._ask_at(other, state, now)
                return True
        return False

    def on_told(self, chute: NodeId, state: VehicleState) -> None:
        """An induct station has said where the parcel is bound."""
        self._change_to(chute)
        self._end_detour()
        self.needs_charge = spare_charge.must_top_up(self._context, state, chute, is_waiting=False)

    def _change_to(self, chute: NodeId) -> None:
        self._context.recorder.count("robot_changed_chute")
        self.chute, self._left, self._asked_after_s, self._unanswered_since = chute, None, 0.0, inf
        self._asks = self._asks_in_vain = 0
        self._store.keep_chute(self.label.task, chute)

    def on_directions(self, station: NodeId, directions: Directions, state: VehicleState, now: float) -> None:
        context = self._context
        if directions.is_blocked and context.equipment.is_solid:
            self._bidder.report_chute(station, ChuteNews.BLOCKED, now)
        if directions.is_blocked and self._minds_crowds:
            self._crowds.leave(station)
        self.on_hold(now, is_unanswered=not directions.by_ledger)
        if directions.by_ledger:
            self._unanswered_since = inf
            self._crowds.heeds_a_block |= directions.must_wait or directions.chute != self.chute
        if directions.by_ledger and directions.chute != self.chute:
            self._change_to(directions.chute)
        self._asks_in_vain += self.neighbour is not None and not directions.by_ledger
        self._end_detour()
        keeps_clear = self._left is None and self._minds_crowds and self._has_to_keep_clear(directions, now)
        self._waits_at = station if keeps_clear else None
        if self.chute == station or self._waits_at is not None or self.chute in context.floor.removed:
            context.recorder.count("robot_waits_for_chute")
            has_lines = context.equipment.has_lines
            self._waits_until = now + (context.random.uniform(*_COME_BACK_S) if has_lines else _ASK_AGAIN_S)
        self.needs_charge = self._left is None and spare_charge.must_top_up(
            context, state, self.chute, is_waiting=self.is_waiting
        )
        if keeps_clear and directions.is_blocked and not self.needs_charge:
            other = self._crowds.where_to_ask(self.chute, state.cell)
            if other is not None and self._crowds.is_clear(other):
                self._sets_off_for(other, state, now)

    def avoids_a_crowd(self, state: VehicleState, exact_cell: Cell, now: float) -> bool:
        """True if it now sets off to ask the way."""
        is_busy = self.is_held_up or state.handling or state.held
        if is_busy or now < self._stays_until or not self._minds_crowds:
            return False
        news = self._bidder.news_of(self.chute, now)
        if not self._crowds.heeds(news, self.chute, state, exact_cell):
            if not self._crowds.finds_no_place(self.chute, state, exact_cell, now):
                return False
            if news is None:
                self._bidder.report_chute(self.chute, ChuteNews.CROWDED, now)
        self._stays_until = now + _ASK_AGAIN_S
        if news is not ChuteNews.BLOCKED and not self._crowds.gives_way(self.chute, now):
            return False
        self._crowds.leave(self.chute)
        return self._sets_off_for(self._crowds.where_to_ask(self.chute, exact_cell), state, now)

    def on_restart(self, state: VehicleState) -> None:
        """Its disk may be old or empty, and it may have stood for long."""
        if not (state.handling or state.held) and spare_charge.would_run_flat(
            self._context, state, self.chute
        ):
            self.needs_charge = True

    def on_plan(self) -> None:
        self._crowds.on_plan()
        self.crowded = frozenset()

    def _has_to_keep_clear(self, directions: Directions, now: float) -> bool:
        is_crowded = self._bidder.news_of(self.chute, now) is ChuteNews.CROWDED and not directions.is_blocked
        return directions.must_wait or (is_crowded and self._crowds.still_gives_way(self.chute, now))

    @property
    def _minds_crowds(self) -> bool:
        context = self._context
        has_a_choice = self._store.has_other_chutes(self.label.task) and context.floor.has(self.chute)
        return has_a_choice and context.equipment.is_solid

    def _sets_off_for(self, other: NodeId | None, state: VehicleState, now: float) -> bool:
        """To ask the way there, if it can."""
        context = self._context
        if other is None or not context.floor.has(other):
            return False
        if can_go := spare_charge.affords_a_question(context, state, other):
            self._head_for(other, state, now)
        return can_go

    def _ask_at(self, neighbour: NodeId, state: VehicleState, now: float) -> None:
        """Its own chute can't tell it the way."""
        self._head_for(neighbour, state, now)
        self._asks += 1
        self._avoid = (*self.avoid(self.chute, now), *[self.chute] * self._is_silent)[-AVOID_MAX:]
        self._avoids_until = self._turn_back_at + _AVOIDED_S

    def _head_for(self, neighbour: NodeId, state: VehicleState, now: float) -> None:
        context = self._context
        context.recorder.count("robot_asked_next_door")
        drive_s = spare_charge.drive_s(context, state, state.cell, context.floor.cell_of(neighbour))
        self.neighbour, self._waits_until, self._neighbour_is_silent = neighbour, -inf, False
        self.crowded = self._crowds.cells_to_avoid(neighbour)
        self._turn_back_at = now + _DRIVE_MARGIN * drive_s + _LINE_S + NEXT_DOOR_STAY_S

    def _end_detour(self) -> None:
        self.neighbour, self._turn_back_at, self._waits_until = None, inf, -inf
        self.crowded = self._crowds.cells_to_avoid(self.chute)
        self._untried.clear()
        self._crowds.set_off()
