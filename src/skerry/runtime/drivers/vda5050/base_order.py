"""One of the traffic pilot's orders (`model/orders.py`) in the terms of VDA 5050, and how far it has got.

Point number n is the node with the sequence id 2n. An update is sent only once the vehicle has shown the one
before, since it has to begin where that ends.

    the point                   in the order
    has a speed limit           `maxSpeed` of the edge that leads to it
    is driven to in reverse     that edge's `orientation` is pi, and otherwise 0
    lies round a corner         that edge has `rotationAllowed: false`, so the vehicle turns before it
    says which way to face      the node's `theta`; its edge has no length

A layout's required actions are on the middle of their node, and on the first node of an order that leaves it.
Those of an edge are on each part of it, except that one which stops the vehicle is only on the first.
"""

import cmath
import math
from collections.abc import Sequence
from itertools import pairwise
from typing import cast

from msgspec.structs import replace

from skerry.floors.floor import Cell
from skerry.floors.graph import Edge, Node
from skerry.model.orders import ON_A_POINT_M, SLIGHT_BEND_RAD, Point
from skerry.runtime.drivers.vda5050.chart import Chart, at_m_of
from skerry.runtime.drivers.vda5050.ids import Kind
from skerry.runtime.drivers.vda5050.order import LET_IT_DRIVE, faces
from skerry.runtime.drivers.vda5050.state import State
from skerry.runtime.drivers.vda5050.writer import FACING_RAD, Body, Writer

_LEAST_M = 0.002  # a shorter edge has no direction
_EXACT_RAD = 0.01  # half of the least part of a turn
_ASTRAY_M = 0.3  # from its order's edges. A vehicle that rolls through a bend stays nearer


