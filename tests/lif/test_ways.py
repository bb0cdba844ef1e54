"""Distances, routes and orders are true to a layout's graph."""

import cmath
import math
from itertools import pairwise, product

import numpy as np
import pytest
from scipy.sparse.csgraph import dijkstra

from skerry.floors.graph.curves import points_of
from skerry.floors.layout import Rule, derive_layout
from skerry.floors.layout.text import lanes_of
from skerry.floors.routes import route
from skerry.floors.waypoints import action_at, cell_near, waypoints
from skerry.model.errors import BadInput
from skerry_testbed.fuzz.lif_sketch import Sketch
from tests.lif.layouts import cells, own, random_floor, triangle


def order(floor, start, end, loaded=False):
    return waypoints(floor, route(floor, *cells(floor, start, end)), loaded=loaded)


def edge_ids(floor, start, end, loaded=False):
    return [stop.edge.id for stop in order(floor, start, end, loaded)[1:]]


def test_a_drive_has_its_true_length_and_keeps_to_one_way_edges():
    floor = triangle().floor()
    a, b = cells(floor, "A", "B")
    assert (floor.drive_m(origin=a, goal=b), floor.drive_m(origin=b, goal=a)) == (12, 18)
    assert (floor.from_inducts[b, 0], floor.to_inducts[b, 0]) == (12, 18)
    assert (floor.legs_from_inducts[b, 0], floor.legs_to_inducts[b, 0]) == (1, 2)


def test_an_arc_is_as_long_as_geometry_says_and_needs_no_stop():
    floor = triangle(corner=6 - 6j).floor()
    way = route(floor, *cells(floor, "A", "B"))
    assert floor.ground.along(way)[-1] == pytest.approx(math.pi / 2 * math.hypot(6, 6), rel=1e-3)
    assert [math.dist(floor.xy(cell), (6, 6)) for cell in way] == pytest.approx([8.485] * len(way), abs=0.01)
    assert floor.ground.corners(way) == []


def test_a_speed_limit_counts_in_bids_and_makes_a_longer_edge_the_better_one():
    sketch = triangle(maxSpeed=0.5)
    assert sketch.floor(speed_m_s=2.0).drive_m(origin=0, goal=1) == 48
    sketch.edge("A", "B", 6 - 6j)
    assert edge_ids(sketch.floor(), "A", "B") == ["A-B+"]


@pytest.mark.parametrize("seed", range(8))
def test_the_tables_agree_with_the_routes_and_with_an_independent_search(seed):
    floor, _ = random_floor(seed)
    ground, belt = floor.ground, floor.inducts[0]
    weights = np.zeros((ground.size, ground.size))
    for step in lanes_of(floor, ground.open):
        weights[step] = ground.along(step, 1.5)[-1]
    shortest = dijkstra(weights, indices=belt)
    for cell in np.flatnonzero(floor.reachable).tolist()[1::7]:
        way = route(floor, belt, cell)
        length, stops = ground.along(way, 1.5)[-1], len(ground.corners(way))
        assert all(floor.may_move(*step) for step in pairwise(way))
        assert shortest[cell] - 0.01 <= length <= 1.15 * shortest[cell] + 2  # it saves stops by a little more
        if cell != belt:
            assert int(floor.from_inducts[cell, 0]) + int(floor.legs_from_inducts[cell, 0]) == pytest.approx(
                length + stops + 1, abs=1
            )


def test_a_hundred_edges_may_meet_at_one_node():
    sketch = Sketch()
    hub = sketch.node(0j)
    for number in range(100):
        sketch.track(hub, sketch.node(cmath.rect(20, number / 16)), both_ways=True)
    sketch.station("N1", "pick")
    sketch.station("N100", "drop")
    assert edge_ids(sketch.floor(), "N1", "N100") == ["N1-N0", "N0-N100"]


def test_a_route_avoids_a_turn_that_the_layout_forbids():
    sketch = triangle()
    sketch.track("A", sketch.node(-9 + 9j, "D"), "C")
    assert edge_ids(sketch.floor(), "A", "C") == ["A-B", "B-C"]
    own(sketch.edges["A-B"])["rotationAtEndNodeAllowed"] = "NONE"
    assert edge_ids(sketch.floor(), "A", "C") == ["A-D", "D-C"]


