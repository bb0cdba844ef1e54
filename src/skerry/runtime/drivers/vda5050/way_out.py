"""Leads a vehicle that has only a scanner out of an aisle that has been closed.

The traffic pilot knows only the open floor, so it waits until the vehicle stands on that. Nobody expects a
vehicle in the aisle. So it crawls one step at a time, and turns in parts that are safe anywhere. These orders
have a `Relay` of their own, so the traffic pilot never sees their ids.
"""

from cmath import phase
from math import inf, remainder, tau

from skerry.floors.floor import Cell
from skerry.model.orders import NO_ORDER, Order, Point
from skerry.robot.pilot.limits import LEAST_M
from skerry.robot.pilot.turns import parts_anywhere
from skerry.runtime.drivers.vda5050.chart import Chart, at_m_of
from skerry.runtime.drivers.vda5050.relay import Relay
from skerry.runtime.drivers.vda5050.state import State
from skerry.runtime.drivers.vda5050.writer import FACING_RAD, ON_A_NODE_M

_BARRED_S = 10.0


class WayOut:
    def __init__(self, relay: Relay, chart: Chart) -> None:
        self.relay, self._chart = relay, chart
        self.is_under_way = False
        """It has an order or a cancel that the vehicle has neither carried out nor lost."""
        self._order = Order(NO_ORDER)
        self._rests_since = inf
        self._turned_to: Cell | None = None  # the cell towards which its last order has ended a turn

    def on_lost(self) -> None:
        """Its order is cancelled, since the vehicle may stand or face otherwise when it can go on."""
        if self.is_under_way and self._order.points:
            self._turned_to = None
            self._give(())
        self.relay.on_lost()

    def begin_if_due(self, cell: Cell, goal: Cell, state: State, now: float) -> None:
        """Gives the relay the next order on the way from this closed cell to that open one."""
        is_active = state.driving or state.is_held or self.relay.is_at_a_door(state)
        self._rests_since = inf if is_active else min(self._rests_since, now)
        if self.is_under_way:
            end = self._order.points[-1] if self._order.points else None
            if end and end.facing_rad is None and now >= self._rests_since + _BARRED_S:
                self._chart.avoid(self._chart.way(cell, goal, now)[1:2] or [goal], now)
                self.on_lost()
            elif end and end.cell in self._chart.paused:
                self.on_lost()
            return
        if state.is_busy:
            self._give(())
            return
        if now < self._rests_since + self.relay.speeds.stop_s:  # whoever comes towards it has to stop first
            return
        if points := self._next_points(cell, self._chart.way(cell, goal, now), state):
            self._give(points)

    def _give(self, points: tuple[Point, ...]) -> None:
        """An order with no points is a cancel."""
        self._order, self.is_under_way, self._rests_since = Order(self._order.id + 1, points), True, inf
        self.relay.take(self._order)

    def _next_points(self, cell: Cell, way: list[Cell], state: State) -> tuple[Point, ...]:
        """They make a step, or some of the turn before it. A paused place may leave none."""
        if len(way) < 2:
            return ()
        speeds, place = self.relay.speeds, self._chart.on_the_floor(state.at_m or 0j)
        middle, onward = (self._chart.on_the_floor(at_m_of(self._chart.node(one))) for one in way[:2])
        is_past_it = abs(place - middle) <= ON_A_NODE_M or _is_between(place, middle, onward)
        goal, end = (way[1], onward) if is_past_it else (cell, middle)
        has_a_direction = min(abs(end - place), abs(onward - middle) if is_past_it else inf) >= LEAST_M
        turn_rad = remainder(phase(end - place) - state.theta, tau) if has_a_direction else 0.0
        has_turned = goal == self._turned_to and abs(turn_rad) <= FACING_RAD  # as exactly as it can
        headings = [] if has_turned else parts_anywhere(speeds, state.theta, turn_rad)
        start = Point(place.real, place.imag, cell)
        if not headings:
            self._turned_to, end = None, end if has_a_direction else place
            return start, Point(end.real, end.imag, goal, speeds.crawl_m_s)
        is_whole = not parts_anywhere(speeds, headings[-1], state.theta + turn_rad - headings[-1])
        self._turned_to = goal if is_whole else None
        return start, *(Point(place.real, place.imag, cell, facing_rad=one) for one in headings)


def _is_between(place: complex, start: complex, end: complex) -> bool:
    if abs(run := end - start) < LEAST_M:
        return False
    off = (place - start) * abs(run) / run
    return off.real > 0 and abs(off.imag) <= ON_A_NODE_M
