"""A LIF file gives a floor, or a message that names the node or the edge."""

import json
import math

import pytest

from skerry.floors.lif import LifFile, LifOptions, lif_text
from skerry.model.errors import BadInput
from tests.lif.layouts import cells, own, random_floor, triangle


@pytest.fixture
def read(tmp_path):
    def read(sketch_or_bytes, earlier=None, **options):
        data = sketch_or_bytes if isinstance(sketch_or_bytes, bytes) else sketch_or_bytes.text().encode()
        (tmp_path / "a.lif").write_bytes(data)
        return LifFile(tmp_path / "a.lif", LifOptions(**options), earlier=earlier)

    return read


def test_roles_follow_from_actions_and_stations_are_numbered_in_their_order():
    sketch = triangle()
    for name, action in (("Z", "drop"), ("P", "parking"), ("Q", "startCharging")):
        sketch.track("C", sketch.node(14 + 1j * len(sketch.nodes), name), both_ways=True)
        sketch.station(name, action, f"at-{name}")
    sketch.station("C", "drop")
    del sketch.stations["at-Q"]
    floor = sketch.floor()
    assert [*floor.inducts, *floor.ejects, *floor.chargers, *floor.parking] == cells(floor, *"ABZCQP")


def test_given_roles_win_and_a_pattern_gives_way_to_an_id():
    floor = triangle().floor(roles={"*": "none", "CHUTE": "induct", "C": "eject"})
    assert [*floor.inducts, *floor.ejects] == cells(floor, "B", "C")


def test_a_file_as_tools_really_write_it_gives_the_clean_files_tracks(read):
    clean, loose = triangle(maxSpeed=0.5), triangle(maxSpeed="0.5", vehicleOrientation="None", actions=None)
    loose.nodes["C"] |= {"colour": "red", "nodeName": ""}
    own(loose.nodes["C"])["theta"] = None
    text = loose.text().replace('"1.0.0"', '"0.11.0"').replace('"agv"', "7").replace("\n", " \r\n")
    assert read(b"\xef\xbb\xbf" + text.encode()).tracks == read(clean).tracks


def test_only_what_the_vehicle_type_may_use_counts(read):
    sketch = triangle()
    sketch.edge("B", "A", vehicleTypeId="forklift")
    with pytest.raises(
        BadInput, match=r"vehicle types 'agv', 'forklift'. Say which is yours, with `--vehicle-type`"
    ):
        read(sketch)
    floor = read(sketch, vehicle_type="agv").floor()
    assert floor.drive_m(origin=floor.ejects[0], goal=floor.inducts[0]) == 18


def test_an_edge_for_another_load_set_is_not_used(read):
    sketch = triangle(loadRestriction={"unloaded": True, "loaded": True, "loadSetNames": ["parcel"]})
    sketch.edge("B", "A", loadRestriction={"unloaded": True, "loaded": True, "loadSetNames": ["pallet"]})
    with pytest.raises(BadInput, match="load sets 'pallet', 'parcel'"):
        read(sketch)
    file = read(sketch, load_set="parcel")
    assert file.floor().drive_m(origin=1, goal=0) == 18
    assert [note.rpartition(": ")[2] for note in file.notes()] == ["'B-A'."]


def curve(*points, knots=(0, 0, 0, 1, 1, 1)):
    return {"degree": 2, "knotVector": knots, "controlPoints": [{"x": x, "y": y} for x, y in points]}


