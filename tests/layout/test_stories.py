"""Each rule of the layout on a floor that is small enough to read."""

import pytest

from skerry.floors.floor import Floor
from skerry.floors.grid import EAST, WEST
from skerry.floors.layout import BARRED, STEP_COST, Rule, derive_layout
from skerry.floors.layout.text import as_text
from skerry.model.errors import BadInput
from skerry.model.node_names import Kind
from tests.layout.rules import check, floor_of, lanes_of

INDUCT, EJECT = Kind.INDUCT + 0, Kind.EJECT + 0


def laid_out(*rows, berths=2, line=4):
    floor = floor_of(*rows)
    layout = derive_layout(floor, berths, line)
    check(floor, layout, berths, line)
    return floor, layout


def places(floor, cells):
    return list(map(floor.xy, cells))


def test_a_line_runs_along_the_wall_with_one_berth_ahead_of_its_head_and_one_beside():
    floor, layout = laid_out("..........", "...E......", "..........", "..........", ".........S")
    bay = layout.bays[INDUCT]
    assert places(floor, bay.berths) == [(3, 1), (2, 0)]
    assert places(floor, bay.line) == [(3, 0), (4, 0), (5, 0), (6, 0)]
    assert bay.is_off_the_road and all(len(way) == 1 for way in bay.exits)


def test_a_line_uses_the_strip_behind_a_charger_and_does_not_stick_out_across_the_aisle():
    floor, layout = laid_out("." * 16, "..C...E...C.....", *["." * 16] * 8, "." * 15 + "S", line=8)
    assert places(floor, layout.bays[INDUCT].line) == [(x, 0) for x in range(6, 14)]


def test_in_a_dead_end_two_cells_wide_the_line_has_one_side_and_the_exit_the_other():
    floor, layout = laid_out("S....@@@@", ".........", "........E", ".....@@@@")
    bay = layout.bays[INDUCT]
    assert bay.is_off_the_road and len(bay.line) == 4
    assert {y for x, y in places(floor, bay.line) if 4 < x < 7}.isdisjoint(
        y for way in bay.exits for x, y in places(floor, way) if 4 < x < 7
    )


def test_no_bay_narrows_an_aisle_that_others_drive_through():
    _, layout = laid_out("...@@@@@@@@@@@...", "S.......E........", "................S", "...@@@@@@@@@@@...")
    bay = layout.bays[INDUCT]
    assert (bay.is_off_the_road, len(bay.berths), len(bay.line), layout.blocks) == (False, 1, 4, ())


def test_arrows_that_point_at_a_station_become_its_line():
    floor, layout = laid_out("...........", "...........", "...E<<<<...", *["..........."] * 2, "S..........")
    assert places(floor, layout.bays[INDUCT].line) == [(4, 2), (5, 2), (6, 2), (7, 2)]


def test_an_aisle_two_cells_wide_has_a_lane_each_way_and_driving_against_one_is_dear_but_allowed():
    floor, layout = laid_out("E" + "." * 19, "." * 19 + "S", line=0)
    assert [row[5:10] for row in as_text(floor, layout)] == [">>>>>", "<<<<<"]
    assert 10 * STEP_COST < layout.costs[WEST, 8] < BARRED and layout.costs[EAST, 8] < 5 * STEP_COST


def test_an_arrow_overrides_a_lane_and_bars_the_move_against_it():
    floor, layout = laid_out("E....<<<<.....", "..............", ".............S", line=0)
    assert (7, 6) in lanes_of(floor, layout) and layout.costs[EAST, 6] == BARRED


ROOMS = ["E....@@@.....", ".....@@@.....", ".............", ".....@@@.....", ".....@@@....S"]


def test_the_only_door_takes_one_direction_at_a_time_with_a_place_to_wait_on_each_side():
    floor, layout = laid_out(*ROOMS, line=0)
    (door,) = layout.blocks
    assert (door.rule, places(floor, door.cells)) == (Rule.ONE_DIRECTION, [(x, 2) for x in range(4, 9)])
    assert places(floor, (mouth.cell for mouth in door.mouths)) == [(4, 2), (8, 2)]


