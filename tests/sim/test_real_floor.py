"""Whole fleets at stations with berths and a swap time, and with batteries. Every run is judged."""

from collections import Counter

import pytest
from msgspec.structs import replace

from skerry.auction import STRATEGY as AUCTION
from skerry.model.node_names import Kind
from skerry.model.ports import Docking
from skerry_testbed.baselines.central import STRATEGY as CENTRAL
from skerry_testbed.fuzz.random_scenario import HASTY
from skerry_testbed.history import MemoryWriter, events
from skerry_testbed.history.json_lines import shown
from skerry_testbed.report import record_of
from skerry_testbed.sim import Simulation
from skerry_testbed.world.scenario import FaultSpec
from tests.world.floors import fleet_setup_of

INDUCT = Kind.INDUCT + 0
ROWS = ["E.......S", "....C...."]


def simulation_of(toml, robots, strategy=CENTRAL, config=HASTY, rows=ROWS):
    return Simulation(fleet_setup_of(rows, toml, robots), strategy, MemoryWriter, config)


def judged(simulation, each_second=None):
    assert simulation.run(each_second=each_second), "the run did not drain"
    history = simulation.writer.history()
    record = record_of(history)
    assert not record.judgement.violations
    return history, record


def outcomes(history):
    return Counter({event.task: event.words for event in history.of(events.OutcomeRead)}.values())


@pytest.mark.parametrize("strategy", [AUCTION, CENTRAL], ids=lambda strategy: strategy.name)
def test_a_station_with_robots_in_line_loads_in_all_its_berths_at_the_dock_bound(strategy):
    toml = "duration_s = 10\nstations = {berths = 2, swap_s = 1.4}\nburst = [{at_s = 8, tasks = 6}]"
    _, record = judged(simulation_of(toml, [(0, 0)] * 8, strategy))
    assert sorted(metrics.dock_bound_s for metrics in record.parcel_metrics) == pytest.approx(
        [0, 0, 4.4, 4.4, 8.8, 8.8]
    )
    assert sorted(f.belt_wait_s for f in record.parcel_metrics) == pytest.approx(
        [0, 0, 4.4, 4.4, 8.8, 8.8], abs=0.3
    )


@pytest.mark.parametrize("swap_s", [0, 1.4])
@pytest.mark.parametrize(("target", "disk"), [("robot", "empty"), ("induct", "kept"), ("induct", "empty")])
def test_crashes_while_both_berths_load_lose_no_parcel(swap_s, target, disk):
    whom = 'when = "docked", count = 2' if target == "robot" else 'when = "busiest"'
    toml = f"""
    duration_s = 10
    stations = {{berths = 2, swap_s = {swap_s}}}
    burst = [{{at_s = 8, tasks = 8, induct_zipf = 10}}]
    fault = [{{at_s = 9, target = "{target}", {whom}, for_s = 12, disk = "{disk}"}}]
    """
    history, _ = judged(simulation_of(toml, [(0, 0), (2, 0), (4, 0)] * 3, rows=["E.E.E...S", "........."]))
    assert sum(handover.began < 9 for handover in history.of(events.Handover)) == 2
    assert outcomes(history) == {"delivered": 8}


def test_a_carrier_far_back_in_an_eject_stations_line_is_not_given_up_though_nobody_can_see_it():
    toml = "duration_s = 10\nstations = {berths = 8, swap_s = 3}\nburst = [{at_s = 5, tasks = 16}]"
    history, _ = judged(simulation_of(toml, [(0, 0)] * 16))
    assert history.of(events.Drop)[-1].t - history.of(events.Handover)[-1].t > 2 * HASTY.induct["give_up_s"]
    assert outcomes(history) == {"delivered": 16}


def test_robots_in_line_at_a_dead_eject_station_share_the_wait_instead_of_each_serving_all_of_it():
    toml = """
    duration_s = 10
    stations = {berths = 6, swap_s = 0.5}
    burst = [{at_s = 5, tasks = 6}]
    fault = [{at_s = 6, target = "eject"}]
    """
    patience_s, config = 200, replace(HASTY, robot={"eject_patience_s": 200})
    history, _ = judged(simulation_of(toml, [(0, 0)] * 6, config=config))
    drops = history.of(events.Drop)
    assert [drop.at for drop in drops] == [None] * 6
    assert patience_s < drops[0].t and drops[-1].t < 1.5 * patience_s


