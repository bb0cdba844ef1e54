"""VDA 5050 vehicles with bodies and scanners, which do what docs/scanners.md assumes and no more.

Nothing else keeps them apart: bodies that meet pass through each other, and the record shows that.
"""

import cmath
import math
import random
import time
from collections import deque

from audit.bodies import BODY_M, Box, gap_m
from audit.site.hall import Hall
from audit.site.vehicle import Message, Sensor, Vehicle

_ACCEL_M_S2, _QUARTER_TURN_S = 2.0, 0.5
_BRAKE_M_S2, _RESPONSE_S, _RESTART_S, _ORDER_S, _TOP_M_S = 3.0, 0.1, 2.0, (0.1, 0.3), 1.5
_SIDE_M, _FRONT_M, _BACK_M, _ERROR_M = 0.1, 0.25, 0.03, 0.02
DATA_SHEET = f"""\
accel_m_s2 = {_ACCEL_M_S2}
turn_s = {_QUARTER_TURN_S}

[equipment.scanner]
body_m = {BODY_M}
side_m = {_SIDE_M}
front_m = {_FRONT_M}
response_s = {_RESPONSE_S}
brake_m_s2 = {_BRAKE_M_S2}
warning_field = false
order_s = {list(_ORDER_S)}
position_error_m = {_ERROR_M}
"""

_CIRCLE_M = BODY_M * (math.sqrt(0.5) + 0.02)
_STEP_S, _STEPS_A_FRAME = 0.02, 5
_ON_A_NODE_M, _STRAIGHT_RAD = 0.002, 0.02


def _place(node: Message) -> complex:
    return complex(node["nodePosition"]["x"], node["nodePosition"]["y"])


def _angle(a: float, b: float) -> float:
    return math.remainder(b - a, math.tau)


