"""Claims outlast a plan that changes the floor, except at a station that it removes."""

import pytest

from skerry.floors.floor import Floor
from skerry.model.node_names import NodeId
from skerry.model.ports import LEASE_S
from tests.auction.rig import CORRIDOR, INDUCT, OTHER_INDUCT, Rig
from tests.auction.test_stories import hall
from tests.known_issues import expect, known_issue


def corridor(inducts: int = 2, removed: tuple[NodeId, ...] = ()) -> Floor:
    return Floor(CORRIDOR.free, CORRIDOR.inducts[:inducts], [*CORRIDOR.ejects, 150], removed=removed)


def adopt(rig: Rig, floor: Floor, cells: dict[NodeId, int], *, halted: bool = True) -> None:
    for node, member in rig.members.items():
        member.context.floor, member.wake = floor, 0.0
        member.participant.on_plan(member.now)
        if node in cells:
            rig.place(node, cells[node], halted=halted)
        rig.run(0.1)


def test_no_view_changes_with_the_floor_and_the_claims_are_still_renewed() -> None:
    rig = hall(50, 60)
    rig.offer(*"abc")
    rig.run(15)
    claims, changes = rig.agreed(), rig.view_changes
    adopt(rig, corridor(), {0: 50, 1: 60})
    rig.run(2 * LEASE_S)
    assert len(claims) == 3 and (rig.agreed(), rig.view_changes) == (claims, changes)


@pytest.mark.parametrize("halted", [False, True])
def test_the_parcels_of_an_added_station_draw_bids_once_a_robot_has_the_plan(halted: bool) -> None:
    rig = hall(150, halted=halted, floor=corridor(inducts=1))
    rig.floor = corridor()
    rig.station(OTHER_INDUCT)
    rig.offer("a", at=OTHER_INDUCT)
    rig.run(3)
    assert rig.agreed() == {}
    adopt(rig, rig.floor, {0: 150}, halted=halted)
    rig.run(4)
    assert rig.agreed() == {"a": 0}


def test_the_claims_at_a_removed_station_end_with_it() -> None:
    rig = hall(150)
    rig.station(OTHER_INDUCT)
    rig.offer("a", at=OTHER_INDUCT)
    rig.offer("b", at=INDUCT)
    rig.run(4)
    assert rig.agreed() == {"a": 0, "b": 0}
    del rig.members[OTHER_INDUCT]
    adopt(rig, corridor(removed=(OTHER_INDUCT,)), {0: 150})
    rig.run(2)
    assert rig.agreed() == {"b": 0}


@known_issue(721, "each node forgets a removed station's claims only when the plan reaches it")
def test_a_robot_that_is_slow_to_get_the_plan_agrees_about_a_removed_stations_parcels() -> None:
    rig = hall(150)
    rig.station(OTHER_INDUCT)
    rig.offer("a", at=OTHER_INDUCT)
    rig.run(4)
    assert rig.agreed() == {"a": 0}
    del rig.members[OTHER_INDUCT]
    station = rig.members[INDUCT]
    station.context.floor = corridor(removed=(OTHER_INDUCT,))
    station.participant.on_plan(station.now)
    rig.run(2)
    expect(rig.view(0) == rig.view(INDUCT), "it names itself, and the station names nobody")