def test_a_carrier_that_cannot_be_cleared_gives_way_to_one_that_can():
    toml = """
    duration_s = 40
    stations.swap_s = 1
    burst = [{at_s = 3, tasks = 1}, {at_s = 14, tasks = 1}]
    """
    simulation = simulation_of(toml, [(0, 0)] * 2)
    eject = simulation.hosts[Kind.EJECT + 0]

    def lose_requests_for_the_first_parcel(second):
        if second == 7:  # its lift has ended
            first, tell = simulation.physics.parcels.deck(0), eject.node._tell_replicas
            eject.node._unloading._tell_replicas = lambda label, *rest, **more: (
                label == first or tell(label, *rest, **more)
            )
        elif second == 200:
            eject.node._unloading._tell_replicas = eject.node._tell_replicas

    judged(simulation, lose_requests_for_the_first_parcel)
    second, first = simulation.writer.history().of(events.Drop)
    assert (second.robot, second.at) == (1, Kind.EJECT) and second.t < 35
    assert (first.robot, first.at) == (0, Kind.EJECT) and 200 < first.t < 210


def test_a_carrier_waits_for_its_ledger_until_it_must_go_to_a_charger():
    toml = """
    duration_s = 10
    battery = {run_s = 300, idle_share = 1, start = [0.9, 0.9]}
    burst = [{at_s = 3, tasks = 1}]
    fault = [{at_s = 6, kind = "wire_cut", target = "induct", for_s = 400}]
    """
    config = replace(HASTY, client=replace(HASTY.client, retire_after_s=900))
    history, _ = judged(simulation_of(toml, [(0, 0)], AUCTION, config))
    [drop] = history.of(events.Drop)
    assert drop.at is None and drop.t > 240 and not history.of(events.Flat)
    assert outcomes(history) == {"undeliverable (carrier_lost)": 1}


def test_a_carrier_that_loses_one_turn_is_not_turned_away_for_the_time_that_it_then_stands_in_line():
    toml = "duration_s = 10\nstations = {berths = 12, swap_s = 3}\nburst = [{at_s = 5, tasks = 12}]"
    simulation = simulation_of(toml, [(0, 0)] * 12)

    def cut_the_wire_for_one_turn(second):
        if second == 13:
            simulation.inject(FaultSpec(kind="wire_cut", for_s=6), [INDUCT])

    history, _ = judged(simulation, cut_the_wire_for_one_turn)
    last = history.of(events.Drop)[-1]
    assert last.robot == history.of(events.Handover)[0].robot
    assert last.t > 65  # far longer than anybody's patience
    assert outcomes(history) == {"delivered": 12}


def test_a_robot_with_nowhere_to_go_leaves_the_eject_stations_berth():
    toml = """
    duration_s = 12
    stations = {berths = 2, swap_s = 1}
    burst = [{at_s = 5, tasks = 2}]
    """
    simulation = simulation_of(toml, [(0, 0)] * 2)

    def silence_the_dispatcher(second):
        if second == 6:
            for robot in (0, 1):
                simulation.inject(FaultSpec(for_s=0.1), [robot])  # they forget their errands
            simulation.fleet._dispatcher.paused = True

    history, _ = judged(simulation, silence_the_dispatcher)
    assert outcomes(history) == {"delivered": 2}
    assert simulation.physics.docking(0) is Docking.NONE


def test_a_drained_robot_leaves_its_berth_to_others_and_still_hears_that_it_is_wanted_again():
    toml = """
    duration_s = 80
    stations.swap_s = 1
    burst = [{at_s = 10, tasks = 1}, {at_s = 75, tasks = 1}]
    """
    simulation = simulation_of(toml, [(0, 0), (5, 0)])
    robot, station = simulation.hosts[0], simulation.hosts[INDUCT]

    def operate(second):
        if second in (2, 25):
            station.call(
                lambda node, now: node.requests.drain_robot(0, second == 2, now, lambda answer: None)
            )
        if second == 12:
            assert robot.node.drained
            simulation.inject(FaultSpec(for_s=1), [0])
        if second == 24:
            simulation.inject(FaultSpec(), [1])

    history, record = judged(simulation, operate)
    assert [handover.robot for handover in history.of(events.Handover)] == [1, 0]
    assert max(metrics.belt_wait_s for metrics in record.parcel_metrics) < 1


