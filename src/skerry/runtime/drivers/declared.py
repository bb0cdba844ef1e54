"""Which real hardware the node files in a folder declare."""

from collections.abc import Iterable, Mapping
from contextlib import suppress
from pathlib import Path

from msgspec import Struct

from skerry.model.errors import BadInput
from skerry.model.real_hardware import Real
from skerry.runtime.config_files import read_file
from skerry.runtime.drivers.plugins import Port, load_driver

PORTS = {"robot": Port.VEHICLE, "induct": Port.BELT, "eject": Port.CHUTE}
"""By the prefix of a node's name, the port whose hardware handles parcels."""


class _Table(Struct):
    kind: str


class _NodeFile(Struct):
    site_id: str
    vehicle: _Table | None = None
    belt: _Table | None = None
    chute: _Table | None = None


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
