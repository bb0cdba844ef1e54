"""Every saved task gets a true outcome in the end, whatever has become of its chute, belt or robot."""

import pytest

from skerry.model.equipment import Equipment
from skerry.model.tasks import OUTCOMES, StatusCode
from tests.induct.fake_site import EJECT, FIRST, HOME, OTHER_EJECT, FakeSite
from tests.known_issues import expect, known_issue

HOUR_S = 3600.0


def has_ended(site: FakeSite, barcode: str) -> bool:
    return site.status(barcode).state in OUTCOMES


def ends_within(site: FakeSite, barcode: str, limit_s: float) -> bool:
    until = site.now + limit_s
    while not has_ended(site, barcode) and site.now < until:
        site.run(60)
    return has_ended(site, barcode)


def test_no_parcel_ends_eject_down_while_the_mirrors_reach_its_chute() -> None:
    site = FakeSite(6, late=[0])
    site.parted.add(frozenset((HOME, EJECT)))
    assert site.submit("p") is StatusCode.SAVED
    site.run(2 * site.config.withhold_s)
    site.start(0)
    assert ends_within(site, "p", HOUR_S)
    assert site.outcome("p") == "delivered", site.outcome("p")


def test_a_lost_parcel_is_voided_by_way_of_the_one_mirror_that_reaches_its_chute() -> None:
    site = FakeSite(6)
    site.parted |= {frozenset((station, EJECT)) for station in site.inducts[:-1]}
    assert site.submit("p") is StatusCode.SAVED
    site.run(5)
    site.crash(0)
    site.run(300)
    assert site.outcome("p") == "carrier_lost"


def test_a_robot_leaves_an_unplugged_chute_and_serves_the_others() -> None:
    site = FakeSite()
    site.cut.add(EJECT)
    assert site.submit("held") is StatusCode.SAVED
    site.run(30)
    assert site.outcome("held") == "picked_up"
    assert site.submit("next", OTHER_EJECT) is StatusCode.SAVED
    assert ends_within(site, "held", HOUR_S)
    site.run(HOUR_S / 2, until=lambda: site.delivered)
    assert site.delivered == ["next"], "the only robot still stands at the chute"


def test_a_held_robot_learns_the_outcome_from_a_mirror_if_the_parcels_station_has_died() -> None:
    site = FakeSite(6)
    site.cut.add(EJECT)
    assert site.submit("held") is StatusCode.SAVED
    assert ends_within(site, "held", HOUR_S)
    site.crash(HOME)
    site.run(HOUR_S / 2, until=lambda: site.rejected)
    assert site.rejected == ["held"]


def split_until_the_carrier_leaves_to_ask(site: FakeSite) -> None:
    assert site.submit("p") is StatusCode.SAVED
    site.cut.update(site.inducts)
    site.run(400)
    site.run(HOUR_S / 2, until=lambda: site.vehicles[0].goal is not None)
    assert site.vehicles[0].goal == site.floor.cell_of(HOME)
    site.run(5)


@pytest.mark.parametrize("mishap", ["the chute restarts", "the trip outlasts the wait at a jam"])
def test_after_a_long_split_the_ledger_waits_for_a_carrier_that_may_be_away_to_ask(mishap: str) -> None:
    site = FakeSite(trip_m=500, standstill_max_s=HOUR_S if mishap == "the chute restarts" else 100.0)
    split_until_the_carrier_leaves_to_ask(site)
    if mishap == "the chute restarts":
        site.restart(EJECT)
    site.cut.clear()
    assert ends_within(site, "p", HOUR_S)
    assert site.outcome("p") == "delivered"


def test_a_robot_that_is_far_away_to_ask_when_a_split_heals_keeps_its_parcel() -> None:
    """The way there and back takes over twice `give_up_s`."""
    site = FakeSite(trip_m=600)
    assert site.submit("p") is StatusCode.SAVED
    site.cut.update(site.inducts)
    site.run(400)
    site.run(HOUR_S / 2, until=lambda: site.vehicles[0].goal is not None)
    assert site.vehicles[0].goal == site.floor.cell_of(HOME)
    site.cut.clear()
    assert ends_within(site, "p", HOUR_S)
    assert (site.outcome("p"), site.rejected) == ("delivered", [])


