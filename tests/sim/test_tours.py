"""The robot's side of carrying several parcels: its dwell, its tour, its disk and its battery."""

from unittest.mock import patch

import pytest

from skerry.floors.floor import Floor
from skerry.induct.loading.handover import HandoverControl
from skerry.model.tasks import State, StatusCode
from skerry.net.dock import LONGEST_DWELL_S
from skerry.robot.jobs import Purpose
from skerry_testbed.history import events
from skerry_testbed.world.scenario import FaultSpec
from tests.sim import test_solid_robots as solid
from tests.sim.sim_site import EJECT, HOME, SimSite
from tests.sim.test_filling_robots import EAST, FAR_EAST, FAR_WEST, WEST, Site, dwell_s
from tests.world.floors import fleet_setup_of


def fault(site, kind, node, for_s=None, **more):
    site.simulation.inject(FaultSpec(kind=kind, for_s=for_s, **more), [node])


def delivers(site, barcodes, within_s):
    site.run(within_s, lambda: not site.physics.carriers())
    site.run(5)
    return all(site.ask(HOME, "read", HOME, one).status.state is State.DELIVERED for one in barcodes)


def test_a_dead_station_does_not_keep_the_robot():
    site = Site(dwell_s=30.0)
    site.load(a=[EAST])
    site.crash(HOME)
    assert site.run(5, lambda: site.simulation.hosts[0].node.job.purpose is Purpose.DELIVER)


def test_a_station_that_never_sends_it_off_keeps_it_only_for_the_longest_dwell():
    site = Site()
    with patch.object(HandoverControl, "sends_off", return_value=False):
        site.load(a=[EAST])
        assert dwell_s(site) == pytest.approx(LONGEST_DWELL_S, abs=1)


def test_a_drained_robot_takes_no_further_parcel():
    site = Site(dwell_s=30.0)
    site.load(a=[EAST])
    site.simulation.hosts[0].call(lambda node, now: node.drain(True, now))
    assert dwell_s(site) < 3


def test_its_bidder_learns_where_and_when_the_tour_ends():
    site = Site()
    site.load(a=[FAR_WEST], b=[EAST])
    told, told_at = site.simulation.hosts[0].node._bidder._availability, site.now
    assert site.run(200, lambda: len(site.drops()) == 2)
    assert told.free_cell == site.simulation.fleet_setup.floor.cell_of(FAR_WEST)
    assert told_at + told.free_in_s == pytest.approx(site.of(events.Drop)[-1].t, abs=2)


@pytest.mark.parametrize("disk", ["kept", "empty"])
@pytest.mark.parametrize("after_s", [1.5, 3.1, 4.5, 8, 16, 21.5, 22.5, 26])
def test_a_restart_at_any_stage_costs_no_parcel(after_s, disk):
    site = Site()
    site.submit("a", WEST)
    site.submit("b", EAST)
    site.run(after_s)
    fault(site, "crash", 0, 1, disk=disk)
    site.run(200, lambda: len(site.drops()) == 2)
    assert delivers(site, "ab", 0) and sorted(site.drops()) == [("a", WEST), ("b", EAST)]


def test_each_token_and_planned_chute_outlasts_a_restart():
    site = Site()
    site.load(a=[FAR_WEST], b=[EAST, WEST])
    site.crash(0, for_s=1)
    site.run(3)
    node = site.simulation.hosts[0].node
    tokens = [node._store.token(load.label.task) for load in node._state.loads]
    assert tokens == [one.token for one in site.of(events.Handover)]
    assert delivers(site, "ab", 200) and site.drops() == [("b", WEST), ("a", FAR_WEST)]


@pytest.mark.parametrize("kind", ["full", "crash"])
def test_a_parcel_whose_chute_is_blocked_is_sent_on_from_the_chute_of_the_next(kind):
    site = Site()
    site.load(b=[WEST, FAR_EAST], a=[EAST])
    assert [stop.eject for stop in site.status("a").tour] == [WEST, EAST]
    fault(site, kind, WEST)
    assert delivers(site, "ab", 160) and site.drops() == [("a", EAST), ("b", FAR_EAST)]


def test_the_last_parcel_is_sent_on_from_the_stop_before_if_its_chute_has_filled_since():
    site = Site()
    site.load(a=[WEST], b=[FAR_WEST, FAR_EAST])
    assert [stop.eject for stop in site.status("a").tour] == [WEST, FAR_WEST]
    fault(site, "full", FAR_WEST)
    assert site.run(60, site.drops)
    site.run(2)
    assert site.status("b").tour[-1].eject == FAR_EAST and delivers(site, "ab", 160)


def test_a_chute_does_not_count_a_parcel_that_a_tour_takes_elsewhere():
    site = Site()
    site.load(a=[FAR_WEST], b=[EAST, WEST])
    site.run(1)
    conditions = {chute: site.simulation.hosts[chute].node._condition for chute in (EAST, WEST)}
    loads = {chute: one.state(one._wire.now).load for chute, one in conditions.items()}
    assert loads[EAST] == 0 < loads[WEST]


