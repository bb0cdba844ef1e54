"""VDA 5050 (2.x) as a chassis: each Skerry robot is its own vehicle's master control.

Pure: messages and the time go in, messages come out. The *pilot* compares the vehicle's latest `state`
with the chassis's aim, and sends whatever would close the gap, every second until the state shows it:

    the vehicle                          the pilot sends
    is silent, or has news to give       stateRequest
    works on an order for another aim    cancelOrder, unless it is paused
    has long stood still in its order    cancelOrder, so that it gets a new one, each `_STALLED_S`
    is idle, and the aim isn't reached   an order: the route's corners, with a pick or drop at the last
    stands on a charger, and isn't full  startCharging
    has just cancelled a pick or drop    no order until a later state shows that it has not begun it after all
    has finished its pick or drop        no order until `loads` shows it, however long that takes
    is charging, and has to leave        stopCharging, and no order until it has stopped
    is in an aisle that has just closed  an order to the nearest open cell, by the floor as it was

An order's id begins with its aim, so a restarted pilot knows its own orders, and a repeated order keeps its
id, so the vehicle carries it out once. That is why QoS 0 will do, and why a broker may restart at any time.
The id ends with that of the latest lift, so the vehicle's state tells that to a pilot whose disk is old.
A vehicle that restarts forgets it. If the pilot doesn't know it either, it makes one up that fits no disk.
"""

import itertools
import logging
import math
import secrets
from collections.abc import Callable, Mapping
from contextlib import suppress
from typing import Literal

import numpy as np
from msgspec import DecodeError, json
from msgspec.structs import replace

from skerry.model.floor import Cell, Floor
from skerry.model.ports import Disk, DiskError, Docking
from skerry.model.routes import route
from skerry.runtime.config_files import Vda5050
from skerry.runtime.drivers.vda5050.state import LIFTS, Connection, Position, State, VehicleError
from skerry.transfer.hardware import UNKNOWN_LIFT, Aim, Lift, Pose

log = logging.getLogger(__name__)

Topic = Literal["order", "instantActions"]
Body = Mapping[str, object]

_REPEAT_S = 1.0
_BUSY_POLL_S = 0.4
_IDLE_POLL_S = 2.0
_SILENT_S = 5.0
_IN_FLIGHT_S = 3.0  # an order that the state doesn't show by now was lost or refused
_SETTLE_S = 1.0  # a vehicle may yet begin a lift that it has reported as cancelled, as vda-5050-lib's does
_SENSOR_LAG_S = 3.0  # `loads` may show a lift this long after its action has finished, with no alarm
_FULL = 0.99  # vehicles stop charging by themselves near the top, and are not told to start again
_PLUG_PATIENCE_S = 30.0  # a charger that gives nothing for this long counts as taken
_STALLED_S = 120.0  # longer than a queue stands behind a lift that fails
_UNPLACED_S = 10.0  # a vehicle that starts has usually found its place by then
_AISLES_KEY = "aisles"


def unknown_lift() -> str:
    return UNKNOWN_LIFT + secrets.token_hex(5)


def instant(action: str) -> Body:
    """None of them blocks: a vehicle must answer `stateRequest` while it plugs in, or it counts as silent."""
    action_id = f"{action}-{secrets.token_hex(6)}"
    return {"actions": [{"actionType": action, "actionId": action_id, "blockingType": "NONE"}]}


