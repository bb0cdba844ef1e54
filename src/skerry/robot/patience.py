"""For how long a carrier waits at a chute that doesn't answer, before it uses the reject lane."""

from skerry.floors.floor import Floor
from skerry.model.ports import Docking, NodeContext, VehicleState
from skerry.robot import spare_charge
from skerry.robot.dock_session import SILENT_S, DockSession

_OUTWAITING = 1.5


def patience_s(session: DockSession, setting_s: float) -> float:
    """A station that answered may hold a permit, so the task would end `unconfirmed` if the robot gave up
    just before it was back. So the robot tries to wait longer than the ledger does."""
    return setting_s * (_OUTWAITING if session.was_answered else 1)


def gives_up(
    context: NodeContext, session: DockSession, state: VehicleState, setting_s: float, in_line_s: float
) -> bool:
    """One that keeps the berth counts all its time in the line, or those behind it would run flat.

    One that is halted can't use the reject lane, so it goes on greeting the station, which may come back.
    """
    if state.halted:
        return False
    limit_s = patience_s(session, setting_s)
    has_waited = in_line_s >= limit_s and (
        spare_charge.must_stand(context, state) or cannot_step_aside(context.floor, state)
    )
    must_leave = has_waited or spare_charge.is_spent(context, state)
    return session.silent_s >= limit_s or (must_leave and session.silent_in_turn_s >= SILENT_S)


def cannot_step_aside(floor: Floor, state: VehicleState) -> bool:
    """A carrier that left a berth in a one-way aisle would be taken for lost before it was back."""
    is_in_berth = state.docking is Docking.IN_BERTH
    return state.deck is not None and is_in_berth and not floor.has_room_beside(state.cell)
