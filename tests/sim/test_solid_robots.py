"""Whole sites with solid robots."""

from itertools import groupby

import pytest
from msgspec.structs import replace

from skerry.auction import STRATEGY
from skerry.floors.layout import Role, layout_of
from skerry.model.node_names import Kind
from skerry.model.tasks import State
from skerry.robot.navigator import DirectNavigator
from skerry.transfer.interlock import Go
from skerry.transfer.vehicle_end import VehicleEnd
from skerry_testbed.checker import Evidence
from skerry_testbed.checker.evidence.traffic import traffic_of
from skerry_testbed.history import MemoryWriter, events
from skerry_testbed.history.json_lines import hold_lines
from skerry_testbed.report import record_of
from skerry_testbed.sim import Simulation
from skerry_testbed.world.fleet_setup import FleetSetup
from skerry_testbed.world.scenario import SCENARIOS, FaultSpec, read_scenario
from tests.sim.sim_site import HOME, SimSite
from tests.world.floors import fleet_setup_of

ROWS = [
    "........................",
    ".....E...........E......",
    *["........................"] * 5,
    "..C.....................",
    "........................",
    ".....S...........S......",
    "........................",
]
BODY = "fleet.accel_m_s2 = 2\nfleet.turn_s = 0.5\n"


def history_of(robots, tables, per_hour=120):
    toml = (
        f"duration_s = 200\ndrain_s = 200\nfleet.robots = {robots}\n{BODY}[[load]]\nper_hour = {per_hour}\n"
    )
    simulation = Simulation(fleet_setup_of(ROWS, toml + tables), STRATEGY, MemoryWriter)
    simulation.run()
    return simulation.writer.history()


@pytest.mark.parametrize("sense_s", [0, 0.2])
def test_one_robot_delivers_every_parcel_as_fast_as_a_ghost(sense_s):
    solid, ghost = (record_of(history_of(1, tables)) for tables in (f"[traffic]\nsense_s = {sense_s}", ""))
    flow = solid.figures.flow
    assert solid.promises_kept and solid.judgement.findings[6].status == "kept"
    assert flow.delivered == flow.saved > 3 and (flow.overlaps, flow.long_stands) == (0, 0)
    assert flow.mean_loaded_trip_s == pytest.approx(ghost.figures.flow.mean_loaded_trip_s, abs=0.5)


def test_a_robot_keeps_its_claims_while_its_chute_stores_the_receipt():
    history = history_of(1, "[traffic]\n[[burst]]\nat_s = 1\ntasks = 4\n")
    withdrawn_s = [bid.t for bid in history.of(events.Bid) if bid.cost_s is None]
    drops = history.of(events.Drop)
    assert len(drops) > 4 and not [t for t in withdrawn_s for drop in drops if drop.t <= t < drop.t + 0.05]


def test_one_robot_charges_is_towed_comes_back_and_delivers():
    battery = "[battery]\nrun_s = 600\ncharge_s = 30\nstart = [0.15, 0.15]\n"
    history = history_of(1, f"[traffic]\ntow_s = 10\n{battery}[[fault]]\nat_s = 120\nfor_s = 30\n")
    record = record_of(history)
    assert record.promises_kept and record.figures.flow.delivered == record.figures.flow.saved
    assert [round(tow.t) for tow in history.of(events.Tow)] == [130]
    assert any(sample.charging for sample in history.of(events.Battery))


def test_a_crowd_delivers_every_parcel():
    record = record_of(history_of(14, "[traffic]", per_hour=900))
    flow = record.figures.flow
    assert record.promises_kept and flow.delivered == flow.saved > 30
    assert (flow.overlaps, flow.long_stands) == (0, 0)


