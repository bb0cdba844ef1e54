"""No order that the driver writes leads into a place that an operator has paused."""

from random import Random

import pytest

from skerry.floors.routes import route
from skerry.model.vehicle_faults import VehicleFault
from skerry.transfer.hardware import Lift
from tests.lif.layouts import cells, triangle
from tests.vehicles.rigs import Wired
from tests.vehicles.test_routes import AISLE, floor_of
from tests.vehicles.virtual_agv import Agv

HALL = floor_of("E" + "." * 19, *["." * 20] * 10, "." * 19 + "S")
CHUTE = HALL.ejects[0]


def visited(wired):
    return {round(-at.imag) * wired.floor.width + round(at.real) for at in wired.agv.trail}


@pytest.mark.parametrize("after_s", [0, 1, 5], ids=["before", "beyond the base", "in the base"])
def test_a_vehicle_is_led_round_a_paused_place(after_s):
    wired, paused = Wired(Agv, HALL), set(route(HALL, 0, CHUTE)[13:16])
    wired.run(CHUTE, after_s)
    wired.pilot.keep_out_of(paused)
    assert wired.reach(CHUTE) and paused.isdisjoint(visited(wired))


@pytest.mark.parametrize("after_s", [0, 1, 8])
@pytest.mark.parametrize("aim", [40, 21, Lift("7", "pick", 40, "induct-0")])
def test_with_no_way_round_it_waits_before_the_place_for_the_resume(aim, after_s):
    wired = Wired(Agv, AISLE)
    wired.run(aim, after_s)
    wired.pilot.keep_out_of({20, 21})
    assert not wired.reach(aim, 200)
    assert (max(visited(wired)), wired.pose.halted, wired.pose.stalled) == (19, True, False)
    assert wired.pilot.fault() is VehicleFault.ORDERED_TO_PAUSE
    wired.pilot.keep_out_of(())
    assert wired.reach(aim, 20) and not wired.pose.halted


def test_it_waits_on_a_track_too():
    floor = triangle().floor()
    wired, inner = Wired(Agv, floor), floor.tracks.edges[0].inner
    wired.pilot.keep_out_of({inner[2]})
    assert not wired.reach(cells(floor, "B")[0], 20) and wired.pose.cell == inner[1]
    wired.pilot.keep_out_of(())
    assert wired.reach(cells(floor, "B")[0], 20)


@pytest.mark.parametrize("seed", range(10))
def test_it_enters_no_place_that_was_paused_while_it_was_clear_of_it(seed):
    wired, random = Wired(Agv, HALL), Random(seed)
    for _ in range(12):
        goal, left, top = random.randrange(240), random.randrange(20), random.randrange(12)
        wired.run(goal, random.uniform(0.1, 2))
        place = [(x, y) for x in range(left, min(left + 3, 20)) for y in range(top, min(top + 12, 12))]
        if all(abs(complex(x, -y) - wired.agv.at) > 1.5 for x, y in place):
            wired.pilot.keep_out_of(paused := {20 * y + x for x, y in place})
            wired.agv.trail.clear()
            wired.run(goal, random.uniform(1, 15))
            assert paused.isdisjoint(visited(wired))
    wired.pilot.keep_out_of(())
    assert wired.reach(CHUTE)
