"""Arrows reach a site's plan, its changes and its vehicles."""

from itertools import count
from types import SimpleNamespace

import pytest
from msgspec import msgpack

from skerry.admin.locations import Location
from skerry.admin.new_site import add_node, write_site
from skerry.admin.site_edits import write_draft
from skerry.admin.site_folder import SiteFolder
from skerry.floors.floor import map_text, parse_floor, read_floor
from skerry.model.errors import BadInput
from skerry.runtime.drivers.bench_chassis import BenchChassis
from skerry.site_plan.signed_plan import Layout
from skerry.site_plan.succession import describe
from tests.one_way.rings import ring
from tests.runtime.test_vda5050 import Talk

ROWS = ["E>>>S", ".@@@.", "P<<<."]


def floor_of(*rows):
    return parse_floor(map_text(rows))


@pytest.fixture
def folder(tmp_path):
    (tmp_path / "m.map").write_text(map_text(ROWS))
    write_site(
        tmp_path / "m.map",
        tmp_path / "site",
        1,
        0,
        0,
        [Location("127.0.0.1")],
        count(7400),
        accepted=["single-copy"],
    )
    return SiteFolder(tmp_path / "site")


def next_plan(folder, *rows):
    (folder.path / "floor.map").write_text(map_text(rows))
    return folder.next_plan([folder.plan()])


def test_a_signed_plan_has_the_maps_arrows_and_gives_them_back(folder):
    assert folder.plan().plan.floor().rows() == ROWS
    (folder.path / "floor.map").write_text(map_text(["E...S", ".@@@.", "....."]))
    write_draft(folder, folder.plan())
    assert read_floor(folder.path / "floor.map").rows() == ROWS


def test_a_floor_without_marks_is_encoded_as_before_so_that_old_drafts_stay_current():
    encoded = msgpack.decode(msgpack.encode(Layout.of(floor_of("E.S"))))
    assert list(encoded) == ["width", "height", "cell_m", "free", "chargers"]
    assert msgpack.decode(msgpack.encode(encoded), type=Layout).marked_cells().tobytes() == b"..."


def test_a_change_of_arrows_is_listed_and_counts_as_a_closed_way_only_if_it_closes_one(folder):
    old, new = folder.plan().plan, next_plan(folder, "E...S", ".@@@.", "P<<<.")
    assert describe(old, new) == ["change the arrow or P of 3 cells within x=1 to 3, y=0 to 0"]
    assert old.floor().closes_a_way_of(new.floor()) and not new.floor().closes_a_way_of(old.floor())
    assert not new.floor().has_aisles_of(old.floor()) and old.floor().has_aisles_of(old.floor())
    earlier, later = old.floor(), new.floor()
    assert earlier.to_inducts[4, 0] == 8
    later.take_tables_of(earlier)
    assert later.to_inducts[4, 0] == 4


def test_closing_the_only_way_back_is_refused(folder):
    draft = folder.draft_file.read_text()
    folder.draft_file.write_text(draft.replace("closed = []", "closed = [[2, 2, 2, 2]]"))
    with pytest.raises(BadInput, match="eject-0 at x=4, y=0 can't be left"):
        folder.next_plan([folder.plan()])


def test_no_station_is_added_on_an_arrow(folder):
    with pytest.raises(BadInput, match="expected a vacant floor cell"):
        add_node(folder, "eject", (2, 0), None)


def test_a_bench_vehicle_turns_back_when_a_new_plan_turns_the_arrows_round():
    floor = floor_of(*ROWS)
    chassis = BenchChassis(floor, 0, 2.0, 1.0)
    assert [chassis.pursue(4, now).cell for now in (0, 0.5)] == [0, 1]
    chassis.on_plan(SimpleNamespace(floor=floor.reversed, handling_s=1.0))
    assert [chassis.pursue(4, now).cell for now in (1, 1.5, 2)] == [1, 0, 5]


def places(order):
    return [(node["nodePosition"]["x"], -node["nodePosition"]["y"]) for node in order["nodes"]]


def at(x, y):
    return {"agvPosition": {"x": x, "y": -y, "positionInitialized": True}}


def test_a_vda_5050_order_goes_round_the_ring():
    order = Talk(ring("E>S", around=12)).turn(0, 0, **at(2, 0))
    assert places(order) == [(2, 0), (4, 0), (4, 2), (0, 2), (0, 0)]


def test_a_restarted_pilot_leaves_a_closed_aisle_along_its_arrows():
    talk = Talk(floor_of("E>>>S", ".@@@.", "....."))
    talk.turn(0, 4)
    order = Talk(floor_of("E@@@S", ".@@@.", "....."), talk.memory).turn(0, 0, **at(1, 0))
    assert places(order) == [(1, 0), (4, 0)]
