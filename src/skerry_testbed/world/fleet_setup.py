"""Who is in a run: the nodes, where each robot starts, its speed and charge, and how wrong each clock is."""

import copy
from collections.abc import Mapping, Sequence
from typing import Any, Self

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from skerry.floors import guard
from skerry.floors.floor import Cell, Floor
from skerry.floors.layout import layout_of
from skerry.floors.travel_times import TravelTimes
from skerry.model.errors import BadInput
from skerry.model.node_names import IDS, Kind, NodeId, id_of, kind_of, name_of
from skerry.model.safe_speeds import SafeSpeeds
from skerry.robot.traffic import road_map_of
from skerry_testbed.world.csv_arrivals import read_arrivals
from skerry_testbed.world.scenario import OVERSIZE, FaultSpec, Scenario


class NodeClock(Struct, frozen=True):
    """At true time t, the wall clock reads `start + skew_s + rate * t`, plus any jumps in force."""

    skew_s: float
    rate: float


class FleetSetup:
    """What the scenario and its seed fix about each node before the run starts."""

    def __init__(
        self, scenario: Scenario, floor: Floor, mirrors: int = 0, zones: Mapping[NodeId, str] | None = None
    ) -> None:
        """Only a simulation can have mirrors."""
        self.scenario = scenario
        self.floor = floor
        self.equipment = scenario.equipment()
        if scenario.scanner:
            SafeSpeeds.of(self.equipment).check(None if floor.tracks else floor.cell_m)
        TravelTimes(floor, self.equipment, for_a_robot=True).prepare()
        for induct in floor.induct_ids if self.equipment.battery else ():  # or each robot would, at its start
            guard.longest_errand_s(floor, self.equipment, 0.0, induct, 1.0)
        self.layout = layout_of(floor, self.equipment) if scenario.traffic else None
        """The bays and parking cells of solid robots."""
        if scenario.traffic:
            road_map_of(floor, self.equipment).complete()
        self.robots = range(scenario.fleet.robots)
        self.inducts = range(Kind.INDUCT, Kind.INDUCT + len(floor.inducts))
        self.ejects = range(Kind.EJECT, Kind.EJECT + len(floor.ejects))
        self.mirrors = IDS["mirror"][:mirrors]
        self.zones = zones or {}
        self.ledger_stations: tuple[NodeId, ...] = (*self.inducts, *self.mirrors)
        self.of_kind: dict[Kind, Sequence[NodeId]] = {
            Kind.ROBOT: self.robots,
            Kind.INDUCT: self.ledger_stations,
            Kind.EJECT: self.ejects,
        }
        self.stations: tuple[NodeId, ...] = (*self.ledger_stations, *self.ejects)
        self.grouped: tuple[NodeId, ...] = (*self.robots, *self.inducts)
        """The radios that form groups. Those of eject stations serve only traffic, and come after these."""
        has_eject_radios = scenario.radio.eject_radios and scenario.scanner
        self.radios: tuple[NodeId, ...] = (*self.grouped, *(self.ejects if has_eject_radios else ()))
        self.nodes: tuple[NodeId, ...] = (*self.grouped, *self.ejects, *self.mirrors)
        self.place = {node: place for place, node in enumerate(self.nodes)}
        """Each node's index in `nodes`, and so in `radios`. Every array of the world is indexed by it."""

        self.replayed = {spec: read_arrivals(spec, floor, scenario.duration_s) for spec in scenario.replay}
        """Read here, so that a bad file is refused before a run has touched its folder."""

        self.destinations = self._destinations()
        """The chutes of each."""
        overflow = scenario.chutes.overflow
        self.overflow = self._node("chutes.overflow", overflow) if overflow else None
        for fault in scenario.fault:
            if self.overflow in self.named(fault) and fault.kind == "full":
                raise BadInput(f"fault.nodes: {overflow} never fills: expected another than chutes.overflow")

        self.start_cells = self._draw_cells()
        rng = scenario.rng("speeds")
        self.speeds_m_s = [rng.uniform(*scenario.fleet.speed_m_s) for _ in self.robots]
        rng, first = scenario.rng("charges"), scenario.battery.start if scenario.battery else (1.0, 1.0)
        self.first_charges = [rng.uniform(*first) for _ in self.robots]
        share = scenario.fleet.oversize_share
        able = max(round(share * len(self.robots)), 1) if share else 0
        chosen = sorted(scenario.rng("capabilities").sample(self.robots, able))
        self.capabilities: dict[NodeId, tuple[str, ...]] = dict.fromkeys(chosen, (OVERSIZE,))
        """Of the robots that have any."""
        positions, share = scenario.fleet.load_positions, scenario.fleet.multi_load_share
        able = max(round(share * len(self.robots)), 1) if share and positions > 1 else 0
        chosen = sorted(scenario.rng("load positions").sample(self.robots, able))
        self.load_positions: dict[NodeId, int] = dict.fromkeys(chosen, positions)
        """Of the robots that have several."""
        rng, clocks = scenario.rng("clocks"), scenario.clocks
        self.clocks: dict[NodeId, NodeClock] = {}
        for node in self.nodes:
            skew_s = rng.uniform(-1, 1) * clocks.skew_s
            self.clocks[node] = NodeClock(skew_s, 1 + rng.uniform(-1, 1) * clocks.drift_ppm / 1e6)

    def varied(self, **changes: Any) -> Self:
        """The same fleet, in a scenario with another load or other faults."""
        other = copy.copy(self)
        other.scenario = replace(self.scenario, **changes)
        return other

    def named(self, fault: FaultSpec) -> list[NodeId]:
        """The nodes that a fault names. It is bad input if one of them is not in the run."""
        return [self._node("fault.nodes", name) for name in dict.fromkeys(fault.nodes)]

    def _node(self, key: str, name: str) -> NodeId:
        if (node := id_of(name)) not in self.place:
            last = name_of(self.of_kind[kind_of(node)][-1])
            raise BadInput(f"{key}: there is no {name}: expected at most {last}")
        return node

    def _destinations(self) -> list[tuple[NodeId, ...]]:
        each = self.scenario.chutes.per_destination
        if not (count := len(self.ejects) // each):
            raise BadInput(
                f"chutes.per_destination: expected at most {len(self.ejects)}, the number of eject stations"
            )
        return [tuple(self.ejects[first : count * each : count]) for first in range(count)]

    def _draw_cells(self) -> list[Cell]:
        # A free cell that shelving walls in is no place to start from.
        cells: list[Cell] = np.flatnonzero(self.floor.reachable).tolist()
        rng, robots = self.scenario.rng("cells"), len(self.robots)
        if self.scenario.traffic and (touching := self._too_close(cells)):
            apart: set[Cell] = set()
            for cell in cells:
                if apart.isdisjoint(touching.get(cell, ())):
                    apart.add(cell)
            cells = sorted(apart)
        if self.scenario.traffic and robots > len(cells):
            raise BadInput(
                f"fleet.robots: expected at most {len(cells):,} with [traffic], one for each free cell"
            )
        return rng.sample(cells, robots) if robots <= len(cells) else rng.choices(cells, k=robots)

    def _too_close(self, cells: list[Cell]) -> Mapping[Cell, Sequence[Cell]]:
        """For each cell of a graph, those on which no other robot may start. Squares stand at any angle."""
        ground, scanner = self.floor.ground, self.scenario.scanner
        if not (scanner and self.floor.tracks):
            return ground.touching
        apart_m = scanner.body_m * 2**0.5 + 2 * scanner.position_error_m
        return {cell: ground.within(cell, apart_m / self.floor.cell_m) for cell in cells}
