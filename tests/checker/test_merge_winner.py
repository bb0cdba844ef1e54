"""Who wins when claims meet: doctored histories, then the real auction with and without a clock in it."""

import math
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path

import pytest

from skerry.auction.bidding.config import BiddingConfig
from skerry.auction.consensus.claim import Claim, bid_key_of
from skerry.auction.gossip.broadcast import Gossip
from skerry.model.node_names import NOBODY, NodeId
from skerry.model.ports import NodeContext, Radio
from skerry.model.strategy import Bidder, Strategy
from skerry.strategies import DEFAULT, STRATEGIES
from skerry_testbed.checker import Evidence
from skerry_testbed.checker.metrics import merge_winner
from skerry_testbed.checker.metrics.merge_winner import Contests, Result
from skerry_testbed.checker.metrics.merges import merges
from skerry_testbed.history.events import (
    Bid,
    Down,
    Event,
    Fault,
    FaultEnd,
    Groups,
    Handover,
    Positions,
    Setup,
)
from skerry_testbed.report import record_of
from skerry_testbed.report.tables import summary
from skerry_testbed.sim import simulate
from skerry_testbed.sim.http import START_UNIX_S
from skerry_testbed.world.scenario import (
    BurstSpec,
    ClocksSpec,
    FaultSpec,
    FleetSpec,
    FloorSpec,
    RadioSpec,
    Scenario,
)
from tests.checker.story import INDUCT, RADIOS, Story

TASK_KEY = 2**63


def bid(robot: NodeId, cost_s: float | None, t: float = 10, halted: bool = True) -> Bid:
    return Bid(robot, TASK_KEY, cost_s, halted, t=t)


def meeting(winner: NodeId, *events: Event) -> Story:
    """Robots 0 and 1 each claim the task in their own island, and the islands meet at 50 s."""
    story = (
        Story(end=60, drained=False).saved().add(Fault(1, "split", [1, 2], t=5), FaultEnd(1, t=50), *events)
    )
    story.add(Groups.of([[0, INDUCT], [1, 2]], t=5), Groups.of([RADIOS], t=50.1))
    return story.view(10, [0, INDUCT], 0).view(10, [1, 2], 1).view(50.5, RADIOS, winner)


def judged(story: Story) -> Contests:
    (merge,) = merges(Evidence(story.history()))
    assert merge.contests
    assert merge.contests.tasks == 1
    return merge.contests


def test_the_margin_is_the_auctions() -> None:
    tuning = BiddingConfig()
    stated = merge_winner.MARGIN_S, merge_winner.HALTED_MARGIN_S, merge_winner.MARGIN_SHARE
    assert stated == (tuning.outbid_margin_s, tuning.halted_margin_s, tuning.margin_share)


@pytest.mark.parametrize(("best_s", "dearer_s", "missed"), [(10, 6, 0), (10, 7, 1), (99, 11, 0), (99, 12, 1)])
def test_a_dearer_winner_must_be_within_the_margin(best_s: float, dearer_s: float, missed: int) -> None:
    bids = bid(0, best_s), bid(1, best_s + dearer_s)
    found = judged(meeting(1, *bids))
    assert (found.to_the_best, found.missed, found.worst_excess_s) == (1 - missed, missed, dearer_s)
    assert judged(meeting(0, *bids)).to_the_best == 1


def test_a_newcomer_may_have_it_if_it_is_better() -> None:
    assert judged(meeting(2, bid(0, 20), bid(1, 40), bid(2, 5, t=50.4))).to_the_best == 1
    assert judged(meeting(2, bid(0, 20), bid(1, 40), bid(2, 30, t=50.4))).missed == 1


def test_moving_robots_are_compared_by_when_they_will_arrive() -> None:
    early = bid(1, 80, t=10, halted=False)
    assert not judged(meeting(1, early, bid(0, 20, t=49, halted=False))).missed
    assert judged(meeting(1, early, bid(0, 10, t=49, halted=False))).missed


def test_nobody_and_a_robot_that_cannot_drive_are_worse_than_any_other() -> None:
    assert judged(meeting(NOBODY, bid(0, 10), bid(1, 40))).worst_excess_s == math.inf
    assert judged(meeting(1, bid(0, 90, halted=False), bid(1, 1))).worst_excess_s == math.inf


