"""Promise 3 where one poor link is all that joins a station to its group."""

import pytest

from skerry.auction import STRATEGY
from skerry_testbed.checker import Evidence
from skerry_testbed.checker.promises.agreement import check_steady
from skerry_testbed.history import MemoryWriter, events
from skerry_testbed.sim import Simulation
from tests.sim.test_agreement import FROZEN
from tests.world.floors import fleet_setup_of

TOML = """
fleet.robots = 1
radio = {range_m = 8.05, loss = 0.3, edge_loss = 0.55, fade_share = 0}
burst = [{at_s = 1, tasks = 4}]
[[fault]]
at_s = 0
kind = "split"
nodes = ["induct-1"]
for_s = 4"""


@pytest.mark.full
@pytest.mark.parametrize("first", range(0, 400, 100))
def test_a_station_catches_up_in_time_over_one_poor_link(first):
    """The robot stands at the edge of both induct stations' range. Bug 2772 showed in one seed of 25."""
    for seed in range(first, first + 100):
        setup = fleet_setup_of(["E...............E", "S................"], f"seed = {seed}{TOML}{FROZEN}")
        setup.start_cells = [8]
        (simulation := Simulation(setup, STRATEGY, MemoryWriter)).start()
        simulation.run_until(9)
        simulation.writer.write(events.End(drained=False))
        violations = check_steady(Evidence(simulation.writer.history())).violations
        assert not violations, (seed, *map(str, violations))
