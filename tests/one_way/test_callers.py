"""Each user of a distance takes it in the direction in which the robot drives.

On `RING`, the drive from the belt to the chute is 10 m, and the drive back is 90 m.
"""

from random import Random
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from skerry.auction.trip_times import Trips, nearest
from skerry.floors import guard
from skerry.floors.floor import map_text, parse_floor
from skerry.floors.travel_times import TravelTimes
from skerry.induct import InductConfig
from skerry.induct.outcomes.trip_allowances import TripAllowances
from skerry.model.equipment import BatteryModel, Equipment
from skerry.model.errors import BadInput
from skerry.model.ports import Label, VehicleState
from skerry.model.strategy import Availability
from skerry.robot import spare_charge
from skerry.robot.outcome_trip import OutcomeTrip
from skerry.robot.report_trip import ReportTrip
from skerry_testbed.baselines.cbba.bundle import CbbaBundle, Stop
from skerry_testbed.history.events import Setup
from skerry_testbed.world.load import Load
from skerry_testbed.world.physics import Physics
from tests.checker.test_undeliverable import HASTY, carried, given_up, paused
from tests.contexts import FixedPlan
from tests.induct import fake_site
from tests.one_way.rings import EJECT, INDUCT, ring, ring_rows
from tests.world.floors import fleet_setup_of

TOP = "E>>>>>>>>>S>>>>C"
RING = ring(TOP)
CHUTE, CHARGER = 10, 15
BODY = Equipment(accel_m_s2=1.0, turn_s=1.0)  # at 1 m/s, each leg takes 2 s more
IDEAL = Equipment()
LABEL = Mock(Label, induct=INDUCT, eject=EJECT)


def context_on(floor, equipment=IDEAL):
    travel = TravelTimes(floor, equipment)
    return SimpleNamespace(
        me=0,
        floor=floor,
        equipment=equipment,
        travel=travel,
        handling_s=0,
        recorder=Mock(),
        plan_port=FixedPlan(),
    )


def standing(cell, charge=1.0):
    return VehicleState(cell, None, 0.0, 1.0, None, False, False, charge=charge)


@pytest.mark.parametrize(("equipment", "there_s", "back_s"), [(IDEAL, 10, 90), (BODY, 12, 98)])
def test_the_times_there_and_back(equipment, there_s, back_s):
    travel = TravelTimes(RING, equipment)
    assert travel.from_induct_s(INDUCT, CHUTE, 1.0) == travel.from_inducts_s(CHUTE, 1.0)[0] == there_s
    assert travel.to_induct_s(CHUTE, INDUCT, 1.0) == travel.to_inducts_s(CHUTE, 1.0)[0] == back_s
    assert travel.round_trip_s(CHUTE, INDUCT, 1.0) == there_s + back_s


def test_a_bid_for_a_second_parcel_counts_the_first_ones_drive_to_its_chute():
    trips = Trips(context_on(RING), 5, 0.0, 1.0)
    assert trips.cost_s(INDUCT) == 95
    later = trips.after(LABEL)
    assert (later.free_in_s, later.cost_s(INDUCT)) == (105, 195)


def test_the_nearest_station_is_the_one_ahead():
    assert nearest(ring("E>>>>>>>>>E>S"), 1, 2) == [INDUCT + 1, INDUCT]


@pytest.mark.parametrize(("equipment", "errand_s"), [(IDEAL, 15), (BODY, 19)])
def test_the_guard_counts_the_drive_to_the_chute_and_on_to_a_charger(equipment, errand_s):
    assert guard.longest_errand_s(RING, equipment, 0.0, INDUCT, 1.0) == errand_s


def test_a_robot_just_past_a_station_needs_the_charge_for_a_whole_round():
    battery = BatteryModel(run_s=1000, plug_s=0)
    context, charge = context_on(RING, Equipment(battery=battery)), battery.reserve + 0.05
    assert spare_charge.lasts_by_way_of(context, standing(CHUTE - 1, charge), EJECT, 0)
    assert not spare_charge.lasts_by_way_of(context, standing(CHUTE + 1, charge), EJECT, 0)


def test_a_trip_to_ask_about_a_parcel_is_announced_as_one_round():
    trip = OutcomeTrip(context_on(RING), Mock(), LABEL)
    trip.on_hold(standing(CHUTE), 0.0, 0.0)
    assert trip.away_s == 1.5 * 100 + 2 * 20


def test_a_report_is_taken_to_the_station_ahead():
    trip = ReportTrip(context_on(ring("E>S>>>>>>>E")), LABEL, standing(2), 100.0)
    assert trip.station(standing(2), 0.0) == INDUCT + 1


