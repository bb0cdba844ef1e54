"""Who can hear whom, at one instant.

The answer depends only on the scenario, the trips and faults applied so far, and the time. So any number of
emulator shards can each keep their own `Links` and agree. Radios go by their index in `FleetSetup.radios`.
"""

from dataclasses import dataclass
from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from skerry.model.node_names import NodeId
from skerry_testbed.world.active_faults import ActiveFaults
from skerry_testbed.world.fleet_setup import FleetSetup
from skerry_testbed.world.line_of_sight import Shelving
from skerry_testbed.world.motion import Motion
from skerry_testbed.world.physical_events import Fact, FaultChange, Trip
from skerry_testbed.world.physics import Physics
from skerry_testbed.world.radio_fades import TICK_S, Fades
from skerry_testbed.world.radio_pairs import Flags, PairFinder, RadioIndices, Shares, both_ways, groups_of
from skerry_testbed.world.scenario import CAPTURE_RATIO

__all__ = ["TICK_S", "LinkInputs", "Links", "Mesh"]

_LEAST_M = 1.0  # on shared air, no sender counts as nearer than this


@dataclass(frozen=True)
class Unlinked:
    """Pairs that have no link, because of a fade or the distance, but can spoil each other's reception."""

    a: RadioIndices
    b: RadioIndices
    metres: Shares


@dataclass(frozen=True)
class Mesh:
    """Each pair `a`, `b` has a link, once; a radio that doesn't `hear` has only the outward half of it."""

    a: RadioIndices
    b: RadioIndices
    loss: Shares
    hears: Flags
    running: Flags
    metres: Shares | None = None  # each link's length, shelving included; on shared air only
    unlinked: Unlinked | None = None  # likewise

    @cached_property
    def by_sender(self) -> tuple[RadioIndices, RadioIndices, Shares]:
        """`starts, receivers, loss`: a sender's links run from `starts[sender]` to `starts[sender + 1]`."""
        starts, receivers, pairs = both_ways(self.a, self.b, self.hears)
        return starts, receivers, self.loss[pairs]

    @cached_property
    def reach_by_sender(self) -> tuple[RadioIndices, RadioIndices, Shares, Shares]:
        """`starts, receivers, metres, loss`: as `by_sender`, and the unlinked pairs with a loss of -1."""
        assert self.metres is not None and self.unlinked is not None
        a, b = np.concatenate((self.a, self.unlinked.a)), np.concatenate((self.b, self.unlinked.b))
        metres = np.maximum(np.concatenate((self.metres, self.unlinked.metres)), _LEAST_M)
        loss = np.concatenate((self.loss, np.full(self.unlinked.a.size, -1.0)))
        starts, receivers, pairs = both_ways(a, b, self.hears)
        return starts, receivers, metres[pairs], loss[pairs]

    def groups(self, count: int | None = None) -> NDArray[np.int32]:
        """For each of the first so many radios, the lowest index in its group; -1 if it isn't running. The
        other radios join no groups."""
        joins = np.zeros_like(self.hears)
        joins[:count] = self.hears[:count]
        return groups_of(self.a, self.b, joins, self.running)[:count]


@dataclass(frozen=True)
class LinkInputs:
    """All that the links depend on at one instant. Nothing in it changes later, so a thread may read it."""

    xy_m: NDArray[np.float64]  # two rows
    cells: NDArray[np.int32]
    sides: RadioIndices
    hears: Flags
    running: Flags
    fade_time_s: float


class Links:
    """Follows the robots and the faults, and works out the radio links."""

    def __init__(self, fleet_setup: FleetSetup, physics: Physics | None = None) -> None:
        """Solid robots make no trips that it could follow, so it asks `physics` where they are."""
        self.motion = Motion(fleet_setup)
        self._bodies = physics.bodies if physics and fleet_setup.scenario.traffic else self.motion
        self.active_faults = ActiveFaults()
        self._fleet_setup = fleet_setup
        self._radio = fleet_setup.scenario.radio
        self._shared = self._radio.mac == "csma"
        range_m = self._radio.range_m
        reach_m = CAPTURE_RATIO * max(range_m, _LEAST_M) if self._shared else range_m
        shelving = Shelving(fleet_setup.floor, reach_m, self._radio.shelf_cost_m)
        self._pair_finder = PairFinder(shelving, Fades(fleet_setup), range_m, reach_m)
        self._everyone = np.ones(len(fleet_setup.radios), np.bool_)
        stations = fleet_setup.radios[len(fleet_setup.robots) :]
        self._station_cells = np.array([fleet_setup.floor.cell_of(station) for station in stations], np.int32)
        self._station_xy = fleet_setup.floor.ground.points[:, self._station_cells]
        self._follow_faults()

    def apply(self, fact: Fact) -> None:
        """Takes any fact; only trips and faults matter."""
        if isinstance(fact, Trip):
            self.motion.apply(fact)
        elif isinstance(fact, FaultChange) and self.active_faults.apply(fact):
            self._follow_faults()

    def at(self, now: float) -> Mesh:
        return self.mesh(self.layout(now))

    def layout(self, now: float) -> LinkInputs:
        robot_xy, robot_cells = self._bodies.positions(now)
        xy_m = np.concatenate((robot_xy, self._station_xy), axis=1) * self._fleet_setup.floor.cell_m
        cells = np.concatenate((robot_cells, self._station_cells))
        fade_time_s = self.active_faults.fade_time_s(now)
        return LinkInputs(xy_m, cells, self._sides, self._hears, self._running, fade_time_s)

    def mesh(self, layout: LinkInputs, touching: Flags | None = None) -> Mesh:
        """All links, or only those with an end among the `touching` radios."""
        linked, unlinked = self._pair_finder.find(layout, self._everyone if touching is None else touching)
        (a, b, used_m), radio = linked.columns(), self._radio
        loss = radio.loss + (radio.edge_loss - radio.loss) * (used_m / radio.range_m) ** 2
        if not self._shared:
            return Mesh(a, b, loss, layout.hears, layout.running)
        return Mesh(a, b, loss, layout.hears, layout.running, used_m, Unlinked(*unlinked.columns()))

    def _follow_faults(self) -> None:
        """Links stay within a side. A radio that is down or mute is a side of its own."""
        active_faults = self.active_faults
        self._running = ~self._flags(active_faults.down)
        self._hears = ~self._flags(active_faults.suffering("deaf"))
        sides = np.zeros(self._running.size, np.intp)
        for split in active_faults.in_force("split"):
            sides = np.unique(2 * sides + self._flags(set(split.nodes)), return_inverse=True)[1]
        silent = ~self._running | self._flags(active_faults.suffering("mute"))
        self._sides = np.where(silent, -1 - np.arange(sides.size), sides)

    def _flags(self, nodes: set[NodeId]) -> Flags:
        return np.array([node in nodes for node in self._fleet_setup.radios])
