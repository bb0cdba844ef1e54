"""What a scanner sees, at any angle."""

from cmath import rect
from math import inf, pi
from random import Random

import numpy as np
from pytest import approx

from skerry_testbed.world.squares import Square, Squares


def square_at(squares, number, place, heading, level=0, size=(0.7, 0.7)):
    square = Square(number, *size)
    square.x, square.y, square.level = place.real, place.imag, level
    square.face(heading)
    squares.put(square)
    return square


def test_the_gap_is_that_to_the_nearest_point_of_a_body_within_the_strip():
    rng, side = Random(1), np.linspace(-0.5, 0.5, 2001)
    unit = np.concatenate([(side + 0.5j) * 1j**quarter for quarter in range(4)])
    gaps = []
    for _ in range(500):
        squares, here = Squares(0.7, 3), rect(rng.uniform(0, 500), rng.uniform(-pi, pi))
        heading, its_heading, bearing = (rng.uniform(-pi, pi) for _ in range(3))
        there, ahead = here + rect(rng.uniform(1, 2.5), heading + bearing / 2), rect(1, heading)
        mine, its = ([rng.choice((0.7, rng.uniform(0.3, 0.7))) for _ in range(2)] for _ in range(2))
        me, outline = (
            square_at(squares, 0, here, heading, size=mine),
            unit.real * its[0] + 1j * unit.imag * its[1],
        )
        square_at(squares, 1, there, its_heading, size=its)
        square_at(squares, 2, here + 0.8 * ahead, heading, level=1)
        points = (there + outline * rect(1, its_heading) - here) / ahead - mine[0] / 2
        seen = points.real[(abs(points.imag) < mine[1] / 2 + 0.1) & (points.real > 0) & (points.real <= 1.5)]
        gaps.append(squares.gap(me, ahead.real, ahead.imag, 0.1, 1.5))
        assert gaps[-1] == approx(seen.min(initial=inf), abs=0.001)
    assert 100 < gaps.count(inf) < 400
