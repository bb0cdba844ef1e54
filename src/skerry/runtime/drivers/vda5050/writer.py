"""Writes orders and instant actions as this vehicle takes them: in its version, and within its factsheet."""

import math
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import Literal

from msgspec import json

from skerry.floors.graph import Action, Edge, Node, Trajectory
from skerry.runtime.config_files import Vda5050
from skerry.runtime.drivers.vda5050 import breaches
from skerry.runtime.drivers.vda5050.dialect import edge_in_version_3, parameter_key, with_both_spellings
from skerry.runtime.drivers.vda5050.factsheet import ActionEntry, Factsheet
from skerry.runtime.drivers.vda5050.ids import FEWEST_DIGITS, LIFTS, Ids, Kind
from skerry.runtime.drivers.vda5050.lift_parameters import LiftParameters
from skerry.transfer.hardware import Lift

Topic = Literal["order", "instantActions"]
Body = Mapping[str, object]

ON_A_NODE_M = 0.15
FACING_RAD = 0.1
_MOST_NODES = 64
_HEADER_BYTES = 128  # without the manufacturer and the serial number
_FILLED_IF_REQUIRED = (
    *("nodePosition", "x", "y", "mapId", "theta", "allowedDeviationXY", "allowedDeviationTheta", "actions"),
    *("actionParameters", "maxSpeed", "length", "orientation", "orientationType", "rotationAllowed"),
    "trajectory",
)


