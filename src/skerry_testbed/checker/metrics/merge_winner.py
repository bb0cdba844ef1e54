"""When islands meet, does each task go to the best of the claims that met, or to a better one?

A *contest* is a task that two or more robots of one group claimed, each by its own view, when a split ended.
It is judged by whom the group names 5 s later, and by the bids that the robots recorded. Only the best
claimant's own doing excuses a dearer winner: one that was pushed out and then found other work is a miss.
"""

import math
from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from enum import StrEnum
from operator import attrgetter
from typing import NamedTuple, Self

import numpy as np
from msgspec import Struct

from skerry.model.node_names import NOBODY, NodeId, name_of
from skerry_testbed.checker.evidence.indexed_history import Evidence
from skerry_testbed.checker.evidence.islands import NodeIndices
from skerry_testbed.checker.evidence.view_tracks import claimant_name
from skerry_testbed.checker.intervals import Span
from skerry_testbed.checker.promises.agreement import MERGED_S
from skerry_testbed.history.events import Bid, Positions
from skerry_testbed.history.task_keys import TaskKeyIndex

# The margin as docs/auction.md states it.
MARGIN_S = 24.0
HALTED_MARGIN_S = 6.0
MARGIN_SHARE = 0.1

_EXAMPLES = 5
_ROUNDING_S = 0.25  # a bid is in quarters of a second
_SLIP_S = 4.0  # a moving robot records a change only beyond 2 s, and positions come once a second


class Group(NamedTuple):
    node_indices: NodeIndices
    anchor: int  # a node index from its largest lasting part
    interval: int  # in which it formed


class Result(StrEnum):
    BEST = "best"
    OFF_BELT = "the parcel left its belt"
    WITHDRAWN = "the better bid was taken back"
    GONE = "the better bidder stopped or left the group"
    UNPRICED = "the winner had not yet heard of its claim"
    MISSED = "missed"


class Contest(NamedTuple):
    result: Result
    excess_s: float = 0.0  # the winner's bid over the best that met
    story: str = ""
    false_bids: int = 0


class Contests(Struct, frozen=True):
    """Those of one merge."""

    tasks: int
    to_the_best: int  # or to a better claim, or one within the margin
    excused: dict[str, int]
    missed: int
    worst_excess_s: float  # of those that are not excused; infinite if nobody has it, or a halted robot
    false_bids: int  # that met, and that the robot could not have kept from where it really stood
    misses: list[str]  # the worst few

    @classmethod
    def of(cls, contests: Sequence[Contest]) -> Self:
        results = Counter(contest.result for contest in contests)
        best, missed = results.pop(Result.BEST, 0), results.pop(Result.MISSED, 0)
        ranked = sorted(contests, key=lambda contest: -contest.excess_s)
        return cls(
            tasks=len(contests),
            to_the_best=best,
            excused={result.value: count for result, count in results.items()},
            missed=missed,
            worst_excess_s=max([0.0, *(contest.excess_s for contest in contests)]),
            false_bids=sum(contest.false_bids for contest in contests),
            misses=[contest.story for contest in ranked if contest.result is Result.MISSED][:_EXAMPLES],
        )


