"""One pilot, or a few, in stories."""

from math import pi

import pytest
from msgspec.structs import replace

from skerry.model.errors import BadInput
from skerry.robot.pilot.intents import Intent, Neighbours, packed, unpacked
from skerry_testbed.checker.evidence.contacts import find_contacts
from skerry_testbed.fuzz.lif_sketch import Sketch
from skerry_testbed.sim.pilots_alone import RADIOS, PilotedFleet
from skerry_testbed.world.fleet_setup import FleetSetup
from skerry_testbed.world.scenario import parse_scenario
from tests.known_issues import expect, known_issue
from tests.world.floors import fleet_setup_of, open_rows

TOML = "fleet.accel_m_s2 = 2\nfleet.turn_s = 0.5\n[traffic]\n[scanner]\n"
WIDTH = 20


def run(fleet, seconds):
    until = fleet.now + seconds
    while fleet.next_s < until:
        fleet.advance(fleet.next_s)
    fleet.advance(until)


def in_a_lane(*places, radio="none"):
    """Robots so many cells along a lane that leads south, on the main axis. Also gives that lane's cells."""
    setup = fleet_setup_of(open_rows(WIDTH, 20), f"fleet.robots = {len(places)}\n{TOML}")
    columns = (range(3 * WIDTH + x, 17 * WIDTH, WIDTH) for x in (10, 11))
    south = setup.floor.ground.move(0, WIDTH)
    lane = next(tuple(column) for column in columns if setup.layout.lanes[south, column[0]])
    setup.start_cells = [lane[place] for place in places]
    fleet = PilotedFleet(setup, RADIOS[radio])
    for robot in fleet.robots:
        fleet.follow(robot.number, (), 0.0)
    run(fleet, 3)
    return fleet, lane


def test_a_vehicle_keeps_its_top_speed_on_a_base_of_two_or_three_cells():
    fleet, lane = in_a_lane(0)
    fleet.bodies.vehicles[0].face(-pi / 2)
    fleet.robots[0].progress = fleet.bodies.vehicles[0].progress()
    fleet.follow(0, lane[1:], fleet.now)
    run(fleet, 1)
    for _ in range(50):
        run(fleet, 0.1)
        vehicle = fleet.bodies.vehicles[0]
        assert vehicle.speed > 1.3 and len(vehicle.base) <= 3
    run(fleet, 10)
    assert fleet.robots[0].pilot.is_at_rest and fleet.cell(0, fleet.now) == lane[-1]


@pytest.mark.parametrize(("radio", "bars"), [("beacons", 0), ("none", 1)])
def test_a_vehicle_stops_behind_another_tells_its_navigator_and_goes_on_when_that_has_left(radio, bars):
    fleet, lane = in_a_lane(0, 6, radio=radio)
    fleet.follow(0, lane[1:10], fleet.now)
    run(fleet, 15)
    pilot = fleet.robots[0].pilot
    assert (pilot.stop_cell, pilot.sight, fleet.counts["robot_barred"]) == (lane[5], (lane[6],), bars)
    fleet.follow(1, lane[7:], fleet.now)
    run(fleet, 15)
    assert (pilot.stop_cell, pilot.sight, pilot.is_at_rest) == (lane[9], (), True)


def test_a_vehicle_that_is_stopped_just_short_of_a_middle_gets_onto_it_and_releases_no_more():
    fleet, lane = in_a_lane(0, 6)
    ahead, middle = fleet.bodies.vehicles[1], fleet.bodies.middles.point(lane[6])
    ahead.y = middle.y_m + 0.075  # as if it stood a little short itself, and both errors added up
    fleet.follow(0, lane[1:], fleet.now)
    run(fleet, 40)
    pilot = fleet.robots[0].pilot
    assert (fleet.bodies.stands_on(0, fleet.now), pilot.stop_cell, pilot.sight) == (
        lane[5],
        lane[5],
        (lane[6],),
    )
    assert len(fleet.bodies.vehicles[0].base) <= 2


