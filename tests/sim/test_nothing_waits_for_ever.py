"""No task and no robot is left waiting for ever, on whole sites with bodies, berths and batteries."""

from itertools import count

import pytest
from msgspec.structs import replace

from skerry.model.ports import Docking
from skerry.model.tasks import StatusCode, TaskRequest
from skerry_testbed.fuzz.random_scenario import HASTY
from skerry_testbed.world.scenario import FaultSpec
from tests.sim.sim_site import EJECT, HOME, SimSite
from tests.world.floors import fleet_setup_of

BODIES = """
fleet.speed_m_s = [1.5, 1.5]
fleet.accel_m_s2 = 2.0
fleet.turn_s = 0.5
stations = {berths = 2, swap_s = 1.4}
"""


@pytest.mark.parametrize("chute", ["busy", "restarting"])
def test_a_lost_parcel_gets_an_outcome_whatever_its_chute_is_doing(chute: str) -> None:
    rows = ["E" + "." * 18 + "S", "." * 20, "." * 20]
    site = SimSite(fleet_setup_of(rows, "fleet.robots = 4\n" + BODIES), HASTY)
    site.run(5)
    site.save("lost")
    assert site.run(60, site.physics.carriers)
    site.run(6)
    site.crash(site.physics.carriers()[0])
    for number in range(30):  # that is 16 times `give_up_s`
        if chute == "busy":
            site.ask(HOME, "submit", TaskRequest(f"P-{number}", EJECT))
        else:
            site.crash(EJECT, for_s=1)
        site.run(15)
    assert site.has_ended("lost"), f"it has no outcome at {site.now:.0f} s"


@pytest.mark.parametrize("robots", [1, 3, 10])
def test_a_carrier_gets_away_from_an_unplugged_chute_on_an_idle_site(robots: int) -> None:
    rows = ["E" + "." * 18 + "S", "." * 20, "E" + "." * 18 + "S"]
    bodies = BODIES.replace("berths = 2", "berths = 1")
    site = SimSite(fleet_setup_of(rows, f"fleet.robots = {robots}\n{bodies}"), HASTY)
    site.run(30)
    site.save("p")
    assert site.run(60, site.physics.carriers)
    site.simulation.inject(FaultSpec(kind="wire_cut"), [EJECT])
    is_free = site.run(600, lambda: not site.physics.carriers())
    assert site.has_ended("p")
    assert is_free, "it still has the parcel"


def test_also_if_its_task_has_been_pruned_by_the_time_that_it_asks() -> None:
    rows = ["E" + "." * 18 + "S", "." * 20, "E" + "." * 18 + "S"]
    bodies = BODIES.replace("berths = 2", "berths = 1")
    config = replace(HASTY, induct={**HASTY.induct, "retention_s": 10.0})
    site = SimSite(fleet_setup_of(rows, f"fleet.robots = 3\n{bodies}"), config)
    site.run(30)
    site.save("p")
    assert site.run(60, site.physics.carriers)
    site.simulation.inject(FaultSpec(kind="wire_cut"), [EJECT])
    assert site.run(600, lambda: not site.physics.carriers()), "it still has the parcel"


@pytest.mark.parametrize("robots", [3, 10])
def test_also_if_the_stations_have_restarted_since_it_was_pruned(robots: int) -> None:
    """Bug 293. It has three eject stations, since a site on two hosts starts only if most of them answer."""
    rows = ["E" + "." * 18 + "S", "." * 20, "E" + "." * 17 + "SS"]
    bodies = BODIES.replace("berths = 2", "berths = 1")
    config = replace(HASTY, induct={**HASTY.induct, "retention_s": 10.0})
    site = SimSite(fleet_setup_of(rows, f"fleet.robots = {robots}\n{bodies}"), config)
    site.run(30)
    site.save("p")
    assert site.run(60, site.physics.carriers)
    site.simulation.inject(FaultSpec(kind="wire_cut"), [EJECT])
    while site.ask(HOME, "read", HOME, "p").code is not StatusCode.GONE:
        site.run(1)
    site.run(3)
    assert site.physics.carriers()
    for station in (HOME, HOME + 1):
        site.crash(station, for_s=1)
    assert site.run(600, lambda: not site.physics.carriers()), "it still has the parcel"


