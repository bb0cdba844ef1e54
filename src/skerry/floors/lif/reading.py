"""Makes a floor of a LIF file."""

from collections import Counter
from collections.abc import Collection, Iterator, Mapping
from pathlib import Path
from typing import Annotated

import numpy as np
from msgspec import Meta, Struct
from msgspec.structs import replace

from skerry.floors.floor import Cell, Floor, floor_of, keep_stations
from skerry.floors.graph import Node, Tracks
from skerry.floors.graph.changes import listed
from skerry.floors.graph.network import network_of
from skerry.floors.graph.numbering import numbered
from skerry.floors.graph.touching import BODY
from skerry.floors.grid import Letters
from skerry.floors.ground import FORBIDDEN_TURN
from skerry.floors.lif.document import parse
from skerry.floors.lif.roles import Role, Roles, how_to_give
from skerry.floors.lif.selection import Selection
from skerry.floors.map_file import CHARGER, EJECT, INDUCT, PARKING, PLAIN, SHELVING
from skerry.floors.waypoints import OWN_ACTIONS
from skerry.model.errors import BadInput, as_bad_input
from skerry.model.text_file import read_text

USUAL_SPEED_M_S = 1.5

_MOST_MB = 200
_MOST_IN_A_CELL = 200
_LIFTS = {"induct": "pick", "eject": "drop"}
_OF_THE_PLACE = ("stationName", "height", "depth", "side")  # among the parameters of VDA 5050's lifts
_LETTERS = {"induct": INDUCT, "eject": EJECT, "charger": CHARGER, "parking": PARKING, "none": PLAIN}


class LifOptions(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, omit_defaults=True):
    """What a LIF file leaves open. This is the table [floor.lif] of a site or a scenario."""

    vehicle_type: str = ""  # needed if the file has several, as is
    load_set: str = ""  # that to which a parcel belongs
    roles: Mapping[str, Role] = {}
    speed_m_s: Annotated[float, Meta(gt=0, le=1000)] | None = None  # the vehicles' top speed


def is_lif(path: Path) -> bool:
    return path.suffix.lower() in (".lif", ".json")


