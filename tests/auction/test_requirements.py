"""Parcels that only some robots can take, and belts that give up only their head."""

import pytest

from skerry.model.capabilities import Capabilities
from skerry.model.ports import Docking
from tests.auction import test_charging as charging
from tests.auction.rig import EJECT, INDUCT, OTHER_INDUCT, Rig
from tests.auction.test_stories import hall

OVERSIZE = 1


def mixed(*cells: int, able: set[int], **options: object) -> Rig:
    rig = hall(*cells, halted=False, **options)
    rig.station(OTHER_INDUCT)
    for member in rig.members.values():
        member.context.capabilities = Capabilities(["oversize"], {robot: ["oversize"] for robot in able})
    rig.run(1)
    return rig


def offer_oversize(rig: Rig, task: str, at: int = INDUCT) -> None:
    rig.members[at].participant.require(task, OVERSIZE)
    rig.offer(task, at=at)


def test_a_parcels_requirements_reach_every_robot() -> None:
    rig = hall(10, 20)
    rig.members[INDUCT].participant.require("a", 0b101)
    rig.offer("a", "b")
    rig.run(1)
    listing = rig.members[1].participant._table.listings[INDUCT]
    assert [claim.requires for claim in listing.in_order()] == [0b101, 0]


def test_a_station_awards_only_a_pair_that_is_allowed() -> None:
    rig = hall(1, 2)
    station = rig.members[INDUCT]
    rig.offer("a", "b")
    rig.run(1)
    assert rig.agreed() == {"a": 0, "b": 1}
    assert station.participant.award_among({"b": [0]}, station.now) == ("b", 0)


def test_no_robot_is_ever_named_for_a_parcel_that_it_cannot_take() -> None:
    rig = mixed(2, 5, 150, able={2})
    offer_oversize(rig, "big")
    for _ in range(500):
        rig.run(0.01)
        assert {rig.view(node).get("big") for node in rig.members} <= {None, 2}
    assert rig.agreed() == {"big": 2}


def test_a_robot_leaves_an_ordinary_parcel_to_others_for_one_that_only_it_can_take() -> None:
    rig = mixed(40, 50, able={0})
    rig.offer("plain")
    rig.run(2)
    assert rig.agreed() == {"plain": 0}
    offer_oversize(rig, "big", OTHER_INDUCT)
    rig.run(4)
    assert (rig.agreed(), rig.members[0].participant.goal) == ({"plain": 1, "big": 0}, OTHER_INDUCT)


def test_a_robot_that_has_come_for_an_oversize_parcel_is_not_given_an_older_ordinary_one() -> None:
    rig = mixed(20, 30, able={1})
    station = rig.members[INDUCT]
    rig.offer("plain")
    rig.run(2)
    offer_oversize(rig, "big")
    rig.run(2)
    assert station.participant.award([1], station.now) == ("big", 1)


@pytest.mark.parametrize(
    ("able", "ahead_s"), [({1}, 60), ({1}, 600), ({0, 1}, 5)], ids=["old", "priority", "every robot is able"]
)
def test_but_a_requirement_leads_only_a_little_and_only_if_some_robot_lacks_it(
    able: set[int], ahead_s: float
) -> None:
    """Bug 4058."""
    rig = mixed(20, 30, able=able)
    station = rig.members[INDUCT]
    offer_oversize(rig, "big")
    rig.run(2)
    robot = rig.agreed()["big"]
    assert robot is not None
    station.participant.offer("plain", EJECT, station.now - ahead_s, station.now, fresh=True)
    assert station.participant.award([robot], station.now) == ("plain", robot)


def test_an_ordinary_parcel_leaves_the_abler_of_two_ready_robots_in_its_berth() -> None:
    rig = mixed(0, 0, able={0})
    rig.offer("plain")
    station = rig.members[INDUCT]
    assert station.participant.award([0, 1], station.now) == ("plain", 1)


def test_parcels_that_nobody_can_take_keep_no_others_from_being_listed() -> None:
    rig = mixed(150, able=set(), most_unclaimed=2)
    for number in range(5):
        offer_oversize(rig, f"big-{number}")
        rig.run(0.1)
    rig.offer("plain")
    rig.run(3)
    assert rig.agreed() == {"plain": 0}


def test_a_robot_leaves_its_charger_for_a_parcel_that_those_at_the_dock_cannot_take() -> None:
    rig = charging.hall()
    charging.stock_the_dock(rig)
    able = charging.robot(rig, 0, charging.NEAR, 0.6, Docking.ON_CHARGER)
    for member in rig.members.values():
        member.context.capabilities = Capabilities(["oversize"], {0: ["oversize"]})
    rig.run(5)
    assert able.charger == charging.NEAR
    offer_oversize(rig, "big")
    rig.run(3)
    assert (able.charger, able.goal, rig.agreed()) == (None, INDUCT, {"big": 0})


def test_a_robot_leaves_a_dock_that_never_loads_it_but_only_for_other_work() -> None:
    rig = mixed(0, able=set())
    robot = rig.members[0].participant
    rig.offer("behind a parcel that no working robot can take")
    rig.run(130)
    assert robot.goal == INDUCT
    rig.offer("elsewhere", at=OTHER_INDUCT)
    rig.run(5)
    assert (rig.agreed(), robot.goal) == ({"elsewhere": 0}, OTHER_INDUCT)


def test_a_robot_gives_up_a_parcel_that_a_new_plan_no_longer_lets_it_take() -> None:
    """Bug 1671."""
    rig = mixed(40, able={0})
    offer_oversize(rig, "big")
    rig.run(3)
    assert rig.view(0) == {"big": 0}
    for member in rig.members.values():
        member.context.capabilities = Capabilities(["oversize"], {})
        member.participant.on_plan(member.now)
    rig.offer("plain", at=OTHER_INDUCT)
    rig.run(5)
    assert rig.view(INDUCT).get("big") is None
    assert rig.members[0].participant.goal == OTHER_INDUCT
