"""Charging with no centre: stories in a corridor with one charger beside its station and one far off."""

from dataclasses import replace

import pytest

from skerry.floors.floor import Cell, parse_floor
from skerry.model.equipment import BatteryModel, Equipment, TrafficSettings
from skerry.model.ports import Docking
from skerry.model.strategy import Availability, Bidder
from tests.auction.rig import INDUCT, OTHER_INDUCT, Member, Rig

FLOOR = parse_floor("type octile\nheight 1\nwidth 101\nmap\nE..C" + "." * 36 + "C" + "." * 59 + "S")
NEAR, FAR = FLOOR.chargers
WIDE = ["." * 60, "E.......C" + "." * 50 + "S", *["." * 60] * 3]
BATTERY = BatteryModel(run_s=1000, charge_s=100)
"""At 1 m/s the longest errand, to the eject station and back to FAR, takes 16.6%. The allowance is
10%, and the margin 15%."""


def hall() -> Rig:
    rig = Rig(floor=FLOOR)
    rig.station()
    return rig


def robot(
    rig: Rig,
    me: int,
    cell: Cell,
    charge: float,
    docking: Docking = Docking.NONE,
    battery: BatteryModel = BATTERY,
    **equipment: TrafficSettings,
) -> Bidder:
    rig.robots.add(me)
    member = rig.members[me] = Member(rig, me)
    member.context = replace(member.context, equipment=Equipment(battery=battery, **equipment))
    member.context.robots = rig.robots
    member.participant = bidder = rig.strategy.bidder(member.context, member)
    report(rig, me, cell, charge, docking)
    return bidder


def report(
    rig: Rig, me: int, cell: Cell, charge: float, docking: Docking = Docking.NONE, *, available: bool = True
) -> None:
    member = rig.members[me]
    member.participant.on_availability(
        Availability(cell, 1.0, cell, 0.0, False, available, charge, docking), member.now
    )
    member.wake = 0.0


def stock_the_dock(rig: Rig) -> None:
    for me in (10, 11, 12):
        robot(rig, me, 0, 1.0)
    rig.run(3)


def test_a_robot_takes_no_work_that_it_could_not_finish() -> None:
    rig = hall()
    low = robot(rig, 0, 10, 0.27)
    rig.offer("a")
    rig.run(5)
    assert (low.goal, low.charger, rig.agreed()) == (None, NEAR, {})


def test_with_a_little_more_charge_it_takes_the_work() -> None:
    rig = hall()
    rig.offer("a")
    enough = robot(rig, 0, 10, 0.29)
    rig.run(5)
    assert (enough.goal, enough.charger, rig.agreed()) == (INDUCT, None, {"a": 0})


def test_a_robot_that_starts_at_a_dock_with_too_little_charge_leaves_before_it_is_loaded() -> None:
    rig = hall()
    low = robot(rig, 0, 0, 0.1)
    rig.run(0.01)
    assert low.charger == NEAR


def test_a_robot_that_had_to_stop_work_goes_back_only_with_a_good_margin() -> None:
    rig = hall()
    low = robot(rig, 0, NEAR, 0.2, Docking.ON_CHARGER)
    rig.offer(*"abc")
    for charge, charger in ((0.2, NEAR), (0.40, NEAR), (0.43, None)):
        report(rig, 0, NEAR, charge, Docking.ON_CHARGER)
        rig.run(8)
        assert low.charger == charger


LONG_LIVED = BatteryModel()
"""The longest errand takes 3.1% of it, the allowance is 1.9%, and the margin 2.6%."""


def test_a_robot_with_a_few_percent_of_a_long_lived_battery_goes_on_working() -> None:
    rig = hall()
    rig.offer("a")
    low = robot(rig, 0, 10, 0.06, battery=LONG_LIVED)
    rig.run(5)
    assert (low.goal, low.charger, rig.agreed()) == (INDUCT, None, {"a": 0})


def test_a_robot_makes_way_for_the_next_in_the_queue_after_a_short_turn() -> None:
    rig = Rig(floor=parse_floor("type octile\nheight 1\nwidth 101\nmap\nE..C" + "." * 96 + "S"))
    rig.station()
    first = robot(rig, 0, NEAR, 0.04, Docking.ON_CHARGER, LONG_LIVED)
    rig.run(2)
    second = robot(rig, 1, NEAR, 0.04, Docking.WAITING_FOR_CHARGER, LONG_LIVED)
    for charge, stays in ((0.08, True), (0.085, False)):  # after 24 s of charging, and after 27 s
        report(rig, 0, NEAR, charge, Docking.ON_CHARGER)
        rig.run(5)
        assert (first.charger == NEAR, second.charger) == (stays, NEAR)


def test_a_spare_robot_tops_up_until_its_station_needs_it() -> None:
    rig = hall()
    stock_the_dock(rig)
    spare = robot(rig, 0, 1, 0.6)
    rig.run(10)
    assert spare.charger == NEAR
    report(rig, 0, NEAR, 0.6, Docking.ON_CHARGER)
    rig.run(15)
    assert spare.charger == NEAR
    rig.offer(*"abcd")
    rig.run(3)
    assert (spare.goal, spare.charger) == (INDUCT, None)


