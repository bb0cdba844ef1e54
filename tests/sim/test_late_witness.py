"""Bug 1168. The only witness of a drop has to charge before it can take its report to a dock."""

import pytest

from skerry.auction import STRATEGY
from skerry.floors.floor import map_text, parse_floor
from skerry_testbed.history import MemoryWriter
from skerry_testbed.sim import Simulation
from skerry_testbed.world.fleet_setup import FleetSetup
from skerry_testbed.world.load import Arrival
from skerry_testbed.world.scenario import BatterySpec, FaultSpec, FleetSpec, Scenario
from tests.sim.test_waiting_carriers import EJECT, INDUCT, CrashAfterTheTake, first_outcome


@pytest.mark.parametrize("charge_s", [3600, 14400])
def test_its_parcel_is_not_given_up_meanwhile(charge_s):
    floor = parse_floor(map_text(["E" + "." * 99, "." * 100, "." * 96 + "C..S"]))
    setup = FleetSetup(Scenario(battery=BatterySpec(charge_s=charge_s), fleet=FleetSpec(1)), floor)
    setup.start_cells, setup.first_charges = [floor.cell_at(0, 0)], [0.04]
    simulation = Simulation(setup, STRATEGY, MemoryWriter, None, CrashAfterTheTake())
    simulation.start()
    simulation.client.add(Arrival(0.1, "P", INDUCT, EJECT, 1800.0))
    simulation.run_until(6)
    simulation.inject(FaultSpec(for_s=240), [EJECT])  # this wait uses up the charge that it had to spare
    simulation.run_until(1500)
    assert simulation.writer.history().counters["receipt_from_robot"] and not simulation.physics.flat
    assert first_outcome(simulation) == "delivered"
