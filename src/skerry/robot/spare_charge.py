"""What is left of a robot's battery beyond the way to a charger, and what the robot may spend that on.

The guard loads a robot only if it will reach the eject station with the battery's *allowance* to spare. That
pays for standing there, and a part of it, the *reserve*, is kept for a detour to another charger.
A robot takes a further parcel only if it has that allowance beyond the longest tour that could come of it.
"""

from math import inf

from msgspec.structs import replace

from skerry.floors import guard
from skerry.floors.floor import Cell
from skerry.floors.next_door import NEXT_DOOR_STAY_S
from skerry.model.node_names import Kind, NodeId
from skerry.model.ports import Docking, NodeContext, VehicleState
from skerry.net.dock import LONGEST_DWELL_S

_LOW = 0.03  # of a battery, for the queues at the berth and at a charger
_EMPTY = 1e-6  # at 0 it would not drive
_NEARLY_FULL = 0.98
_TOP_UP_BELOW, _TOP_UP_TO = 0.75, 2.0  # times the allowance
_WAITING_BELOW = 1.25  # a solid robot that only waits sets off sooner, since the charger may have a queue


def is_low(context: NodeContext, state: VehicleState) -> bool:
    """Too little to wait for a ledger that can't commit."""
    return _spare(context, state) <= _LOW


def cannot_wait(context: NodeContext, state: VehicleState) -> bool:
    """Too little to wait for a blocked chute, on a floor where it has to be empty to reach a charger."""
    return not context.floor.carriers_may_charge and is_low(context, state)


def must_stand(context: NodeContext, state: VehicleState) -> bool:
    """Too little to keep stepping aside and queueing again, which takes far more than standing."""
    battery = context.equipment.battery
    return battery is not None and _spare(context, state) <= battery.allowance


def is_spent(context: NodeContext, state: VehicleState) -> bool:
    """Too little even to stand any longer."""
    battery = context.equipment.battery
    return battery is not None and _spare(context, state) <= min(_LOW, battery.reserve)


def lasts_by_way_of(context: NodeContext, state: VehicleState, station: NodeId, stay_s: float) -> bool:
    """To that station and on to a charger. It takes more to leave a charger, or the robot would turn back."""
    if (battery := context.equipment.battery) is None:
        return True
    floor = context.floor
    cell = floor.cell_of(station)
    there_s = floor.drive_m(origin=state.cell, goal=cell) / state.speed_m_s * context.equipment.traffic_factor
    kept = battery.reserve + (battery.allowance if state.docking is Docking.ON_CHARGER else 0.0)
    return _spare(context, state, cell) > battery.used(there_s, stay_s) + kept


def affords_round_trip(context: NodeContext, state: VehicleState, round_trip_s: float, stay_s: float) -> bool:
    """And still has its allowance when it is back."""
    battery = context.equipment.battery
    return battery is None or _spare(context, state) > battery.used(round_trip_s, stay_s) + battery.allowance


def affords_a_question(context: NodeContext, state: VehicleState, chute: NodeId) -> bool:
    """At that other chute."""
    there = context.floor.cell_of(chute)
    round_trip_s = drive_s(context, state, state.cell, there) + drive_s(context, state, there, state.cell)
    return affords_round_trip(context, state, round_trip_s, NEXT_DOOR_STAY_S)


def must_top_up(context: NodeContext, state: VehicleState, chute: NodeId, *, is_waiting: bool) -> bool:
    """A carrier has used up too much of its allowance to go on to that chute, or to wait for it."""
    if not context.floor.carriers_may_charge:
        return False
    least = _WAITING_BELOW if is_waiting and context.equipment.is_solid else _TOP_UP_BELOW
    return _allowances_at(context, state, chute) < least and state.charge < _NEARLY_FULL


def would_run_flat(context: NodeContext, state: VehicleState, chute: NodeId) -> bool:
    """It can reach a charger now, but not by way of that chute."""
    is_short = _allowances_at(context, state, chute) < 0 < _spare(context, state)
    return is_short and must_top_up(context, state, chute, is_waiting=False)


def may_top_up(context: NodeContext, state: VehicleState) -> bool:
    """It could have to, if it were sent to some chute."""
    if (battery := context.equipment.battery) is None or not context.floor.carriers_may_charge:
        return False
    working_s = _any_errand_s(context, state.cell, state.speed_m_s)
    return state.charge < battery.used(working_s) + _TOP_UP_TO * battery.allowance


def affords_another_parcel(context: NodeContext, state: VehicleState, end: Cell, tour_s: float) -> bool:
    """The guard for a robot that has parcels already, and would be rid of those at `end` in so long."""
    if (battery := context.equipment.battery) is None:
        return True
    working_s = tour_s + _any_errand_s(context, end, state.speed_m_s)
    return state.charge >= battery.used(working_s, LONGEST_DWELL_S) + battery.allowance


def less_the_rest(context: NodeContext, state: VehicleState, end: Cell, rest_s: float) -> VehicleState:
    """The report, less the charge for the rest of a tour, unless the robot can charge on the way."""
    if (battery := context.equipment.battery) is None or context.floor.carriers_may_charge:
        return state
    left = _spare(context, state, end) - battery.used(rest_s)
    return replace(state, charge=max(left, min(state.charge, _EMPTY)))


def _any_errand_s(context: NodeContext, cell: Cell, speed_m_s: float) -> float:
    """To any chute, and on to a charger. None is farther than by way of an induct station."""
    floor = context.floor
    induct = Kind.INDUCT + int(floor.to_inducts[cell].argmin())
    errand_s = guard.longest_errand_s(floor, context.equipment, context.handling_s, induct, speed_m_s)
    return context.travel.to_induct_s(cell, induct, speed_m_s) + errand_s


def has_topped_up(context: NodeContext, state: VehicleState, chute: NodeId) -> bool:
    return _allowances_at(context, state, chute) >= _TOP_UP_TO or state.charge >= _NEARLY_FULL


def drive_s(context: NodeContext, state: VehicleState, origin: Cell, goal: Cell) -> float:
    return context.travel.between_s(origin, goal, state.speed_m_s)


def _allowances_at(context: NodeContext, state: VehicleState, chute: NodeId) -> float:
    if (battery := context.equipment.battery) is None or not context.floor.has(chute):
        return inf
    cell = context.floor.cell_of(chute)
    used = battery.used(drive_s(context, state, state.cell, cell) + context.handling_s)
    return (_spare(context, state, cell) - used) / battery.allowance


def _spare(context: NodeContext, state: VehicleState, cell: Cell | None = None) -> float:
    """The charge beyond what it takes to plug in at the charger nearest to that cell, or to the robot."""
    if (battery := context.equipment.battery) is None:
        return inf
    drives_s = context.travel.to_chargers_s(state.cell if cell is None else cell, state.speed_m_s)
    return state.charge - battery.used(min(drives_s.tolist(), default=0.0), battery.plug_s)
