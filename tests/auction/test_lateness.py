"""A node whose alarms ring late says less, so that a fleet which is short of processors can catch up."""

from collections import Counter
from math import inf
from random import Random

import pytest

from skerry.auction.gossip.alarms import Alarms
from skerry.auction.gossip.config import GossipConfig
from skerry.auction.gossip.naps import Naps
from tests.auction.rig import INDUCT, TICK_S, Rig


def ring(alarms: Alarms, now: float, lateness_s: list[float], gap_s: float = 0.25) -> float:
    for late_s in lateness_s:
        alarms.due_at = now + gap_s
        alarms.on_step(now := now + gap_s + late_s)
    return now


def test_a_pause_is_no_lateness() -> None:
    alarms, now = Alarms(), 0.0
    for _ in range(3):
        now = ring(alarms, now, [0.001] * 20 + [15.0])
        assert alarms.late_s < 0.002


def test_lateness_lasts_as_long_as_alarms_are_late_though_each_is_followed_by_a_prompt_one() -> None:
    alarms, now = Alarms(), 0.0
    for _ in range(20):
        now = ring(alarms, ring(alarms, now, [0.5]), [0.0], gap_s=0.001)
    assert alarms.late_s > 0.15
    ring(alarms, now, [0.0] * 6)
    assert alarms.late_s < 0.001


def steps_in(seconds: float, late_s: float) -> int:
    """Of a node to which a frame with another digest comes every 4 ms."""
    naps, now, steps = Naps(GossipConfig(), Random(1)), 100.0, 0
    naps.set_lateness(late_s)
    while now < 100 + seconds:
        now, steps = now + max(0.004, naps.charge_step(now)), steps + 1
    return steps


def test_steps_are_bounded_and_the_more_tightly_the_later_the_fleet_but_a_short_burst_is_not_slowed() -> None:
    assert steps_in(0.2, 0.0) >= 50
    assert steps_in(10, 0.0) <= 555 and steps_in(10, 0.01) <= 225 and 100 <= steps_in(10, 0.5) <= 115


@pytest.mark.parametrize("station_asks", [False, True])
def test_a_robot_that_waits_for_its_processor_seldom_asks_about_a_difference_that_lasts(
    station_asks: bool,
) -> None:
    """Its replies to a station that asks can use up its frames. But a reply repairs both sides too."""
    rig = Rig()
    rig.station()
    rig.robot(0, 90)
    rig.run(3)
    robot, answers = rig.members[0], Counter()
    robot.participant._gossip._store.digest ^= 1
    for node, member in rig.members.items():
        member.participant._gossip._count = lambda counter, node=node: answers.update([(node, counter)])
    if not station_asks:
        rig.members[INDUCT].participant._gossip._anti_entropy._rested_s = inf
    for _ in range(2):
        answers.clear()
        for _ in range(40):
            robot.running = False
            rig.run(0.2 - TICK_S)
            robot.running = True
            rig.run(TICK_S)
    asked, replied = (answers[node, "gossip_summary_answered"] for node in (INDUCT, 0))
    assert asked <= 10 and asked + replied >= 1
    assert station_asks or asked >= 1


def lateness_at_a_prompt_station(level: int, waits_s: list[float]) -> list[float]:
    """After each of those waits of the robots for their processors has lasted for two seconds."""
    rig, found = Rig(), []
    station = rig.station()
    for robot in range(3):
        rig.robot(robot, 90 + robot)
    for member in rig.members.values():
        member.context.plan_port.protocol_level = level
    for wait_s in waits_s:
        for _ in range(round(2 / TICK_S)):
            for robot in range(3):
                member = rig.members[robot]
                member.running = member.now >= member.wake + wait_s if member.wake else True
            rig.run(TICK_S)
        found.append(station._gossip.lateness_s)
    return found


def test_a_prompt_station_soon_knows_that_the_robots_are_late_and_that_they_no_longer_are() -> None:
    before, during, after = lateness_at_a_prompt_station(2, [0.0, 0.1, 0.0])
    assert during > 2.0 and max(before, after) < 0.3  # the rig steps only every 10 ms


def test_no_hello_has_a_mark_at_level_1() -> None:
    assert lateness_at_a_prompt_station(1, [0.0, 0.1]) == [0.0, 0.0]
