"""Islands: how often they form and merge, and what happened when each `split` ended."""

import math

import numpy as np
from msgspec import Struct

from skerry.model.node_names import NOBODY
from skerry_testbed.checker.evidence.indexed_history import Evidence
from skerry_testbed.checker.evidence.islands import NodeIndices
from skerry_testbed.checker.evidence.view_tracks import Track
from skerry_testbed.checker.metrics.merge_winner import Bids, Contest, Contests, Group
from skerry_testbed.checker.promises.agreement import MERGED_S
from skerry_testbed.history.events import Bid, Fault, FaultEnd

_TICK_S = 0.25  # links change on a tick of at most 100 ms, which a busy emulator may record late


class Merge(Struct, frozen=True):
    t: float  # when the split ended
    merge_s: float
    joined: bool  # False if the two sides were out of each other's range
    nodes: int  # in the largest group
    disputed_tasks: int  # on which some group's views differed
    conflicting_tasks: int  # for which some group's views named two robots or more
    conflicting_claims: int  # the robots so named
    contests: Contests | None = None  # None under a strategy that records no bids


class Churn(Struct, frozen=True):
    islands_a_minute: float
    merges_a_minute: float
    mean_groups: float


def merges(evidence: Evidence) -> list[Merge]:
    splits = {fault.number: fault for fault in evidence.history.of(Fault) if fault.kind == "split"}
    ends = [end for end in evidence.history.of(FaultEnd) if end.number in splits and end.t < evidence.end]
    if not ends or not evidence.radio:
        return []
    bids = Bids(evidence)
    return [_merge(evidence, bids, splits[ended.number], ended.t) for ended in ends]


def _merge(evidence: Evidence, bids: Bids, split: Fault, t: float) -> Merge:
    islands = evidence.islands
    west = np.isin(evidence.node_indices.nodes, split.nodes)
    joined = [
        interval
        for interval in range(islands.at(t), islands.at(t + _TICK_S) + 1)
        if any(west[members].any() and not west[members].all() for members in islands.groups(interval))
    ]
    interval = joined[0] if joined else islands.at(t)
    met = max(t, float(islands.t[interval]))
    groups = [
        Group(members, _anchor(evidence, members, met), interval) for members in islands.groups(interval)
    ]
    settled, disputed, conflicting, claims = t, 0, 0, 0
    contests: list[Contest] = []
    for task, track in evidence.tracks.items():
        first, last = track.span(evidence.end)
        if not first <= met <= last:
            continue
        views = track.views_at([met])[0]
        at_odds = [(named, one) for one in groups if len(named := np.unique(views[one.node_indices])) > 1]
        rivals = [count for named, _ in at_odds if (count := int(np.count_nonzero(named != NOBODY))) > 1]
        disputed += bool(at_odds)
        conflicting += bool(rivals)
        claims += sum(rivals)
        settled = max([settled, *(_agreed(evidence, track, group.anchor, met) for _, group in at_odds)])
        contests += bids.contests(task, groups, t)
    largest = max((len(group.node_indices) for group in groups), default=0)
    judged = Contests.of(contests) if evidence.history.of(Bid) else None
    return Merge(t, settled - t, bool(joined), largest, disputed, conflicting, claims, judged)


def _anchor(evidence: Evidence, node_indices: NodeIndices, met: float) -> int:
    """Nobody can agree with a node that has left, so a group is followed by its largest lasting part."""
    keys = evidence.islands.keys(evidence.islands.at(met), evidence.islands.at(met + MERGED_S), node_indices)
    _, part, sizes = np.unique(keys, return_inverse=True, return_counts=True)
    return int(node_indices[sizes[part].argmax()])


def _agreed(evidence: Evidence, track: Track, anchor: int, met: float) -> float:
    islands = evidence.islands
    for end in evidence.search_ends(met):
        tally = track.tally_while(islands.leaving(anchor, islands.at(met), islands.at(end)), met, end)
        if math.isfinite(at := tally.first(tally.claimant >= 0)):
            return at
    return math.inf


def churn(evidence: Evidence, start: float, end: float) -> Churn:
    """A group that falls into k pieces makes k - 1 islands; k pieces that join make k - 1 merges."""
    islands, counts = evidence.islands, evidence.islands.counts()
    formed = merged = 0
    group_s = 0.0
    for interval in range(islands.at(start), islands.at(end) + 1):
        length_s = min(end, islands.until(interval)) - max(start, float(islands.t[interval]))
        group_s += counts[interval] * length_s
        if islands.t[interval] > start:
            both = islands.present[interval - 1] & islands.present[interval]
            old, new = islands.leader[interval - 1 : interval + 1, both].astype(np.int64)
            pieces = len(np.unique(old << 16 | new))
            formed += pieces - len(np.unique(old))
            merged += pieces - len(np.unique(new))
    span_s = max(end - start, 1e-9)
    return Churn(60 * formed / span_s, 60 * merged / span_s, group_s / span_s)