def test_two_that_meet_head_on_between_cells_back_up_to_a_middle():
    fleet, lane = in_a_lane(0, 4)
    fleet.follow(1, lane[3::-1], fleet.now)
    run(fleet, 3)
    fleet.follow(0, lane[1:5], fleet.now)
    while not fleet.counts["robot_backed_up"]:
        assert fleet.now < 30
        run(fleet, 0.1)
    for number in (0, 1):
        fleet.follow(number, (), fleet.now)
    run(fleet, 30)
    assert all(fleet.bodies.stands_on(number, fleet.now) is not None for number in (0, 1))
    assert not find_contacts([fleet.bodies.poses.take(fleet.now)])


def test_a_vehicle_leaves_a_cell_to_one_that_it_would_meet_head_on_just_beyond_it():
    fleet, lane = in_a_lane(0, 3, radio="beacons")
    fleet.follow(0, (lane[1],), fleet.now)
    run(fleet, 5)
    coming = packed(Intent([lane[3]], fleet.now, [lane[2]]), fleet.now)
    pilot = fleet.robots[0].pilot
    pilot._neighbours = Neighbours(0, lambda now: [(1, now, coming)])
    fleet.follow(0, lane[2:6], fleet.now)
    run(fleet, 5)
    assert pilot.stop_cell == lane[1]


@pytest.mark.parametrize("is_kept", [True, False])
def test_a_vehicle_that_waits_at_a_door_keeps_its_order_and_shows_no_obstacle(is_kept):
    fleet, lane = in_a_lane(0)
    fleet.follow(0, lane[1:], fleet.now)
    run(fleet, 3)
    robot = fleet.robots[0]
    pilot, order_id = robot.pilot, robot.pilot.order.id
    waiting = replace(robot.progress, speed_m_s=0.0, driving=False)
    for second in range(5):
        pilot.step(waiting, fleet.cell(0, fleet.now), fleet.now + second, is_done=False, is_kept=is_kept)
    assert (pilot.order.id == order_id, pilot.sight == ()) == (is_kept, is_kept)


def test_a_restarted_pilot_crawls_until_its_plan_is_confirmed_and_no_longer(monkeypatch):
    fleet, lane = in_a_lane(0)
    with monkeypatch.context() as patch:
        patch.setattr(fleet, "answer", lambda number, answer: None)
        fleet.robots[0].restart()
        fleet.follow(0, lane[1:], fleet.now)
        run(fleet, 7)
        assert 0.5 < fleet.bodies.vehicles[0].driven_m < 7 * 0.19
    run(fleet, 3)
    assert fleet.bodies.vehicles[0].speed > 1.3


def merging(robots=2):
    """Two one-way tracks that meet at a sharp angle, with a robot on each."""
    sketch = Sketch()
    places = {"a": -8 + 1.5j, "b": -8 - 1.5j, "join": 0j, "out": 9 + 0j, "back": 9 + 9j, "top": -14 + 9j}
    for name, place in {**places, "fork": -14 + 0j}.items():
        sketch.node(place, name)
    sketch.track("fork", "a", "join", "out", "back", "top", "fork")
    sketch.track("fork", "b", "join")
    sketch.station("back", "pick")
    sketch.station("top", "drop")
    setup = FleetSetup(parse_scenario(f"fleet.robots = {robots}\n{TOML}"), floor := sketch.floor())
    setup.start_cells = [floor.ground.cell_at(name) for name in "ab"]
    return setup


def test_a_vehicle_keeps_out_of_the_tracks_that_touch_the_base_of_another():
    setup = merging()
    fleet, floor = PilotedFleet(setup, RADIOS["beacons"]), setup.floor
    ways = [way_between(floor, name, "out") for name in "ab"]
    fleet.follow(0, tuple(ways[0][1 : ways[0].index(floor.ground.cell_at("join")) - 1]), 0.0)
    run(fleet, 20)
    fleet.follow(1, tuple(ways[1][1:-2]), fleet.now)
    run(fleet, 20)
    assert fleet.counts["robot_barred"] == fleet.counts["robot_backed_up"] == 0
    fleet.follow(0, tuple(ways[0][ways[0].index(fleet.robots[0].pilot.stop_cell) + 1 :]), fleet.now)
    run(fleet, 40)
    assert [fleet.cell(number, fleet.now) for number in (0, 1)] == [ways[0][-1], ways[1][-3]]


