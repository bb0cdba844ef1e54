"""Batteries and chargers, against scenarios/FORMAT.md."""

import pytest

from skerry.model.errors import BadInput
from skerry.model.ports import Docking
from skerry_testbed.world.physical_events import RanFlat
from tests.world.floors import fleet_setup_of
from tests.world.test_berths import AWAY, BELT, CHARGER, CHUTE, World


def battery(start):
    """A second of work takes 1%, one of standing 0.2%, and one of charging gives 2%."""
    return f"battery = {{run_s = 100, charge_s = 50, plug_s = 4, start = [{start}, {start}]}}\n"


def percent(world, robot=0):
    return pytest.approx(100 * world.physics.state(robot, world.now).charge)


def test_work_takes_the_full_rate_and_standing_its_share():
    world = World(battery(0.5) + "fleet.turn_s = 1", (0, 0))
    assert percent(world.at(10)) == 48
    world.load(0)
    world.drive(0, CHUTE)
    assert percent(world.at(20)) == 48 - 3 - 1 - 6  # loading, turning and driving
    assert percent(world.at(30)) == 36
    assert world.reports[0].charge == pytest.approx(0.36)


def test_a_paused_robot_stands_and_a_crashed_one_uses_nothing():
    world = World(battery(0.5), (3, 0), (4, 0))
    world.change("pause", 0)
    world.change("crash", 1)
    assert (percent(world.at(50), 0), percent(world, 1)) == (40, 50)
    world.change("crash", 1, on=False)
    assert percent(world.at(60), 1) == 48


def test_charging_begins_once_plugged_in_and_goes_on_through_faults_until_full():
    world = World(battery(0.5), (1, 1))
    world.drive(0, CHARGER)
    assert percent(world.at(5)) == 50 - 1 - 0.8
    for kind in ("crash", "pause", "freeze"):
        world.change(kind, *([] if kind == "freeze" else [0]))
    assert percent(world.at(15)) == 48.2 + 20
    assert percent(world.at(100)) == 100


def test_a_charger_holds_one_robot_until_it_drives_off_and_the_others_get_it_in_order():
    world = World(battery(0.5), (0, 1), (2, 1), (1, 1))
    world.drive(1, CHARGER)
    world.drive(2, CHARGER)
    waiting, charging = Docking.WAITING_FOR_CHARGER, Docking.ON_CHARGER
    assert [world.at(61).reports[robot].docking for robot in range(3)] == [charging, waiting, waiting]
    world.drive(0, AWAY)
    assert [world.at(61).reports[robot].docking for robot in range(3)] == [Docking.NONE, waiting, charging]
    assert percent(world.at(70), 2) == 50 - 1 - 0.2 * (60 + 4) + 2 * 5


def test_a_flat_vehicle_stops_for_good_with_its_parcel_and_still_reports():
    world = World(battery(0.05), (0, 0))
    world.load(0)
    world.drive(0, CHUTE)
    world.at(20).drive(0, CHARGER)
    assert [fact.t for fact in world.facts if isinstance(fact, RanFlat)] == [pytest.approx(5, abs=1e-5)]
    world.reports.clear()
    state = world.at(40).reports[0]
    assert (state.cell, state.goal, state.charge, state.deck.task) == (2, None, 0, "A")
    assert world.physics.carriers() == []


@pytest.mark.parametrize("swap_s", [0, 1.4])
def test_a_flat_vehicle_is_pushed_clear_of_its_berth(swap_s):
    world = World(battery(0.5) + f"stations.swap_s = {swap_s}", (0, 0), (1, 0))
    world.change("crash", 1)
    world.at(250.01).change("crash", 1, on=False)
    world.drive(1, BELT)
    assert not world.at(259.9).load(0) and not world.load(1)
    assert world.at(260.01 + swap_s).load(1)


def test_first_charges_are_spread_over_their_range():
    charges = fleet_setup_of(["ECS"], "[battery]\nstart = [0.3, 0.6]").first_charges
    assert (min(charges), max(charges)) == pytest.approx((0.3, 0.6), abs=0.01)


def test_without_the_table_nothing_runs_down_and_a_charger_is_plain_floor():
    world = World("", (0, 1))
    assert (world.at(1e6).reports[0].charge, world.reports[0].docking) == (1, Docking.NONE)


def test_batteries_on_a_map_without_chargers_are_an_error(tmp_path):
    (tmp_path / "bare.map").write_text("type octile\nheight 1\nwidth 2\nmap\nES")
    scenario = fleet_setup_of(["ECS"], f"floor.map = '{tmp_path}/bare.map'\n[battery]").scenario
    with pytest.raises(BadInput, match=r"bare\.map: has no chargers"):
        scenario.read_floor()
