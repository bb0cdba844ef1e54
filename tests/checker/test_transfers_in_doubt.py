"""Where transfers take time, `unconfirmed` is excused only by a fault that kept the vehicle from telling."""

import pytest
from msgspec.structs import replace

from skerry.model.node_names import NOBODY
from skerry_testbed.history.events import (
    Agreed,
    Drain,
    Drop,
    Event,
    Fault,
    FaultEnd,
    Flat,
    Handover,
    Note,
    Positions,
    Refuse,
    Reopened,
    Retire,
    Settled,
    Setup,
    Submit,
)
from tests.checker.story import EJECT, INDUCT, RADIOS, Story
from tests.checker.test_undeliverable import (
    FETCHABLE,
    FOUR_REPLICAS,
    HASTY,
    UNCONFIRMED,
    Broken,
    crashed,
    given_up,
    paused,
)

AGREED_S, READ_S = 20, 60
BLIND_BELT = Note(INDUCT, "blind_belt", {}, t=0)


def fault(kind: str, start: float, end: float, robot: int = 0) -> tuple[Event, Event]:
    return Fault(1, kind, [robot], t=start), FaultEnd(1, t=end)


def loading(*events: Event, reason: str = "unconfirmed", read_s: float = READ_S) -> Broken:
    story = Story().saved().add(Agreed("a", 0, INDUCT, t=AGREED_S))
    return story.add(given_up(reason, read_s, unseen_s=2), *events).broken()


def unloading(*events: Event) -> Broken:
    story = Story().picked_up().add(Agreed("a", 0, EJECT, t=AGREED_S))
    return story.add(given_up("unconfirmed", READ_S, unseen_s=2), *events).broken()


@pytest.mark.parametrize(
    "events",
    [
        crashed(0, 21, 100),
        paused(0, 21, 59),
        fault("lift_fails", 21, 100),
        fault("signals_lost", 19, 100),
        (BLIND_BELT, *crashed(0, 21, 22, "empty"), *fault("deck_file_lost", 21, 21.001)),
    ],
)
def test_a_vehicle_that_cannot_tell_excuses_it(events: tuple[Event, ...]) -> None:
    assert loading(*events) == unloading(*events) == set()


@pytest.mark.parametrize(
    "events",
    [
        (),
        crashed(0, 21, 40),  # it was back in time to tell
        crashed(0, 21, 22, "empty"),  # its deck's file was kept
        crashed(0, 35, 100),  # it had had time to tell
        crashed(1, 21, 100),
        paused(INDUCT, 21, 57),  # the station has only to ask
    ],
)
def test_nothing_else_does(events: tuple[Event, ...]) -> None:
    assert loading(*events) == UNCONFIRMED | FETCHABLE
    assert unloading(*events) == UNCONFIRMED


def test_a_vehicle_cannot_drop_until_a_stopped_robot_is_pushed_out_of_the_berth() -> None:
    def beside_a_robot_on(cell: int, *events: Event) -> Broken:
        setup = Setup("s", 1, "a", "sim", 3, ["E........S"], t=0)
        seen = Positions.of([0, 1], [9, cell], [True, False])
        seen.t = AGREED_S + 1
        return unloading(setup, seen, *paused(1, AGREED_S + 0.5, 100), *events)

    assert beside_a_robot_on(9, *paused(0, 35, 100)) == set()
    assert beside_a_robot_on(8, *paused(0, 35, 100)) == UNCONFIRMED
    assert beside_a_robot_on(9, *paused(0, 39, 100)) == beside_a_robot_on(9) == UNCONFIRMED
    assert beside_a_robot_on(9, *paused(0, 35, 100), Drop("a", 0, EJECT, t=AGREED_S + 3)) == UNCONFIRMED


@pytest.mark.parametrize("kind", ["deck_file_lost", "no_sensor"])
def test_a_vehicle_needs_no_record_of_a_loading_whose_parcel_the_belt_sees(kind: str) -> None:
    """Bug 1142."""
    assert loading(*crashed(0, 21, 22, "empty"), *fault(kind, 21, 21.001)) == UNCONFIRMED | FETCHABLE


def test_a_robot_that_stays_away_excuses_no_robot_only_at_a_belt_that_sees_and_cannot_withdraw() -> None:
    down = crashed(0, 21, 100)
    assert loading(*down, reason="no_robot") == set()
    assert loading(BLIND_BELT, *down, reason="no_robot") == FETCHABLE
    assert loading(Note(INDUCT, "withdrawing_belt", {}, t=0), *down, reason="no_robot") == FETCHABLE


def test_a_belts_controller_excuses_only_a_forgotten_loading_of_which_it_could_not_tell() -> None:
    def silent(start: float, end: float) -> tuple[Event, Event]:
        return Fault(2, "controller_down", [INDUCT], t=start), FaultEnd(2, t=end)

    forgotten = *crashed(0, 21, 22, "empty"), *fault("deck_file_lost", 21, 21.001)
    assert loading(*forgotten, *silent(21.5, 23)) == set()
    assert loading(*forgotten, *silent(58, 58.5)) == loading(*silent(21, 100)) == UNCONFIRMED | FETCHABLE


