"""Names what keeps a vehicle from working: once in the log, and in the robot's reports while it lasts.

A cause is named only once it has lasted a few seconds, since a vehicle that starts passes through several.
"""

import logging
from math import inf
from typing import NamedTuple

from skerry.model.vehicle_faults import VehicleFault
from skerry.runtime.drivers.vda5050.state import State, VehicleError

log = logging.getLogger(__name__)

_PATIENCE_S = 4.0
_EVENTS = {
    VehicleFault.BROKER: "broker_unreachable",
    VehicleFault.TLS: "broker_unreachable",
    VehicleFault.LOGIN: "broker_unreachable",
    VehicleFault.SILENT: "vehicle_unplaced",
    VehicleFault.OFFLINE: "vehicle_unplaced",
    VehicleFault.NOT_LOCALIZED: "vehicle_unplaced",
    VehicleFault.WRONG_MAP: "vehicle_unplaced",
    VehicleFault.OFF_THE_FLOOR: "vehicle_unplaced",
    VehicleFault.NO_HEADWAY: "vehicle_stalled",
    VehicleFault.LOAD_SENSOR: "load_sensor_disagrees",
}
_ALREADY_OLD = (VehicleFault.BLOCKED, VehicleFault.NO_HEADWAY, VehicleFault.LOAD_SENSOR, VehicleFault.REFUSES)


class Finding(NamedTuple):
    fault: VehicleFault
    why: str


class Diagnosis:
    def __init__(self) -> None:
        self.named: Finding | None = None
        self._found: Finding | None = None
        self._since = self._found_at = inf  # of any cause, and of that one
        self._errors: set[VehicleError] = set()
        self._remarks: set[str] = set()

    def note(self, finding: Finding | None, state: State | None, now: float) -> None:
        self._since = min(self._since, now) if finding else inf
        if finding != self._found:
            self._found, self._found_at = finding, now
        has_lasted = now >= (self._found_at if self.named else self._since) + _PATIENCE_S
        if finding is None:
            if self.named:
                log.info("vehicle_fault_ended", extra={"fault": self.named.fault})
            self.named = None
        elif finding != self.named and (has_lasted or finding.fault in _ALREADY_OLD):
            self.named, at_m = finding, state.at_m if state else None
            fields = finding._asdict() | {"at_m": None if at_m is None else (at_m.real, at_m.imag)}
            log.warning(_EVENTS.get(finding.fault, "vehicle_fault"), extra=fields)

    def note_errors(self, state: State) -> None:
        for error in set(state.errors) - self._errors:
            log.warning("vehicle_error", extra={"type": error.error_type, "why": error.error_description})
        self._errors = set(state.errors)

    def note_shortfalls(self, remarks: set[str]) -> None:
        for remark in remarks - self._remarks:
            log.warning("factsheet_not_met", extra={"why": remark})
        self._remarks = remarks


def of_its_mode(state: State) -> Finding | None:
    """An emergency stop is no fault of the vehicle's, and its reports say so already."""
    if not state.is_automatic:
        return Finding(VehicleFault.NOT_AUTOMATIC, f"its operatingMode is {state.operating_mode}")
    if state.needs_a_person:
        return Finding(VehicleFault.FATAL_ERROR, errors_of(state))
    return Finding(VehicleFault.PAUSED, "it says that it is paused") if state.paused else None


def of_its_position(state: State, map_id: str, *, is_on_the_map: bool) -> Finding:
    """For a vehicle that has no cell."""
    if state.at_m is None:
        unknown = Finding(VehicleFault.NOT_LOCALIZED, "its state has no initialized agvPosition")
        return of_its_mode(state) or unknown
    if not is_on_the_map:
        return Finding(VehicleFault.WRONG_MAP, f"its mapId is {state.map_id!r}, but map_id is {map_id!r}")
    why = "its position is not on the map's floor: move it there, or check origin_m"
    return Finding(VehicleFault.OFF_THE_FLOOR, why)


def errors_of(state: State) -> str:
    return "it reports " + (", ".join(sorted({error.error_type for error in state.errors})) or "no error")
