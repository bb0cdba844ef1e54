"""Vehicles with scanners crowd round one belt, while a third of them have no radio."""

import pytest

from skerry.auction import STRATEGY
from skerry_testbed.history import MemoryWriter
from skerry_testbed.report import record_of
from skerry_testbed.sim import Simulation
from tests.known_issues import expect, known_issue
from tests.world.floors import fleet_setup_of

ROWS = ["." * 24, "......E" + "." * 17, *["." * 24] * 8, "......S.....S.....S.....", "." * 24, "." * 24]
SCENARIO = """
duration_s = 200
drain_s = 400
fleet = { robots = 16, accel_m_s2 = 2, turn_s = 0.5 }
stations.berths = 2
traffic = {}
scanner = {}
radio.eject_radios = true
load = [{ per_hour = 800 }]
fault = [{ at_s = 5, kind = "mute", count = 5, for_s = 30, every_s = 31 }]
"""


@pytest.mark.full
@known_issue(3482, "a vehicle beside the belt gets nowhere for over a minute")
def test_none_of_them_stands_for_a_minute():
    for seed in (3, 2, *range(4, 13)):  # only some show it, and any change of the pilots picks others
        simulation = Simulation(fleet_setup_of(ROWS, f"seed = {seed}{SCENARIO}"), STRATEGY, MemoryWriter)
        assert simulation.run()
        flow = record_of(simulation.writer.history()).figures.flow
        assert flow.delivered == flow.saved and not flow.contacts
        expect(not flow.long_stands, f"with seed {seed}, one stands for over a minute")
