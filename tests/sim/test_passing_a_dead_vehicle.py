"""A robot whose vehicle has only a scanner gets past a dead vehicle, if there is room beside it."""

import pytest

from skerry.model.node_names import NodeId
from tests.known_issues import expect, known_issue
from tests.sim.sim_site import SimSite
from tests.sim.test_a_stopped_robot_in_a_line import ROWS
from tests.world.floors import fleet_setup_of

WIDE_AISLE = [
    "...E...E..@@@@@@@@@@..S..S..",
    "..........@@@@@@@@@@........",
    *["............................"] * 4,
    "..........@@@@@@@@@@........",
    "..........@@@@@@@@@@..S..S..",
]
SCANNERS = "fleet.accel_m_s2 = 1\nfleet.turn_s = 1\n[traffic]\ntow_s = 10000\n[scanner]\n"
LIVING: NodeId = 0
DEAD: NodeId = 1


def with_a_parcel(rows, sheet, living_at, dead_at) -> SimSite:
    site = SimSite(fleet_setup_of(rows, SCANNERS + sheet, [living_at, dead_at]))
    site.crash(DEAD)
    site.run(3)
    site.save("p")
    return site


@pytest.mark.parametrize(
    "dead_x", [15, pytest.param(12, marks=known_issue(4102, "it forgets the vehicle as it turns away"))]
)
def test_it_takes_a_free_lane_of_a_wide_aisle(dead_x):
    """Only the way past the vehicle at 12 has a step against a lane, which a robot takes after 20 s."""
    site = with_a_parcel(WIDE_AISLE, "", (3, 5), (dead_x, 4))
    vehicle = site.physics.fleet.vehicles[LIVING]
    assert site.run(120, lambda: site.physics.carriers() and vehicle.x > 9)
    expect(site.run(100, lambda: vehicle.x > 17), "it goes round in circles")


@pytest.mark.parametrize("body_m", [0.7, 0.6])
def test_it_passes_the_head_of_a_belts_line_once_a_parcel_waits(body_m):
    """The shorter vehicles leave a gap that is longer than a scanner's field, so the second closes up."""
    site = with_a_parcel(ROWS, f"body_m = {body_m}\nposition_error_m = 0", (7, 0), (5, 0))
    vehicle = site.physics.fleet.vehicles[LIVING]
    assert site.run(30, lambda: vehicle.x < 6.5)
    assert site.run(100, site.physics.carriers), f"it is still at {vehicle.x:.2f}, {vehicle.y:.2f}"