def test_a_second_berth_loads_a_robot():
    fleet_setup = fleet_setup_of(ROWS, "stations.berths = 2\n[traffic]", [(5, 1), (12, 5)])
    site, bay = SimSite(fleet_setup), fleet_setup.layout.bays[HOME]
    site.crash(0)  # on the station's own cell
    site.run(3)
    site.save("P1")
    assert site.run(60, lambda: site.physics.handling(1, site.now), step_s=0.1)
    assert site.physics.holds.vehicles[1].last == bay.berths[1]
    assert site.run(40, lambda: site.has_ended("P1"))


def test_a_carrier_whose_chute_a_dead_robot_blocks_reports_that_it_is_held_up():
    site = SimSite(fleet_setup_of(ROWS, "[traffic]", [(5, 9), (12, 5)]))
    site.crash(0)
    site.run(20)
    sightings = site.simulation.hosts[HOME].node.telemetry.robots
    assert not sightings[1].report.held_up
    site.save("P1")
    assert site.run(60, lambda: sightings[1].report.held_up)
    assert site.run(60, lambda: sightings[1].report.waits_at == site.physics.state(0, site.now).cell)


def test_a_robot_that_is_called_back_for_its_loading_drives_round_another(monkeypatch):
    """Found by the fuzzer: two that were called back took the shortest ways, and met head on for good."""
    site = SimSite(fleet_setup_of(ROWS, "[traffic]\ntow_s = 900", [(5, 1), (11, 1)]))
    site.crash(1)
    answer, vehicle = VehicleEnd.answer, site.physics.holds.vehicles[0]

    def lose_the_order(end, station, signal):
        if not isinstance(signal, Go):
            return answer(end, station, signal)
        site.simulation.inject(FaultSpec(kind="pause", target="induct", for_s=50), [HOME])
        return monkeypatch.undo()

    monkeypatch.setattr(VehicleEnd, "answer", lose_the_order)
    site.run(3)
    site.save("P1")
    assert site.run(48, lambda: vehicle.last == site.simulation.fleet_setup.floor.inducts[1])
    assert site.run(90, lambda: site.physics.handling(0, site.now), step_s=0.5)


def test_a_drained_robot_parks_and_comes_back_to_a_berth_now_and_then_to_ask():
    fleet_setup = fleet_setup_of(ROWS, "[traffic]", [(12, 5)])
    site, roles, seen = SimSite(fleet_setup), fleet_setup.layout.roles, []
    site.run(1)
    site.simulation.hosts[0].call(lambda node, now: node.drain(True, now))
    site.run(150, lambda: seen.append(roles[site.physics.holds.vehicles[0].last]))
    stays = [role for role, _ in groupby(seen)]
    assert stays.count(Role.BERTH) >= 3 and seen.count(Role.PARKING) > 80


@pytest.mark.parametrize("has_scanners", [True, False], ids=["as it is", "with holds"])
@pytest.mark.main_job
def test_the_demo_keeps_every_promise(has_scanners):
    scenario = read_scenario(SCENARIOS / "demo.toml")
    if not has_scanners:
        scenario = replace(scenario, scanner=None, radio=replace(scenario.radio, eject_radios=False))
    simulation = Simulation(FleetSetup(scenario, scenario.read_floor()), STRATEGY, MemoryWriter)
    simulation.run()
    record = record_of(simulation.writer.history())
    assert record.promises_kept and record.figures.flow.delivered == record.figures.flow.saved > 10


def test_a_crowd_on_the_shortest_ways_locks_up_without_an_overlap_and_the_checker_says_so(monkeypatch):
    monkeypatch.setattr("skerry.robot.node.navigator_for", DirectNavigator)
    record = record_of(history := history_of(14, "[traffic]", per_hour=900))
    assert record.figures.flow.overlaps == 0 < record.figures.flow.long_stands
    assert "long stand" in {violation.clause for violation in record.judgement.findings[6].violations}
    assert list(hold_lines(history)) == list(hold_lines(history_of(14, "[traffic]", per_hour=900)))
    # The record of holds and that of positions are made apart, and must agree.
    trails, last = traffic_of(Evidence(history)).floor_use.trails, history.of(events.Positions)[-1]
    for robot, cell in enumerate(last.arrays()[1].tolist()):
        assert cell in trails[robot].between(last.t, last.t + 0.001).cell


