"""Puts a traffic pilot, which hears nothing, between every `Wired` vehicle and its robot."""

from random import Random
from types import SimpleNamespace
from unittest.mock import Mock

from skerry.floors.floor import map_text, parse_floor
from skerry.floors.layout import layout_of
from skerry.floors.layout.crossings import derive_crossings
from skerry.model.equipment import Equipment, TrafficSettings
from skerry.model.safe_speeds import SafeSpeeds
from skerry.model.scanner import ScannerSettings
from skerry.model.standing_orders import StandingOrders
from skerry.robot.pilot import Pilot
from skerry.runtime.drivers.vda5050.pilot import Pilot as Driver
from skerry.runtime.piloted_vehicle import PilotedChassis
from tests.vehicles import rigs

EQUIPMENT = Equipment(accel_m_s2=2, traffic=TrafficSettings(line=0), scanner=ScannerSettings())


class PilotedDriver:
    def __init__(self, floor, *more, **options):
        self.driver = Driver(floor, *more, **options)
        self.driver.keep_to(SafeSpeeds.of(EQUIPMENT))
        if not floor.tracks and floor.height == 1:  # lanes need room, and further rows renumber no cell
            letters = {**dict.fromkeys(floor.inducts, "E"), **dict.fromkeys(floor.ejects, "S")}
            row = "".join(letters.get(cell, ".") for cell in range(floor.width))
            floor = parse_floor(map_text([row, *["." * floor.width] * 4]), cell_m=floor.cell_m)
        crossings = derive_crossings(floor, layout_of(floor, EQUIPMENT), (), 10.0)
        beacons = SimpleNamespace(heard=lambda now: (), take_answers=list, send=lambda *_: None)
        beacons.terms = SimpleNamespace(plan=bytes(8), crossings=crossings, crawls=False)
        context = SimpleNamespace(me=0, floor=floor, equipment=EQUIPMENT, random=Random(0), recorder=Mock())
        context.orders = StandingOrders()
        chassis = PilotedChassis(context, self.driver, Pilot(context, beacons))
        self.pursue, self.follow = chassis.pursue, chassis.follow

    def __getattr__(self, name):
        return getattr(self.driver, name)


def with_pilots(monkeypatch):
    monkeypatch.setattr(rigs, "Pilot", PilotedDriver)
