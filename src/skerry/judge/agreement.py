"""Promises 3 and 4: nodes that are together for long enough agree on each task at some instant.

Both are broken by the same thing: a *quarrel*, a stretch in which some set of nodes never all named the same
claimant, that outlasts the limit while the set is together. For promise 3 the set is a whole group with
unchanged members and the limit 2 s; for promise 4 it is any set that stays in one group, and 5 s. Agreement
implies at most one claimant, since a claimant is a robot that its own view names.

There are far too many sets and windows to try each, so a sieve comes first. Time is cut into cells of half
the limit, and so every window holds a whole cell. A set that quarrels throughout a window lies within one
class of the nodes that were together throughout that cell, and that class differs at both of the cell's ends.
Only such classes are then followed change by change. The sieve saves work and changes no answer.
"""

import math
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import pairwise

import numpy as np

from skerry.history.events import Ack, Admit, Cancel, Divert, Drain, Handover, Submit
from skerry.hub.names import NOBODY
from skerry.judge.evidence import Evidence
from skerry.judge.findings import Finding
from skerry.judge.islands import Seats, Stint, classes
from skerry.judge.spans import Span
from skerry.judge.tracks import Times, Track

STEADY_S = 2.0
MERGED_S = 5.0
CALM_AFTER_LEASE_S = 2.0

_NO_RADIO = "a central dispatcher has no radio, and its robots have no views"


@dataclass(frozen=True)
class Quarrel:
    start: float
    end: float
    seats: Seats

    def story(self, track: Track, together: str, at: float) -> str:
        return (
            f"{len(self.seats)} nodes {together} did not agree from {self.start:.3f} to {self.end:.3f} s."
            f" At {at:.3f} s {track.who_names_whom(self.seats, at)}"
        )


