"""What stations advertise besides their surplus: a weight, the price of charging, and special parcels."""

from random import Random
from unittest.mock import Mock

import pytest

from skerry.auction.rebalancing.advert_kinds import RobotIntent, Special, StationDemand
from skerry.auction.rebalancing.adverts import Adverts
from skerry.auction.rebalancing.charge_price import ChargePrice
from skerry.auction.rebalancing.config import RebalancingConfig
from skerry.auction.rebalancing.demand import DemandAdvertiser
from skerry.auction.rebalancing.special_demand import OnBelt, SpecialDemand
from skerry.auction.rebalancing.supply import SupplyView
from skerry.floors.floor import parse_floor
from skerry.model.capabilities import Capabilities
from skerry.model.equipment import Equipment
from tests.auction.rig import CORRIDOR, INDUCT, Member, Rig
from tests.auction.test_stories import hall

CONFIG = RebalancingConfig()
NOW_S = 100.0
SLACK = 0.004
OVERSIZE, CHILLED = 1, 2


@pytest.mark.parametrize(("short", "sign"), [(1, 1), (3, -1)])
def test_a_station_is_weighted_up_while_its_neighbour_is_short_and_down_for_a_far_one(short, sign):
    floor = parse_floor("type octile\nheight 1\nwidth 205\nmap\nEE" + "." * 200 + "SEE")
    adverts, publisher = Adverts(floor, Random(1)), Mock()
    for number in (1, 2, 3):
        demand = StationDemand(
            floor.induct_ids[number], NOW_S, 0.05, 0, stock=-5.0 if number == short else -1.0
        )
        adverts.merge(demand.pack(), NOW_S)
    DemandAdvertiser(Member(Rig(floor=floor), INDUCT).context, adverts, publisher, CONFIG).update([], NOW_S)
    assert sign * StationDemand.unpack(publisher.advertise.call_args.args[0]).log_weight > 0.15


@pytest.mark.parametrize("cell", [0, 12])
def test_nobody_counts_on_a_robot_within_five_seconds_of_its_crash_near_the_dock(cell):
    rig = Rig()
    rig.station()
    rig.robot(0, cell, halted=False)
    other = rig.robot(1, 60, halted=False)

    def supply():
        view = SupplyView(rig.members[1].context, other._adverts, CONFIG)
        return view.outlook(view.demand(INDUCT), 1.0, other._gossip.clock.at(rig.members[1].now)).supply

    rig.run(3)
    for _ in range(20):
        rig.run(0.5)
        assert supply().surplus + len(supply().arrivals_s) == 1
    rig.members[0].running = False
    rig.run(5)
    assert (supply().surplus, supply().arrivals_s) == (0, [])


def log_price_after(*counts):
    """Each count gives the charges that robots state, by robot."""
    adverts = Adverts(CORRIDOR, Random(1))
    price = ChargePrice(adverts, SLACK)
    for number, charges in enumerate(counts):
        now_s = NOW_S + 6 * number
        for robot, charge in charges.items():
            adverts.merge(RobotIntent(robot, now_s, INDUCT, now_s, charge=charge).pack(), now_s)
        log_price = price.log_price(now_s)
    return log_price


def fleet(steps, robots=range(200)):
    return dict.fromkeys(robots, steps / 255)


def test_the_price_of_charging_follows_the_fall_from_the_highest_mean_charge():
    two_steps = pytest.approx(2 / 255 / SLACK, rel=0.02)
    assert log_price_after(fleet(150), fleet(148)) == two_steps
    assert log_price_after(fleet(140), fleet(150), fleet(148)) == two_steps
    assert log_price_after(fleet(150), fleet(148), fleet(150)) == 0


def test_a_full_fleet_spends_its_charge_at_the_usual_price():
    assert log_price_after(fleet(250), fleet(200)) == 0


def test_low_robots_that_come_from_another_hall_are_no_deficit():
    assert log_price_after(fleet(150), fleet(150) | fleet(50, range(200, 300))) == 0


def test_a_deep_deficit_is_not_remembered_beyond_the_highest_price():
    assert log_price_after(fleet(150), fleet(50), fleet(60)) == 0


