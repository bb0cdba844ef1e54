"""The vehicle that has only a scanner, with orders from a script."""

from itertools import product
from math import dist, pi

import numpy as np
import pytest
from pytest import approx

from skerry.model.orders import NO_ORDER, Point
from skerry_testbed.history.pose_rows import ACCURACY_M
from tests.world.scanner_floor import EXACT, ScannerFloor, at, line


def test_it_drives_its_base_by_its_data_sheet_and_stops_on_the_last_point():
    floor = ScannerFloor((2, 9), **EXACT)
    floor.order(0, [*line((2, 9), (2, 3)), *line((3, 3), (5, 3))])
    took_s = floor.run_until(lambda: floor.progress().passed == 9)
    assert took_s == approx((6 / 1.5 + 0.75) + 0.5 + (3 / 1.5 + 0.75), abs=0.11)
    assert floor.place() == (5, 3) and floor.progress().is_idle and floor.progress().heading_rad == approx(0)
    floor.run(1)
    assert floor.fleet.next_s == np.inf


def test_an_order_that_extends_the_base_in_time_costs_no_stop_and_may_be_repeated():
    floor = ScannerFloor((2, 9), **EXACT)
    floor.order(0, line((2, 9), (2, 6)))
    floor.run(1)
    for _ in range(2):
        floor.order(0, line((2, 7), (2, 3)), first=2)
    assert 1 + floor.run_until(lambda: floor.progress().is_idle) == approx(6 / 1.5 + 0.75, abs=0.06)
    assert (floor.place(), floor.progress().released) == ((2, 3), 6)


@pytest.mark.parametrize(
    ("order_id", "points", "first"),
    [(2, line((2, 7), (2, 5)), 0), (1, line((2, 7), (2, 5)), 2), (1, line((3, 8), (5, 8)), 1)],
    ids=["a new one elsewhere", "an update after a gap", "an update from another point"],
)
def test_an_order_that_does_not_join_on_is_refused(order_id, points, first):
    floor = ScannerFloor((2, 9), **EXACT)
    floor.order(0, line((2, 9), (2, 8)))
    floor.run(3)
    floor.order(0, points, order_id, first)
    floor.run(3)
    assert (floor.place(), floor.progress().order, floor.progress().refused) == ((2, 8), 1, order_id)


@pytest.mark.parametrize("points", [[at(2, 9), at(2, 7)], [Point(2, -5, at(2, 9).cell)], [at(2, 9, 0.0)]])
def test_an_order_that_leaves_the_tracks_or_allows_no_speed_is_a_bug(points):
    with pytest.raises(ValueError, match="not on the way"):
        ScannerFloor((2, 9)).order(0, points)


def test_orders_are_late_and_never_overtake_each_other():
    lags = set()
    for seed in range(30):
        floor = ScannerFloor((2, 14), seed=seed)
        for number in range(8):
            floor.order(0, line((2, 14 - number), (2, 13 - number)), first=number)
        floor.run(10)
        assert (floor.progress().passed, floor.progress().refused) == (8, NO_ORDER)
        times = np.arange(0.02, 0.5, 0.05)
        y = floor.recorded(0, times)[1]
        lags.add(round(times[np.argmax(y != y[0])] - 0.02, 2))
    assert lags == {0.1, 0.15, 0.2, 0.25, 0.3}


def test_a_cancel_stops_it_between_cells_and_it_can_reverse_from_there():
    floor = ScannerFloor((2, 9), **EXACT)
    floor.order(0, line((2, 9), (2, 3)))
    floor.run(1)
    floor.order(0, [], 2)
    assert floor.run_until(lambda: floor.progress().order == 2) == approx(0.75, abs=0.06)
    assert floor.place() == approx((2, 7.5), abs=0.01) and floor.progress().is_idle
    floor.order(0, [at(*floor.place()), at(2, 8, in_reverse=True)], 3)
    floor.run(1)
    assert floor.progress().speed_m_s == approx(-0.3)
    floor.run(2)
    assert floor.place() == (2, 8) and floor.progress().heading_rad == approx(pi / 2)


