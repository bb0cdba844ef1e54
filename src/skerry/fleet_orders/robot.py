"""A robot's side of the orders. It keeps those that it follows on its disk, so a restart ends none."""

from collections.abc import Callable, Iterable
from contextlib import suppress
from math import inf

from msgspec import DecodeError, msgpack

from skerry.fleet_orders.places import cells_in
from skerry.fleet_orders.relay import OrderRelay, unproven
from skerry.fleet_orders.subjects import FLEET, digest_of, is_about_a_place, is_in_force, subject_of
from skerry.model.ledger_rows import ServiceState
from skerry.model.ports import Disk, DiskError, NodeContext

_KEY = "orders"
_RETRY_S = 1.0


class RobotOrders:
    """Keeps `context.orders` up to date."""

    def __init__(self, context: NodeContext, disk: Disk) -> None:
        self.relay = OrderRelay(context)
        self.on_change: Callable[[], object] = bool
        self._context, self._disk = context, disk
        self._stored: list[ServiceState] = []
        with suppress(DiskError, DecodeError, KeyError):  # the neighbours will tell it again
            revoked_in, self._stored = msgpack.decode(disk.load()[_KEY], type=tuple[int, list[ServiceState]])
            if revoked_in != context.site_key_revoked_in:
                self._stored = unproven(self._stored)
        self._is_new = bool(self._stored)
        if self._is_new:
            self.relay.due = -inf

    @property
    def own_state(self) -> ServiceState | None:
        return self.relay.states.get(self._context.me)

    def learn(self, states: Iterable[ServiceState], now: float) -> None:
        for state in states:
            self.relay.learn(state, now)

    def step(self, now: float) -> bool:
        """Call it when `relay.due` has come. True if the orders that this robot follows have changed."""
        relay, me, digest = self.relay, self._context.me, self._context.orders.digest
        self.learn(self._stored if self._is_new else (), now)
        has_news, relay.has_news, self._is_new = relay.has_news, False, False
        relay.step(now)
        kept = [state for state in relay.states.values() if is_about_a_place(state) or state.node == me]
        if has_news:
            self._follow([state for state in kept if is_in_force(state)])
        is_changed = has_news and (kept != self._stored or self._context.orders.digest != digest)
        if kept != self._stored:
            try:
                self._disk.commit({_KEY: msgpack.encode((self._context.site_key_revoked_in, kept))})
                self._stored = kept
            except DiskError:
                self._context.recorder.count("disk_error")
                relay.due = min(relay.due, now + _RETRY_S)
        return is_changed

    def _follow(self, in_force: list[ServiceState]) -> None:
        orders, floor = self._context.orders, self._context.floor
        paused = {state.node for state in in_force if is_about_a_place(state)}
        areas = (area for name, area in orders.places.items() if subject_of(name) in paused)
        orders.has_a_pause, orders.fleet_is_paused = bool(paused), FLEET in paused
        orders.paused_cells = frozenset(cell for area in areas for cell in cells_in(area, floor))
        spots = (state.spot for state in in_force if not is_about_a_place(state))
        orders.spot = next((spot for spot in spots if floor.has_cell(spot) and floor.reachable[spot]), None)
        orders.digest = digest_of(in_force)
        self.on_change()