def test_an_order_has_the_layouts_ids_headings_limits_and_required_actions():
    beep, flash = ({"actionType": "beep", "requirementType": kind} for kind in ("REQUIRED", "OPTIONAL"))
    sketch = triangle(maxSpeed=0.7, actions=[beep, flash])
    own(sketch.nodes["B"])["theta"] = 1.5 * math.pi
    own(sketch.nodes["B"])["actions"][0]["actionParameters"] = [{"key": "side", "value": "left"}]
    first, second, third = order(floor := sketch.floor(), "A", "C")
    assert [(s.node.id, s.node.x, s.node.y, s.node.map_id) for s in (first, second, third)] == [
        ("A", 0, 0, "hall"),
        ("B", 12, 0, "hall"),
        ("C", 12, 5, "hall"),
    ]
    assert (first.edge, second.edge.max_speed_m_s, third.edge.max_speed_m_s) == (None, 0.7, None)
    assert [action.type for action in second.edge.actions] == ["beep"] and second.node.actions == ()
    assert (second.node.station, second.node.theta) == ("CHUTE", pytest.approx(-math.pi / 2))
    assert action_at(floor, second.node.cell, "drop").parameters == (("side", "left"),)


def test_parallel_edges_for_empty_and_loaded_vehicles_are_each_ordered_in_their_case():
    sketch = triangle(loadRestriction={"unloaded": True, "loaded": False})
    sketch.edge("A", "B", maxSpeed=0.5, loadRestriction={"unloaded": False, "loaded": True})
    assert [edge_ids(sketch.floor(), "A", "B", loaded) for loaded in (False, True)] == [["A-B"], ["A-B+"]]


def test_an_order_from_the_middle_of_a_curve_has_the_rest_of_that_curve():
    floor = triangle(corner=6 - 6j).floor()
    first, last = waypoints(floor, route(floor, *cells(floor, "A", "B"))[5:], loaded=True)
    points = [point[:2] for point in last.edge.trajectory.points]
    assert (last.edge.id, *points[0], *points[-1]) == pytest.approx(
        ("A-B", first.node.x, first.node.y, 12, 0), abs=0.01
    )
    part, whole = last.edge.trajectory, floor.tracks.edges[0].trajectory
    assert (part.degree, len(part.knots), len(points)) == (whole.degree, len(whole.knots), len(whole.points))
    assert np.abs(points_of(part)[:, None] - points_of(whole)).min(axis=1).max() < 0.3  # half a sample's step


def test_a_vehicle_is_placed_by_its_map_and_its_last_node():
    sketch = triangle()
    sketch.track("C", sketch.node(12 + 5j, "UP"), both_ways=True)
    floor = sketch.floor()
    assert [cell_near(floor, 12.1, 5, "hall", name) for name in ("C", "UP")] == cells(floor, "C", "UP")
    assert cell_near(floor, 12, 5, "cellar") is None and cell_near(floor, 3, 9) is None


@pytest.mark.parametrize("seed", range(20))
def test_lanes_keep_to_the_edges_and_join_all_stations(seed):
    floor, _ = random_floor(seed)
    lanes = lanes_of(floor, derive_layout(floor).lanes)
    assert all(floor.may_move(*lane) for lane in lanes)
    joined, places = np.zeros((floor.free.size,) * 2), list(floor.places())
    joined[tuple(np.transpose(lanes))] = 1
    assert np.isfinite(dijkstra(joined, indices=places)[:, places]).all()


def test_the_aisles_of_a_slanted_mesh_each_run_one_way_and_alternate():
    sketch, side = Sketch(), range(8)
    nodes = [[sketch.node(cmath.rect(1.1, 0.4) * complex(x, y)) for x in side] for y in side]
    for aisle in (*nodes, *zip(*nodes, strict=True)):
        sketch.track(*aisle, both_ways=True)
    sketch.station(nodes[0][3], "pick")
    sketch.station(nodes[7][3], "drop")
    lanes = set(lanes_of(floor := sketch.floor(), derive_layout(floor).lanes))
    runs_on = [{step in lanes for step in pairwise(cells(floor, *aisle[1:-1]))} for aisle in nodes[1:-1]]
    assert runs_on in ([{True}, {False}] * 3, [{False}, {True}] * 3)


