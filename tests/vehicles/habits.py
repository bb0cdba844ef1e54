"""Habits of real vehicles, as the standard allows them, or as public bug reports and other peers show them.

journal/290-one-supervisor.md has the sources. Any of them can be combined with `having`.
"""

import json
import math

from tests.vehicles.virtual_agv import ENDED, Agv, entry

HABITS = []
"""Those with which a vehicle has to deliver every parcel."""


def habit(kind):
    HABITS.append(kind)
    return kind


def having(*habits, **traits):
    return type("+".join(one.__name__ for one in habits) or "Plain", (*habits, Agv), traits)


@habit
class NoSensor(Agv):
    has_sensor = False


@habit
class OmitsEmptyLoads(Agv):
    settings = (("load_sensor", True),)

    def loads(self):
        return super().loads() or None


class SensorLags(Agv):
    """By more than a sensor may, so that its drops look like those of a parcel that sticks and falls."""

    lag_s = 5.0

    def loads(self):
        is_stale = self.has_sensor and self.lifts and self.now < self.lifted_at + self.lag_s
        return [{}] * self.was_aboard if is_stale else super().loads()

    def end_lift(self, action):
        self.was_aboard = self.aboard
        super().end_lift(action)


@habit
class SensorLagsALittle(SensorLags):
    lag_s = 2.8


class AlwaysEmpty(Agv):
    def loads(self):
        return []


@habit
class ForgetsEndedOrders(Agv):
    """As soon as it has reported the end once."""

    def say(self):
        super().say()
        if self.is_idle:
            self.order_id, self.actions = "", []


class NeverSaysFinished(Agv):
    def mark(self, action, status):
        super().mark(action, status)
        if self.is_idle:
            self.order_id, self.actions = "", []


@habit
class ForgetsCancelledOrders(Agv):
    def cancel(self):
        was_idle = self.is_idle
        super().cancel()
        if not was_idle:
            self.order_id, self.actions = "", []


@habit
class DropsEndedActions(Agv):
    def say(self):
        super().say()
        for listed in (self.actions, self.instants):
            listed[:] = [one for one in listed if one["actionStatus"] not in ENDED]


@habit
class IgnoresRequests(Agv):
    def on_instant(self, action):
        if action["actionType"] != "stateRequest":
            super().on_instant(action)


@habit
class ListsNoInstantActions(Agv):
    def say(self):
        self.instants.clear()
        super().say()


@habit
class OnlyAnswers(Agv):
    reports_every_s = math.inf

    def events(self):
        return None


@habit
class ReportsEachSecond(OnlyAnswers):
    reports_every_s = 1.0


@habit
class IgnoresUpdates(Agv):
    def on_update(self, order):
        pass


@habit
class ReplacesItsBase(Agv):
    def on_update(self, order):
        self.nodes = []
        super().on_update(order)


@habit
class LosesMessages(Agv):
    count = 0

    def receive(self, topic, body):
        self.count += topic == "order"
        if topic != "order" or self.count % 2 == 0:
            super().receive(topic, body)


@habit
class KeepsItsLastNode(Agv):
    """In `nodeStates`, whatever is cancelled."""

    def state(self):
        return (state := super().state()) | {"nodeStates": state["nodeStates"] or [{}] * bool(self.order_id)}


@habit
class GivesUpRoutes(Agv):
    """Every few metres. It keeps its nodes, and its error until the next order."""

    level = "WARNING"
    driven_s = 0.0

    def drive(self, gap_s, tolerance_m=0.0):
        self.driven_s += gap_s
        if self.driven_s < 3:
            return super().drive(gap_s, tolerance_m)
        self.driving, self.errors = False, [{"errorType": "noRouteError", "errorLevel": self.level}]
        return None

    def take(self, order, nodes):
        self.driven_s *= bool(order["orderUpdateId"])
        super().take(order, nodes)


@habit
class GivesUpRoutesFatally(GivesUpRoutes):
    level = "FATAL"


@habit
class StopsShort(Agv):
    def drive(self, gap_s, tolerance_m=0.0):
        super().drive(gap_s, 0.7 * (len(self.nodes) == 1))


@habit
class LiftsBesideTheLane(Agv):
    def end_lift(self, action):
        super().end_lift(action)
        self.at += 1.8j


@habit
class FinishesCancelledLifts(Agv):
    def cancel(self):
        if not self.lift:
            super().cancel()


@habit
class FailsEveryOtherLift(Agv):
    has_failed = False
    status = "FAILED"

    def end_lift(self, action):
        self.has_failed = not self.has_failed
        if not self.has_failed:
            return super().end_lift(action)
        self.lift, self.errors = None, [{"errorType": "noLoad", "errorLevel": "WARNING"}]
        return self.mark(action, self.status)


