"""What the induct stations hear of living robots when many frames are lost."""

from skerry.auction import STRATEGY
from skerry.model.telemetry import SILENT_AFTER_S
from skerry_testbed.history import MemoryWriter
from skerry_testbed.sim import Simulation
from tests.sim.test_agreement import rows_of
from tests.world.floors import fleet_setup_of

POOR_RADIO = """
duration_s = 2000
fleet.robots = 10
load = [{ per_hour = 300 }]
radio = { range_m = 9.0, loss = 0.10, edge_loss = 0.45, fade_share = 0.20 }
"""


def test_a_living_robot_may_go_unheard_on_a_poor_radio_and_is_then_heard_again():
    """So `skerry status` says of a silent robot that it may be at work."""
    setup = fleet_setup_of(rows_of("small.map"), POOR_RADIO)
    simulation = Simulation(setup, STRATEGY, MemoryWriter)
    simulation.start()
    heard_at, silent_at = dict.fromkeys(setup.robots, 0.0), {}
    for now in range(1, 2000):
        simulation.run_until(now)
        for host in (simulation.hosts[induct] for induct in setup.inducts):
            for robot, seen in host.node.telemetry.robots.items():
                heard_at[robot] = max(heard_at[robot], now - (host.clock() - seen.made_by))
        for robot, at in heard_at.items():
            assert at <= now, "a report is never said to be newer than it is"
            if now - at > SILENT_AFTER_S:
                silent_at.setdefault(robot, now)
    assert silent_at and all(heard_at[robot] > at for robot, at in silent_at.items() if at < 1500)
