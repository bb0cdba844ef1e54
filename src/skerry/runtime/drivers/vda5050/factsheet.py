"""What a vehicle's factsheet says that it can take. A limit of 0 is none, and what is left out allows all."""

from typing import Annotated

from msgspec import Meta, Struct, field

from skerry.runtime.drivers.vda5050.dialect import parameter_key

_Amount = Annotated[float, Meta(ge=0, le=1e12)]
_Count = Annotated[int, Meta(ge=0)]


class _Part(Struct, frozen=True, rename="camel"):
    pass


class _Lengths(_Part, frozen=True):
    msg_len: _Count = 0
    id_len: _Count = 0
    id_numerical_only: bool = False
    load_id_len: _Count = 0


class _Timing(_Part, frozen=True):
    min_order_interval: _Amount = 0.0
    min_state_interval: _Amount = 0.0
    default_state_interval: _Amount = 0.0


class _Limits(_Part, frozen=True):
    max_string_lens: _Lengths = _Lengths()
    max_array_lens: dict[str, object] = field(default_factory=dict)
    timing: _Timing = _Timing()


class _OptionalField(_Part, frozen=True):
    parameter: str
    support: str = "SUPPORTED"


class _Parameter(_Part, frozen=True):
    key: str
    is_optional: bool = True


class ActionEntry(_Part, frozen=True):
    action_type: str
    action_scopes: tuple[str, ...] | str = ()
    action_parameters: tuple[_Parameter, ...] | None = None
    blocking_types: tuple[str, ...] | str = ()  # the schema of 2.1 has one, and its text a list


class _Features(_Part, frozen=True):
    optional_parameters: tuple[_OptionalField, ...] | None = None
    agv_actions: tuple[ActionEntry, ...] = ()


class _Body(_Part, frozen=True):
    speed_max: _Amount = 0.0
    speed_min: float = 0.0
    acceleration_max: float = 0.0
    deceleration_max: float = 0.0  # some give it as a negative number
    width: float = 0.0
    length: float = 0.0


class _Type(_Part, frozen=True):
    navigation_types: tuple[str, ...] | str = ()


class _Loads(_Part, frozen=True):
    load_positions: tuple[str | int, ...] = ()


class _Charging(_Part, frozen=True):
    critical_low_charging_level: _Amount = 0.0
    maximum_desired_charging_level: _Amount = 0.0


class _Configuration(_Part, frozen=True):
    battery_charging: _Charging = _Charging()


class Factsheet(_Part, frozen=True):
    protocol_limits: _Limits = field(default_factory=_Limits)
    protocol_features: _Features = _Features()
    type_specification: _Type = _Type()
    physical_parameters: _Body = _Body()
    load_specification: _Loads = _Loads()
    vehicle_config: _Configuration = _Configuration()

    def most(self, array: str, otherwise: int) -> int:
        limit = self.protocol_limits.max_array_lens.get(array)
        return min(limit, otherwise) if isinstance(limit, int) and limit > 0 else otherwise

    def supports(self, optional_field: str) -> bool:
        listed, key = self.protocol_features.optional_parameters, parameter_key(optional_field)
        known = ("SUPPORTED", "REQUIRED")
        return listed is None or any(parameter_key(o.parameter) == key and o.support in known for o in listed)

    @property
    def required(self) -> dict[str, str]:
        """The optional fields that each order must have: their full names, by `parameter_key`."""
        listed = self.protocol_features.optional_parameters or ()
        names = (one.parameter for one in listed if one.support == "REQUIRED")
        return {parameter_key(name): name for name in names if not name.startswith("state")}

    def action(self, action_type: str) -> ActionEntry | None:
        """None if the vehicle lacks it."""
        listed = self.protocol_features.agv_actions or (ActionEntry(action_type),)
        return next((entry for entry in listed if entry.action_type == action_type), None)

    def offers(self, action_type: str, scope: str) -> bool:
        entry = self.action(action_type)
        return entry is not None and (not entry.action_scopes or scope in entry.action_scopes)
