"""The prefilter, the keys and the sums against the promises' own words, tried at every instant.

Everything happens on ticks, so a view that holds at a tick holds until the next, and the instants are few.
"""

import math
from dataclasses import dataclass
from itertools import combinations, takewhile
from random import Random

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from skerry.model.node_names import NOBODY
from skerry_testbed.checker import Evidence
from skerry_testbed.checker.metrics.allocation import parcel_metrics
from skerry_testbed.checker.metrics.disagreement import longest_disagreement_s
from skerry_testbed.checker.metrics.merges import merges
from skerry_testbed.checker.promises import agreement, lease
from skerry_testbed.history.events import Ack, Down, Fault, FaultEnd, Groups, Handover, Submit, Up
from tests.checker.story import EJECT, INDUCT, Story

TICK_S = 0.375  # neither limit, nor the prefilter's cells, is a whole number of ticks
TICKS = 60
NODES = (0, 1, 2, 3, INDUCT)

Group = frozenset[int]


@dataclass
class Run:
    story: Story
    groups: list[set[Group]]  # for each tick
    views: list[dict[int, int]]
    down: list[dict[int, str]]

    def agree(self, nodes: Group, tick: int) -> bool:
        return len({self.views[tick][node] for node in nodes}) == 1

    def together(self, nodes: Group, tick: int) -> bool:
        return any(nodes <= group for group in self.groups[tick])

    def stayers(self, anchor: int, first: int, last: int) -> Group:
        ticks = range(first, last + 1)
        stayed = (n for n in NODES if all(self.together(frozenset({n, anchor}), tick) for tick in ticks))
        return frozenset({anchor, *stayed})


def windows(limit_s: float) -> list[range]:
    length = math.floor(limit_s / TICK_S) + 1
    return [range(first, first + length) for first in range(TICKS - length + 1)]


@st.composite
def runs(draw: st.DrawFn, lease_s: float = 10) -> Run:
    random = Random(draw(st.integers(0, 2**32)))
    regroup, stop, stray, settle = (draw(st.sampled_from([0.01, 0.05, 0.15, 0.4])) for _ in range(4))
    run = Run(Story(end=TICKS * TICK_S, lease_s=lease_s, drained=False), [], [], [])
    labels, views = dict.fromkeys(NODES, 0), dict.fromkeys(NODES, NOBODY)
    down: dict[int, str] = {}
    for tick in range(TICKS):
        t, node = tick * TICK_S, random.choice(NODES)
        if random.random() < regroup:
            labels[random.choice(NODES)] = random.choice([0, 0, 1, 2])
        if random.random() < stop / 2 and tick:
            if down.pop(node, None):
                run.story.add(Up(node, t=t))
            else:
                down[node] = kind = random.choice(("crash", "pause"))
                views[node] = NOBODY if kind == "crash" else views[node]
                run.story.add(Down(node, kind, t=t))
        for share, chance in ((0.3, stray), (0.95, settle)):
            if random.random() < chance:
                claimant = random.choice([0, 1, 2, NOBODY])
                told = [node for node in NODES if node not in down and random.random() < share]
                run.story.view(t, told, claimant)
                views |= dict.fromkeys(told, claimant)
        groups = [[node for node in NODES if labels[node] == label] for label in range(3)]
        run.story.add(Groups.of(groups, t=t))
        run.groups.append({frozenset(group) - set(down) for group in groups} - {frozenset()})
        run.views.append(dict(views))
        run.down.append(dict(down))
    return run


@settings(max_examples=200, deadline=None)
@given(runs())
def test_agreement_in_an_unchanged_group(run: Run) -> None:
    broken = any(
        all(group in run.groups[tick] and not run.agree(group, tick) for tick in window)
        for window in windows(2)
        for group in run.groups[window.start]
    )
    assert agreement.check_steady(Evidence(run.story.history())).broken == broken


@settings(max_examples=200, deadline=None)
@given(runs())
def test_the_longest_disagreement(run: Run) -> None:
    longest = 0
    for first in range(TICKS):
        for group in run.groups[first]:
            at_odds = (group in run.groups[t] and not run.agree(group, t) for t in range(first, TICKS))
            longest = max(longest, len(list(takewhile(bool, at_odds))))
    assert longest_disagreement_s(Evidence(run.story.history())) == pytest.approx(longest * TICK_S)


@settings(max_examples=200, deadline=None)
@given(runs())
def test_agreement_among_any_nodes_that_stayed_together(run: Run) -> None:
    broken = any(
        all(run.together(nodes, tick) and not run.agree(nodes, tick) for tick in window)
        for size in range(2, len(NODES) + 1)
        for nodes in map(frozenset, combinations(NODES, size))
        for window in windows(5)
    )
    assert agreement.check_merged(Evidence(run.story.history())).broken == broken


@settings(max_examples=100, deadline=None)
@given(runs(lease_s=1))
def test_the_lease(run: Run) -> None:
    def throughout(tick: int, seconds: float) -> range:
        """The ticks that the last seconds touch, seen from the very end of this one."""
        return range(max(0, tick - math.floor(seconds / TICK_S)), tick + 1)

    broken = any(
        all(run.down[then].get(robot) == "crash" for then in throughout(tick, 3))
        and all(node not in run.down[then] for then in throughout(tick, 2))
        for tick in range(TICKS)
        for node, robot in run.views[tick].items()
    )
    assert bool(lease.check(Evidence(run.story.history())).broken) == broken


@settings(max_examples=150, deadline=None)
@given(runs(), st.integers(0, 30), st.integers(0, 90))
def test_allocation_time(run: Run, ack: int, picked: int) -> None:
    run.story.add(Submit("a", INDUCT, EJECT, t=0), Ack("a", t=ack * TICK_S))
    if picked < TICKS:
        run.story.add(Handover("a", 1, "token", t=picked * TICK_S))

    def settled(tick: int) -> bool:
        named = {run.views[tick][node] for node in run.stayers(INDUCT, ack, tick)}
        return (len(named) == 1 and named != {NOBODY}) or (tick >= picked and named <= {1, NOBODY})

    expected = next(filter(settled, range(ack, TICKS)), math.inf)
    assert parcel_metrics(Evidence(run.story.history()))[0].allocation_s == (expected - ack) * TICK_S


@settings(max_examples=100, deadline=None)
@given(runs(), st.integers(1, 30))
def test_merge_time(run: Run, mended: int) -> None:
    run.story.add(Fault(1, "split", [0, 1], t=0), FaultEnd(1, t=mended * TICK_S))
    expected = float(mended)
    for group in run.groups[mended]:
        parts = {
            node: len(run.stayers(node, mended, mended + math.floor(5 / TICK_S))) for node in sorted(group)
        }
        anchor = max(parts, key=parts.__getitem__)
        agreed = (tick for tick in range(mended, TICKS) if run.agree(run.stayers(anchor, mended, tick), tick))
        expected = max(expected, next(agreed, math.inf))
    assert merges(Evidence(run.story.history()))[0].merge_s == (expected - mended) * TICK_S