def test_a_robots_vehicle_port_takes_a_route_and_reports_sight(monkeypatch):
    monkeypatch.setattr("skerry.robot.node.navigator_for", DirectNavigator)  # so both stay where they start
    fleet_setup = fleet_setup_of(ROWS, "[traffic]", [(10, 4), (12, 5)])
    site = SimSite(fleet_setup)
    site.crash(1)
    site.run(0.5)
    states, at = [], fleet_setup.floor.cell_at
    route = at(10, 4), at(10, 5), at(11, 5), at(12, 5), at(13, 5)

    def take_over(node, now):
        vehicle = node._vehicle
        node.step = lambda now, frames: states.extend(vehicle.step(now)) or vehicle.due_at
        vehicle.follow(route)

    site.simulation.hosts[Kind.ROBOT + 0].call(take_over)
    site.run(10)
    assert (states[-1].goal, states[-1].stop_cell, states[-1].sight) == (at(13, 5), at(11, 5), (at(12, 5),))
    site.run(130)
    assert (states[-1].goal, states[-1].cell, states[-1].sight) == (None, at(13, 5), ())


@pytest.mark.parametrize("speed_m_s", [0.15, 0.3, 0.6])
def test_a_slow_robot_does_not_take_its_own_drive_for_a_jam(speed_m_s):
    rows = [".....E..........", *["." * 16] * 6, "..........S....."]
    site = SimSite(
        fleet_setup_of(rows, f"fleet.robots = 1\nfleet.speed_m_s = {[speed_m_s] * 2}\n[traffic]\n")
    )
    site.run(3)
    site.save("p")
    assert site.run(20 + 45 / speed_m_s, lambda: site.has_ended("p"), step_s=5)
    assert site.ask(HOME, "read", HOME, "p").status.state is State.DELIVERED


def test_a_dead_robot_on_a_line_of_one_cell_does_not_close_the_chute():
    setup = fleet_setup_of(
        [*["." * 21] * 7, "..........S..E......."], "fleet.robots = 2\n[traffic]\ntow_s = 900\n"
    )
    [line] = layout_of(setup.floor, setup.equipment).bays[Kind.EJECT].line
    setup.start_cells = [line, setup.floor.cell_at(16, 3)]
    site = SimSite(setup)
    site.run(0.01)
    site.crash(0)
    site.run(20)
    site.save("p")
    assert site.run(150, lambda: site.has_ended("p"), step_s=5)
    assert site.ask(HOME, "read", HOME, "p").status.state is State.DELIVERED


def test_a_battery_lasts_for_the_way_round_a_ring_that_the_layout_makes_one_way():
    aisle, shelf = "." * 20 + "E" + "." * 13 + "S" + "." * 25, "." + "@" * 58 + "."
    rows = [("@" * 48 + "C").ljust(60, "@"), aisle, shelf, shelf, "." * 60]
    toml = "fleet.robots = 1\nfleet.speed_m_s = [1.0, 1.0]\n[battery]\n[traffic]\n"
    setup = fleet_setup_of(rows, toml)
    setup.start_cells = [setup.floor.cell_at(24, 1)]
    site = SimSite(setup, charges=[0.042])
    site.run(1)
    travel = site.simulation.hosts[0].node._context.travel
    assert travel.to_chargers_s(setup.floor.cell_of(Kind.EJECT), 1.0).min() > 80  # the map has 15 m
    assert travel.between_s(*setup.floor.inducts, *setup.floor.ejects, 1.0) > 80
    for barcode in "abc":
        site.save(barcode)
    site.run(2400, lambda: site.physics.flat or site.has_ended("c"), step_s=20)
    assert not site.physics.flat
    assert {site.ask(HOME, "read", HOME, barcode).status.state for barcode in "abc"} == {State.DELIVERED}
