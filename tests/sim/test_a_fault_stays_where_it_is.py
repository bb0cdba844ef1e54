"""A blocked belt draws one robot until it is clear, and no robot is loaded for a silent chute."""

import pytest

from skerry.model.node_names import name_of
from skerry.model.tasks import StatusCode, TaskRequest
from skerry_testbed.history import events
from skerry_testbed.world.scenario import FaultSpec
from tests.sim.sim_site import EJECT, HOME, SimSite
from tests.world.floors import fleet_setup_of


def room(width, height, inducts, ejects):
    letters = dict.fromkeys(inducts, "E") | dict.fromkeys(ejects, "S")
    return ["".join(letters.get((x, y), ".") for x in range(width)) for y in range(height)]


def two_belts(robots, apart=21, toml=""):
    rows = room(30, 10, [(4, 0), (4 + apart, 0)], [(15, 9)])
    return SimSite(fleet_setup_of(rows, f"{toml}\n[traffic]", [(x, 5) for x in robots]))


def loaded(site, prefix):
    handovers = site.simulation.writer.history().of(events.Handover)
    return [one for one in handovers if one.task.startswith(prefix)]


def fault_of(site, station):
    said = []
    site.simulation.hosts[station].call(lambda node, now: said.append(node.requests.health(now).fault))
    site.run(1, lambda: said, step_s=0.01)
    return said[0]


def claimants(site):
    return {robot for robot in site.simulation.fleet_setup.robots if site.simulation.fleet.claiming(robot)}


def test_a_blocked_belt_keeps_one_robot_says_so_and_draws_the_others_again_once_it_is_clear():
    site = two_belts([2, 4, 6, 8])
    site.simulation.inject(FaultSpec(kind="blocked", target="induct", for_s=100), [HOME])
    for number in range(8):
        site.save(f"blocked-{number}")
    site.run(30)
    assert len(claimants(site)) == 4 and not fault_of(site, HOME)

    site.run(30)
    (robot,) = claimants(site)
    assert "blocked: clear the floor at x=4, y=0" in fault_of(site, HOME)
    assert name_of(robot) in fault_of(site, HOME) and not fault_of(site, HOME + 1)

    site.run(90)
    assert len({one.robot for one in loaded(site, "blocked")}) == 4 and not fault_of(site, HOME)


def test_another_robot_tries_a_blocked_belt_in_turn_though_there_is_no_other_work():
    site = two_belts([2, 8], apart=10)  # so that the robots always hear each other
    site.simulation.inject(FaultSpec(kind="blocked", target="induct"), [HOME])
    site.save("blocked")
    site.run(60)
    (first,) = claimants(site)
    assert site.run(120, lambda: claimants(site) - {first})


def test_a_belt_that_was_blocked_goes_on_though_the_robot_for_its_oldest_parcel_is_off():
    site = two_belts([4, 8, 24], toml="fleet.oversize_share = 0.34")
    site.simulation.inject(FaultSpec(kind="blocked", target="induct", for_s=100), [HOME])
    big = TaskRequest("big", EJECT, requires=("oversize",))
    assert site.ask(HOME, "submit", big).code is StatusCode.SAVED
    site.run(2)
    for number in range(4):
        site.save(f"ordinary-{number}")
    site.run(80)
    assert "blocked" in fault_of(site, HOME)

    (able,) = site.simulation.fleet_setup.capabilities
    site.crash(able)
    assert site.run(200, lambda: len(loaded(site, "ordinary")) == 4, step_s=10)
    assert not fault_of(site, HOME)


def faults_within(site, for_s):
    faults = set()
    site.run(for_s, lambda: faults.add(fault_of(site, HOME)), step_s=3)
    return faults - {""}


def test_a_slow_loading_is_no_blockage():
    site = two_belts([4, 8, 12], toml="fleet.handling_s = 45")
    for number in range(3):
        site.save(f"slow-{number}")
    assert not faults_within(site, 110) and len(loaded(site, "slow")) == 2


def test_a_head_that_waits_for_its_chute_is_no_jam():
    rows = room(12, 4, [(0, 0), (11, 0)], [(6, 0), (6, 3)])
    site = SimSite(fleet_setup_of(rows, 'stations.belt = "fifo"', [(1, 1)]))
    site.run(5)
    site.simulation.inject(FaultSpec(kind="wire_cut"), [EJECT])
    site.run(30)
    site.save("head")
    site.save("behind", EJECT + 1)
    assert not faults_within(site, 80) and loaded(site, "behind")


def test_an_emergency_stop_at_the_dock_is_no_blockage():
    site = two_belts([4])
    site.save("first")
    site.run(2)
    site.simulation.inject(FaultSpec(kind="freeze"), [])
    site.run(90)
    assert not loaded(site, "first") and not fault_of(site, HOME)


def test_a_robot_with_no_radio_keeps_away_from_a_blocked_belt_that_it_has_met():
    site = two_belts([4])
    site.simulation.inject(FaultSpec(kind="mute"), [0])
    site.simulation.inject(FaultSpec(kind="blocked", target="induct"), [HOME])
    for number in range(8):
        site.save(f"blocked-{number}")
        site.save(f"open-{number}", at=HOME + 1)
    assert site.run(150, lambda: loaded(site, "open"), step_s=10)
    site.run(280)
    assert len(loaded(site, "open")) == 8


@pytest.mark.parametrize("at", [HOME, HOME + 3])
def test_no_robot_is_loaded_for_a_silent_chute_and_its_parcel_leaves_soon_after_it_is_back(at):
    """Only three of the four stations probe the chute."""
    rows = room(16, 4, [(x, 0) for x in (0, 3, 6, 9)], [(15, 0), (15, 3)])
    site = SimSite(fleet_setup_of(rows, robots=[(x, 2) for x in (0, 3, 6, 9)]))
    site.run(5)
    site.simulation.inject(FaultSpec(kind="wire_cut", for_s=50), [EJECT])
    site.run(25)
    site.save("silent", EJECT, at)
    site.run(24)
    assert not loaded(site, "silent")
    assert site.run(10, lambda: loaded(site, "silent"))


def test_a_parcel_for_a_chute_that_is_back_draws_a_robot_at_once():
    site = SimSite(fleet_setup_of(room(12, 4, [(0, 0), (11, 0)], [(6, 0), (6, 3)]), robots=[(10, 1)]))
    site.run(5)
    site.simulation.inject(FaultSpec(kind="wire_cut", for_s=40), [EJECT])
    site.crash(0, for_s=41)
    site.run(30)
    site.save("silent")
    site.run(11)
    assert site.run(6, lambda: claimants(site))