def test_a_loop_beside_the_track_is_a_bay_a_dead_end_is_a_block_and_a_spare_one_is_for_parking():
    sketch = triangle()
    sketch.track("C", sketch.node(8 + 8j, "IN"), sketch.node(2 + 6j, "DOCK"), "A")
    sketch.track("C", sketch.node(16 + 5j, "END"), both_ways=True)
    sketch.track("B", sketch.node(13 + 0j, "SPARE"), both_ways=True)
    sketch.station("DOCK", "pick")
    sketch.station("END", "drop")
    layout = derive_layout(floor := sketch.floor())
    bay = layout.bays[floor.induct_ids[1]]
    assert bay.is_a_loop and len(bay.line) == 10 and cells(floor, "IN")[0] in bay.line
    (block,) = (block for block in layout.blocks if block.rule is Rule.ONE_ROBOT)
    assert [block.mouths[0].cell, *layout.parking] == cells(floor, "C", "SPARE")


def test_solid_robots_are_refused_a_charger_on_the_only_track():
    with pytest.raises(BadInput, match="charger-0 at node 'C' stands in the only way"):
        derive_layout(triangle().floor(roles={"C": "charger"}))


def test_solid_robots_are_refused_a_charger_that_reaches_into_a_track_and_park_nowhere_like_it():
    sketch = triangle()
    sketch.track("B", sketch.node(11 + 0.3j, "BAY"), both_ways=True)
    assert derive_layout(sketch.floor()).parking == ()
    with pytest.raises(BadInput, match="charger-0 at node 'BAY' is so close to another track"):
        derive_layout(sketch.floor(roles={"BAY": "charger"}))


def test_a_long_edge_over_a_row_of_nodes_is_not_taken_for_a_second_lane():
    sketch = triangle()
    sketch.track("B", sketch.node(16 + 0j, "MID"), sketch.node(20 + 0j, "END"), both_ways=True)
    sketch.track("B", "END", sketch.node(22 + 0j, "TIP"), both_ways=True)
    sketch.station("TIP", "drop")
    floor = sketch.floor()
    (block,) = (block for block in derive_layout(floor).blocks if block.rule is Rule.ONE_ROBOT)
    assert [mouth.cell for mouth in block.mouths] == cells(floor, "B")


@pytest.mark.parametrize(("pitch_m", "steps"), [(0.6, (1, 1j)), (1.0, (1, 1j, 1 + 1j, 1 - 1j))])
def test_on_a_dense_mesh_a_vehicle_keeps_others_only_from_the_cells_near_it(pitch_m, steps):
    sketch = Sketch()
    nodes = {complex(*xy): sketch.node(pitch_m * complex(*xy)) for xy in product(range(14), repeat=2)}
    for at, step in product(nodes, steps):
        if at + step in nodes:
            sketch.track(nodes[at], nodes[at + step], both_ways=True)
    floor = sketch.floor(roles={"N3": "induct", "N190": "eject"})
    apart_m = [
        floor.apart_m(cell, other) for cell, others in floor.ground.touching.items() for other in others
    ]
    assert 0 < max(apart_m) < 2


def test_no_robot_parks_in_the_only_way_out_of_a_corner():
    sketch = Sketch()
    nodes = {(x, y): sketch.node(complex(x, y)) for x, y in product(range(16), range(10))}
    for (x, y), node in nodes.items():
        for to in sorted(nodes.keys() & {(x - 1, y), (x, y - 1)}):
            sketch.track(node, nodes[to], both_ways=(x, y) != (1, 0))
    sketch.station(nodes[12, 2], "pick")
    sketch.station(nodes[12, 7], "drop")
    floor = sketch.floor()
    (corner,) = cells(floor, nodes[0, 0])
    (way_out,) = np.flatnonzero(floor.steps_from(corner) == 1)
    assert way_out not in derive_layout(floor, 1, 1).parking
