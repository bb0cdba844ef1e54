"""How a vehicle with a scanner gets into a belt's bay, and out of it."""

from skerry.floors.layout.crossings import derive_crossings
from skerry.robot.pilot.limits import Limits
from tests.pilot.test_pilot import TOML
from tests.world.floors import fleet_setup_of


def test_no_lawful_step_into_a_line_or_out_of_a_berth_is_slowed_under_a_grant():
    rows = ["." * 24] * 12
    rows[1], rows[10] = "..........E".ljust(24, "."), "..........S".ljust(24, ".")
    setup = fleet_setup_of(rows, f"fleet.robots = 1\nstations.berths = 2\n{TOML}")
    floor, layout = setup.floor, setup.layout
    limits = Limits(floor, setup.equipment, derive_crossings(floor, layout, floor.induct_ids, 14))
    bay = layout.bays[floor.induct_ids[0]]
    steps = [(other, cell) for cell in bay.line for other in limits.neighbours(cell)]
    steps = [step for step in steps if step[0] not in bay.cells]
    steps += [(berth, other) for berth in bay.berths for other in limits.neighbours(berth)]
    steps = [step for step in steps if layout.lawful[floor.ground.move(*step), step[0]]]
    slowest = [min(limit for _, limit in limits.step(*step).granted) for step in steps]
    assert len(steps) > len(bay.line) and min(slowest) >= limits.speeds.head_on_m_s
