"""A solid robot that has stopped in a belt's line holds up the robots behind it only briefly."""

import pytest

from skerry.floors.layout import Bay
from skerry_testbed.world.scenario import FaultSpec
from tests.sim.sim_site import HOME, SimSite
from tests.world.floors import fleet_setup_of

ROWS = [
    "....................",
    ".....E..............",
    *["...................."] * 6,
    ".....S..............",
    "....................",
]
INTENT_LASTS_S = 60
FAR_CHUTE = [*ROWS[:2], *ROWS[2:3] * 30, *ROWS[2:]]
FLEET = "fleet.accel_m_s2 = 2\nfleet.turn_s = 0.5\nstations.berths = 2\n[traffic]"


def site_with_a_line(robots: int = 4, rows: list[str] = ROWS) -> SimSite:
    """Robots 0 and 1 are in the berths, robot 2 is at the head of the line, and the others are behind it."""
    empty = fleet_setup_of(rows, FLEET, [(0, 5)])
    starts = list(map(empty.floor.xy, empty.layout.bays[HOME].cells[:robots]))
    site = SimSite(fleet_setup_of(rows, FLEET, starts))
    site.run(5)
    return site


def third_loading_s(site: SimSite, robot: int) -> float:
    """The third parcel comes as the robots in the berths leave with the first two."""
    site.save("P1")
    site.save("P2")
    site.run(3)
    began_s = site.now
    site.save("P3")
    assert site.run(120, lambda: site.physics.handling(robot, site.now), step_s=0.1)
    return site.now - began_s


@pytest.mark.parametrize("kind", ["pause", "crash"])
def test_the_robot_behind_a_silent_one_passes_it_as_soon_as_a_parcel_waits(kind):
    site = site_with_a_line()
    site.simulation.inject(FaultSpec(kind=kind), [2])
    assert third_loading_s(site, robot=3) < 7


def test_nobody_passes_a_robot_that_is_heard():
    site = site_with_a_line()
    assert third_loading_s(site, robot=2) < 8
    site.run(10)
    assert site.simulation.writer.history().counters["robot_passed_in_line"] == 0


def cell_of(site: SimSite, robot: int) -> int:
    return site.physics.holds.cell(robot, site.now)


def bay_of(site: SimSite) -> Bay:
    return site.simulation.fleet_setup.layout.bays[HOME]


@pytest.mark.parametrize("dead", [(2,), (3,), (4,), (2, 3), (3, 4)], ids=str)
def test_a_robot_passes_silent_ones_once_there_is_room_before_them_though_no_parcel_waits(dead):
    last = dead[-1] + 1
    site = site_with_a_line(last + 1, FAR_CHUTE)
    site.simulation.inject(FaultSpec(kind="crash"), list(dead))
    site.run(10)
    cells = bay_of(site).cells
    assert cell_of(site, last) == cells[last]
    for task in ("P1", "P2"):
        site.save(task)
    assert site.run(30, lambda: cell_of(site, last) in cells[: dead[0]])


@pytest.mark.parametrize("dead", [2, 3, 4])
def test_a_robot_that_comes_back_joins_no_line_behind_a_silent_one_whose_intent_lasts(dead):
    """That intent may date from the start. Once it has expired, only sight tells of the dead robot."""
    site = site_with_a_line(dead + 1)
    site.simulation.inject(FaultSpec(kind="crash"), [dead])
    site.run(3)
    for number in range(2 * dead):
        site.save(f"P{number}")
    behind = set(bay_of(site).line[dead - 1 :])

    def is_anybody_behind() -> bool:
        return any(cell_of(site, one) in behind for one in range(dead))

    assert not site.run(INTENT_LASTS_S - site.now, is_anybody_behind, step_s=0.2)
    assert site.simulation.writer.history().counters["robot_passed_in_line"] >= dead
