"""The test world's vehicles on a graph, judged by where they are from moment to moment."""

from itertools import combinations
from random import Random

import numpy as np
import pytest

from skerry.floors.routes import route
from skerry.floors.travel_times import TravelTimes
from skerry.strategies import DEFAULT, STRATEGIES
from skerry_testbed.checker.evidence.floor_use import FloorUse
from skerry_testbed.fuzz.lif_cases import LIF_SEEDS
from skerry_testbed.fuzz.trial import run_trial
from skerry_testbed.history import MemoryWriter, events, read_history
from skerry_testbed.history.hold_rows import Change, HoldLog
from skerry_testbed.world.fleet_setup import FleetSetup
from skerry_testbed.world.scenario import parse_scenario
from skerry_testbed.world.solid_physics import physics_of
from tests.known_issues import expect, known_issue
from tests.lif.layouts import RACETRACK, cells, random_floor, triangle
from tests.runtime.bench import skerry

TICK_S = 0.05


def world(floor, *, solid, robots=1, starts=(), accel=2.0):
    text = (
        f"[fleet]\nrobots = {robots}\naccel_m_s2 = {accel}\nturn_s = 0.5\n" + "[traffic]\nsense_s = 0" * solid
    )
    setup = FleetSetup(parse_scenario(text), floor)
    setup.start_cells = cells(floor, *starts) or setup.start_cells
    return physics_of(setup, lambda fact: None)


def track(physics, until_s, each_tick=lambda now: None):
    """By tick and robot."""
    places = []
    for now in np.arange(0, until_s, TICK_S).tolist():
        each_tick(now)
        x, y = physics.bodies.positions(now)[0]
        places.append(x + 1j * y)
    return np.array(places)


def slow_in_the_middle():
    sketch = triangle()
    del sketch.edges["A-B"]
    sketch.edge("A", sketch.node(4.4 + 0j, "M"))
    sketch.edge("M", sketch.node(7.1 + 0j, "N"), maxSpeed=0.3)
    sketch.edge("N", "B")
    return sketch.floor()


@pytest.mark.parametrize("accel", [0.0, 2.0])
@pytest.mark.parametrize("solid", [False, True])
def test_a_vehicle_keeps_a_limit_only_where_it_holds_and_takes_the_time_that_it_bid(solid, accel):
    physics = world(floor := slow_in_the_middle(), solid=solid, starts="A", accel=accel)
    physics.drive(0, floor.ejects[0], 0.0)
    x = track(physics, 25)[:, 0].real
    speeds = np.diff(x) / TICK_S
    assert speeds[(x[:-1] >= 4.4) & (x[1:] <= 7.1)] == pytest.approx(0.3)
    assert speeds[x[1:] < 4.4].max() == pytest.approx(1.5)
    assert speeds[x[1:] > 7.1].max() == pytest.approx(1.5)
    assert not accel or np.abs(np.diff(speeds)).max() <= accel * TICK_S + 1e-6
    equipment = physics.fleet_setup.equipment
    bid_s = TravelTimes(floor, equipment).from_induct_s(floor.induct_ids[0], floor.ejects[0], 1.5)
    assert TICK_S * np.argmax(x > 12 - 1e-4) == pytest.approx(bid_s / equipment.traffic_factor, rel=0.06)


@pytest.mark.parametrize("seed", range(6))
@pytest.mark.parametrize("solid", [False, True])
def test_vehicles_that_are_sent_about_never_jump_and_solid_ones_never_meet(solid, seed):
    floor, rng = random_floor(seed)[0], Random(seed)
    physics, goals = world(floor, solid=solid, robots=8), np.flatnonzero(floor.reachable).tolist()

    def send(now):
        if rng.random() < 0.2:
            physics.drive(rng.randrange(8), rng.choice(goals), now)

    places = track(physics, 120, send)
    moved = np.abs(np.diff(places, axis=0))
    assert moved.max() <= 1.5 * TICK_S * 1.05 and moved.sum() > 100
    if solid:
        assert (
            min(np.abs(places[:, a] - places[:, b]).min() for a, b in combinations(range(8), 2)) >= 0.7 - 1e-6
        )


def test_two_that_reach_a_sharp_merge_of_short_edges_together_both_get_through():
    sketch = triangle()
    for side in (1, -1):
        nodes = [
            sketch.node(complex(-0.25 * back, 0.04 * back * side), f"{side}/{back}")
            for back in range(20, 0, -1)
        ]
        sketch.track("C", sketch.node(complex(-7, 9 * side)), *nodes, "A")
    physics = world(floor := sketch.floor(), solid=True, robots=2, starts=["1/20", "-1/20"])
    for robot in (0, 1):
        physics.follow(
            robot, tuple(route(floor, physics.fleet_setup.start_cells[robot], floor.ejects[0])), 0.0
        )
    assert sorted(floor.xy(physics.bodies.cell(robot, 90.0))[0] for robot in (0, 1)) == [11, 12]