@habit
class WaitsForARetry(FailsEveryOtherLift):
    status = "RETRIABLE"


@habit
class RunsAnotherToolsAction(Agv):
    def state(self):
        state, lamp = super().state(), entry({"actionId": "job.17", "actionType": "lamp"}, "RUNNING")
        return state | {"actionStates": [lamp, *state["actionStates"]]}


@habit
class BeginsInAnotherToolsOrder(Agv):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.order_id, self.actions = "wms.4711", [entry({"actionId": "1", "actionType": "wait"}, "RUNNING")]


@habit
class SendsNulls(Agv):
    def state(self):
        blanked = {key: value if value or key == "loads" else None for key, value in super().state().items()}
        return blanked | {"velocity": {"vx": math.nan}, "orderUpdateId": str(self.update_id)}


@habit
class ChargesUntilItsNextOrder(Agv):
    needs_the_action = False

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.percent, self.charging = 30.0, True

    def on_instant(self, action):
        if action["actionType"] == "stopCharging":
            return self.instants.append(entry(action, "FAILED"))
        return super().on_instant(action)

    def on_order(self, order):
        self.charging &= self.needs_the_action and "stopCharging" not in json.dumps(order["nodes"][0])
        super().on_order(order)


@habit
class ChargesUntilAnOrderStopsIt(ChargesUntilItsNextOrder):
    needs_the_action = True


@habit
class ChargesWheneverItStands(Agv):
    """From a pad in each berth. It takes orders meanwhile, and `stopCharging` changes nothing."""

    def state(self):
        state = super().state()
        state["batteryState" if self.version == 2 else "powerSupply"]["charging"] = not self.driving
        return state


class CallsItsFieldAnEmergencyStop(Agv):
    """Version 2 defines AUTOACK so. The stop ends once its order no longer leads into the obstacle."""

    def state(self):
        state = super().state()
        state["safetyState"] = {"eStop": "AUTOACK" if self.blocked else "NONE", "fieldViolation": False}
        return state

    def cancel(self):
        super().cancel()
        self.blocked = False


class WaitsAtDoors(Agv):
    """`openDoor` takes time. Unless its blocking type is NONE, the vehicle stands meanwhile."""

    door_s, status, openings, opening = 15.0, "RUNNING", 0, None

    def pass_node(self, node):
        super().pass_node(node)
        for action in (one for one in node["actions"] if one["actionType"] == "openDoor"):
            self.opening, self.openings = (action, self.now + self.door_s), self.openings + 1
            self.mark(action, self.status)

    def tick(self, now):
        if self.opening and now >= self.opening[1]:
            self.mark(self.opening[0], "FINISHED")
            self.opening, self.driving = None, False
            self.say()  # it sets off a moment later
        else:
            super().tick(now)

    def drive(self, gap_s, tolerance_m=0.0):
        self.driving = False
        if not self.opening or self.opening[0]["blockingType"] == "NONE":
            super().drive(gap_s, tolerance_m)

    def cancel(self):
        super().cancel()
        self.opening = None


class RidesElevators(Agv):
    """It stands until it appears on the next node's map."""

    ride_s, ridden_s = 40.0, 0.0

    def drive(self, gap_s, tolerance_m=0.0):
        rides = self.nodes[0]["nodePosition"]["mapId"] != self.map_id
        self.ridden_s, self.driving = (self.ridden_s + gap_s) * rides, False
        if not rides or self.ridden_s >= self.ride_s:
            super().drive(gap_s, tolerance_m)


@habit
class HasATightFactsheet(Agv):
    """It refuses whatever goes beyond that."""

    @property
    def factsheet(self):
        is_2, limits = self.version == 2, {}
        strings = (
            {"idLen": 10, "msgLen": 900} if is_2 else {"maximumIdLength": 10, "maximumMessageLength": 900}
        )
        limits["maxStringLens" if is_2 else "maximumStringLengths"] = strings | {"idNumericalOnly": True}
        limits["maxArrayLens" if is_2 else "maximumArrayLengths"] = {"order.nodes": 3, "state.nodeStates": 3}
        limits["timing"] = {"minOrderInterval" if is_2 else "minimumOrderInterval": 1.5}
        return {"protocolLimits": limits, "protocolFeatures": {"optionalParameters": []}}

    def on_order(self, order):
        ids = [
            order["orderId"],
            *(n["nodeId"] for n in order["nodes"]),
            *(e["edgeId"] for e in order["edges"]),
        ]
        assert all(one.isdigit() and len(one) <= 10 for one in ids), ids
        assert len(order["nodes"]) <= 3 and "Speed" not in (text := json.dumps(order)) and len(text) <= 900
        super().on_order(order)
        assert len(self.nodes) <= 3
