"""What Skerry reads of a LIF 1.0 file, by the standard's own names.

Files in use depart from the standard's schema, and so do its own examples. So a number may be written as a
string and an id as a number, an empty value counts as left out, and unknown fields and `lifVersion` are
ignored.
"""

import json
import re
from typing import Annotated, Any, Literal

import msgspec
from msgspec import Meta, Struct

from skerry.floors.graph.tracks import ParameterValue
from skerry.model.errors import BadInput

Number = Annotated[float, Meta(ge=-1e9, le=1e9)]
Amount = Annotated[float, Meta(ge=0, le=1.7976931348623157e308)]
Rotation = Literal["NONE", "CCW", "CW", "BOTH"]

_EMPTY = (None, "", "None")


class _Object(Struct, frozen=True, rename="camel", omit_defaults=True, gc=False):
    pass


class Parameter(_Object, frozen=True):
    key: str
    value: ParameterValue = ""


class Action(_Object, frozen=True):
    action_type: str
    blocking_type: Literal["NONE", "SOFT", "HARD"] = "HARD"
    requirement_type: Literal["REQUIRED", "CONDITIONAL", "OPTIONAL"] | None = None
    required: bool = False  # the standard's overview has this in place of `requirementType`
    action_parameters: tuple[Parameter, ...] = ()


class Position(_Object, frozen=True):
    x: Number
    y: Number
    weight: Amount = 1.0


class NodeProperty(_Object, frozen=True):
    vehicle_type_id: str
    theta: Number | None = None
    actions: tuple[Action, ...] = ()


class Node(_Object, frozen=True):
    node_id: str
    node_position: Position
    map_id: str = ""
    vehicle_type_node_properties: tuple[NodeProperty, ...] = ()


class LoadRestriction(_Object, frozen=True):
    unloaded: bool = True
    loaded: bool = True
    load_set_names: tuple[str, ...] = ()


class Trajectory(_Object, frozen=True):
    knot_vector: tuple[Number, ...] = ()
    control_points: Annotated[tuple[Position, ...], Meta(max_length=10_000)] = ()
    degree: Annotated[int, Meta(ge=1, le=20)] = 1


class EdgeProperty(_Object, frozen=True):
    vehicle_type_id: str
    vehicle_orientation: Number | None = None
    orientation_type: Literal["GLOBAL", "TANGENTIAL"] | None = None
    rotation_allowed: bool | None = None
    rotation_at_start_node_allowed: Rotation = "BOTH"
    rotation_at_end_node_allowed: Rotation = "BOTH"
    max_speed: Amount | None = None
    max_rotation_speed: Amount | None = None
    min_height: Number | None = None
    max_height: Amount | None = None
    load_restriction: LoadRestriction = LoadRestriction()
    actions: tuple[Action, ...] = ()
    trajectory: Trajectory | None = None
    reentry_allowed: bool = True


class Edge(_Object, frozen=True):
    edge_id: str
    start_node_id: str
    end_node_id: str
    vehicle_type_edge_properties: tuple[EdgeProperty, ...] = ()


class Station(_Object, frozen=True):
    station_id: str
    interaction_node_ids: tuple[str | int, ...]
    station_height: Amount | None = None


class Layout(_Object, frozen=True):
    layout_level_id: str = ""
    nodes: tuple[Node, ...] = ()
    edges: tuple[Edge, ...] = ()
    stations: tuple[Station, ...] = ()


class Document(_Object, frozen=True):
    layouts: tuple[Layout, ...]

    @property
    def nodes(self) -> list[Node]:
        return [node for layout in self.layouts for node in layout.nodes]

    @property
    def edges(self) -> list[Edge]:
        return [edge for layout in self.layouts for edge in layout.edges]

    @property
    def stations(self) -> list[Station]:
        return [station for layout in self.layouts for station in layout.stations]


def parse(text: str) -> Document:
    try:
        data = json.loads(text, object_hook=_tidied)
    except (ValueError, RecursionError) as error:
        raise BadInput(f"expected a LIF layout, which is JSON: {error}") from None
    if not (isinstance(data, dict) and "layouts" in data):
        is_later = isinstance(data, dict) and "origins" in data
        raise BadInput(f"{'is LIF 2' if is_later else 'has no layouts'}: expected LIF 1.0")
    try:
        document = msgspec.convert(data, Document, strict=False)
    except msgspec.ValidationError as error:
        raise BadInput(_explain(str(error), data)) from None
    _check_ids(document)
    return document


def _tidied(fields: dict[str, Any]) -> dict[str, Any]:
    return {
        key: str(value) if type(value) is int and key.endswith("Id") else value
        for key, value in fields.items()
        if value not in _EMPTY or (key == "value" and value is not None)
    }


def _explain(complaint: str, data: Any) -> str:
    """Puts the id of the node, edge or station in the place of its index."""
    what, _, where = complaint.removeprefix("Object ").partition(" - at `$.")
    where = where.rstrip("`")
    if found := re.match(r"layouts\[(\d+)\]\.(node|edge|station)s\[(\d+)\]\.?", where):
        item, key = data["layouts"][int(found[1])][f"{found[2]}s"][int(found[3])], f"{found[2]}Id"
        if isinstance(item, dict) and key in item:
            where = f"{found[2]} {item[key]!r}: {where[found.end() :]}".rstrip(": ")
    return f"{where}: {what[0].lower()}{what[1:].replace(' | null', '')}"


def _check_ids(document: Document) -> None:
    nodes = _distinct("node", [node.node_id for node in document.nodes])
    _distinct("edge", [edge.edge_id for edge in document.edges])
    _distinct("station", [station.station_id for station in document.stations])
    uses = [("edge", e.edge_id, end) for e in document.edges for end in (e.start_node_id, e.end_node_id)]
    uses += [("station", s.station_id, str(end)) for s in document.stations for end in s.interaction_node_ids]
    for kind, name, node in uses:
        if node not in nodes:
            raise BadInput(f"{kind} {name!r}: there is no node {node!r}")


def _distinct(kind: str, ids: list[str]) -> set[str]:
    seen: set[str] = set()
    for name in ids:
        if name in seen:
            raise BadInput(f"{kind} {name!r}: two {kind}s have this id")
        if not name.isprintable():
            raise BadInput(f"{kind} {name!r}: expected an id of printable characters")
        seen.add(name)
    return seen
