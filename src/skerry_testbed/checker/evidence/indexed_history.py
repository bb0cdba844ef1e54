"""A history, sorted for the questions that the promises and the figures ask of it."""

import math
from collections.abc import Callable, Iterator
from functools import cached_property
from typing import NamedTuple

from skerry.floors.floor import Floor
from skerry.model.errors import BadInput
from skerry.model.node_names import NodeId, id_of, name_of
from skerry_testbed.checker.evidence.belt_order import BeltOrder
from skerry_testbed.checker.evidence.chutes import Chutes
from skerry_testbed.checker.evidence.islands import Islands, NodeIndex
from skerry_testbed.checker.evidence.loads import Loads
from skerry_testbed.checker.evidence.outages import Outages
from skerry_testbed.checker.evidence.parcels import Parcel, parcels_of
from skerry_testbed.checker.evidence.stands import Stands
from skerry_testbed.checker.evidence.view_tracks import Track
from skerry_testbed.checker.evidence.views_by_task import ViewsByTask
from skerry_testbed.checker.intervals import Span
from skerry_testbed.checker.parallel import Result, parallel_map
from skerry_testbed.history import History
from skerry_testbed.history.events import End, Freeze, Groups, Note, Retire, Setup, Start, Unwitnessed

_ROUNDING_S = 1e-7
_FIRST_LOOK_S = 2.0


class NamedKeepers(NamedTuple):
    since: float
    groups: list[tuple[NodeId, ...]]  # two while the keepers are being replaced
    volume: int


