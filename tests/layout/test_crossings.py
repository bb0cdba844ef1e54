"""Main axes, crossings and their owners."""

from random import Random

import numpy as np
import pytest
from click.testing import CliRunner

from skerry.cli import skerry
from skerry.floors.floor import floor_of, read_floor
from skerry.floors.layout import derive_layout
from skerry.floors.layout.crossings import derive_crossings
from skerry.floors.map_file import letters_of
from skerry.model.errors import BadInput
from tests.layout.test_any_floor import SCENARIOS, random_floor
from tests.lif import layouts

HALL = [
    "....................",
    "...E............E...",
    *["...................."] * 5,
    ".....@@@@@@@@@@.....",
    "....................",
    "..........S.........",
    ".....@@@@@@@@@@.....",
    "....................",
    "....................",
]


def derived(floor, reach_m=14.0, *, eject_radios=False):
    layout = derive_layout(floor, 2, 4)
    radios = (*floor.induct_ids, *(floor.eject_ids if eject_radios else ()))
    return layout, derive_crossings(floor, layout, radios, reach_m)


def check(floor):
    layout, crossings = derived(floor, 5.0, eject_radios=True)
    ground = floor.ground
    assert crossings.relays.keys() <= crossings.owners.keys() <= set(crossings.cells)
    for cell, relay in crossings.relays.items():
        to_owner, to_relay = (
            floor.apart_m(cell, floor.cell_of(one)) for one in (crossings.owners[cell], relay)
        )
        assert relay != crossings.owners[cell] and to_owner - 0.01 <= to_relay <= 5.01
    for cell in np.flatnonzero(floor.reachable).tolist():
        origins = [
            one for one in ground.neighbours(cell) if floor.has_cell(one) and floor.may_move(one, cell)
        ]
        fast = [one for one in origins if crossings.has_right_of_way(floor, one, cell)]
        by_lane = [one for one in origins if layout.lanes[ground.move(one, cell), one]]
        assert len(fast) < 2 or fast == [fast[0], ground.straight_on(fast[0], cell)]
        if cell in crossings.owners:
            assert not fast and len(by_lane) > 1
            assert floor.apart_m(cell, floor.cell_of(crossings.owners[cell])) <= 5.01
        elif by_lane:
            assert set(fast) & set(by_lane), "where nobody grants, some lane has the right of way"


@pytest.mark.parametrize("seed", range(20))
def test_only_ways_that_lie_in_one_line_share_the_right_of_way_on_a_random_grid_and_graph(seed):
    check(layouts.random_floor(seed)[0])
    rng = Random(seed)
    while True:
        try:
            return check(random_floor(rng))
        except BadInput:
            continue


def test_an_aisle_has_the_right_of_way_over_those_that_change_lanes_in_it():
    floor = floor_of(letters_of(HALL))
    _, crossings = derived(floor, eject_radios=True)
    for x in range(6, 14):
        cell = floor.cell_at(x, 8)
        assert cell not in crossings.cells and crossings.has_right_of_way(floor, cell - 1, cell)
        assert not crossings.has_right_of_way(floor, floor.cell_at(x, 9), cell)


def test_a_crossing_belongs_to_the_nearest_radio_that_no_shelf_hides():
    floor = floor_of(letters_of(HALL))
    (west, east), chute = floor.induct_ids, floor.eject_ids[0]
    cells = [floor.cell_at(*at) for at in ((9, 5), (10, 5), (3, 9), (16, 9))]
    with_chutes, without, near = (
        list(map(derived(floor, reach_m, eject_radios=radios)[1].owners.get, cells))
        for reach_m, radios in ((14, True), (14, False), (7.5, False))
    )
    assert (with_chutes, without) == ([west, east, chute, chute], [west, east, west, east])
    assert near == [west, east, None, None]


def test_a_closed_aisle_changes_main_axes_only_nearby():
    floor = read_floor(SCENARIOS / "hallbrook.map")
    letters = letters_of(floor.rows())
    letters[16:18, 48:52] = b"@"
    before, after = derived(floor)[1], derived(floor_of(letters))[1]
    changed = {
        *np.flatnonzero(before.main_axes != after.main_axes).tolist(),
        *{*before.cells} ^ {*after.cells},
    }
    assert 0 < max(floor.apart_m(cell, floor.cell_at(50, 17)) for cell in changed) < 16


def shown(name, *options):
    words = ["layout", str(SCENARIOS / name), "--crossings", *options]
    return CliRunner().invoke(skerry, words, catch_exceptions=False).output


def test_the_command_shows_them_on_a_grid_and_on_tracks():
    grid, tracks = shown("small-chargers.map"), shown("racetrack.lif")
    assert "@@||||@@" in grid and "+++" in grid and "induct-0 owns" in grid and "eject-0" not in grid
    assert "eject-0 owns" in shown("small-chargers.map", "--eject-radios")
    assert "With an owner: 0." in shown("small-chargers.map", "--reach-m", "0.5")
    assert "node 'S18': owned by induct-0" in tracks
    assert "node 'N50': no owner, and the main axis comes from x=51.0, y=26.0 on edge 'N58-N50'" in tracks
    with pytest.raises(BadInput, match="--out"):
        shown("racetrack.lif", "--out", "unused.svg")
