"""Writes docs/settings.md and docs/bounds.md from the code. Run it as `python -m docs.generate`.

A setting's meaning is the docstring under its field. tests/test_documents.py fails if a page is out of date,
or if a setting has no docstring.
"""

import ast
import inspect
import json
from importlib import import_module
from itertools import pairwise
from pathlib import Path
from typing import Any

import msgspec
import msgspec.inspect

from benchmarks import soak
from skerry.eject.node import EjectConfig
from skerry.induct.config import InductConfig
from skerry.model.api_tokens import ApiToken
from skerry.model.equipment import BatteryModel, Equipment, TrafficSettings
from skerry.model.lif import LifOptions
from skerry.model.node_names import Kind
from skerry.robot.node import RobotConfig
from skerry.runtime import config_files as files
from skerry.runtime.drivers.modbus import belt as modbus_belt
from skerry.site_plan import RadioSettings

SITE_TABLES = {
    "The top of the file": [files.SiteFile],
    "`[floor]`": [files.FloorTable],
    "`[floor.lif]`": [LifOptions],
    "`[radio]`": [RadioSettings],
    "`[equipment]`": [Equipment],
    "`[equipment.battery]`, which turns charging on": [BatteryModel],
    "`[equipment.traffic]`, which turns lanes and lines on": [TrafficSettings],
    "`[induct]`": [InductConfig],
    "`[eject]`": [EjectConfig],
    "`[robot]`": [RobotConfig],
    "`[nodes.NAME]`": [files.NodeTable],
    "`[tokens.NAME]`": [ApiToken],
}
NODE_TABLES = {
    "The top of a node's file": [files.EjectFile, files.InductFile, files.RobotFile],
    "`[tls]`, at an induct station or a mirror": [files.Tls],
    '`[vehicle]` with `kind = "vda5050"`': [files.Vda5050],
    '`[vehicle]` with `kind = "bench"`': [files.Bench],
    '`[belt]` or `[chute]` with `kind = "modbus"`': [modbus_belt.Settings],
}
# These keys have a table of their own above, except `hosts`, which is derived from the nodes' addresses.
NOT_LISTED = {"floor", "lif", "equipment", "battery", "traffic", "tls", "hosts"}
NOT_LISTED_IN_SITE_FILE = NOT_LISTED | {"radio", "induct", "eject", "robot", "nodes", "tokens"}

SETTINGS = """\
# Settings

This page is generated from the code by `docs/generate.py`.
A key's name ends with its unit, such as `_s` for seconds. A path is relative to the file that names it.

## The site's settings

These are in `site.toml`. An edit takes effect with [`skerry plan apply`](runbook.md#change-the-site).
{site}
## A node's own settings

These are in each node's `NAME.toml`. An edit takes effect when the node is restarted.
{node}"""

CLOSED = "The connection is closed."
# Each is a limit, the constant under `skerry.` that sets it, and what happens beyond it.
HTTP_LIMITS = [
    ("Connections", "http_server.server._CONNECTIONS", "One that has shown no token gets 503."),
    ("Bytes in a request's head", "http_server.connection_limits._HEAD_BYTES", "431"),
    ("Header fields", "http_server.connection_limits._HEADERS", "431"),
    ("Bytes in the body of a single request to a station", "runtime.api.middleware.BODY_BYTES", "413"),
    ("Bytes in the body of a batch", "model.tasks.BATCH_BYTES", "413"),
    ("Requests sent ahead of their answers", "http_server.connection_limits._PIPELINED", CLOSED),
    ("Seconds to send a request", "http_server.connection_limits._REQUEST_S", CLOSED),
    ("Seconds for which a connection is idle", "http_server.connection_limits._IDLE_S", CLOSED),
]
MEMORIES = [
    ("Tombstones of an induct station's pruned tasks", "ledger.tombstones.TOMBSTONES_KEPT", "The oldest go."),
    ("Barcodes that it has refused", "induct.saving.refusals.REFUSALS_KEPT", "Those over 10 minutes old go."),
    (
        "Refusals of the last 10 minutes",
        "induct.saving.refusals.REFUSALS_MAX",
        "Every write without a stamp gets 428.",
    ),
    ("Parcels that have left its belt", "transfer.belt._REMEMBERED", "The oldest go."),
    (
        "Destinations that it counts deliveries for",
        "induct.chutes.belt_routing._DESTINATIONS_MAX",
        "Further ones are counted together.",
    ),
    (
        "Receipts at an eject station",
        "eject.receipt_store.ENTRIES_MAX",
        "The oldest go. If none is committed, it stops unloading.",
    ),
    ("Log lines a minute, of each level", "runtime.logs.LINES_A_MINUTE", "The rest are only counted."),
]
INDUCT_DISK_MB = 5.2  # a station with mirrors has a longer write-ahead log than any node of the test bed

