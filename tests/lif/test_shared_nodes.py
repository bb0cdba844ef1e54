"""A node that several stations list serves exactly one, and its lifts name that one. Bug 1109."""

from pathlib import Path

import pytest

from skerry.floors.lif import LifFile, LifOptions
from skerry.floors.waypoints import action_at, node_at
from skerry.model.errors import BadInput
from tests.lif.layouts import cells, own, triangle


def rack():
    """CHUTE and UPPER share B, and FAR is listed between them."""
    sketch = triangle()
    sketch.station("C", "drop", "FAR")
    sketch.station("B", "drop", "UPPER")
    sketch.stations["UPPER"]["stationHeight"] = 2.0
    return sketch


def served(floor):
    return [(node.station, node.station_height_m) for node in (node_at(floor, one) for one in floor.ejects)]


@pytest.mark.parametrize("roles", [{}, {"B": "eject"}])
def test_two_chutes_at_one_node_are_refused(roles):
    with pytest.raises(BadInput, match=r"'CHUTE', 'UPPER' share the node 'B'.*--role UPPER=none"):
        rack().floor(roles=roles)


def test_so_are_they_in_a_site_that_exists():
    file = LifFile(Path("a.lif"), LifOptions(), text=rack().text())
    with pytest.raises(BadInput, match="share the node 'B'"):
        file.floor_with(dict.fromkeys(cells(file.floor_with({}), "B"), "eject"))


def test_the_one_that_is_kept_has_its_own_name_height_action_and_number():
    sketch = rack()
    for action, name in zip(own(sketch.nodes["B"])["actions"], ("CHUTE", "UPPER"), strict=True):
        action["actionParameters"] = [{"key": "stationName", "value": name}]
    floor = sketch.floor(roles={"CHUTE": "none"})
    assert served(floor) == [("FAR", None), ("UPPER", 2.0)]
    assert action_at(floor, floor.ejects[1], "drop").parameters == (("stationName", "UPPER"),)


def test_a_stations_spare_node_may_serve_another():
    sketch = triangle()
    sketch.stations["CHUTE"]["interactionNodeIds"].append("C")
    sketch.station("C", "drop", "FAR")
    assert served(sketch.floor()) == [("CHUTE", None), ("FAR", None)]


def test_a_node_whose_drops_lead_to_different_places_is_refused():
    sketch = triangle()
    own(sketch.nodes["B"])["actions"] = [
        {"actionType": "drop", "actionParameters": [{"key": "side", "value": side}]} for side in "lr"
    ]
    with pytest.raises(BadInput, match="node 'B' has drop actions that differ in side"):
        sketch.floor()
