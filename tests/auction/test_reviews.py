"""A review costs as much as six steps of gossip, so a robot makes none that could change little."""

from itertools import pairwise

import pytest

from skerry.model.strategy import Availability
from tests.auction.rig import CORRIDOR
from tests.auction.test_stories import hall


def mean_gap_s(to_go_s: float, *, delay_s: float = 0.0, halted: bool = False) -> float:
    rig, due_s = hall(10, halted=halted), []
    member = rig.members[0]
    driving = Availability(10, 1.0, 10, 0.0, halted, True, drive=(CORRIDOR.inducts[0], to_go_s))
    for _ in range(600):
        member.participant.on_availability(driving, member.now)
        member.participant._gossip._naps.round_trip_s = 0.04 + delay_s
        rig.run(0.1)
        due_s.append(member.participant._review_s)
    return 60 / sum(one != other for one, other in pairwise(due_s))


def test_an_empty_robot_reviews_half_as_often_while_it_is_far_from_its_goal() -> None:
    assert 0.9 < mean_gap_s(5) < 1.4 and 1.8 < mean_gap_s(60) < 2.6


@pytest.mark.parametrize("halted", [False, True])
def test_a_robot_whose_frames_are_late_reviews_less_often_unless_it_has_to_come_to_rest(halted: bool) -> None:
    assert (mean_gap_s(5, delay_s=0.08, halted=halted) > 2.5) != halted
