"""A VDA 5050 vehicle on explicit time. It keeps to the standard, and `habits.py` makes it depart from that.

It asserts what a master control owes it, so any story that uses it checks every message.
"""

import json
from datetime import UTC, datetime
from itertools import pairwise

ENDED = ("FINISHED", "FAILED")
LIFT_S = 1.0


class Agv:
    version = 2
    has_sensor = True
    factsheet = None
    reports_every_s = 30.0
    full_percent = 100.0
    speed_m_s = 2.0
    map_id = "hall"
    settings = ()  # of its robot

    def __init__(self, publish, at=0j, on_lift=lambda kind, station: None):
        self.publish, self.on_lift, self.at, self.theta = publish, on_lift, at, 0.0
        self.now = self.said_at = self.lifted_at = 0.0
        self.aboard, self.percent, self.charging = 0, 90.0, False
        self.lifts, self.got, self.trail = [], [], [at]
        self.is_in_the_way = lambda at: False
        self.restart()

    def restart(self):
        self.order_id, self.update_id, self.header_id, self.last_node = "", 0, 0, ("", 0)
        self.nodes, self.actions, self.instants, self.errors = [], [], [], []
        self.mode, self.paused, self.driving, self.blocked = "AUTOMATIC", False, False, False
        self.lift = self.base_end = self.shown = None

    # What it says.

    def loads(self):
        return [{}] * self.aboard if self.has_sensor else None

    def state(self):
        position = {"x": self.at.real, "y": self.at.imag, "theta": self.theta, "mapId": self.map_id}
        state = {
            "headerId": self.header_id,
            "timestamp": self.timestamp(),
            "orderId": self.order_id,
            "orderUpdateId": self.update_id,
            "lastNodeId": self.last_node[0],
            "lastNodeSequenceId": self.last_node[1],
            "nodeStates": [{"nodeId": node["nodeId"]} for node in self.nodes],
            "edgeStates": [],
            "driving": self.driving,
            "paused": self.paused,
            "operatingMode": self.mode,
            "errors": self.errors,
        } | ({} if self.loads() is None else {"loads": self.loads()})
        if self.version == 2:
            return state | {
                "actionStates": self.actions + self.instants,
                "agvPosition": position | {"positionInitialized": True},
                "batteryState": {"batteryCharge": self.percent, "charging": self.charging},
                "safetyState": {"eStop": "NONE", "fieldViolation": self.blocked},
            }
        return state | {
            "actionStates": self.actions,
            "instantActionStates": self.instants,
            "mobileRobotPosition": position | {"localized": True},
            "powerSupply": {"stateOfCharge": self.percent, "charging": self.charging},
            "safetyState": {"activeEmergencyStop": "NONE", "fieldViolation": self.blocked},
        }

    def timestamp(self):
        """Its clock is years off."""
        return datetime.fromtimestamp(1e9 + self.now, UTC).isoformat(timespec="milliseconds")[:-6] + "Z"

    def say(self):
        self.header_id, self.said_at, self.shown = self.header_id + 1, self.now, self.events()
        self.publish("state", json.dumps(self.state()).encode())

    def events(self):
        order = self.order_id, self.update_id, len(self.nodes), str(self.actions), len(self.instants)
        flags = self.driving, self.paused, self.blocked, self.charging
        return order, flags, self.mode, len(self.errors), self.loads()

    # What it is told.

    def receive(self, topic, body):
        self.got += [(self.now, "order", body)] if topic == "order" else []
        self.got += [(self.now, action["actionType"], action) for action in body.get("actions", ())]
        if topic == "order":
            check_order(body, self.version)
            self.on_order(body)
        for action in body.get("actions", ()):
            self.on_instant(action)

    def times_of(self, kind):
        return [at for at, its_kind, _ in self.got if its_kind == kind]

    @property
    def orders(self):
        return [body for _, kind, body in self.got if kind == "order"]

    @property
    def is_idle(self):
        return not self.nodes and all(action["actionStatus"] in ENDED for action in self.actions)

    def objection_to(self, order):
        stays_plugged = self.charging and "stopCharging" not in json.dumps(order["nodes"][0])
        is_elsewhere = order["nodes"][0]["nodePosition"]["mapId"] != self.map_id
        if self.mode != "AUTOMATIC" or stays_plugged or is_elsewhere or not self.is_idle:
            return "orderError"
        return "noRouteError" if abs(place_of(order["nodes"][0]) - self.at) > 0.2 else ""

    def on_order(self, order):
        if order["orderId"] == self.order_id:
            if order["orderUpdateId"] > self.update_id:
                self.on_update(order)
        elif objection := "orderUpdateError" if order["orderUpdateId"] else self.objection_to(order):
            self.errors = [{"errorType": objection, "errorLevel": "WARNING"}]
        else:
            self.order_id, self.nodes, self.actions, self.errors = order["orderId"], [], [], []
            self.instants = [
                one for one in self.instants if self.version > 2 or one["actionStatus"] not in ENDED
            ]
            self.take(order, order["nodes"])

    def on_update(self, order):
        if self.base_end:  # or else the order has been cancelled
            assert order["nodes"][0] == self.base_end, "an update begins with the base's last node, unchanged"
            self.take(order, order["nodes"][1:])

    def take(self, order, nodes):
        self.update_id, self.base_end = order["orderUpdateId"], order["nodes"][-1]
        self.nodes = self.nodes + nodes
        self.actions += [entry(action, "WAITING") for node in nodes for action in node["actions"]]

    def on_instant(self, action):
        self.instants.append(entry(action, self.carry_out(action["actionType"])))
        if action["actionType"] == "stateRequest":
            self.say()

    def carry_out(self, kind):
        if kind == "cancelOrder":
            was_idle = self.is_idle
            self.cancel()
            return "FAILED" if was_idle else "FINISHED"
        if kind in ("startCharging", "stopCharging"):
            self.charging = kind == "startCharging" and self.percent < self.full_percent
        elif kind == "factsheetRequest" and self.factsheet:
            self.publish("factsheet", json.dumps(self.factsheet).encode())
        elif kind == "clearInstantActions":
            assert self.version == 3
            self.instants[:] = [one for one in self.instants if one["actionStatus"] not in ENDED]
        return "FINISHED"

    def cancel(self):
        self.nodes, self.lift, self.driving, self.base_end = [], None, False, None
        for action in self.actions:
            action["actionStatus"] = "FINISHED" if action["actionStatus"] == "FINISHED" else "FAILED"

    # What it does.

    def tick(self, now):
        gap_s, self.now = now - self.now, now
        if self.charging:
            self.percent = min(self.full_percent, self.percent + gap_s)
            self.charging = self.percent < self.full_percent
        if self.lift and now >= self.lift[1]:
            self.end_lift(self.lift[0])
        elif self.nodes and not (self.lift or self.paused) and self.mode == "AUTOMATIC":
            self.drive(gap_s)
        if self.events() != self.shown or now >= self.said_at + self.reports_every_s:
            self.say()

    def drive(self, gap_s, tolerance_m=0.0):
        line, step_m = place_of(self.nodes[0]) - self.at, self.speed_m_s * gap_s
        arrives = abs(line) <= step_m + tolerance_m
        onward = place_of(self.nodes[0]) if abs(line) <= step_m else self.at + line * step_m / abs(line)
        self.blocked = onward != self.at and self.is_in_the_way(onward)
        self.driving = not self.blocked
        if self.driving and abs(line) > tolerance_m:
            self.at = onward
            self.trail.append(onward)
        if self.driving and arrives:
            self.pass_node(self.nodes.pop(0))

    def pass_node(self, node):
        self.last_node, self.driving = (node["nodeId"], node["sequenceId"]), bool(self.nodes)
        self.theta = node["nodePosition"].get("theta", self.theta)
        self.map_id = node["nodePosition"]["mapId"]
        for action in node["actions"]:
            if action["actionType"] in ("pick", "drop"):
                self.lift = action, self.now + LIFT_S
            self.mark(action, "RUNNING" if self.lift else self.carry_out(action["actionType"]))

    def end_lift(self, action):
        kind, self.lift, self.lifted_at = action["actionType"], None, self.now
        station = {one["key"]: one["value"] for one in action["actionParameters"]}["stationName"]
        self.aboard = self.aboard + 1 if kind == "pick" else 0
        self.lifts.append((kind, station))
        self.on_lift(kind, station)
        self.mark(action, "FINISHED")

    def mark(self, action, status):
        for one in self.actions:
            if one["actionId"] == action["actionId"]:
                one["actionStatus"] = status


def entry(action, status):
    return {"actionId": action["actionId"], "actionType": action["actionType"], "actionStatus": status}


def place_of(node):
    return complex(node["nodePosition"]["x"], node["nodePosition"]["y"])


def check_order(order, version):
    nodes = order["nodes"]
    assert order["orderUpdateId"] or nodes[0]["sequenceId"] == 0
    for (start, end), edge in zip(pairwise(nodes), order["edges"], strict=True):
        assert start["sequenceId"] + 1 == edge["sequenceId"] == end["sequenceId"] - 1
        ends = (start["nodeId"], end["nodeId"]) if version == 2 else (None, None)
        assert (edge.get("startNodeId"), edge.get("endNodeId")) == ends
        assert "maxSpeed" not in edge or version == 2
