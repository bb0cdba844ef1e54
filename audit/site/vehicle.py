"""A VDA 5050 vehicle, which moves the hall's parcels and has mishaps.

It steers round other vehicles at no cost, so it shows nothing about traffic.
"""

import cmath
import json
import random
import time
from datetime import UTC, datetime
from typing import Any, Literal

from paho.mqtt.client import Client, MQTTMessage
from paho.mqtt.enums import CallbackAPIVersion

from audit.site.checks.evidence import LIFT_S
from audit.site.clients import Parcel
from audit.site.deployment import CLIENTS
from audit.site.hall import Hall

Message = dict[str, Any]
Sensor = Literal["none", "load", "barcode"]  # what it can say of its deck

_SPEED_M_S, _STEP_S = 3.0, 0.1
_NO_ORDER: Message = {"orderId": "", "orderUpdateId": 0, "lastNodeId": "", "lastNodeSequenceId": 0}
_POSITIONS = ["front", "second", "third", "back"]
_ENDED = ("FINISHED", "FAILED")


def vehicle_table(robot: str, sensor: Sensor, positions: int = 1) -> str:
    """What docs/vehicles.md has the installer put into that robot's file."""
    has_sensor = sensor != "none"
    return (
        f"trust_lifts = {json.dumps(not has_sensor)}\n"
        f'[vehicle]\nkind = "vda5050"\nbroker = "{CLIENTS}:1883"\nversion = "2.1.0"\nmanufacturer = "acme"\n'
        f'serial_number = "{robot}"\nmap_id = "hall"\nspeed_m_s = {_SPEED_M_S}\n'
        f"load_sensor = {json.dumps(has_sensor)}\nload_id_is_barcode = {json.dumps(sensor == 'barcode')}\n"
    ) + f"load_positions = {json.dumps(_POSITIONS[:positions])}\n" * (positions > 1)


