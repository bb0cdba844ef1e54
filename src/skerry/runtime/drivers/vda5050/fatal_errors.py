"""Tells whether a vehicle's errors need a person.

In every version of the standard, a FATAL error does. But version 2 has no other level for an order that can't
go on, so many vehicles call that FATAL too, and it is their next order that clears it. An error that looks
like such a one is therefore excused, until the vehicle has refused orders while it reported that error.

Version 3 has CRITICAL for that. There an error is excused only if it has one of version 2's own types, since
its vehicle has then been made for version 2.
"""

from skerry.runtime.drivers.vda5050.state import State, VehicleError

_PARTS_OF_AN_ORDER = {"orderid", "nodeid", "edgeid", "actionid"}
_WORDS_FOR_AN_ORDER = ("order", "route", "navigation")
_TYPES_OF_VERSION_2 = ("orderError", "orderUpdateError", "orderActionError", "noRouteError")


class FatalErrors:
    def __init__(self, *, is_version_3: bool) -> None:
        self._is_version_3 = is_version_3
        self._since: dict[str, float] = {}  # for the type of each FATAL error that it reports
        self._unexcused: set[str] = set()  # those of them under which it has refused orders

    def need_a_person(self, state: State, refused_at: float, now: float) -> bool:
        """`refused_at` is when the latest order was sent, if the vehicle has refused that."""
        fatal = [error for error in state.errors if error.error_level == "FATAL"]
        self._since = {error.error_type: self._since.get(error.error_type, now) for error in fatal}
        self._unexcused = {
            name for name, since in self._since.items() if name in self._unexcused or since <= refused_at
        }
        return bool(self._unexcused) or not all(map(self._is_of_an_order, fatal))

    def _is_of_an_order(self, error: VehicleError) -> bool:
        if self._is_version_3:
            return error.error_type in _TYPES_OF_VERSION_2
        keys = {one.reference_key.lower().replace("_", "") for one in error.error_references}
        names_an_order = any(word in error.error_type.lower() for word in _WORDS_FOR_AN_ORDER)
        return names_an_order or not keys.isdisjoint(_PARTS_OF_AN_ORDER)
