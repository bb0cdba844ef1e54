"""VDA 5050 vehicles with bodies and scanners: the test world's, behind the virtual AGV's face.

Each drives what the messages say and nothing else, so a limit that the driver leaves out is not kept.
"""

import math
from types import SimpleNamespace

from skerry.model.orders import Order, Point
from skerry.model.safe_speeds import SafeSpeeds
from skerry.runtime.piloted_vehicle import PilotedChassis
from skerry_testbed.sim.pilots_alone import RADIOS, PilotedFleet
from tests.vehicles.rigs import Wired
from tests.vehicles.virtual_agv import Agv, place_of

TICK_S = 0.05


class SolidAgv(Agv):
    reports_every_s = 1.0
    settings = (("load_sensor", True),)

    def __init__(self, bodies, floor, number, *more):
        self.bodies, self.floor, self.number, self.body = bodies, floor, number, bodies.vehicles[number]
        self.body_order, self.last_point, self.cancels = 100, None, []
        super().__init__(*more)
        self.theta = self.body.progress().heading_rad

    @property
    def is_idle(self):
        return super().is_idle and not self.cancels

    def take(self, order, nodes):
        super().take(order, nodes)
        if not order["orderUpdateId"]:
            self.body_order, self.last_point = self.body_order + 1, self.point(order["nodes"][0], {})
        points = [self.last_point, *map(self.point, order["nodes"][1:], order["edges"])]
        first = order["nodes"][0]["sequenceId"] // 2
        self.bodies.release(self.number, Order(self.body_order, tuple(points), first), self.now)

    def point(self, node, edge):
        at, limit = place_of(node), edge.get("maxSpeed", edge.get("maximumSpeed", math.inf))
        theta = node["nodePosition"].get("theta") if edge else None
        in_reverse = abs(edge.get("orientation", 0)) > 3
        last = self.last_point.cell if edge else self.body.cell
        around = self.floor.ground.neighbours(last) if self.floor.tracks else self.floor.ways_out(last)
        near = [cell for cell in (last, *around) if self.floor.free.flat[cell]]
        cell = min(near, key=lambda one: self.bodies.middles.distance_m(one, at.real, at.imag))
        self.last_point = Point(at.real, at.imag, cell, limit, in_reverse, theta)
        return self.last_point

    def on_instant(self, action):
        if action["actionType"] == "cancelOrder" and not self.is_idle:
            self.cancel()
            self.driving, self.body_order = self.body.driving, self.body_order + 1
            self.bodies.release(self.number, Order(self.body_order), self.now)
            self.instants.append({**action, "actionStatus": "RUNNING"})
            self.cancels.append(self.instants[-1])
        else:
            super().on_instant(action)

    def tick(self, now):
        said = self.bodies.vehicle(self.number, now).progress()
        self.at, self.theta, self.blocked = complex(said.x_m, said.y_m), said.heading_rad, said.field_violated
        has_ended_a_part = False  # of a turn, after which its body stops and checks its circle
        if said.order == self.body_order:
            while self.nodes and not self.lift and self.nodes[0]["sequenceId"] <= 2 * said.passed:
                has_ended_a_part = all("theta" in node["nodePosition"] for node in self.nodes[:2])
                self.pass_node(self.nodes.pop(0))
            while self.cancels:
                self.cancels.pop()["actionStatus"] = "FINISHED"
        self.theta, self.driving = said.heading_rad, said.driving and not has_ended_a_part
        super().tick(now)

    def drive(self, gap_s):
        """Its body does."""


class _Robot:
    """In the shape that `Wanderers` steers."""

    def __init__(self, fleet, number, port, kind):
        self.fleet, self.number, self.port, self.route, self.pose = fleet, number, port, None, None
        body, floor = fleet.bodies.vehicles[number], fleet.setup.floor

        def build(*more):
            return kind(fleet.bodies, floor, number, *more)

        build.version, build.settings = kind.version, kind.settings
        self.wired = Wired(build, floor, complex(body.believed_x, body.believed_y), delay_s=TICK_S)
        self.agv, self.lift = self.wired.agv, None
        self.start()

    def start(self):
        self.wired.pilot.keep_to(SafeSpeeds.of(self.fleet.setup.equipment))
        bodies, self.fleet.radio.bodies = (
            self.fleet.bodies,
            SimpleNamespace(cell=self._cell, release=_nothing),
        )
        self.port.restart()  # its new pilot reaches the body only through the driver
        self.fleet.radio.bodies, self.pilot, self.route = bodies, self.port.pilot, None
        self.chassis = PilotedChassis(
            SimpleNamespace(floor=self.fleet.setup.floor), self.wired.pilot, self.pilot
        )

    def _cell(self, number, now):
        return self.fleet.bodies.cell(number, now)

    def restart(self):
        self.wired.kill()
        self.wired.start()
        self.start()

    def step(self, now):
        self.wired.tick(now)
        self.port.progress = self.agv.body.progress()
        if self.lift or not self.route:
            self.pose = self.chassis.pursue(self.lift, now)
        else:
            self.pose = self.chassis.follow(self.route, now)


def _nothing(*_):
    pass


class DrivenFleet:
    """Each pilot reaches its vehicle through `PilotedChassis`, the VDA 5050 driver and a broker's link."""

    def __init__(self, setup, air="none", kind=SolidAgv):
        self.radio = PilotedFleet(setup, RADIOS[air])
        self.setup, self.bodies, self.now, self.next_s = setup, self.radio.bodies, 0.0, math.inf
        self.robots = [_Robot(self, number, port, kind) for number, port in enumerate(self.radio.robots)]
        self.advance(1.0)

    def follow(self, number, onward, now):
        robot = self.robots[number]
        robot.route = (robot.pilot.stop_cell, *onward)

    def advance(self, until_s, until=lambda: False):
        while self.now < until_s - TICK_S / 2 and not until():
            self.radio.now = self.now = self.now + TICK_S
            for robot in self.robots:
                robot.step(self.now)
        return until()
