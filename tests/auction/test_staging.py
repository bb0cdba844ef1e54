"""Calls in a hall in pieces: what is carried between them, and what old news is worth."""

from random import Random

import pytest

from skerry.auction import Tuning
from skerry.auction.notices import Notices, bound_for, expecting
from skerry.auction.staging import Staging
from skerry.auction.trips import Trips
from skerry.hub.names import NOBODY, NodeId
from tests.auction.rig import CORRIDOR, INDUCT, OTHER_INDUCT, Member, Rig

NOW_S = 100.0
MIDDLE = 100


def count(notices: Notices, induct: NodeId, stock: int, age_s: float) -> None:
    notices.merge(expecting(induct, int((NOW_S - age_s) * 10), 0.1, stock).pack(), NOW_S)


def send(notices: Notices, robot: NodeId, induct: NodeId, eta_s: float) -> None:
    notices.merge(bound_for(robot, int((NOW_S - 15) * 10), induct, NOBODY, eta_s).pack(), NOW_S)


def choice(notices: Notices) -> NodeId | None:
    """Of a robot that is ten seconds from both stations, and takes INDUCT if they are alike."""
    staging = Staging(Member(Rig(), 0).setting, notices, Tuning())
    return staging.best_call(None, MIDDLE, Trips(CORRIDOR, MIDDLE, 0.0, 10.0, 3.0), (), NOW_S)


def test_a_stock_that_was_counted_long_ago_has_probably_been_used() -> None:
    notices = Notices()
    count(notices, INDUCT, stock=2, age_s=0)
    count(notices, OTHER_INDUCT, stock=2, age_s=15)
    assert choice(notices) == OTHER_INDUCT


@pytest.mark.parametrize(("arrived_s_ago", "chosen"), [(12, INDUCT), (8, OTHER_INDUCT)])
def test_robots_add_to_a_count_only_if_they_came_after_it(arrived_s_ago: float, chosen: NodeId) -> None:
    notices = Notices()
    count(notices, INDUCT, stock=2, age_s=10)
    count(notices, OTHER_INDUCT, stock=3, age_s=10)
    for robot in (1, 2):
        send(notices, robot, INDUCT, NOW_S - arrived_s_ago)
    assert choice(notices) == chosen


@pytest.mark.parametrize(("age_s", "carried"), [(1, set()), (12, {INDUCT, 2})])
def test_only_in_pieces_is_a_count_carried_with_those_still_to_come(
    age_s: float, carried: set[NodeId]
) -> None:
    notices, random = Notices(), Random(1)
    count(notices, INDUCT, stock=1, age_s=age_s)
    send(notices, 1, INDUCT, NOW_S - 14)
    send(notices, 2, INDUCT, NOW_S + 20)
    notices.move_near([INDUCT], NOW_S)
    said = {packed for _ in range(20) for packed in notices.keepsakes(random)}
    assert said == {notices.packed[node] for node in carried}


@pytest.mark.parametrize(("carry", "chosen"), [(8, OTHER_INDUCT), (-1, INDUCT)])
def test_a_call_that_was_answered_in_one_piece_is_not_answered_again_in_the_next(
    carry: int, chosen: NodeId
) -> None:
    courier, latecomer, crowd = 0, 1, range(2, 8)
    rig = Rig(carry=carry)
    rig.station()
    rig.robot(courier, 20, halted=False)
    for robot in crowd:
        rig.robot(robot, 10, halted=False)
    rig.run(20)
    rig.split([courier, latecomer])
    rig.robot(latecomer, 90, halted=False)
    rig.run(8)
    assert rig.members[latecomer].party.goal == chosen