@pytest.mark.parametrize("gap", range(1, 7))
@pytest.mark.parametrize("first", [".............", "......<......", "......>......"])
def test_two_doors_run_opposite_ways(first, gap):
    wall = ".....@@@....."
    _, layout = laid_out(ROOMS[0], first, *[wall] * gap, "." * 13, ROOMS[-1], line=0)
    assert [door.rule for door in layout.blocks] == [Rule.ONE_WAY] * 2
    assert sorted(door.cells[1] - door.cells[0] for door in layout.blocks) == [-1, 1]


def test_a_door_too_far_away_serves_as_no_way_back():
    _, layout = laid_out(*ROOMS, *[".....@@@....."] * 80, "." * 13, line=0)
    assert [door.rule for door in layout.blocks] == [Rule.ONE_DIRECTION] * 2


def test_parallel_aisles_alternate_and_closing_one_turns_no_other_round():
    aisle, shelf = "." * 14, "...@@@@@@@@..."
    rows = ["E" + shelf[1:], *[aisle, shelf] * 12, shelf[:-1] + "S"]

    def directions():
        floor, layout = laid_out(*rows, line=0)
        return "".join(row[6] for row in as_text(floor, layout)[1:-1:2])

    before = directions()
    assert before in ("<>" * 6, "><" * 6)
    rows[7] = shelf
    assert directions() == before[:3] + "@" + before[4:]


def test_a_ring_without_arrows_gets_one_direction():
    _, layout = laid_out("E.......", ".@@@@@@.", ".......S")
    (ring,) = layout.blocks
    assert (ring.rule, len(ring.cells), ring.cells[0]) == (Rule.ONE_WAY, 19, ring.cells[-1])
    assert len(layout.bays[INDUCT].line) >= 1


def test_a_dead_end_takes_one_robot_and_the_others_wait_beside_its_mouth():
    floor, layout = laid_out("E....@@@@", *[".....@@@@"] * 3, "........S", *[".....@@@@"] * 4, line=0)
    (block,) = layout.blocks
    (mouth,) = block.mouths
    assert (block.rule, floor.xy(mouth.cell), layout.bays[EJECT].line) == (Rule.ONE_ROBOT, (4, 4), ())
    assert [x for x, _ in places(floor, mouth.waiting)] == [4, 4, 4]


def test_a_dead_end_that_leads_to_nothing_is_no_block():
    assert laid_out("E....@@@@", ".........", "....S@@@@")[1].blocks == ()


def test_robots_park_along_the_walls_of_wide_aisles_unless_the_map_says_where():
    rows = ["E" + "." * 19, *["." * 20] * 3, "..." + "@" * 14 + "...", *["." * 20] * 2, "." * 19 + "S"]
    floor, layout = laid_out(*rows, line=0)
    assert {y for x, y in places(floor, layout.parking) if 3 < x < 16} == {0, 3}
    rows[6] = "....PP" + "." * 14
    floor, layout = laid_out(*rows, line=0)
    assert places(floor, layout.parking) == [(4, 6), (5, 6)]


@pytest.mark.parametrize(
    ("rows", "message"),
    [
        (["E....S"], "robots can pass each other nowhere near induct-0 at x=0, y=0"),
        (["E.@..", "..C..", "..@.S"], "charger-0 at x=2, y=1 stands in the only way .* eject-0 at x=4, y=2"),
        (["E.@..", "..P..", "..@.S"], "the parking cell at x=2, y=1 stands in the only way"),
        (["E.@@", "..CC", "S.@@"], "charger-0 at x=2, y=1 stands in the only way .* charger-1 at x=3, y=1"),
        (["EE@@", "S..S"], "the passage at x=1, y=1 is one cell wide .* no place to wait"),
    ],
)
def test_a_floor_that_solid_robots_could_block_is_refused_with_the_place(rows, message):
    with pytest.raises(BadInput, match=message):
        derive_layout(floor_of(*rows))


def test_a_removed_station_gets_no_bay_and_numbers_change_nothing():
    floor, layout = laid_out("..............", "...E.....E....", *[".............."] * 2, ".............S")
    later = Floor(floor.free, [0, *reversed(floor.inducts)], floor.ejects, removed=[INDUCT])
    again = derive_layout(later, 2, 4)
    assert INDUCT not in again.bays and again.bays[INDUCT + 2].cells == layout.bays[INDUCT].cells
    assert (again.costs == layout.costs).all()
