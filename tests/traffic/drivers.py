"""Solid robots that have only a navigator, on the test world's vehicles. A story gives them their targets."""

from math import inf
from random import Random
from types import SimpleNamespace

from skerry.model.ports import Docking, NodeContext
from skerry.robot.berth_yielding import Turns
from skerry.robot.traffic import TrafficNavigator
from skerry_testbed.world.fleet_setup import FleetSetup
from skerry_testbed.world.scenario import parse_scenario
from skerry_testbed.world.solid_physics import SolidPhysics
from tests.world.floors import fleet_setup_of

TICK_S = 0.1


class Robot:
    def __init__(self, fleet, number, seed):
        self.number = number
        self.target = None
        self.turns = Turns(parking=False, stands=False, asked=False, awaited=True)
        self.is_dead = self.stays = False
        self.state = None
        self.cells = []
        self._fleet = fleet
        self._reported = None
        setup, recorder = fleet.setup, SimpleNamespace(count=fleet.counted.append)
        random = Random(f"{seed}/{number}")
        context = NodeContext(number, setup.floor, 3.0, b"", random, None, recorder, None, None)
        context.equipment, context.robots = setup.equipment, setup.robots
        self._context, self._navigator = context, TrafficNavigator(context, self)

    def adopt(self, floor):
        self._context.floor, self._reported = floor, None
        self._navigator.on_plan()

    def set_clock(self, ahead_s):
        clock = self._navigator.clock
        clock.catch_up(clock.at(self._fleet.now) + ahead_s, self._fleet.now)

    def follow(self, route):
        self._fleet.physics.follow(self.number, route, self._fleet.now)
        self._reported = None

    def go(self, target):
        self.target, self._reported = target, None

    def step(self, now):
        """Like a node, it acts only on a new report or when it has asked to be woken."""
        state = self._fleet.physics.state(self.number, now)
        if self.cells[-1:] != [state.cell]:
            self.cells.append(state.cell)
        report = state.cell, state.goal, state.stop_cell, state.sight
        if not self.is_dead and (report != self._reported or now >= self._navigator.due):
            self._reported, self.state = report, self._navigator.locate(state)
            self.stays = self._navigator.steer(self.state, self.target, self.turns, now)

    @property
    def xy(self):
        return self._fleet.floor.xy(self.cells[-1])

    @property
    def is_there(self):
        state = self.state
        waits = state.docking in (Docking.WAITING_FOR_BERTH, Docking.WAITING_FOR_CHARGER)
        return state.cell == self.target and state.goal is None and not waits


class Fleet:
    _set_up = staticmethod(fleet_setup_of)

    def __init__(self, rows, starts, toml="[traffic]", seed=0, turn_s=0.5):
        body = f"fleet.accel_m_s2 = 2\nfleet.turn_s = {turn_s}"
        self.setup = self._set_up(rows, f"seed = {seed}\n{body}\n{toml}", starts)
        self.floor, self.layout = self.setup.floor, self.setup.layout
        self.physics = SolidPhysics(self.setup, lambda fact: None)
        self.now = 0.0
        self.counted = []
        self.robots = [Robot(self, number, seed) for number in range(len(starts))]

    def run(self, for_s, until=bool):
        """Says whether `until` came true."""
        end = self.now + for_s
        while self.now < end:
            self.now += TICK_S
            for robot in self.robots:
                robot.step(self.now)
            if until():
                return True
        return False

    def shuttle(self, for_s, stops):
        """Each robot goes round the stops, and stays 3 s at each. Gives each one's longest trip."""
        turn = {robot: robot.number for robot in self.robots}
        leave_at, last_at = dict.fromkeys(self.robots, inf), dict.fromkeys(self.robots, self.now)
        longest_s = dict.fromkeys(self.robots, 0.0)
        for robot in self.robots:
            robot.go(stops[turn[robot] % len(stops)])

        def serve():
            for robot in self.robots:
                longest_s[robot] = max(longest_s[robot], self.now - last_at[robot])
                if robot.is_there:
                    leave_at[robot] = min(leave_at[robot], self.now + 3)
                if self.now >= leave_at[robot]:
                    turn[robot], leave_at[robot], last_at[robot] = turn[robot] + 1, inf, self.now
                    robot.go(stops[turn[robot] % len(stops)])

        self.run(for_s, serve)
        return list(longest_s.values())


class FleetOnTracks(Fleet):
    """It takes a LIF layout's floor in place of rows, and cells as starts."""

    @staticmethod
    def _set_up(floor, toml, starts):
        setup = FleetSetup(parse_scenario(f"fleet.robots = {len(starts)}\n{toml}"), floor)
        setup.start_cells = starts
        return setup