class Writer:
    def __init__(self, config: Vda5050, ids: Ids, publish: Callable[[Topic, Body], None]) -> None:
        self.sheet = Factsheet()
        """The latest that could be read."""
        self.unreadable = ""
        """Why the vehicle's latest factsheet can't be read, if it can't."""
        self.ids = ids
        self.left_out: set[str] = set()
        """What the site asks for, and the factsheet doesn't allow."""
        self.ordered_at = -math.inf
        self.names_edge_ends = False
        """Version 3 has dropped them, but some vehicles that have grown out of version 2 still insist."""
        self._config = config
        self._publish = publish
        self.is_version_3 = config.version.startswith("3.")

    def keep_to(self, sheet: Factsheet) -> None:
        self.sheet, lengths = sheet, sheet.protocol_limits.max_string_lens
        self.ids.keep_to(lengths.id_len, numerical=lengths.id_numerical_only)
        self.left_out.clear()
        self.unreadable = ""

    @property
    def speed_m_s(self) -> float:
        return min(self._config.speed_m_s, self.sheet.physical_parameters.speed_max or math.inf)

    @property
    def parameters(self) -> LiftParameters:
        return LiftParameters(self._config, self.sheet)

    @property
    def most_nodes(self) -> int:
        """In one message, and ahead of the vehicle."""
        nodes = [self.sheet.most(array, _MOST_NODES) for array in ("order.nodes", "state.nodeStates")]
        edges = [self.sheet.most(array, _MOST_NODES) for array in ("order.edges", "state.edgeStates")]
        return min(*nodes, min(edges) + 1)

    def obstacles(self) -> Iterator[str]:
        """What in the factsheet rules out any work."""
        if self.unreadable:
            yield f"its factsheet can't be read, so its limits are unknown: {self.unreadable}"
        if 0 < self.sheet.protocol_limits.max_string_lens.id_len < FEWEST_DIGITS:
            yield f"ids need {FEWEST_DIGITS} characters"
        if self.most_nodes < 2:
            yield "an order needs two nodes"
        yield from (f"it has no {kind} on a node" for kind in LIFTS if not self.sheet.offers(kind, "NODE"))

    def shortfalls(self) -> Iterator[str]:
        """Where orders fall short of the factsheet or of the site's wishes, and are sent all the same."""
        filled = set(map(parameter_key, _FILLED_IF_REQUIRED))
        yield from (f"it requires {name}" for key, name in self.sheet.required.items() if key not in filled)
        yield from sorted(self.left_out)

    def may_order(self, now: float) -> bool:
        return now >= self.ordered_at + self.sheet.protocol_limits.timing.min_order_interval

    def fits(self, order: Body) -> bool:
        header_bytes = _HEADER_BYTES + len((self._config.manufacturer + self._config.serial_number).encode())
        limit = self.sheet.protocol_limits.max_string_lens.msg_len
        return not limit or header_bytes + len(json.encode(order)) <= limit

    def send_order(self, order: Body, now: float) -> None:
        self.ordered_at = now
        self.left_out.update(breaches.of_an_order(order, self.sheet))
        if not self.fits(order):
            self.left_out.add("its msgLen is too short for one edge of the layout")
        self._publish("order", order)

    def blocking_of(self, instant: Kind) -> str:
        """The mildest type that the vehicle lists, since it must answer `stateRequest` while it plugs in.

        Version 3 has only NONE for an instant action. In version 2, some vehicles that list no type take a
        cancel only as HARD, which also stops the vehicle by its very meaning."""
        if self.is_version_3:
            return "NONE"
        listed = (self.sheet.action(instant) or ActionEntry(instant)).blocking_types
        usual = "HARD" if instant is Kind.CANCEL else "NONE"
        return next((one for one in ("NONE", "SOFT", "HARD") if one in listed), usual)

    def instant(self, kind: Kind, action_id: str = "", layouts: Action | None = None) -> Body:
        """It changes no more than an id's serial, since the last will is written in another thread."""
        parameters = dict(layouts.parameters if layouts else ())
        action = self._action(kind, action_id or self.ids.new(kind), self.blocking_of(kind), parameters)
        return {"actions": [self._spelt(action)]}

    def send_instant(self, kind: Kind, lift: str = "", layouts: Action | None = None) -> str:
        """Gives its id, or nothing if the vehicle lacks that action. Every vehicle has to take a cancel."""
        if kind is not Kind.CANCEL and not self.sheet.offers(kind, "INSTANT"):
            return ""
        message = self.instant(kind, action_id := self.ids.new(kind, lift), layouts)
        self.left_out.update(breaches.of_instant_actions(message, self.sheet))
        self._publish("instantActions", message)
        return action_id

    def lift(self, lift: Lift, action_id: str, node: Node) -> Body:
        blocking = _strictest(self.sheet.action(lift.action) or ActionEntry(lift.action))
        self.left_out.update(self.parameters.shortfalls(lift.action, lift.station, node))
        parameters = self.parameters.of(lift.action, lift.station, node, lift.position)
        return self._action(lift.action, action_id, blocking, parameters)

    def plugging(self, kind: Kind, layouts: Action | None) -> Body:
        blocking = _strictest(self.sheet.action(kind) or ActionEntry(kind))
        return self._action(kind, self.ids.new(kind), blocking, dict(layouts.parameters if layouts else ()))

    def node(
        self,
        node: Node,
        sequence_id: int,
        travel_rad: float,
        actions: Sequence[Body] = (),
        *,
        within_m: float | None = None,
    ) -> Body:
        """`travel_rad` is the heading with which the vehicle would arrive. With `within_m` it may cut no
        corner by more than that, where 0 means as exactly as it can."""
        radius_m = ON_A_NODE_M if within_m is None else within_m
        circle = {"a": radius_m, "b": radius_m, "theta": 0.0} if self.is_version_3 else radius_m
        is_exact = within_m is not None and self.sheet.supports("allowedDeviationXY")
        optional = self._optional(
            {
                "theta": None if node.theta is None else math.remainder(node.theta, math.tau),
                "allowedDeviationXY": circle if is_exact else None,
            },
            {
                "theta": math.remainder(travel_rad, math.tau),
                "allowedDeviationXY": circle,
                "allowedDeviationTheta": 0.0 if is_exact else FACING_RAD,
            },
        )
        return {
            "nodeId": node.id,
            "sequenceId": sequence_id,
            "released": True,
            "nodePosition": self._spelt({"x": node.x, "y": node.y, "mapId": node.map_id, **optional}),
            "actions": [*map(self._of_the_layout, node.actions), *actions],
        }

    def edge(self, edge: Edge, sequence_id: int, start: Node, end: Node, length_m: float) -> Body:
        speed_m_s = min(self.speed_m_s, edge.max_speed_m_s or math.inf)
        is_limited = speed_m_s < self.speed_m_s or self.sheet.supports("maxSpeed")
        line = Trajectory.through([complex(start.x, start.y), complex(end.x, end.y)])
        wanted = {
            "maxSpeed": speed_m_s if is_limited else None,
            "orientation": edge.orientation and math.remainder(edge.orientation, math.tau),
            "orientationType": edge.orientation_type,
            "rotationAllowed": edge.rotation_allowed,
            "maxRotationSpeed": edge.max_rotation_speed,
            "minHeight": edge.min_height_m,
            "maxHeight": edge.max_height_m,
            "trajectory": edge.trajectory and _trajectory(edge.trajectory),
        }
        usual = {"length": length_m, "orientation": 0.0, "orientationType": "TANGENTIAL"}
        written = {
            "edgeId": edge.id,
            "sequenceId": sequence_id,
            "released": True,
            "startNodeId": start.id,
            "endNodeId": end.id,
            **self._optional(wanted, usual | {"rotationAllowed": True, "trajectory": _trajectory(line)}),
            "actions": list(map(self._of_the_layout, edge.actions)),
        }
        return (
            edge_in_version_3(written, names_its_ends=self.names_edge_ends) if self.is_version_3 else written
        )

    def _optional(self, wanted: Body, if_required: Body) -> Body:
        fields = {
            key: value for key, value in if_required.items() if parameter_key(key) in self.sheet.required
        }
        for key, value in wanted.items():
            if value is not None and self.sheet.supports(key):
                fields[key] = value
            elif value is not None:
                self.left_out.add(f"it takes no {key}, which the site asks for")
        return fields

    def _spelt(self, part: Body) -> Body:
        return with_both_spellings(part) if self._config.version == "2.0.0" else part

    def _of_the_layout(self, action: Action) -> Body:
        return self._action(
            action.type, self.ids.new(Kind.LAYOUT_ACTION), action.blocking, dict(action.parameters)
        )

    def _action(self, kind: str, action_id: str, blocking: str, parameters: Body) -> Body:
        action: dict[str, object] = {"actionType": kind, "actionId": action_id, "blockingType": blocking}
        entry = self.sheet.action(kind) or ActionEntry(kind)
        if parameters:
            action["actionParameters"] = [
                {"key": key, "value": listed.typed(value) if (listed := entry.parameter(key)) else value}
                for key, value in parameters.items()
            ]
        return action


def _strictest(entry: ActionEntry) -> str:
    return next((one for one in ("HARD", "SOFT", "SINGLE", "NONE") if one in entry.blocking_types), "HARD")


def _trajectory(curve: Trajectory) -> Body:
    points = [{"x": x, "y": y, "weight": weight} for x, y, weight in curve.points]
    return {"degree": curve.degree, "knotVector": list(curve.knots), "controlPoints": points}