class ScannerVehicle(Vehicle):
    def __init__(self, hall: Hall, robot: str, dice: random.Random, sensor: Sensor, at: complex) -> None:
        super().__init__(hall, robot, dice, 0.0, sensor)
        self._at, self._error = at, cmath.rect(_ERROR_M, dice.uniform(0, math.tau))
        self._inbox: deque[tuple[float, Message]] = deque()
        self._cancels: list[Message] = []  # they finish once it stands
        self._sense = 1  # -1 in reverse
        self._seen_s: float | None = None  # for how long it has been making a protective stop
        self._held_s, self._is_turning = 0.0, False
        self.others: list[ScannerVehicle] = []

    def body(self) -> Box:
        return Box(self._at + self._error, self._theta)

    def step(self) -> None:
        before = self._summary()
        while self._inbox and self._inbox[0][0] < time.time():
            super()._obey(self._inbox.popleft()[1])
        self._held_s -= _STEP_S
        self._is_violated = False
        if self._lift:
            if time.time() > self._lift_ends:
                self._end_lift(self._lift)
        elif self._nodes:
            self._drive()
        elif self._speed_m_s:
            self._roll(0.0, math.inf)
        while self._cancels and not self._speed_m_s:
            self._cancels.pop()["actionStatus"] = "FINISHED"
        if before != self._summary() or time.time() > self._reported_at + 1:
            self._report()

    def _summary(self) -> tuple[object, ...]:
        return self._is_driving(), self._is_violated, len(self._nodes), len(self._cancels), bool(self._lift)

    def _is_driving(self) -> bool:
        return self._speed_m_s > 0 or self._is_turning

    def _velocity_m_s(self) -> float:
        return self._speed_m_s * self._sense

    def _obey(self, body: Message) -> None:
        self._inbox.append((time.time() + self._dice.uniform(*_ORDER_S), body))

    def _begin(self, action: Message) -> None:
        super()._begin(action)
        if action["actionType"] == "cancelOrder" and self._speed_m_s:
            self._actions[-1]["actionStatus"] = "RUNNING"
            self._cancels.append(self._actions[-1])

    def _cancel(self) -> None:
        super()._cancel()
        self._is_turning = False

    def _take(self, order: Message) -> None:
        if self._nodes or not self._speed_m_s:
            super()._take(order)

    def _drive(self) -> None:
        node = self._nodes[0]
        way = _place(node) - self._at
        if abs(way) < _ON_A_NODE_M:
            if self._faces(node["nodePosition"].get("theta", self._theta)):
                self._arrive()
            return
        sense = -1 if node.get("in_reverse") else 1
        if sense != self._sense and not self._speed_m_s:
            self._sense, self._held_s = sense, 0.0
        if sense != self._sense:
            self._roll(0.0, math.inf)
        elif self._faces(cmath.phase(way * sense)):
            self._roll(self._allowed_m_s(), abs(way))

    def _faces(self, theta: float) -> bool:
        """If it doesn't, it stops and turns."""
        angle, most = _angle(self._theta, theta), math.pi / 2 * _STEP_S / _QUARTER_TURN_S
        if abs(angle) <= (most if self._is_turning else _STRAIGHT_RAD):
            self._theta, self._is_turning = theta, False
            return True
        if self._speed_m_s:
            self._roll(0.0, math.inf)
        elif self._is_turning or all(
            one.body().distance_m(self.body().at) > _CIRCLE_M for one in self.others
        ):
            self._is_turning, self._held_s = True, 0.0
            self._theta = _angle(0, self._theta + math.copysign(min(most, abs(angle)), angle))
        else:
            self._is_violated = True
        return False

    def _allowed_m_s(self) -> float:
        """It is down to each edge's limit before that edge, and can stop where its straight ends."""

        def before(limit_m_s: float) -> float:
            lag = _ACCEL_M_S2 * _STEP_S
            return max(limit_m_s, math.sqrt(lag**2 + limit_m_s**2 + 2 * _ACCEL_M_S2 * far_m) - lag)

        allowed, at, far_m = _TOP_M_S, self._at, 0.0
        for node in self._nodes:
            way = (_place(node) - at) * (-1 if node.get("in_reverse") else 1)
            is_bent = abs(way) >= _ON_A_NODE_M and abs(_angle(self._theta, cmath.phase(way))) > _STRAIGHT_RAD
            if is_bent or bool(node.get("in_reverse")) != (self._sense < 0):
                break
            allowed = min(allowed, before(node.get("speed") or _TOP_M_S))
            at, far_m = _place(node), far_m + abs(way)
            theta = node["nodePosition"].get("theta", self._theta)
            if node["actions"] or abs(_angle(self._theta, theta)) > _STRAIGHT_RAD:
                break
        return min(allowed, before(0.0))

    def _sees_a_body(self) -> bool:
        speed, body = self._speed_m_s, self.body()
        length_m = speed * _RESPONSE_S + speed**2 / (2 * _BRAKE_M_S2)
        length_m += _FRONT_M if self._sense > 0 else _BACK_M
        middle = body.at + cmath.rect((BODY_M + length_m) / 2, self._theta) * self._sense
        field = Box(middle, self._theta, length_m, BODY_M + 2 * _SIDE_M)
        near = (one.body() for one in self.others if abs(one.body().at - middle) < 1.5)
        return any(gap_m(field, other) < 0 for other in near)

    def _roll(self, wanted_m_s: float, at_most_m: float) -> None:
        speed, is_seen = self._speed_m_s, self._sees_a_body()
        if is_seen and speed and self._seen_s is None:
            self._seen_s = 0.0
            self._hall.record.add("protective_stop", **self.whereabouts())
        if is_seen and self._held_s > 0:
            self._held_s = _RESTART_S
        if self._seen_s is not None:
            self._seen_s, self._held_s = self._seen_s + _STEP_S, _RESTART_S
        self._is_violated = is_seen or self._held_s > 0
        is_braking = self._seen_s is not None and self._seen_s > _RESPONSE_S - _STEP_S
        wanted_m_s = 0.0 if is_braking else min(wanted_m_s, speed) if self._is_violated else wanted_m_s
        speed = max(0.0, speed - _BRAKE_M_S2 * _STEP_S, min(wanted_m_s, speed + _ACCEL_M_S2 * _STEP_S))
        self._at += cmath.rect(min(speed * _STEP_S, at_most_m), self._theta) * self._sense
        self._speed_m_s, self._seen_s = speed, self._seen_s if speed else None
        if speed:
            self._note_drive()


def run_floor(hall: Hall, vehicles: dict[str, ScannerVehicle]) -> None:
    """All move by the same steps, so a starved machine slows the whole floor, and never one vehicle."""
    for vehicle in vehicles.values():
        vehicle.others = [other for other in vehicles.values() if other is not vehicle]
        vehicle.connect()
    due = time.time()
    while True:
        for _ in range(_STEPS_A_FRAME):
            due = max(due + _STEP_S, time.time() - _STEP_S * _STEPS_A_FRAME)
            time.sleep(max(0.0, due - time.time()))
            with hall.lock:
                for vehicle in vehicles.values():
                    vehicle.step()
        bodies = {robot: vehicle.body() for robot, vehicle in vehicles.items()}
        poses = {robot: [round(n, 4) for n in (b.at.real, b.at.imag, b.theta)] for robot, b in bodies.items()}
        hall.record.add("poses", poses=poses, loaded=[robot for robot in vehicles if hall.aboard(robot)])