@pytest.mark.parametrize(("ahead", "recharges"), [(0, 0), (12, 1)])
def test_a_robot_that_would_fall_below_the_guard_in_the_line_charges_first(
    ahead: int, recharges: int
) -> None:
    rig = Rig(floor=FLOOR, charge_price=0.0)
    rig.station()
    for me in range(ahead):
        robot(rig, 10 + me, 0, 1.0)
    robot(rig, 0, 10, 0.29)
    rig.run(10)
    assert rig.counts["auction_recharging"] == recharges


def test_a_robot_takes_the_near_charger_if_the_turn_on_it_will_be_over_when_it_comes() -> None:
    rig = Rig(floor=parse_floor("type octile\nheight 1\nwidth 101\nmap\nE..C....C" + "." * 91 + "S"))
    rig.station()
    robot(rig, 0, 8, 0.3, Docking.ON_CHARGER)
    rig.run(2)
    far_off = robot(rig, 1, 60, 0.2)
    rig.run(5)
    assert far_off.charger == 8


@pytest.mark.parametrize(("fleet_charge", "charger"), [(0.6, None), (0.4, NEAR)])
def test_a_robot_gives_up_a_claim_to_top_up_once_the_fleet_has_run_down(
    fleet_charge: float, charger: Cell
) -> None:
    rig = Rig(floor=FLOOR)
    station = rig.station()
    rig.members[INDUCT].context.equipment = Equipment(battery=BATTERY)
    station.on_plan(rig.members[INDUCT].now)
    rig.offer("a")
    busy = robot(rig, 0, 12, 0.6)
    rig.run(3)
    others = range(10, 40)
    for me in others:
        robot(rig, me, 100, 0.6)
    rig.run(10)
    assert rig.agreed() == {"a": 0}
    for me in others:
        report(rig, me, 100, fleet_charge, available=False)
    rig.run(20)
    assert busy.charger == charger


def test_a_robot_on_a_charger_does_not_move_to_the_next_one() -> None:
    rig = Rig(floor=parse_floor("type octile\nheight 1\nwidth 101\nmap\nE..CC" + "." * 95 + "S"))
    rig.station()
    stock_the_dock(rig)
    plugging_in = robot(rig, 0, 4, 0.35, Docking.ON_CHARGER)
    for _ in range(8):
        rig.run(1)
        assert plugging_in.charger == 4


def test_a_full_robot_leaves_its_charger() -> None:
    rig = hall()
    stock_the_dock(rig)
    full = robot(rig, 0, NEAR, 1.0, Docking.ON_CHARGER)
    rig.run(3)
    assert full.charger is None


def test_robots_that_need_charge_at_once_share_the_chargers() -> None:
    rig = hall()
    robots = [robot(rig, me, 18 + me, 0.2) for me in range(2)]
    rig.run(15)
    assert [each.charger for each in robots] == [NEAR, FAR]


def test_a_robot_that_is_topping_up_makes_way_for_one_that_must_charge() -> None:
    rig = hall()
    stock_the_dock(rig)
    spare = robot(rig, 0, NEAR, 0.6, Docking.ON_CHARGER)
    low = robot(rig, 1, 20, 0.2)
    rig.run(3)
    assert (spare.charger, low.charger) == (NEAR, NEAR)
    report(rig, 1, 8, 0.2)
    rig.run(3)
    assert spare.charger != NEAR == low.charger


def test_a_dead_robot_on_a_charger_costs_one_look_and_frees_it_by_coming_back() -> None:
    rig = hall()
    first = robot(rig, 0, 5, 0.2)
    listener = robot(rig, 1, 5, 1.0)
    rig.run(2)
    assert first.charger == NEAR
    report(rig, 0, NEAR, 0.2, Docking.WAITING_FOR_CHARGER)
    rig.run(1)
    assert first.charger == FAR
    report(rig, 0, FAR, 0.2, Docking.ON_CHARGER)
    report(rig, 1, 5, 0.2)
    rig.run(2)
    assert (listener.charger, rig.counts["auction_charger_unusable"]) == (FAR, 1)
    robot(rig, 2, NEAR, 1.0, Docking.ON_CHARGER)
    rig.run(8)
    assert listener.charger == NEAR


def test_a_robot_that_is_cut_off_tries_each_charger_and_then_waits_its_turn() -> None:
    rig = hall()
    alone = robot(rig, 0, 5, 0.2)
    rig.split([0])
    for cell, then in ((NEAR, FAR), (FAR, FAR)):
        report(rig, 0, cell, 0.2, Docking.WAITING_FOR_CHARGER)
        rig.run(8)
        assert alone.charger == then


def test_a_drained_robot_still_charges_when_it_must() -> None:
    rig = hall()
    drained = robot(rig, 0, 1, 0.5)
    for charge, charger in ((0.5, None), (0.2, NEAR)):
        report(rig, 0, 1, charge, available=False)
        rig.run(3)
        assert (drained.goal, drained.charger) == (None, charger)