class Sieve:
    def __init__(self, evidence: Evidence, limit_s: float) -> None:
        self._end = evidence.end
        self._cell_s = limit_s / 2
        origin = float(evidence.islands.t[1:].min(initial=0.0))
        self.edges: Times = origin + self._cell_s * np.arange((self._end - origin) // self._cell_s + 1)
        # For each cell and seat, one seat that stands for its class. At first everyone stands alone.
        self.heads = np.tile(np.arange(evidence.roster.size, dtype=np.uint16), (len(self.edges) - 1, 1))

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
        # Flat indices, from each seat to the head of its class in the same cell.
        own = np.arange(heads.size)
        head = (heads + own[:: heads.shape[1], None]).ravel()
        named, opening, closing = np.zeros((3, heads.size), bool)
        for differs, ends in ((opening, views[:-1].ravel()), (closing, views[1:].ravel())):
            differs[head[ends != ends[head]]] = True
        named[head[(views[:-1].ravel() != NOBODY) & (head != own)]] = True
        places = (divmod(place, heads.shape[1]) for place in np.flatnonzero(opening & closing).tolist())
        return int(np.count_nonzero(named | opening)), [(first + cell, seat) for cell, seat in places]


def check_steady(evidence: Evidence) -> Finding:
    if not evidence.radio:
        return Finding(3, "Agreement", {}, _NO_RADIO)
    finding = Finding(3, "Agreement", {}, evidence.lost_views)
    limit_s = STEADY_S + evidence.doubt_s
    sieve = Sieve(evidence, STEADY_S)
    stints = evidence.islands.stints(limit_s)
    stint_of: dict[tuple[int, int], int] = {}
    for number, stint in enumerate(stints):
        cells = range(sieve.edges.searchsorted(stint.start), sieve.edges.searchsorted(stint.end) - 1)
        sieve.heads[cells.start : cells.stop, stint.seats] = stint.seats[0]
        stint_of |= {(cell, int(stint.seats[0])): number for cell in cells}

    def first_quarrel(track: Track) -> tuple[int, Quarrel | None]:
        windows, suspects = sieve.suspects(track)
        numbers = dict.fromkeys(stint_of[suspect] for suspect in suspects)
        return windows, next(filter(None, (_quarrel(track, stints[n], limit_s) for n in numbers)), None)

    judged = 0
    for task, (windows, quarrel) in evidence.map_tracks(first_quarrel):
        judged += windows
        if quarrel:
            at = quarrel.start + STEADY_S
            finding.add("steady", at, task, quarrel.story(evidence.tracks[task], "of an unchanged group", at))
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
            for seats in groups:
                if quarrel := _quarrel(track, Stint(start, end, seats), evidence.doubt_s):
                    story = quarrel.story(track, "of a fleet that had long stood still", quarrel.start)
                    finding.add("frozen", quarrel.start, task, story)
                    break
    finding.judged["such seconds in a long-frozen fleet"] = math.ceil(judged_s)


def calms(evidence: Evidence) -> Iterator[Span]:
    """The stretches in which a frozen fleet's views must be identical.

    A cancel, a parcel taken off a belt and a drain count like a pickup: each is news that has to travel.
    """
    history = evidence.history
    kinds = (Submit, Ack, Admit, Handover, Cancel, Divert, Drain)
    news = np.sort([*evidence.islands.t, *(event.t for event in history.events if isinstance(event, kinds))])
    for frozen_at, frozen_until in evidence.freezes:
        thaw = min(frozen_until, evidence.end)
        between = news[(news > frozen_at) & (news < thaw)].tolist()
        for since, until in pairwise([frozen_at, *between, thaw]):
            start = since + evidence.start.lease_s + CALM_AFTER_LEASE_S + evidence.doubt_s
            if start < until - evidence.doubt_s:
                yield start, until - evidence.doubt_s


def check_merged(evidence: Evidence) -> Finding:
    if not evidence.radio:
        return Finding(4, "Merge", {}, _NO_RADIO)
    finding = Finding(4, "Merge", {}, evidence.lost_views)
    islands = evidence.islands
    sieve = Sieve(evidence, MERGED_S)
    for cell, heads in enumerate(sieve.heads):
        keys = islands.keys(islands.at(sieve.edges[cell]), islands.at(sieve.edges[cell + 1]))
        _, first, inverse = np.unique(keys, return_index=True, return_inverse=True)
        heads[:] = first[inverse]

    def first_quarrel(track: Track) -> tuple[int, Quarrel | None]:
        windows, suspects = sieve.suspects(track)
        for cell, head in suspects:
            seats = np.flatnonzero(sieve.heads[cell] == head)
            if quarrel := _quarrel_among(evidence, track, seats, *sieve.edges[cell : cell + 2]):
                return windows, quarrel
        return windows, None

    judged = 0
    for task, (windows, quarrel) in evidence.map_tracks(first_quarrel):
        judged += windows
        if quarrel:
            at = quarrel.start + MERGED_S
            story = quarrel.story(evidence.tracks[task], "that stayed in one group", at)
            finding.add("merged", at, task, story)
    finding.judged["windows of a claimed task among nodes that stayed together"] = judged
    return finding


def _quarrel(track: Track, stint: Stint, limit_s: float) -> Quarrel | None:
    starts, ends = track.tally(stint.seats, stint.start, stint.end).quarrels(stint.end)
    for long in np.flatnonzero(ends - starts > limit_s)[:1]:
        return Quarrel(float(starts[long]), float(ends[long]), stint.seats)
    return None


def _quarrel_among(
    evidence: Evidence, track: Track, seats: Seats, opens: float, closes: float
) -> Quarrel | None:
    """Tries every window that holds a cell, and in it every class that stayed together."""
    islands = evidence.islands
    limit_s = MERGED_S + evidence.doubt_s
    around = Stint(opens - limit_s, min(closes + limit_s, evidence.end), seats)
    # Where the whole class agrees, so does every part of it.
    starts, ends = track.tally(seats, around.start, around.end).quarrels(around.end)
    spanning = np.flatnonzero((starts <= opens) & (ends >= closes) & (ends - starts > limit_s))
    if not len(spanning):
        return None
    start, end = float(starts[spanning[0]]), float(ends[spanning[0]])
    base = islands.at(start)
    sums = islands.terms(base, islands.at(end), seats).cumsum(axis=0)
    for first in range(base, islands.at(opens) + 1):
        since = max(start, float(islands.t[first]))
        # Windows that begin in this epoch end in one of these.
        for last in range(islands.at(since + limit_s), islands.at(islands.until(first) + limit_s) + 1):
            until = min(end, islands.until(last))
            if last - base >= len(sums) or until - since <= limit_s:
                break
            keys = sums[last - base] - sums[first - base - 1] if first > base else sums[last - base]
            for stayed in classes(seats, keys):
                if quarrel := _quarrel(track, Stint(since, until, stayed), limit_s):
                    return quarrel
    return None
