"""How a route is released, and what happens when the vehicle gets nowhere."""

import math
from itertools import pairwise
from random import Random
from unittest.mock import Mock

import pytest

from skerry.floors.floor import map_text, parse_floor
from skerry.floors.layout import layout_of
from skerry.model.equipment import Equipment, TrafficSettings
from skerry.robot.berth_yielding import Turns
from skerry.robot.traffic import TrafficNavigator
from skerry.transfer import ChassisVehicle
from skerry.transfer.hardware import Lift
from tests.contexts import context_of
from tests.vehicles import habits
from tests.vehicles.habits import having
from tests.vehicles.rigs import Wired
from tests.vehicles.virtual_agv import Agv, place_of


def floor_of(*rows):
    return parse_floor(map_text(rows))


AISLE = floor_of("E" + "." * 39 + "S")
RING = floor_of("E" + "." * 14 + "S", *["." + "@" * 14 + "."] * 10, "." * 16)


@pytest.mark.parametrize("kind", [Agv, having(version=3), having(habits.IgnoresRequests)])
def test_a_route_is_released_a_few_metres_at_a_time_and_driven_without_a_stop(kind):
    wired, released_m = Wired(kind, AISLE, delay_s=0.2), []

    def is_there(pose):
        released_m.extend(abs(place_of(node) - wired.agv.at) for node in wired.agv.nodes[-1:])
        return pose.done

    assert wired.run(40, 40 / Agv.speed_m_s + 2.5, is_there)
    assert max(released_m) <= 9
    assert [order["orderUpdateId"] for order in wired.agv.orders] == list(range(9))


def test_a_vehicle_whose_robot_hangs_stops_within_those_metres():
    wired = Wired(Agv, AISLE)
    wired.run(40, 5)
    at = wired.agv.at
    for _ in range(300):
        wired.tick(wired.now + 0.1)
    assert 0 < abs(wired.agv.at - at) <= 9


@pytest.mark.parametrize("start", range(10))
def test_a_vehicle_that_replaces_its_base_cuts_no_corner(start):
    wired = Wired(having(habits.ReplacesItsBase), RING, at=complex(start))
    assert wired.reach(RING.cell_at(15, 10))
    assert all(at.imag == 0 or at.real == 15 for at in wired.agv.trail)


def test_a_new_goal_that_lies_ahead_needs_no_cancel():
    wired = Wired(Agv, AISLE)
    wired.run(40, 3)
    assert wired.reach(30) and wired.agv.at == 30
    assert not wired.agv.times_of("cancelOrder")


def test_a_route_that_the_robot_has_chosen_is_kept_to():
    wired = Wired(Agv, RING)
    long_way = (*range(0, 176, 16), *range(176, 191), *range(191, 0, -16))
    assert wired.reach(long_way) and wired.agv.at == 15
    assert -11j in wired.agv.trail


@pytest.mark.parametrize("stops_m", [0.6, 2.4])
@pytest.mark.parametrize("kind", [Agv, having(habits.IgnoresRequests, habits.IgnoresUpdates)])
def test_a_vehicle_is_led_round_a_place_where_it_makes_no_headway(kind, stops_m):
    wired = Wired(kind, RING)

    def is_in_the_way(at):
        return abs(at - 8) < min(stops_m, abs(wired.agv.at - 8))

    wired.agv.is_in_the_way = is_in_the_way
    assert wired.reach(15, within_s=60)
    assert wired.reach(0, within_s=30), "it doesn't turn straight back to that place"


def test_one_that_is_stopped_short_of_the_middle_of_its_cell_turns_where_it_is():
    wired = Wired(Agv, floor_of("E" + "." * 10 + "S", "@" * 5 + "." * 7))
    wired.agv.is_in_the_way = lambda at: 5.7 < at.real < 7 and at.imag > -0.5
    assert wired.reach(11)


def test_one_whose_only_way_is_blocked_is_named_gets_few_orders_and_goes_on_once_that_is_cleared():
    wired = Wired(Agv, AISLE)
    wired.agv.is_in_the_way = lambda at: at.real > 10
    wired.run(40, 2400)
    assert (wired.pose.stalled, wired.pilot.fault()) == (True, "no_headway")
    assert len(wired.agv.orders) < 25 and max(wired.agv.times_of("cancelOrder")) < 2000
    wired.agv.is_in_the_way = lambda at: False
    assert wired.reach(40) and wired.pilot.fault() is None


