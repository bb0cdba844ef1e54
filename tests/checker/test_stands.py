"""What a stand excuses, and what it does not."""

import math

from msgspec.structs import replace

from skerry_testbed.checker import Evidence
from skerry_testbed.history.events import Agreed, Down, HeadNamed, Mispick, Note, OutcomeRead, StandSeen, Up
from tests.checker.story import FOUR_STATIONS, INDUCT, Story

STAND = Note(INDUCT, "stand", {}, t=0)
A_STOP = StandSeen(INDUCT, False, t=20), StandSeen(INDUCT, True, t=40), HeadNamed(INDUCT, t=45)


def given_up(*events):
    read = OutcomeRead("a", "undeliverable", "unconfirmed", t=10)
    return Story().saved().add(Agreed("a", 0, INDUCT, t=5), read, *events)


def test_a_pick_may_be_given_up_at_once_only_at_a_stand_and_only_if_it_went_wrong():
    failed, crashed = [Mispick("a", 0, False, t=8)], [Down(0, "crash", t=6), Up(0, t=7)]
    assert not given_up(STAND, *failed).broken() and not given_up(STAND, *crashed).broken()
    assert (1, "unconfirmed") in given_up(STAND).broken() & given_up(*crashed).broken()


def test_a_stop_counts_from_the_last_look_before_it_until_the_persons_word():
    assert Evidence(given_up(STAND, *A_STOP).history()).stands.held(INDUCT) == [(20, 45), (45, math.inf)]


def test_a_stop_excuses_nothing_if_every_parcel_was_delivered():
    assert not Evidence(Story().delivered().add(STAND, *A_STOP).history()).stands.held(INDUCT)


def test_a_carrier_with_no_sensor_may_be_given_up_only_if_a_fault_has_held_it_up():
    def broken(*events):
        setup, bare = replace(FOUR_STATIONS, scenario={"stand": {}}), Note(0, "sensors", {"has": []}, t=0)
        read = OutcomeRead("a", "undeliverable", "unconfirmed", t=100)
        return Story().picked_up().add(setup, STAND, bare, read, *events).broken()

    assert broken() == {(1, "unconfirmed")}
    assert not broken(Down(0, "pause", t=10), Up(0, t=150))
