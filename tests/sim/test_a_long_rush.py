"""A long rush makes belts wait longer, and runs no robot flat."""

import pytest

from tests.known_issues import expect, known_issue
from tests.sim.sim_site import SimSite
from tests.world.floors import fleet_setup_of

OPEN, CHUTES = "." * 20, "....@S...@S...@S...."
ROWS = [".....E........E.....", *[OPEN] * 4, CHUTES, OPEN, "C" + OPEN[1:], OPEN, OPEN, CHUTES, *[OPEN] * 3]
RUSH = """
fleet.accel_m_s2 = 1
fleet.turn_s = 1
duration_s = 1500
battery = {run_s = 5400, charge_s = 600}
load = [{per_hour = 600}]
[traffic]
[scanner]
"""


@pytest.mark.full
@known_issue(4109, "robots drive round while they wait for short turns on the charger")
def test_eight_robots_share_a_charger_that_could_feed_nine():
    """The story begins late in the rush, which has taken every battery down to between 4 and 6%."""
    starts = [(x, y) for y in (2, 8) for x in (2, 6, 10, 14)]
    for seed in (1, 2, 3, 4):  # not every history shows it
        setup = fleet_setup_of(ROWS, f"seed = {seed}{RUSH}", starts)
        site = SimSite(setup, charges=[0.04 + 0.0025 * n for n in range(8)])
        site.run(1500, lambda site=site: site.physics.flat)
        charges = site.physics.charges(site.now)
        assert max(charges) > 0.04, "the charger works"
        expect(not site.physics.flat, f"with seed {seed}, after {site.now:.0f} s: {charges}")
