"""The parameters of a pick or a drop, which tell the vehicle where the parcel is to go.

A chute and its reject lane are served from one spot, and so may two chutes be. Only the parameters then tell
their drops apart. If the layout or the factsheet would make two of them alike, the vehicle gets no work.
"""

from collections.abc import Iterator, Sequence
from itertools import product

from skerry.floors.graph import Node
from skerry.runtime.config_files import Vda5050
from skerry.runtime.drivers.vda5050.factsheet import Factsheet

_REJECT = "reject"
_DEVICE = ("lhd", "loadHandlingDevice")  # version 3.0.1 has renamed it
_OF_THE_LOAD = (*_DEVICE, "loadType", "loadId")  # a layout's other parameters may describe its chute


class LiftParameters:
    def __init__(self, config: Vda5050, sheet: Factsheet) -> None:
        self._config, self._sheet = config, sheet

    def of(self, action: str, station: str, node: Node, position: int = 0) -> dict[str, object]:
        """`station` and `position` are as in a `Lift`. What marks a reject comes first, and then the name of
        the position. Nothing overrules those."""
        config, rejects = self._config, station == _REJECT
        layouts = next((dict(one.parameters) for one in node.actions if one.type == action), {})
        usual: dict[str, object] = {"stationType": config.station_type, "loadType": config.load_type}
        if rejects:
            usual |= {"stationName": _REJECT} | {key: layouts[key] for key in _OF_THE_LOAD if key in layouts}
        else:
            usual["stationName"] = node.station or station
            usual |= ({"height": node.station_height_m} if node.station_height_m else {}) | layouts
        if (listed := self._listed(action)) is not None:
            usual = {name: usual[key] for key in _DEVICE if key in usual for name in _DEVICE} | usual
            usual = {key: usual[key] for key in sorted(listed, key=listed.__getitem__) if key in usual}
        device = {self._device_key(action): config.load_positions[position]} if config.load_positions else {}
        marks = {**(config.reject_parameters if rejects else {}), **device}
        given = {**marks, **config.action_parameters, **marks}
        others = {*_DEVICE} - {*device} if device else ()
        parameters = [(key, value) for key, value in {**given, **usual, **given}.items() if key not in others]
        return dict(parameters[: self._sheet.most("actions.actionsParameters", len(parameters))])

    def shortfalls(self, action: str, station: str, node: Node) -> Iterator[str]:
        sent, table = self.of(action, station, node), "reject" if station == _REJECT else "action"
        for key, is_optional in (self._listed(action) or {}).items():
            if not (is_optional or key in sent):
                yield f"its {action} requires {key}: add that to {table}_parameters"

    def confusions(self, chutes: Sequence[Node]) -> Iterator[str]:
        """Why a drop at one of these nodes could put its parcel in another place than is meant."""
        marks, listed = self._config.reject_parameters, self._listed("drop")
        remedy = "set reject_parameters to what sends a parcel to the reject lane"
        if listed == {}:
            remedy = "if it takes some all the same, set takes_unlisted_parameters"
            yield f"its drop lists no parameters, so it can't be told to use a reject lane: {remedy}"
        elif listed is not None and listed.keys().isdisjoint(marks):
            yield f"its drop takes no {' or '.join(marks)}: {remedy}"
        for action, node in product(("pick", "drop") if self._config.load_positions else (), chutes[:1]):
            key, its = self._device_key(action), self._listed(action)
            if (its is not None and key not in its) or key not in self.of(action, _REJECT, node):
                yield f"its {action} takes no {key}, so it can't be told a position: take out load_positions"
        drops: dict[object, Node] = {}
        for node in chutes:
            delivery, reject = self.of("drop", node.id, node), self.of("drop", _REJECT, node)
            if all(delivery.get(key) == reject[key] for key in marks if key in reject):
                yield f"at {node.id}, a reject would be ordered like a delivery: {remedy}"
            spot = (node.map_id, round(node.x, 2), round(node.y, 2), node.theta)
            if (other := drops.setdefault((spot, repr(sorted(delivery.items()))), node)) is not node:
                yield f"its drops at {other.id} and {node.id} would be alike: no parameter differs"

    def _device_key(self, action: str) -> str:
        """The version's, unless the factsheet lists only the other."""
        own, other = _DEVICE[::-1] if self._config.version == "3.0.1" else _DEVICE
        listed = self._listed(action) or {}
        return other if other in listed and own not in listed else own

    def _listed(self, action: str) -> dict[str, bool] | None:
        """Whether each parameter that the vehicle takes is optional. None if it takes any.

        By the standard, an action that a factsheet lists without parameters has none."""
        entries = self._sheet.protocol_features.agv_actions
        entry = next((one for one in entries if one.action_type == action), None)
        if entry is None or (entry.action_parameters is None and self._config.takes_unlisted_parameters):
            return None
        return {one.key: one.is_optional for one in entry.action_parameters or ()}