def test_a_beacon_keeps_its_times_across_two_clocks_and_a_malformed_one_is_ignored():
    part = packed(Intent([7, 8], None, [9, 70_000], [100.25, 101.0]), now=100.0)
    assert len(part) == 23 and unpacked(part, 5.0) == Intent([7, 8], None, [9, 70_000], [5.25, 6.0])
    heard = [(1, 5.0, bad) for bad in (b"", part[:-1], b"\x00" + part[1:], b"\xff" + part[1:])]
    neighbours = Neighbours(0, lambda now: heard)
    assert not neighbours.hold(8, 3, 5.0, lambda *cells: False, stands=True)
    assert neighbours.standing_on([7, 8], 5.0) == []


@pytest.mark.parametrize(
    ("key", "complaint"),
    [
        ("front_m = 0.1", "scanner.front_m: expected more than 0.167"),
        ("warning_field = false\nresponse_s = 0.2", "would keep apart only at 0.43 m/s, and not at 1.5"),
        ("least_body_m = 0.8", "scanner.least_body_m: expected at most body_m"),
        ("least_body_m = 0.03", "and more than twice position_error_m"),
        ("side_m = 0", "could keep apart only below 1 cm/s"),
        ("side_m = 0.3", "scanner.side_m: vehicles in neighbouring cells would stop each other"),
    ],
)
def test_a_data_sheet_that_no_speed_makes_safe_is_refused(key, complaint):
    with pytest.raises(BadInput, match=complaint):
        fleet_setup_of(open_rows(WIDTH, 20), f"fleet.robots = 1\n{TOML}{key}")


def through(setup, ways, radio):
    """Four robots come along each way. Gives how many get to its last 15 cells in five minutes."""
    starts = [(way, place) for place in (3, 2, 1, 0) for way in ways]
    setup.start_cells = [way[place] for way, place in starts]
    fleet = PilotedFleet(setup, RADIOS[radio])
    for _ in range(150):
        for number, (way, _) in enumerate(starts):
            fleet.follow(number, tuple(way[way.index(fleet.robots[number].pilot.stop_cell) + 1 :]), fleet.now)
        run(fleet, 2)
    assert not find_contacts([fleet.bodies.poses.take(fleet.now)])
    return sum(fleet.cell(number, fleet.now) in ways[0][-15:] for number in setup.robots)


def way_between(floor, first, last):
    way = [floor.ground.cell_at(first)]
    while way[-1] != floor.ground.cell_at(last):
        way += floor.ways_out(way[-1])
    return way


@pytest.mark.parametrize("radio", ["beacons", "none"])
def test_two_queues_get_through_a_sharp_merge(radio):
    setup = merging(robots=8)
    assert through(setup, [way_between(setup.floor, name, "top") for name in "ab"], radio) == 8


def round_a_hairpin(radio, seed=1):
    """The track that leaves its tip overlaps the one that comes, for about three metres."""
    sketch = Sketch()
    for name, place in {"a": -12 + 1.5j, "tip": 0j, "b": -12 - 1.5j, "c": -30 - 9j, "d": -30 + 9j}.items():
        sketch.node(place, name)
    sketch.track("a", "tip", "b", "c", "d", "a")
    sketch.station("c", "pick")
    sketch.station("d", "drop")
    setup = FleetSetup(parse_scenario(f"seed = {seed}\nfleet.robots = 4\n{TOML}"), floor := sketch.floor())
    return through(setup, [way_between(floor, "a", "c")], radio)


def test_a_queue_gets_round_a_hairpin_one_by_one():
    assert round_a_hairpin("beacons") == 4


@known_issue(2500, "with no radio, vehicles that meet where tracks overlap can block each other for long")
def test_a_queue_gets_round_a_hairpin_with_no_radio():
    for seed in range(1, 9):
        expect((count := round_a_hairpin("none", seed)) == 4, (seed, count))
