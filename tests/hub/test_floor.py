"""Station numbers outlive the stations."""

import numpy as np
import pytest

from skerry.hub.errors import BadInput
from skerry.hub.floor import UNREACHABLE, Floor, parse_floor
from skerry.hub.names import Kind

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
