"""An inventory's columns such as `vehicle.broker`, which become tables of a node's own file."""

import tomllib
from collections.abc import Collection, Hashable
from contextlib import suppress
from pathlib import Path
from typing import Any

from msgspec.structs import fields

from skerry.admin.inventory_rows import TABLES, Row
from skerry.admin.locations import is_loopback
from skerry.model.errors import BadInput
from skerry.model.floor import Floor
from skerry.model.waypoints import node_at
from skerry.runtime.config_files import NODE_FILES, Bench, HostPort, Table, Tls, Vda5050, address_of, convert
from skerry.runtime.drivers.plugins import Port, driver_named


def tables_in(row: Row, prefix: str, floor: Floor) -> dict[str, dict[str, object]]:
    """Each value is checked against the settings of the driver that the row names."""
    tables: dict[str, dict[str, object]] = {}
    for table in TABLES:
        if not (columns := [column for column in row.cells if column.startswith(f"{table}.")]):
            continue
        if table not in NODE_FILES[prefix].__struct_fields__:
            raise row.refusal(columns[0], f"is not for {prefix}s")
        with row.cell(f"{table}.kind") as kind:
            settings = _settings_of(table, kind)
        known = {field.encode_name: field for field in fields(settings)}
        values = tables[table] = {}
        for column in columns:
            with row.cell(column) as text:
                key = column.partition(".")[2]
                if settings is Bench and key == "start":
                    raise BadInput("expected that in the columns 'x' and 'y', or 'at' on a LIF layout")
                if key in known:
                    values[key] = _value(text, known[key].type)
                elif key == "kind" and settings is not Tls:
                    values[key] = kind
                else:
                    raise BadInput(
                        f"expected a setting of {kind or settings.__name__.lower()}: {', '.join(known)}"
                    )
        for key, field in known.items():
            if field.required and key not in values and settings is not Bench:  # which is given a start
                raise row.refusal(f"{table}.{key}", f"{kind or table} needs it")
        if settings is Vda5050 and "map_id" not in values and not node_at(floor, floor.inducts[0]).map_id:
            raise row.refusal(f"{table}.map_id", f"{kind} needs it, since the floor names no map")
    return tables


def check_no_stand_in_by_default(robots: Collection[Row]) -> None:
    """Among real vehicles, one would report parcels as delivered that nobody has moved."""
    if real := next((row for row in robots if row.cells.get("vehicle.kind", "bench") != "bench"), None):
        for row in robots:
            if "vehicle.kind" not in row.cells:
                why = f"line {real.line} has a real vehicle, so expected this one's driver, or bench for none"
                raise row.refusal("vehicle.kind", why)


def vehicle_of(row: Row) -> Hashable | None:
    """The same for two rows whose robots would give orders to one VDA 5050 vehicle."""
    if row.cells.get("vehicle.kind") != "vda5050":
        return None
    host, port = address_of(row.cells["vehicle.broker"].lower())
    topic = (row.cells.get(f"vehicle.{key}") for key in ("interface", "manufacturer", "serial_number"))
    return row.cells["host"].lower() if is_loopback(host) else host, port, *topic


def _settings_of(table: str, kind: str) -> type[Table]:
    if table == "tls":
        return Tls
    if not kind and table == Port.VEHICLE:
        return Bench
    return driver_named(Port(table), kind).settings


def _value(text: str, shape: Any) -> object:
    """The text itself if that fits, so that a serial number keeps its zeros. Otherwise it is read as TOML."""
    if shape == HostPort:
        address_of(text)
    readings: list[object] = [text]
    with suppress(ValueError, RecursionError):  # a spreadsheet writes TRUE
        readings += tomllib.loads(f"value = {text.lower() if text.isalpha() else text}").values()
    for reading in readings:
        try:
            convert(reading, shape, Path())
        except BadInput as error:
            why = str(error).partition(": ")[2]
        else:
            return reading
    raise BadInput(f"{text[:80]!r}: {why}")