def test_a_robot_moves_off_a_station_to_the_nearest_cell_ahead():
    floor = ring(">>EES")
    assert floor.off_the_stations(2) == floor.nearest_plain_cell(2, floor.reachable) == 5
    assert floor.beside(4) == 5


def test_a_robot_steps_aside_into_no_cell_that_it_cannot_leave_and_if_possible_where_it_can_come_back():
    floor = parse_floor(map_text(["@^@@", "<E>.", "@..S"]))
    assert floor.xy(floor.beside(floor.inducts[0])) == (1, 2)
    assert floor.reachable.nonzero()[0].tolist() == [5, 6, 7, 9, 10, 11]
    starts = fleet_setup_of(floor.rows(), "fleet.robots = 50").start_cells
    assert set(starts) == {5, 6, 7, 9, 10, 11}


@pytest.mark.parametrize(("top", "overdue"), [("EEE>>>>>>>SS", True), ("SS>>>>>>>>EEE", False)])
def test_a_parcel_is_overdue_by_the_drive_to_its_chute(top, overdue, monkeypatch):
    monkeypatch.setattr(fake_site, "parse_floor", lambda text: ring(top, around=400))
    site = fake_site.FakeSite()
    site.submit("p")
    site.run(1)
    site.pause(0)
    site.run(100)
    status = site.status("p", fake_site.FIRST)
    assert (status.state, status.overdue) == ("picked_up", overdue)


def test_a_late_carrier_is_allowed_its_way_back_a_round_to_ask_and_a_detour():
    context = context_on(RING)
    context.robots = [0]
    allowances = TripAllowances(context, Mock(owner=INDUCT, rows={}), InductConfig(hosts={}))
    row = Mock(eject=EJECT, carrier=0, speed_m_s=1.0)
    assert [allowances.drive_s(row, **how) for how in ({}, {"back": True}, {"to_ask": True})] == [10, 90, 100]
    assert allowances.detour_late_at(row, 0.0) == allowances.timer(99 + 10, 0.0).late_at


def test_a_carrier_that_has_no_route_yet_is_free_after_the_drive_to_its_chute(monkeypatch):
    monkeypatch.setattr(fake_site, "parse_floor", lambda text: ring("EEE>>>>>>>SS", around=400))
    site = fake_site.FakeSite()
    told = site.bidders[0].on_availability = Mock()
    site.submit("p")
    site.run(1)
    assert 5 < max(call.args[0].free_in_s for call in told.call_args_list) <= 5 + 2 * fake_site.HANDLING_S


@pytest.mark.parametrize(("top", "broken"), [("E>S", HASTY), ("S>E", set())])
def test_the_checker_allows_for_the_drive_to_the_chute(top, broken):
    """A pause of 6 s explains a late carrier only if its drive took nearly all of the station's patience."""
    setup = Setup("s", 1, "a", "sim", 3, ring_rows(top), scenario={"fleet": {"speed_m_s": [1, 1]}}, t=0)
    assert carried(setup, given_up("carrier_lost"), *paused(0, 10, 16)) == broken


def test_textbook_cbba_prices_a_second_task_after_the_first_ones_drive_to_its_chute():
    stop = Stop(SimpleNamespace(induct=0), 0, 0, CHUTE)
    availability = Availability(0, 1.0, 0, 0.0, False, True)
    assert CbbaBundle(context_on(RING))._pickups_s([stop, stop], availability) == [0, 100]


def test_a_loads_reach_is_measured_from_the_belt():
    rows = ring_rows("S>E>>>>S")
    arrivals = Load(fleet_setup_of(rows, "[[burst]]\ntasks = 20\nreach_m = 5")).arrivals
    assert {arrival.eject for arrival in arrivals} == {EJECT + 1}
    with pytest.raises(BadInput, match="expected at least 5"):
        Load(fleet_setup_of(rows, "[[burst]]\nreach_m = 4"))


@pytest.mark.parametrize("body", ["", "fleet.accel_m_s2 = 0.5\nfleet.turn_s = 0.7"])
def test_an_emulated_vehicle_that_is_sent_back_and_forth_only_ever_drives_on(body):
    rng, fleet_setup = Random(1), fleet_setup_of(ring_rows("E>S", around=20), body, [(1, 0)])
    floor, physics, cells = fleet_setup.floor, Physics(fleet_setup, lambda fact: None), [1]
    for tick in range(2000):
        if tick % 13 == 0:
            physics.drive(0, rng.choice(floor.reachable.nonzero()[0].tolist()), tick / 10)
        if (cell := physics.motion.cell(0, tick / 10)) != cells[-1]:
            assert floor.may_move(cells[-1], cell)
            cells.append(cell)
    assert len(cells) > 100