class BaseOrder:
    def __init__(
        self,
        order_id: str,
        points: Sequence[Point],
        state: State,
        chart: Chart,
        writer: Writer,
        *,
        first_actions: Sequence[Body],
    ) -> None:
        """The vehicle stands on the first of these points."""
        self.id = order_id
        self.is_taken = self.is_up_to_date = False
        """The vehicle has shown it, and has shown its latest update."""
        self.passed = self.shown = self.sent = 0
        """The numbers of the last points that the vehicle has reached, has shown, and has been sent."""
        self.turn_rad: float | None = None
        """The angle of the turn on the spot with which its last message ends, if that ends with one."""
        self.message: Body = {}
        self._chart, self._writer = chart, writer
        self._update_id = -1
        self._heading = state.theta  # at the end of what has been sent
        self.was_stopped = False  # by a person or its field, after which it may stand for a while
        self._part_rad = 0.0  # by which the last point changes that
        self._halfway = -1  # the number of the last such point that was in one message with the next
        self._cell = points[0].cell  # of the last point that has been sent
        self._track: Edge | None = None  # the layout's edge that the last point is on
        self._beside: dict[str, int] = {}  # the point for each action that lets the vehicle drive
        at_m, node = state.at_m or 0j, chart.stop_on_the_way(self._cell)
        comes_later = any(one.cell == self._cell and self._is_a_middle(one) for one in points[1:])
        is_before_it = comes_later and abs(at_m - at_m_of(node)) > ON_A_POINT_M
        node = replace(node, id=writer.ids.new(Kind.START_NODE), x=at_m.real, y=at_m.imag)
        self._nodes = {0: replace(node, actions=()) if is_before_it else node}  # from the last passed on
        self._last_node = writer.node(self._nodes[0], 0, self._heading, first_actions, within_m=ON_A_POINT_M)

    @property
    def cells(self) -> list[Cell]:
        """Of what is left of it."""
        return [node.cell for node in self._nodes.values()]

    def faces_as_told(self, state: State) -> bool:
        """By the last node that has been sent."""
        return faces(state, self._nodes[self.sent])

    def has_made_its_part(self, state: State) -> bool:
        """Whether the vehicle is nearer to the end of the last part of a turn than to its beginning."""
        within_rad = min(max(self._part_rad / 2, _EXACT_RAD), FACING_RAD)
        return abs(math.remainder(state.theta - self._heading, math.tau)) <= within_rad

    def has_stopped_halfway(self, state: State) -> bool:
        """Whether the vehicle stands between two halves of a part of a turn, though it may turn on."""
        theta = self._nodes[self.passed].theta
        if theta is None or self.passed != self._halfway or not state.node_states:
            return False
        is_there = abs(math.remainder(state.theta - theta, math.tau)) <= 2 * _EXACT_RAD
        return is_there and not (state.driving or self.was_stopped)

    def is_astray(self, state: State) -> bool:
        """Whether the vehicle is off the edges that it has yet to drive. An elevator changes the map."""
        nodes = list(self._nodes.values())
        if state.at_m is None or len(nodes) < 2 or len({node.map_id for node in nodes}) > 1:
            return False
        edges = pairwise(at_m_of(node) - state.at_m for node in nodes)
        return all(_distance_m(*ends) > _ASTRAY_M for ends in edges)

    def on_state(self, state: State) -> None:
        """A vehicle may still give the last node of its previous order, so that alone proves nothing."""
        if state.order_id != self.id:
            return
        self.is_taken = True
        if state.order_update_id >= self._update_id:
            self.is_up_to_date, self.shown = True, self.sent
        named = self._nodes.get(state.last_node_sequence_id // 2)
        passed = min(state.last_node_sequence_id // 2, self.shown - len(state.node_states))
        if passed > self.passed and named is not None and named.id == state.last_node_id:
            self._nodes = {number: node for number, node in self._nodes.items() if number >= passed}
            listed = {one.action_id for one in state.own(Kind.LAYOUT_ACTION) if one.is_open}
            self._beside = {one: at for one, at in self._beside.items() if at >= passed or one in listed}
            self.passed = passed

    def is_at_a_door(self, state: State) -> bool:
        """Whether the layout keeps the vehicle waiting, in a door's action or on its way to another map."""
        if state.order_id != self.id:
            return False
        here, onward = self._nodes[self.passed], self._nodes.get(self.passed + 1)
        if onward and onward.map_id != here.map_id and state.is_busy:
            return True
        begun = [a for a in state.own(Kind.LAYOUT_ACTION) if a.is_open and a.action_status != "WAITING"]
        own = self.passed if abs((state.at_m or 0j) - at_m_of(here)) <= ON_A_POINT_M else None
        return any(self._beside.get(one.action_id, own) == own for one in begun)

    def extend(self, points: Sequence[Point], top_m_s: float, *, loaded: bool) -> bool:
        """Makes the next `message`, with as many of these further points as the vehicle has room for."""
        room = self._writer.most_nodes - 1 - (self.sent - self.passed)
        if room <= 0:
            return False
        self._update_id, self.is_up_to_date = self._update_id + 1, False
        nodes, edges = [self._last_node], list[Body]()
        self.message = {"orderId": self.id, "orderUpdateId": self._update_id, "nodes": nodes, "edges": edges}
        for place, point in enumerate(points[:room]):
            start, end = self._nodes[self.sent], self._node_of(point)
            track = self._track_to(point, points[place + 1 :], loaded=loaded)
            line = at_m_of(end) - at_m_of(start)
            heading = self._heading if point.facing_rad is None else point.facing_rad
            edge = Edge(self._writer.ids.new(Kind.EDGE), start.cell, end.cell)
            edge = self._along(track, replace(edge, max_speed_m_s=min(point.limit_m_s, top_m_s)))
            if abs(line) >= _LEAST_M and point.facing_rad is None:
                heading = cmath.phase(-line if point.in_reverse else line)
                is_a_corner = abs(math.remainder(heading - self._heading, math.tau)) > SLIGHT_BEND_RAD
                edge = replace(edge, orientation=math.pi * point.in_reverse)
                edge = replace(edge, rotation_allowed=False if is_a_corner else None)
            nodes.append(self._writer.node(end, 2 * self.sent + 2, heading, within_m=0.0))
            edges.append(self._writer.edge(edge, 2 * self.sent + 1, start, end, abs(line)))
            if len(edges) > 1 and not self._writer.fits(self.message):
                del nodes[-1], edges[-1]
                break
            part_rad = math.remainder(heading - self._heading, math.tau)
            self.turn_rad = None if point.facing_rad is None else (self.turn_rad or 0.0) + part_rad
            self._part_rad = abs(part_rad)
            self._halfway = self.sent if place and points[place - 1].is_halfway else self._halfway
            self.sent, self._last_node, self._heading, self._track = self.sent + 1, nodes[-1], heading, track
            self._nodes[self.sent], self._cell = end, point.cell
        for part in (*nodes, *edges):
            actions = cast(list[Body], part["actions"])
            ids = (str(one["actionId"]) for one in actions if one["blockingType"] in LET_IT_DRIVE)
            self._beside |= dict.fromkeys(ids, cast(int, part["sequenceId"]) // 2)
        return True

    def _is_a_middle(self, point: Point) -> bool:
        off_m = self._chart.place_of(point) - at_m_of(self._chart.node(point.cell))
        return point.facing_rad is None and abs(off_m) < _LEAST_M

    def _node_of(self, point: Point) -> Node:
        node, at_m = self._chart.stop_on_the_way(point.cell), self._chart.place_of(point)
        if self._is_a_middle(point) and self._chart.floor.tracks:
            return node
        node = replace(node, id=self._writer.ids.new(Kind.START_NODE), actions=())
        return replace(node, x=at_m.real, y=at_m.imag, theta=point.facing_rad)

    def _track_to(self, point: Point, later: Sequence[Point], *, loaded: bool) -> Edge | None:
        """A point's cell is the nearest, so its step may also be the one that leaves that cell."""
        chart = self._chart
        if not chart.floor.tracks or point.in_reverse or point.facing_rad is not None:
            return None
        if point.cell != self._cell:
            return chart.track(self._cell, point.cell, loaded=loaded)
        middle, last = at_m_of(chart.node(point.cell)), at_m_of(self._nodes[self.sent])
        if abs(chart.place_of(point) - middle) < abs(last - middle):
            return self._track
        onward = next((one.cell for one in later if one.cell != point.cell), None)
        return None if onward is None else chart.track(point.cell, onward, loaded=loaded)

    def _along(self, track: Edge | None, edge: Edge) -> Edge:
        """With what the layout asks for on this track."""
        if track is None:
            return edge
        is_entered = self._track is None or self._track.id != track.id
        return replace(
            edge,
            actions=tuple(one for one in track.actions if is_entered or one.blocking in LET_IT_DRIVE),
            max_rotation_speed=track.max_rotation_speed,
            min_height_m=track.min_height_m,
            max_height_m=track.max_height_m,
        )


def _distance_m(start: complex, end: complex) -> float:
    """From the origin to the edge between these two places."""
    share = (-start / (end - start)).real if end != start else 0.0
    return abs(start + min(max(share, 0.0), 1.0) * (end - start))
