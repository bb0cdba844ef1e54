"""The safe speeds, held against the test world's vehicles. The checker finds their contacts."""

from cmath import rect
from itertools import pairwise
from math import inf, pi, radians, sin
from random import Random

import numpy as np
import pytest
from msgspec.structs import replace

from skerry.model.safe_speeds import SafeSpeeds
from skerry.model.scanner import Scanner
from tests.world.scanner_floor import EXACT, OPEN, ScannerFloor, at

TOP_M_S, ACCEL_M_S2, CROSSING = 1.5, 2.0, 8 + 8j
SHEETS = {
    "usual": {},
    "no warning field": {"warning_field": False},
    "slow to stop": {
        "warning_field": False,
        "response_s": 0.2,
        "brake_m_s2": 1.5,
        "side_m": 0.05,
        "front_m": 0.6,
    },
    "short field": {"warning_field": False, "front_m": 0.15, "side_m": 0.2, "body_m": 0.6},
}


def filled(**sheet):
    """The bodies fill their square, unless the sheet says otherwise."""
    return Scanner(**{"least_body_m": sheet.get("body_m", 0.7), **sheet})


def point(place, limit_m_s=inf, **edge):
    return at(place.real, place.imag, limit_m_s, **edge)


def along(heading, stretches):
    """The points of a straight way. They name cells that share a side, as the test world demands."""
    points = [point(CROSSING - rect(stretches[0][0], heading))]
    for (from_m, _), (to_m, limit_m_s) in pairwise(stretches):
        for metres in np.linspace(from_m, to_m, 2 + int(4 * (from_m - to_m)))[1:].tolist():
            new, last = point(CROSSING - rect(metres, heading), limit_m_s), points[-1].cell
            in_the_last_row = last - last % OPEN.width + new.cell % OPEN.width
            points.append(new if in_the_last_row == last else replace(new, cell=in_the_last_row))
    return points


def meet(sheet, *ways, seed=0):
    """Each way is a delay, a heading, and stretches as (metres before the crossing, limit up to there).
    Says whether the vehicles touch."""
    starts = [CROSSING - rect(stretches[0][0], heading) for _, heading, stretches in ways]
    cells = [complex(round(start.real), round(start.imag)) for start in starts]
    floor = ScannerFloor(*((cell.real, cell.imag) for cell in cells), seed=seed, **sheet, **EXACT)
    for robot, (_, heading, _) in enumerate(ways):
        floor.order(robot, [point(cells[robot]), point(starts[robot], facing_rad=-heading)])
    floor.run(5)
    assert not floor.contacts and all(floor.progress(robot).is_idle for robot in range(2))
    for robot, (delay_s, heading, stretches) in sorted(enumerate(ways), key=lambda way: way[1][0]):
        floor.run(5 + delay_s - floor.now)
        floor.order(robot, along(heading, stretches), 2)
    floor.run(20)
    return bool(floor.contacts)


def contacts_at_a_crossing(sheet, degrees, tries, change=lambda creep: creep):
    """The other vehicle comes at any time and speed. The errors of position are at their worst."""
    rng, angle, scanner = Random(degrees), radians(degrees), filled(**sheet)
    creep = change(SafeSpeeds(scanner, TOP_M_S, ACCEL_M_S2).creep(angle))
    touched = 0
    for seed in range(tries):
        off_m = rng.choice((-2, 2)) * scanner.position_error_m / sin(angle)
        speed_m_s = rng.choice((TOP_M_S, TOP_M_S, rng.uniform(0.3, TOP_M_S)))
        creeping = [(creep.from_m + off_m, inf), (creep.to_m + off_m, creep.limit_m_s)]
        start_m, creep_s = rng.uniform(6, 7), (creep.from_m - creep.to_m) / creep.limit_m_s
        # The creep begins after about 1.3 s. The other reaches the place where it begins at about that time.
        meets_s = 1.3 + rng.choice((rng.uniform(-1, 1.5), creep_s + rng.uniform(-0.5, 1.5)))
        lead_s = (start_m - creep.from_m) / speed_m_s + speed_m_s / 4 - meets_s
        across = (max(lead_s, 0), angle, [(creep.from_m + 1, inf), *creeping, (-5, inf)])
        touched += meet(sheet, across, (max(-lead_s, 0), 0.0, [(start_m, inf), (-6, speed_m_s)]), seed=seed)
    return touched


