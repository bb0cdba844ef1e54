"""Who can hear whom, at one instant.

The answer depends only on the scenario, the trips and faults applied so far, and the time. So any number of
emulator shards can each keep their own `Links` and agree. Radios go by their index in `FleetSetup.radios`.
"""

from dataclasses import dataclass
from functools import cached_property

import numpy as np
from numpy.typing import NDArray
from scipy.sparse import csr_array
from scipy.sparse.csgraph import connected_components
from scipy.spatial import cKDTree

from skerry.model.node_names import NodeId
from skerry_testbed.world.active_faults import ActiveFaults
from skerry_testbed.world.fleet_setup import FleetSetup
from skerry_testbed.world.line_of_sight import Shelving
from skerry_testbed.world.motion import Motion
from skerry_testbed.world.physical_events import Fact, FaultChange, Trip
from skerry_testbed.world.physics import Physics
from skerry_testbed.world.radio_fades import TICK_S, Fades
from skerry_testbed.world.scenario import CAPTURE_RATIO

__all__ = ["TICK_S", "LinkInputs", "Links", "Mesh"]

RadioIndices = NDArray[np.intp]
Flags = NDArray[np.bool_]
Shares = NDArray[np.float64]

_FEW_PAIRS = 150  # below this, SciPy's overhead costs more than a loop
_LEAST_M = 1.0  # on shared air, no sender counts as nearer than this
_SLACK_M = 1e-4  # so that rounding decides nothing at the very edge of the range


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
        starts, receivers, pairs = self._both_ways(self.a, self.b)
        return starts, receivers, self.loss[pairs]

    @cached_property
    def reach_by_sender(self) -> tuple[RadioIndices, RadioIndices, Shares, Shares]:
        """`starts, receivers, metres, loss`: as `by_sender`, and the unlinked pairs with a loss of -1."""
        assert self.metres is not None and self.unlinked is not None
        a, b = np.concatenate((self.a, self.unlinked.a)), np.concatenate((self.b, self.unlinked.b))
        metres = np.maximum(np.concatenate((self.metres, self.unlinked.metres)), _LEAST_M)
        loss = np.concatenate((self.loss, np.full(self.unlinked.a.size, -1.0)))
        starts, receivers, pairs = self._both_ways(a, b)
        return starts, receivers, metres[pairs], loss[pairs]

    def _both_ways(self, a: RadioIndices, b: RadioIndices) -> tuple[RadioIndices, RadioIndices, RadioIndices]:
        senders, receivers = np.concatenate((a, b)), np.concatenate((b, a))
        # Deaf receivers sort to the end. NumPy's stable sort of 16-bit keys is a radix sort.
        radios = self.running.size
        keys = np.where(self.hears[receivers], senders, radios).astype(np.uint16)
        order = keys.argsort(kind="stable")
        starts = keys[order].searchsorted(np.arange(radios + 1, dtype=np.uint16))
        order = order[: starts[-1]]
        return starts, receivers[order], np.where(order < a.size, order, order - a.size)

    def groups(self) -> NDArray[np.int32]:
        """For each radio, the lowest index in its group; -1 if it isn't running."""
        two_way = self.hears[self.a] & self.hears[self.b]
        a, b, radios = self.a[two_way], self.b[two_way], self.running.size
        lowest = _few_groups(a, b, radios) if a.size < _FEW_PAIRS else _many_groups(a, b, radios)
        return np.where(self.running, lowest, -1).astype(np.int32)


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
        self._fades = Fades(fleet_setup)
        self._shared = self._radio.mac == "csma"
        range_m = self._radio.range_m
        self._reach_m = CAPTURE_RATIO * max(range_m, _LEAST_M) if self._shared else range_m
        self._shelving = Shelving(fleet_setup.floor, self._reach_m)
        self._induct_cells = np.array(fleet_setup.floor.inducts, np.int32)
        self._induct_xy = np.array(list(map(fleet_setup.floor.xy, fleet_setup.floor.inducts)), float).T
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
        xy_m = np.concatenate((robot_xy, self._induct_xy), axis=1) * self._fleet_setup.floor.cell_m
        cells = np.concatenate((robot_cells, self._induct_cells))
        fade_time_s = self.active_faults.fade_time_s(now)
        return LinkInputs(xy_m, cells, self._sides, self._hears, self._running, fade_time_s)

    def mesh(self, layout: LinkInputs, touching: Flags | None = None) -> Mesh:
        """All links, or only those with an end among the `touching` radios, at a cost in proportion."""
        radio, cells = self._radio, layout.cells
        a, b = _pairs_within(layout.xy_m.T, self._reach_m + _SLACK_M, touching)
        clear = self._fades.clear(a, b, layout.fade_time_s)
        kept = (layout.sides[a] == layout.sides[b]) & (clear | self._shared)
        a, b, clear = a[kept], b[kept], clear[kept]
        x_m, y_m = layout.xy_m
        used_m = np.sqrt((x_m[a] - x_m[b]) ** 2 + (y_m[a] - y_m[b]) ** 2)
        used_m += radio.shelf_cost_m * self._shelving.between_m(cells[a], cells[b])
        kept = clear & (used_m <= radio.range_m + _SLACK_M)
        loss = radio.loss + (radio.edge_loss - radio.loss) * (used_m[kept] / radio.range_m) ** 2
        if not self._shared:
            return Mesh(a[kept], b[kept], loss, layout.hears, layout.running)
        rest = ~kept & (used_m <= self._reach_m + _SLACK_M)
        unlinked = Unlinked(a[rest], b[rest], used_m[rest])
        return Mesh(a[kept], b[kept], loss, layout.hears, layout.running, used_m[kept], unlinked)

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


def _pairs_within(
    points: NDArray[np.float64], distance: float, touching: Flags | None
) -> tuple[RadioIndices, RadioIndices]:
    """Each pair once, with the lower index first."""
    tree = cKDTree(points, balanced_tree=False, compact_nodes=False)
    if touching is None:
        a, b = tree.query_pairs(distance, output_type="ndarray").T
        return a, b
    chosen = np.flatnonzero(touching)
    found = cKDTree(points[chosen]).sparse_distance_matrix(tree, distance, output_type="ndarray")
    a, b = chosen[found["i"]], found["j"]
    once = (a < b) | ~touching[b]
    return np.minimum(a, b)[once], np.maximum(a, b)[once]


def _few_groups(a: RadioIndices, b: RadioIndices, radios: int) -> RadioIndices:
    lower = list(range(radios))
    for one, other in zip(a.tolist(), b.tolist(), strict=True):
        while one != lower[one]:
            one = lower[one]
        while other != lower[other]:
            other = lower[other]
        lower[max(one, other)] = min(one, other)
    for index in range(radios):
        lower[index] = lower[lower[index]]
    return np.array(lower)


def _many_groups(a: RadioIndices, b: RadioIndices, radios: int) -> RadioIndices:
    graph = csr_array((np.ones(a.size), (a, b)), shape=(radios, radios))
    labels = connected_components(graph, directed=False)[1]
    lowest: RadioIndices = np.unique(labels, return_index=True)[1][labels]
    return lowest