def test_one_that_is_blocked_on_both_ways_is_not_sent_to_and_fro_for_ever():
    wired = Wired(Agv, RING)
    wired.agv.is_in_the_way = lambda at: abs(at - 15) < 2.5
    wired.run(15, 3000)
    assert wired.pose.stalled and max(wired.agv.times_of("order")) < 2500


def test_one_that_refuses_all_is_named_within_seconds_and_tried_again_after_a_person_has_had_it(caplog):
    wired = Wired(having(objection_to=lambda agv, order: "noMap" * (agv.now < 2400)), AISLE)
    wired.run(40, 8)
    assert wired.pilot.fault() == "refuses" and "noMap" in caplog.records[-1].why
    wired.run(40, 2500)
    assert len(wired.agv.orders) == 20
    wired.agv.mode = "MANUAL"
    wired.run(40, 1)
    wired.agv.mode = "AUTOMATIC"
    assert wired.reach(40)


@pytest.mark.parametrize("start", [5, 0])
def test_a_vehicle_has_its_stations_heading_before_it_lifts(start):
    faced = []
    wired = Wired(Agv, AISLE, at=complex(start), on_lift=lambda *_: faced.append(wired.agv.theta))
    wired.pilot.on_plan(AISLE, {0: math.radians(270)})
    assert wired.reach(0) and wired.reach(Lift("7", "pick", 0, "induct-0"))
    assert faced == [pytest.approx(-math.pi / 2)]


class SolidRobot:
    """Its vehicle stops for the others, as a real one's scanner would make it."""

    def __init__(self, floor, equipment, number, at, fleet, kind=Agv):
        self.wired, self.floor, self.trips, self.state = Wired(kind, floor, at), floor, number % 2, None
        agv = self.wired.agv
        agv.is_in_the_way = lambda to: any(
            abs(other.wired.agv.at - to) < min(0.9, abs(other.wired.agv.at - agv.at))
            for other in fleet
            if other is not self
        )
        context = context_of(number, floor, 1.0, b"", Random(number), float, Mock(), equipment=equipment)
        self.vehicle = ChassisVehicle(context, self.wired.pilot, Mock(), self.wired.memory)
        self.navigator = TrafficNavigator(context, self.vehicle)

    def step(self, now):
        self.wired.tick(now)
        states = self.vehicle.step(now)
        self.state = self.navigator.locate(states[-1]) if states else self.state
        turns = Turns(parking=False, stands=False, asked=False, awaited=True)
        stops = self.floor.inducts[0], self.floor.ejects[0]
        if states or now >= self.navigator.due:
            while (
                self.navigator.steer(self.state, stops[self.trips % 2], turns, now)
                and self.vehicle.end.pose.done
            ):
                self.trips += 1


def shuttle(count, for_s):
    floor = floor_of(*["." * 24] * 2, "..E" + "." * 18 + "S..", *["." * 24] * 7)
    equipment, fleet = Equipment(traffic=TrafficSettings(line=3)), []
    fleet += [SolidRobot(floor, equipment, n, complex(6 + 2 * n, -8), fleet) for n in range(count)]
    for tick in range(10 * for_s):
        for robot in fleet:
            robot.step(tick / 10)
    return fleet, layout_of(floor, equipment)


def test_a_solid_robots_vehicle_keeps_to_the_lanes():
    (robot,), layout = shuttle(1, 100)
    floor = robot.floor
    cells = [floor.cell_at(round(at.real), round(-at.imag)) for at in robot.wired.agv.trail]
    steps = [(a, b) for a, b in pairwise(cells) if a != b and 8 <= floor.xy(a)[0] <= 16]
    assert robot.trips >= 5 and all(layout.lanes[floor.ground.move(a, b), a] for a, b in steps)


def test_solid_robots_whose_vehicles_stop_for_each_other_all_get_through():
    fleet, _ = shuttle(6, 400)
    assert min(robot.trips for robot in fleet) >= 16, [robot.trips for robot in fleet]
