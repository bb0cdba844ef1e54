"""A robot stays for another parcel if its room shows only as the pick ends."""

from types import SimpleNamespace

import pytest

from skerry.model.ports import Load
from skerry.robot.dwell import Dwell
from tests.transfer.test_positions import FLOOR, HOME, label

A, A_LIFTED, B_LIFTED = (
    Load(label("A"), 0),
    Load(label("A"), 0, is_lifted=True),
    Load(label("B"), 1, is_lifted=True),
)


@pytest.mark.parametrize(
    ("states", "station"),
    [
        ([((A_LIFTED,), 1), ((A_LIFTED,), 0), ((A,), 1)], HOME),
        ([((A, B_LIFTED), 0), ((A,), 1)], HOME),
        ([((A,), 1)], HOME),
        ([((A_LIFTED,), 0), ((A,), 0), ((A,), 1)], None),
    ],
    ids=[
        "its sensor is late",
        "its second pick has failed",
        "it starts half loaded",
        "later room is too late",
    ],
)
def test_the_room_at_the_end_of_a_pick_decides(states, station):
    dwell = Dwell()
    for loads, room in states:
        handling = any(load.is_lifted for load in loads)
        state = SimpleNamespace(loads=loads, room=room, cell=FLOOR.cell_of(HOME), handling=handling)
        dwell.on_vehicle(FLOOR, state, 0.0)
    assert dwell.station == station
