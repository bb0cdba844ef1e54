"""A parcel that has gone down its chute may end `unconfirmed` only if no sensor could have seen it."""

from msgspec.structs import replace

from skerry_testbed.history.events import Agreed, Drop, Note, OutcomeRead, Reopened, Retire
from tests.checker.story import EJECT, INDUCT, Story
from tests.checker.test_undeliverable import FOUR_REPLICAS, UNCONFIRMED, crashed, given_up, paused


def bare(*nodes):
    return [Note(node, "sensors", {"has": []}, t=0) for node in nodes]


def verdict(*events, berths=1):
    """Robot 0 picks it up at 5 s."""
    story = Story().picked_up().add(Drop("a", 0, EJECT, t=15), given_up("unconfirmed", 20), *events)
    story.events[0] = replace(story.events[0], berths=berths)
    return story.broken()


def test_a_fault_must_have_hidden_the_pick_from_the_only_sensor():
    hidden = crashed(INDUCT, 4, 16, "empty")
    assert not verdict(*bare(0, EJECT), *hidden)
    for harmless in (paused(INDUCT, 4, 16), crashed(INDUCT, 4, 16), crashed(INDUCT, 8, 16, "empty")):
        assert verdict(*bare(0, EJECT), *harmless) == UNCONFIRMED
    assert verdict(*bare(0), *hidden) == verdict(*bare(EJECT), *hidden) == UNCONFIRMED
    assert verdict(*bare(0, EJECT, INDUCT), *hidden) == UNCONFIRMED


def test_a_retirement_hides_it_only_before_the_outcome():
    def retired_at(t):
        return verdict(*bare(0, EJECT), *crashed(INDUCT, 4, 16), Retire(INDUCT, t=t))

    assert (retired_at(18), retired_at(90)) == (set(), UNCONFIRMED)


def test_a_chutes_sensor_excuses_only_a_drop_that_a_fault_hid_from_it():
    assert not verdict(*bare(0), *crashed(EJECT, 14, 17))
    assert verdict(*bare(0), *crashed(EJECT, 1, 2)) == verdict(*bare(0)) == UNCONFIRMED
    assert not verdict(*bare(0), *paused(EJECT, 14, 17))
    assert verdict(*paused(EJECT, 14, 17)) == UNCONFIRMED


def test_an_orderly_stop_hides_only_a_drop_that_another_fault_has_held_up():
    stop = Note(EJECT, "stopped_in_order", {}, t=14), *crashed(EJECT, 14, 17)
    ordered = Agreed("a", 0, EJECT, t=8)
    assert verdict(*bare(0), ordered, *stop) == UNCONFIRMED
    assert not verdict(*bare(0), ordered, *stop, *paused(0, 9, 14))
    assert not verdict(*bare(0), ordered, *stop, *crashed(EJECT, 9, 10))


def test_or_a_vehicle_in_another_berth_may_have_taken_the_parcel():
    rival = Agreed("b", 1, INDUCT, t=1), OutcomeRead("b", "undeliverable", "no_robot", t=3)
    assert verdict(*bare(0, EJECT), *rival, berths=2) == UNCONFIRMED
    rival = *rival, *paused(1, 2, 50)
    assert not verdict(*bare(0, EJECT), *rival, berths=2)
    assert verdict(*bare(0, EJECT), *rival) == verdict(*bare(0, EJECT), berths=2) == UNCONFIRMED


def test_but_not_one_whose_robot_has_had_time_to_cancel_its_pick():
    rival = *bare(0, EJECT), Agreed("b", 1, INDUCT, t=1), OutcomeRead("b", "undeliverable", "no_robot", t=3)

    def back_for(s):
        story = Story().picked_up(t=60).add(Drop("a", 0, EJECT, t=75), given_up("unconfirmed", 80))
        story.events[0] = replace(story.events[0], berths=2)
        return story.add(*rival, *paused(1, 2, 20), *paused(1, 20 + s, 90)).broken()

    assert (back_for(1), back_for(20)) == (set(), UNCONFIRMED)


def test_a_restart_lets_a_station_doubt_that_a_parcel_never_came_only_if_alone_or_in_its_loading():
    def broken(*events):
        kept_off = Note(INDUCT, "never_comes", {"task": "a"}, t=1)
        return Story().saved().add(kept_off, given_up("unconfirmed", 60), *events).broken()

    belt, restart = Note(INDUCT, "sensors", {"has": ["tracks"]}, t=0), crashed(INDUCT, 5, 6)
    assert not broken(belt, *restart)
    assert broken(belt) and broken(*restart) and broken(belt, *restart, FOUR_REPLICAS)
    reopened = (*restart, FOUR_REPLICAS, Reopened("a", t=6))
    assert not broken(belt, *reopened) and broken(*reopened)
    for t in (4, 20):  # not by that restart
        assert broken(belt, *restart, FOUR_REPLICAS, Reopened("a", t=t))
