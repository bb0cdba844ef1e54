"""Writes tracks as a LIF file, for an operator whose own file is older than the site's plan."""

import json

from skerry.floors.graph import Action, Edge, Node, Tracks


def lif_text(tracks: Tracks, vehicle_type: str) -> str:
    """Reading it with these tracks as the earlier ones gives them again."""
    nodes = {node.cell: node for node in tracks.nodes if not node.is_gone}
    edges = [edge for edge in tracks.edges if not edge.is_gone]
    stations: dict[str, list[Node]] = {}
    for node in filter(lambda node: node.station, nodes.values()):
        stations.setdefault(node.station, []).append(node)
    layouts = [
        {
            "layoutId": level or "floor",
            "layoutVersion": "1",
            "layoutLevelId": level,
            "nodes": [_node(node, vehicle_type) for node in nodes.values() if node.level == level],
            "edges": [_edge(edge, nodes, vehicle_type) for edge in edges if nodes[edge.start].level == level],
            "stations": [_station(own) for own in stations.values() if own[0].level == level],
        }
        for level in sorted({node.level for node in nodes.values()})
    ]
    meta = {"projectIdentification": "", "creator": "Skerry", "exportTimestamp": "", "lifVersion": "1.0.0"}
    return json.dumps({"metaInformation": meta, "layouts": layouts}, indent=1) + "\n"


def _given(**fields: object) -> dict[str, object]:
    return {key: value for key, value in fields.items() if value is not None}


def _node(node: Node, vehicle_type: str) -> dict[str, object]:
    own = _given(vehicleTypeId=vehicle_type, theta=node.theta, actions=_actions(node.actions))
    position = {"x": node.x, "y": node.y}
    return _given(nodeId=node.id, mapId=node.map_id, nodePosition=position, vehicleTypeNodeProperties=[own])


def _station(nodes: list[Node]) -> dict[str, object]:
    ids = [node.id for node in nodes]
    return _given(stationId=nodes[0].station, interactionNodeIds=ids, stationHeight=nodes[0].station_height_m)


def _edge(edge: Edge, nodes: dict[int, Node], vehicle_type: str) -> dict[str, object]:
    curve = edge.trajectory
    points = [{"x": x, "y": y, "weight": weight} for x, y, weight in curve.points] if curve else []
    own = _given(
        vehicleTypeId=vehicle_type,
        vehicleOrientation=edge.orientation,
        orientationType=edge.orientation_type,
        rotationAllowed=edge.rotation_allowed,
        rotationAtStartNodeAllowed=edge.rotation_at_start,
        rotationAtEndNodeAllowed=edge.rotation_at_end,
        maxSpeed=edge.max_speed_m_s,
        maxRotationSpeed=edge.max_rotation_speed,
        minHeight=edge.min_height_m,
        maxHeight=edge.max_height_m,
        loadRestriction={"unloaded": edge.takes_empty, "loaded": edge.takes_loaded},
        actions=_actions(edge.actions),
        trajectory=curve and {"degree": curve.degree, "knotVector": curve.knots, "controlPoints": points},
    )
    ends = {"startNodeId": nodes[edge.start].id, "endNodeId": nodes[edge.end].id}
    return {"edgeId": edge.id, **ends, "vehicleTypeEdgeProperties": [own]}


def _actions(actions: tuple[Action, ...]) -> list[dict[str, object]]:
    return [
        {
            "actionType": action.type,
            "requirementType": "REQUIRED" if action.is_required else "CONDITIONAL",
            "blockingType": action.blocking,
            "actionParameters": [{"key": key, "value": value} for key, value in action.parameters],
        }
        for action in actions
    ]