@pytest.mark.parametrize("kind", ["full", "crash"])
@pytest.mark.parametrize("cleared", [WEST, EAST])
def test_parcels_that_are_all_blocked_take_turns(kind, cleared):
    site = Site()
    site.load(a=[WEST], b=[EAST])
    for chute in (WEST, EAST):
        fault(site, kind, chute, 130 if chute == cleared else None)
    assert site.run(265, site.drops) and site.drops()[0][1] == cleared


@pytest.mark.parametrize("kind", ["full", "crash"])
@pytest.mark.parametrize("positions", [2, 3])
def test_a_blocked_chute_keeps_no_parcel_aboard_that_has_another(kind, positions):
    """Bug 4054."""
    site = Site(positions)
    site.load(**{barcode: [WEST] for barcode in "xy"[: positions - 1]}, b=[WEST, FAR_EAST])
    assert [stop.eject for stop in site.status("b").tour] == [WEST] * positions
    fault(site, kind, WEST)
    assert site.run(220, site.drops) and site.drops() == [("b", FAR_EAST)]


def test_a_full_chute_keeps_no_parcel_aboard_that_is_redirected_later():
    site = Site()
    site.load(a=[WEST], b=[WEST])
    fault(site, "full", WEST)
    site.run(120)
    for barcode, chute in (("b", EAST), ("a", FAR_WEST)):
        assert site.ask(HOME, "redirect", barcode, chute).code is StatusCode.OK
        assert site.run(130, lambda drop=(barcode, chute): drop in site.drops())


def test_a_parcel_that_is_sent_on_gets_a_turn_of_its_own_at_the_new_chute():
    site = Site()
    site.load(a=[WEST], b=[EAST, FAR_WEST])
    fault(site, "full", WEST)
    fault(site, "full", EAST)
    assert site.run(180, site.drops) and site.drops() == [("b", FAR_WEST)]


@pytest.mark.full
def test_parcels_whose_chutes_never_answer_all_leave_the_robot():
    site = Site()
    site.load(a=[WEST], b=[EAST])
    for chute in (FAR_WEST, WEST, EAST, FAR_EAST):
        site.crash(chute)
    assert site.run(1800, lambda: not site.physics.carriers(), step_s=10)


def test_a_chute_that_dies_in_the_drop_holds_no_other_parcel():
    site = Site()
    site.load(a=[WEST], b=[EAST])
    assert site.run(60, lambda: site.simulation.hosts[0].node._state.handling, step_s=0.5)
    site.crash(WEST)
    assert site.run(70, lambda: len(site.drops()) == 2) and delivers(site, "b", 0)


class Hall(SimSite):
    def __init__(self, toml, charges=()):
        toml = f"fleet.robots = 1\nfleet.load_positions = 4\n{solid.BODY}{toml}"
        super().__init__(fleet_setup_of(solid.ROWS, toml), charges=charges)
        self.run(3)
        for number, barcode in enumerate("abcd"):
            self.save(barcode, EJECT + number % 2)
        self.most = 0

    def watch(self):
        self.most = max(self.most, len(self.physics.parcels.aboard(0)))
        return len(self.simulation.writer.history().of(events.Drop)) == 4


@pytest.mark.parametrize("toml", ["", "[traffic]", "[traffic]\n[scanner]\n[radio]\neject_radios = true"])
def test_ghosts_and_vehicles_with_holds_or_scanners_all_make_tours(toml):
    site = Hall(toml)
    assert site.run(200, site.watch) and site.most == 4 and delivers(site, "abcd", 0)


def test_a_robot_takes_only_the_parcels_that_its_battery_is_sure_to_last_for():
    site = Hall("[battery]\nrun_s = 300\ncharge_s = 100", charges=[0.45])
    assert site.run(600, site.watch) and site.most < 4 and delivers(site, "abcd", 0)


@pytest.mark.parametrize("kind", ["full", "crash"])
@pytest.mark.parametrize(("may_charge", "aboard"), [(True, 2), (False, 2), (False, 1)])
@pytest.mark.full
def test_a_robot_whose_parcels_are_all_blocked_does_not_run_flat(kind, may_charge, aboard):
    """On some floors only an empty vehicle can reach a charger."""
    rows = ["C" + "." * 19 + "S" + "." * 9 + "E" + "." * 39 + "S"]
    toml = f"fleet = {{robots = 1, load_positions = {aboard}, speed_m_s = [1, 1]}}\n"
    toml += "battery = {run_s = 600, idle_share = 1}"
    with patch.object(Floor, "carriers_may_charge", may_charge):
        site = SimSite(fleet_setup_of(rows, toml), charges=[0.8])
        site.run(3)
        site.save("a", EJECT)
        site.save("b", EJECT + 1)
        assert site.run(90, lambda: len(site.physics.parcels.aboard(0)) == aboard)
        for chute in (EJECT, EJECT + 1):
            fault(site, kind, chute, 900)
        assert site.run(1500, lambda: not site.physics.carriers(), step_s=10)
        site.run(100)
    assert not site.physics.flat
