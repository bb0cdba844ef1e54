"""Every saved task gets a true outcome in the end, whatever has become of its chute, belt or robot."""

import pytest

from skerry.model.equipment import Equipment
from skerry.model.ports import Label, Transfer
from skerry.model.tasks import OUTCOMES, StatusCode
from tests.induct.fake_site import EJECT, FIRST, HOME, OTHER_EJECT, FakeSite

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
    site.as_the_next_lift_starts(lambda: site.cut.update(site.inducts))
    assert site.submit("p") is StatusCode.SAVED
    site.run(400)
    site.run(HOUR_S / 2, until=lambda: site.vehicles[0].goal == site.floor.cell_of(HOME))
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


def test_so_does_a_sequencer_that_has_restarted_and_knows_of_no_split() -> None:
    site = FakeSite(trip_m=500)
    assert site.submit("p") is StatusCode.SAVED
    site.hardware[EJECT].busy_until = 700
    site.run(400)
    site.run(HOUR_S / 2, until=lambda: site.vehicles[0].goal is not None)
    assert site.vehicles[0].goal == site.floor.cell_of(HOME)
    site.run(5)
    site.restart(EJECT)
    site.restart(HOME)
    assert ends_within(site, "p", HOUR_S)
    assert site.outcome("p") == "delivered"


def test_a_robot_that_is_far_away_to_ask_when_a_split_heals_keeps_its_parcel() -> None:
    """The way there and back takes over twice `give_up_s`."""
    site = FakeSite(trip_m=600)
    site.as_the_next_lift_starts(lambda: site.cut.update(site.inducts))
    assert site.submit("p") is StatusCode.SAVED
    site.run(400)
    site.run(HOUR_S / 2, until=lambda: site.vehicles[0].goal == site.floor.cell_of(HOME))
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


def test_a_task_ends_though_no_robot_ever_comes() -> None:
    site = FakeSite(robots=0)
    assert site.submit("p") is StatusCode.SAVED
    assert not ends_within(site, "p", HOUR_S - 120)
    assert ends_within(site, "p", 240)
    assert (site.outcome("p"), site.hardware[HOME].belt) == ("no_robot", {})


def test_a_parcel_waits_for_as_long_as_robots_fetch_those_ahead_of_it() -> None:
    site = FakeSite(no_robot_s=60.0, standstill_max_s=10.0)
    for number in range(12):
        assert site.submit(f"p{number}") is StatusCode.SAVED
    site.run(400)
    assert len(site.delivered) == 12


def test_a_parcel_that_the_belt_never_releases_ends_though_robots_keep_coming() -> None:
    site = FakeSite(no_robot_s=60.0, standstill_max_s=30.0)
    belt = site.hardware[HOME]
    hand_over = belt.hand_over
    belt.hand_over = lambda task, *more: not task.startswith("stuck") and hand_over(task, *more)
    assert site.submit("stuck") is StatusCode.SAVED
    site.run(30)
    assert site.submit("next") is StatusCode.SAVED
    site.run(100)
    assert (site.outcome("stuck"), site.outcome("next")) == ("no_robot", "delivered")


def test_so_does_one_that_is_passed_over_for_ever() -> None:
    site = FakeSite(late=[0], no_robot_s=60.0, standstill_max_s=30.0)
    auctioneer = site.auctioneers[HOME]
    offer = auctioneer.offer
    auctioneer.offer = lambda task, *more, **fresh: task.startswith("shunned") or offer(task, *more, **fresh)
    award = auctioneer.award
    auctioneer.award = lambda *more: award(*more) if auctioneer.ranks else None
    assert site.submit("shunned") is StatusCode.SAVED
    site.start(0)
    for number in range(6):
        assert site.submit(f"p{number}") is StatusCode.SAVED
        assert number > 2 or site.outcome("shunned") == "waiting"
        site.run(40)
    assert (site.outcome("shunned"), len(site.delivered)) == ("no_robot", 6)


def test_so_does_one_whose_loadings_are_all_called_off() -> None:
    site = FakeSite(no_robot_s=60.0, standstill_max_s=30.0)
    site.hardware[HOME].confirm = lambda _: False
    assert site.submit("p") is StatusCode.SAVED
    site.run(60 + 60 + 30)
    assert site.outcome("p") == "no_robot"


