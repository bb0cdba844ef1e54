"""A destination that is too busy for its nearest chute spreads over its others."""

from collections import Counter

import pytest

from skerry.auction import STRATEGY
from skerry.model.node_names import Kind
from skerry_testbed.history import MemoryWriter, events
from skerry_testbed.report import record_of
from skerry_testbed.sim import Simulation
from tests.world.floors import fleet_setup_of

NEAR, FAR = Kind.EJECT + 0, Kind.EJECT + 1
ROWS = ["." * 24, ".....E" + "." * 18, *["." * 24] * 6, ".....S...............S..", "." * 24, "." * 24]


@pytest.mark.parametrize(("gap_s", "far"), [(25, range(1)), (3, range(3, 6))])
def test_solid_robots_take_parcels_to_the_farther_chute_only_while_the_nearer_is_busy(gap_s, far):
    bursts = ", ".join(f"{{at_s = {5 + gap_s * number}, tasks = 1}}" for number in range(10))
    toml = f"""
    duration_s = {10 + gap_s * 10}
    fleet = {{robots = 3, accel_m_s2 = 2, turn_s = 0.5}}
    chutes.per_destination = 2
    burst = [{bursts}]
    [traffic]
    """
    simulation = Simulation(fleet_setup_of(ROWS, toml), STRATEGY, MemoryWriter)
    assert simulation.run()
    history = simulation.writer.history()
    drops = Counter(drop.at for drop in history.of(events.Drop))
    assert drops[FAR] in far and drops[NEAR] + drops[FAR] == 10
    assert not record_of(history).judgement.violations
