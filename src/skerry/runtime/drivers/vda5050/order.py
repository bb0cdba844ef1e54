"""One order. Its *base* is the part of its way that has been released, and updates add to that.

It has no horizon (nodes that are announced but not released). Some vehicles stitch an update to the horizon's
end, or keep the horizon after a cancel. Without one, a vehicle that takes no update is idle at the end of its
base, and gets the rest as a new order.

Some vehicles replace their base with an update, and head straight for its nodes. So the base is extended only
once no corner is left in it, and it ends beyond a corner where it can.

A node's required actions, such as opening a door, may have been cancelled or have failed, and what they did
may not last. So an order that leaves a node has them again. Only one that stays there does without them, if
they were seen to finish.
"""

import cmath
import math
from collections.abc import Sequence
from typing import cast

from msgspec.structs import replace

from skerry.floors.floor import Cell
from skerry.floors.graph import Edge, Node
from skerry.floors.graph.curves import Line
from skerry.floors.waypoints import Waypoint
from skerry.runtime.drivers.vda5050.chart import Chart, at_m_of
from skerry.runtime.drivers.vda5050.ids import Kind
from skerry.runtime.drivers.vda5050.state import State
from skerry.runtime.drivers.vda5050.writer import FACING_RAD, ON_A_NODE_M, Body, Writer
from skerry.transfer.hardware import Lift

_LEAST_LEAD_M = 4.0
_LEAD_S = 2.0
LET_IT_DRIVE = ("NONE", "SINGLE")  # blocking types
_BASE_LEADS, _LONGEST_BASE_LEADS = 1.5, 3.0


