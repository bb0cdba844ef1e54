"""The keys in which version 3 differs from version 2. The rest of the driver uses those of version 2.

A vehicle's messages are read alike whatever its version, and leniently. The schemas have no nulls and no NaN,
but many vehicles send them for what they don't know, and some send ids as numbers or numbers as text.
"""

import json
from collections.abc import Mapping
from typing import Annotated, Any, TypeVar

from msgspec import Meta, convert

_T = TypeVar("_T")

Finite = Annotated[float, Meta(ge=-1e301, le=1e301)]

_SENT_IN_3 = {
    "maxSpeed": "maximumSpeed",
    "maxHeight": "maximumMobileRobotHeight",
    "minHeight": "minimumLoadHandlingDeviceHeight",
    "maxRotationSpeed": "maximumRotationSpeed",
    "rotationAllowed": "reachOrientationBeforeEntering",
}
_READ_FROM_3 = {
    "mobileRobotPosition": "agvPosition",
    "localized": "positionInitialized",
    "powerSupply": "batteryState",
    "stateOfCharge": "batteryCharge",
    "activeEmergencyStop": "eStop",
    "maximumStringLengths": "maxStringLens",
    "maximumMessageLength": "msgLen",
    "maximumIdLength": "idLen",
    "maximumLoadIdLength": "loadIdLen",
    "maximumArrayLengths": "maxArrayLens",
    "action.actionParameters": "actions.actionsParameters",
    "minimumOrderInterval": "minOrderInterval",
    "minimumStateInterval": "minStateInterval",
    "mobileRobotActions": "agvActions",
    "mobileRobotConfiguration": "vehicleConfig",
    "maximumSpeed": "speedMax",
    "minimumSpeed": "speedMin",
    "maximumAcceleration": "accelerationMax",
    "maximumDeceleration": "decelerationMax",
    "agvDecelerationLimit": "decelerationMax",  # version 3 gives a load set the same key as the vehicle
    "mobileRobotGeometry": "agvGeometry",
    "envelope2dId": "set",
    "vertices": "polygonPoints",
}
_TEXTS = {
    *("orderId", "lastNodeId", "actionId", "loadId", "loadPosition", "mapId", "errorType"),
    *("set", "envelope2dId", "setName", "loadType"),
}
_IN_THE_SCHEMA_OF_2_0 = {"allowedDeviationXY": "allowedDeviationXy", "actionType": "actionName"}


def read(payload: bytes, shape: type[_T]) -> _T:
    """Raises `ValueError` or `RecursionError`."""
    document = json.loads(payload, object_hook=_in_version_2, parse_constant=lambda _: None)
    return convert(document, shape, strict=False)


def edge_in_version_3(edge: Mapping[str, object], *, names_its_ends: bool) -> dict[str, object]:
    kept = ((key, value) for key, value in edge.items() if names_its_ends or not key.endswith("NodeId"))
    return {_SENT_IN_3.get(key, key): not value if key == "rotationAllowed" else value for key, value in kept}


def with_both_spellings(part: Mapping[str, object]) -> dict[str, object]:
    """For a node's position or an instant action in 2.0, whose schemas spell a key otherwise than its text.

    Vehicles are made from either, and the schemas allow further keys."""
    return {**part, **{other: part[key] for key, other in _IN_THE_SCHEMA_OF_2_0.items() if key in part}}


def parameter_key(name: str) -> str:
    """Factsheets spell an optional field in many ways, such as `order.edge.maxSpeed`. This is one for all."""
    key = name.rpartition(".")[2].lower()
    return next((old.lower() for old, new in _SENT_IN_3.items() if new.lower() == key), key)


def _in_version_2(table: dict[str, Any]) -> dict[str, Any]:
    given = ((key, value) for key, value in table.items() if value is not None)
    return {_READ_FROM_3.get(key, key): str(value) if key in _TEXTS else value for key, value in given}
