"""Compares the chassis's aim with the vehicle's latest state, and sends whatever would close the gap.

    the vehicle                                        is sent
    is idle, and the aim isn't reached                 an order
    nears the end of what has been released            an order update
    works on something else, or has long stood still   cancelOrder
    stands on a charger, or has to leave one           startCharging, or stopCharging

It doesn't ask why there is a gap. A lost message, a refusal, a route that was given up and a restart all look
alike, and get the same again, as often as `attempts.py` allows. Later attempts vary: they cancel first, take
another way, or stop the charging themselves. Only a lift needs more evidence, which `lifts.py` weighs.

Where vehicles have only scanners, the traffic pilot gives the orders to drive (`relay.py`). The supervisor
then moves a vehicle only on the node where it stands. `way_out.py` leads it out of a closed aisle.
"""

from math import inf

from skerry.floors.floor import Cell
from skerry.floors.waypoints import action_at
from skerry.model.ports import VehicleRoute
from skerry.model.safe_speeds import SafeSpeeds
from skerry.runtime.drivers.vda5050.attempts import Attempts
from skerry.runtime.drivers.vda5050.charging import Charging
from skerry.runtime.drivers.vda5050.chart import Chart, at_m_of
from skerry.runtime.drivers.vda5050.ids import Kind
from skerry.runtime.drivers.vda5050.lifts import Lifts, Stage
from skerry.runtime.drivers.vda5050.order import Order, faces
from skerry.runtime.drivers.vda5050.polling import Polling
from skerry.runtime.drivers.vda5050.relay import Relay
from skerry.runtime.drivers.vda5050.state import State
from skerry.runtime.drivers.vda5050.way_out import WayOut
from skerry.runtime.drivers.vda5050.writer import ON_A_NODE_M, Body, Writer
from skerry.transfer.hardware import Aim, Lift

_IN_FLIGHT_S = 3.0  # an order that the state doesn't show by now was lost or refused
_CROSSING_S = 0.5  # an update may still be on its way as the vehicle ends its base
_PLAIN_ATTEMPTS = 3
# For how long a vehicle may stand in its order:
_AT_THE_END_S = 2.0  # it has nothing left to do, and yet lists something
_STANDING_S = 10.0
_TURNING_S = 30.0  # it says that it drives
_AT_A_DOOR_S = 120.0  # or in an elevator; each further attempt has as much more