@pytest.mark.parametrize(
    ("event", "excuse"),
    [
        (Handover("a", 1, "token", t=52), Result.OFF_BELT),
        (bid(0, None, t=50.2), Result.WITHDRAWN),
        (bid(0, 60, t=50.2), Result.WITHDRAWN),
        (Down(0, "crash", t=50.2), Result.GONE),
        (Handover("a", 1, "token", t=56), None),
        (bid(2, None, t=50.2), None),
        (Bid(0, TASK_KEY + 1, 3, True, t=51), None),
        (Down(2, "crash", t=50.2), None),
    ],
)
def test_what_excuses_a_worse_winner(event: Event, excuse: Result | None) -> None:
    found = judged(meeting(1, bid(0, 10), bid(1, 40), event))
    assert (found.excused, found.missed) == (({excuse: 1}, 0) if excuse else ({}, 1))


def test_a_bid_is_held_against_where_the_robot_stood() -> None:
    setup = Setup("s", 1, "a", "sim", 3, [f"E{'.' * 48}S"], scenario={"fleet": {"speed_m_s": [1, 2]}}, t=0)
    seen = Positions.of([0, 1], [40, 40], [False, False])
    seen.t = 49
    assert judged(meeting(0, setup, seen, bid(0, 20), bid(1, 40))).false_bids == 0
    assert judged(meeting(0, setup, seen, bid(0, 19), bid(1, 40))).false_bids == 1


def test_a_miss_is_told_in_the_summary() -> None:
    told = summary(record_of(meeting(1, bid(0, 10), bid(1, 40)).history()))
    assert "a went to robot-1 at 40.0 s, halted, though robot-0 had claimed it at 10.0 s" in told


def real_merge(strategy: Strategy, seed: int) -> Contests:
    """merge.toml's first half, in a corner of the hall."""
    scenario = Scenario(
        name="corner",
        seed=seed,
        duration_s=32,
        floor=FloorSpec(map=str(Path(__file__).parents[2] / "scenarios/small.map")),
        fleet=FleetSpec(robots=30),
        radio=RadioSpec(range_m=40),
        clocks=ClocksSpec(skew_s=300),
        burst=(BurstSpec(at_s=2, tasks=24),),
        fault=(
            FaultSpec(at_s=0, kind="freeze", for_s=40),
            FaultSpec(at_s=4, kind="split", count=12, for_s=20),
        ),
    )
    (merge,) = merges(Evidence(simulate(scenario, strategy, drain_s=0)))
    assert merge.contests
    return merge.contests


@pytest.mark.parametrize("seed", [15, 41])
def test_the_auction_gives_each_task_to_the_best_whatever_the_clocks_say(seed: int) -> None:
    """On these seeds, rounds that one island had run up once beat the other's far better bids for good."""
    found = real_merge(STRATEGIES[DEFAULT], seed)
    assert found.to_the_best >= 15
    assert (found.missed, found.false_bids) == (0, 0)


def with_a_clock(monkeypatch: pytest.MonkeyPatch, bug: Callable[[Claim, int], Claim]) -> Contests:
    """The bug gets each claim that a robot makes, and by how many seconds the robot's wall clock is fast."""
    auction, publish = STRATEGIES[DEFAULT], Gossip.publish
    skews_s: dict[NodeId, int] = {}

    def bidder(context: NodeContext, radio: Radio) -> Bidder:
        skews_s[context.me] = round(context.wall() - START_UNIX_S)
        return auction.bidder(context, radio)

    def planted(gossip: Gossip, entry: Claim, beat_s: float) -> None:
        publish(gossip, bug(entry, skews_s[entry.robot]) if entry.robot in skews_s else entry, beat_s)

    monkeypatch.setattr(Gossip, "publish", planted)
    return real_merge(replace(auction, bidder=bidder), 15)


@pytest.mark.plain_python
def test_an_auction_in_which_the_later_wall_clock_wins_is_caught(monkeypatch: pytest.MonkeyPatch) -> None:
    assert with_a_clock(monkeypatch, lambda entry, skew_s: entry._replace(round=1000 + skew_s)).missed


@pytest.mark.plain_python
def test_so_is_one_whose_bids_are_times_of_arrival_on_a_wall_clock(monkeypatch: pytest.MonkeyPatch) -> None:
    def bug(entry: Claim, skew_s: int) -> Claim:
        return entry._replace(bid_key=bid_key_of(entry.bid_s + skew_s, 0, halted=entry.halted))

    assert with_a_clock(monkeypatch, bug).false_bids