@pytest.mark.parametrize(
    ("properties", "message"),
    [
        ({"maxSpeed": 0}, "edge 'A-B': maxSpeed: expected at least"),
        ({"maxSpeed": "fast"}, r"edge 'A-B': vehicleTypeEdgeProperties\[0\].maxSpeed: expected `float`"),
        ({"maxSpeed": math.nan}, r"edge 'A-B': vehicleTypeEdgeProperties\[0\].maxSpeed"),
        ({"vehicleOrientation": 180}, "edge 'A-B': vehicleOrientation: 180: expected radians"),
        ({"trajectory": curve((0, 0), (12, 0))}, "edge 'A-B': trajectory: has 2 controlPoints and 6 knots"),
        ({"trajectory": curve((0, 0), (5, 5), (9, 0))}, "trajectory: ends 3.00 m from node 'B'"),
        ({"trajectory": curve((0, 0), (5, 5), (12, 0), knots=[0] * 6)}, "expected values that rise"),
        ({"corner": 9e8j}, "edge 'A-B', of .* m, takes the layout beyond 1,000,000 cells"),
        ({"loadRestriction": {"unloaded": False, "loaded": True}}, "Edge 'A-B' has a loadRestriction"),
    ],
)
def test_a_bad_edge_is_named(properties, message):
    with pytest.raises(BadInput, match=message):
        triangle(**properties).floor()


@pytest.mark.parametrize(
    ("spoil", "message"),
    [
        (lambda s: s.edges.pop("C-A"), "eject-0 at node 'B' can't be left: no way leads to induct-0"),
        (lambda s: s.nodes.pop("C"), "edge 'B-C': there is no node 'C'"),
        (lambda s: s.nodes["C"].update(nodeId="B"), "node 'B': two nodes have this id"),
        (
            lambda s: s.nodes["C"].update(nodePosition={}),
            "node 'C': nodePosition: missing required field `x`",
        ),
        (
            lambda s: s.station("A", "drop", "BELT"),
            "'BELT' fits the roles induct and eject.*--role BELT=induct",
        ),
        (lambda s: own(s.nodes["B"]).pop("actions"), "has no eject station.*These have none: 'CHUTE'"),
        (
            lambda s: [edge["vehicleTypeEdgeProperties"].clear() for edge in s.edges.values()],
            'Give each an entry such as {"vehicleTypeId": "agv"}',
        ),
    ],
)
def test_a_layout_that_cannot_work_says_what_to_add(spoil, message):
    spoil(sketch := triangle())
    with pytest.raises(BadInput, match=message):
        sketch.floor()


@pytest.mark.parametrize(
    ("data", "message"),
    [
        (b"", "which is JSON"),
        (b"[" * 100_000, "which is JSON"),
        (b"[]", "has no layouts"),
        (b'{"origins": []}', "is LIF 2"),
        (b'{"layouts": []}', "no node has any"),
        ("{}".encode("utf-16"), "UTF-16"),
    ],
    ids=range(6),
)
def test_what_is_no_layout_is_refused(read, data, message):
    with pytest.raises(BadInput, match=message):
        read(data)


def test_a_mistyped_role_is_refused():
    with pytest.raises(BadInput, match=r"has no station or node 'CHTUE'.*Did you mean 'CHUTE'"):
        triangle().floor(roles={"CHTUE": "eject"})


def test_no_wrong_value_anywhere_ends_in_a_traceback(read):
    document = json.loads(triangle(corner=6 - 6j, maxSpeed=1.0).text())

    def places(inner):
        for key in list(inner) if isinstance(inner, dict) else range(len(inner)):
            yield inner, key
            if isinstance(inner[key], dict | list):
                yield from places(inner[key])

    outcomes = set()
    for inner, key in places(document):
        right = inner[key]
        for inner[key] in (None, -1, 0, 1e300, "x", [], {}, [[]], True):
            try:
                outcomes.add(bool(read(json.dumps(document).encode()).floor()))
            except BadInput:
                outcomes.add(False)
        inner[key] = right
    assert outcomes == {True, False}


@pytest.mark.parametrize("seed", range(6))
def test_tracks_that_are_written_and_read_again_are_the_same(read, seed):
    floor, sketch = random_floor(seed)
    del sketch.edges[max(floor.tracks.edges, key=lambda edge: len(edge.inner)).id]
    tracks = read(sketch, floor.tracks).tracks
    assert read(sketch, tracks).tracks == read(lif_text(tracks, "any").encode(), tracks).tracks == tracks