@pytest.mark.parametrize(("stop_s", "outcome"), [(150, "delivered"), (400, "no_robot")])
def test_an_emergency_stop_does_not_use_up_a_parcels_wait_but_has_a_limit(stop_s: int, outcome: str) -> None:
    site = FakeSite(no_robot_s=100.0, standstill_max_s=100.0)
    vehicle = site.vehicles[0]
    site.bidders[0].goal = FIRST
    vehicle.report()
    site.run(3)
    vehicle.halted = True
    vehicle.report()
    assert site.submit("p") is StatusCode.SAVED
    site.run(stop_s)
    vehicle.halted = False
    vehicle.report()
    site.run(60)
    site.bidders[0].goal = HOME
    vehicle.report()
    site.run(60)
    assert site.outcome("p") == outcome


def test_nor_does_a_split_of_the_wire() -> None:
    site = FakeSite(late=[0], no_robot_s=100.0)
    assert site.submit("p") is StatusCode.SAVED
    site.cut.update(site.inducts[1:])
    site.run(300)
    site.cut.clear()
    site.run(30)
    site.start(0)
    site.run(60)
    assert site.outcome("p") == "delivered"


def test_a_parcel_that_is_taken_off_by_hand_does_not_block_its_belt() -> None:
    site = FakeSite(late=[0])
    belt = site.hardware[HOME]
    hand_over = belt.hand_over
    belt.hand_over = lambda task, *more: task in belt.parcels and hand_over(task, *more)
    assert (site.submit("taken"), site.submit("next")) == (StatusCode.SAVED, StatusCode.SAVED)
    del belt.parcels[belt.belt["taken"].task]
    site.start(0)
    site.run(600, until=lambda: site.delivered)
    assert site.delivered == ["next"], site.status("next")
    assert ends_within(site, "taken", 300) and site.outcome("taken") == "no_robot"


def test_a_parcel_that_comes_onto_the_belt_late_is_not_taken_for_picked_up() -> None:
    site = FakeSite()
    belt, late = site.hardware[HOME], []
    belt.admit = lambda label, _serial=0: late.append(label)
    assert site.submit("p") is StatusCode.SAVED
    site.run(60)
    assert site.outcome("p") == "waiting"
    belt.parcels[late[0].task] = late[0]
    site.run(60)
    assert site.outcome("p") == "delivered"


def test_a_lost_parcel_gets_an_outcome_though_its_induct_station_keeps_restarting() -> None:
    site = FakeSite(overdue_s=5.0, grace_s=10.0, give_up_s=28.0, standstill_max_s=30.0)
    assert site.submit("p") is StatusCode.SAVED
    site.run(5)
    site.crash(0)
    for _ in range(30):
        site.restart(HOME)
        site.run(25)
    assert site.outcome("p") == "carrier_lost"


def keep_restarting(site: FakeSite, times: int) -> None:
    for _ in range(times):
        site.restart(HOME)
        site.run(25)


@pytest.mark.parametrize("mishap", ["no robot comes", "its chute dies", "its loading gets no result"])
def test_so_does_any_other_task(mishap: str) -> None:
    late = [0] if mishap == "no robot comes" else []
    site = FakeSite(late=late, give_up_s=28.0, standstill_max_s=30.0, no_robot_s=100.0)
    belt = site.hardware[HOME]
    if mishap == "its loading gets no result":
        doubts: dict[Label, int] = {}
        belt.hand_over = lambda task, robot, *_: doubts.setdefault(belt.parcels.pop(task), robot) == robot
        belt.in_doubt, belt.result = lambda: doubts, lambda _: Transfer.IN_DOUBT
    assert site.submit("p") is StatusCode.SAVED
    if mishap == "its chute dies":
        site.crash(EJECT)
    site.run(3)
    keep_restarting(site, 3)
    assert not has_ended(site, "p")
    keep_restarting(site, 16)
    assert site.outcome("p") == ("no_robot" if late else "unconfirmed")


