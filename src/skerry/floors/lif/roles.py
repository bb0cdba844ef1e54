"""Which nodes of a LIF layout are induct stations, eject stations, chargers and parking places.

A LIF station has no type. Its *role* follows from the actions on its nodes, unless the user gives it one. A
node that has such an action and belongs to no station counts as a station of its own.

Several stations may share a node, as the levels of a rack do. A node serves only one of them, so the user
has to leave the others out.
"""

from collections.abc import Mapping, Sequence
from fnmatch import fnmatchcase
from typing import Literal

from skerry.floors.graph import Node, Tracks
from skerry.floors.ground import Cell
from skerry.floors.lif import document as lif
from skerry.floors.lif.selection import suggestion
from skerry.model.errors import BadInput

Role = Literal["induct", "eject", "charger", "parking", "none"]

_BY_ACTION: dict[str, Role] = {
    "pick": "induct",
    "drop": "eject",
    "startcharging": "charger",
    "park": "parking",
    "parking": "parking",
}


def how_to_give(name: str, role: str) -> str:
    return f'with `--role {name}={role}`, or with `roles = {{"{name}" = "{role}"}}` under [floor.lif]'


class Roles:
    def __init__(self, document: lif.Document, tracks: Tracks, given: Mapping[str, Role]) -> None:
        """A key of `given` is a station's id, else a node's id, or else a pattern for stations' ids."""
        self.at: dict[Cell, Role] = {}
        self.unclear: dict[str, list[Role]] = {}
        """The stations whose actions fit several roles."""
        self.sharing: dict[str, list[str]] = {}
        """For each node that several stations list, those that it may be meant to serve."""
        self._users: dict[str, list[str]] = {}  # by node
        self._left_out: set[str] = set()
        self.unused: list[str] = []
        self.with_spare_nodes: list[str] = []
        nodes = {node.id: node for node in tracks.nodes if not node.is_gone}
        edges = [edge for edge in tracks.edges if not edge.is_gone]
        self._joined = {edge.start for edge in edges} & {edge.end for edge in edges}
        stations = {s.station_id: list(map(str, s.interaction_node_ids)) for s in document.stations}
        stations = {
            name: [name] for name, node in nodes.items() if _roles_of([node]) and not node.station
        } | stations
        by_node = self._of_nodes({node.node_id for node in document.nodes}, stations, given)
        patterns = [key for key in given if key not in stations and key not in by_node]
        for name, ids in stations.items():
            matching = (given[pattern] for pattern in patterns if fnmatchcase(name, pattern))
            if (role := given.get(name) or next(matching, None)) == "none":
                self._left_out.add(name)
            if (own := [nodes[one] for one in ids if one in nodes]) and by_node.keys().isdisjoint(ids):
                self._add(name, own, role)
        self.at |= {nodes[name].cell: role for name, role in by_node.items() if name in nodes}
        self._find_sharing(stations)

    def _find_sharing(self, stations: Mapping[str, list[str]]) -> None:
        listing: dict[str, list[str]] = {}
        for name, ids in stations.items():
            for node in dict.fromkeys(ids):
                listing.setdefault(node, []).append(name)
        for node, names in listing.items():
            if len(names) > 1:
                kept = [name for name in names if name not in self._left_out]
                self.sharing[node] = self._users.get(node) or kept or names

    def _of_nodes(
        self, nodes: set[str], stations: Mapping[str, object], given: Mapping[str, Role]
    ) -> dict[str, Role]:
        for key in sorted(given.keys() - nodes - stations.keys() - {"*"}):
            if not any(fnmatchcase(name, key) for name in stations):
                raise BadInput(
                    f"has no station or node {key!r}, to give it a role{suggestion(key, stations)}"
                )
        return {key: role for key, role in given.items() if key in nodes and key not in stations}

    def _add(self, name: str, nodes: list[Node], given: Role | None) -> None:
        roles = [given] if given else _roles_of(nodes)
        if not roles:
            self.unused.append(name)
        elif len(roles) > 1:
            self.unclear[name] = roles
        elif roles != ["none"]:
            node = max(nodes, key=lambda one: (one.cell in self._joined, roles[0] in _roles_of([one])))
            if self.at.setdefault(node.cell, roles[0]) != roles[0]:  # it shares its node with another
                self.unclear[name] = [self.at[node.cell], *roles]
            self._users.setdefault(node.id, []).append(name)
            self.with_spare_nodes += [name] * (len(nodes) > 1)


def _roles_of(nodes: Sequence[Node]) -> list[Role]:
    types = {action.type.lower() for node in nodes for action in node.actions}
    return list(dict.fromkeys(role for action, role in _BY_ACTION.items() if action in types))
