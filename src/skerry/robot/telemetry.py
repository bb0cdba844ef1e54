"""Makes the robot's status reports (`model.telemetry`)."""

from skerry.model.ports import Docking, NodeContext, VehicleState
from skerry.model.telemetry import TICK_S, TICKS, Activity, RobotReport


class Reporter:
    """Packs the vehicle's state into a report."""

    def __init__(self, context: NodeContext, incarnation: int) -> None:
        self._context = context
        # The incarnation is random. Starting the clock from it keeps two incarnations' stamps far apart.
        self._first_tick, self._incarnation = divmod(incarnation, 256)

    def packed(self, state: VehicleState, drained: bool, now: float) -> bytes:
        return RobotReport(
            robot=self._context.me,
            stamp=(self._first_tick + int(now / TICK_S)) % TICKS,
            incarnation=self._incarnation,
            charge=state.charge if self._context.equipment.battery else None,
            cell=state.cell,
            loaded=state.deck is not None,
            activity=_activity(state, drained),
        ).pack()


def _activity(state: VehicleState, drained: bool) -> Activity:
    if state.charge <= 0:
        return Activity.FLAT
    if state.halted:
        return Activity.ESTOPPED
    if state.handling:
        return Activity.HANDLING
    if state.docking is Docking.ON_CHARGER:
        return Activity.CHARGING
    if state.docking in (Docking.WAITING_FOR_BERTH, Docking.WAITING_FOR_CHARGER):
        return Activity.QUEUING
    if state.goal is not None:
        return Activity.DRIVING
    return Activity.DRAINED if drained else Activity.IDLE