def test_a_split_does_not_count_as_time_at_a_jammed_chute() -> None:
    site = FakeSite(standstill_max_s=100.0)
    site.hardware[EJECT].busy_until = 700
    assert site.submit("p") is StatusCode.SAVED
    site.run(30)
    site.cut.update(site.inducts[1:])
    site.run(350)
    site.cut.clear()
    site.run(60)
    assert not site.counts["overdue"]
    site.run(120)
    assert site.status("p").overdue


def test_a_carrier_is_not_given_up_while_a_stuck_lift_may_hide_it_in_the_line() -> None:
    """The lift is one into the reject lane, which the eject station did not order."""
    site = FakeSite(robots=2, late=[1], overdue_s=5.0, grace_s=10.0, give_up_s=28.0)
    site.nodes[EJECT]._context.equipment = Equipment(swap_s=3.0)
    assert site.submit("p") is StatusCode.SAVED
    site.run(5)
    site.pause(0)  # in the line it has no dock link
    stuck = site.vehicles[1]
    stuck.cell, stuck.busy_until = site.floor.cell_of(EJECT), site.now + 63
    site.start(1)
    site.run(63)
    site.resume(0)
    site.run(60)
    assert site.outcome("p") == "delivered"


def test_a_parcel_at_a_jammed_chute_gets_an_outcome() -> None:
    site = FakeSite()
    site.hardware[EJECT].take = lambda *_: False
    assert site.submit("p") is StatusCode.SAVED
    assert ends_within(site, "p", 1.5 * site.config.standstill_max_s), site.status("p")


def test_a_lost_parcel_gets_an_outcome_though_the_wire_fails_every_few_minutes() -> None:
    site = FakeSite()
    assert site.submit("p") is StatusCode.SAVED
    site.run(5)
    assert site.outcome("p") == "picked_up"
    site.crash(0)
    for _ in range(10):
        site.cut.add(HOME)
        site.run(10)
        site.cut.clear()
        site.run(170)
    assert has_ended(site, "p"), site.status("p")


def test_so_does_a_parcel_for_a_dead_chute() -> None:
    site = FakeSite(robots=0, late=[EJECT], give_up_s=28.0, standstill_max_s=100.0)
    assert site.submit("p") is StatusCode.SAVED
    outcomes = []
    for _ in range(12):
        site.cut.add(HOME)
        site.run(5)
        site.cut.clear()
        site.run(20)
        outcomes.append(site.outcome("p"))
    assert (outcomes[4], outcomes[-1]) == ("waiting", "eject_down")


def test_an_emergency_stop_does_not_use_up_the_time_that_a_carrier_gets_after_a_split() -> None:
    """The station hears of the stop from a robot at another's dock, and so not during the split."""
    site = FakeSite(robots=2, trip_m=200)
    site.bidders[1].goal = FIRST
    site.vehicles[1].report()
    site.run(3)
    assert site.submit("p") is StatusCode.SAVED
    site.run(10)
    site.pause(0)
    site.vehicles[1].halted = True
    site.vehicles[1].report()
    site.run(800)
    site.cut.add(HOME)
    site.run(400)
    site.cut.clear()
    site.vehicles[1].halted = False
    site.vehicles[1].report()
    site.resume(0)
    assert ends_within(site, "p", HOUR_S)
    assert site.outcome("p") == "delivered"


@known_issue(54, "no timer ends a task that no robot fetches")
def test_a_task_ends_though_no_robot_ever_comes() -> None:
    site = FakeSite(robots=0)
    assert site.submit("p") is StatusCode.SAVED
    expect(ends_within(site, "p", 1.5 * HOUR_S), site.status("p"))


@known_issue(54, "a belt is not scanned again when it refuses a handover")
def test_a_parcel_that_is_taken_off_by_hand_does_not_block_its_belt() -> None:
    site = FakeSite(late=[0])
    belt = site.hardware[HOME]
    hand_over = belt.hand_over
    belt.hand_over = lambda task, *more: task in belt.parcels and hand_over(task, *more)
    assert (site.submit("taken"), site.submit("next")) == (StatusCode.SAVED, StatusCode.SAVED)
    del belt.parcels[belt.belt["taken"].task]
    site.start(0)
    site.run(600, until=lambda: site.delivered)
    expect(site.delivered == ["next"], site.status("next"))
