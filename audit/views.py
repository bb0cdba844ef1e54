"""Promises 3, 4 and 5: what the nodes believed, held against who could hear whom.

A window ends at every tick. Its *cohorts* are the nodes that shared a group all through it. A cohort that is
seen to agree at one of the window's ticks has kept the promise; any other is replayed change by change, since
an instant is enough. So a finding is exact, and a breach can go unseen only if it is shorter than a tick.
"""

from bisect import bisect_right
from collections import Counter
from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

from audit.findings import Verdict
from audit.ground_truth import Change, Truth

_TICK_S = 0.1
_SETTLE_S = 2.0
_MERGE_S = 5.0
_BIRTH_S = 0.1  # a robot may speak this long before the harness records that it is up
_FROZEN = "3 frozen views are identical"

Table = NDArray[np.int16]
Spell = tuple[str, float, float]
"""Who named a robot, from when to when."""


class Windows:
    """For each tick and node, the first node of its cohort: itself, if it has none."""

    def __init__(self, truth: Truth, node_indices: dict[str, int], length_s: float, unchanged: bool) -> None:
        self.length_s = length_s
        alone = np.arange(len(node_indices))
        times = [t for t, _ in truth.groups]
        firsts = np.tile(alone, (len(times), 1))
        for row, (_, groups) in zip(firsts, truth.groups, strict=True):
            for group in groups:
                members = [node_indices[node] for node in group]
                row[members] = min(members)
        # Two nodes with the same sum of salts have had the same groups, but for a chance in 2 ** 64.
        salts = np.random.default_rng(0).integers(2**64, size=firsts.shape, dtype=np.uint64)
        sums = np.zeros((len(times) + 1, len(node_indices)), np.uint64)
        np.cumsum(np.take_along_axis(salts, firsts, 1), axis=0, out=sums[1:])
        sizes = np.array([np.bincount(row, minlength=len(node_indices))[row] for row in firsts])
        self.first: Table = np.tile(alone.astype(np.int16), (int(truth.end_s / _TICK_S) + 1, 1))
        for tick, row in enumerate(self.first):
            since, until = (bisect_right(times, tick * _TICK_S - back_s) for back_s in (length_s, 0))
            if since:
                _, first, cohort, size = np.unique(sums[until] - sums[since - 1], True, True, True)
                whole = sizes[since - 1 : until].max(axis=0) == size[cohort] if unchanged else True
                row[:] = np.where(whole, first[cohort], alone)


def check_views(truth: Truth, verdict: Verdict) -> None:
    names = sorted({node for _, groups in truth.groups for group in groups for node in group})
    node_indices = {name: index for index, name in enumerate(names)}
    promises = {
        "3 agreement in 2 s": Windows(truth, node_indices, _SETTLE_S, unchanged=True),
        "4 merge in 5 s": Windows(truth, node_indices, _MERGE_S, unchanged=False),
    }
    stills = _stills(truth)
    for task, changes in truth.views.items():
        first_tick, table = _tabulate(changes, node_indices, truth.end_s)
        for check, windows in promises.items():
            suspects, disputed = _suspects(windows, first_tick, table)
            breach = None
            for tick, first in suspects:
                cohort = {names[index] for index in np.flatnonzero(windows.first[tick] == first)}
                if dispute := _dispute(changes, cohort, tick * _TICK_S - windows.length_s, tick * _TICK_S):
                    breach = (tick * _TICK_S, f"{task}: {dispute}")
                    break
            if disputed:
                verdict.expect(check, not breach, *(breach or (0.0, "")), timed=True)
        for from_s, to_s, groups in stills:
            _check_still(verdict, task, changes, groups, from_s, to_s)
        _check_leases(truth, verdict, task, changes)


def _tabulate(changes: list[Change], node_indices: dict[str, int], end_s: float) -> tuple[int, Table]:
    """Each node's view at each tick, from the first change until no view names anybody."""
    ticks = np.ceil(np.array([t for t, _, _ in changes]) / _TICK_S).astype(int)
    claimants = np.array([-1, *(node_indices[robot] if robot else -1 for _, _, robot in changes)], np.int16)
    lingers = any({node: robot for _, node, robot in changes}.values())
    last_tick = int(end_s / _TICK_S)
    latest = np.zeros((max(ticks[-1], last_tick * lingers) - ticks[0] + 1, len(node_indices)), np.int32)
    rows = (ticks - ticks[0], np.array([node_indices[node] for _, node, _ in changes]))
    np.maximum.at(latest, rows, np.arange(1, len(changes) + 1, dtype=np.int32))
    return ticks[0], claimants[np.maximum.accumulate(latest)][: last_tick + 1 - ticks[0]]


