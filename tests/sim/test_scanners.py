"""Whole sites whose vehicles have only scanners, and blocked berths."""

import json
from itertools import combinations
from math import dist

import pytest
from click.testing import CliRunner
from msgspec.structs import replace

from skerry.auction import STRATEGY
from skerry.model.errors import BadInput
from skerry.model.node_names import Kind
from skerry.model.orders import Order
from skerry.model.scanner import Scanner
from skerry_testbed.checker import Evidence
from skerry_testbed.checker.evidence.traffic import traffic_of
from skerry_testbed.cli.check import history as history_command
from skerry_testbed.cli.sim import sim as sim_command
from skerry_testbed.history import MemoryWriter, events
from skerry_testbed.history.pose_lines import pose_lines
from skerry_testbed.report import record_of
from skerry_testbed.sim import Simulation, simulate
from skerry_testbed.sim.fleet import ConfigOverrides
from skerry_testbed.world.scenario import SCENARIOS, FaultSpec, parse_scenario, read_scenario
from tests.sim.test_solid_robots import BODY, ROWS, history_of
from tests.world.floors import fleet_setup_of

SCANNERS = "[traffic]\n[scanner]\n"


def places_of(history, robot="robot-0"):
    """By the tenth of a second."""
    lines = (line for line in map(json.loads, pose_lines(history)) if line["robot"] == robot)
    return {round(line["t"] * 10): (line["x"], line["y"]) for line in lines}


def with_scanners(name, **changes):
    return replace(read_scenario(SCENARIOS / f"{name}.toml"), scanner=Scanner(), **changes)


@pytest.mark.parametrize(
    ("toml", "complaint"),
    [
        ("[scanner]", r"scanner: expected a \[traffic\] table"),
        (SCANNERS + "order_s = [0.3, 0.1]", r"scanner.order_s: expected \[soonest, latest\]"),
        (SCANNERS + "body_m = 0.97", "scanner.body_m: expected less than floor.cell_m"),
        (SCANNERS + "brake_m_s2 = 0", "scanner.brake_m_s2: expected"),
        (SCANNERS + "side_m = -0.1", "scanner.side_m: expected"),
        (SCANNERS + "response_s = nan", "scanner.response_s: expected"),
        (SCANNERS + "range_m = 3", "scanner.range_m: unknown key"),
        ('[[fault]]\nkind = "blocked"', r"fault\[0\].kind: expected a \[traffic\] table"),
        ('[traffic]\n[[fault]]\nkind = "blocked"\ntarget = "eject"', "target: expected induct"),
    ],
)
def test_senseless_scenarios_are_refused(toml, complaint):
    with pytest.raises(BadInput, match=complaint):
        parse_scenario(toml)


def test_one_robot_delivers_every_parcel_and_loses_only_the_time_of_its_late_orders_and_creeps():
    record, with_holds = (record_of(history_of(1, tables)) for tables in (SCANNERS, "[traffic]"))
    flow, findings = record.figures.flow, record.judgement.findings
    assert record.promises_kept and [(one.promise, one.status) for one in findings[-1:]] == [(9, "kept")]
    assert flow.delivered == flow.saved > 3
    assert (flow.contacts, flow.protective_stops, flow.long_stands) == (0, 0, 0)
    assert 0.2 < flow.mean_loaded_trip_s - with_holds.figures.flow.mean_loaded_trip_s < 1.5
    assert 9 not in [finding.promise for finding in with_holds.judgement.findings]
    assert with_holds.figures.flow.contacts is None


def test_one_robot_delivers_on_curved_tracks():
    scenario = with_scanners("racetrack", duration_s=100, warmup_s=0, fault=())
    load = (replace(scenario.load[0], per_hour=100),)
    record = record_of(
        simulate(replace(scenario, fleet=replace(scenario.fleet, robots=1), load=load), STRATEGY)
    )
    assert record.promises_kept and record.figures.flow.delivered == record.figures.flow.saved > 1


def test_one_robot_charges_is_frozen_is_towed_comes_back_and_delivers():
    battery = "[battery]\nrun_s = 600\ncharge_s = 30\nstart = [0.15, 0.15]\n"
    faults = '[[fault]]\nat_s = 120\nfor_s = 30\n[[fault]]\nkind = "freeze"\nat_s = 3\nfor_s = 10\n'
    history = history_of(1, f"[traffic]\ntow_s = 10\n[scanner]\n{battery}{faults}")
    record, places = record_of(history), places_of(history)
    assert record.promises_kept and record.figures.flow.delivered == record.figures.flow.saved > 3
    assert max(battery.mean for battery in history.of(events.Battery)) > 0.5
    assert places[29] != places[30] == places[130] != places[135]
    assert [tenth for tenth in range(2000) if tenth not in places] == list(range(1300, 1500))


