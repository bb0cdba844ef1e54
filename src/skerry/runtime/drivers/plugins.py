"""Drivers by name. A node's file chooses one for each of its ports, by the `kind` in that port's table.

Another package adds one with an entry point in the group `skerry.belts`, `skerry.chutes`, `skerry.docks`,
`skerry.radios` or `skerry.vehicles`. Like those that come with Skerry, it is imported only when it is chosen.
"""

from collections.abc import Callable, Mapping
from contextlib import AbstractContextManager, ExitStack
from dataclasses import dataclass
from enum import StrEnum
from pathlib import Path
from typing import Any, Generic, TypeVar

from skerry.model.errors import BadInput, RunFailed
from skerry.model.ports import Disk, NodeContext
from skerry.plugins import load_plugin
from skerry.runtime.config_files import Table, blaming, convert

_S = TypeVar("_S", bound=Table)


class Port(StrEnum):
    BELT = "belt"
    CHUTE = "chute"
    DOCK = "dock"
    RADIO = "radio"
    VEHICLE = "vehicle"


_LISTENED_TO = ("send", "fileno", "drain")
_NEEDED = {
    Port.DOCK: _LISTENED_TO,
    Port.RADIO: _LISTENED_TO,
    Port.VEHICLE: ("speed_m_s", "on_plan", "pursue"),
}
_SHIPPED = {
    Port.BELT: {"modbus": "modbus.belt"},
    Port.CHUTE: {"modbus": "modbus.chute"},
    Port.VEHICLE: {"bench": "bench_driver", "vda5050": "vda5050.driver"},
}


@dataclass(frozen=True, slots=True)
class Place:
    """What a driver is told of the node that it serves."""

    context: NodeContext  # its id, its floor, `handling_s` and the rest; a new plan changes it in place
    plan_version: int
    wake: Callable[[], None] = lambda: None  # for a vehicle: any thread may call it to have `pursue` called
    deck_file: Disk | None = None  # for a vehicle, which may add entries but must leave "deck" alone
    may_move: bool = True  # False in a check without --move: the driver must set nothing in motion by itself
    deck_path: Path | None = None  # for a vehicle, which may keep files beside it; None in a check


@dataclass(frozen=True, slots=True)
class Driver(Generic[_S]):
    """What an entry point names. If `open` gives a context manager, the node enters and leaves it."""

    settings: type[_S]  # the rest of the port's table
    open: Callable[[_S, Place], object]
    is_stand_in: bool = False  # it is a vehicle's, and moves nothing; a belt's or a chute's is always real
    takes_orders: bool = False  # it is a vehicle's, and an `OrderTaker`, so a fleet gets traffic control


@dataclass(frozen=True, slots=True)
class Chosen:
    """A driver, and the settings that a node's file gives it."""

    port: Port
    kind: str
    driver: Driver[Any]
    settings: Table
    source: Path

    def open(self, place: Place, opened: ExitStack) -> Any:
        with blaming(self.source, self.port):
            try:
                hardware = self.driver.open(self.settings, place)
                if isinstance(hardware, AbstractContextManager):
                    hardware = opened.enter_context(hardware)
            except (BadInput, RunFailed):
                raise
            except Exception as error:
                raise RunFailed(f"the {self.port} driver {self.kind} failed to start: {error!r}") from error
            if lacking := [name for name in _NEEDED.get(self.port, ()) if not hasattr(hardware, name)]:
                raise BadInput(f"the driver {self.kind} lacks {', '.join(lacking)}")
        return hardware


def load_driver(port: Port, kind: str) -> Driver[Any]:
    shipped = {name: f"{__package__}.{module}:DRIVER" for name, module in _SHIPPED.get(port, {}).items()}
    return load_plugin(f"skerry.{port}s", kind, Driver, f"{port} driver", shipped)


def choose(port: Port, table: Mapping[str, Any], source: Path) -> Chosen:
    rest = dict(table)
    with blaming(source, f"{port}.kind"):
        if not isinstance(kind := rest.pop("kind", None), str):
            raise BadInput("expected the name of a driver")
        driver = load_driver(port, kind)
    return Chosen(port, kind, driver, convert(rest, driver.settings, source, port), source)


def drivers_of(node: Table, source: Path) -> dict[Port, Chosen]:
    """Those that a node's file names."""
    tables = {port: getattr(node, port, None) for port in Port}
    return {port: choose(port, table, source) for port, table in tables.items() if table is not None}
