"""The search for contacts, on records that are written by hand."""

from math import pi, sqrt
from random import Random

import numpy as np
import pytest

from skerry_testbed.checker.evidence.contacts import find_contacts
from skerry_testbed.history import pose_rows
from skerry_testbed.history.pose_rows import COLUMNS, OFF_THE_FLOOR, PoseLog, stretches


def blocks_of(*rows, seconds=4):
    log, blocks = PoseLog(0.7), []
    for second in range(seconds):
        for row in sorted(rows, key=lambda row: row.get("t", 0)):
            if second <= row.get("t", 0) < second + 1:
                log.numbers.extend(row.get(column, 0) for column in COLUMNS)
        blocks.append(log.take(second + 1))
    return blocks


def pairs(*rows):
    return [(contact.one, contact.other) for contact in find_contacts(blocks_of(*rows))]


@pytest.mark.parametrize(("gap_m", "found"), [(0.002, []), (-0.0001, [(0, 1)])])
def test_corners_that_graze_for_a_moment_are_found(gap_m, found):
    """They overlap for 0.05 ms, at a time that is no multiple of anything."""
    x = 2 * 1.2345 + 1.4 + 2 * gap_m
    assert pairs({"body": 0, "y": -2 * 1.2345, "vy": 2}, {"body": 1, "x": x, "y": -0.0, "vx": -2}) == found


@pytest.mark.parametrize(("apart_m", "found"), [(0.85, []), (0.84, [(0, 1)])])
def test_a_turning_square_sweeps_its_corners(apart_m, found):
    turn = {"t": 1.01, "body": 0, "spin": 10 * pi}, {"t": 1.06, "body": 0, "heading": pi / 2}
    assert pairs({"body": 0}, *turn, {"body": 1, "x": apart_m}) == found


def test_squares_side_by_side_at_an_angle_are_apart():
    beside = {"body": 1, "x": -0.71 / sqrt(2), "y": 0.71 / sqrt(2), "heading": pi / 4}
    assert pairs({"body": 0, "heading": pi / 4}, beside) == []


def test_bodies_on_other_levels_or_off_the_floor_meet_nobody():
    towed = {"t": 0.9, "body": 2, "x": 3, "level": OFF_THE_FLOOR}
    assert pairs({"body": 0, "vx": 2}, {"body": 1, "x": 5, "level": 1}, {"body": 2, "x": 3}, towed) == []


def test_a_body_that_is_on_the_floor_for_an_instant_is_found():
    comes = {"t": 1.01, "body": 1, "x": 0.5}
    assert pairs({"body": 0}, comes, comes | {"t": 1.02, "level": OFF_THE_FLOOR}) == [(0, 1)]


def test_a_lasting_touch_is_one_contact_and_a_later_one_another(monkeypatch):
    monkeypatch.setattr(pose_rows, "_SAMPLES", 1)
    away, back = {"t": 1.5, "body": 1, "x": 9}, {"t": 3.5, "body": 1, "x": 0.5}
    assert pairs({"body": 0}, {"body": 1, "x": 0.5}, away, back) == [(0, 1), (0, 1)]


def test_it_finds_every_pair_in_which_fine_samples_show_a_corner_inside_the_other():
    rng, times = Random(1), np.arange(0, 4, 0.002)
    spans = {"x": 9, "y": 9, "heading": pi, "vx": 2, "vy": 2, "ax": 1, "ay": 1, "spin": 3}
    rows = [
        {"body": body} | {key: rng.uniform(-most, most) for key, most in spans.items()} for body in range(40)
    ]
    (stretch,) = stretches(blocks_of(*rows), 0)
    poses = [stretch.poses(np.full(len(times), body), times) for body in range(40)]

    def reaches_into(one, other, half_m):
        (x, y, heading), (its_x, its_y, its_heading) = poses[one], poses[other]
        corners = 0.35 * sqrt(2) * np.exp(1j * (heading + np.arange(1, 8, 2)[:, None] * pi / 4))
        local = (x - its_x + 1j * (y - its_y) + corners) * np.exp(-1j * its_heading)
        return (np.maximum(abs(local.real), abs(local.imag)) < half_m).any()

    def sampled(half_m):
        both_ways = ((one, other) for one in range(40) for other in range(40) if one != other)
        return {(min(pair), max(pair)) for pair in both_ways if reaches_into(*pair, half_m)}

    assert len(sampled(0.35)) > 20 and sampled(0.35) <= set(pairs(*rows)) <= sampled(0.37)
