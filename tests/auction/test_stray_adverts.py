"""No advert stops a node, whether it comes from another plan or from a robot that is at fault."""

from random import Random

import pytest

from skerry.auction.rebalancing.advert_kinds import (
    DEMAND,
    HEAD,
    INTENT,
    UNUSABLE,
    Advice,
    RobotIntent,
    Unusable,
)
from skerry.auction.rebalancing.adverts import Adverts
from skerry.auction.rebalancing.chargers import chargers_of
from skerry.floors.floor import parse_floor
from skerry.model.equipment import BatteryModel, Equipment
from skerry.model.node_names import NOBODY
from tests.auction.rig import INDUCT, Member, Rig


def floor_with(chargers, inducts=3):
    row = ("C" * chargers).ljust(5, ".") + ("E" + "." * 9) * inducts + "S"
    return parse_floor(f"type octile\nheight 1\nwidth {len(row)}\nmap\n{row}")


FLOORS = [floor_with(1), floor_with(3), floor_with(0, inducts=5)]


def test_the_id_of_standing_by_a_station_means_the_same_under_every_plan():
    first, *others = map(chargers_of, FLOORS)
    for other in others:
        assert first.standby.items() <= other.standby.items()
        assert not other.cells.keys() & first.standby.values()


def test_news_of_a_charger_is_not_held_in_the_place_of_advice():
    adverts, standby = Adverts(FLOORS[0], Random(1)), chargers_of(FLOORS[0]).standby[INDUCT]
    assert not adverts.merge(Unusable(standby, 100.0).pack(), 100.0)
    assert adverts.own(standby) is None


def stray_advert(random, logical_now_s):
    ids = [0, 1, 2, 77, NOBODY]
    for floor in FLOORS:
        ids += [*floor.eject_ids, *chargers_of(floor).station_of]
    source, target = random.choices(ids, k=2)
    size = random.choice([INTENT.size, DEMAND.size, UNUSABLE.size, random.randrange(7, 60)])
    cell = random.choice([0, 30, 50, 2**31])
    intent = RobotIntent(random.randrange(9), logical_now_s, target, logical_now_s + 9, bids=2, cell=cell)
    return random.choice(
        [
            HEAD.pack(source, round(10 * logical_now_s)) + random.randbytes(size - HEAD.size),
            intent.pack(),
            Advice(source, logical_now_s, {random.randrange(3): target}).pack(),
        ]
    )


@pytest.mark.parametrize("seed", range(6))
def test_a_fleet_goes_on_whatever_adverts_it_hears(seed, monkeypatch):
    start = Member.__init__

    def with_batteries(member, *arguments):
        start(member, *arguments)
        member.context.equipment = Equipment(battery=BatteryModel())

    monkeypatch.setattr(Member, "__init__", with_batteries)
    random, rig = Random(seed), Rig(floor=FLOORS[seed % 2], advised_crowd=0)
    for induct in rig.floor.induct_ids:
        rig.station(induct)
    for robot in range(3):
        rig.robot(robot, 10 * robot, halted=False)
    rig.run(2)
    rig.offer("a")
    for _ in range(1500):
        member = random.choice([*rig.members.values()])
        gossip = member.participant._gossip
        logical_now_s = gossip.clock.at(member.now)
        gossip.advertise(stray_advert(random, logical_now_s), logical_now_s)
        rig.run(0.03)
    for robot in range(3):  # or they would outbid each other for ever, since none of them moves
        rig.place(robot, 10 * robot, halted=True)
    rig.run(90)
    assert [*rig.agreed()] == ["a"]