class LifFile:
    def __init__(
        self,
        path: Path,
        options: LifOptions,
        cell_m: float = 1.0,
        closed: Collection[str] = (),
        earlier: Tracks | None = None,
        text: str | None = None,
    ) -> None:
        """`closed` are ids of nodes and edges to leave out. The cells of `earlier` keep their numbers."""
        self._path = path
        text = read_text(path, _MOST_MB) if text is None else text
        with as_bad_input(str(path), BadInput):
            self._document = parse(text)

            def select(served: Mapping[str, str]) -> None:
                self._selection = Selection(self._document, options.vehicle_type, options.load_set, served)
                self.tracks = self._tracks(set(closed), cell_m, options.speed_m_s or USUAL_SPEED_M_S, earlier)
                self._roles = Roles(self._document, self.tracks, options.roles)

            select({})
            self._sharing = self._roles.sharing
            if self._sharing:  # only the roles have shown which station each such node serves
                select({node: names[0] for node, names in self._sharing.items()})
            self._network = network_of(self.tracks)

    def floor(self, inducts: int = 0, ejects: int = 0) -> Floor:
        """With the file's own stations. `inducts` and `ejects` keep that many of them; 0 keeps all."""
        for name, roles in self._roles.unclear.items():
            raise BadInput(
                f"{self._path}: station {name!r} fits the roles {' and '.join(roles)}, and a node can have "
                f"only one. Choose it {how_to_give(name, roles[0])}. The role none leaves a station out"
            )
        for role, action in _LIFTS.items():
            if role not in self._roles.at.values():
                spare = self._roles.unused or [
                    n.id for n in self.tracks.nodes if n.cell not in self._roles.at
                ]
                raise BadInput(
                    f"{self._path}: has no {role} station, since none has a {action} action. Give that role "
                    f"to a station or a node, {how_to_give('ID', role)}. These have none: {listed(spare)}"
                )
        letters = keep_stations(self._letters(self._roles.at), str(self._path), inducts, ejects)
        floor = floor_of(letters, self.tracks.cell_m, self.tracks)
        if trouble := floor.cut_off_place():
            remedy = next(self._edges_left_out(floor), "Add an edge, or give it the role none")
            raise BadInput(f"{self._path}: {trouble}. {remedy}")
        return floor

    def floor_with(self, stations: Mapping[Cell, Role]) -> Floor:
        """With these induct and eject stations in place of the file's. Nothing is checked."""
        others = {cell: role for cell, role in self._roles.at.items() if role in ("charger", "parking")}
        return floor_of(self._letters({**others, **stations}), self.tracks.cell_m, self.tracks)

    def notes(self) -> Iterator[str]:
        """What the file says and Skerry doesn't act on in full. The standard asks for such warnings."""
        network, steps = self._network, self._network.steps
        one_sided = [
            edge.id
            for edge in self.tracks.edges
            if not (edge.takes_empty and edge.takes_loaded)
            if not network.drivable[edge.start, steps.onward[edge.start] == edge.cells[1]].any()
        ]
        strict = (steps.turns == FORBIDDEN_TURN).any(axis=(1, 2))[steps.kind]
        nodes = [node for node in self.tracks.nodes if not node.is_gone]
        demanding = [n.id for n in nodes if any(a.is_required and a.type in OWN_ACTIONS for a in n.actions)]
        for text, names in (
            ("These stations have no role, and are not used", self._roles.unused),
            ("These stations have several nodes, of which one is used", self._roles.with_spare_nodes),
            ("These edges are only for empty or only for loaded vehicles, and are not used", one_sided),
            (
                "Routes turn against the rotation rules here, if there is no other way",
                [n.id for n in nodes if strict[n.cell]],
            ),
            ("A required pick, drop or charge is ordered here only when one is due", demanding),
            (
                "A vehicle is given orders on these edges in spite of reentryAllowed",
                self._selection.without_reentry,
            ),
        ):
            if names:
                yield f"{self._path}: {text}: {listed(names)}."
        junctions = (steps.onward >= 0).sum(axis=1) > 2
        between = steps.length[junctions[:, None] & junctions[steps.onward] & network.drivable]
        if (between < BODY).sum() > junctions.sum():
            yield (
                f"{self._path}: Solid robots can't stand on neighbouring junctions, since each is "
                f"taken to be {BODY * self.tracks.cell_m:g} m across. If yours are smaller, lower cell_m."
            )

    def _tracks(self, closed: set[str], cell_m: float, speed_m_s: float, earlier: Tracks | None) -> Tracks:
        nodes, edges, document = self._selection.nodes, self._selection.edges, self._document
        for name in sorted(
            closed - {n.node_id for n in document.nodes} - {e.edge_id for e in document.edges}
        ):
            raise BadInput(f"has no node or edge {name!r} to close")
        squares = Counter((node.x // cell_m, node.y // cell_m) for node in nodes)
        for node in (node for node in nodes if squares[node.x // cell_m, node.y // cell_m] > _MOST_IN_A_CELL):
            raise BadInput(
                f"node {node.id!r}: over {_MOST_IN_A_CELL} nodes lie there: expected positions in metres"
            )
        kept = [place for place, node in enumerate(nodes) if node.id not in closed]
        places = {old: new for new, old in enumerate(kept)}
        edges = [
            replace(edge, start=places[edge.start], end=places[edge.end])
            for edge in sorted(edges, key=lambda edge: edge.id)
            if edge.id not in closed and edge.start in places and edge.end in places
        ]
        if not edges:
            raise BadInput("every edge is closed")
        return numbered([nodes[place] for place in kept], edges, cell_m, speed_m_s, earlier)

    def _check_one_place(self, node: Node, action: str) -> None:
        """A pick or a drop at this node must have only one meaning."""
        if len(names := self._sharing.get(node.id, [])) > 1:
            raise BadInput(
                f"{self._path}: the stations {listed(names)} share the node {node.id!r}, which can serve "
                "only one. Give each a node of its own, or leave the others out "
                f"{how_to_give(names[1], 'none')}"
            )
        lifts = [dict(one.parameters) for one in node.actions if one.type == action]
        for key in _OF_THE_PLACE:
            if any(one.get(key) != lifts[0].get(key) for one in lifts):
                raise BadInput(
                    f"{self._path}: node {node.id!r} has {action} actions that differ in {key}, and can "
                    "serve only one place. Give each a node of its own"
                )

    def _letters(self, roles: Mapping[Cell, Role]) -> Letters:
        for cell, role in roles.items():
            if role in _LIFTS and cell in self._network.nodes:
                self._check_one_place(self._network.nodes[cell], _LIFTS[role])
        for cell in self._network.only_for_empty.intersection(roles):
            if roles[cell] in ("induct", "eject"):
                raise BadInput(
                    f"{self._path}: node {self._network.nodes[cell].id!r} has an {roles[cell]} station, but "
                    "the way to it has a loadRestriction: expected one for both empty and loaded vehicles"
                )
        letters, tracks = np.full(self.tracks.cells, SHELVING), self.tracks
        letters[[cell for edge in tracks.edges if not edge.is_gone for cell in edge.cells]] = PLAIN
        letters[list(roles)] = [_LETTERS[role] for role in roles.values()]
        letters[[node.cell for node in tracks.nodes if node.is_gone]] = SHELVING
        return letters.reshape(1, -1)

    def _edges_left_out(self, floor: Floor) -> Iterator[str]:
        """Those of the file that would have joined something to the part that robots can reach."""
        cells, used = {node.id: node.cell for node in self.tracks.nodes}, {e.id: e for e in self.tracks.edges}
        for edge in self._document.edges:
            ends = [cells.get(name) for name in (edge.start_node_id, edge.end_node_id)]
            if sum(cell is not None and bool(floor.reachable[cell]) for cell in ends) != 1:
                continue
            if (own := used.get(edge.edge_id)) is None:
                kind = self._selection.vehicle_type
                yield f"Edge {edge.edge_id!r}, or one of its nodes, is not for the vehicle type {kind!r}"
            elif not floor.may_move(*own.cells[:2]):
                yield (
                    f"Edge {edge.edge_id!r} has a loadRestriction, but a robot may have to drive anywhere "
                    "both empty and loaded. Lift it, or add a parallel edge for the other case"
                )