def test_a_flat_robots_parcel_is_overdue_and_then_undeliverable_and_the_report_counts_the_robot():
    toml = """
    duration_s = 20
    battery = {run_s = 1000, idle_share = 0, start = [0.9, 0.9]}
    burst = [{at_s = 5, tasks = 1}]
    """
    simulation = simulation_of(toml, [(0, 0)], rows=["E...C...S"], strategy=AUCTION)

    def fail_the_battery(second):
        if second == 9:
            batteries = simulation.physics._batteries
            batteries._terms[0].charge = 0.0

    history, record = judged(simulation, fail_the_battery)
    assert history.counters["overdue"] == 1 and not history.of(events.Drop)
    assert outcomes(history) == {"undeliverable (carrier_lost)": 1}
    assert record.figures.batteries.flat_robots == 1
    last = shown(history.of(events.Battery)[-1], 0)
    assert last | {"t": 0} == {"t": 0, "ev": "battery", "mean": 0, "least": 0, "charging": 0, "flat": 1}
    assert shown(history.of(events.Charges)[0], 0)["percent"] == [90]


def test_central_keeps_a_busy_fleet_charged_on_one_charger_through_several_batteries_full():
    toml = """
    duration_s = 600
    fleet.accel_m_s2 = 2
    battery = {run_s = 200, charge_s = 15, plug_s = 2, idle_share = 0.05}
    stations.swap_s = 1
    load = [{per_hour = 400}]
    """
    _, record = judged(simulation_of(toml, [(1, 0), (2, 0), (3, 0), (5, 0)]))
    found = record.figures.batteries
    assert (found.flat_robots, record.figures.flow.refusals) == (0, 0)
    assert found.mean_charge_at_duration > 0.3 and 0.02 < found.share_on_chargers <= 0.25


@pytest.mark.parametrize(
    "faults",
    [
        "",
        '{at_s = 20, kind = "crash", for_s = 40, every_s = 70}',
        '{at_s = 20, kind = "mute", count = 4, for_s = 500}',
    ],
    ids=["no fault", "crashes", "no radio"],
)
def test_the_auction_keeps_a_busy_fleet_charged_through_several_batteries_full(faults):
    toml = f"""
    duration_s = 600
    fleet.accel_m_s2 = 2
    battery = {{run_s = 200, charge_s = 15, plug_s = 2, idle_share = 0.05, start = [0.4, 1]}}
    stations.swap_s = 1
    load = [{{per_hour = 400}}]
    fault = [{faults}]
    """
    rows = ["E.......S", "..C...C.."]
    _, record = judged(simulation_of(toml, [(1, 0), (2, 0), (3, 0), (5, 0)], AUCTION, rows=rows))
    found = record.figures.batteries
    assert (found.flat_robots, record.figures.flow.refusals) == (0, 0)
    assert found.mean_charge_at_duration > 0.3


def test_an_idle_robot_makes_way_for_one_that_comes_back_for_its_loading():
    """Found by the fuzzer: that one stood in the line for half an hour, and its task ended `unconfirmed`."""
    toml = "duration_s = 30\nstations.swap_s = 1\nburst = [{at_s = 5, tasks = 1}]"
    simulation = simulation_of(toml, [(0, 0), (0, 0)], AUCTION)
    begin_lift, struck = simulation.physics.begin_lift, []

    def crash_the_first(robot, lift, now):
        if not struck:
            struck.append(robot)
            simulation.timeline.after(
                1, lambda: simulation.inject(FaultSpec(kind="crash", for_s=12), [robot])
            )
        if now > 10:
            begin_lift(robot, lift, now)

    simulation.physics.begin_lift = crash_the_first
    history, _ = judged(simulation)
    assert outcomes(history) == {"delivered": 1}
    [handover] = history.of(events.Handover)
    assert handover.robot == struck[0] and 17 < handover.t < 40