def test_it_is_down_to_an_edges_limit_before_that_edge():
    floor = ScannerFloor((2, 9), **EXACT)
    floor.order(0, [*line((2, 9), (2, 6)), at(2, 5.84), at(2, 5.66, 0.15), *line((2, 5), (2, 3))])
    floor.run(10)
    rows = -floor.recorded(0, np.arange(0, 10, 0.02))[1]
    speeds, on_the_edge = -np.diff(rows) / 0.02, (rows[:-1] <= 5.84) & (rows[1:] >= 5.66)
    assert speeds[on_the_edge] == approx(0.15, abs=0.02) and speeds.max() == approx(1.5, abs=0.02)
    assert on_the_edge.sum() * 0.02 == approx(0.18 / 0.15, abs=0.04)


def test_the_warning_field_stops_it_gently_and_it_goes_on_as_soon_as_the_way_is_clear():
    floor = ScannerFloor((2, 9), (2, 5), **EXACT)
    floor.order(0, line((2, 9), (2, 4)))
    floor.run(10)
    assert floor.place() == approx((2, 6), abs=0.003) and floor.fleet.next_s == np.inf
    assert floor.progress().is_barred and not floor.progress().field_violated
    floor.order(1, line((2, 5), (2, 1)))
    assert floor.run_until(lambda: floor.progress().driving) < 0.2
    floor.run(10)
    assert floor.place() == (2, 4) and not floor.protective_stops


def test_without_it_the_protective_field_stops_it_and_it_restarts_late():
    floor = ScannerFloor((2, 9), (2, 5), warning_field=False, **EXACT)
    floor.order(0, line((2, 9), (2, 4)))
    floor.run(10)
    assert floor.place()[1] - 5.7 == approx(0.25, abs=0.05) and set(floor.protective_stops) == {0}
    assert floor.progress().is_barred and floor.progress().field_violated
    floor.fleet.tow(1, floor.now)
    assert floor.run_until(lambda: floor.progress().driving) == approx(2, abs=0.06)


@pytest.mark.parametrize(("aside_m", "passes"), [(0.79, False), (0.81, True)])
def test_it_sees_only_a_strip_straight_ahead(aside_m, passes):
    floor = ScannerFloor((2, 9), (3, 5), **EXACT)
    floor.order(1, [at(3, 5), at(2 + aside_m, 5)])
    floor.run(2)
    floor.order(0, line((2, 9), (2, 2)))
    floor.run(10)
    assert floor.progress().is_idle == passes


def test_it_begins_no_turn_while_a_body_is_in_the_circle_that_it_would_sweep():
    floor = ScannerFloor((2, 12), (3, 8), **EXACT)
    floor.order(1, [at(3, 8), at(2.82, 8)])
    floor.order(0, [*line((2, 12), (2, 8)), at(1, 8)])
    floor.run(10)
    assert floor.place() == (2, 8) and floor.progress().is_barred and floor.progress().field_violated
    floor.order(1, [at(2.82, 8), at(3, 8, in_reverse=True)], first=1)
    floor.run(5)
    assert floor.place() == (1, 8) and not floor.contacts


def test_a_queue_reaches_the_middles_of_its_cells_and_turns_there_whatever_the_errors():
    for seed in range(20):
        floor = ScannerFloor(*((2, 8 + 2 * robot) for robot in range(4)), seed=seed)
        for robot in range(4):
            floor.order(robot, line((2, 8 + 2 * robot), (2, 2 + robot)))
        floor.run(15)
        assert [floor.fleet.stands_on(robot, floor.now) for robot in range(4)] == [
            at(2, 2 + robot).cell for robot in range(4)
        ]
        for robot in range(4):
            floor.order(robot, [at(2, 2 + robot), at(2, 2 + robot, facing_rad=0.0)], 2)
            floor.run(1.25)
        assert [floor.progress(robot).heading_rad for robot in range(4)] == approx([0] * 4)
        assert not (floor.contacts or floor.protective_stops)


def test_it_does_not_wait_for_a_neighbours_turn_which_no_scanner_can_see():
    floor = ScannerFloor((2, 8), (3, 8), **EXACT)
    floor.fleet.vehicles[1].err_by(-0.03, 0.0)
    for robot in range(2):
        floor.order(robot, [at(2 + robot, 8), at(2 + robot, 8, facing_rad=0.0)])
    floor.run(2)
    assert floor.contacts


