"""A solid robot learns from the others' intents how long a belt's line is, before it can see it."""

from tests.sim.sim_site import HOME, SimSite
from tests.sim.test_a_stopped_robot_in_a_line import FAR_CHUTE, FLEET, bay_of, cell_of
from tests.world.floors import fleet_setup_of


def test_a_robot_joins_a_line_just_behind_those_that_stand_in_it():
    empty = fleet_setup_of(FAR_CHUTE, FLEET, [(0, 5)])
    standing = map(empty.floor.xy, empty.layout.bays[HOME].cells[:6])
    site = SimSite(fleet_setup_of(FAR_CHUTE, FLEET, [*standing, (8, 20)]))
    line, cells = bay_of(site).line, []
    assert site.run(40, lambda: cells.append(cell_of(site, 6)) or cells[-1] == line[4], step_s=0.2)
    assert line[-1] not in cells
