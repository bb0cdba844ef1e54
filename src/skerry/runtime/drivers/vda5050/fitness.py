"""What keeps a vehicle from sharing a floor by its scanner alone (docs/scanners.md), and what to do then."""

from collections.abc import Iterator

from skerry.floors.floor import Floor
from skerry.floors.scanner_tracks import objections_to
from skerry.floors.waypoints import node_at
from skerry.model.safe_speeds import SafeSpeeds
from skerry.runtime.drivers.vda5050.outline import sizes_m
from skerry.runtime.drivers.vda5050.writer import Writer

_OPTIONAL_FIELDS = {
    "maxSpeed": "creep into a crossing",
    "orientation": "back away from another",
    "theta": "be turned on the spot",
}
_ANOTHER = "Have its maker enable that, or give it a floor of its own"
_ROUNDING = 1e-6


def unfitness(writer: Writer, speeds: SafeSpeeds, floor: Floor) -> Iterator[str]:
    """A figure that the factsheet leaves out rules nothing out."""
    sheet, belts = writer.sheet, (node_at(floor, floor.cell_of(belt)) for belt in floor.induct_ids)
    loads = sheet.load_sets_of([writer.parameters.of("pick", "", belt).get("loadType") for belt in belts])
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
    for load in loads:
        if 0 < (brake := abs(load.deceleration_max)) < scanner.brake_m_s2:
            yield f"it brakes at {brake:g} with {load.set_name!r}. Lower equipment.scanner.brake_m_s2 to that"
    size_m, what = max(sizes_m(sheet, loads))
    if size_m > scanner.body_m + _ROUNDING:
        yield f"{what} measures {size_m:g} m. Raise equipment.scanner.body_m to that"
    yield from objections_to(floor.tracks)
