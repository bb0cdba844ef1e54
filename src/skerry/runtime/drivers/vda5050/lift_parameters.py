"""The parameters of a pick or a drop, which tell the vehicle where the parcel is to go.

A chute and its reject lane are served from one spot, and so may two chutes be. Only the parameters then tell
their drops apart. If the layout or the factsheet would make two of them alike, the vehicle gets no work.
"""

from collections.abc import Iterator, Sequence

from skerry.floors.graph import Node
from skerry.runtime.config_files import Vda5050
from skerry.runtime.drivers.vda5050.factsheet import ActionEntry, Factsheet

_REJECT = "reject"
_DEVICE = ("lhd", "loadHandlingDevice")  # version 3.0.1 has renamed it
_OF_THE_LOAD = (*_DEVICE, "loadType", "loadId")  # a layout's other parameters may describe its chute


class LiftParameters:
    def __init__(self, config: Vda5050, sheet: Factsheet) -> None:
        self._config, self._sheet = config, sheet

    def of(self, action: str, station: str, node: Node) -> dict[str, object]:
        """`station` is as in a `Lift`. What marks a reject comes first, and nothing overrules it."""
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
        marks = config.reject_parameters if rejects else {}
        given = {**marks, **config.action_parameters, **marks}
        parameters = list({**given, **usual, **given}.items())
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
        if listed is not None and listed.keys().isdisjoint(marks):
            yield f"its drop takes no {' or '.join(marks)}: {remedy}"
        drops: dict[object, Node] = {}
        for node in chutes:
            delivery, reject = self.of("drop", node.id, node), self.of("drop", _REJECT, node)
            if all(delivery.get(key) == reject[key] for key in marks if key in reject):
                yield f"at {node.id}, a reject would be ordered like a delivery: {remedy}"
            spot = (node.map_id, round(node.x, 2), round(node.y, 2), node.theta)
            if (other := drops.setdefault((spot, repr(sorted(delivery.items()))), node)) is not node:
                yield f"its drops at {other.id} and {node.id} would be alike: no parameter differs"

    def _listed(self, action: str) -> dict[str, bool] | None:
        """Whether each parameter that the vehicle takes is optional. None if it takes any."""
        listed = (self._sheet.action(action) or ActionEntry(action)).action_parameters
        return None if listed is None else {one.key: one.is_optional for one in listed}