def driving_alone(tables=""):
    toml = f"duration_s = 40\ndrain_s = 100\n{BODY}{SCANNERS}[[burst]]\nat_s = 1\ntasks = 1\n{tables}"
    simulation = Simulation(fleet_setup_of(ROWS, toml, [(23, 0)]), STRATEGY, MemoryWriter)

    def vehicle():
        return simulation.physics.fleet.vehicles[0]

    return simulation, vehicle


@pytest.mark.parametrize("kind", ["crash", "pause"])
def test_a_vehicle_whose_robot_stops_drives_out_its_base_and_no_further(kind):
    simulation, vehicle = driving_alone()
    simulation.physics.stopping_share = 0.0 if kind == "crash" else 1.0
    simulation.start()
    while vehicle().speed < 1.5 or len(vehicle().base) < 4 or vehicle().orders_under_way:
        assert simulation.timeline.now < 30
        simulation.run_until(simulation.timeline.now + 0.05)
    end = vehicle().base[-1].to
    simulation.inject(FaultSpec(kind=kind, for_s=15), [0])
    simulation.run_until(simulation.timeline.now + 14)
    assert dist((vehicle().x, vehicle().y), (end.x_m, end.y_m)) <= 0.02
    assert vehicle().has_somewhere_to_go()
    simulation.run_until(simulation.timeline.now + 1.05)
    assert vehicle().orders_under_way or not vehicle().has_somewhere_to_go()
    simulation.run_until(120)
    assert simulation.writer.history().of(events.Drop)


def test_a_vehicle_that_its_robots_crash_stops_between_two_cells_goes_on_after_the_restart():
    simulation, vehicle = driving_alone()
    simulation.physics.stopping_share = 1.0
    simulation.start()
    while vehicle().speed < 1.5:
        assert simulation.timeline.now < 30
        simulation.run_until(simulation.timeline.now + 0.05)
    place = vehicle().x, vehicle().y
    simulation.inject(FaultSpec(kind="crash", for_s=15), [0])
    simulation.run_until(simulation.timeline.now + 14)
    assert dist((vehicle().x, vehicle().y), place) < 0.7
    assert simulation.physics.fleet.stands_on(0, simulation.timeline.now) is None
    simulation.run_until(120)
    assert simulation.writer.history().of(events.Drop)


def test_a_vehicle_that_runs_flat_brakes_to_a_stop():
    simulation, vehicle = driving_alone("[battery]\nrun_s = 100\nstart = [0.035, 0.035]")
    simulation.run(0)
    history = simulation.writer.history()
    (flat,), places = history.of(events.Flat), places_of(history)
    assert 0.1 < dist(places[round(flat.t * 10)], places[399]) < 0.7 and not vehicle().base


def test_vehicles_that_hold_each_other_up_for_good_break_promise_7():
    """Two that meet head on stand between cells, with no robot to help them."""
    toml = f"duration_s = 70\ndrain_s = 0\n{BODY}{SCANNERS}"
    setup = fleet_setup_of(ROWS, toml, [(9, 4), (13, 4)])
    simulation = Simulation(setup, STRATEGY, MemoryWriter)
    fleet, cells = simulation.physics.fleet, list(range(setup.start_cells[0], setup.start_cells[1] + 1))
    for robot, way in enumerate((cells, cells[::-1])):
        fleet.release(robot, Order(99, tuple(map(fleet.middles.point, way))), 0.0)
    simulation.physics.release = lambda robot, order, now: None
    simulation.run()
    stands = record_of(simulation.writer.history()).judgement.findings[6].violations
    assert [(one.clause, one.story[:7]) for one in stands] == [("long stand", f"robot-{n}") for n in (0, 1)]


def test_the_poses_of_vehicles_with_holds_follow_their_cells_and_stay_a_cell_apart():
    toml = f"duration_s = 30\nfleet.robots = 6\n{BODY}[traffic]\ntow_s = 5\n[[burst]]\nat_s = 1\ntasks = 9\n"
    fault = '[[fault]]\nat_s = 10\nfor_s = 10\nnodes = ["robot-0"]\n'
    simulation = Simulation(fleet_setup_of(ROWS, toml + fault), STRATEGY, MemoryWriter)
    truth = {}
    simulation.run(
        0, lambda second: truth.update({10 * second: simulation.physics.bodies.positions(second)[0]})
    )
    places = [places_of(simulation.writer.history(), f"robot-{robot}") for robot in range(6)]
    assert [tenth for tenth in range(300) if tenth not in places[0]] == list(range(150, 200))
    for tenth in range(10, 300, 10):
        there = {robot: own[tenth] for robot, own in enumerate(places) if tenth in own}
        assert all(dist(place, truth[tenth][:, robot]) < 0.5 for robot, place in there.items())
        assert min(dist(*two) for two in combinations(there.values(), 2)) > 0.99


