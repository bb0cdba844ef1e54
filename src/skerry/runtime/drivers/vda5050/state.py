"""What a VDA 5050 vehicle says, as far as the pilot reads it.

An optional field may be null. The standard's schema has no nulls, but many vehicles send them.
"""

from msgspec import Struct

LIFTS = ("pick-", "drop-")
_PLUGGING = ("startCharging", "stopCharging")
_INSTANT = ("stateRequest", "cancelOrder", *_PLUGGING)


class Position(Struct, rename="camel"):
    x: float
    y: float
    position_initialized: bool
    map_id: str | None = None


class _Action(Struct, rename="camel"):
    action_id: str
    action_status: str

    @property
    def open(self) -> bool:
        return self.action_status not in ("FINISHED", "FAILED")


class _Battery(Struct, rename="camel"):
    battery_charge: float  # in percent
    charging: bool


class _Safety(Struct, rename="camel"):
    e_stop: str
    field_violation: bool


class VehicleError(Struct, frozen=True, rename="camel"):
    error_type: str
    error_level: str
    error_description: str | None = None


class _Load(Struct, rename="camel"):
    load_id: str | None = None


class State(Struct, rename="camel"):
    order_id: str
    node_states: list[object]
    edge_states: list[object]
    action_states: list[_Action]
    driving: bool
    operating_mode: str
    safety_state: _Safety
    errors: list[VehicleError]
    paused: bool | None = None
    agv_position: Position | None = None
    loads: list[_Load] | None = None  # None: the vehicle can't tell
    battery_state: _Battery | None = None

    @property
    def last_lift(self) -> str:
        return self.order_id.partition(".")[2]

    @property
    def has_finished_its_lift(self) -> bool:
        """That of its present order, which gives the action its id."""
        return self.order_id in self.actions(LIFTS, "FINISHED")

    def bears_out(self, lift_order_id: str) -> bool:
        """Whether `loads` is as that lift leaves it, or can't tell."""
        return self.loads is None or bool(self.loads) == lift_order_id.startswith("pick-")

    @property
    def cancelled_lifts(self) -> set[str]:
        """The ids of their actions."""
        if not any(action.action_id.startswith("cancelOrder") for action in self.action_states):
            return set()
        return set(self.actions(LIFTS, "FAILED"))

    def actions(self, prefix: str | tuple[str, ...], *statuses: str) -> list[str]:
        """The ids of those that have one of these statuses."""
        named = (action for action in self.action_states if action.action_id.startswith(prefix))
        return [action.action_id for action in named if action.action_status in statuses]

    @property
    def charging(self) -> bool:
        return self.battery_state is not None and self.battery_state.charging

    @property
    def plugging(self) -> bool:
        return any(action.open and action.action_id.startswith(_PLUGGING) for action in self.action_states)

    @property
    def busy(self) -> bool:
        lifting = any(one.open and not one.action_id.startswith(_INSTANT) for one in self.action_states)
        return bool(self.node_states or self.edge_states or self.driving or lifting)

    @property
    def halted(self) -> bool:
        return self.held or any(error.error_level == "FATAL" for error in self.errors)

    @property
    def held(self) -> bool:
        """By a person or by its safety system."""
        automatic = self.operating_mode in ("AUTOMATIC", "SEMIAUTOMATIC")
        stopped = self.safety_state.e_stop != "NONE" or self.safety_state.field_violation
        return self.paused or stopped or not automatic


class Connection(Struct, rename="camel"):
    connection_state: str
