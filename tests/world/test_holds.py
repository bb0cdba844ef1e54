"""The rules by which solid vehicles take and free cells."""

import math
from itertools import accumulate, pairwise
from random import Random

import numpy as np
import pytest
from scipy.spatial.distance import pdist

from skerry.floors.grid import Grid
from skerry_testbed.history.hold_rows import Change, rows_of
from skerry_testbed.world.holds import Holds
from skerry_testbed.world.leg import Leg
from skerry_testbed.world.motion import phases_of
from skerry_testbed.world.physical_events import Trip

SIDE = 12
NORTH, WEST, EAST, SOUTH = STRIDES = -SIDE, -1, 1, SIDE


def at(x, y):
    return y * SIDE + x


def way(cell, *strides):
    return list(accumulate(strides, initial=cell))[1:]


def holds_of(*cells, top=1.0, accel=0.0, turn_s=0.0, sense_s=0.2, sight=1.0, seed=1):
    legs = [Leg(top, accel) for _ in cells]
    return Holds(
        Grid(np.ones((SIDE, SIDE), bool)),
        cells,
        legs,
        turn_s=turn_s,
        sense_s=sense_s,
        sight_steps=sight,
        rng=Random(seed),
    )


def record(holds, until_s, change=Change.HOLD):
    """Since the last call, without the cells on which they started."""
    rows = rows_of([holds.log.take(holds.advance(until_s))]).tolist()
    return [(round(t, 2), robot, cell) for t, kind, robot, cell in rows if kind == change and t > 0]


def test_a_vehicle_holds_each_cell_just_in_time_and_frees_it_on_the_middle_of_the_next():
    holds = holds_of(at(0, 0))
    holds.follow(0, way(at(0, 0), EAST, EAST), 1.0)
    rows = rows_of([holds.log.take(holds.advance(9.0))]).tolist()
    assert [(round(t, 2), Change(change).name, cell) for t, change, _, cell in rows] == [
        (0.0, "HOLD", 0),
        (1.0, "BOUND", 2),
        (1.2, "HOLD", 1),
        (2.2, "FREE", 0),
        (2.2, "HOLD", 2),
        (3.2, "FREE", 1),
        (3.2, "UNBOUND", 2),
    ]


@pytest.mark.parametrize(("accel", "turn_s"), [(0, 0), (2, 0.5), (0.3, 0.1), (0, 1), (5, 0)])
@pytest.mark.parametrize("seed", range(4))
def test_a_lone_vehicle_is_where_a_ghost_was_one_sensing_earlier(accel, turn_s, seed):
    rng = Random(seed)
    moves = [0] * 3 + [move for move in (2, 3, 1, 0, 2) for _ in range(rng.randint(1, 2 if move < 2 else 4))]
    phases = phases_of(Trip(0.2, 0, at(3, 6), bytes(moves), 0.0, 1.5), accel, turn_s)
    holds = holds_of(at(3, 6), top=1.5, accel=accel, turn_s=turn_s)
    holds.follow(0, way(at(3, 6), *(STRIDES[move] for move in moves)), 0.0)
    for now in np.arange(0.0, phases[-1].start_s + 1, 0.037):
        ghost = [phase for phase in phases if phase.start_s <= now][-1]
        assert holds.vehicles[0].leg.done_at(holds.advance(now)) == pytest.approx(
            ghost.done_at(now), abs=1e-6
        )


def test_sensing_is_free_while_it_turns_and_turning_back_is_two_quarter_turns():
    holds = holds_of(at(5, 5), turn_s=0.5)
    holds.follow(0, [at(5, 6)], 0.0)
    assert record(holds, 9) == [(1.0, 0, at(5, 6))]


def test_it_finishes_a_turn_that_it_has_begun():
    holds = holds_of(at(5, 5), turn_s=1.0)
    holds.follow(0, [at(6, 5)], 0.0)
    holds.follow(0, [at(5, 4)], 0.5)
    assert record(holds, 9) == [(2.0, 0, at(5, 4))]


def test_it_waits_for_a_held_cell_and_asks_once_that_is_freed():
    holds = holds_of(at(0, 0), at(1, 0))
    holds.follow(0, [at(1, 0)], 0.0)
    holds.follow(1, [at(2, 0)], 10.0)
    assert record(holds, 20) == [(10.2, 1, at(2, 0)), (11.4, 0, at(1, 0))]


