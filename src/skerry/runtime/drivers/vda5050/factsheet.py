"""What a vehicle's factsheet says that it can take. What is left out allows all.

A limit of 0 is none. So is a negative one, which the schemas of version 2 allow.
"""

from collections.abc import Collection
from contextlib import suppress
from typing import Annotated

from msgspec import Meta, Struct, ValidationError, convert, field, json
from msgspec.structs import force_setattr

from skerry.runtime.drivers.vda5050.dialect import Finite, parameter_key

_Amount = Annotated[float, Meta(ge=0, le=1e12)]
_Interval = Annotated[float, Meta(ge=-1e12, le=1e12)]
_VALUE_TYPES: dict[str, object] = {
    "BOOL": bool,
    "NUMBER": int | float,
    "INTEGER": int,
    "FLOAT": float,
    "STRING": str,
    "OBJECT": dict,
    "ARRAY": list,
}


class _Part(Struct, frozen=True, rename="camel"):
    pass


def _clear_negative_limits(limits: _Part) -> None:
    for name in limits.__struct_fields__:
        if getattr(limits, name) < 0:
            force_setattr(limits, name, 0)


class _Lengths(_Part, frozen=True):
    msg_len: int = 0
    id_len: int = 0
    id_numerical_only: bool = False
    enum_len: int = 0
    load_id_len: int = 0

    def __post_init__(self) -> None:
        _clear_negative_limits(self)


class _Timing(_Part, frozen=True):
    min_order_interval: _Interval = 0.0
    min_state_interval: _Interval = 0.0
    default_state_interval: _Interval = 0.0

    def __post_init__(self) -> None:
        _clear_negative_limits(self)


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
    value_data_type: str = ""

    def takes(self, value: object) -> bool:
        try:
            convert(value, _VALUE_TYPES.get(self.value_data_type, object))
        except ValidationError:
            return False
        return True

    def typed(self, value: object) -> object:
        """The same value in this parameter's type, if there is one. A layout has text for every value."""
        if self.takes(value):
            return value
        if self.value_data_type == "STRING":
            return json.encode(value).decode()
        with suppress(ValidationError):
            return convert(value, _VALUE_TYPES[self.value_data_type], strict=False)
        return value


class ActionEntry(_Part, frozen=True):
    action_type: str
    action_scopes: tuple[str, ...] | str = ()
    action_parameters: tuple[_Parameter, ...] | None = None
    blocking_types: tuple[str, ...] | str = ()  # the schema of 2.1 has one, and its text a list

    def parameter(self, key: str) -> _Parameter | None:
        return next((one for one in self.action_parameters or () if one.key == key), None)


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


class _Place(_Part, frozen=True):
    """It is measured from the point that the vehicle reports, and x runs forwards."""

    x: Finite = 0.0
    y: Finite = 0.0
    theta: Finite = 0.0


class Envelope(_Part, frozen=True):
    set: str = ""
    description: str = ""
    polygon_points: tuple[_Place, ...] = ()


class _Geometry(_Part, frozen=True):
    envelopes_2d: tuple[Envelope, ...] = field(default=(), name="envelopes2d")


class _Dimensions(_Part, frozen=True):
    length: Finite = 0.0
    width: Finite = 0.0


class LoadSet(_Part, frozen=True):
    set_name: str = ""
    load_type: str = ""
    bounding_box_reference: _Place = _Place()  # the middle of the load
    load_dimensions: _Dimensions = _Dimensions()
    deceleration_max: float = 0.0


class _Loads(_Part, frozen=True):
    load_positions: tuple[str | int, ...] = ()
    load_sets: tuple[LoadSet, ...] = ()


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
    agv_geometry: _Geometry = _Geometry()
    load_specification: _Loads = _Loads()
    vehicle_config: _Configuration = _Configuration()

    def most(self, array: str, otherwise: int) -> int:
        limit = self.protocol_limits.max_array_lens.get(array)
        return int(min(limit, otherwise)) if isinstance(limit, int | float) and limit >= 1 else otherwise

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

    def load_sets_of(self, load_types: Collection[object]) -> tuple[LoadSet, ...]:
        """Those that a pick may bring aboard. A type that no set has may stand for any of them."""
        sets = self.load_specification.load_sets
        is_known = all(any(one.load_type == wanted for one in sets) for wanted in load_types)
        return tuple(one for one in sets if one.load_type in load_types or not is_known)

    def action(self, action_type: str) -> ActionEntry | None:
        """None if the vehicle lacks it."""
        listed = self.protocol_features.agv_actions or (ActionEntry(action_type),)
        return next((entry for entry in listed if entry.action_type == action_type), None)

    def offers(self, action_type: str, scope: str) -> bool:
        entry = self.action(action_type)
        return entry is not None and (not entry.action_scopes or scope in entry.action_scopes)
