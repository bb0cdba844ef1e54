"""Vehicles on tracks that would wait for each other for good."""

from types import SimpleNamespace

import pytest

from skerry.induct.config import InductConfig
from skerry.induct.outcomes.trip_allowances import TripAllowances
from skerry.model.ports import NodeContext
from skerry.model.safe_speeds import SafeSpeeds
from skerry.robot.pilot.clearance import clearance_of
from skerry.robot.pilot.intents import Intent
from skerry.robot.pilot.right_of_way import RightOfWay
from skerry_testbed.checker.evidence.contacts import find_contacts
from skerry_testbed.fuzz.lif_sketch import Sketch
from skerry_testbed.sim.pilots_alone import RADIOS, PilotedFleet
from skerry_testbed.world.fleet_setup import FleetSetup
from skerry_testbed.world.scenario import parse_scenario
from tests.pilot.test_pilot import TOML, run
from tests.world.floors import fleet_setup_of, open_rows


def ring(apart_m=0.9, *, with_a_block=False):
    """A one-way ring, whose nodes before `join` are so far apart. That has a dead end on each side, or is a
    corner of a block of four cells."""
    sketch = Sketch()
    lane = [sketch.node(-apart_m * back + 0j, f"{back} back") for back in range(6, 0, -1)]
    for name, place in {"join": 0j, "b": 8 + 0j, "c": 8 - 12j, "d": -6 * apart_m - 12j}.items():
        sketch.node(place, name)
    sketch.track(*lane, "join", "b", "c", "d", lane[0])
    if with_a_block:
        sketch.track(
            "join", sketch.node(apart_m * 1j, "up"), sketch.node(apart_m * (1j - 1), "over"), "1 back"
        )
    else:
        sketch.track(sketch.node(2j, "north"), "join", sketch.node(-2j, "south"), both_ways=True)
    sketch.station("c", "pick")
    sketch.station("d", "drop")
    return FleetSetup(parse_scenario(f"fleet.robots = 2\n{TOML}"), sketch.floor())


def clearance_on(setup):
    return clearance_of(PilotedFleet(setup, RADIOS["none"]).robots[0].pilot._base.limits)


def cells(setup, *names):
    return [setup.floor.ground.cell_at(name) for name in names]


def way_in(setup, dead_end):
    join, end = cells(setup, "join", dead_end)
    return [join, *setup.floor.ways_out(end), end]


@pytest.mark.parametrize(("inside", "waits"), [(2, False), (3, True)])
def test_a_vehicle_does_not_take_the_last_free_cell_of_a_small_loop(inside, waits):
    setup = ring(1.2, with_a_block=True)
    laps = 2 * cells(setup, "join", "up", "over", "1 back")
    others = [(1 + at, Intent([laps[at]], 0.0, laps[at + 1 : at + 5])) for at in (1, 2, 0)[:inside]]
    path = cells(setup, "2 back", "1 back", "join")
    path += [cell for cell in setup.floor.ways_out(path[-1]) if cell not in laps]
    assert RightOfWay(clearance_on(setup), 0, path, others).must_wait(follows=True) == waits


def test_a_vehicle_defers_to_none_that_waits_for_it():
    setup = ring()
    north, south = way_in(setup, "north"), way_in(setup, "south")
    coming_out = Intent(north[-1:], 0.0, north[-2::-1] + cells(setup, "1 back"), [0.0, 0.5])
    path = [*cells(setup, "1 back"), *south]
    assert not RightOfWay(clearance_on(setup), 0, path, [(1, coming_out)]).must_defer(5.0)


def test_a_follower_bars_no_vehicle_that_drives_straight_on():
    setup = ring()
    clearance, (behind, join) = clearance_on(setup), cells(setup, "1 back", "join")
    assert not any(clearance.bars(behind, (join, onward)) for onward in setup.floor.ways_out(join))
    assert not clearance.is_tight(*cells(setup, "3 back"))


def test_two_that_each_want_the_place_of_the_other_do_not_wait_for_good():
    """Once they meet, their navigators see whose cell is taken."""
    setup = ring()
    way = [*way_in(setup, "north")[:0:-1], *way_in(setup, "south")]
    setup.start_cells = [way[0], way[-1]]
    fleet = PilotedFleet(setup, RADIOS["beacons"])
    for robot in fleet.robots:
        fleet.follow(robot.number, (), 0.0)
    run(fleet, 3)
    fleet.follow(0, tuple(way[1:]), fleet.now)
    fleet.follow(1, tuple(way[-2::-1]), fleet.now)
    run(fleet, 45)
    assert max(vehicle.driven_m for vehicle in fleet.bodies.vehicles) > 1.9
    assert not find_contacts([fleet.bodies.poses.take(fleet.now)])


def test_a_ledger_allows_a_carrier_with_a_scanner_for_a_long_crawl():
    def late_s(setup):
        plan_port = SimpleNamespace(crawls=False)
        context = NodeContext(0, setup.floor, 3.0, b"", None, None, None, plan_port, None, setup.equipment)
        return TripAllowances(context, None, InductConfig(hosts=())).timer(0.0, 0.0).late_at

    tomls = TOML, TOML.replace("[scanner]", "")
    blind, with_holds = (fleet_setup_of(open_rows(20, 20), f"fleet.robots = 1\n{toml}") for toml in tomls)
    assert (late_s(blind) - late_s(with_holds)) * SafeSpeeds.of(blind.equipment).crawl_m_s > 99
