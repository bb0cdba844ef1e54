"""Selects the nodes and edges of a LIF file that the site's vehicles may use, and checks what they say."""

import math
from collections.abc import Collection, Mapping
from difflib import get_close_matches
from itertools import pairwise

from msgspec.structs import replace

from skerry.floors.graph import Action, Edge, Node, Trajectory
from skerry.floors.graph.changes import listed
from skerry.floors.graph.curves import points_of
from skerry.floors.lif import document as lif
from skerry.model.errors import BadInput

_CURVE_GAP_M = 0.25  # between the end of a trajectory and its node
_SLOWEST_M_S = 0.01


class Selection:
    def __init__(
        self, document: lif.Document, vehicle_type: str, load_set: str, served: Mapping[str, str]
    ) -> None:
        """`served` gives the station of each node that several share. By default it is the first."""
        self.vehicle_type = _vehicle_type(document, vehicle_type)
        self.nodes = self._nodes(document, served)
        """Those of stations come first, in the stations' order."""
        self.edges: list[Edge] = []
        """Their ends are places in `nodes`."""
        self.without_reentry: list[str] = []
        places = {node.id: place for place, node in enumerate(self.nodes)}
        usable = [
            (edge, own)
            for edge in document.edges
            for own in [
                p for p in edge.vehicle_type_edge_properties if p.vehicle_type_id == self.vehicle_type
            ][:1]
            if edge.start_node_id in places and edge.end_node_id in places
        ]
        load_sets = {name for _, own in usable for name in own.load_restriction.load_set_names}
        self._load_set = load_set or _the_only("load set", load_sets)
        for edge, own in usable:
            if edge.start_node_id != edge.end_node_id:  # such an edge leads nowhere
                self.edges.append(
                    self._edge(edge.edge_id, places[edge.start_node_id], places[edge.end_node_id], own)
                )
                self.without_reentry += [] if own.reentry_allowed else [edge.edge_id]
        if not self.edges:
            raise BadInput(f"no edge joins two nodes that the vehicle type {self.vehicle_type!r} may use")

    def _nodes(self, document: lif.Document, served: Mapping[str, str]) -> list[Node]:
        stations: dict[str, lif.Station] = {}
        others: dict[str, list[str]] = {}
        for station in document.stations:
            for name in map(str, station.interaction_node_ids):
                if served.get(name, station.station_id) == station.station_id:
                    stations.setdefault(name, station)
                else:
                    others.setdefault(name, []).append(station.station_id)
        nodes = {
            node.node_id: _node(node, own, layout.layout_level_id, stations.get(node.node_id))
            for layout in document.layouts
            for node in layout.nodes
            for own in node.vehicle_type_node_properties
            if own.vehicle_type_id == self.vehicle_type
        }
        for name in others.keys() & nodes.keys():
            its_own = (
                a for a in nodes[name].actions if dict(a.parameters).get("stationName") not in others[name]
            )
            nodes[name] = replace(nodes[name], actions=tuple(its_own))
        return [nodes[name] for name in {**stations, **nodes} if name in nodes]

    def _edge(self, name: str, start: int, end: int, own: lif.EdgeProperty) -> Edge:
        what, loads = f"edge {name!r}", own.load_restriction
        if own.max_speed is not None and own.max_speed < _SLOWEST_M_S:
            raise BadInput(f"{what}: maxSpeed: expected at least {_SLOWEST_M_S}. For no limit, leave it out")
        return Edge(
            name,
            start,
            end,
            max_speed_m_s=own.max_speed,
            rotation_allowed=own.rotation_allowed,
            orientation=_angle(own.vehicle_orientation, f"{what}: vehicleOrientation"),
            orientation_type=own.orientation_type,
            trajectory=_trajectory(own.trajectory, self.nodes[start], self.nodes[end], f"{what}: trajectory"),
            actions=_actions(own.actions),
            rotation_at_start=own.rotation_at_start_node_allowed,
            rotation_at_end=own.rotation_at_end_node_allowed,
            takes_empty=loads.unloaded,
            takes_loaded=loads.loaded
            and (not loads.load_set_names or self._load_set in loads.load_set_names),
            max_rotation_speed=own.max_rotation_speed,
            min_height_m=own.min_height,
            max_height_m=own.max_height,
        )