def test_a_loading_that_was_settled_excuses_nothing_unless_a_restart_has_reopened_it() -> None:
    lost = (Settled("a", t=20.5), *crashed(0, 21, 100))
    assert loading(*lost) == UNCONFIRMED | FETCHABLE
    assert loading(*lost, Reopened("a", t=22)) == set()


def test_a_loading_that_an_old_copy_ordered_has_no_recorded_token_but_must_be_the_only_one() -> None:
    def ran(until: float, *more: Event, station: int = INDUCT) -> Broken:
        notes = (Note(station, "old_copy", {"running": on}, t=t) for on, t in ((True, 3), (False, until)))
        return Story(drained=False).saved().add(*notes, Handover("a", 0, "", t=8), *more).broken()

    assert ran(7.9) == set()
    assert ran(6) == ran(7.9, station=INDUCT + 1) == {(2, "token"), (2, "unnamed")}
    assert (2, "twice") in ran(9, Handover("a", 1, "", t=8.5))


def test_a_drain_excuses_only_a_loading_that_was_interrupted_and_never_made() -> None:
    interrupted, drained, broken = crashed(INDUCT, 20.1, 22), Drain(0, True, t=21), UNCONFIRMED | FETCHABLE
    assert loading(*interrupted, drained) == set()
    assert loading(drained) == loading(*interrupted) == broken
    assert loading(*interrupted, Drain(1, True, t=21)) == broken
    assert loading(*interrupted, Drain(0, True, t=35)) == broken  # it had had time to come back
    assert loading(*interrupted, drained, Drain(0, False, t=25), read_s=200) == broken
    assert unloading(*crashed(EJECT, 20.1, 22), drained) == UNCONFIRMED


def test_a_retirement_that_came_to_nothing_neither_takes_that_excuse_away_nor_gives_one() -> None:
    three_replicas = replace(FOUR_REPLICAS, mirrors_of={INDUCT: (INDUCT + 1, INDUCT + 2)})
    faults = three_replicas, Retire(INDUCT + 1, t=19), *crashed(INDUCT, 20.1, 22)
    assert loading(*faults, Drain(0, True, t=21)) == set()
    assert loading(*faults) == loading(*faults, Drain(0, True, t=35)) == UNCONFIRMED | FETCHABLE


def test_a_loading_need_not_wait_for_a_vehicle_that_was_revoked_before_it_could_tell() -> None:
    assert loading(Fault(1, "removed", [0], t=21), read_s=38) == set()
    assert loading(Fault(1, "removed", [0], t=35), read_s=38) == UNCONFIRMED | FETCHABLE
    assert loading(*crashed(0, 21, 100), read_s=38) == UNCONFIRMED | FETCHABLE
    assert loading(*crashed(0, 21, 100), Fault(1, "removed", [0], t=39), read_s=38) == UNCONFIRMED | FETCHABLE


@pytest.mark.parametrize(("crashed_s", "broken"), [(24, set()), (35, UNCONFIRMED)])
def test_nor_does_a_record_that_was_lost_after_there_had_been_time_to_tell(
    crashed_s: int, broken: Broken
) -> None:
    lost = (*crashed(0, crashed_s, 36, "empty"), *fault("deck_file_lost", crashed_s, crashed_s + 0.001))
    assert unloading(Drop("a", 0, EJECT, t=23), *lost) == broken


def test_a_record_that_was_lost_while_the_hold_was_on_its_way_excuses_it() -> None:
    lost = fault("deck_file_lost", 19.5, 19.501)
    assert unloading(*crashed(0, 19.5, 22, "old"), *lost) == set()
    assert unloading(*crashed(0, 19.5, 19.8, "old"), *lost) == UNCONFIRMED  # it agreed after that
    assert unloading(*crashed(0, 19.5, 22, "old")) == UNCONFIRMED


def test_being_pushed_clear_excuses_no_pick_that_a_sensor_shows_to_be_undone() -> None:
    pushed = (*crashed(0, 21, 35), *fault("moved_in_a_lift", 35, 35.001))
    assert (1, "unconfirmed") not in loading(*pushed, Handover("a", 0, "token", t=22)) | unloading(*pushed)
    assert loading(*pushed) == UNCONFIRMED | FETCHABLE


def test_the_time_for_which_the_station_was_stopped_is_no_silence_of_the_vehicle() -> None:
    faults = (*crashed(0, 21, 23), *paused(INDUCT, 21, 57))
    assert loading(*faults) == UNCONFIRMED | FETCHABLE


def test_a_vehicle_with_a_sensor_takes_up_a_lift_that_it_had_given_up_once_it_is_restarted() -> None:
    mended = (*fault("lift_fails", 20, 81), *crashed(0, 82, 83))
    assert loading(*mended, read_s=120) == UNCONFIRMED | FETCHABLE
    assert loading(*mended, Fault(2, "no_sensor", [0], t=82), FaultEnd(2, t=82.001), read_s=120) == set()