TWO_DOCKS = parse_floor("type octile\nheight 1\nwidth 201\nmap\nE..C.S" + "." * 194 + "E")
"""From the charger, work at INDUCT takes 12% of the battery, and at OTHER_INDUCT 50%."""


def two_docks(seed: int = 1) -> Rig:
    rig = Rig(floor=TWO_DOCKS, seed=seed)
    rig.station()
    rig.station(OTHER_INDUCT)
    return rig


@pytest.mark.parametrize(("heard", "seed"), [(False, 1), *((True, seed) for seed in range(10))])
def test_an_idle_robot_charges_for_a_far_dock_that_is_waiting_for_it(heard: bool, seed: int) -> None:
    rig = two_docks(seed)
    idle = robot(rig, 0, 0, 0.4)
    if heard:
        rig.offer("a", at=OTHER_INDUCT)
    else:
        rig.split([OTHER_INDUCT])
    rig.run(30 if heard else 330)
    assert rig.counts["auction_recharging"] == 1
    for charge, charger in ((0.6, 3), (0.8, None)):
        report(rig, 0, 3, charge, Docking.ON_CHARGER)
        rig.run(5)
        assert idle.charger == charger
    assert idle.goal == OTHER_INDUCT


def test_an_idle_robot_does_not_charge_for_a_far_parcel_that_another_is_fetching() -> None:
    rig = two_docks()
    idle, fetching = robot(rig, 0, 0, 0.4), robot(rig, 1, 150, 1.0)
    rig.offer("a", at=OTHER_INDUCT)
    rig.run(40)
    assert (idle.goal, fetching.goal, rig.counts["auction_recharging"]) == (INDUCT, OTHER_INDUCT, 0)


def test_a_robot_whose_errand_is_beyond_its_battery_does_not_turn_back_on_the_way() -> None:
    rig = two_docks()
    small = BatteryModel(run_s=400, charge_s=100)
    rig.offer("a", at=OTHER_INDUCT)
    driver = robot(rig, 0, 3, 1.0, Docking.ON_CHARGER, small)
    rig.run(3)
    for cell in range(3, 201, 8):
        report(rig, 0, cell, 1.0 - small.used(cell - 3))
        rig.run(2)
        assert (driver.goal, driver.charger) == (OTHER_INDUCT, None)


def test_a_robot_does_not_turn_back_because_it_passes_a_dock_that_it_could_not_serve() -> None:
    rig = Rig(floor=parse_floor("type octile\nheight 1\nwidth 201\nmap\nECS" + "." * 197 + "E"))
    rig.station()
    rig.offer("a")
    driver = robot(rig, 0, 90, 0.3)
    rig.run(3)
    report(rig, 0, 101, 0.3)
    rig.run(3)
    assert (driver.goal, driver.charger) == (INDUCT, None)


def test_a_dock_is_given_up_though_no_one_visit_to_it_was_long_enough() -> None:
    rig = two_docks()
    del rig.members[OTHER_INDUCT]
    visitor = robot(rig, 0, 200, 1.0)
    for _ in range(2):
        rig.run(40)
        visitor.on_silent_dock(OTHER_INDUCT, rig.members[0].now)
    assert rig.counts["auction_dock_given_up"] == 1


def test_a_dock_that_was_given_up_is_not_the_most_overdue_again_once_the_advert_ends() -> None:
    rig = two_docks()
    del rig.members[OTHER_INDUCT]
    visitor = robot(rig, 0, 200, 1.0)
    for _ in range(2):
        rig.run(200)
        visitor.on_silent_dock(OTHER_INDUCT, rig.members[0].now)
    report(rig, 0, 0, 1.0)
    rig.run(90)
    assert visitor.goal == INDUCT


def test_a_charger_that_was_wrongly_taken_for_blocked_is_cleared_by_the_next_robot_on_it() -> None:
    rig = hall()
    mistaken, other = robot(rig, 0, 5, 0.2), robot(rig, 1, 5, 1.0)
    rig.run(2)
    rig.split([0])
    report(rig, 0, NEAR, 0.2, Docking.WAITING_FOR_CHARGER)
    rig.run(3)
    report(rig, 0, 5, 0.2)
    rig.split([])
    rig.run(8)
    assert (mistaken.charger, other.charger) == (FAR, None)
    report(rig, 1, NEAR, 1.0, Docking.ON_CHARGER)
    rig.run(8)
    assert mistaken.charger == NEAR


@pytest.mark.parametrize(("others_charge", "goes"), [(0.05, False), (0.15, True)])
def test_a_solid_robot_leaves_a_charger_to_one_that_is_about_to_run_flat(
    others_charge: float, goes: bool
) -> None:
    rig = Rig(floor=parse_floor("type octile\nheight 5\nwidth 60\nmap\n" + "\n".join(WIDE)))
    rig.station()
    for me, charge in enumerate([others_charge, 0.2]):
        robot(rig, me, 4 + 60 * (1 + me), charge, traffic=TrafficSettings())
    rig.run(4)
    low, other = (rig.members[me].participant for me in (0, 1))
    assert low.charger == rig.floor.chargers[0] and other.charger == (low.charger if goes else None)
