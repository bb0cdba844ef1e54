"""What a robot reports of itself, for people to look at (`model.telemetry`)."""

from skerry.model import formats
from skerry.model.cell import Cell
from skerry.model.ports import Docking, NodeContext, VehicleState
from skerry.model.real_hardware import Real
from skerry.model.telemetry import TICK_S, TICKS, Activity, RobotReport
from skerry.model.vehicle_faults import VehicleFault


class Reporter:
    """Makes one robot's reports from its vehicle's state."""

    def __init__(self, context: NodeContext, incarnation: int) -> None:
        self._context = context
        # The incarnation is random. Starting the clock from it keeps two incarnations' stamps far apart.
        self._first_tick, self._incarnation = divmod(incarnation, 256)

    def unplaced(self, fault: VehicleFault, now: float) -> bytes:
        """For a vehicle that has yet to give its first state."""
        head = self._context.me, self._stamp(now), self._incarnation
        report = RobotReport(*head, None, 0, False, Activity.IDLE, fault=fault, placed=False)
        return report._replace(site_is_real=self._site_is_real, highest_level=formats.PROTOCOL_LEVEL).pack()

    def packed(
        self,
        state: VehicleState,
        drained: bool,
        now: float,
        held_up: bool,
        fault: VehicleFault | None,
        waits_at: Cell | None = None,
    ) -> bytes:
        activity = _activity(state, drained)
        if activity is Activity.QUEUING and fault is VehicleFault.BLOCKED:  # by the one before it in the line
            fault = None
        return RobotReport(
            robot=self._context.me,
            stamp=self._stamp(now),
            incarnation=self._incarnation,
            charge=state.charge if self._context.equipment.battery else None,
            cell=state.cell,
            loaded=state.deck is not None,
            activity=activity,
            held_up=held_up,
            waits_at=waits_at,
            fault=fault,
            site_is_real=self._site_is_real,
            highest_level=formats.PROTOCOL_LEVEL,
            orders=self._context.orders.digest,
        ).pack()

    @property
    def _site_is_real(self) -> bool:
        return self._context.hardware.real is Real.VEHICLES

    def _stamp(self, now: float) -> int:
        return (self._first_tick + int(now / TICK_S)) % TICKS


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
    if drained:
        return Activity.DRAINED
    return Activity.IDLE if state.deck is None else Activity.QUEUING