def test_a_station_names_the_requirements_of_its_oldest_special_parcel():
    parcels = [OnBelt(30, 0), OnBelt(20, CHILLED), OnBelt(9, OVERSIZE), OnBelt(2, CHILLED)]
    special = SpecialDemand(400).update(parcels, [0, OVERSIZE, OVERSIZE | CHILLED], [], 1.0)
    assert special == Special(CHILLED, 0.0, waiting=2, waited_s=20, docked=1)


def test_stations_stop_expecting_special_parcels_once_none_comes_to_any():
    stations, said = [SpecialDemand(400), SpecialDemand(400)], []
    stations[0].on_arrival(OVERSIZE)
    for turn in range(400):
        stations[turn % 2].on_arrival(0)
        special = stations[turn % 2].update([], [], said[-1:], 10.0)
        said.append(StationDemand.unpack(StationDemand(INDUCT, NOW_S, 0.1, 0, special=special).pack()))
    assert said[1].special.requires == OVERSIZE and said[1].special.share > 0
    assert said[-1].special.share == said[-2].special.share == 0


def test_parcels_that_a_robot_cannot_take_are_no_shortage_to_it():
    view = SupplyView(Member(Rig(), 0).context, Adverts(CORRIDOR, Random(1)), CONFIG)
    demand = StationDemand(INDUCT, NOW_S, 0.1, -5, 60.0, special=Special(OVERSIZE, 0.1, 4, 60.0))
    assert view.outlook(demand, 1.0, NOW_S).supply.surplus == -1


def dock_with_oversize_parcels(capable):
    """Robot 0 is 20 s from the dock, where nine others stand. Every other parcel has been oversize."""
    rig = Rig(floor=parse_floor("type octile\nheight 1\nwidth 41\nmap\nE" + "." * 39 + "S"))
    station = rig.station()
    robots = [rig.robot(robot, 0 if robot else 20, halted=False) for robot in range(10)]
    for member in rig.members.values():
        member.context.capabilities = Capabilities(["oversize"], {robot: ["oversize"] for robot in capable})
    for number in range(10):
        if number % 2:
            station.require(f"p{number}", OVERSIZE)
        rig.offer(f"p{number}")
        station.close(f"p{number}", rig.members[INDUCT].now)
        rig.run(4)
    return rig, station, robots[0]


def test_a_capable_robot_stands_by_near_the_dock_until_a_parcel_needs_it():
    rig, station, capable = dock_with_oversize_parcels(capable=[0])
    assert capable.goal == INDUCT
    for cell in (4, 7):  # it parks a little farther off
        rig.place(0, cell, halted=False)
        rig.run(3)
        assert capable.goal is None
    station.require("big", OVERSIZE)
    rig.offer("big")
    rig.run(2)
    assert (capable.goal, rig.agreed()) == (INDUCT, {"big": 0})


def test_a_robot_that_stands_by_takes_ordinary_parcels_when_the_others_are_too_few():
    rig, _, capable = dock_with_oversize_parcels(capable=[0])
    rig.place(0, 4, halted=False)
    rig.offer(*"abcdefghijkl")
    rig.run(30)
    assert capable.goal == INDUCT


def test_no_robot_stands_by_where_all_are_capable():
    rig, _, capable = dock_with_oversize_parcels(capable=range(10))
    rig.place(0, 4, halted=False)
    rig.run(3)
    assert capable.goal == INDUCT


def test_an_idle_robot_keeps_out_of_the_line_while_only_a_parcel_that_it_cannot_take_waits():
    rig = Rig(floor=parse_floor("type octile\nheight 1\nwidth 41\nmap\nE" + "." * 39 + "S"))
    station, idle = rig.station(), rig.robot(0, 2, halted=False)
    rig.members[0].context.equipment = Equipment(swap_s=1.4)
    station.require("big", OVERSIZE)
    rig.offer("big")
    rig.run(8)
    assert idle.goal is None
    rig.offer("small")
    rig.run(3)
    assert idle.goal == INDUCT
    station.close("small", rig.members[INDUCT].now)
    rig.run(90)  # no capable robot has come, so it is of no use to wait for one
    assert idle.goal == INDUCT


@pytest.mark.parametrize(("halted", "surplus"), [(False, 1), (True, 0)])
def test_a_robot_that_is_halted_at_the_dock_is_no_supply(halted, surplus):
    rig = hall(0, halted=halted)
    rig.run(6)
    assert rig.members[0].participant._adverts.demands[INDUCT].surplus == surplus