class Pilot:
    """Steers one vehicle towards its aim with VDA 5050 orders and instant actions."""

    def __init__(
        self, floor: Floor, config: Vda5050, publish: Callable[[Topic, Body], None], memory: Disk
    ) -> None:
        """`memory` keeps the aisles by which it last routed, so that it finds the way out after a restart."""
        self.speed_m_s = config.speed_m_s
        self._floor = floor
        self._memory = memory
        self._stored = memory.load().get(_AISLES_KEY, b"")
        self._routed_on = _with_aisles(floor, self._stored)  # of the last order that began on an open cell
        self._config = config
        self._publish = publish
        self._state: State | None = None
        self._cell: Cell | None = None
        self._order_id = ""
        self._last_lift = unknown_lift()
        self._vehicle_knew_it = False
        self._errors: set[VehicleError] = set()
        self._heard_at = self._asked_at = self._ordered_at = self._cancelled_at = self._plugged_at = -math.inf
        self._cancelled_lifts: set[str] = set()
        self._settled_at = -math.inf  # an earlier state doesn't prove that those have stayed cancelled
        self._sensed_order = ""  # the last whose lift `loads` has borne out
        self._unsensed_order = ""  # one whose lift has finished, and which `loads` contradicts
        self._disagrees_from = math.inf  # from then on that is no longer a lag
        self._has_complained = False
        self._charge = 1.0
        self._unserved_since: float | None = None  # on a charger that gives it nothing
        self._standing_at_m = (math.inf, math.inf)
        self._standing_s = 0.0  # for how long it has stood there while it should have been driving
        self._watched_at = -math.inf
        self._stuck_order: str | None = None  # the vehicle may have given it up, though it still lists it
        self._unplaced_since: float | None = None
        self._unplaced_why = ""  # as last logged

    def on_plan(self, floor: Floor) -> None:
        self._floor = floor

    def on_message(self, topic: str, payload: bytes, now: float) -> None:
        try:
            if topic == "state":
                self._state, self._heard_at = json.decode(payload, type=State), now
                if self._config.ignore_loads:
                    self._state.loads = None
                for error in set(self._state.errors) - self._errors:
                    fields = {"type": error.error_type, "why": error.error_description}
                    log.warning("vehicle_error", extra=fields)
                self._errors = set(self._state.errors)
                if not self._state.cancelled_lifts <= self._cancelled_lifts:
                    self._cancelled_lifts, self._settled_at = self._state.cancelled_lifts, now + _SETTLE_S
            elif json.decode(payload, type=Connection).connection_state != "ONLINE":
                self.on_lost()
        except (DecodeError, UnicodeDecodeError, RecursionError) as error:
            log.warning("vehicle_message_unreadable", extra={"topic": topic, "why": str(error)})

    def on_lost(self) -> None:
        """The vehicle or the broker has gone, so the last state may no longer be true."""
        self._state = None
        # A robot that was paused reads this and the next state together, with no `pursue` in between.
        self._vehicle_knew_it |= self._order_id.startswith(LIFTS)

    def pursue(self, aim: Aim, now: float) -> Pose | None:
        state = self._state if now < self._heard_at + _SILENT_S else None
        # A vehicle that is starting may not know its load yet, and that must not pass for a delivery.
        has_sensor = self._config.load_sensor and not self._config.ignore_loads
        may_presume = has_sensor and not (isinstance(aim, Lift) and aim.delivers)
        presumed_empty = may_presume and state is not None and state.loads is None
        if state and presumed_empty:
            state = replace(state, loads=[])
        is_idle = state and not (state.busy or state.plugging or self._is_settling)
        poll_s = _IDLE_POLL_S if is_idle else _BUSY_POLL_S
        if now >= max(self._heard_at, self._asked_at) + poll_s:
            self._asked_at = now
            self._publish("instantActions", instant("stateRequest"))
        if not (state and state.agv_position and (cell := self._cell_at(state.agv_position)) is not None):
            self._warn_if_unplaced(state, now)
            # Unheard, it may take a lift up and restart, and then it has no order's id either.
            self._vehicle_knew_it |= isinstance(aim, Lift)
            if self._cell is None:
                return None
            stalled = self._is_stalled(aim, self._cell, state, now)
            return self._unsettled(self._cell, halted=True, stalled=stalled)
        self._unplaced_since, self._unplaced_why = None, ""
        self._last_lift = state.last_lift or self._last_lift
        knew_it, self._vehicle_knew_it = self._vehicle_knew_it, bool(state.last_lift)
        at_m = (state.agv_position.x, state.agv_position.y)
        if math.dist(at_m, self._standing_at_m) >= self._floor.cell_m / 2:
            self._standing_at_m, self._standing_s = at_m, 0.0
        stalled = self._is_stalled(aim, cell, state, now)
        if self._cell is not None and knew_it and not state.last_lift and state.loads is None:
            return replace(self._unsettled(self._cell, halted=state.halted), restarted=True)
        if pose := self._await_sensor(cell, state, now):
            return pose
        if not self._floor.reachable[cell]:
            self._cell = self._way_out(cell)
            self._steer(self._cell, cell, state, state.agv_position, now)
            return self._unsettled(self._cell, halted=state.halted, stalled=stalled)
        self._cell = cell
        if state.battery_state:
            empty = self._config.empty_percent
            self._charge = min(max((state.battery_state.battery_charge - empty) / (100 - empty), 0.0), 1.0)
        elsewhere = _was_handled_elsewhere(aim, cell, state)
        done = self._steer(aim, cell, state, state.agv_position, now)
        loaded = None if state.loads is None else bool(state.loads)
        load_id = "".join(sorted(load.load_id or "" for load in state.loads or ()))
        docking = self._plug(aim, cell, state, now)
        drove_on = bool(state.last_lift) and state.order_id.startswith("to-")
        picks = tuple(action_id.split("-")[1] for action_id in state.actions("pick-", "FINISHED"))
        pose = replace(
            self._unsettled(cell, halted=state.halted, stalled=stalled), done=done, docking=docking
        )
        pose = replace(pose, loaded=loaded, presumed_empty=presumed_empty, load_id=load_id, drove_on=drove_on)
        return replace(pose, handled_elsewhere=elsewhere, finished_picks=picks)

    def _warn_if_unplaced(self, state: State | None, now: float) -> None:
        """Names what keeps the robot from knowing its vehicle's cell, once for each cause."""
        if self._unplaced_since is None:
            self._unplaced_since = now
        position = state.agv_position if state else None
        if state is None:
            why = "no state comes: check the vehicle, and broker, manufacturer and serial_number"
        elif not (position and position.position_initialized):
            why = "its state has no initialized agvPosition"
        elif not self._is_on_the_map(position):
            why = f"its mapId is {position.map_id!r}, but map_id is {self._config.map_id!r}"
        else:
            why = "its position is not on the map's floor: move it there, or check origin_m"
        if why != self._unplaced_why and now >= self._unplaced_since + _UNPLACED_S:
            self._unplaced_why = why
            log.warning("vehicle_unplaced", extra={"why": why, "at_m": position and (position.x, position.y)})

    def _await_sensor(self, cell: Cell, state: State, now: float) -> Pose | None:
        """The pose while `loads` contradicts a finished lift. Either may be wrong, so no order is safe."""
        order_id = self._unsensed_order
        if not order_id and state.has_finished_its_lift and state.order_id != self._sensed_order:
            order_id = self._unsensed_order = state.order_id
            self._disagrees_from, self._has_complained = now + _SENSOR_LAG_S, False
        if not order_id:
            return None
        self._cell = cell = cell if self._floor.reachable[cell] else self._way_out(cell)
        if state.bears_out(order_id):
            self._sensed_order, self._unsensed_order = order_id, ""
            return None
        if state.order_id != order_id:  # it has restarted, or a person has given it an order
            self._unsensed_order = ""
            return replace(self._unsettled(cell, halted=state.halted), restarted=True)
        disagrees = now >= self._disagrees_from
        if disagrees and not self._has_complained:
            self._has_complained = True
            remedy = "look at its deck, and restart it. If it has no load sensor, set ignore_loads"
            log.warning("load_sensor_disagrees", extra={"order": order_id, "remedy": remedy})
        return self._unsettled(cell, halted=state.halted, stalled=disagrees)

    @property
    def _is_settling(self) -> bool:
        return self._heard_at < self._settled_at

    def _is_stalled(self, aim: Aim, cell: Cell, state: State | None, now: float) -> bool:
        """Whether it should be driving, and has long made no headway. It is still given its orders.

        A lift has a limit of its own, and the wait for a charger can rightly be long.
        The facility's emergency stop doesn't count, since a fleet that stands still must keep its claims.
        """
        is_fleets_stop = state is not None and state.safety_state.e_stop == "REMOTE"
        gap_s = 0.0 if is_fleets_stop else min(now - self._watched_at, _IDLE_POLL_S)
        self._watched_at = now
        is_there = aim == cell and not (state and state.busy)
        if aim is None or isinstance(aim, Lift) or is_there or aim in self._floor.chargers:
            return False
        if self._standing_s < _STALLED_S <= self._standing_s + gap_s:
            log.warning("vehicle_stalled", extra={"at": self._floor.xy(cell)})
        is_retry_due = (self._standing_s + gap_s) // _STALLED_S > self._standing_s // _STALLED_S
        if is_retry_due and state and not (state.driving or state.held):
            self._stuck_order = state.order_id
        self._standing_s += gap_s
        return self._standing_s >= _STALLED_S

    def _unsettled(self, cell: Cell, *, halted: bool, stalled: bool = False) -> Pose:
        pose = Pose(cell, False, halted or stalled, self._charge, last_lift=self._last_lift, stalled=stalled)
        return replace(pose, unique_load_id=self._config.unique_load_ids)

    def _plug(self, aim: Aim, cell: Cell, state: State, now: float) -> Docking:
        """Starts and stops charging."""
        stays = not isinstance(aim, Lift) and aim in (None, cell)
        on_charger = stays and not state.busy and cell in self._floor.chargers
        unserved = on_charger and not state.charging and self._charge < _FULL
        if not unserved:
            self._unserved_since = None
        elif self._unserved_since is None:
            self._unserved_since = now
        wrong = unserved or (state.charging and not stays)
        if wrong and not (state.held or state.plugging) and now >= self._plugged_at + _IN_FLIGHT_S:
            self._plugged_at = now
            self._publish("instantActions", instant("startCharging" if unserved else "stopCharging"))
        if self._unserved_since is not None and now >= self._unserved_since + _PLUG_PATIENCE_S:
            return Docking.WAITING_FOR_CHARGER
        return Docking.ON_CHARGER if on_charger else Docking.NONE

    def _steer(self, aim: Aim, cell: Cell, state: State, position: Position, now: float) -> bool:
        """Sends and cancels orders. True if the aim is reached and the vehicle stands still."""
        name = _name(aim)
        if state.busy:
            is_due = now >= self._cancelled_at + _REPEAT_S and not state.paused  # a cancel may end a pause
            if is_due and (state.order_id == self._stuck_order or not state.order_id.startswith(name)):
                self._cancelled_at = now
                self._publish("instantActions", instant("cancelOrder"))
            return False
        if self._is_settling:
            return False
        in_flight = self._order_id != state.order_id and now < self._ordered_at + _IN_FLIGHT_S
        if aim is not None and _reached(aim, cell, state):
            return not in_flight
        if aim is None:
            return not in_flight
        same_aim = self._order_id.startswith(name)
        just_ordered = same_aim and now < self._ordered_at + _REPEAT_S
        if not (state.halted or state.charging or state.plugging or just_ordered):
            if not same_aim or self._order_id == state.order_id:
                last_lift = aim.id if isinstance(aim, Lift) else self._last_lift
                self._order_id = f"{name}{secrets.token_hex(4)}.{last_lift}"
            self._ordered_at = now
            self._publish("order", self._order(aim, cell, position))
        return False

    def _order(self, aim: Lift | Cell, cell: Cell, position: Position) -> Body:
        if self._floor.reachable[cell]:
            self._routed_on = self._floor
            self._store_aisles()
        cells = route(self._routed_on, cell, aim.cell if isinstance(aim, Lift) else aim)
        corners = [b for a, b, c in zip(cells, cells[1:], cells[2:], strict=False) if b - a != c - b]
        # The first node is where the vehicle is, under a name that no earlier order can be stitched to.
        stops = [(f"start-{self._order_id}", position.x, position.y)]
        for stop in dict.fromkeys([cell, *corners, cells[-1]]):
            x, y = self._metres(stop)
            if abs(x - stops[-1][1]) + abs(y - stops[-1][2]) > self._floor.cell_m / 100:
                stops.append(("cell-{}-{}".format(*self._floor.xy(stop)), x, y))
        nodes = [
            {
                "nodeId": node_id,
                "sequenceId": 2 * index,
                "released": True,
                "nodePosition": {"x": x, "y": y, "mapId": self._config.map_id},
                "actions": [self._action(aim)] if isinstance(aim, Lift) and index == len(stops) - 1 else [],
            }
            for index, (node_id, x, y) in enumerate(stops)
        ]
        edges = [
            {
                "edgeId": f"{start[0]}_{end[0]}",
                "sequenceId": 2 * index + 1,
                "released": True,
                "startNodeId": start[0],
                "endNodeId": end[0],
                "maxSpeed": self.speed_m_s,
                "actions": [],
            }
            for index, (start, end) in enumerate(itertools.pairwise(stops))
        ]
        return {"orderId": self._order_id, "orderUpdateId": 0, "nodes": nodes, "edges": edges}

    def _store_aisles(self) -> None:
        """If the disk is full, the next order tries again."""
        if (aisles := _aisles_of(self._floor)) != self._stored:
            with suppress(DiskError):
                self._memory.commit({_AISLES_KEY: aisles})
                self._stored = aisles

    def _action(self, lift: Lift) -> Body:
        parameters = {
            "stationType": self._config.station_type,
            "stationName": lift.station,
            "loadType": self._config.load_type,
            **self._config.action_parameters,
        }
        return {
            "actionType": lift.action,
            "actionId": self._order_id,
            "blockingType": "HARD",
            "actionParameters": [{"key": key, "value": value} for key, value in parameters.items()],
        }

    def _metres(self, cell: Cell) -> tuple[float, float]:
        """The map's rows run down the page, and VDA 5050's y runs up it."""
        (x, y), (origin_x, origin_y) = self._floor.xy(cell), self._config.origin_m
        return origin_x + x * self._floor.cell_m, origin_y - y * self._floor.cell_m

    def _cell_at(self, position: Position) -> Cell | None:
        floor, (origin_x, origin_y) = self._floor, self._config.origin_m
        x, y = (position.x - origin_x) / floor.cell_m + 0.5, (origin_y - position.y) / floor.cell_m + 0.5
        if not self._is_on_the_map(position):
            return None
        if 0 <= x < floor.width and 0 <= y < floor.height:
            cell = int(y) * floor.width + int(x)
            if floor.reachable[cell] or self._routed_on.reachable[cell]:
                return cell
        # A lift may move the vehicle into the belt or the chute, where the map has no floor.
        stations = map(floor.cell_of, (*floor.induct_ids, *floor.eject_ids))
        at_m = (position.x, position.y)
        return next((one for one in stations if math.dist(self._metres(one), at_m) < floor.cell_m), None)

    def _is_on_the_map(self, position: Position) -> bool:
        return position.position_initialized and position.map_id in (None, "", self._config.map_id)

    def _way_out(self, closed: Cell) -> Cell:
        open_cells = np.flatnonzero(self._floor.reachable)
        return int(open_cells[self._routed_on.steps_from(closed)[open_cells].argmin()])


