"""Single drives are read without NumPy, and must be what NumPy gives for all of them."""

import numpy as np
import pytest

from skerry.auction.trip_times import nearest
from skerry.floors.floor import parse_floor
from skerry.floors.travel_times import TravelTimes
from skerry.model.equipment import Equipment, TrafficSettings
from skerry.model.node_names import Kind

ROWS = ["E...E...E.C", "...........", "..@@@@@....", "...........", "E.S.E...E.C"]
FLOOR = parse_floor("type octile\nheight 5\nwidth 11\nmap\n" + "\n".join(ROWS))
CELLS = np.flatnonzero(FLOOR.reachable).tolist()


@pytest.mark.parametrize(
    "equipment", [Equipment(), Equipment(turn_s=0.5), Equipment(accel_m_s2=2.0, traffic=TrafficSettings())]
)
def test_each_drive_takes_as_long_as_in_a_whole_row(equipment: Equipment) -> None:
    travel = TravelTimes(FLOOR, equipment)
    for table, row in (
        (travel.to_inducts, travel.to_inducts_s),
        (travel.from_inducts, travel.from_inducts_s),
        (travel.to_chargers, travel.to_chargers_s),
    ):
        for cell in CELLS:
            times_s = row(cell, 1.3).tolist()
            assert [table.time_s(cell, column, 1.3) for column in range(len(times_s))] == times_s


@pytest.mark.parametrize("count", [0, 1, 3, 6, 9])
def test_the_nearest_stations_are_in_order_and_a_tie_goes_to_the_lower_number(count: int) -> None:
    for cell in CELLS:
        order = FLOOR.to_inducts[cell].argsort(kind="stable")[:count] + Kind.INDUCT
        assert nearest(FLOOR, cell, count) == order.tolist()