def test_also_if_it_comes_over_an_hour_after_the_outcome() -> None:
    """Bug 293, with the shipped retention. The hour begins again as the task's row is pruned."""
    rows = ["E" + "." * 18 + "S", "." * 20, "E" + "." * 18 + "S"]
    bodies = BODIES.replace("berths = 2", "berths = 1")
    site = SimSite(fleet_setup_of(rows, f"fleet.robots = 3\n{bodies}"), HASTY)
    site.run(30)
    site.save("p")
    assert site.run(60, site.physics.carriers)
    site.simulation.inject(FaultSpec(kind="wire_cut"), [EJECT])
    site.run(6)
    site.crash(site.physics.carriers()[0], for_s=7500)
    site.run(7500)
    assert site.run(600, lambda: not site.physics.carriers()), "it still has the parcel"


def test_an_idle_robot_fetches_a_parcel_that_it_keeps_passing() -> None:
    """Five stations round a hall of 100 m by 100 m, which are out of each other's radio range."""
    half, empty = "." * 49, "." * 101
    rows = [f"E{half}E{half}E", empty, empty, f".{half}S{half}.", *[empty] * 96, f"E{half}.{half}E"]
    for seed in (1, 7, 2, 3):
        site = SimSite(fleet_setup_of(rows, f"seed = {seed}\nfleet.robots = 1"))
        site.run(400)
        site.save("p", at=HOME + 1)
        is_fetched = site.run(1200, site.physics.carriers)
        assert is_fetched, f"seed {seed}: the robot has driven {site.physics.empty_m:.0f} m empty"


def test_a_drained_robot_hears_its_undoing_though_the_station_at_which_it_parked_is_retired() -> None:
    site, other = SimSite(fleet_setup_of(["E...E.E.E", "....S...."], robots=[(0, 0)])), HOME + 1
    site.run(1)
    assert site.ask(HOME, "drain_robot", 0, True).code is StatusCode.OK
    site.run(60)
    assert site.physics.docked(0, HOME, site.now) and site.simulation.hosts[0].node.drained
    site.crash(HOME)
    assert site.ask(other, "retire", HOME).code is StatusCode.OK
    site.run(10)
    assert site.ask(other, "drain_robot", 0, False).code is StatusCode.OK
    site.save("p", at=other)
    assert site.run(600, site.physics.carriers), "the robot is still parked"


@pytest.mark.parametrize("dead", [0, 1, 2])
def test_a_drained_robot_that_takes_turns_in_a_berth_parks_at_the_nearest_living_station(dead: int) -> None:
    """Its radio is mute. Otherwise it would rest while any station said that it is still drained."""
    site = SimSite(fleet_setup_of(["E...E...E...E...E", "." * 17, "S" + "." * 16], BODIES, [(0, 1)]))
    site.simulation.inject(FaultSpec(kind="mute"), [0])
    site.run(1)
    assert site.ask(HOME, "drain_robot", 0, True).code is StatusCode.OK
    site.run(60)
    for number in range(dead):
        site.crash(HOME + number)
    site.run(300)
    asked = {
        induct
        for _ in range(400)
        for induct in range(HOME, HOME + 5)
        if site.run(0.05, lambda induct=induct: site.physics.docked(0, induct, site.now))
    }
    assert asked == {HOME + dead}