def _aisles_of(floor: Floor) -> bytes:
    """One bit for each cell that says whether it is free. If there are arrows, each cell's letter follows."""
    return np.packbits(floor.free).tobytes() + (b"" if floor.bars is None else floor.marks.tobytes())


def _with_aisles(floor: Floor, aisles: bytes) -> Floor:
    """The floor with the ways open that were open when these aisles were stored."""
    bits = np.packbits(floor.free).size
    if aisles == _aisles_of(floor) or len(aisles) not in (bits, bits + floor.free.size):
        return floor
    marks = np.frombuffer(aisles[bits:], "S1").reshape(floor.free.shape) if aisles[bits:] else None
    was_free = np.unpackbits(np.frombuffer(aisles, np.uint8), count=floor.free.size).reshape(floor.free.shape)
    earlier = Floor(
        floor.free | (was_free > 0), floor.inducts, floor.ejects, marks=marks, removed=floor.removed
    )
    earlier.keep_fields(2)
    return earlier


def _name(aim: Aim) -> str:
    return f"{aim.action}-{aim.id}-" if isinstance(aim, Lift) else f"to-{aim}-"


def _reached(aim: Lift | Cell, cell: Cell, state: State) -> bool:
    if not isinstance(aim, Lift):
        return cell == aim
    if state.loads is not None:
        return bool(state.loads) == (aim.action == "pick")
    return bool(state.actions(_name(aim), "FINISHED"))


def _was_handled_elsewhere(aim: Aim, cell: Cell, state: State) -> bool:
    """A vehicle may leave the cell in the course of a lift, or be pushed clear once it has finished that."""
    if not isinstance(aim, Lift) or cell == aim.cell or not _reached(aim, cell, state):
        return False
    return not state.actions(_name(aim), "RUNNING", "PAUSED", "FINISHED")
