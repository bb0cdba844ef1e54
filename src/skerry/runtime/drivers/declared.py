"""Which real hardware the node files in a folder declare, and under which plans a real vehicle may run."""

from collections.abc import Iterable, Mapping
from contextlib import suppress
from pathlib import Path
from typing import Any

from msgspec import Struct

from skerry.model.errors import BadInput
from skerry.model.node_names import Kind
from skerry.model.real_hardware import Real
from skerry.runtime.config_files import read_file
from skerry.runtime.drivers.plugins import Driver, Port, load_driver
from skerry.site_plan import SitePlan

PORTS = {"robot": Port.VEHICLE, "induct": Port.BELT, "eject": Port.CHUTE}
"""By the prefix of a node's name, the port whose hardware handles parcels."""


class _Table(Struct):
    kind: str


class _NodeFile(Struct):
    site_id: str
    vehicle: _Table | None = None
    belt: _Table | None = None
    chute: _Table | None = None


def why_unfit(vehicle: Driver[Any], plan: SitePlan) -> str:
    """Empty if the vehicle may run. A stand-in always may, and a real site gives it no work."""
    equipment, robots = plan.settings.equipment, len(plan.existing(Kind.ROBOT))
    if not vehicle.is_stand_in and equipment.declared is not Real.VEHICLES:
        return (
            f"the vehicle is real, and plan version {plan.version} is for a trial: write "
            'real = "vehicles" under [equipment] in site.toml, and run `skerry plan apply`'
        )
    if vehicle.takes_orders and equipment.needs_scanners_for(robots) and not plan.settings.has_scanners:
        return (
            f"plan version {plan.version} has nothing that keeps its vehicles apart: put their data sheet "
            "under [equipment.scanner] in site.toml, and run `skerry plan apply`"
        )
    return ""


def real_kinds(folder: Path, site_id: str, pattern: str = "*.toml") -> dict[Port, str]:
    """One real driver's name for each port that has any."""
    return real_among(named_in(folder, site_id, pattern))


def named_in(folder: Path, site_id: str, pattern: str) -> list[tuple[Port, str]]:
    """The driver of each node that handles parcels. A file that can't be read is left out."""
    named = []
    for path in sorted(folder.glob(pattern)):
        if port := PORTS.get(path.name.partition("-")[0]):
            with suppress(BadInput):
                node = read_file(path, _NodeFile)
                if node.site_id == site_id and (table := getattr(node, port)):
                    named.append((port, table.kind))
    return named


def any_takes_orders(named: Iterable[tuple[Port, str]]) -> bool:
    """Whether a vehicle leaves it to Skerry to keep it from others. Any other finds its own way."""
    for port, kind in dict.fromkeys(named):
        with suppress(BadInput):
            if port is Port.VEHICLE and load_driver(port, kind).takes_orders:
                return True
    return False


def real_among(named: Iterable[tuple[Port, str]]) -> dict[Port, str]:
    return {
        port: kind for port, kind in dict.fromkeys(named) if not (port is Port.VEHICLE and _is_stand_in(kind))
    }


def real_by(kinds: Mapping[Port, str]) -> Real:
    return Real.VEHICLES if Port.VEHICLE in kinds else Real.STATIONS if kinds else Real.NOTHING


def _is_stand_in(kind: str) -> bool:
    """A driver that is not installed on this machine counts as real."""
    try:
        return load_driver(Port.VEHICLE, kind).is_stand_in
    except BadInput:
        return False
