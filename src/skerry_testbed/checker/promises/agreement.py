"""Promises 3 and 4: nodes that are together for long enough agree on each task at some instant.

Both are broken by the same thing: a *disagreement*, a stretch in which some set of nodes never all named the
same claimant, that outlasts the limit while the set is together. For promise 3 the set is a whole group with
unchanged members and the limit 2 s; for promise 4 it is any set that stays in one group, and 5 s. Agreement
implies at most one claimant, since a claimant is a robot that its own view names.

There are far too many sets and windows to try each, so a prefilter comes first. Time is cut into cells of
half the limit, and so every window holds a whole cell. A set that disagrees throughout a window lies
within one class of the nodes that were together throughout that cell, and that class differs at both of the
cell's ends. Only such classes are then followed change by change. The prefilter saves work and changes no
answer.
"""

import math
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import pairwise

import numpy as np

from skerry.model.node_names import NOBODY
from skerry_testbed.checker.evidence.indexed_history import Evidence
from skerry_testbed.checker.evidence.islands import NodeIndices, StableGroup, classes
from skerry_testbed.checker.evidence.view_tracks import Times, Track
from skerry_testbed.checker.findings import Finding
from skerry_testbed.checker.intervals import Span
from skerry_testbed.history.events import (
    Ack,
    Admit,
    Agreed,
    Cancel,
    Divert,
    Drain,
    Handover,
    Note,
    Settled,
    Submit,
    TaskKey,
)

STEADY_S = 2.0
MERGED_S = 5.0
CALM_AFTER_LEASE_S = 2.0

_OBEYS_S = 1.0  # for a station to sync its disk, and for its belt's controller to take an order
_NO_RADIO = "a central dispatcher has no radio, and its robots have no views"


@dataclass(frozen=True)
class Disagreement:
    start: float
    end: float
    node_indices: NodeIndices

    def story(self, track: Track, together: str, at: float) -> str:
        return (
            f"{len(self.node_indices)} nodes {together} did not agree"
            f" from {self.start:.3f} to {self.end:.3f} s."
            f" At {at:.3f} s {track.who_names_whom(self.node_indices, at)}"
        )


