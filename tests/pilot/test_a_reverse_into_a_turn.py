"""A vehicle that backs up to one which turns in parts, each at the limit that a pilot gives it."""

from itertools import product
from math import pi

from skerry.model.equipment import Equipment
from skerry.model.safe_speeds import SafeSpeeds
from skerry.model.scanner import ScannerSettings
from tests.world.scanner_floor import EXACT, ScannerFloor, at

SHEET = {"body_m": 0.75, "side_m": 0.15, "front_m": 0.5, "response_s": 0.2, "warning_field": False, **EXACT}


def test_they_never_touch_whenever_the_turn_begins():
    speeds = SafeSpeeds.of(Equipment(accel_m_s2=2, scanner=ScannerSettings(**SHEET)))
    parts = [at(5, 6, facing_rad=pi / 2 + part * speeds.turn_step_rad) for part in range(1, 10)]
    for twentieths, tenths_mm in product(range(12, 32), range(0, 36, 6)):
        floor = ScannerFloor((5, 5), (5, 6), turn_s=0, **SHEET)
        floor.fleet.vehicles[0].place(5, -5 - tenths_mm / 10_000, at(5, 5).cell)
        floor.order(0, [at(5, 5), at(5, 5.4, speeds.reverse_m_s, in_reverse=True)])
        floor.run(twentieths / 20)
        floor.order(1, [at(5, 6), *parts])
        floor.run(1.5)
        assert not floor.contacts, (twentieths, tenths_mm)