def suggestion(name: str, known: Collection[str]) -> str:
    return "".join(f". Did you mean {like!r}?" for like in get_close_matches(name, known, 1))


def _vehicle_type(document: lif.Document, given: str) -> str:
    of_nodes = {own.vehicle_type_id for node in document.nodes for own in node.vehicle_type_node_properties}
    of_edges = {own.vehicle_type_id for edge in document.edges for own in edge.vehicle_type_edge_properties}
    for kind, types in (("Node", of_nodes), ("Edge", of_edges)):
        if not types:
            example = given or min(of_nodes | of_edges, default="agv")
            raise BadInput(
                f"no {kind.lower()} has any vehicleType{kind}Properties, so no vehicle may use one. "
                f'Give each an entry such as {{"vehicleTypeId": "{example}"}}'
            )
    if given and given not in of_edges:
        raise BadInput(f"no edge is for the vehicle type {given!r}: expected {listed(sorted(of_edges))}")
    return given or _the_only("vehicle type", of_edges)


def _the_only(what: str, names: set[str]) -> str:
    if len(names) > 1:
        raise BadInput(
            f"has the {what}s {listed(sorted(names))}. Say which is yours, with "
            f"`--{what.replace(' ', '-')}`, or with `{what.replace(' ', '_')}` under [floor.lif]"
        )
    return min(names, default="")


def _node(node: lif.Node, own: lif.NodeProperty, level: str, station: lif.Station | None) -> Node:
    return Node(
        node.node_id,
        node.node_position.x,
        node.node_position.y,
        map_id=node.map_id,
        level=level,
        theta=_angle(own.theta, f"node {node.node_id!r}: theta"),
        actions=_actions(own.actions),
        station=station.station_id if station else "",
        station_height_m=station.station_height if station else None,
    )


def _actions(actions: tuple[lif.Action, ...]) -> tuple[Action, ...]:
    return tuple(
        Action(
            action.action_type,
            action.blocking_type,
            action.requirement_type == "REQUIRED" if action.requirement_type else action.required,
            tuple((parameter.key, parameter.value) for parameter in action.action_parameters),
        )
        for action in actions
    )


def _angle(radians: float | None, what: str) -> float | None:
    if radians is not None and abs(radians) > math.tau + 0.01:
        raise BadInput(
            f"{what}: {radians:g}: expected radians. {radians:g} degrees are {math.radians(radians):.4f}"
        )
    return None if radians is None else math.remainder(radians, math.tau)


def _trajectory(given: lif.Trajectory | None, start: Node, end: Node, what: str) -> Trajectory | None:
    if given is None or not (given.control_points or given.knot_vector):
        return None
    degree, knots, points = given.degree, given.knot_vector, given.control_points
    if len(points) <= degree or len(knots) != len(points) + degree + 1:
        raise BadInput(
            f"{what}: has {len(points)} controlPoints and {len(knots)} knots: expected more controlPoints "
            f"than its degree of {degree}, and {degree + 1} more knots than controlPoints"
        )
    if any(one > other for one, other in pairwise(knots)) or knots[degree] == knots[len(points)]:
        raise BadInput(f"{what}: knotVector: expected values that rise from 0 to 1")
    if not (points[0].weight and points[-1].weight):
        raise BadInput(f"{what}: expected weights above 0 at both ends")
    scaled = tuple((knot - knots[0]) / (knots[-1] - knots[0]) for knot in knots)
    trajectory = Trajectory(degree, scaled, tuple((point.x, point.y, point.weight) for point in points))
    for verb, node, point in zip(
        ("begins", "ends"), (start, end), points_of(trajectory)[[0, -1]], strict=True
    ):
        if not (gap_m := abs(point - complex(node.x, node.y))) <= _CURVE_GAP_M:
            raise BadInput(
                f"{what}: {verb} {gap_m:.2f} m from node {node.id!r}: expected it to reach the node"
            )
    return trajectory