class Vehicle:
    def __init__(self, hall: Hall, robot: str, dice: random.Random, mishaps: float, sensor: Sensor) -> None:
        """`mishaps` is the share of its lifts that go wrong. Fewer parcels fall off on their way."""
        self._hall, self._robot, self._dice, self._mishaps = hall, robot, dice, mishaps
        self._at = complex(dice.randrange(10), -2)
        self._theta = self._speed_m_s = self._noted_at = 0.0
        self._deck, self._sensor = hall.decks[robot], sensor
        self._order: Message = dict(_NO_ORDER)
        self._nodes: list[Message] = []
        self._actions: list[Message] = []
        self._lift: Message | None = None
        self._lift_ends = self._gap_ends = self._reported_at = 0.0
        self._header_id, self._is_violated = 0, False
        self.errs_once = False  # its next drop with another parcel aboard lets go of that one
        self._client = Client(CallbackAPIVersion.VERSION2)
        self._client.on_connect = self._greet
        self._client.on_message = self._hear

    def connect(self) -> None:
        self._client.connect_async(CLIENTS)
        self._client.loop_start()

    def run(self) -> None:
        self.connect()
        while True:
            time.sleep(_STEP_S)
            with self._hall.lock:
                is_busy = self._lift or self._nodes
                if self._lift and time.time() > self._lift_ends:
                    self._end_lift(self._lift)
                elif self._nodes and not self._lift:
                    self._drive()
                if is_busy or time.time() > self._reported_at + 1:
                    self._report()

    def whereabouts(self) -> Message:
        """In the map's columns and rows."""
        return {"robot": self._robot, "x": round(self._at.real, 2), "y": round(-self._at.imag, 2)}

    def picks_at(self) -> str | None:
        is_picking = self._lift and self._lift["actionType"] == "pick"
        return self._hall.station_at(self._at) if is_picking else None

    def lifts_beside_others_at(self) -> str | None:
        """The station at which it lifts a parcel while another is aboard."""
        with self._hall.lock:
            lifted = self._lift and self._position(self._lift)
            has_others = self._lift and any(one for one in self._deck if one is not lifted)
            return self._hall.station_at(self._at) if has_others else None

    def restart(self) -> None:
        """It forgets its order, and keeps its load."""
        with self._hall.lock:
            self._cancel()
            self._hall.unsettle(self._robot, "restart")
            self._publish("connection", {"connectionState": "CONNECTIONBROKEN"}, retain=True)
            self._order, self._actions, self._header_id = dict(_NO_ORDER), [], 0
            self._greet()

    def _publish(self, topic: str, body: Message, retain: bool = False) -> None:
        now = datetime.now(UTC).isoformat(timespec="milliseconds").replace("+00:00", "Z")
        header = {"headerId": self._header_id, "timestamp": now, "version": "2.1.0"}
        header |= {"manufacturer": "acme", "serialNumber": self._robot}
        self._client.publish(f"uagv/v2/acme/{self._robot}/{topic}", json.dumps(header | body), retain=retain)

    def _greet(self, *_: object) -> None:
        for topic in ("order", "instantActions"):
            self._client.subscribe(f"uagv/v2/acme/{self._robot}/{topic}")
        self._publish("connection", {"connectionState": "ONLINE"}, retain=True)

    def _is_driving(self) -> bool:
        return bool(self._nodes and not self._lift)

    def _velocity_m_s(self) -> float:
        return self._speed_m_s * self._is_driving()

    def _report(self) -> None:
        self._header_id, self._reported_at = self._header_id + 1, time.time()
        if time.time() < self._gap_ends:
            return
        position = {"x": self._at.real, "y": self._at.imag, "theta": self._theta, "mapId": "hall"}
        state = {
            "nodeStates": [
                {key: node[key] for key in ("nodeId", "sequenceId", "released")} for node in self._nodes
            ],
            "edgeStates": [],
            "actionStates": [
                {key: one[key] for key in ("actionId", "actionType", "actionStatus")} for one in self._actions
            ],
            "driving": self._is_driving(),
            "velocity": {"vx": self._velocity_m_s(), "vy": 0.0},
            "operatingMode": "AUTOMATIC",
            "errors": [],
            "agvPosition": position | {"positionInitialized": True},
            "batteryState": {"batteryCharge": 90.0, "charging": False},
            "safetyState": {"eStop": "NONE", "fieldViolation": self._is_violated},
        }
        loads = [
            ({"loadId": one.barcode} if self._sensor == "barcode" else {})
            | ({"loadPosition": name} if len(self._deck) > 1 else {})
            for name, position in zip(_POSITIONS, self._deck, strict=False)
            for one in position
        ]
        self._publish("state", self._order | state | ({} if self._sensor == "none" else {"loads": loads}))

    def _hear(self, _client: Client, _data: object, message: MQTTMessage) -> None:
        with self._hall.lock:
            self._obey(json.loads(message.payload))

    def _obey(self, body: Message) -> None:
        if "nodes" in body:
            self._take(body)
        for action in body.get("actions", ()):
            self._begin(action)
        self._report()

    def _begin(self, action: Message) -> None:
        if action["actionType"] == "cancelOrder":
            self._cancel()
        self._actions.append(action | {"actionStatus": "FINISHED"})

    def _take(self, order: Message) -> None:
        is_update = order["orderId"] == self._order["orderId"]
        if order["orderUpdateId"] <= self._order["orderUpdateId"] if is_update else self._nodes or self._lift:
            return
        nodes, speeds = order["nodes"][is_update:], [edge.get("maxSpeed") for edge in order["edges"]]
        for node, edge in zip(order["nodes"][1:], order["edges"], strict=True):
            node["speed"], node["in_reverse"] = edge.get("maxSpeed"), abs(edge.get("orientation", 0)) > 1
        if speeds:
            is_released = all(node["released"] for node in nodes)
            self._hall.record.add("order_taken", robot=self._robot, speeds=speeds, is_released=is_released)
        for action in (actions := [action for node in nodes for action in node["actions"]]):
            action["actionStatus"] = "WAITING"
        self._nodes, self._actions = self._nodes + nodes, self._actions * is_update + actions
        self._order |= {key: order[key] for key in ("orderId", "orderUpdateId")}

    def _cancel(self) -> None:
        """A lift that is cut short may have moved its parcel already."""
        if self._lift:
            is_pick, position = self._lift["actionType"] == "pick", self._position(self._lift)
            self._hall.note_mishap(self._hall.stand_at(self._at) if is_pick else position, "cut short")
            if self._dice.random() < 0.5:
                self._move_parcel(self._lift)
        self._nodes, self._lift = [], None
        for action in self._actions:
            if action["actionStatus"] not in _ENDED:
                action["actionStatus"] = "FAILED"

    def _drive(self) -> None:
        node = self._nodes[0]
        way = complex(node["nodePosition"]["x"], node["nodePosition"]["y"]) - self._at
        if way and self._hall.is_barred(self._at, self._at + way):
            return
        self._speed_m_s = min(_SPEED_M_S, node.get("speed") or _SPEED_M_S)
        self._at += way * min(1, self._speed_m_s * _STEP_S / abs(way)) if way else 0
        if abs(way) > 0.01:
            self._theta = cmath.phase(way)
            self._note_drive()
        if abs(way) > self._speed_m_s * _STEP_S:
            if self._dice.random() < self._mishaps / 60:
                self._shake()
            return
        self._theta = node["nodePosition"].get("theta", self._theta)
        self._arrive()

    def _note_drive(self) -> None:
        if time.time() > self._noted_at + 0.3:
            self._noted_at = time.time()
            self._hall.record.add("drove", **self.whereabouts())

    def _arrive(self) -> None:
        node = self._nodes.pop(0)
        self._order |= {"lastNodeId": node["nodeId"], "lastNodeSequenceId": node["sequenceId"]}
        for action in node["actions"]:
            action["actionStatus"] = "RUNNING"
            self._lift, self._lift_ends = action, time.time() + LIFT_S
            self._hall.record.add("lift_began", action=action["actionType"], **self.whereabouts())

    def _shake(self) -> None:
        """A parcel falls off, or slides onto a free position."""
        if not (loaded := [position for position in self._deck if position]):
            return
        position, free = self._dice.choice(loaded), [one for one in self._deck if not one]
        self._hall.unsettle(self._robot, "shaken")
        if free and self._dice.random() < 0.5:
            free[0].append(position.pop())
        else:
            self._hall.spill(position, "fell off on its way")

    def _position(self, lift: Message) -> list[Parcel]:
        named = [one["value"] for one in lift["actionParameters"] if one["key"] == "lhd"]
        return self._deck[_POSITIONS.index(named[0]) if named else 0]

    def _end_lift(self, lift: Message) -> None:
        self._lift, lift["actionStatus"] = None, "FINISHED"
        goes_wrong, is_bad = self._dice.random() < self._mishaps, self._dice.random() < 0.5
        is_pick, told = lift["actionType"] == "pick", self._position(lift)
        others = [one for one in self._deck if one is not told and bool(one) != is_pick]
        if others and ((self.errs_once and not is_pick) or (goes_wrong and self._dice.random() < 0.4)):
            self.errs_once = False
            self._hall.unsettle(self._robot, "wrong position")
            self._move_parcel(lift, others[0])
            self._hall.unsettle(self._robot, "wrong position")
            return
        if goes_wrong and is_pick:
            lift["actionStatus"] = "FAILED"
            (self._hall.spill if is_bad else self._hall.note_mishap)(self._hall.stand_at(self._at), "fumbled")
            return
        if goes_wrong:  # the next states are lost, and meanwhile somebody may push it off the chute
            self._hall.note_mishap(told, "gap")
            self._gap_ends, self._at = time.time() + 2, self._at + 1j * is_bad
        self._move_parcel(lift)

    def _move_parcel(self, lift: Message, wrong_position: list[Parcel] | None = None) -> None:
        position = self._position(lift) if wrong_position is None else wrong_position
        if lift["actionType"] == "pick":
            self._hall.pick(self._robot, self._at, position, astray=wrong_position is not None)
        else:
            is_reject = {"key": "stationName", "value": "reject"} in lift["actionParameters"]
            self._hall.drop(self._robot, self._at, position, is_reject, astray=wrong_position is not None)