class Bids:
    """What each robot said of its bids for each task."""

    def __init__(self, evidence: Evidence) -> None:
        self._evidence = evidence
        self._of: defaultdict[str, list[Bid]] = defaultdict(list)
        bids, key_index = evidence.history.of(Bid), TaskKeyIndex(evidence.history)
        task_keys = np.array([bid.task_key for bid in bids], np.uint64)
        times = np.array([bid.t for bid in bids])
        for bid, number in zip(bids, key_index.numbers(task_keys, times).tolist(), strict=True):
            if number < len(key_index.tasks):
                self._of[key_index.tasks[number]].append(bid)

    def contests(self, task: str, groups: Sequence[Group], t: float) -> Iterator[Contest]:
        """One for each group in which two or more claim the task at `t`."""
        evidence, then = self._evidence, min(t + MERGED_S, self._evidence.end)
        before, after = evidence.tracks[task].views_at([t, then])
        claiming = before == evidence.node_indices.nodes
        for group in groups:
            robots = before[group.node_indices[claiming[group.node_indices]]].tolist()
            if len(met := [bid for robot in robots if (bid := self._last(task, robot, t))]) > 1:
                yield self._judge(task, met, int(after[group.anchor]), group, (t, then))

    def _judge(self, task: str, met: Sequence[Bid], winner: NodeId, group: Group, span: Span) -> Contest:
        t, then = span
        best = min(met, key=lambda bid: (bid.halted, _due_s(bid, t)))
        won = self._last(task, winner, then)
        false_bids = sum(self._is_false(task, bid, t) for bid in met)
        if won and _is_within_margin(won, best, then):
            return Contest(Result.BEST, _excess_s(won, best, then), false_bids=false_bids)
        if excuse := self._excuse(task, best, group, t, then):
            return Contest(excuse, false_bids=false_bids)
        if winner != NOBODY and not won:
            return Contest(Result.UNPRICED, false_bids=false_bids)
        story = f"{task} went to {claimant_name(winner)}{_price(won, then)}"
        story += f", though {name_of(best.node)} had claimed it{_price(best, then)}"
        return Contest(Result.MISSED, _excess_s(won, best, then) if won else math.inf, story, false_bids)

    def _last(self, task: str, robot: NodeId, t: float) -> Bid | None:
        made = [bid for bid in self._of[task] if bid.node == robot and bid.t <= t and bid.cost_s is not None]
        return made[-1] if made else None

    def _excuse(self, task: str, best: Bid, group: Group, t: float, then: float) -> Result | None:
        evidence, parcel = self._evidence, self._evidence.parcels[task]
        if any(event and event.t <= then for event in (parcel.handover, parcel.divert, parcel.cancel)):
            return Result.OFF_BELT
        # The best, and whoever outbid it fairly.
        heirs = {best.node}
        for bid in self._of[task]:
            if t < bid.t <= then:
                if bid.cost_s is not None and _is_within_margin(bid, best, bid.t):
                    heirs.add(bid.node)
                elif bid.node in heirs:
                    return Result.WITHDRAWN
        leaving = evidence.islands.leaving(group.anchor, group.interval, evidence.islands.at(then))
        heirs_left = leaving[evidence.node_indices.node_index[list(heirs)]]
        return Result.GONE if np.isfinite(heirs_left).any() else None

    def _is_false(self, task: str, bid: Bid, t: float) -> bool:
        """Robots' speeds and loads are not on record, so this catches only a bid that none could keep."""
        evidence, induct = self._evidence, self._evidence.parcels[task].induct
        positions = evidence.history.of(Positions)
        seen = bisect_right(positions, t, key=attrgetter("t"))
        if not seen or not evidence.floor or not evidence.speeds_m_s or induct is None:
            return False
        robots, cells, _ = positions[seen - 1].arrays()
        return any(
            evidence.floor.to_induct_m(cell, induct) / max(evidence.speeds_m_s)
            > _due_s(bid, t) + (_ROUNDING_S if bid.halted else _SLIP_S)
            for cell in cells[robots == bid.node].tolist()
        )


def _due_s(bid: Bid, t: float) -> float:
    """What is left of a bid at a later time."""
    return max(0.0, (bid.cost_s or 0.0) - (0.0 if bid.halted else t - bid.t))


def _excess_s(bid: Bid, best: Bid, t: float) -> float:
    if bid.halted != best.halted:
        return math.inf if bid.halted else 0.0
    return _due_s(bid, t) - _due_s(best, t)


def _is_within_margin(bid: Bid, best: Bid, t: float) -> bool:
    margin_s = max(HALTED_MARGIN_S if best.halted else MARGIN_S, MARGIN_SHARE * _due_s(bid, t))
    return _excess_s(bid, best, t) <= margin_s


def _price(bid: Bid | None, t: float) -> str:
    return f" at {_due_s(bid, t):.1f} s{', halted' if bid.halted else ''}" if bid else ""
