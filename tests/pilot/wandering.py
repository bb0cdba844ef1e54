"""Pilots whose navigators are as bad as can be: they wander, turn round, change their minds and restart.

People stop their vehicles anywhere, and push some of those elsewhere.
"""

from cmath import phase
from contextlib import suppress
from math import pi
from random import Random

from msgspec.structs import replace

from skerry.floors.floor import map_text, parse_floor
from skerry.floors.layout import layout_of
from skerry.model.errors import BadInput
from skerry.model.safe_speeds import SafeSpeeds
from skerry_testbed.checker.evidence.contacts import find_contacts
from skerry_testbed.fuzz.lif_cases import draw_sketch
from skerry_testbed.fuzz.scanner_cases import with_a_data_sheet
from skerry_testbed.fuzz.solid_cases import draw_grid
from skerry_testbed.sim.pilots_alone import RADIOS, PilotedFleet
from skerry_testbed.world.fleet_setup import FleetSetup
from skerry_testbed.world.scenario import parse_scenario

LIKE = parse_floor(map_text(["E.S"]))


def _draw_tracks(rng):
    """The driver gives no work on a curve that forbids turns."""
    sketch = draw_sketch(rng, ["pick", "drop"])
    for edge in sketch.edges.values():
        edge["vehicleTypeEdgeProperties"][0]["rotationAllowed"] = True
    return sketch.floor()


def drawn(seed, *, on_tracks):
    """A crowded floor, and vehicles with a random data sheet."""
    rng = Random(seed)
    while True:
        with suppress(BadInput):
            scenario = parse_scenario(f"seed = {seed}\nfleet.speed_m_s = [1.5, 1.5]\n[traffic]\n[scanner]")
            top_m_s = rng.choice((1.5, 1.5, 3))
            fleet = replace(scenario.fleet, speed_m_s=(top_m_s / rng.choice((1, 2)), top_m_s))
            fleet = replace(fleet, accel_m_s2=rng.choice((0, 0.5, 2, 2)), turn_s=rng.choice((0, 0.5, 1)))
            scenario = with_a_data_sheet(replace(scenario, fleet=fleet), rng)
            safe_m_s = SafeSpeeds.of(scenario.equipment()).top_m_s
            if safe_m_s < top_m_s / 2:  # such a data sheet is refused unless it states the lower speed
                fleet = replace(fleet, speed_m_s=(min(fleet.speed_m_s[0], safe_m_s), safe_m_s))
            floor = _draw_tracks(rng) if on_tracks else draw_grid(rng, LIKE)
            robots = min(40, 2 + int(floor.reachable.sum()) // 8)
            setup = FleetSetup(replace(scenario, fleet=replace(fleet, robots=robots)), floor)
            return PilotedFleet(setup, RADIOS[rng.choice(("none", "none", "poor", "good"))])


class Wanderers:
    def __init__(self, fleet, *, has_people=False):
        self.has_people = has_people
        self.fleet, self.rng, self.floor = fleet, Random(0), fleet.setup.floor
        self.lanes = layout_of(self.floor, fleet.setup.equipment).lanes
        self.blocks, self.people, self.held_until = [], Random(1), {}

    def run(self, seconds):
        """Gives the contacts so far."""
        fleet, began = self.fleet, round(self.fleet.now * 2)
        for half in range(began, began + 2 * seconds):
            for robot in fleet.robots:
                if self.rng.random() < 0.002:
                    robot.restart()
                self._meddle_with(robot.number)
                pilot = robot.pilot
                if pilot.sight or pilot.stop_cell == pilot.goal or self.rng.random() < 0.05:
                    fleet.follow(robot.number, self._walk(pilot.stop_cell, pilot.sight), fleet.now)
            while fleet.next_s < (half + 1) / 2:
                fleet.advance(fleet.next_s)
            fleet.advance((half + 1) / 2)
        self.blocks.append(fleet.bodies.poses.take(fleet.now))
        return find_contacts(self.blocks)

    def _meddle_with(self, number):
        bodies, rng, now = self.fleet.bodies, self.people, self.fleet.now
        if number not in self.held_until:
            if self.has_people and rng.random() < 0.003:
                self.held_until[number] = now + rng.choice((1, 3, 10, 30))
                bodies.hold(number, True, now)
        elif now >= self.held_until[number]:
            del self.held_until[number]
            bodies.hold(number, False, now)
        elif now < self.held_until[number] - 1 and rng.random() < 0.1:
            cell = bodies.cell(number, now)
            for _ in range(rng.randint(0, 3)):
                cell = rng.choice(self._around(cell))
            here, onward = (bodies.middles.point(one) for one in (cell, rng.choice(self._around(cell))))
            run = complex(onward.x_m - here.x_m, onward.y_m - here.y_m)
            heading = phase(run) + rng.choice((0, 0, pi, rng.uniform(-pi, pi)))
            bodies.push(number, cell, run * rng.choice((0, rng.uniform(0, 0.5))), heading, now)

    def _around(self, cell):
        return self.floor.ways_out(cell) or [cell]

    def _walk(self, cell, sight):
        ground, cells = self.floor.ground, [cell]
        for _ in range(self.rng.randint(1, 30)):
            here, ways = cells[-1], self.floor.ways_out(cells[-1])
            ahead = ground.straight_on(cells[-2], here) if len(cells) > 1 else None
            weights = [
                (1 + 30 * self.lanes[ground.move(here, way), here])
                * (4 if way == ahead else 0.1 if way in cells[-2:] else 1)
                * (0.01 if way in sight else 1)
                for way in ways
            ]
            if not ways or (way := self.rng.choices(ways, weights)[0]) in cells:
                break
            cells.append(way)
        return tuple(cells[1:])
