"""A node whose alarms ring late says less, so that a fleet which is short of processors can catch up."""

from collections import Counter
from math import inf

import pytest

from skerry.auction.gossip.strain import Strain
from tests.auction.rig import INDUCT, TICK_S, Rig


def ring(strain: Strain, now: float, lateness_s: list[float], gap_s: float = 0.25) -> float:
    for late_s in lateness_s:
        strain.alarm_at = now + gap_s
        strain.on_step(now := now + gap_s + late_s)
    return now


def test_a_pause_causes_no_strain() -> None:
    strain, now = Strain(), 0.0
    for _ in range(3):
        now = ring(strain, now, [0.001] * 20 + [15.0])
        assert strain.late_s == 0


def test_a_burst_that_makes_alarms_late_for_a_second_and_a_half_is_not_slowed() -> None:
    strain = Strain()
    now = ring(strain, 0.0, [0.001] * 20)
    for _ in range(10):
        now = ring(strain, now, [0.1], gap_s=0.05)
        assert strain.late_s == 0
    ring(strain, now, [0.1] * 10, gap_s=0.05)
    assert strain.late_s > 0.03


def test_strain_lasts_as_long_as_alarms_are_late_though_each_is_followed_by_a_prompt_one() -> None:
    strain, now = Strain(), 0.0
    for _ in range(20):
        now = ring(strain, ring(strain, now, [0.5]), [0.0], gap_s=0.001)
    assert strain.late_s > 0.15
    ring(strain, now, [0.0] * 60)
    assert strain.late_s == 0


def test_a_robot_that_waits_for_its_processor_seldom_asks_about_a_difference_that_lasts() -> None:
    rig = Rig()
    rig.station()
    rig.robot(0, 90)
    rig.run(3)
    robot, answers = rig.members[0], Counter()
    robot.participant._gossip._store.digest ^= 1
    rig.members[INDUCT].participant._gossip._count = lambda counter: answers.update([counter])
    # A reply to the station's question would use up the robot's frame, and hide how often it asks.
    rig.members[INDUCT].participant._gossip._anti_entropy._rested_s = inf
    for _ in range(2):
        answers.clear()
        for _ in range(40):
            robot.running = False
            rig.run(0.2 - TICK_S)
            robot.running = True
            rig.run(TICK_S)
    assert 1 <= answers["gossip_summary_answered"] <= 10


def test_strained_robots_take_turns_to_bid_for_as_long_as_a_better_bid_may_be_on_its_way() -> None:
    rig = Rig()
    rig.station()
    rig.robot(0, 90)
    rig.run(3)
    robot = rig.members[0].participant

    def backoff_s(round_trip_s: float, cost_s: float) -> float:
        robot._gossip._naps.round_trip_s = round_trip_s
        return robot._planner._bundle._selection.backoff_s(cost_s)

    assert backoff_s(0.12, 50) == pytest.approx(0.24)
    assert backoff_s(1.0, 50) > 8 and backoff_s(1.0, 0) == 0