def test_a_restart_without_a_sensor_excuses_only_a_pick_that_was_never_made() -> None:
    restart = (BLIND_BELT, *crashed(0, 21, 22), *fault("no_sensor", 21, 21.001))
    assert loading(*restart) == set()
    assert (1, "unconfirmed") in loading(*restart, Handover("a", 0, "token", t=24))
    assert unloading(*restart) == UNCONFIRMED


@pytest.mark.parametrize(("until_s", "broken"), [(81, set()), (70, UNCONFIRMED | FETCHABLE)])
def test_a_vehicle_says_no_more_of_a_lift_that_it_has_given_up(until_s: int, broken: Broken) -> None:
    assert loading(*fault("lift_fails", 20, until_s), read_s=120) == broken


OTHER_WORK = Agreed("b", 0, INDUCT, t=25)


def test_an_absence_that_ended_long_before_excuses_no_loading() -> None:
    assert loading(OTHER_WORK, *crashed(0, 60, 90), read_s=300) == UNCONFIRMED | FETCHABLE


@pytest.mark.parametrize("gone", [(Flat(0, t=60),), crashed(0, 60, 200), paused(0, 60, 200)])
def test_a_vehicle_with_other_work_may_be_gone_before_it_is_back_for_a_loading(
    gone: tuple[Event, ...],
) -> None:
    assert loading(OTHER_WORK, *gone, read_s=83) == set()
    assert loading(OTHER_WORK, *gone, read_s=78) == UNCONFIRMED | FETCHABLE  # too early
    assert loading(OTHER_WORK, *gone, *paused(INDUCT, 65, 75), read_s=83) == UNCONFIRMED | FETCHABLE
    assert loading(*gone, read_s=83) == UNCONFIRMED | FETCHABLE  # it had had time to tell
    assert (1, "unconfirmed") in loading(OTHER_WORK, *gone, Handover("a", 0, "token", t=40), read_s=83)


def test_a_vehicle_that_is_pushed_clear_in_another_parcels_lift_keeps_its_record_of_this_one() -> None:
    """Bug 301."""
    pushed = (*crashed(0, 25.1, 35), *fault("moved_in_a_lift", 35, 35.001))
    assert loading(OTHER_WORK, *pushed) == UNCONFIRMED | FETCHABLE


def test_it_excuses_no_other_reason_and_no_haste_and_no_doubt_that_has_ended() -> None:
    down = crashed(0, 21, 100)
    assert loading(*down, reason="carrier_lost") == FETCHABLE
    assert loading(*down, read_s=35) == UNCONFIRMED | FETCHABLE
    assert loading(*down, Settled("a", t=20.5)) == UNCONFIRMED | FETCHABLE


@pytest.mark.parametrize(
    ("crashed_s", "refused_s", "is_full"), [(23, 28, True), (23, 31, False), (24, 28, False)]
)
def test_a_station_that_crashes_as_a_loading_is_settled_keeps_its_place_until_it_has_asked_again(
    crashed_s: float, refused_s: float, is_full: bool
) -> None:
    story = Story(queue=1).saved().add(Agreed("a", 0, INDUCT, t=20), Handover("a", 0, "token", t=23))
    story.add(Settled("a", t=23), *crashed(INDUCT, crashed_s, 27))
    story.add(Submit("c", INDUCT, EJECT, t=refused_s), Refuse("c", 429, True, t=refused_s + 0.01))
    assert ((6, "not full") not in story.broken()) == is_full


def test_a_carrier_that_has_lost_its_decks_file_is_held_up_for_good() -> None:
    story = Story().picked_up().add(*crashed(0, 6, 7, "empty"), given_up("carrier_lost", READ_S))
    assert story.broken() == HASTY
    assert story.add(*fault("deck_file_lost", 6, 6.001)).broken() == set()


@pytest.mark.parametrize(
    ("swap_s", "at", "broken"), [(1, EJECT, set()), (0, EJECT, HASTY), (1, INDUCT, HASTY)]
)
def test_a_carrier_is_held_up_by_a_drop_that_keeps_failing_in_the_berth(
    swap_s: float, at: int, broken: Broken
) -> None:
    story = Story().picked_up().add(Agreed("b", 1, at, t=6), *fault("lift_fails", 6, 100, robot=1))
    story.events[0] = replace(story.events[0], swap_s=swap_s)
    assert story.add(given_up("carrier_lost", READ_S)).broken() == broken


@pytest.mark.parametrize(("named", "broken"), [(0, set()), (1, {(2, "unnamed")})])
def test_a_slow_loading_goes_to_the_robot_that_was_named_when_it_was_agreed(
    named: int, broken: Broken
) -> None:
    story = Story(drained=False).saved().view(2, RADIOS, named).view(5.1, RADIOS, NOBODY)
    assert story.add(Agreed("a", 0, INDUCT, t=5), Handover("a", 0, "token", t=8)).broken() == broken
