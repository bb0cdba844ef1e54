"""Orders on a LIF layout."""

import json
from random import Random

import pytest

from skerry.floors.waypoints import node_at
from skerry.transfer.hardware import Lift
from tests.lif.layouts import cells, own, random_floor, triangle
from tests.vehicles.habits import having
from tests.vehicles.rigs import Wired
from tests.vehicles.virtual_agv import Agv, place_of


class OnTracks(Agv):
    """It drives along each edge's trajectory."""

    def take(self, order, nodes):
        super().take(order, nodes)
        for edge, node in zip(order["edges"], order["nodes"][1:], strict=True):
            at = self.nodes.index(node)
            self.nodes[at:at] = [
                {"nodeId": "", "nodePosition": {"x": p.real, "y": p.imag}} for p in points_of(edge)
            ]

    def pass_node(self, node):
        if node["nodeId"]:
            super().pass_node(node)


def points_of(edge):
    curve = edge.get("trajectory", {"degree": 1, "controlPoints": []})
    points = [complex(one["x"], one["y"]) for one in curve["controlPoints"]]
    if curve["degree"] == 1:
        return points[1:-1]
    weight = curve["controlPoints"][1]["weight"]
    shares = [((1 - t / 16) ** 2, 2 * weight * (t / 16) * (1 - t / 16), (t / 16) ** 2) for t in range(1, 16)]
    return [
        sum(share * point for share, point in zip(each, points, strict=True)) / sum(each) for each in shares
    ]


def parts(wired, key):
    return [part for order in wired.agv.orders for part in order[key]]


@pytest.mark.parametrize(("version", "speed"), [(2, "maxSpeed"), (3, "maximumSpeed")])
def test_orders_have_the_layouts_ids_speed_limits_headings_and_actions(version, speed):
    sketch = triangle(maxSpeed=0.5)
    own(sketch.nodes["B"])["theta"] = 1.0
    own(sketch.nodes["C"])["actions"] = [
        {"actionType": "horn", "requirementType": "REQUIRED", "blockingType": "NONE"}
    ]
    floor = sketch.floor()
    wired, (belt, chute) = Wired(having(version=version), floor), cells(floor, "A", "B")
    for aim in (Lift("1", "pick", belt, "induct-0"), chute, Lift("2", "drop", chute, "eject-0"), belt):
        assert wired.reach(aim)
    assert wired.agv.lifts == [("pick", "BELT"), ("drop", "CHUTE")] and wired.agv.theta == 1.0
    assert [(edge["edgeId"], edge[speed]) for edge in parts(wired, "edges")] == [
        ("A-B", 0.5),
        ("B-C", 1.5),
        ("C-A", 1.5),
    ]
    assert {node["nodeId"]: place_of(node) for node in parts(wired, "nodes")} == sketch.at
    horns = {
        one["actionId"]
        for node in parts(wired, "nodes")
        for one in node["actions"]
        if "horn" in json.dumps(one)
    }
    assert len(horns) == 1


def test_a_vehicle_that_is_stopped_on_an_edge_goes_on_along_it():
    floor = triangle().floor()
    wired, (belt, chute) = Wired(Agv, floor), cells(floor, "A", "B")
    wired.run(chute, 2.3)
    wired.reach(None)
    stopped_at = wired.agv.at
    wired.agv.got.clear()
    assert wired.reach(belt)
    assert [edge["edgeId"] for edge in parts(wired, "edges")] == ["A-B", "B-C", "C-A"]
    assert place_of(parts(wired, "nodes")[0]) == stopped_at


@pytest.mark.parametrize("seed", range(12))
def test_on_any_layout_a_vehicle_is_sent_only_forwards_along_its_edges_wherever_it_was_stopped(seed):
    floor, sketch = random_floor(seed)
    random, start = Random(seed), node_at(floor, floor.inducts[0])
    wired = Wired(OnTracks, floor, complex(start.x, start.y))
    for _ in range(8):
        wired.run(random.choice(floor.ejects), random.uniform(0, 6))
        assert wired.reach(None) and wired.reach(random.choice(floor.inducts), within_s=200)
    for order in wired.agv.orders:
        for edge, end in zip(order["edges"], order["nodes"][1:], strict=True):
            assert sketch.edges[edge["edgeId"]]["endNodeId"] == end["nodeId"]
            assert place_of(end) == pytest.approx(sketch.at[end["nodeId"]], abs=1e-2)