class Supervisor:
    def __init__(
        self, chart: Chart, writer: Writer, lifts: Lifts, polling: Polling, charging: Charging
    ) -> None:
        self.order: Order | None = None
        """The latest."""
        self.relay: Relay | None = None
        """For the traffic pilot's orders."""
        self.way_out: WayOut | None = None
        self.relays: tuple[Relay, ...] = ()
        """That of the traffic pilot, and that of the way out."""
        self.needs_the_pilot = False
        """The vehicle is not where it has to lift, or faces another way."""
        self.must_face_rad: float | None = None
        """The heading to which the traffic pilot has to turn the vehicle first."""
        self.waits_for_a_resume = False
        """The vehicle has come as near to its goal as a paused place lets it."""
        self._orders = Attempts(1.0)
        self._edge: tuple[object, Cell | None] = (
            None,
            None,
        )  # a question to `_edge_of_a_pause`, and its answer
        self._chart, self._writer, self._lifts = chart, writer, lifts
        self._polling, self._charging = polling, charging
        self._updates = Attempts(1.0, most=_PLAIN_ATTEMPTS)
        self._cancels = Attempts(1.0)
        self._aim: Aim = None
        self._least_steps = inf  # that it has been from this aim
        self._route: VehicleRoute = ()  # that the order follows, if the robot has chosen one
        self._stood_at_m, self._stood_in, self._stands_since = complex(inf), "", -inf
        self._was_at_a_door = False
        self._arrival: tuple[Cell, complex] | None = None  # the end of the last drive that it has finished
        self._untaken = 0  # the orders that have been sent since it last showed a new one
        self._ordered_while_charging = self._works_while_charging = False

    def begin_anew(self) -> None:
        for attempts in (self._orders, self._cancels, self._charging.attempts):
            attempts.begin_anew()
        for relay in self.relays:
            relay.refusals = 0

    def keep_to(self, speeds: SafeSpeeds) -> None:
        if not self.relays:
            ports = self._chart, self._writer, self._lifts, self._polling
            self.relay, self.way_out = Relay(speeds, *ports), WayOut(Relay(speeds, *ports), self._chart)
            self.relays = self.relay, self.way_out.relay
        for relay in self.relays:
            relay.speeds = speeds

    def on_lost(self) -> None:
        """The vehicle may no longer have its order."""
        if self.relay and self.way_out:
            self.relay.on_lost()
            self.way_out.on_lost()

    def keep_out_of(self, paused: frozenset[Cell]) -> None:
        if paused != self._chart.paused:
            self._chart.paused, self.waits_for_a_resume = paused, False
            self._orders.begin_anew()
            if (order := self.order) and not paused.isdisjoint(order.base[1:]):
                order.is_void = True

    def stop(self, state: State, now: float) -> None:
        """In place of `steer`, for a vehicle that may get no work. It may still have an earlier order."""
        self._cancels.want((state.order_id, state.is_busy))
        self.on_lost()
        has_a_way = bool(state.node_states or state.edge_states) and state.own_kind is Kind.DRIVE
        if has_a_way and state.is_automatic and not state.paused and self._cancels.take(now):
            self._cancel()

    def awaits_an_answer(self, now: float) -> bool:
        order = self.order
        return order is not None and not order.is_taken and now < self._writer.ordered_at + _IN_FLIGHT_S

    def attempts_at(self, aim: Aim) -> int:
        return self._orders.count if aim == self._aim else 0

    def is_refused(self, now: float) -> bool:
        """Attempts also add up for a vehicle that takes each order, and is blocked."""
        if any(relay.failures >= _PLAIN_ATTEMPTS for relay in self.relays):
            return True
        is_untaken = self.order is not None and not self.order.is_taken
        refusals = self._untaken - self.awaits_an_answer(now)
        return is_untaken and refusals >= _PLAIN_ATTEMPTS and self._orders.have_failed(_PLAIN_ATTEMPTS, now)

    def refused_at(self, now: float) -> float:
        """When the latest order was sent, if the vehicle refuses orders. A lift may be sent only once."""
        order = self.order
        is_a_lift = order is not None and isinstance(order.aim, Lift) and not order.is_taken
        is_refused = self.is_refused(now) or (is_a_lift and not self.awaits_an_answer(now))
        return self._writer.ordered_at if is_refused else -inf

    def is_at_a_door(self, state: State) -> bool:
        return any(one.is_at_a_door(state) for one in (self.order, *self.relays) if one)

    def has_reached(self, cell: Cell, state: State) -> bool:
        """Whether it is on the cell's node, or has reported that node where it stands.

        A vehicle that was stopped short of the node is in the cell too, but can't lift or charge there.
        """
        chart, at_m = self._chart, state.at_m or 0j
        places_m = [at_m_of(chart.node(cell))]
        places_m += [self._arrival[1]] if self._arrival and self._arrival[0] == cell else []
        if any(abs(at_m - one) <= ON_A_NODE_M for one in places_m):
            return True
        onward = chart.towards(cell, at_m)
        is_past_it = onward is not None and not chart.floor.may_move(onward, cell)  # on a one-way track
        return is_past_it or (state.charging and cell in chart.floor.chargers)

    def steer(self, aim: Aim, route: VehicleRoute, cell: Cell, state: State, now: float) -> bool:
        """True if the aim is reached and the vehicle stands still."""
        edge = None if route or self.relay else self._edge_of_a_pause(aim, cell, now)
        is_done = self._steer(aim if edge is None else edge, route, cell, state, now)
        self.waits_for_a_resume = is_done and edge is not None
        return is_done and edge is None

    def _edge_of_a_pause(self, aim: Aim, cell: Cell, now: float) -> Cell | None:
        """Where the vehicle has to wait, if every way to its aim leads through a paused place."""
        chart, goal = self._chart, aim.cell if isinstance(aim, Lift) else aim
        if goal is None or goal == cell or not chart.paused:
            self._edge = None, None
        elif (asked := (goal, chart.paused, chart.floor, cell in chart.paused)) != self._edge[0]:
            end = chart.way(cell, goal, now)[-1]
            self._edge = asked, None if end == goal else end
        return self._edge[1]

    def _steer(self, aim: Aim, route: VehicleRoute, cell: Cell, state: State, now: float) -> bool:
        self._watch(aim, cell, state, now)
        self.must_face_rad = self._heading_to_take(aim, cell, state)
        self.needs_the_pilot = self.must_face_rad is not None
        if self.needs_the_pilot:
            return False
        is_busy = state.is_busy and not self._is_only_listed(state, now)
        stays = aim is None or (aim == cell and self.has_reached(cell, state))
        on_charger = stays and not is_busy and cell in self._chart.floor.chargers
        plugging = self._charging.step(state, now, on_charger=on_charger, leaves=not stays)
        if plugging and self._writer.sheet.offers(plugging, "INSTANT"):
            self._charging.send(plugging, action_at(self._chart.floor, cell, plugging), now)
            plugging = None
        if is_busy:
            self._keep_going(aim, route, state, now)
            return False
        if self._lifts.is_settling:
            return False
        if aim is None or (self._lifts.is_done(aim, state) if isinstance(aim, Lift) else stays):
            self._stand(plugging, cell, state, now)
            return not self.awaits_an_answer(now)
        if state.takes_orders and self._writer.may_order(now) and not self._is_held_back(cell, now):
            self._set_off(aim, route, cell, state, now)
        return False

    def pass_on(self, aim: Aim, cell: Cell, state: State, now: float) -> bool:
        """In place of `steer`, while the traffic pilot drives. True if its order is done."""
        assert self.relay
        return self._pass_on(self.relay, aim, cell, state, now)

    @property
    def is_leading_out(self) -> bool:
        """The last step out of a closed aisle goes on after the vehicle has entered an open cell."""
        return self.way_out is not None and self.way_out.is_under_way

    def lead_out(self, goal: Cell, cell: Cell, state: State, now: float) -> None:
        """In place of `steer`, from a closed aisle to the nearest open cell."""
        if not (self.relay and (way_out := self.way_out)):
            self.steer(goal, (), cell, state, now)
            return
        self.relay.on_lost()
        way_out.begin_if_due(cell, goal, state, now)
        if way_out.is_under_way and self._pass_on(way_out.relay, goal, cell, state, now):
            way_out.is_under_way = False

    def _pass_on(self, relay: Relay, aim: Aim, cell: Cell, state: State, now: float) -> bool:
        self._watch(aim, cell, state, now)
        plugging = self._charging.step(state, now, on_charger=False, leaves=aim not in (None, cell))
        if plugging and self._writer.sheet.offers(plugging, "INSTANT"):
            self._charging.send(plugging, action_at(self._chart.floor, cell, plugging), now)
        if self._lifts.is_settling or self.awaits_an_answer(now):
            return False
        self.order = None
        unplugging = None if self._is_held_back(cell, now) else lambda: self._unplugging(cell, state)
        return relay.step(state, now, unplugging)

    def _is_held_back(self, cell: Cell, now: float) -> bool:
        is_on_a_pad = self._works_while_charging and cell not in self._chart.floor.chargers
        return self._charging.holds_it_back(now) and not is_on_a_pad

    def _heading_to_take(self, aim: Aim, cell: Cell, state: State) -> float | None:
        """Only the traffic pilot can make a turn safely. A parcel may also fall in a turn, which a slow
        sensor would show as a delivery if the drop were in the same order."""
        if not self.relay or state.is_busy:
            return None
        if isinstance(aim, Lift):
            is_due = aim.cell == cell and not self._lifts.is_done(aim, state) and self._lifts.may_order(aim)
        else:
            is_due = aim is None and cell in self._chart.floor.chargers and not state.charging
        if not (is_due and self.has_reached(cell, state)):
            return None
        stop = self._chart.stop_at(cell)
        return None if faces(state, stop) else stop.theta

    def _watch(self, aim: Aim, cell: Cell, state: State, now: float) -> None:
        """Only getting nearer is progress, so a vehicle that is sent to and fro runs out of attempts too."""
        floor, at_m = self._chart.floor, state.at_m or 0j
        if order := self.order:
            order.on_cell(cell, state)
            if order.arrived_at_m is not None and not isinstance(order.aim, Lift):
                self._arrival = order.cells[-1], order.arrived_at_m
                self._works_while_charging |= self._ordered_while_charging and state.charging
        self._untaken *= state.order_id == self._stood_in
        was_at_a_door, self._was_at_a_door = self._was_at_a_door, self.is_at_a_door(state)
        has_moved_on = abs(at_m - self._stood_at_m) >= floor.cell_m / 2 or state.order_id != self._stood_in
        if has_moved_on or was_at_a_door != self._was_at_a_door or not state.takes_orders or state.is_lifting:
            self._stood_at_m, self._stood_in, self._stands_since = at_m, state.order_id, now
        goal = aim.cell if isinstance(aim, Lift) else aim
        steps = 0 if goal is None or goal == cell else int(floor.steps_to(goal)[cell])
        steps -= goal == cell and self.has_reached(cell, state)
        if aim != self._aim or steps < self._least_steps:
            self._aim, self._least_steps = aim, steps
            self._orders.begin_anew()
        self._cancels.want((state.order_id, state.is_busy))

    def _is_only_listed(self, state: State, now: float) -> bool:
        """Some vehicles go on listing a part of their order, whatever is cancelled, and take the next."""
        stands = now >= self._stands_since + _IN_FLIGHT_S
        return stands and self._cancels.have_failed(_PLAIN_ATTEMPTS - 1, now)

    def _keep_going(self, aim: Aim, route: VehicleRoute, state: State, now: float) -> None:
        order = self.order if self.order and self.order.id == state.order_id else None
        if isinstance(aim, Lift) and self._lifts.stage_of(aim) is Stage.UNDER_WAY:
            is_wanted = not state.has_given_up_its_lift or now < self._writer.ordered_at + _IN_FLIGHT_S
            is_wanted &= not self._lifts.is_displaced(aim)
        else:
            is_wanted = order is not None and self._serves(order, aim, route, now)
            is_wanted = order is not None and is_wanted and not self._is_stuck(order, state, now)
        if not is_wanted:
            # A cancel ends some vehicles' pause.
            if state.is_automatic and not state.paused and self._cancels.take(now):
                self._cancel()
        elif order and state.takes_orders and self._writer.may_order(now):
            if order.is_up_to_date and order.needs_more:
                order.release()
                self._updates.begin_anew()
            if not order.is_up_to_date and self._updates.take(now):
                self._writer.send_order(order.message, now)

    def _serves(self, order: Order, aim: Aim, route: VehicleRoute, now: float) -> bool:
        """Whether it leads to the aim, or can be made to by a change beyond its base."""
        goal, base = aim.cell if isinstance(aim, Lift) else aim, order.base
        if order.is_void or goal is None or isinstance(order.aim, Lift):
            return order.aim == aim and not order.is_void
        if (order.aim, self._route) == (goal, route) and self._chart.paused.isdisjoint(order.rest):
            return True
        way = self._way(base[0], goal, route, now)
        onward = way[len(base) - 1 :] if route else self._chart.way(base[-1], goal, now)
        if way[: len(base)] != base if route else len(base) - 1 + len(onward) > len(way):
            order.is_void = True
            return False
        order.go_on_along(onward)
        self._route = route
        return True

    def _is_stuck(self, order: Order, state: State, now: float) -> bool:
        """Once the attempts have run out it keeps its order, and so goes on if its way is cleared."""
        stood_s = (self._polling.heard_at if state.driving else now) - self._stands_since
        if order.is_at_a_door(state):
            return stood_s >= _AT_A_DOOR_S * (1 + self._orders.count)
        if len(order.base) == 1 and not state.driving:
            return stood_s >= _AT_THE_END_S
        return stood_s >= (_TURNING_S if state.driving else _STANDING_S) and self._orders.is_due(now)

    def _cancel(self) -> None:
        if self.order and self.order.is_taken:
            self.order.is_void = True
        self._writer.send_instant(Kind.CANCEL)

    def _stand(self, plugging: Kind | None, cell: Cell, state: State, now: float) -> None:
        """An order that goes nowhere carries an action that can't be instant, or empties their list."""
        if not (state.takes_orders and self._writer.may_order(now)) or self.awaits_an_answer(now):
            return
        if plugging:
            is_due = self._writer.sheet.offers(plugging, "NODE") and self._charging.attempts.take(now)
        else:
            is_free = not (state.charging or isinstance(self._aim, Lift) or state.instant_action_states)
            is_due = self._polling.is_cluttered and is_free and self._orders.take(now)
            if not self._polling.is_cluttered:
                self._orders.begin_anew()
        if is_due:
            self._send(self._drive([cell], state, self._plugging(plugging, cell)), now)

    def _set_off(self, aim: Lift | Cell, route: VehicleRoute, cell: Cell, state: State, now: float) -> None:
        if isinstance(aim, Lift) and cell == aim.cell and self._is_ready_for(aim, state):
            if self._lifts.may_order(aim) and self._orders.take(now):
                self._order_lift(aim, state, now)
            return
        goal = aim.cell if isinstance(aim, Lift) else aim
        if self.relay:
            self.needs_the_pilot = goal != cell or not self.has_reached(cell, state)
            if self.needs_the_pilot:
                return
        last = self.order if self.order and self.order.aim == goal and self._route == route else None
        if last and last.ran_out:
            if now < self._writer.ordered_at + _CROSSING_S:
                return
        elif not self._orders.take(now):
            return
        if last and not (last.is_taken or last.is_void) and last.begins_at(state):
            if self._orders.count <= _PLAIN_ATTEMPTS:
                self._send(last, now)
                return
            self._cancel()  # it may count something of an earlier order as still open
            self._writer.names_edge_ends ^= any(
                "validation" in one.error_type.lower() for one in state.errors
            )
        elif last and last.got_nowhere and self._orders.count > 1 and not (route or state.charging):
            self._chart.avoid(last.next_stretch, now)
        self._route = route
        cells, other = self._way(cell, goal, route, now), self._chart.towards(cell, state.at_m or 0j)
        if other is not None and other not in cells[1:2]:  # it first has to end the step that it is on
            leads_here = self._chart.floor.may_move(other, cell)
            cells = [other, *cells] if leads_here else [cell, *self._way(other, goal, route, now)]
        if not self._chart.paused.isdisjoint(cells[cells.index(cell) + 1 :]):
            return
        self._send(order := self._drive(cells, state, self._unplugging(cell, state)), now)
        self._ordered_while_charging = state.charging and cells == [cell]
        order.begin_on(cell)

    def _is_ready_for(self, lift: Lift, state: State) -> bool:
        """If it is not, a drive makes it so. A vehicle may go on charging all the same, from a pad."""
        is_there = self._lifts.stage_of(lift) is Stage.ORDERED or self.has_reached(lift.cell, state)
        is_ours = state.own_kind is not None or not state.order_id
        is_unplugged = self._works_while_charging or not state.charging
        return is_there and is_ours and is_unplugged

    def _order_lift(self, lift: Lift, state: State, now: float) -> None:
        """An order that is sent again keeps its id, so the vehicle carries it out once."""
        order, chart, writer = self.order, self._chart, self._writer
        if not order or order.aim != lift or order.is_void or self._lifts.stage_of(lift) is not Stage.ORDERED:
            order_id = writer.ids.new(Kind(lift.action), lift.id)
            actions = [
                *self._unplugging(lift.cell, state),
                writer.lift(lift, order_id, chart.node(lift.cell)),
            ]
            order = Order(
                order_id, lift, [lift.cell], state, chart, writer, order, loaded=False, last_actions=actions
            )
        self._lifts.on_ordered(lift, order.id, state, now)
        self._polling.announce(lift.id, state, now)
        self._send(order, now)
        self._polling.announce(lift.id, state, now)  # in version 2, the order has wiped the first

    def _way(self, cell: Cell, goal: Cell, route: VehicleRoute, now: float) -> list[Cell]:
        return self._chart.joining(cell, route, now) if route else self._chart.way(cell, goal, now)

    def _drive(self, cells: list[Cell], state: State, actions: list[Body]) -> Order:
        order_id, goal = self._writer.ids.new(Kind.DRIVE, self._lifts.latest, cells[-1]), cells[-1]
        loaded = self._lifts.was_a_pick if state.loads is None else bool(state.loads)
        return Order(
            order_id,
            goal,
            cells,
            state,
            self._chart,
            self._writer,
            self.order,
            loaded=loaded,
            first_actions=actions,
            may_turn=self.relay is None,
        )

    def _unplugging(self, cell: Cell, state: State) -> list[Body]:
        sheet, stop = self._writer.sheet, Kind.STOP_CHARGING
        is_needed = self._orders.count > _PLAIN_ATTEMPTS or not sheet.offers(stop, "INSTANT")
        is_needed |= any(relay.failures > 0 for relay in self.relays)
        return (
            self._plugging(stop, cell) if state.charging and is_needed and sheet.offers(stop, "NODE") else []
        )

    def _plugging(self, kind: Kind | None, cell: Cell) -> list[Body]:
        return [self._writer.plugging(kind, action_at(self._chart.floor, cell, kind))] if kind else []

    def _send(self, order: Order, now: float) -> None:
        self.order, self._untaken = order, self._untaken + 1
        self._polling.on_sent(order.id, now)
        self._writer.send_order(order.message, now)
