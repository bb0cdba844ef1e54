"""A pause works whatever the stations have lost, and whenever half of them answer."""

import pytest

from skerry.fleet_orders.subjects import FLEET
from skerry.model.ledger_rows import ServiceMode, ServiceState
from skerry.model.tasks import ON_THE_BELT, State, StatusCode
from skerry_testbed.sim.fleet import ConfigOverrides
from skerry_testbed.world.scenario import FaultSpec
from tests.sim.sim_site import EJECT, HOME, SimSite
from tests.sim.test_fleet_control import IMPATIENT, order, orders_of
from tests.world.floors import fleet_setup_of

ROWS = ["E.E.E.E.E.E.", *["............"] * 3, "S...........", "............"]
STATIONS = [HOME + number for number in range(6)]


@pytest.fixture
def site():
    site = SimSite(fleet_setup_of(ROWS, "", [(0, 0), (5, 2)]), ConfigOverrides())
    site.run(3)
    return site


def are_paused(site):
    return [orders_of(site, robot).fleet_is_paused for robot in (0, 1)]


def remember_a_lost_order(site, rounds, service):
    """The robots have heard an order that the stations have no record of, as after a restore."""
    lost = ServiceState(FLEET).followed_by(service, HOME, skipped=rounds - 1)
    for robot in (0, 1):
        site.simulation.hosts[robot].call(lambda node, now: node.orders.learn([lost], now))
    site.run(15)


@pytest.mark.parametrize("rounds", [3, 4, 12, 1000])
def test_a_pause_stops_robots_that_remember_a_later_resume(site, rounds):
    """Bug 4038."""
    remember_a_lost_order(site, rounds, ServiceMode.IN_SERVICE)
    site.crash(HOME, for_s=1)  # it forgets what it has heard
    site.run(8)
    order(site, "pause", "", True)
    assert site.run(5, lambda: all(are_paused(site)), step_s=0.1)
    assert not site.run(20, lambda: not all(are_paused(site)), step_s=0.1)
    order(site, "pause", "", False)
    assert site.run(3, lambda: not any(are_paused(site)), step_s=0.1)


def test_a_pause_that_the_stations_have_lost_lasts_until_it_is_resumed(site):
    remember_a_lost_order(site, 12, ServiceMode.DRAINED)
    assert all(are_paused(site))
    order(site, "pause", "", False)
    assert site.run(3, lambda: not any(are_paused(site)), step_s=0.1)


@pytest.mark.parametrize("wait_s", [8, 8.25, 8.5, 8.75])
def test_a_paused_station_loads_no_robot_that_ignores_the_pause(site, wait_s):
    """Bug 4580 showed if the parcel came before the robot's next word."""
    remember_a_lost_order(site, 12, ServiceMode.IN_SERVICE)
    site.simulation.inject(FaultSpec(kind="mute"), [0, 1])
    site.crash(HOME, for_s=1)
    site.run(wait_s)
    order(site, "pause", "", True)
    site.save("P")
    site.run(150)
    assert not any(are_paused(site)) and site.ask(HOME, "read", HOME, "P").status.state in ON_THE_BELT


@pytest.mark.parametrize("down", [2, 3])
def test_the_fleet_is_paused_and_resumed_while_stations_are_down(site, down):
    """Bug 4039."""
    for station in STATIONS[-down:]:
        site.crash(station)
    for on in (True, False, True):
        order(site, "pause", "", on)
        assert site.run(3, lambda on=on: are_paused(site) == [on, on], step_s=0.1)


@pytest.mark.parametrize(("is_deaf", "within_s"), [(False, 3), (True, 60)])
@pytest.mark.parametrize("times", [1, 3])
@pytest.mark.parametrize(("first", "last"), [(STATIONS[-1], HOME), (HOME, STATIONS[-1])])
def test_a_pause_outranks_the_resumes_that_only_silent_stations_know_of(
    site, first, last, times, is_deaf, within_s
):
    """Bug 4260. The station that takes the last pause may have heard nothing of the others by radio."""
    site.simulation.split_wire(STATIONS[:3], 60)
    if is_deaf:
        site.simulation.inject(FaultSpec(kind="deaf", for_s=60), [last])
    for _ in range(times):
        order(site, "pause", "", True, at=first)
        resume = site.ask(first, "pause", "", False)
        assert resume.code is (StatusCode.OK if first == HOME else StatusCode.UNAVAILABLE)
    site.run(15)
    order(site, "pause", "", True, at=last)
    assert site.run(within_s, lambda: all(are_paused(site)), step_s=0.1)
    assert not site.run(70, lambda: not all(are_paused(site)))
    assert all(orders_of(site, station).fleet_is_paused for station in STATIONS)


def test_a_station_that_is_cut_off_neither_undoes_a_resume_nor_gives_an_order(site):
    order(site, "pause", "", True)
    site.simulation.split_wire([HOME], 30)
    assert site.ask(HOME, "pause", "", False).code is StatusCode.UNAVAILABLE
    order(site, "pause", "", False, at=STATIONS[1])
    site.run(3)
    assert not site.run(60, lambda: any(are_paused(site)), step_s=0.5)


def site_with_a_carrier(inducts):
    rows = ["E" * inducts + "." * (12 - inducts) + "." * 20, "." * 32, "." * 31 + "S"]
    settings = ConfigOverrides(induct=IMPATIENT | {"standstill_max_s": 600})
    site = SimSite(fleet_setup_of(rows, "", [(0, 0)]), settings)
    site.run(3)
    site.save("P")
    assert site.run(30, site.physics.carriers, step_s=0.1)
    site.run(4)
    return site


def is_delivered(site):
    site.run(60, lambda: site.has_ended("P"), step_s=5)
    return site.ask(HOME, "read", HOME, "P").status.state is State.DELIVERED


@pytest.mark.parametrize("fault", ["restart", "cut"])
def test_a_station_that_has_forgotten_or_missed_a_pause_waits_for_a_carrier_that_is_still_paused(fault):
    """Bug 4204."""
    site = site_with_a_carrier(6)
    if fault == "cut":
        site.simulation.split_wire([HOME], 12)
    order(site, "pause", "", True, at=STATIONS[1])
    site.run(8)
    site.simulation.inject(FaultSpec(kind="mute", for_s=200), [0])
    order(site, "pause", "", False, at=STATIONS[1])
    if fault == "restart":
        site.crash(HOME, for_s=1)
    site.run(200)
    assert site.physics.carriers() and is_delivered(site)


def test_a_station_that_is_cut_off_from_a_pause_believes_its_carriers_reports():
    """Bug 4202. Its own side of the wire has its chute, and enough of its mirrors."""
    site = site_with_a_carrier(12)
    side = [HOME, *site.simulation.hosts[HOME].node._ledgers.own.peers[:3]]
    other = next(one for one in range(HOME, HOME + 12) if one not in side)
    site.simulation.split_wire([*side, EJECT], 210)
    site.run(1)
    site.ask(other, "pause", "", True)
    site.run(200)
    assert orders_of(site, 0).fleet_is_paused and not orders_of(site, HOME).fleet_is_paused
    site.run(20)
    order(site, "pause", "", False, at=other)
    assert is_delivered(site)
