"""The rules of `rules.py` on the project's maps and on random floors, and that a change stays local."""

import re
from collections import Counter
from pathlib import Path
from random import Random

import numpy as np
import pytest
from msgspec.structs import replace

from skerry.floors.floor import floor_of, read_floor
from skerry.floors.layout import derive_layout
from skerry.floors.map_file import letters_of
from skerry.model.errors import BadInput
from skerry_testbed.fuzz.one_way_floors import with_arrows
from skerry_testbed.fuzz.random_scenario import draw_floor
from skerry_testbed.fuzz.solid_cases import rooms, rubble, shelves
from tests.layout.rules import check, differences

SCENARIOS = Path(__file__).parents[2] / "scenarios"
MAPS = sorted(SCENARIOS.rglob("*.map"))


@pytest.mark.parametrize("path", MAPS, ids=lambda path: path.stem)
@pytest.mark.parametrize(("berths", "line"), [(1, 0), (2, 8), (3, 5)])
def test_the_projects_maps(path, berths, line):
    floor = read_floor(path)
    check(floor, derive_layout(floor, berths, line), berths, line)


def test_sixteen_halls_give_every_induct_station_a_bay_of_its_own():
    floor = read_floor(SCENARIOS / "hallbrook-chargers.map", tile=(4, 4))
    bays = derive_layout(floor, 2, 8).bays
    assert all(bays[induct].is_off_the_road and len(bays[induct].berths) == 2 for induct in floor.induct_ids)


def random_floor(rng):
    floor = draw_floor(rng, (6, 32), (3, 12)) if rng.random() < 0.15 else None
    while floor is None or floor.cut_off_place():
        free = rng.choice((shelves, rooms, rubble))(rng, rng.randint(8, 50), rng.randint(6, 30))
        letters, cells = np.where(free, b".", b"@"), np.flatnonzero(free).tolist()
        places = "E" * rng.randint(1, 6) + "S" * rng.randint(1, 9) + "C" * rng.randint(0, 3)
        places += "P" * rng.choice((0, 0, 5))
        if len(cells) >= len(places):
            letters.flat[rng.sample(cells, len(places))] = list(places)
            floor = floor_of(letters)
    return with_arrows(floor, rng) if rng.random() < 0.3 else floor


def outcome(seed):
    rng = Random(seed)
    floor, berths, line = random_floor(rng), rng.randint(1, 3), rng.choice((0, 1, 4, 8))
    try:
        layout = derive_layout(floor, berths, line)
    except BadInput as refusal:
        x, y = map(int, re.search(r"x=(\d+), y=(\d+)", str(refusal)).groups())
        assert floor.free[y, x]
        return ["refused"]
    check(floor, layout, berths, line)
    return ["laid out", *{block.rule for block in layout.blocks}]


@pytest.mark.parametrize("first", range(0, 600, 150))
def test_a_random_floor_keeps_every_rule_or_is_refused_with_a_place(first):
    seen = Counter(what for seed in range(first, first + 150) for what in outcome(seed))
    assert len(seen) == 5 and seen["laid out"] > 120


def one_cell_aisles():
    """Shelves of 12 by 1, with aisles of one cell between, in a hall with a rim of 5."""
    y, x = np.indices((121, 222))
    letters = np.pad(np.where((x % 13 == 0) | (y % 2 == 0), b".", b"@"), 5, constant_values=b".")
    letters[1, 8::9], letters[5::6, 11::26] = b"E", b"S"
    return floor_of(letters)


def changed(floor, rng):
    """The floor with an aisle closed or a station added, and the middle of that."""
    letters = letters_of(floor.rows())
    if rng.random() < 0.5:  # often next to another station, whose bay it disturbs
        x, y = np.add(floor.xy(rng.choice(floor.inducts)), (rng.randint(-6, 6), rng.randint(-6, 6))).clip(0)
    else:
        x, y = rng.randrange(floor.width), rng.randrange(floor.height)
    letter = rng.choice((b"@", b"@", b"E", b"S"))
    half_x, half_y = rng.choice(((4, 1), (1, 4))) if letter == b"@" else (0, 0)
    area = letters[max(y - half_y, 0) : y + half_y + 1, max(x - half_x, 0) : x + half_x + 1]
    area[area == b"."] = letter
    return floor_of(letters), (x, y)


def by_cell(layout):
    """A station that is added to a map renumbers the later ones, which a site's plan never does."""
    return replace(layout, bays={bay.berths[0]: replace(bay, station=0) for bay in layout.bays.values()})


@pytest.mark.parametrize("name", ["hallbrook-chargers", "other/shed", "other/ell", "aisles"])
def test_a_closed_aisle_or_an_added_station_changes_the_layout_only_nearby(name):
    floor = one_cell_aisles() if name == "aisles" else read_floor(SCENARIOS / f"{name}.map")
    rng, before, reaches = Random(name), by_cell(derive_layout(floor, 2, 8)), []
    while len(reaches) < 20:
        new, middle = changed(floor, rng)
        if new.rows() != floor.rows() and not new.cut_off_place():
            cells = differences(floor, before, by_cell(derive_layout(new, 2, 8)))
            reaches.append(np.abs(cells - middle).max())
    assert max(reaches) <= 40 and np.median(reaches) <= 16