BOUNDS = """\
# Bounds

This page is generated from the code by `docs/generate.py`.
Everything that a node holds has a limit, so it doesn't grow however long it runs.

## Memory and disk

A *row* is a task or a receipt that the node still keeps.
An induct station keeps an hour of its own tasks, and as much for each of about five stations that it mirrors.

| node | private memory | disk |
| --- | --- | --- |
| robot | {robot_mb:g} MB | {disk_mb:g} MB |
| induct station | {induct_mb:g} MB + {row_kb:g} kB a row | {induct_disk_mb:g} MB + {disk_kb:g} kB a row |
| eject station | {eject_mb:g} MB + {row_kb:g} kB a row | {disk_mb:g} MB + {disk_kb:g} kB a row |

That is for nodes that share one copy of Python and the libraries, as under `skerry up`. A robot's
memory with its share of those (PSS) then averages under {robot_pss_mb:g} MB in a large fleet.
[Tombstones](integration.md#tasks-that-ended-long-ago) add up to 120 MB of memory and 35 MB of disk
at an induct station. A robot comes close to its bound at peak, and a long run may pass it.
[benchmarks/soak.py](../benchmarks/soak.py) checks a long run against this table.

## What a node remembers
{memories}
## HTTP

These hold for each station and for the console. A station needs about 550 file descriptors.
Its connections hold up to 64 MB, or 96 MB with TLS.
{http}"""


def table(header: tuple[str, ...], rows: list[tuple[str, ...]]) -> str:
    return "\n" + "".join(f"| {' | '.join(row)} |\n" for row in [header, ("---",) * len(header), *rows])


def meanings(shape: type) -> dict[str, str]:
    """The docstring under each field, those of base classes included."""
    found = {}
    for base in (base for base in shape.__mro__ if base.__module__.startswith("skerry")):
        # The module's own file may be a compiled one.
        source = Path(inspect.getfile(import_module("skerry"))).parents[1] / base.__module__.replace(".", "/")
        module = ast.parse(source.with_suffix(".py").read_text())
        body = next(node.body for node in module.body if getattr(node, "name", "") == base.__name__)
        for field, after in pairwise(body):
            if isinstance(field, ast.AnnAssign) and isinstance(after, ast.Expr):
                found[ast.unparse(field.target)] = " ".join(ast.literal_eval(after.value).split())
    return found


def default_of(field: msgspec.inspect.Field) -> str:
    if field.required:
        return "needed"
    if field.default in (None, "", (), {}, msgspec.UNSET, msgspec.NODEFAULT):
        return ""
    return f"`{json.dumps(field.default).removesuffix('.0')}`"


def settings_table(shapes: list[type]) -> str:
    meaning = {key: text for shape in shapes for key, text in meanings(shape).items()}
    left_out = NOT_LISTED_IN_SITE_FILE if files.SiteFile in shapes else NOT_LISTED
    rows = {}
    for field in (field for shape in shapes for field in msgspec.inspect.type_info(shape).fields):
        if field.name in left_out:
            continue
        assert field.name in meaning, f"the setting {field.name} of {shapes} needs a docstring"
        text = meaning[field.name]
        if isinstance(field.type, msgspec.inspect.LiteralType):
            text += f" It is one of {', '.join(f'`{value}`' for value in field.type.values)}."
        rows[field.name] = (f"`{field.name}`", default_of(field), text)
    return table(("key", "default", "meaning"), list(rows.values()))


def sections(tables: dict[str, list[Any]]) -> str:
    return "".join(f"\n### {heading}\n{settings_table(shapes)}" for heading, shapes in tables.items())


def limits_table(limits: list[tuple[str, str, str]]) -> str:
    def value(constant: str) -> str:
        module, _, name = constant.rpartition(".")
        return f"{getattr(import_module(f'skerry.{module}'), name):,.0f}"

    return table(("what", "limit", "beyond it"), [(what, value(name), then) for what, name, then in limits])


def pages() -> dict[str, str]:
    return {
        "settings.md": SETTINGS.format(site=sections(SITE_TABLES), node=sections(NODE_TABLES)),
        "bounds.md": BOUNDS.format(
            robot_mb=soak.PRIVATE_MB[Kind.ROBOT],
            robot_pss_mb=soak.ROBOT_PSS_MB,
            induct_mb=soak.PRIVATE_MB[Kind.INDUCT],
            eject_mb=soak.PRIVATE_MB[Kind.EJECT],
            row_kb=soak.ROW_MB * 1e3,
            disk_mb=soak.DISK_BYTES / 1e6,
            induct_disk_mb=INDUCT_DISK_MB,
            disk_kb=soak.ROW_DISK_BYTES / 1e3,
            memories=limits_table(MEMORIES),
            http=limits_table(HTTP_LIMITS),
        ),
    }


if __name__ == "__main__":
    for name, text in pages().items():
        (Path(__file__).parent / name).write_text(text)
