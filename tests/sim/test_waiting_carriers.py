"""A waiting carrier neither gives a running eject station up, nor runs flat with what only it knows."""

import pytest

from skerry.auction import STRATEGY
from skerry.floors.floor import map_text, parse_floor
from skerry.model.node_names import Kind
from skerry.robot.dock_session import DockSession
from skerry_testbed.fuzz.trial import run_trial
from skerry_testbed.history import MemoryWriter, events
from skerry_testbed.sim import Simulation
from skerry_testbed.sim.failpoints import Failpoints, PowerCut
from skerry_testbed.world.fleet_setup import FleetSetup
from skerry_testbed.world.load import Arrival
from skerry_testbed.world.scenario import BatterySpec, FaultSpec, FleetSpec, Scenario, StationsSpec

INDUCT, EJECT = Kind.INDUCT + 0, Kind.EJECT + 0


def one_parcel(rows, start, charge, failpoints=None, **scenario):
    """One robot with the default battery, and every timeout at its default."""
    floor = parse_floor(map_text(rows))
    setup = FleetSetup(Scenario(battery=BatterySpec(), **scenario), floor)
    setup.start_cells, setup.first_charges = [floor.cell_at(*start)], [charge]
    simulation = Simulation(setup, STRATEGY, MemoryWriter, None, failpoints or Failpoints())
    simulation.start()
    simulation.client.add(Arrival(0.1, "P", INDUCT, EJECT, 1800.0))
    return simulation


def first_outcome(simulation):
    return simulation.writer.history().of(events.OutcomeRead)[0].words


def test_time_in_the_line_is_no_silence_once_the_station_has_sent_anything():
    session = DockSession(EJECT, "p", 0.0)
    while session.silent_s < 4:
        session.spoke(session.due)
    in_berth_s = session.silent_s
    session.interrupt()
    session.resume(now := session.due + 60, most_s=60)
    assert session.silent_s == in_berth_s + 60
    session.hurry(now)
    assert session.silent_s == pytest.approx(in_berth_s)


@pytest.mark.parametrize(("away_s", "at"), [(260, EJECT), (None, None)])
def test_a_carrier_that_only_just_passed_the_guard_outlasts_a_dead_eject_station(away_s, at):
    fleet, stations = FleetSpec(1, (1.5, 1.5), 3.0, 2.0, 0.5), StationsSpec(berths=2, swap_s=1.4)
    simulation = one_parcel(
        ["E..C......", "..........", ".........S"], (0, 1), 0.03, fleet=fleet, stations=stations
    )
    simulation.run_until(6)
    assert simulation.physics.carriers() and simulation.physics.charges(6)[0] < 0.03
    simulation.inject(FaultSpec(for_s=away_s), [EJECT])
    simulation.run_until(400)
    assert [drop.at for drop in simulation.writer.history().of(events.Drop)] == [at]
    assert not simulation.physics.flat


def low_carriers_at_a_dead_eject_station(away_s):
    """Each has only just passed the guard, and all but one must wait in the line."""
    floor = parse_floor(map_text(["E..C..C..C", "..........", ".........S"]))
    fleet, stations = FleetSpec(5, (1.5, 1.5), 3.0, 2.0, 0.5), StationsSpec(berths=8, swap_s=1.4)
    setup = FleetSetup(Scenario(battery=BatterySpec(), fleet=fleet, stations=stations), floor)
    setup.start_cells, setup.first_charges = [floor.cell_at(0, 1)] * 5, [0.033, 0.03, 0.028, 0.028, 0.029]
    simulation = Simulation(setup, STRATEGY, MemoryWriter, None, Failpoints())
    simulation.start()
    for number in range(5):
        simulation.client.add(Arrival(0.1, f"P{number}", INDUCT, EJECT, 1800.0))
    simulation.run_until(7)
    assert len(simulation.physics.carriers()) == 5
    simulation.inject(FaultSpec(for_s=away_s), [EJECT])
    simulation.run_until(800)
    return simulation


def test_low_carriers_share_their_wait_so_the_last_in_the_line_does_not_run_flat():
    assert not low_carriers_at_a_dead_eject_station(None).physics.flat


def test_each_of_them_still_asks_the_station_when_its_turn_comes():
    drops = low_carriers_at_a_dead_eject_station(300).writer.history().of(events.Drop)
    assert {drop.at for drop in drops if drop.t - 3.0 > 7 + 300 + 1} == {EJECT}, "by when each lift began"


class CrashAfterTheTake(Failpoints):
    """The eject station has just sent its order, so the vehicle makes the drop by itself."""

    touches = 0

    def touch(self, node, port):
        self.touches += (is_order := (node, port) == (EJECT, "Go"))
        if is_order and self.touches == 2:
            raise PowerCut(FaultSpec(kind="crash", for_s=273))


@pytest.mark.parametrize("charge", [0.07, 0.027])
def test_a_witness_that_passed_the_guard_can_afford_the_trip_with_its_report(charge):
    rows = ["E..C......", "..........", ".........S"]
    simulation = one_parcel(rows, (0, 0), charge, CrashAfterTheTake(), fleet=FleetSpec(1))
    simulation.run_until(500)
    assert (first_outcome(simulation), bool(simulation.physics.flat)) == ("delivered", False)
    assert simulation.writer.history().counters["receipt_from_robot"]


@pytest.mark.parametrize("seed", [37000877, 37015015])
def test_the_fuzz_seeds_that_showed_it(seed):
    assert not run_trial(seed, STRATEGY, site_changes=True, late_copies=True).failures
