"""The *rights* that a plan gives to vehicles with scanners: lanes, main axes, and the owners of crossings.

Two vehicles that went by different rights could touch. So a plan that changes any of them *crawls*: it gives
no rights at all, and every vehicle keeps to a speed that is safe against any other. Only when every robot has
answered that plan's roll call may a later plan end the crawl (journal/2240-grants-at-crossings.md).
"""

from msgspec import UNSET
from msgspec.structs import replace

from skerry.floors.floor import Floor
from skerry.floors.layout import layout_of
from skerry.floors.layout.crossings import Crossings, derive_crossings
from skerry.model.errors import BadInput
from skerry.model.node_names import Kind, NodeId, is_mirror
from skerry.model.safe_speeds import SafeSpeeds
from skerry.site_plan.signed_plan import OWNERS_REACH_M, Settings, SitePlan

_KEEPERS = 5  # three must store a roll, so it outlives two lost disks, as a ledger does


def crossings_of(plan: SitePlan, floor: Floor) -> Crossings:
    """As they are once the plan no longer crawls. `floor` is the plan's."""
    return derive_crossings(floor, layout_of(floor, plan.settings.equipment), *radios_of(plan))


def radios_of(plan: SitePlan) -> tuple[list[NodeId], float]:
    """The stations that vehicles can hear, and from how many metres away."""
    radios = list(filter(plan.has_a_radio, plan.existing(Kind.INDUCT, Kind.EJECT)))
    return radios, plan.settings.radio.reach_m or OWNERS_REACH_M


def keepers_of(plan: SitePlan) -> tuple[NodeId, ...]:
    """The stations that store the owners' rolls. They are in different zones or on different hosts, if the
    site has enough of those."""
    stations = plan.existing(Kind.INDUCT, Kind.EJECT)
    first_in: dict[str, NodeId] = {}
    for station, member in stations.items():
        first_in.setdefault(member.zone or member.wire.partition(":")[0], station)
    return tuple(dict.fromkeys((*first_in.values(), *stations)))[:_KEEPERS]


def check_traffic(floor: Floor, settings: Settings) -> None:
    """Raises `BadInput` if the vehicles can't share this floor."""
    if settings.equipment.is_solid:
        try:
            layout_of(floor, settings.equipment)
        except BadInput as error:
            other_way = ". Vehicles that steer round each other need only equipment.steers_round = true"
            raise BadInput(f"floor: {error}{other_way * settings.has_scanners}") from error
    if settings.has_scanners:
        SafeSpeeds.of(settings.equipment).check(None if floor.tracks else floor.cell_m)
    elif settings.equipment.scanner:
        raise BadInput("equipment.scanner: expected [equipment.traffic] too, or nothing keeps vehicles apart")


def lowered_top_m_s(settings: Settings) -> float | None:
    """The speed to which vehicles with scanners are held, if that is below their data sheet's."""
    if not settings.has_scanners or (sheet := settings.equipment.scanner) is UNSET:
        return None
    top_m_s = SafeSpeeds.of(settings.equipment).top_m_s
    return top_m_s if top_m_s < sheet.top_m_s else None


def changes_rights(old: SitePlan, new: SitePlan) -> bool:
    """Whether a robot on the new plan could have a right that is a rival of one on the old plan. It
    compares what the rights follow from, and so errs on the safe side."""
    if not (old.settings.has_scanners and new.settings.has_scanners):
        return new.settings.has_scanners  # with no traffic control, a vehicle takes any way as its right

    def sources(plan: SitePlan) -> tuple[object, ...]:
        members = plan.existing(Kind.INDUCT, Kind.EJECT).items()
        stations = {node: (one.cell, plan.has_a_radio(node)) for node, one in members if not is_mirror(node)}
        equipment = replace(plan.settings.equipment, battery=None, belt=UNSET, real=UNSET, blind_stands=UNSET)
        return plan.layout, stations, equipment, plan.settings.radio.reach_m, keepers_of(plan)

    return sources(old) != sources(new)
