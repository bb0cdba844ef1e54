"""A carrier is given up only once nobody has heard it for long, at any place where it could be heard."""

import math

import pytest

from skerry.api_schema import Station
from skerry.client.site_problems import problems_of
from skerry.floors.floor import Floor
from skerry.model.tasks import StatusCode
from skerry.model.telemetry import Activity, RobotReport
from skerry.robot import RobotConfig
from tests.induct.chute_site import FAR, MIDDLE, NEAR, ChuteSite
from tests.induct.fake_site import HOME

ROW_OF_TWELVE = "S." * 12


def on_its_way(*ejects, **more):
    site = ChuteSite(**more)
    site.sort("p", *ejects)
    site.run(5)
    return site


def two_chutes(apart_m):
    return "S" + "." * apart_m + "S"


def redirect(site, chute):
    assert site.ask(HOME, "redirect", "p", chute).code is StatusCode.OK


def goes_down(site, within_s):
    site.run(within_s, until=lambda: site.delivered or site.rejected)
    site.run(2)
    assert site.outcome("p") == "delivered"
    return site.went_down("p")


@pytest.mark.parametrize("chute_full_s", [120, 600])
@pytest.mark.parametrize("dies_after_s", [0, 60])
def test_a_full_chute_does_not_hide_a_dead_carrier(dies_after_s, chute_full_s):
    site = on_its_way(NEAR, chute_full_s=chute_full_s)
    site.fill(NEAR)
    site.run(dies_after_s)
    site.crash(0)
    site.run(100 if dies_after_s else 45)
    assert site.status("p").overdue
    site.run(260)
    assert site.outcome("p") == "carrier_lost"


@pytest.mark.parametrize("cut", [[NEAR], [NEAR, MIDDLE]])
def test_a_redirect_reaches_a_carrier_whose_only_chute_is_unplugged(cut):
    site = on_its_way(NEAR)
    site.cut.update(cut)
    redirect(site, FAR)
    assert goes_down(site, 200) == FAR


@pytest.mark.parametrize("restarts", [False, True])
def test_it_does_so_at_an_induct_station_if_all_the_neighbours_are_unplugged_too(restarts):
    site = on_its_way(NEAR, chutes=ROW_OF_TWELVE)
    site.cut.update(range(NEAR, NEAR + 6))
    redirect(site, NEAR + 10)
    redirect(site, NEAR + 11)
    if restarts:
        site.restart(HOME)
        site.confirm_plan(HOME)  # two of its keepers are unplugged
    assert goes_down(site, 600) == NEAR + 11


@pytest.mark.parametrize("dead", [[], [NEAR]])
def test_a_redirect_reaches_a_carrier_whose_only_chute_has_been_removed(dead):
    site = on_its_way(FAR, late=dead)
    redirect(site, MIDDLE)
    site.crash(FAR)
    floor = site.floor
    site.floor = Floor(floor.free, floor.inducts, floor.ejects, floor.cell_m, removed=[FAR])
    for node in list(site.nodes):
        site.restart(node)
    if dead:  # only one of its keepers is left
        site.confirm_plan(HOME)
    assert goes_down(site, 60) == MIDDLE


@pytest.mark.parametrize("down_s", [14, 25])
def test_a_carrier_that_has_left_a_restarting_chute_has_time_to_reach_the_next(down_s):
    site = on_its_way(NEAR, MIDDLE, trip_m=300, chutes=two_chutes(400))
    site.run(144.5)
    site.crash(NEAR, for_s=down_s)
    assert goes_down(site, 300) == MIDDLE


@pytest.mark.parametrize("apart_m", [220, 600])
def test_a_carrier_that_has_lost_its_disk_has_time_to_be_sent_on_again(apart_m):
    site = on_its_way(NEAR, MIDDLE, chutes=two_chutes(apart_m))
    site.fill(NEAR)
    for sent_on in (1, 2):
        site.run(apart_m, until=lambda sent_on=sent_on: site.counts["robot_changed_chute"] == sent_on)
        site.run(apart_m / 2 - 5)
        site.vehicles[0].cell = site.floor.cell_of(MIDDLE) - 10
        site.restart(0, "empty")
    assert goes_down(site, 2 * apart_m) == MIDDLE


def test_a_sighting_counts_though_only_the_mirrors_hear_of_it():
    site = on_its_way(NEAR, MIDDLE, inducts=6, chutes=two_chutes(100))
    site.parted.add(frozenset((HOME, NEAR)))
    site.fill(NEAR)
    for _ in range(30):
        site.run(30)
        site.restart(0, "empty")
    assert goes_down(site, 100) == MIDDLE


@pytest.mark.parametrize("fault", ["dead", "unplugged"])
def test_a_carrier_reaches_its_other_chute_though_all_its_neighbours_have_failed(fault):
    site = on_its_way(NEAR, NEAR + 9, chutes=ROW_OF_TWELVE)
    for chute in range(NEAR, NEAR + 9):
        site.crash(chute) if fault == "dead" else site.cut.add(chute)
    assert goes_down(site, 120) == NEAR + 9


def test_it_goes_past_dead_neighbours_to_learn_of_a_redirect():
    site = on_its_way(NEAR, chutes=ROW_OF_TWELVE)
    for chute in range(NEAR, NEAR + 7):
        site.crash(chute)
    redirect(site, NEAR + 10)
    assert goes_down(site, 200) == NEAR + 10