def test_the_checker_sees_two_robots_on_cells_that_touch():
    log, writer = HoldLog(), MemoryWriter(lambda: 0.0)
    for row in [
        (0, "HOLD", 0, 5),
        (1, "HOLD", 0, 6),
        (2, "FREE", 0, 5),
        (3, "HOLD", 1, 5),
        (4, "HOLD", 2, 9),
    ]:
        log.add(float(row[0]), int(Change[row[1]]), *row[2:])
    writer.write(log.take(5.0))
    assert list(FloorUse(writer.history(), 5.0).brushes({5: (6,), 6: (5,)})) == [(3.0, 5, 0, 1)]


@pytest.mark.parametrize("seed", LIF_SEEDS[:6])
def test_random_layouts_keep_every_promise_through_faults(seed):
    assert run_trial(seed, STRATEGIES[DEFAULT]).failures == []


@pytest.mark.full
@known_issue(940, "a crowd on a graph holds a robot for over a minute")
def test_a_queue_on_a_one_way_ring_holds_nobody_for_a_minute():
    failures = run_trial(LIF_SEEDS[1082], STRATEGIES[DEFAULT]).failures
    expect(not failures, failures)


def test_solid_robots_keep_every_promise_on_the_racetrack(tmp_path):
    done = skerry("sim", RACETRACK.with_suffix(".toml"), "--out", tmp_path)
    assert done.returncode == 0 and "No gridlock   kept" in done.stdout, done.stdout + done.stderr
    assert "Where time was lost" in (tmp_path / "report.html").read_text()


@pytest.mark.parametrize("solid", [False, True])
@pytest.mark.parametrize("is_restricted", [False, True])
def test_a_carrier_that_waits_for_a_chute_charges_unless_the_way_is_for_empty_vehicles(
    tmp_path, solid, is_restricted
):
    sketch, loads = triangle(), {"unloaded": True, "loaded": not is_restricted}
    for start, at, action in (("C", 15 + 5j, "startCharging"), ("B", 14 + 0j, "parking")):
        sketch.track(start, sketch.node(at, action), both_ways=True, loadRestriction=loads)
        sketch.station(action, action)
    (tmp_path / "a.lif").write_text(sketch.text())
    (tmp_path / "a.toml").write_text(
        'duration_s = 200\ndrain_s = 1500\n[floor]\nmap = "a.lif"\n[fleet]\nrobots = 1\n'
        "[battery]\nrun_s = 400\nidle_share = 1\ncharge_s = 30\nstart = [0.2, 0.2]\n"
        "[[burst]]\nat_s = 100\ntasks = 1\n"
        '[[fault]]\nat_s = 104\nkind = "full"\ntarget = "eject"\nfor_s = 500\n' + "[traffic]\n" * solid
    )
    done = skerry("sim", tmp_path / "a.toml", "--out", tmp_path / "out")
    assert done.returncode == 0, done.stdout + done.stderr
    floor, positions = sketch.floor(), read_history(tmp_path / "out").of(events.Positions)
    seen = {
        (int(cell), bool(loaded)) for one in positions for cell, loaded in zip(*one.arrays()[1:], strict=True)
    }
    aside = {loaded for cell, loaded in seen if floor.xy(cell)[0] > 12}
    assert aside == ({False} if is_restricted else {False, True}) and any(loaded for _, loaded in seen)


def test_an_idle_robot_shuts_nobody_in_a_loop(tmp_path):
    """Those behind it can't leave sideways when they are wanted elsewhere."""
    text = RACETRACK.with_suffix(".toml").read_text().replace('"racetrack.lif"', f'"{RACETRACK}"')
    (tmp_path / "a.toml").write_text(text.partition("[[fault]]")[0])
    assert skerry("sim", tmp_path / "a.toml", "--out", tmp_path / "out", "--drain", 0).returncode == 0
    history = read_history(tmp_path / "out")
    lines = [cell for bay in history.of(events.Layout)[0].bays.values() for cell in bay.line]
    stands = [span for trail in FloorUse(history, 300).trails.values() for span in trail.stands_on(lines)]
    assert 1 < max(min(end, 300) - start for start, end in stands) < 20