def test_its_body_is_off_what_it_reports_by_up_to_its_error_and_the_record_follows_the_body():
    floor, errors, times, places = ScannerFloor((2, 14)), [], [], []
    floor.order(0, [*line((2, 14), (2, 2)), at(2.3, 1.2), at(3, 1), *line((4, 1), (14, 1))])
    for _ in range(500):
        floor.run(0.05)
        errors.append(dist(floor.place(), (floor.progress().x_m, -floor.progress().y_m)))
        times.append(floor.now), places.append(floor.place())
    assert floor.progress().is_idle and min(errors) < 0.01 and 0.019 < max(errors) <= 0.02 + 1e-9
    x, y, _ = floor.recorded(0, np.array(times) - 1e-7)
    assert np.hypot(*(np.array(places).T - (x, -y))).max() <= ACCURACY_M


def test_a_freeze_halts_it_at_once_and_it_keeps_its_base():
    floor = ScannerFloor((2, 9), **EXACT)
    floor.order(0, line((2, 9), (2, 3)))
    floor.run(2)
    floor.fleet.freeze(True, floor.now)
    halted = floor.place()
    floor.run(5)
    assert floor.place() == halted and -floor.recorded(0, np.array([6.0]))[1] == approx(halted[1], abs=1e-3)
    floor.fleet.freeze(False, floor.now)
    floor.run(5)
    assert floor.place() == (2, 3)


def test_no_body_is_put_where_a_vehicle_could_not_stop_for_it():
    for lead_s in np.arange(0, 4, 0.05).tolist():
        floor = ScannerFloor((2, 9), seed=1)
        floor.order(0, line((2, 9), (2, 2)))
        floor.run(lead_s)
        floor.fleet.block([at(2, 6).cell], floor.now)
        floor.run(10)
        assert not floor.contacts and not floor.fleet.is_free(at(2, 6).cell, floor.now)


def test_how_often_anyone_looks_makes_no_difference():
    def outcome(step_s):
        floor = ScannerFloor((2, 9), (6, 5))
        floor.order(0, line((2, 9), (2, 2)))
        floor.order(1, line((6, 5), (0, 5)))
        for _ in range(round(8 / step_s)):
            floor.run(step_s)
        return floor.place(0), floor.place(1), floor.protective_stops

    assert outcome(8) == outcome(0.01)


def contacts_at_a_blind_crossing(creep_m_s, margin_m=0.02, phases=150, **vehicle):
    """One vehicle creeps across a lane, along which another comes at full speed from each distance in turn.
    Their errors of position are at their worst, in either direction, which shifts the creep by 4 cm."""
    touched = 0
    for off_m, row in product((-0.04, 0.04), np.linspace(8.5, 12, phases).tolist()):
        floor = ScannerFloor((8, round(row)), (5, 5), **EXACT, **vehicle)
        creep = [at(7.2 - margin_m + off_m, 5), at(7.3 + margin_m + off_m, 5, creep_m_s)]
        floor.order(0, [at(8, round(row)), at(8, row, in_reverse=row > round(row))])
        floor.run(3)
        floor.order(0, [at(8, row), *line((8, round(row) - 1), (8, 0))], 2)
        floor.order(1, [*line((5, 5), (7, 5)), *creep, *line((8, 5), (10, 5))])
        floor.run(6)
        touched += len(floor.contacts)
    return touched


@pytest.mark.parametrize("warning_field", [True, False])
def test_a_vehicle_that_creeps_across_a_lane_is_never_touched_but_one_at_twice_the_speed_is(warning_field):
    assert contacts_at_a_blind_crossing(0.15, warning_field=warning_field) == 0
    assert contacts_at_a_blind_crossing(0.30, warning_field=warning_field) > 0


def test_the_record_is_true_of_a_stop_that_ends_just_as_a_tick_does():
    for ticks in range(1, 10):
        floor = ScannerFloor((2, 9), accel_m_s2=3.0, **EXACT)
        floor.order(0, line((2, 9), (2, 3)))
        floor.run(ticks * 0.05)
        floor.order(0, [], 2)
        floor.run(1)
        assert np.diff(floor.recorded(0, np.arange(0, floor.now, 0.01))[1]).min() >= -ACCURACY_M