class Evidence:
    """A history's parcels, outages, islands and tracks, each worked out once."""

    def __init__(self, history: History, workers: int = 1) -> None:
        """`workers`: how many processes may share the work on the tasks."""
        if not history.of(Start):
            raise BadInput("the history has no start event: the run never began")
        self.history = history
        self.workers = workers
        self.start = history.of(Start)[0]
        self.setup = next(iter(history.of(Setup)), None)
        self.radio = self.setup is None or self.setup.radio
        # Nodes go on recording while they are being stopped; what comes after the end is not judged.
        ends = history.of(End)
        self.end = ends[0].t if ends else history.events[-1].t
        self.drained = bool(ends) and ends[0].drained
        # Two times that differ by less than this may have been either way round.
        self.clock_error_s = history.clock_error_s + _ROUNDING_S
        self.parcels = parcels_of(history)
        self.outages = Outages(history)
        self.is_real = self.setup is not None and self.setup.driver != "sim"
        self.chutes = Chutes(history, self.outages, has_outside_clients=self.is_real)
        self.freezes = list(_freezes(history))
        self.retired = {event.node: event for event in reversed(history.of(Retire))}

        views = ViewsByTask(history)
        for groups in history.of(Groups):
            views.seen[groups.arrays()[0]] = True
        views.seen[[parcel.induct for parcel in self.parcels.values() if parcel.induct is not None]] = True
        self.node_indices = NodeIndex(views.seen)
        self.tracks = views.tracks(self.node_indices, workers)
        self.islands = Islands(history, self.node_indices, self.end)
        self.derived: dict[type, object] = {}
        """What other modules have worked out from all this, by its type."""

    @cached_property
    def floor(self) -> Floor | None:
        return self.setup.floor() if self.setup and self.setup.rows else None

    @cached_property
    def belt_order(self) -> BeltOrder:
        return BeltOrder(self.history, self.parcels)

    @cached_property
    def loads(self) -> Loads:
        return Loads(self.history, self.parcels)

    @cached_property
    def stands(self) -> Stands:
        return Stands(self.history, self.parcels)

    def robots_for(self, parcel: Parcel) -> list[NodeId]:
        """Those that meet its requirements."""
        seen = self.node_indices.nodes[: self.node_indices.robots].tolist()
        robots = range(self.setup.robots) if self.setup else seen
        return [robot for robot in robots if parcel.is_met_by(self.start.capabilities.get(robot, ()))]

    @cached_property
    def replicas(self) -> dict[NodeId, list[tuple[float, list[tuple[NodeId, ...]]]]]:
        """For each ledger, when it moved and to which stations: two groups while the move was under way."""
        moves: dict[NodeId, list[tuple[float, list[tuple[NodeId, ...]]]]] = {}
        for note in self.history.of(Note):
            if note.what == "replicas":
                groups = [tuple(map(id_of, group)) for group in note.fields["groups"]]
                moves.setdefault(id_of(note.fields["induct"]), []).append((note.t, groups))
        return moves

    @cached_property
    def plans(self) -> list[tuple[float, dict[NodeId, str]]]:
        """When an operator signed each plan, and its induct stations' hosts. Empty if none was recorded."""
        return [
            (note.t, {id_of(name): host for name, host in note.fields["hosts"].items()})
            for note in self.history.of(Note)
            if note.what == "plan_signed"
        ]

    @cached_property
    def first_zones(self) -> dict[NodeId, str]:
        """Of the first plan's induct stations and mirrors."""
        first = next((note.fields for note in self.history.of(Note) if note.what == "plan_signed"), {})
        return {id_of(name): zone for name, zone in first.get("zones", {}).items()}

    @cached_property
    def ejects_named(self) -> list[tuple[float, list[NodeId]]]:
        """When each plan was signed, and the eject stations that it names."""
        signed = (note for note in self.history.of(Note) if note.what == "plan_signed")
        return [(note.t, list(map(id_of, note.fields.get("ejects", ())))) for note in signed]

    def planned_mirrors(self, induct: NodeId, t: float) -> set[NodeId]:
        """By the last plan that was signed. Empty if that was not recorded."""
        signed = [note for note in self.history.of(Note) if note.what == "plan_signed" and note.t <= t]
        mirrors_of = signed[-1].fields.get("mirrors_of", {}) if signed else {}
        return set(map(id_of, mirrors_of.get(name_of(induct), ())))

    def old_copy_ran(self, node: NodeId, start: float, end: float) -> bool:
        """Whether a machine that a replacement had taken over from was still running at any time between."""
        notes = [note for note in self.history.of(Note) if note.what == "old_copy" and note.node == node]
        before = [note for note in notes if note.t < start]
        between = [note for note in notes if start <= note.t <= end]
        return any(note.fields["running"] for note in (*before[-1:], *between))

    @cached_property
    def ejects_in_plan(self) -> dict[NodeId, list[tuple[float, list[NodeId]]]]:
        """For each node, from when its own plan had which eject stations. Empty if that was not recorded."""
        held: dict[NodeId, list[tuple[float, list[NodeId]]]] = {}
        for note in self.history.of(Note):
            if note.what == "plan_held":
                held.setdefault(note.node, []).append((note.t, list(map(id_of, note.fields["ejects"]))))
        return held

    @cached_property
    def plans_held(self) -> dict[NodeId, list[tuple[int, Span]]]:
        """For each node, each version of the plan that it held, and when. Empty if that was not recorded."""
        held: dict[NodeId, list[tuple[int, Span]]] = {}
        until: dict[NodeId, float] = {}
        for note in reversed(self.history.of(Note)):
            if note.what == "plan_held" and "version" in note.fields:
                span, until[note.node] = (note.t, until.get(note.node, math.inf)), note.t
                held.setdefault(note.node, []).append((note.fields["version"], span))
        return held

    @cached_property
    def empty_backups(self) -> set[tuple[NodeId, float]]:
        """Which stations crashed when, and got an old disk from before their first write."""
        return {(note.node, note.t) for note in self.history.of(Note) if note.what == "backup_is_empty"}

    @cached_property
    def keepers(self) -> dict[NodeId, list[NamedKeepers]]:
        """For each induct station, what it has said of its own ledger's keepers."""
        named: dict[NodeId, list[NamedKeepers]] = {}
        for note in self.history.of(Note):
            if note.what == "keepers":
                groups = [tuple(map(id_of, group)) for group in note.fields["groups"]]
                named.setdefault(note.node, []).append(NamedKeepers(note.t, groups, note.fields["volume"]))
        return named

    @cached_property
    def epochs(self) -> dict[NodeId, list[float]]:
        """For each station, when it took office for a ledger."""
        times: dict[NodeId, list[float]] = {}
        for note in self.history.of(Note):
            if note.what == "epoch":
                times.setdefault(note.node, []).append(note.t)
        return times

    @cached_property
    def plan_confirmations(self) -> dict[NodeId, list[float]]:
        """For each station, when an operator told it that its plan is the newest."""
        times: dict[NodeId, list[float]] = {}
        for note in self.history.of(Note):
            if note.what == "plan_confirmed":
                times.setdefault(note.node, []).append(note.t)
        return times

    @cached_property
    def starts_on_new_disks(self) -> dict[NodeId, list[float]]:
        """For each eject station, when it started on a disk whose plan had not been vouched for."""
        times: dict[NodeId, list[float]] = {}
        for note in self.history.of(Note):
            if note.what == "disk_is_new":
                times.setdefault(note.node, []).append(note.t)
        return times

    @cached_property
    def replanned(self) -> bool:
        """An operator has changed the site's stations or hosts, so they are not those of the setup."""
        return any(note.what == "replanned" for note in self.history.of(Note))

    @property
    def speeds_m_s(self) -> list[float]:
        """The slowest and the fastest that a robot may be, if the history says."""
        return list(self.setup.scenario.get("fleet", {}).get("speed_m_s", ())) if self.setup else []

    def map_tracks(self, work: Callable[[Track], Result]) -> Iterator[tuple[str, Result]]:
        """Each task, with what `work` returns for its track. It may be called in another process."""
        return zip(self.tracks, parallel_map(work, list(self.tracks.values()), self.workers), strict=True)

    def search_ends(self, start: float) -> Iterator[float]:
        """Ever later ends for a search from `start`. Most searches succeed early, and long ones are slow."""
        look_s = _FIRST_LOOK_S
        while start + look_s < self.end:
            yield start + look_s
            look_s *= 4
        yield max(start, self.end)

    def station_views(self, parcel: Parcel) -> list[tuple[float, NodeId]]:
        """Each change of the view of the parcel's own station."""
        track = self.tracks.get(parcel.task)
        if track is None or parcel.induct is None:
            return []
        return track.of_node_index(int(self.node_indices.node_index[parcel.induct]))

    def unwitnessed(self, node: NodeId) -> list[Span]:
        return [(e.t, e.t + e.for_s) for e in self.history.of(Unwitnessed) if node in e.nodes]

    @property
    def lost_views(self) -> str:
        lost_s = sum(len(e.nodes) * min(e.for_s, self.end - e.t) for e in self.history.of(Unwitnessed))
        return f"{lost_s:,.0f} node-seconds of views that were lost with a machine" if lost_s else ""


def _freezes(history: History) -> Iterator[Span]:
    since = math.inf
    for freeze in [*history.of(Freeze), Freeze(on=False, t=math.inf)]:
        if freeze.on:
            since = min(since, freeze.t)
        elif math.isfinite(since):
            yield since, freeze.t
            since = math.inf
