"""A robot that has work at one belt still goes to look at a belt that it can't hear."""

import pytest

from skerry.model.tasks import State, TaskRequest
from tests.sim.sim_site import EJECT, HOME, SimSite
from tests.world.floors import fleet_setup_of

FAR = HOME + 1


@pytest.mark.parametrize("chute_x", [10, 4, 2])
def test_a_busy_belt_does_not_starve_one_that_is_out_of_radio_reach(chute_x):
    letters = {(1, 0): "E", (38, 0): "E", (chute_x, 4): "S"}
    rows = ["".join(letters.get((x, y), ".") for x in range(40)) for y in range(6)]
    site = SimSite(fleet_setup_of(rows, "[fleet]\nrobots = 1\n[stations]\nqueue = 8\n"))
    site.run(1)
    for number in range(4):
        site.save(f"backlog-{number}")
    for number in range(68):
        site.ask(HOME, "submit", TaskRequest(f"busy-{number}", EJECT))
        if number == 6:
            site.save("far", at=FAR)
        site.run(10)
    state = site.ask(FAR, "read", FAR, "far").status.state
    assert state in (State.PICKED_UP, State.DELIVERED)
