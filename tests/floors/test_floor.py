"""Station numbers outlive the stations."""

import numpy as np
import pytest

from skerry.floors.floor import UNREACHABLE, Floor, parse_floor
from skerry.model.errors import BadInput
from skerry.model.node_names import Kind

GONE = (Kind.INDUCT + 0, Kind.EJECT + 1)
FLOOR = Floor(np.ones((1, 9), bool), inducts=[0, 4, 2], ejects=[8, 7, 7], removed=GONE)


def test_a_removed_station_keeps_its_number_and_its_last_cell() -> None:
    assert FLOOR.induct_ids == (Kind.INDUCT + 1, Kind.INDUCT + 2)
    assert FLOOR.eject_ids == (Kind.EJECT + 0, Kind.EJECT + 2)
    assert [(FLOOR.has(gone), FLOOR.knows(gone), FLOOR.cell_of(gone)) for gone in GONE] == [
        (False, True, 0),
        (False, True, 7),
    ]
    assert not FLOOR.knows(Kind.EJECT + 3)


def test_nothing_leads_to_a_removed_station() -> None:
    assert FLOOR.to_inducts[1].tolist() == [UNREACHABLE, 3, 1]
    assert (FLOOR.station_at(0), FLOOR.station_at(7)) == (None, Kind.EJECT + 2)
    assert FLOOR.reachable.all()


def test_a_map_with_a_service_point_at_every_shelf_is_refused_with_a_remedy_that_works():
    text = "type octile\nheight 101\nwidth 300\nmap\n" + "\n".join(["E" * 300] + ["S" * 300] * 100)
    with pytest.raises(BadInput, match=r"has 30,000 ejects.*`inducts = 40` and `ejects = 300`"):
        parse_floor(text)
    assert len(parse_floor(text, inducts=40, ejects=300).eject_ids) == 300


@pytest.mark.parametrize("closes_a_cell", [False, True])
def test_a_floor_that_takes_an_earlier_ones_tables_has_the_same_as_one_made_afresh(closes_a_cell):
    """The station on cell 0 is removed, a new one stands on its cell, and another on cell 14."""
    free = np.ones((3, 5), bool)
    earlier = Floor(free.copy(), [0, 4], [10], chargers=[12])
    tables = ("to_inducts", "legs_to_inducts", "to_chargers", "legs_to_chargers")
    for table in tables:
        getattr(earlier, table)
    free[0, 2] = not closes_a_cell
    taken, afresh = (Floor(free, [0, 4, 0, 14], [10], chargers=[12], removed=[Kind.INDUCT]) for _ in "ab")
    taken.take_tables_of(earlier)
    assert all(np.array_equal(getattr(taken, table), getattr(afresh, table)) for table in tables)
    assert taken.to_inducts[4].tolist() == [UNREACHABLE, 0, 6 if closes_a_cell else 4, 2]