def contacts_head_on(sheet, one_m_s, other_m_s, tries):
    rng = Random(0)
    ways = ((0.0, one_m_s), (pi, other_m_s))
    return sum(
        meet(sheet, *((0, heading, [(rng.uniform(0.55, 2), inf), (-4, limit)]) for heading, limit in ways))
        for _ in range(tries)
    )


@pytest.mark.parametrize("sheet", SHEETS.values(), ids=SHEETS)
def test_a_vehicle_that_creeps_is_never_touched_at_any_angle(sheet):
    assert not any(contacts_at_a_crossing(sheet, degrees, 25) for degrees in (20, 45, 90, 100, 135, 160))


@pytest.mark.parametrize("degrees", [30, 60, 90, 120, 150])
def test_smaller_bodies_touch_at_a_creep_for_full_squares_and_not_at_their_own(degrees):
    sheet = {"warning_field": False, "least_body_m": 0.35}
    for_squares = SafeSpeeds(filled(warning_field=False), TOP_M_S, ACCEL_M_S2).creep(radians(degrees))
    assert degrees > 90 or contacts_at_a_crossing(sheet, degrees, 100, lambda _: for_squares)
    assert not contacts_at_a_crossing(sheet, degrees, 100)


def test_a_data_sheet_that_states_no_least_size_allows_for_bodies_of_half_the_square():
    stated, unstated = (
        SafeSpeeds(one, TOP_M_S, ACCEL_M_S2) for one in (Scanner(least_body_m=0.35), Scanner())
    )
    assert stated.creep() == unstated.creep() == pytest.approx((0.84, 0.31, 0.19), abs=0.005)


@pytest.mark.parametrize(
    ("degrees", "change"),
    [
        (90, lambda creep: creep._replace(limit_m_s=2 * creep.limit_m_s)),
        (60, lambda creep: SafeSpeeds(filled(), TOP_M_S, ACCEL_M_S2).creep()),
        (135, lambda creep: creep._replace(to_m=creep.from_m - 0.3)),
    ],
    ids=["too fast", "as at a right angle", "only through the margin"],
)
def test_a_creep_that_breaks_a_rule_is_touched(degrees, change):
    assert contacts_at_a_crossing(SHEETS["no warning field"], degrees, 60, change)


@pytest.mark.parametrize("sheet", SHEETS.values(), ids=SHEETS)
def test_vehicles_that_meet_head_on_touch_only_above_their_limits(sheet):
    speeds = SafeSpeeds(Scanner(**sheet), TOP_M_S, ACCEL_M_S2)
    assert not contacts_head_on(sheet, speeds.head_on_m_s, speeds.head_on_m_s, 30)
    assert not contacts_head_on(sheet, speeds.against_a_lane_m_s, TOP_M_S, 30)
    assert contacts_head_on(sheet, TOP_M_S, TOP_M_S, 30)


def test_the_usual_vehicle_creeps_through_the_margin_of_the_field_and_twice_its_error_either_side():
    creep = SafeSpeeds(filled(), TOP_M_S, ACCEL_M_S2).creep()
    assert creep == pytest.approx((0.84, 0.66, 0.19), abs=0.005)


def test_a_scanner_with_no_margin_allows_no_speed_and_a_slow_fleet_needs_no_limit():
    blind = SafeSpeeds(Scanner(side_m=0, front_m=0), TOP_M_S, ACCEL_M_S2)
    slow = SafeSpeeds(Scanner(), 0.2, ACCEL_M_S2)
    assert (blind.creep().limit_m_s, blind.head_on_m_s, blind.against_a_lane_m_s) == pytest.approx((0, 0, 0))
    assert slow.creep().limit_m_s == slow.head_on_m_s == slow.against_a_lane_m_s == 0.2