class Order:
    def __init__(
        self,
        order_id: str,
        aim: Lift | Cell,
        cells: list[Cell],
        state: State,
        chart: Chart,
        writer: Writer,
        before: "Order | None",
        *,
        loaded: bool,
        first_actions: Sequence[Body] = (),
        last_actions: Sequence[Body] = (),
        may_turn: bool = True,
    ) -> None:
        """If it `may_turn`, it ends with the heading that its last cell asks for."""
        self.id = order_id
        self.aim = aim
        self.cells = cells
        self.is_taken = False
        """The vehicle has shown it."""
        self.is_up_to_date = False
        """The vehicle has shown its latest update."""
        self.is_void = False
        """It has been cancelled, or is to be."""
        self.arrived_at_m: complex | None = None
        """Where the vehicle stood when it first reported the last node."""
        self.message: Body = {}
        self._chart, self._writer, self._loaded = chart, writer, loaded
        self._lead_m = max(_LEAST_LEAD_M, _LEAD_S * writer.speed_m_s)  # the least that is kept released
        self._from_m = state.at_m
        self._last_actions = last_actions
        self._at = self._began_at = 0  # the vehicle's place in `cells`
        self._passed = 0  # that of the last node that it has reported
        self._update_id = -1
        self._released = 0  # the place in `_stops` at which the base ends
        self._finished: set[str] = set()  # the ids of the layout's actions that the vehicle has finished
        self._beside: dict[str, int] = {}  # the sequence id for each action that lets the vehicle drive
        stops = chart.waypoints(cells, self._lead_m, loaded=loaded)
        if before and before.has_served(cells, state):
            stops = [Waypoint(replace(stops[0].node, actions=()), None)]
        if not may_turn:
            stops[-1] = Waypoint(replace(stops[-1].node, theta=None), stops[-1].edge)
        self._lay_out(self._from_the_vehicle(stops, state))
        actions = (*first_actions, *(last_actions if len(self._stops) == 1 else ()))
        self._last_node = writer.node(self._stops[0].node, 0, math.remainder(state.theta, math.tau), actions)
        self.release()

    @property
    def base(self) -> list[Cell]:
        """What is left of it, from the vehicle's cell on."""
        return self.cells[self._at : self._places[self._released] + 1]

    @property
    def rest(self) -> list[Cell]:
        """The cells after the vehicle's, whether they have been released or not."""
        return self.cells[self._at + 1 :]

    @property
    def next_stretch(self) -> list[Cell]:
        """The cells after the vehicle's, up to the next node."""
        end = next((place for place in self._places if place > self._at), self._at)
        return self.cells[self._at + 1 : end + 1]

    @property
    def got_nowhere(self) -> bool:
        return self.is_taken and self._at == self._began_at < len(self.cells) - 1

    @property
    def ran_out(self) -> bool:
        """Whether the vehicle has driven the whole base, and that was not the whole way."""
        return self._began_at < self._at == self._places[self._released] < len(self.cells) - 1

    @property
    def needs_more(self) -> bool:
        end = self._places[self._released]
        is_straight = not any(max(self._at - 1, self._passed) < corner < end for corner in self._corners)
        is_short = self._along_m[end] - self._along_m[self._at] <= self._lead_m
        is_short |= (
            self._places[max(self._released - 1, 0)] <= self._at
        )  # its next report may be from the end
        return is_straight and is_short and self._released < len(self._stops) - 1 and self._room > 0

    def is_at_a_door(self, state: State) -> bool:
        """Whether the layout keeps the vehicle waiting, in a door's action or on its way to another map.

        An action that lets the vehicle drive counts only while the vehicle is on that action's node.
        """
        if state.order_id != self.id:
            return False
        last, stops = max(state.last_node_sequence_id // 2, 0), self._stops[: self._released + 1]
        is_on_it = last < len(stops) and self._places[last] == self._at
        own_node = 2 * last if is_on_it else None
        begun = (
            one for one in state.own(Kind.LAYOUT_ACTION) if one.is_open and one.action_status != "WAITING"
        )
        changes_maps = len({stop.node.map_id for stop in stops[last : last + 2]}) > 1 and state.is_busy
        return changes_maps or any(self._beside.get(one.action_id, own_node) == own_node for one in begun)

    def has_served(self, cells: list[Cell], state: State) -> bool:
        """Whether these cells are just its last, and the vehicle has finished the required actions there."""
        if cells != self.cells[-1:] or state.order_id != self.id or self._released < len(self._stops) - 1:
            return False
        required = cast(list[Body], self._last_node["actions"])[: len(self._stops[-1].node.actions)]
        return all(action["actionId"] in self._finished for action in required)

    def begin_on(self, cell: Cell) -> None:
        """It is the second, if the vehicle has nearly ended the first step."""
        self._at = self._began_at = self.cells.index(cell)

    def begins_at(self, state: State) -> bool:
        return self._from_m is not None and abs(self._from_m - (state.at_m or 0)) <= ON_A_NODE_M

    def on_state(self, state: State) -> None:
        if state.order_id == self.id:
            self.is_taken = True
            self.is_up_to_date |= state.order_update_id >= self._update_id
            is_at_the_end = self._released == len(self._stops) - 1 and not (state.driving or self.is_void)
            if is_at_the_end and self.arrived_at_m is None and state.last_node_id == self._stops[-1].node.id:
                self.arrived_at_m = state.at_m
            self._finished.update(
                one.action_id for one in state.own(Kind.LAYOUT_ACTION) if one.action_status == "FINISHED"
            )

    def on_cell(self, cell: Cell, state: State) -> None:
        """A vehicle that steers round something is on none of the cells, and only its last node tells."""
        if cell in (base := self.base):
            self._at += base.index(cell)
        passed = state.last_node_sequence_id // 2
        if state.order_id == self.id and 0 <= passed <= self._released:
            is_its_node = self._stops[passed].node.id == state.last_node_id
            self._passed = self._places[passed] * is_its_node
            self._at = max(self._at, self._passed)

    def go_on_along(self, cells: Sequence[Cell]) -> None:
        """From the end of the base, in place of what has not been released."""
        self.aim, self.cells = cells[-1], [*self.cells[: self._places[self._released]], *cells]
        self.arrived_at_m = None
        onward = self._chart.waypoints(cells, self._lead_m, loaded=self._loaded)[1:]
        self._lay_out(self._stops[: self._released + 1] + onward)

    def release(self) -> None:
        """Makes the next `message`."""
        self._update_id += 1
        self.is_up_to_date = False
        nodes, writer, room = [self._last_node], self._writer, self._room
        edges: list[Body] = []
        self.message = {"orderId": self.id, "orderUpdateId": self._update_id, "nodes": nodes, "edges": edges}
        while self._released < len(self._stops) - 1 and (not edges or (len(edges) < room and self._is_short)):
            index = self._released + 1
            start, end, edge = self._stops[index - 1].node, self._stops[index].node, self._stops[index].edge
            assert edge is not None
            actions = self._last_actions if index == len(self._stops) - 1 else ()
            if self._chart.most_m_s < (edge.max_speed_m_s or math.inf):
                edge = replace(edge, max_speed_m_s=self._chart.most_m_s)
            line = at_m_of(end) - at_m_of(start)
            curve_m = self._along_m[self._places[index]] - self._along_m[self._places[index - 1]]
            nodes.append(writer.node(end, 2 * index, cmath.phase(line), actions))
            edges.append(
                writer.edge(edge, 2 * index - 1, start, end, curve_m if edge.trajectory else abs(line))
            )
            if len(edges) > 1 and not writer.fits(self.message):
                del nodes[-1], edges[-1]
                break
            self._released, self._last_node = index, nodes[-1]
        for part in (*nodes, *edges):
            actions = cast(list[Body], part["actions"])
            ids = (str(one["actionId"]) for one in actions if one["blockingType"] in LET_IT_DRIVE)
            self._beside |= dict.fromkeys(ids, cast(int, part["sequenceId"]))

    @property
    def _room(self) -> int:
        """For further nodes."""
        ahead = sum(place > self._at for place in self._places[: self._released + 1])
        return self._writer.most_nodes - 1 - ahead

    @property
    def _is_short(self) -> bool:
        end, following = self._places[self._released : self._released + 2]
        leads = [
            (self._along_m[place] - self._along_m[self._at]) / self._lead_m for place in (end, following)
        ]
        return leads[0] < _BASE_LEADS or (end in self._corners and leads[1] <= _LONGEST_BASE_LEADS)

    def _lay_out(self, stops: list[Waypoint]) -> None:
        floor = self._chart.floor
        self._stops, self._places = stops, [0]
        for stop in stops[1:]:
            self._places.append(self.cells.index(stop.node.cell, self._places[-1]))
        self._corners = set(floor.ground.corners(self.cells))
        self._along_m = [cells * floor.cell_m for cells in floor.ground.along(self.cells)]

    def _from_the_vehicle(self, stops: list[Waypoint], state: State) -> list[Waypoint]:
        """The first node is exactly where the vehicle is, since some vehicles allow no deviation at all."""
        at_m, ids, node = state.at_m or 0j, self._writer.ids, stops[0].node
        here = replace(node, x=at_m.real, y=at_m.imag, theta=None)
        temporary = Waypoint(replace(here, id=ids.new(Kind.START_NODE)), None)
        # Some vehicles skip a node, with its actions, that has the id and number of their last one.
        is_last = (state.last_node_id, state.last_node_sequence_id) == (node.id, 0)
        off_m = at_m - at_m_of(node)
        if edge := stops[1].edge if stops[1:] else None:
            onward = at_m_of(self._chart.node(self.cells[1])) - at_m_of(node)
            ahead_m = off_m * cmath.rect(1, -cmath.phase(onward))
            is_under_way = edge.start != node.cell or ahead_m.real > ON_A_NODE_M >= abs(ahead_m.imag)
            if is_under_way or self._chart.towards(node.cell, at_m) is not None:
                return [temporary, _from(here, node, stops[1]), *stops[2:]]
            if abs(off_m) <= ON_A_NODE_M:
                return [temporary if is_last and node.actions else Waypoint(here, None), *stops[1:]]
            if ON_A_NODE_M < abs(ahead_m.imag) <= abs(onward) / 2 and not self._chart.floor.tracks:
                # What has stopped it may keep it from the middle of its cell, so it turns where it is.
                beside = replace(here, id=ids.new(Kind.START_NODE), cell=self.cells[1])
                node = replace(beside, x=(at_m + onward).real, y=(at_m + onward).imag)
        elif abs(off_m) <= ON_A_NODE_M and faces(state, node):
            return [temporary if is_last else Waypoint(here, None)]
        start = Waypoint(replace(temporary.node, actions=()), None)
        return [start, Waypoint(node, Edge(ids.new(Kind.EDGE), node.cell, node.cell)), *stops[1:]]


def _from(here: Node, start: Node, stop: Waypoint) -> Waypoint:
    """With only that part of its edge's curve which the vehicle has yet to drive."""
    if not (stop.edge and stop.edge.trajectory):
        return stop
    rest = Line(start, stop.node, stop.edge.trajectory).rest_from(at_m_of(here))
    return Waypoint(stop.node, replace(stop.edge, trajectory=rest))


def faces(state: State, node: Node) -> bool:
    return node.theta is None or abs(math.remainder(state.theta - node.theta, math.tau)) <= FACING_RAD
