"""An inventory's columns such as `vehicle.broker`, which become tables of a node's own file."""

import re
import tomllib
from collections.abc import Hashable, Iterator, Mapping
from contextlib import suppress
from pathlib import Path
from typing import Any

from msgspec.structs import fields

from skerry.admin.inventory_rows import TABLES, Row
from skerry.admin.locations import is_loopback
from skerry.floors.floor import Floor
from skerry.floors.waypoints import node_at
from skerry.model.errors import BadInput
from skerry.model.node_names import NodeId, prefix_of
from skerry.runtime.config_files import NODE_FILES, Bench, Table, Tls, Vda5050, address_of, convert
from skerry.runtime.drivers.declared import PORTS, real_among
from skerry.runtime.drivers.plugins import Port, load_driver

_SPREADSHEET_NUMBER = re.compile("(-?[0-9]+)[.,]([0-9]{1,2})")  # 1,5 or 1.0; 1,500 would be ambiguous
_NO_DRIVER = "none"
_ADDRESSES = ("broker", "controller")
# By driver, the settings that tell one machine from another. Its address comes first.
_IDENTIFIED_BY = {
    "vda5050": ("broker", "interface", "manufacturer", "serial_number"),
    "modbus": ("controller", "unit", "first_register"),
}


def tables_in(row: Row, prefix: str, floor: Floor) -> dict[str, dict[str, object]]:
    """Each value is checked against the settings of the driver that the row names."""
    tables = {}
    for table in TABLES:
        if not (columns := [column for column in row.cells if column.startswith(f"{table}.")]):
            continue
        if table not in NODE_FILES[prefix].__struct_fields__:
            raise row.refusal(columns[0], f"is not for {prefix}s")
        if table not in (Port.BELT, Port.CHUTE) or _kind_in(row, table) != _NO_DRIVER:
            tables[table] = _table_in(row, table, columns, floor)
        elif others := [column for column in columns if column != f"{table}.kind"]:
            raise row.refusal(others[0], f"expected nothing, since this {table} has no driver")
    return tables


def _kind_in(row: Row, table: str) -> str:
    kind = row.cells.get(f"{table}.kind", "")
    return kind.lower() if kind.lower() in (_NO_DRIVER, "bench", *_IDENTIFIED_BY) else kind


def _table_in(row: Row, table: str, columns: list[str], floor: Floor) -> dict[str, object]:
    with row.cell(f"{table}.kind"):
        kind = _kind_in(row, table) or ("bench" if table == Port.VEHICLE else "")
        settings: type[Table] = Tls if table == "tls" else load_driver(Port(table), kind).settings
    known = {field.encode_name: field for field in fields(settings)}
    values: dict[str, object] = {} if settings is Tls else {"kind": kind}
    for column in columns:
        with row.cell(column) as text:
            key = column.partition(".")[2]
            if settings is Bench and key == "start":
                raise BadInput("expected that in the columns 'x' and 'y', or 'at' on a LIF layout")
            if key in _ADDRESSES and kind in _IDENTIFIED_BY:
                address_of(text)
            if key in known:
                values[key] = value_of(text, known[key].type)
            elif key not in values:
                raise BadInput(f"expected a setting of {kind or table}: {', '.join(known)}")
    for key, field in known.items():
        if field.required and key not in values and settings is not Bench:  # which is given a start
            raise row.refusal(f"{table}.{key}", f"{kind or table} needs it")
    if settings is Vda5050 and "map_id" not in values and not node_at(floor, floor.inducts[0]).map_id:
        raise row.refusal(f"{table}.map_id", f"{kind} needs it, since the floor names no map")
    return values


def machines_of(host: str, tables: Mapping[str, Mapping[str, Any]]) -> Iterator[tuple[str, Hashable]]:
    """A column, and what is the same for two rows that would give orders to one vehicle or controller."""
    for table, values in tables.items():
        if keys := _IDENTIFIED_BY.get(values.get("kind", "")):
            defaults = {
                one.name: one.default for one in fields(load_driver(Port(table), values["kind"]).settings)
            }
            address, *rest = (values.get(key, defaults[key]) for key in keys)
            at, port = address_of(address.lower())
            given = [key for key in keys if key in values]
            yield f"{table}.{given[-1]}", (host if is_loopback(at) else at, port, *rest)


def check_nothing_stands_in_silently(rows: Mapping[NodeId, Row]) -> None:
    """Beside real hardware, a cell that somebody forgot must not become a stand-in or a blind stand."""
    handling = [(PORTS[prefix_of(node)], row) for node, row in rows.items() if prefix_of(node) in PORTS]
    named = [(port, _kind_in(row, port), row) for port, row in handling]
    real = real_among((port, kind) for port, kind, _ in named if kind not in ("", _NO_DRIVER))
    lines = {port: row.line for port, kind, row in reversed(named) if real.get(port) == kind}
    for port, kind, row in named:
        if port is not Port.VEHICLE:
            if not kind and port in real:
                why = f"line {lines[port]} has a {port}'s driver, so expected this one's, or {_NO_DRIVER}"
                raise row.refusal(f"{port}.kind", why)
        elif port in real:
            if not kind or not real_among([(port, kind)]):
                why = f"line {lines[port]} has a real vehicle, so expected this one's driver, and no stand-in"
                raise row.refusal("vehicle.kind", why)
        elif real and not kind:
            why = f"line {min(lines.values())} has real hardware, so expected a driver, or bench for a trial"
            raise row.refusal("vehicle.kind", why)


def value_of(text: str, shape: Any) -> object:
    """The text itself if that fits, so that a serial number keeps its zeros. Otherwise it is read as TOML."""
    written = text
    readings: list[object] = [written]
    if number := _SPREADSHEET_NUMBER.fullmatch(text):
        text = number[1] + (f".{number[2]}" if int(number[2]) else "")
    with suppress(ValueError, RecursionError):  # a spreadsheet writes TRUE
        readings.append(tomllib.loads(f"value = {text.lower() if text.isalpha() else text}")["value"])
    for reading in readings:
        try:
            convert(reading, shape, Path())
        except BadInput as error:
            why = str(error).partition(": ")[2]
        else:
            return reading
    raise BadInput(f"{written[:80]!r}: {why}")
