"""What keeps a vehicle from sharing a floor by its scanner alone (docs/scanners.md), and what to do then."""

from collections.abc import Iterator

from skerry.floors.floor import Floor
from skerry.model.safe_speeds import SafeSpeeds
from skerry.runtime.drivers.vda5050.factsheet import Factsheet

_OPTIONAL_FIELDS = {
    "maxSpeed": "creep into a crossing",
    "orientation": "back away from another",
    "theta": "be turned on the spot",
}
_ANOTHER = "Have its maker enable that, or give it a floor of its own"
_ROUNDING = 1e-6


def unfitness(sheet: Factsheet, speeds: SafeSpeeds, floor: Floor) -> Iterator[str]:
    """A figure that the factsheet leaves out rules nothing out."""
    for field, need in _OPTIONAL_FIELDS.items():
        if not sheet.supports(field):
            yield f"it takes no {field} in an order, so it can't {need}. {_ANOTHER}"
    if {*sheet.type_specification.navigation_types} == {"PHYSICAL_LINE_GUIDED"}:
        yield f"it follows a physical line, so it takes no nodes between the layout's own. {_ANOTHER}"
    body, scanner = sheet.physical_parameters, speeds.scanner
    if body.speed_min > (least_m_s := min(speeds.crawl_m_s, speeds.reverse_m_s)):
        yield (
            f"its speedMin is {body.speed_min:g}, and it has to keep to {least_m_s:.2f} m/s. "
            "Lower equipment.scanner.top_m_s, or widen its fields"
        )
    if (
        0
        < (side_m := min(filter(None, (body.width, body.length)), default=0))
        < scanner.smallest_m - _ROUNDING
    ):
        yield f"it measures only {side_m:g} m. Lower equipment.scanner.least_body_m to that"
    if body.acceleration_max > speeds.accel_m_s2 + _ROUNDING:
        yield f"its accelerationMax is {body.acceleration_max:g}. Raise equipment.accel_m_s2 to that"
    if 0 < (brake := abs(body.deceleration_max)) < scanner.brake_m_s2:
        yield f"its decelerationMax is {brake:g}. Lower equipment.scanner.brake_m_s2 to that"
    if (size_m := max(body.width, body.length)) > scanner.body_m:
        yield f"it measures {size_m:g} m. Raise equipment.scanner.body_m to that"
    for edge in floor.tracks.edges if floor.tracks else ():
        if not edge.is_gone and (edge.orientation or edge.orientation_type == "GLOBAL"):
            yield (
                f"the layout's edge {edge.id} asks for an orientation, and vehicles with scanners face "
                "along each track. Take that out of the layout"
            )
            break