def test_a_task_ends_in_time_if_all_its_chutes_are_dead_though_its_carrier_is_heard_next_door():
    site = on_its_way(NEAR, FAR)
    site.crash(NEAR)
    site.crash(FAR)
    site.run(310)
    assert site.outcome("p") == "unconfirmed"


@pytest.mark.parametrize("is_sent_to_and_fro", [False, True])
def test_no_sighting_renews_a_lease_beyond_its_limit(is_sent_to_and_fro):
    limits = {"chute_full_s": 60.0, "standstill_max_s": 100.0, "give_up_s": 28.0, "grace_s": 10.0}
    site = on_its_way(NEAR, MIDDLE, chutes=two_chutes(30), **limits)
    site.fill(NEAR)
    while not site.row().void and site.now < 420:
        site.run(11)
        if not is_sent_to_and_fro:
            site.restart(0, "empty")
        elif site.vehicles[0].goal is not None and site.vehicles[0].deck:
            site.fill(chute := site.floor.station_at(site.vehicles[0].goal))
            site.empty(NEAR + MIDDLE - chute)
    site.run(20)
    assert (site.outcome("p"), site.row().void, site.delivered) == ("carrier_lost", True, [])


def test_a_carrier_that_never_heard_that_it_was_sent_on_is_waited_for():
    site = on_its_way(NEAR, FAR, give_up_s=100.0, grace_s=10.0)
    site.fill(NEAR)
    site.crash(MIDDLE)
    site.fate = lambda at: math.inf if site.counts["chute_changed_on_the_way"] and at.to == NEAR else 0.0
    site.run(20, until=lambda: site.counts["chute_changed_on_the_way"])
    site.run(0.5)
    site.heal()
    site.cut.add(NEAR)
    assert goes_down(site, 200) == FAR


@pytest.mark.parametrize(
    ("reports_s", "jam_s", "outcome"),
    [(600, 600, "delivered"), (300, 600, "carrier_lost"), (1100, 1100, "carrier_lost")],
)
def test_a_carrier_in_a_jam_is_waited_for_while_any_station_hears_its_reports(reports_s, jam_s, outcome):
    site = on_its_way(NEAR, standstill_max_s=700.0)
    vehicle = site.vehicles[0]
    vehicle.trips += 1  # it keeps its goal, and does not arrive
    for at_s in range(0, jam_s, 10):
        site.run(10)
        site.auctioneers[HOME + 2].reports += [site.bidders[0].reported] * (at_s < reports_s)
        if at_s == 280:
            assert site.status("p").overdue
    vehicle.drive(vehicle.goal)
    site.run(20)
    assert site.outcome("p") == outcome


def test_a_robots_later_parcels_do_not_keep_a_lost_one_open():
    site = on_its_way(NEAR)
    site.crash(0)
    for at_s in range(0, 320, 10):
        report = RobotReport(0, 10 * at_s, 1, None, 5, at_s % 70 != 0, Activity.DRIVING)
        site.auctioneers[HOME + 2].reports.append(report.pack())
        site.run(10)
    assert site.outcome("p") == "carrier_lost"


def test_a_carrier_tries_its_own_chute_again_before_it_sets_off_for_a_far_one():
    site = on_its_way(NEAR, MIDDLE, chutes="SSSS" + "." * 700 + "S")
    for chute in range(NEAR, NEAR + 4):
        site.crash(chute)
    site.run(30, until=lambda: site.counts["robot_asked_next_door"])
    site.start(NEAR)
    assert site.counts["robot_asked_next_door"]
    assert goes_down(site, 100) == NEAR


def test_a_carrier_that_is_only_ever_sent_back_to_a_dead_dock_link_is_not_waited_for():
    site = on_its_way(NEAR, robot_config=RobotConfig(eject_patience_s=3600.0))
    site.fate = lambda at: math.inf if {at.node, at.to} == {0, NEAR} else 0.0
    for at_s in range(0, 420, 10):
        site.run(10)
        site.auctioneers[HOME].reports.append(
            RobotReport(0, 10 * at_s, 1, None, 22, True, Activity.DRIVING).pack()
        )
    assert (site.outcome("p"), site.rejected) == ("carrier_lost", ["p"])


def test_a_carrier_that_a_jammed_chute_keeps_is_a_problem_though_it_is_not_overdue():
    site = ChuteSite()
    site.hold_with_a_permit("p", NEAR)
    assert site.get(HOME, "health").held_up == 0
    site.run(100)
    health = site.get(HOME, "health")
    station = Station(name="induct-0", phase="serving", ready=True, held_up=health.held_up)
    [problem] = problems_of([station], [], [])
    assert (health.overdue, problem.text) == (0, "has 1 parcel that a robot has long been waiting to unload")
    site.free_the_gate()
    site.run(5)
    assert site.get(HOME, "health").held_up == 0


def test_a_long_drive_to_another_chute_is_no_such_problem():
    site = on_its_way(NEAR, MIDDLE, chutes=two_chutes(200))
    site.fill(NEAR)
    site.hardware[MIDDLE].busy_until = math.inf
    site.run(130)
    assert (site.row().holders, site.get(HOME, "health").held_up) == ({MIDDLE}, 0)


def test_changes_of_chute_on_the_belt_do_not_keep_a_carrier_from_its_overflow():
    site = ChuteSite(late=[0])
    site.sort("p", NEAR, overflow=FAR)
    for full in (True, False) * 20:
        site.fill(NEAR, full=full)
        site.run(0.5)
    site.start(0)
    site.run(5)
    site.fill(NEAR)
    assert goes_down(site, 30) == FAR