def test_of_two_requests_the_earlier_wins():
    holds = holds_of(at(0, 1), at(1, 0))
    holds.follow(1, [at(1, 1)], 1.0)
    holds.follow(0, [at(1, 1)], 1.11)
    assert record(holds, 99) == [(1.2, 1, at(1, 1))]


def test_requests_close_together_both_fail_and_are_repeated_after_a_random_wait():
    grants = []
    for seed in range(200):
        holds = holds_of(at(0, 1), at(1, 0), seed=seed)
        holds.follow(1, [at(1, 1)], 1.0)
        holds.follow(0, [at(1, 1)], 1.09)
        grants += record(holds, 99)
    times = sorted(t for t, _, _ in grants)
    assert len(grants) == 200 and {robot for _, robot, _ in grants} == {0, 1}
    # A failure, a wait of up to 0.6 s, and a second request. Some tie again.
    assert 1.4 <= times[0] < 1.45 and times[120] <= 2.0 < times[-1]


def test_with_no_sensing_time_there_are_no_ties():
    holds = holds_of(at(0, 1), at(1, 0), sense_s=0.0)
    holds.follow(0, [at(1, 1)], 1.0)
    holds.follow(1, [at(1, 1)], 1.0)
    assert record(holds, 9) == [(1.0, 0, at(1, 1))]


def test_nothing_breaks_a_deadlock():
    holds = holds_of(at(0, 0), at(3, 0))
    holds.follow(0, way(at(0, 0), *[EAST] * 4), 0.0)
    holds.follow(1, way(at(3, 0), *[WEST] * 3), 0.0)
    holds.advance(1e6)
    assert [holds.stands_on(robot, 1e6) for robot in (0, 1)] == [at(1, 0), at(2, 0)]
    assert holds.next_s == math.inf


def test_a_new_route_replaces_only_the_cells_that_are_not_held():
    holds = holds_of(at(0, 11), top=2.0, accel=1.0)
    holds.follow(0, way(at(0, 11), *[NORTH] * 11), 0.0)
    holds.advance(3.0)
    held = list(holds.vehicles[0].held)
    holds.follow(0, [held[-1] + EAST], 3.0)
    assert len(held) > 2 and [cell for _, _, cell in record(holds, 99, Change.FREE)][-len(held) :] == held
    assert holds.stands_on(0, 99) == held[-1] + EAST


def test_sight_shows_a_vehicle_that_stands_or_is_stopping_but_not_one_that_drives_by():
    holds = holds_of(at(5, 5), at(4, 11), at(6, 11), at(6, 6), accel=1.0)
    holds.follow(1, way(at(4, 11), *[NORTH] * 11), 0.0)
    assert {holds.sight(0, now) for now in np.arange(0, 15, 0.05)} == {()}  # (6, 6) is more than 1 m away
    holds.follow(3, [at(6, 5)], 20.0)
    holds.changed.clear()
    assert holds.sight(0, 21.1) == () and 0 not in holds.changed
    assert holds.sight(0, 21.3) == (at(6, 5),) and 0 in holds.changed and holds.stands_on(3, 21.3) is None


def test_sight_does_not_wrap_round_the_floors_edge():
    holds = holds_of(at(0, 1), at(SIDE - 1, 0), at(2, 1), sight=2.0)
    assert holds.sight(0, 0.0) == (at(2, 1),)


def test_an_emergency_stop_halts_it_between_two_cells_and_it_keeps_both():
    holds = holds_of(at(0, 0))
    holds.follow(0, way(at(0, 0), EAST, EAST), 0.0)
    holds.freeze(True, 0.5)
    assert holds.positions(50.0)[0].tolist() == [[pytest.approx(0.3)], [0.0]]
    assert holds.stands_on(0, 50.0) is None and not holds.is_free(at(1, 0), 50.0)
    holds.freeze(False, 50.0)
    assert record(holds, 99, Change.FREE) == [(50.7, 0, at(0, 0)), (51.7, 0, at(1, 0))]


def test_it_stays_while_it_is_loaded_even_if_it_had_asked():
    holds = holds_of(at(0, 1))
    holds.follow(0, [at(0, 0)], 1.0)
    holds.stay(0, 4.0, 1.1)
    assert record(holds, 9) == [(4.0, 0, at(0, 0))]


