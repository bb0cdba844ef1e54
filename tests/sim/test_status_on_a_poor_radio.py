"""What the induct stations hear of living robots when many frames are lost."""

from skerry.auction import STRATEGY
from skerry.model.telemetry import SILENT_AFTER_S
from skerry_testbed.history import MemoryWriter
from skerry_testbed.sim import Simulation
from tests.known_issues import expect, known_issue
from tests.sim.test_agreement import rows_of
from tests.world.floors import fleet_setup_of

POOR_RADIO = """
duration_s = 2000
fleet.robots = 10
load = [{ per_hour = 300 }]
radio = { range_m = 9.0, loss = 0.10, edge_loss = 0.45, fade_share = 0.20 }
"""


@known_issue(33, "a robot whose reports are lost is called silent, like a dead one")
def test_no_living_robot_is_called_silent_on_a_poor_radio():
    setup = fleet_setup_of(rows_of("small.map"), POOR_RADIO)
    simulation = Simulation(setup, STRATEGY, MemoryWriter)
    simulation.start()
    heard_at = dict.fromkeys(setup.robots, 0.0)
    for now in range(1, 2000):
        simulation.run_until(now)
        for host in (simulation.hosts[induct] for induct in setup.inducts):
            for robot, seen in host.node.telemetry.robots.items():
                heard_at[robot] = max(heard_at[robot], now - (host.clock() - seen.made_by))
        expect(now - min(heard_at.values()) <= SILENT_AFTER_S, f"at {now} s, last heard at {heard_at}")
