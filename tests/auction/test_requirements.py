"""Parcels that only some robots can take, and belts that give up only their head."""

from tests.auction.rig import INDUCT
from tests.auction.test_stories import hall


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