def test_towing_frees_the_way():
    holds = holds_of(at(0, 0), at(1, 0))
    holds.follow(0, [at(1, 0)], 0.0)
    holds.tow(1, 5.0)
    assert holds.stands_on(1, 5.0) is None and holds.sight(1, 5.0) == ()
    holds.put_back(1, at(1, 1), 8.0)
    assert record(holds, 9) == [(5.2, 0, at(1, 0)), (8.0, 1, at(1, 1))]


def random_way(rng, cell):
    cells = [cell]
    for _ in range(rng.randint(0, 3)):
        stride = rng.choice(STRIDES)
        for _ in range(rng.randint(1, 6)):
            x, y = cells[-1] % SIDE + (stride if abs(stride) == 1 else 0), (cells[-1] + stride) // SIDE
            if 0 <= x < SIDE and 0 <= y < SIDE:
                cells.append(cells[-1] + stride)
    return cells[1:]


def crowd(seed, look=None, seconds=40):
    """Vehicles of many speeds get random orders and faults. `look` is called 50 times a second."""
    rng = Random(seed)
    accel, turn_s = rng.choice((0, 0.5, 2)), rng.choice((0, 0.1, 0.5))
    cells = rng.sample(range(SIDE**2), rng.choice((5, 20, 50)))
    legs = [Leg(rng.uniform(0.5, 3), accel) for _ in cells]
    sense_s = rng.choice((0, 0.2, 0.2, 1))
    holds = Holds(
        Grid(np.ones((SIDE, SIDE), bool)),
        cells,
        legs,
        turn_s=turn_s,
        sense_s=sense_s,
        sight_steps=1,
        rng=Random(seed),
    )
    for tick in range(50 * seconds):
        now, vehicle, dice = tick / 50, rng.choice(holds.vehicles), rng.random()
        if dice < 0.003 or (tick % 100 == 0 and dice < 0.9):
            holds.freeze(dice < 0.003, now)
        elif dice < 0.2 and holds.advance(now) and not vehicle.held:
            holds.put_back(vehicle.robot, next(c for c in range(SIDE**2) if holds.is_free(c, now)), now)
        elif dice < 0.01 and vehicle.held:
            holds.tow(vehicle.robot, now)
        elif dice < 0.02 and holds.stands_on(vehicle.robot, now) is not None:
            holds.stay(vehicle.robot, now + 1, now)
        elif dice < 0.2 and vehicle.held:
            holds.follow(vehicle.robot, random_way(rng, vehicle.last), now)
        if look:
            look(holds, now)
    return rows_of([holds.log.take(holds.advance(seconds))]).tolist()


@pytest.mark.parametrize("seed", range(24))
def test_in_a_random_crowd_no_cell_has_two_holders_no_bodies_touch_and_all_can_stop(seed):
    before = {}

    def look(holds, now):
        xy = holds.positions(now)[0].T
        there = [vehicle for vehicle in holds.vehicles if vehicle.held]
        # Bodies are squares as wide as a cell.
        assert pdist(xy[[vehicle.robot for vehicle in there]], "chebyshev").min(initial=1) >= 1 - 1e-9
        for vehicle in there:
            leg, held = vehicle.leg, vehicle.held
            done, speed = leg.done_at(now), leg.speed_at(now)
            assert speed <= leg.top + 1e-9
            assert done + (speed**2 / (2 * leg.accel) if leg.accel else 0) <= leg.end + 1e-9
            assert len({b - a for a, b in pairwise(held)}) <= 1
            cells = np.array([(cell % SIDE, cell // SIDE) for cell in held])
            assert np.all(cells.min(0) - 1e-9 <= xy[vehicle.robot])
            assert np.all(xy[vehicle.robot] <= cells.max(0) + 1e-9)
            if leg in before and leg.end_s < math.inf:  # no jumps, but for an emergency stop
                assert -1e-9 <= done - before[leg][0] <= leg.top / 50 + 1e-9
                assert not leg.accel or abs(speed - before[leg][1]) <= leg.accel / 50 + 1e-9
            before[leg] = done, speed

    holders, taken = {}, 0
    for _, change, robot, cell in crowd(seed, look, seconds=20):
        if change == Change.HOLD:
            assert cell not in holders
            holders[cell], taken = robot, taken + 1
        elif change == Change.FREE:
            assert holders.pop(cell) == robot
    assert taken > len(holders)


@pytest.mark.parametrize("seed", range(6))
def test_what_happens_does_not_depend_on_how_often_anyone_looks(seed):
    assert crowd(seed) == crowd(seed, lambda holds, now: holds.positions(now + 0.013))