def test_the_commands_report_contacts_and_print_poses(tmp_path):
    (tmp_path / "shed.toml").write_text(
        f'duration_s = 5\nfloor.map = "{SCENARIOS / "small.map"}"\nfleet.robots = 3\n{SCANNERS}'
    )
    CliRunner().invoke(sim_command, [str(tmp_path / "shed.toml"), "--out", str(out := tmp_path / "out")])
    report = json.loads((out / "report.json").read_text())
    assert (report["contacts"], report["protective_stops"], report["promises"][-1]["promise"]) == (0, 0, 9)
    lines = list(
        map(
            json.loads,
            CliRunner().invoke(history_command, [str(out), "--poses"]).stdout.splitlines(),
        )
    )
    assert [(line["ev"], line["t"], line["robot"]) for line in lines] == [
        ("pose", tenth / 10, f"robot-{robot}")
        for tenth in range(round(report["end_s"] * 10))
        for robot in range(3)
    ]
    holds = CliRunner().invoke(history_command, [str(out), "--holds"]).stdout.splitlines()
    for line, hold in zip(lines, map(json.loads, holds[:3]), strict=False):
        assert dist((line["x"], line["y"]), hold["cell"]) <= 0.021


@pytest.mark.parametrize("tables", ["[traffic]\n", SCANNERS], ids=["holds", "scanners"])
def test_no_robot_gets_into_a_blocked_berth_and_waiting_for_it_is_no_gridlock(tables):
    fault = '[[fault]]\nkind = "blocked"\ntarget = "induct"\ncount = 2\nat_s = 40\nfor_s = 120\n'
    history = history_of(1, f"[stations]\nberths = 2\n{tables}{fault}")
    record, traffic = record_of(history), traffic_of(Evidence(history))
    berths = {cell for at, bay in traffic.layout.bays.items() if at < Kind.EJECT for cell in bay.berths}
    assert {cell for cell, _, _ in traffic.floor_use.blocked} == berths and len(berths) == 4
    assert all(
        39.9 < start < 50 and end == pytest.approx(160, abs=0.1)
        for _, start, end in traffic.floor_use.blocked
    )
    picked_s = [handover.t for handover in history.of(events.Handover)]
    assert min(picked_s) < 40 and not [t for t in picked_s if 50 < t < 160]
    assert record.promises_kept and record.figures.flow.delivered == record.figures.flow.saved


@pytest.mark.parametrize("tables", ["[traffic]\n", SCANNERS], ids=["holds", "scanners"])
def test_a_berth_is_blocked_only_once_its_robot_has_left(tables):
    toml = f"duration_s = 60\n{BODY}{tables}[[burst]]\nat_s = 1\ntasks = 1\n"
    simulation = Simulation(fleet_setup_of(ROWS, toml, [(12, 4)]), STRATEGY, MemoryWriter)

    def block_in_a_lift(second):
        if simulation.physics.handling(0, second) and not simulation.physics.active_faults.suffering(
            "blocked"
        ):
            simulation.inject(
                FaultSpec(kind="blocked", target="induct"), list(simulation.fleet_setup.inducts)
            )

    simulation.run(each_second=block_in_a_lift)
    history = simulation.writer.history()
    (handover,), (_, since_s, _) = (
        history.of(events.Handover),
        traffic_of(Evidence(history)).floor_use.blocked[-1],
    )
    assert (
        handover.t < since_s < handover.t + 4 and record_of(history).promises_kept and history.of(events.Drop)
    )


def test_a_parcel_may_be_given_up_at_a_belt_that_stays_blocked():
    faults = '[[fault]]\nkind = "blocked"\nnodes = ["induct-0", "induct-1"]\nat_s = 0\n'
    toml = f"duration_s = 5\ndrain_s = 200\n[traffic]\n[[burst]]\nat_s = 1\ntasks = 1\n{faults}"
    config = ConfigOverrides(induct={"no_robot_s": 100.0, "standstill_max_s": 20.0})
    simulation = Simulation(fleet_setup_of(ROWS, toml, [(12, 4)]), STRATEGY, MemoryWriter, config)
    simulation.run()
    record = record_of(simulation.writer.history())
    assert record.figures.flow.undeliverables_by_reason == {"no_robot": 1}
    assert record.judgement.violations == []


def test_a_dozen_vehicles_with_scanners_share_a_room():
    toml = f"duration_s = 60\nfleet.robots = 12\n{BODY}{SCANNERS}[[load]]\nper_hour = 1800\n"
    simulation = Simulation(fleet_setup_of(ROWS, toml), STRATEGY, MemoryWriter)
    simulation.run(30)
    record = record_of(simulation.writer.history())
    assert record.promises_kept, [str(violation) for violation in record.judgement.violations[:3]]