class Prefilter:
    def __init__(self, evidence: Evidence, limit_s: float) -> None:
        self._end = evidence.end
        self._cell_s = limit_s / 2
        origin = float(evidence.islands.t[1:].min(initial=0.0))
        self.edges: Times = origin + self._cell_s * np.arange((self._end - origin) // self._cell_s + 1)
        # For each cell and node, one node that stands for its class. At first everyone stands alone.
        self.heads = np.tile(np.arange(evidence.node_indices.size, dtype=np.uint16), (len(self.edges) - 1, 1))

    def suspects(self, track: Track) -> tuple[int, list[tuple[int, int]]]:
        """In how many classes of all cells the task was claimed; and the cells, with the heads of their
        classes, that differ on it at both ends."""
        start, end = track.span(self._end)
        first = int(self.edges.searchsorted(start))
        last = int(self.edges.searchsorted(end, "right")) - 1
        if last <= first:
            return 0, []
        views = track.views_at(self.edges[first : last + 1])
        heads = self.heads[first:last]
        # Flat indices, from each node to the head of its class in the same cell.
        own = np.arange(heads.size)
        head = (heads + own[:: heads.shape[1], None]).ravel()
        named, opening, closing = np.zeros((3, heads.size), bool)
        for differs, ends in ((opening, views[:-1].ravel()), (closing, views[1:].ravel())):
            differs[head[ends != ends[head]]] = True
        named[head[(views[:-1].ravel() != NOBODY) & (head != own)]] = True
        places = (divmod(place, heads.shape[1]) for place in np.flatnonzero(opening & closing).tolist())
        return int(np.count_nonzero(named | opening)), [
            (first + cell, node_index) for cell, node_index in places
        ]


def check_steady(evidence: Evidence) -> Finding:
    if not evidence.radio:
        return Finding(3, "Agreement", {}, _NO_RADIO)
    finding = Finding(3, "Agreement", {}, evidence.lost_views)
    limit_s = STEADY_S + evidence.clock_error_s
    prefilter = Prefilter(evidence, STEADY_S)
    stable_groups = evidence.islands.stable_groups(limit_s)
    stable_group_of: dict[tuple[int, int], int] = {}
    for number, stable_group in enumerate(stable_groups):
        cells = range(
            prefilter.edges.searchsorted(stable_group.start),
            prefilter.edges.searchsorted(stable_group.end) - 1,
        )
        prefilter.heads[cells.start : cells.stop, stable_group.node_indices] = stable_group.node_indices[0]
        stable_group_of |= {(cell, int(stable_group.node_indices[0])): number for cell in cells}

    def first_disagreement(track: Track) -> tuple[int, Disagreement | None]:
        windows, suspects = prefilter.suspects(track)
        numbers = dict.fromkeys(stable_group_of[suspect] for suspect in suspects)
        return windows, next(
            filter(None, (_disagreement(track, stable_groups[n], limit_s) for n in numbers)), None
        )

    judged = 0
    for task, (windows, disagreement) in evidence.map_tracks(first_disagreement):
        judged += windows
        if disagreement:
            at = disagreement.start + STEADY_S
            finding.add(
                "steady", at, task, disagreement.story(evidence.tracks[task], "of an unchanged group", at)
            )
    finding.judged["seconds of a claimed task in an unchanged group"] = judged
    _check_frozen(evidence, finding)
    return finding


def _check_frozen(evidence: Evidence, finding: Finding) -> None:
    judged_s = 0.0
    for start, end in calms(evidence):
        groups = evidence.islands.groups(evidence.islands.at(start))
        for task, track in evidence.tracks.items():
            first, last = track.span(evidence.end)
            if first >= end or last <= start:
                continue
            judged_s += (min(end, last) - max(start, first)) * len(groups)
            for node_indices in groups:
                if disagreement := _disagreement(
                    track, StableGroup(start, end, node_indices), evidence.clock_error_s
                ):
                    story = disagreement.story(
                        track, "of a fleet that had long stood still", disagreement.start
                    )
                    finding.add("frozen", disagreement.start, task, story)
                    break
    finding.judged["such seconds in a long-frozen fleet"] = math.ceil(judged_s)


def calms(evidence: Evidence) -> Iterator[Span]:
    """The stretches in which a frozen fleet's views must be identical.

    A cancel, a parcel taken off a belt and a drain count like a pickup: each is news that has to travel.
    """
    history = evidence.history
    kinds = (Submit, Ack, Admit, Agreed, Settled, Handover, Cancel, Divert, Drain)
    facts = (event.t for event in history.events if isinstance(event, kinds))
    news = np.sort([*evidence.islands.t, *facts, *_orders_to_belts(evidence)])
    for frozen_at, frozen_until in evidence.freezes:
        thaw = min(frozen_until, evidence.end)
        between = news[(news > frozen_at) & (news < thaw)].tolist()
        for since, until in pairwise([frozen_at, *between, thaw]):
            start = since + evidence.start.lease_s + CALM_AFTER_LEASE_S + evidence.clock_error_s
            if start < until - evidence.clock_error_s:
                yield start, until - evidence.clock_error_s


def _orders_to_belts(evidence: Evidence) -> Iterator[float]:
    """When a station ordered each admission and diversion that its belt then made within `_OBEYS_S`."""
    ordered_at: dict[tuple[type, str], float] = {}
    for event in evidence.history.events if evidence.freezes else ():
        match event:
            case TaskKey():
                ordered_at[Admit, event.task] = event.t
            case Note(what="parcel_diverted"):
                ordered_at[Divert, event.fields["task"]] = event.t
            case Admit() | Divert() if (type(event), event.task) in ordered_at:
                if event.t - (t := ordered_at.pop((type(event), event.task))) <= _OBEYS_S:
                    yield t


def check_merged(evidence: Evidence) -> Finding:
    if not evidence.radio:
        return Finding(4, "Merge", {}, _NO_RADIO)
    finding = Finding(4, "Merge", {}, evidence.lost_views)
    islands = evidence.islands
    prefilter = Prefilter(evidence, MERGED_S)
    for cell, heads in enumerate(prefilter.heads):
        keys = islands.keys(islands.at(prefilter.edges[cell]), islands.at(prefilter.edges[cell + 1]))
        _, first, inverse = np.unique(keys, return_index=True, return_inverse=True)
        heads[:] = first[inverse]

    def first_disagreement(track: Track) -> tuple[int, Disagreement | None]:
        windows, suspects = prefilter.suspects(track)
        for cell, head in suspects:
            node_indices = np.flatnonzero(prefilter.heads[cell] == head)
            if disagreement := _disagreement_among(
                evidence, track, node_indices, *prefilter.edges[cell : cell + 2]
            ):
                return windows, disagreement
        return windows, None

    judged = 0
    for task, (windows, disagreement) in evidence.map_tracks(first_disagreement):
        judged += windows
        if disagreement:
            at = disagreement.start + MERGED_S
            story = disagreement.story(evidence.tracks[task], "that stayed in one group", at)
            finding.add("merged", at, task, story)
    finding.judged["windows of a claimed task among nodes that stayed together"] = judged
    return finding


def _disagreement(track: Track, stable_group: StableGroup, limit_s: float) -> Disagreement | None:
    starts, ends = track.tally(stable_group.node_indices, stable_group.start, stable_group.end).disagreements(
        stable_group.end
    )
    for long in np.flatnonzero(ends - starts > limit_s)[:1]:
        return Disagreement(float(starts[long]), float(ends[long]), stable_group.node_indices)
    return None


def _disagreement_among(
    evidence: Evidence, track: Track, node_indices: NodeIndices, opens: float, closes: float
) -> Disagreement | None:
    """Tries every window that holds a cell, and in it every class that stayed together."""
    islands = evidence.islands
    limit_s = MERGED_S + evidence.clock_error_s
    around = StableGroup(opens - limit_s, min(closes + limit_s, evidence.end), node_indices)
    # Where the whole class agrees, so does every part of it.
    starts, ends = track.tally(node_indices, around.start, around.end).disagreements(around.end)
    spanning = np.flatnonzero((starts <= opens) & (ends >= closes) & (ends - starts > limit_s))
    if not len(spanning):
        return None
    start, end = float(starts[spanning[0]]), float(ends[spanning[0]])
    base = islands.at(start)
    sums = islands.terms(base, islands.at(end), node_indices).cumsum(axis=0)
    for first in range(base, islands.at(opens) + 1):
        since = max(start, float(islands.t[first]))
        # Windows that begin in this epoch end in one of these.
        for last in range(islands.at(since + limit_s), islands.at(islands.until(first) + limit_s) + 1):
            until = min(end, islands.until(last))
            if last - base >= len(sums) or until - since <= limit_s:
                break
            keys = sums[last - base] - sums[first - base - 1] if first > base else sums[last - base]
            for stayed in classes(node_indices, keys):
                if disagreement := _disagreement(track, StableGroup(since, until, stayed), limit_s):
                    return disagreement
    return None