def test_an_old_disk_brings_back_no_wait_that_a_pickup_has_renewed() -> None:
    site = FakeSite(late=[0], no_robot_s=100.0)
    assert (site.submit("p"), site.submit("q")) == (StatusCode.SAVED, StatusCode.SAVED)
    site.restart(HOME)
    site.run(90)
    site.back_up(HOME)
    site.start(0)
    site.run(5)
    site.pause(0)
    site.restart(HOME, "old")
    site.run(60)
    assert (site.outcome("p"), site.outcome("q")) == ("picked_up", "waiting")


@pytest.mark.parametrize("inducts", [3, 1])
def test_a_parcel_that_a_scan_misses_at_a_restart_is_not_taken_for_picked_up(inducts: int) -> None:
    """Where belts hold their loadings, a parcel whose row has no carrier can't have been loaded."""
    site = FakeSite(inducts, late=[0])
    belt = site.hardware[HOME]
    assert site.submit("p") is StatusCode.SAVED
    belt.scan = list
    site.crash(HOME)
    site.start(HOME)
    site.run(30)
    assert site.outcome("p") == "waiting"
    del belt.scan
    site.start(0)
    site.run(60)
    assert site.outcome("p") == "delivered"


def test_a_lone_station_on_an_old_disk_learns_of_a_pickup_from_its_belts_record() -> None:
    site = FakeSite(inducts=1, late=[0])
    assert site.submit("p") is StatusCode.SAVED
    site.back_up(HOME)
    site.start(0)
    site.run(5)
    site.restart(HOME, "old")
    assert site.ask(HOME, "accept_loss").code is StatusCode.OK
    assert site.outcome("p") == "picked_up"
    site.run(60)
    assert site.outcome("p") == "delivered"


def test_a_task_ends_though_its_held_loading_is_resumed_in_vain() -> None:
    site = FakeSite(no_robot_s=60.0, standstill_max_s=30.0, give_up_s=28.0)
    belt = site.hardware[HOME]
    belt.hand_over = belt.resume = lambda *_: True
    belt.result = lambda _: Transfer.IN_DOUBT
    assert site.submit("p") is StatusCode.SAVED
    site.run(3)
    site.restart(HOME)
    assert ends_within(site, "p", 300), site.status("p")


def test_a_parcel_that_an_emergency_stop_keeps_from_its_belt_is_waited_for() -> None:
    site = FakeSite(give_up_s=28.0)
    belt, vehicle, late = site.hardware[HOME], site.vehicles[0], []
    belt.admit, vehicle.halted = lambda label, _serial=0: late.append(label), True
    vehicle.report()
    site.run(3)
    assert site.submit("p") is StatusCode.SAVED
    site.run(60)
    belt.parcels[late[0].task], vehicle.halted = late[0], False
    vehicle.report()
    site.run(60)
    assert site.outcome("p") == "delivered"


@pytest.mark.parametrize(("in_range", "outcome"), [(True, "delivered"), (False, "no_robot")])
def test_nor_does_a_stop_away_from_the_docks_if_it_is_heard_of(in_range: bool, outcome: str) -> None:
    site = FakeSite(late=[0], no_robot_s=100.0, standstill_max_s=100.0)
    vehicle = site.vehicles[0]
    vehicle.cell, vehicle.halted = 10, True
    site.start(0)
    site.bidders[0].goal = None
    vehicle.stop()
    assert site.submit("p") is StatusCode.SAVED
    for _ in range(25):
        site.run(6)
        site.auctioneers[HOME].reports += [site.bidders[0].reported] * in_range
    site.bidders[0].goal, vehicle.halted = HOME, False
    vehicle.report()
    site.run(60)
    assert (site.outcome("p"), len(site.handovers)) == (outcome, in_range)


@pytest.mark.parametrize(("stop_s", "outcome"), [(600, "waiting"), (60, "no_robot")])
def test_nor_does_a_stop_that_only_another_station_hears_of(stop_s: int, outcome: str) -> None:
    site = FakeSite(late=[0], no_robot_s=200.0, standstill_max_s=600.0)
    vehicle = site.vehicles[0]
    vehicle.cell, vehicle.halted = 10, True
    site.start(0)
    site.bidders[0].goal = None
    vehicle.stop()
    assert site.submit("p") is StatusCode.SAVED
    for at_s in range(0, 600, 6):
        site.run(6)
        site.auctioneers[HOME + 1].reports += [site.bidders[0].reported] * (at_s < stop_s)
        if at_s == 222:
            assert site.outcome("p") == "waiting"
    assert site.outcome("p") == outcome