def _suspects(windows: Windows, first_tick: int, table: Table) -> tuple[list[tuple[int, int]], bool]:
    """The cohorts that agreed at no tick of their window, and whether any ever disagreed."""
    length = round(windows.length_s / _TICK_S)
    rows = np.arange(len(table))
    suspect = np.ones(table.shape, bool)
    disputed = False
    for back in range(length + 1):
        keep = (rows >= back) & suspect.any(axis=1)
        rows, suspect = rows[keep], suspect[keep]
        first, views = windows.first[first_tick + rows], table[rows - back]
        row, index = np.nonzero(views != np.take_along_axis(views, first, 1))
        split = np.zeros_like(suspect)
        split[row, first[row, index]] = True
        suspect &= split
        disputed |= bool(len(row))
    return [(first_tick + rows[row], first) for row, first in np.argwhere(suspect).tolist()], disputed


def _dispute(changes: list[Change], cohort: set[str], from_s: float, to_s: float) -> str | None:
    """None if they agreed at some instant."""
    views: dict[str, str | None] = dict.fromkeys(cohort)
    tally: Counter[str | None] = Counter(views.values())
    for t, node, robot in changes:
        if t > to_s:
            break
        if node in cohort:
            if t > from_s and tally[views[node]] == len(cohort):
                return None
            tally[views[node]] -= 1
            tally[robot] += 1
            views[node] = robot
    if len(+tally) == 1:
        return None
    fewest = min(+tally, key=tally.__getitem__)
    return f"{dict(+tally)}; {fewest} by {sorted(node for node in cohort if views[node] == fewest)[:3]}"


def _stills(truth: Truth) -> list[tuple[float, float, list[list[str]]]]:
    """When a frozen fleet had had no arrival, pickup or change of groups for long enough."""
    times = [t for t, _ in truth.groups]
    news = times + [move.t for task in truth.moves for move in truth.of(task, "admit", "handover")]
    stills = []
    for freeze in truth.freezes:
        end_s = min(freeze.to_s, truth.end_s)
        for since_s, to_s in pairwise(
            sorted([freeze.from_s, end_s, *(t for t in news if freeze.from_s < t < end_s)])
        ):
            if (from_s := since_s + truth.lease_s + _SETTLE_S) < to_s:
                stills.append((from_s, to_s, truth.groups[bisect_right(times, from_s) - 1][1]))
    return stills


def _check_still(
    verdict: Verdict, task: str, changes: list[Change], groups: list[list[str]], from_s: float, to_s: float
) -> None:
    views = {node: robot for t, node, robot in changes if t <= from_s}
    changed = {node: t for t, node, robot in changes if from_s < t < to_s and robot != views.get(node)}
    for group in groups:
        named = {views.get(node) for node in group}
        moved = [changed[node] for node in group if node in changed]
        if len(group) > 1 and (named != {None} or moved):
            story = f"{task}: {named} in a group of {len(group)}, of which {len(moved)} changed their view"
            kept = len(named) == 1 and not moved
            verdict.expect(_FROZEN, kept, min(moved, default=from_s), story, timed=True)


def _check_leases(truth: Truth, verdict: Verdict, task: str, changes: list[Change]) -> None:
    def expect_lapsed(check: str, robot: str, spells: list[Spell], expiry_s: float) -> None:
        stale = [
            (max(from_s, expiry_s), f"{task}: {node} named {robot} until {to_s:.2f} s")
            for node, from_s, to_s in spells
            if to_s > expiry_s and _ran(truth, node, max(from_s, expiry_s), to_s)
        ]
        if spells:
            verdict.expect(check, not stale, *min(stale, default=(0.0, "")), timed=True)

    for robot in {robot for _, _, robot in changes if robot}:
        for crash in truth.outages.get(robot, ()):
            expiry_s, back_s = (
                crash.from_s + truth.lease_s + _SETTLE_S,
                min(crash.to_s - _BIRTH_S, truth.end_s),
            )
            if crash.kind != "crash" or expiry_s >= truth.end_s:
                continue
            if expiry_s < back_s:
                spells = [spell for spell in _spells(changes, robot, back_s) if spell[2] > crash.from_s]
                expect_lapsed("5 lease", robot, spells, expiry_s)
            # One bit renews all of a robot's claims, so a new incarnation could renew some unawares.
            elif not any(back_s < t <= expiry_s and node == named == robot for t, node, named in changes):
                spells = [s for s in _spells(changes, robot, truth.end_s) if s[1] < crash.from_s < s[2]]
                expect_lapsed("5 a restart renews no forgotten claim", robot, spells, expiry_s)


def _spells(changes: list[Change], robot: str, until_s: float) -> list[Spell]:
    since: dict[str, float] = {}
    spells = []
    for t, node, named in changes:
        if t < until_s and named == robot:
            since.setdefault(node, t)
        elif t < until_s and node in since:
            spells.append((node, since.pop(node), t))
    return spells + [(node, from_s, until_s) for node, from_s in since.items()]


def _ran(truth: Truth, node: str, from_s: float, to_s: float) -> bool:
    """Whether at some instant between the two it had been running for 2 s."""
    for stop in truth.outages.get(node, ()):
        if stop.kind != "wire_cut" and stop.from_s <= from_s < stop.to_s + _SETTLE_S:
            from_s = stop.to_s + _SETTLE_S
    return from_s < to_s
