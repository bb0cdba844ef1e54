"""What a VDA 5050 vehicle says, as far as the driver reads it. `dialect.py` brings every version to this."""

from datetime import datetime

from msgspec import Struct

from skerry.runtime.drivers.vda5050 import dialect
from skerry.runtime.drivers.vda5050.dialect import Finite
from skerry.runtime.drivers.vda5050.ids import LIFTS, Ids, Kind


class Position(Struct, rename="camel"):
    x: Finite | None = None
    y: Finite | None = None
    theta: Finite = 0.0
    position_initialized: bool = False
    map_id: str = ""


class ActionState(Struct, rename="camel"):
    action_status: str = ""
    action_id: str = ""
    action_type: str = ""
    own_kind: Kind | None = None  # these two are read from its id
    own_lift: str = ""

    @property
    def is_open(self) -> bool:
        return self.action_status not in ("FINISHED", "FAILED")


class _Velocity(Struct):
    vx: Finite | None = None  # forwards


class _Battery(Struct, rename="camel"):
    battery_charge: Finite | None = None  # in percent
    charging: bool = False


class _Safety(Struct, frozen=True, rename="camel"):
    e_stop: str = ""
    field_violation: bool = False


class _Reference(Struct, frozen=True, rename="camel"):
    reference_key: str = ""


class VehicleError(Struct, frozen=True, rename="camel"):
    error_type: str = ""
    error_level: str = "WARNING"
    error_description: str = ""
    error_references: tuple[_Reference, ...] = ()


class _Load(Struct, rename="camel"):
    load_id: str = ""
    load_position: str = ""
    position: int | None = None  # `positions.py` reads it from that name


class State(Struct, rename="camel"):
    operating_mode: str
    header_id: int = 0
    timestamp: object = None
    order_id: str = ""
    order_update_id: int = 0
    last_node_id: str = ""
    last_node_sequence_id: int = 0
    node_states: tuple[object, ...] = ()
    edge_states: tuple[object, ...] = ()
    action_states: tuple[ActionState, ...] = ()
    instant_action_states: tuple[ActionState, ...] = ()  # version 2 lists them with the others
    driving: bool = False
    paused: bool = False
    safety_state: _Safety = _Safety()
    errors: tuple[VehicleError, ...] = ()
    agv_position: Position | None = None
    velocity: _Velocity | None = None
    loads: tuple[_Load, ...] | None = None  # None: the vehicle can't tell
    battery_state: _Battery | None = None
    own_kind: Kind | None = None  # these two are read from its order's id
    own_lift: str = ""
    needs_a_person: bool = False  # `fatal_errors.py` reads that from its errors

    @property
    def clock_s(self) -> float | None:
        """When it was made, by the vehicle's own clock, which may be far off."""
        try:
            return datetime.fromisoformat(str(self.timestamp)).timestamp()
        except (ValueError, OverflowError, OSError):
            return None

    @property
    def at_m(self) -> complex | None:
        """Its x and y. Nothing that a vehicle says in its start-up need be true."""
        position = self.agv_position
        if not position or position.x is None or position.y is None or self.is_starting:
            return None
        return complex(position.x, position.y) if position.position_initialized else None

    @property
    def theta(self) -> float:
        return self.agv_position.theta if self.agv_position else 0.0

    @property
    def map_id(self) -> str:
        return self.agv_position.map_id if self.agv_position else ""

    def has_a_load_on(self, position: int | None) -> bool | None:
        """None if that can't be told. A load whose position is unknown may be on any."""
        if self.loads is None or position is None:
            return None
        return any(load.position in (position, None) for load in self.loads)

    @property
    def actions(self) -> tuple[ActionState, ...]:
        return self.action_states + self.instant_action_states

    def own(self, *kinds: Kind) -> list[ActionState]:
        return [action for action in self.actions if action.own_kind in kinds]

    def is_doing(self, *kinds: Kind) -> bool:
        return any(action.is_open for action in self.own(*kinds))

    @property
    def charging(self) -> bool:
        return self.battery_state is not None and self.battery_state.charging

    @property
    def is_lifting(self) -> bool:
        """For whatever tool."""
        return any(one.is_open and (one.own_kind or one.action_type) in LIFTS for one in self.actions)

    @property
    def has_given_up_its_lift(self) -> bool:
        """It keeps the action open until that is cancelled."""
        is_stopped = any(error.error_level in ("CRITICAL", "FATAL") for error in self.errors)
        statuses = {action.action_status for action in self.own(*LIFTS)}
        return "RETRIABLE" in statuses or ("WAITING" in statuses and is_stopped)

    @property
    def is_busy(self) -> bool:
        """Other tools' actions, such as a lamp's or a horn's, may run for ever and don't count."""
        has_a_route = bool(self.node_states or self.edge_states)
        return has_a_route or self.driving or self.is_lifting or self.is_doing(Kind.LAYOUT_ACTION)

    @property
    def is_starting(self) -> bool:
        return self.operating_mode == "STARTUP"

    @property
    def is_automatic(self) -> bool:
        """In any other mode it may be sent nothing."""
        return self.operating_mode in ("AUTOMATIC", "SEMIAUTOMATIC")

    @property
    def is_held(self) -> bool:
        """By a person, or by an emergency stop that a person has to release."""
        return self.paused or self.safety_state.e_stop not in ("NONE", "", "AUTOACK") or not self.is_automatic

    @property
    def has_a_protective_stop(self) -> bool:
        """Its protective field or its bumper has stopped it. Version 2 may call that an emergency stop."""
        return self.safety_state.field_violation or self.safety_state.e_stop == "AUTOACK"

    @property
    def is_stopped(self) -> bool:
        """It doesn't move by itself."""
        return self.is_held or self.has_a_protective_stop

    @property
    def is_shown_to_be_free(self) -> bool:
        """It says where it is, and that nothing has stopped it."""
        return self.at_m is not None and self.safety_state.e_stop == "NONE" and not self.is_stopped

    @property
    def takes_orders(self) -> bool:
        """One that has something in its protective field does, since only an order can lead it away."""
        return not (self.is_held or self.needs_a_person)


class Connection(Struct, rename="camel"):
    connection_state: str


def read_state(payload: bytes, ids: Ids) -> State:
    state = dialect.read(payload, State)
    state.own_kind, state.own_lift = ids.read(state.order_id)
    for action in state.actions:
        action.own_kind, action.own_lift = ids.read(action.action_id)
    return state