@pytest.mark.parametrize(("lifts_s", "outcome"), [(3 * 63, "delivered"), (600, "carrier_lost")])
def test_the_line_at_a_chute_may_take_a_stuck_lift_for_each_robot(lifts_s: int, outcome: str) -> None:
    """One robot stands in for the three that are ahead of the carrier."""
    site = FakeSite(robots=4, late=[1, 2, 3], overdue_s=5.0, grace_s=10.0, give_up_s=28.0)
    site.nodes[EJECT]._context.equipment = Equipment(swap_s=3.0)
    assert site.submit("p") is StatusCode.SAVED
    site.run(5)
    site.pause(0)
    stuck = site.vehicles[1]
    stuck.cell, stuck.busy_until = site.floor.cell_of(EJECT), site.now + lifts_s
    site.start(1)
    site.run(lifts_s)
    site.resume(0)
    site.run(60)
    assert site.outcome("p") == outcome


@pytest.mark.parametrize("has_a_page", [False, True])
@pytest.mark.parametrize("mishap", ["the clock was set back", "that parcel has been pruned"])
def test_an_old_disk_brings_back_no_renewed_wait_though_no_time_of_the_pickup_shows_that(
    mishap: str, has_a_page: bool
) -> None:
    is_pruned = mishap == "that parcel has been pruned"
    site = FakeSite(late=[0], no_robot_s=100.0, retention_s=10.0 if is_pruned else HOUR_S)
    if has_a_page:  # of refusals (bug 298)
        assert site.ask(HOME, "cancel", "nothing").code == 404
    assert (site.submit("p"), site.submit("q")) == (StatusCode.SAVED, StatusCode.SAVED)
    site.restart(HOME)
    site.run(90)
    site.back_up(HOME)
    site.wall_error_s = 0.0 if is_pruned else -600.0
    site.start(0)
    site.run(60, until=lambda: site.delivered)
    site.pause(0)
    site.run(40)
    site.restart(HOME, "old")
    site.run(25)
    assert site.outcome("q") == "waiting"


def test_a_task_ends_though_its_station_keeps_restarting_in_loadings_that_are_called_off() -> None:
    site = FakeSite(no_robot_s=60.0, standstill_max_s=30.0, give_up_s=28.0)
    site.hardware[HOME].confirm = lambda _: False
    assert site.submit("p") is StatusCode.SAVED
    for _ in range(10):
        site.pause(0)  # a loading that a restart finds under way can't be called off
        site.run(6)
        site.restart(HOME)
        site.resume(0)
        site.run(19)
    assert site.outcome("p") == "no_robot" and site.counts["loading_called_off"] > 10


def test_and_though_a_restart_finds_such_a_loading_under_way() -> None:
    site = FakeSite(no_robot_s=60.0, standstill_max_s=30.0, give_up_s=28.0)
    site.hardware[HOME].confirm = lambda _: False
    assert site.submit("p") is StatusCode.SAVED
    keep_restarting(site, 19)
    assert (site.outcome("p"), site.handovers) == ("unconfirmed", [])


@pytest.mark.parametrize(("verb", "change"), [("prioritise", 5), ("redirect", OTHER_EJECT)])
def test_a_change_in_a_loading_that_is_called_off_is_made_once_the_parcel_is_back(
    verb: str, change: int
) -> None:
    site = FakeSite()
    belt = site.hardware[HOME]
    belt.confirm = lambda _: False
    assert site.submit("p") is StatusCode.SAVED
    site.run(20, until=lambda: belt.ordered)
    site.pause(0)
    first = site.ask(HOME, verb, "p", change)
    assert site.ask(HOME, verb, "p", change).code is StatusCode.OK
    assert first.code is StatusCode.OK, first.detail
