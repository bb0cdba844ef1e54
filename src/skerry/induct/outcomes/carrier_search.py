"""Finds out whether a very late carrier is still on its way, as in a jam, where no dock can hear it.

A robot's status reports reach whichever induct station is nearest, so all are asked. The reports come by
radio and may be forged. So they only put a void off, by `InductConfig.standstill_max_s` at most.
"""

from math import inf

from skerry.fleet_orders.station import StationOrders
from skerry.induct.fleet_sightings import Telemetry
from skerry.model.node_names import NodeId
from skerry.model.ports import NodeContext
from skerry.model.telemetry import SILENT_AFTER_S, Activity, RobotReport, Sighting
from skerry.model.vehicle_faults import VehicleFault
from skerry.net.wire.messages import AskRobotReport, PassedOnReport, Wire

_ASK_EVERY_S = 10.0


def is_on_its_way(report: RobotReport) -> bool:
    """A station that is cut off from those that have saved a pause learns of that only from such reports."""
    if report.shown_activity is Activity.PAUSED:
        return True
    is_busy = report.held_up or report.activity in (Activity.DRIVING, Activity.CHARGING)
    can_drive = report.fault in (None, VehicleFault.BLOCKED)
    return is_busy and can_drive and report.activity is not Activity.FLAT


class CarrierSearch:
    def __init__(self, context: NodeContext, wire: Wire, telemetry: Telemetry, orders: StationOrders) -> None:
        self.orders = orders
        """A pause may explain why a carrier is not found."""
        self._context = context
        self._wire = wire
        self._telemetry = telemetry
        self._asked: set[NodeId] = set()
        self._ask_again_at = -inf

    def fresh_sighting(self, robot: NodeId, now: float) -> Sighting | None:
        """Call it again for what the other stations have."""
        self._ask(robot, now)
        return self._fresh_here(robot, now)

    def on_ask(self, station: NodeId, ask: AskRobotReport, now: float) -> None:
        if sighting := self._fresh_here(ask.robot, now):
            self._wire.send(station, PassedOnReport(sighting.report.pack(), max(0.0, now - sighting.made_by)))

    def _fresh_here(self, robot: NodeId, now: float) -> Sighting | None:
        sighting = self._telemetry.robots.get(robot)
        return sighting if sighting and now < sighting.made_by + SILENT_AFTER_S else None

    def _ask(self, robot: NodeId, now: float) -> None:
        if now >= self._ask_again_at:
            self._asked, self._ask_again_at = set(), now + _ASK_EVERY_S
        if robot not in self._asked:
            self._asked.add(robot)
            for station in self._context.floor.induct_ids:
                if station != self._context.me:
                    self._wire.send(station, AskRobotReport(robot))
