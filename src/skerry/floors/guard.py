"""The guard: how much charge a robot needs before it may be loaded. It goes by the floor and the data sheets.

A dock gives its oldest parcel to whoever comes. So a robot must be able to do the dock's *longest errand*:
to take a parcel to the eject station that is worst for it, and go on to a charger. It also keeps an
*allowance* for mishaps. The guard is kept as low as safety permits, because a fleet whose batteries are all
below it does no work. Keeping batteries well above it is the strategy's job.
"""

from functools import lru_cache

import numpy as np

from skerry.floors.floor import Floor
from skerry.floors.layout.lane_distances import battery_distances
from skerry.model.equipment import BatteryModel, Equipment
from skerry.model.node_names import Kind, NodeId

_FULL_LINES_S = 60.0
"""The driving that a solid robot may need besides, to come back to lines that it has found full."""
_TOP_UP_MAX_S = 1800.0


def margin(battery: BatteryModel) -> float:
    """How far above the guard a robot that had to stop work charges before it makes way for the next.

    Half an allowance keeps it from falling below the guard again while it waits for a parcel. It then stays
    for as long as plugging in took, so that no charger spends most of its time on that.
    """
    return battery.allowance / 2 + battery.plug_s / battery.charge_s


def longest_top_up_s(floor: Floor, battery: BatteryModel | None, robots: int) -> float:
    """By then a robot has had a charger, even if the whole fleet was in the queues before it."""
    if battery is None or not floor.chargers:
        return 0.0
    return min(_TOP_UP_MAX_S, (1 + robots / len(floor.chargers)) * (battery.plug_s + battery.charge_s))


def longest_errand_s(
    floor: Floor, equipment: Equipment, handling_s: float, induct: NodeId, speed_m_s: float
) -> float:
    steps, legs = _longest_errand(floor, induct, equipment)
    drive_s = steps * floor.cell_m / speed_m_s + legs * equipment.leg_overhead_s(speed_m_s)
    return drive_s * equipment.traffic_factor + 2 * handling_s + _FULL_LINES_S * equipment.is_solid


@lru_cache(maxsize=1024)
def _longest_errand(floor: Floor, induct: NodeId, equipment: Equipment) -> tuple[int, int]:
    """The most steps, and the most legs, from a station to an eject station and on to a charger."""
    ejects, steps, legs = _ejects_to_chargers(floor, equipment)
    steps = steps + battery_distances(floor, equipment).from_inducts[ejects, induct - Kind.INDUCT]
    if equipment.has_body:
        legs = legs + floor.legs_from_inducts[ejects, induct - Kind.INDUCT]
    return int(steps.max()), int(legs.max())


@lru_cache(maxsize=2)
def _ejects_to_chargers(floor: Floor, equipment: Equipment) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    ejects = np.array([floor.cell_of(eject) for eject in floor.eject_ids])
    to_chargers = battery_distances(floor, equipment).to_chargers
    chargers = to_chargers[ejects].argmin(axis=1)
    legs = floor.legs_to_chargers[ejects, chargers] if equipment.has_body else np.zeros(1)
    return ejects, to_chargers[ejects, chargers].astype(int), legs.astype(int)