def test_a_drained_robot_tries_another_station_if_every_berth_of_a_dead_one_is_blocked(monkeypatch) -> None:
    monkeypatch.setattr("skerry_testbed.world.physics.PUSH_CLEAR_S", 3600.0)
    rows, other = ["E.......E", "." * 9, "S" + "." * 8], HOME + 1
    site = SimSite(fleet_setup_of(rows, BODIES.replace("berths = 2", "berths = 1"), [(0, 1), (3, 1)]))
    site.run(1)
    site.save("p")
    assert site.run(20, lambda: site.physics.docking(0) is Docking.IN_BERTH, step_s=0.05)
    site.crash(0)
    site.crash(HOME)
    site.simulation.hosts[1].call(lambda node, now: node.drain(True, now))
    assert site.run(60, lambda: site.physics.docking(1) is Docking.WAITING_FOR_BERTH)
    assert site.run(300, lambda: site.physics.docked(1, other, site.now), step_s=0.2), (
        "it is still in the line"
    )


def test_robots_that_wait_behind_a_dead_one_drive_on_to_a_free_charger() -> None:
    """The loss of an advert can free them by chance, so there are several seeds."""
    rows = ["E.....C" + "." * 90 + "C", "." * 98, "S" + "." * 97]
    for seed in range(1, 6):
        fleet_setup = fleet_setup_of(rows, f"seed = {seed}\n[battery]", [(6, 0), (3, 1), (2, 1)])
        site = SimSite(fleet_setup, charges=[0.02, 0.021, 0.021])
        assert site.run(20, lambda site=site: site.physics.docking(0) is Docking.ON_CHARGER)
        site.run(2)
        site.crash(0)
        ran_flat = site.run(900, lambda site=site: {1, 2} <= set(site.physics.flat))
        assert not ran_flat, f"seed {seed}: both were flat at {site.now:.0f} s"


def test_a_carrier_that_was_fit_to_be_loaded_does_not_run_flat_at_a_dead_chute() -> None:
    fleet_setup = fleet_setup_of(["E..C......", "..........", "S........S"], BODIES + "[battery]", [(0, 1)])
    site = SimSite(fleet_setup, charges=[0.03])
    site.run(0.1)
    site.save("p", EJECT + 1)
    assert site.run(20, site.physics.carriers)
    site.crash(EJECT + 1)
    assert not site.run(900, lambda: site.physics.flat), f"it was flat at {site.now:.0f} s"


@pytest.mark.full
@pytest.mark.parametrize("gap_m", [8, 18], ids=["in radio range", "out of it"])
def test_the_highest_priority_at_one_belt_leaves_no_other_without_robots_for_an_hour(gap_m: int) -> None:
    rows = ["E" + "." * 10 + "S" + "." * gap_m + "E", *["." * (13 + gap_m)] * 2]
    site, other, numbers = SimSite(fleet_setup_of(rows, "fleet.robots = 2\n" + BODIES)), HOME + 1, count()

    def fill_the_belt() -> None:
        while site.ask(HOME, "submit", TaskRequest(f"P-{next(numbers)}", EJECT, priority=9)).status:
            pass

    site.run(5)
    fill_the_belt()
    site.run(200)
    site.save("low", at=other)
    while not site.has_ended("low", at=other):
        fill_the_belt()
        site.run(30)
    assert site.ask(other, "read", other, "low").status.reason is None


def test_the_only_capable_robot_has_no_radio_and_does_not_stay_behind_an_idle_one() -> None:
    rows = ["E.....E.....E", "." * 13, "......S......"]
    fleet_setup = fleet_setup_of(rows, "fleet = {robots = 5, oversize_share = 0.2}\nstations.swap_s = 1")
    site, inducts = SimSite(fleet_setup), fleet_setup.inducts
    site.run(30)
    for kind in ("deaf", "mute"):
        site.simulation.inject(FaultSpec(kind=kind), list(fleet_setup.capabilities))
    for induct in inducts:
        site.ask(induct, "submit", TaskRequest("big", EJECT, requires=("oversize",)))
        assert site.run(600, lambda at=induct: site.has_ended("big", at), step_s=10)
