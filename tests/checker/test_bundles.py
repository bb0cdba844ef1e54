"""With several parcels on a robot, each is judged by itself, and none is excused by another's chute."""

from skerry_testbed.checker import Evidence
from skerry_testbed.checker.metrics.allocation import parcel_metrics
from skerry_testbed.checker.metrics.run_statistics import figures
from skerry_testbed.history.events import Agreed, Chute, Drop, Handover, OutcomeRead, Submit
from tests.checker.story import EJECT, INDUCT
from tests.checker.test_no_gridlock import SolidStory
from tests.checker.test_right_chute import A, B, C, Sorting, full


def pair(first, second, *events):
    story = Sorting(*events).on_belt("a", 1, first).on_belt("b", 2, second).loaded("a")
    return story.add(Handover("b", 0, "b", lift_s=3, position=1, t=12))


def unloads(ordered, dropped, at, t):
    drop = Drop(dropped, 0, at, position="ab".index(dropped), t=t + 3)
    return Agreed(ordered, 0, at, t=t), drop, OutcomeRead(ordered, "delivered", eject=at, t=t + 4)


def test_two_parcels_go_down_their_own_chutes_in_either_order():
    story = pair((A,), (B,), *unloads("b", "b", B, 30), *unloads("a", "a", A, 60))
    assert not story.clauses(8) and not story.clauses(1)


def test_a_drop_from_the_wrong_position_is_noticed_even_at_a_chute_that_both_may_use():
    story = pair((A,), (B,), *unloads("a", "b", A, 30))
    assert story.clauses() == {"wrong chute", "wrong position"} and story.clauses(1) == {"untrue"}
    story = pair((A,), (A,), *unloads("a", "b", A, 30))
    assert story.clauses() == {"wrong position"} and story.clauses(1) == {"untrue"}


def test_a_full_chute_does_not_keep_the_other_parcel_aboard():
    assert pair((A,), (B,), *full(A, 13)).stands(A, 30, 100, loaded=True).clauses() == {"kept"}
    assert not pair((A,), (B,), *full(A, 13), *full(B, 13)).stands(A, 30, 100, loaded=True).clauses()
    assert not pair((A,), (B,), *full(A, 13), *unloads("b", "b", B, 20)).stands(A, 30, 100, True).clauses()


def test_a_companions_full_chute_is_no_reason_to_give_a_parcel_up():
    story = pair((A,), (C,), *full(C, 0)).given_up("carrier_lost", 900)
    assert story.clauses(1) == {"hasty"}


def standing_with_two(*events):
    story = SolidStory((5, 5)).add(Submit("b", INDUCT, EJECT + 1, t=0)).carries(0).saved("b", 0.6)
    return story.add(Handover("b", 0, "token-b", position=1, t=5), *events).standing()


def test_a_robot_may_stand_only_while_no_parcel_aboard_has_a_chute():
    assert standing_with_two(Chute(EJECT + 1, True, t=0)) == [(0, 5)]
    assert standing_with_two(Chute(EJECT + 1, True, t=0), Chute(EJECT, True, t=0)) == []


def test_it_still_has_somewhere_to_go_after_its_first_drop():
    assert standing_with_two(Drop("b", 0, EJECT + 1, position=1, t=20)) == [(0, 20)]


def test_a_trip_lasts_until_the_robot_is_empty():
    story = pair((A,), (B,), *unloads("b", "b", B, 30), *unloads("a", "a", A, 60))
    evidence = Evidence(story.on_belt("c", 70).loaded("c", 80).history())
    assert figures(evidence, parcel_metrics(evidence)).flow.mean_parcels_a_trip == 1.5
