"""Writes LIF layouts for the fuzzer, tests and benchmarks. A position is a complex number of metres."""

import json
from itertools import pairwise
from pathlib import Path
from typing import Any

from skerry.floors.floor import Floor
from skerry.floors.lif import LifFile, LifOptions

VEHICLE_TYPE = "agv"


class Sketch:
    def __init__(self) -> None:
        self.at: dict[str, complex] = {}
        self.nodes: dict[str, Any] = {}
        self.edges: dict[str, Any] = {}
        self.stations: dict[str, Any] = {}

    def node(self, at: complex, name: str = "", **properties: object) -> str:
        name = name or f"N{len(self.nodes)}"
        self.at[name] = at
        self.nodes[name] = {
            "nodeId": name,
            "mapId": "hall",
            "nodePosition": _position(at),
            "vehicleTypeNodeProperties": [{"vehicleTypeId": VEHICLE_TYPE, **properties}],
        }
        return name

    def edge(self, start: str, end: str, corner: complex | None = None, **properties: object) -> None:
        """With a `corner`, it is a curve towards that, which is an arc if the corner is square."""
        name = f"{start}-{end}"
        while name in self.edges:
            name += "+"
        if corner is not None:
            points = [
                _position(self.at[start]),
                _position(corner) | {"weight": 0.7071},
                _position(self.at[end]),
            ]
            properties["trajectory"] = {
                "degree": 2,
                "knotVector": [0, 0, 0, 1, 1, 1],
                "controlPoints": points,
            }
        own = {"vehicleTypeId": VEHICLE_TYPE, "rotationAllowed": False, **properties}
        self.edges[name] = {
            "edgeId": name,
            "startNodeId": start,
            "endNodeId": end,
            "vehicleTypeEdgeProperties": [own],
        }

    def track(
        self, *nodes: str, both_ways: bool = False, corner: complex | None = None, **properties: object
    ) -> None:
        for start, end in pairwise(nodes):
            self.edge(start, end, corner, **properties)
            if both_ways:
                self.edge(end, start, corner, **properties)

    def station(self, node: str, action: str, name: str = "") -> None:
        name = name or f"S{len(self.stations)}"
        self.stations[name] = {"stationId": name, "interactionNodeIds": [node]}
        self.nodes[node]["vehicleTypeNodeProperties"][0].setdefault("actions", []).append(
            {"actionType": action, "requirementType": "CONDITIONAL", "blockingType": "HARD"}
        )

    def text(self) -> str:
        """With one line for each node, edge and station."""
        meta = {"projectIdentification": "example", "creator": "Skerry", "lifVersion": "1.0.0"}
        meta["exportTimestamp"] = "2030-01-01T00:00:00.00Z"
        lists = ",\n".join(
            f'"{key}": [\n' + ",\n".join(map(json.dumps, items.values())) + "]"
            for key, items in (("nodes", self.nodes), ("edges", self.edges), ("stations", self.stations))
        )
        layout = f'{{"layoutId": "hall", "layoutVersion": "1",\n{lists}}}'
        return f'{{"metaInformation": {json.dumps(meta)},\n"layouts": [{layout}]}}\n'

    def floor(self, **options: Any) -> Floor:
        return LifFile(Path("sketch.lif"), LifOptions(**options), text=self.text()).floor()


def _position(at: complex) -> dict[str, float]:
    return {"x": round(at.real, 3), "y": round(at.imag, 3)}
