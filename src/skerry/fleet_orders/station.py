"""An induct station's side of the orders. It puts on the air whatever the stations have saved."""

from collections.abc import Callable, Iterable
from itertools import islice

from skerry.fleet_orders.places import cells_in, spots_in
from skerry.fleet_orders.relay import OrderRelay
from skerry.fleet_orders.subjects import FLEET, is_in_force, subject_of
from skerry.floors.floor import Cell
from skerry.model.ledger_rows import ServiceState
from skerry.model.node_names import NodeId
from skerry.model.ports import NodeContext
from skerry.net.dock import ORDERS_MAX, Orders


class StationOrders:
    """Keeps the pauses in `context.orders` up to date."""

    def __init__(self, context: NodeContext, saved: Callable[[int], ServiceState]) -> None:
        self.relay = OrderRelay(context, saved)
        self._context, self._saved = context, saved

    def follow(self, changed: Iterable[ServiceState], now: float) -> None:
        """Is given each saved state when it changes, and all of them at a start and with a new plan."""
        for state in changed:
            self.relay.learn(state, now)
        paused, orders = self.pauses(), self._context.orders
        orders.has_a_pause, orders.fleet_is_paused = bool(paused), "" in paused
        areas = (orders.places[name] for name in paused if name)
        cells = frozenset(cell for area in areas for cell in cells_in(area, self._context.floor))
        if cells != orders.paused_cells:  # `BarredChutes` works anew for each new set
            orders.paused_cells = cells

    def is_paused_here(self) -> bool:
        orders, floor, me = self._context.orders, self._context.floor, self._context.me
        return orders.fleet_is_paused or (floor.has(me) and floor.cell_of(me) in orders.paused_cells)

    def pauses(self) -> dict[str, ServiceState]:
        """Those in force, by the place's name. The fleet's has none."""
        return {name: state for name, state in self.place_states().items() if is_in_force(state)}

    def place_states(self) -> dict[str, ServiceState]:
        return {name: self._saved(subject_of(name)) for name in ("", *self._context.orders.places)}

    def dispatches(self) -> list[ServiceState]:
        states = self.relay.states.values()
        return sorted(state for state in states if state.node < FLEET and is_in_force(state))

    def free_spot(self, place: str, robot: NodeId) -> Cell | None:
        """A robot keeps the one that it has there."""
        context, own = self._context, self._saved(robot).spot
        spots = spots_in(context.orders.places[place], context.floor, context.equipment)
        taken = {state.spot for state in self.dispatches()}
        return own if own in spots else next((spot for spot in spots if spot not in taken), None)

    def for_the_dock(self, robot: NodeId, *, is_halted: bool) -> Orders | None:
        """A robot may have no radio. One that is halted may have missed the end of a pause."""
        if not (is_halted or self.relay.states):
            return None
        places = sorted(self.place_states().values(), key=is_in_force, reverse=True)
        told = [state for state in places if is_in_force(state) or (is_halted and state.version)]
        if robot in self.relay.states and (told or is_in_force(self._saved(robot))):
            told.insert(0, self._saved(robot))
        return Orders(tuple(islice(told, ORDERS_MAX))) if told else None
