"""In a pause a lift that is running may finish, and no order starts a vehicle. This is bug 4036."""

from dataclasses import replace
from math import pi

import pytest

from skerry.model.standing_orders import StandingOrders
from tests.induct.fake_site import EJECT
from tests.induct.fakes import HOME
from tests.vehicles import habits
from tests.vehicles.habits import having
from tests.vehicles.piloted import with_pilots
from tests.vehicles.rigs import AgvSite
from tests.vehicles.test_load_positions import AgvRig, variant
from tests.vehicles.two_decks import TwoDecks


class PausableRig(AgvRig):
    def __init__(self, *more, **settings):
        self.orders = StandingOrders()
        super().__init__(*more, **settings)

    def _context(self, node):
        context = super()._context(node)
        context.orders = self.orders
        return context

    def pause(self, on=True):
        self.orders.has_a_pause = self.orders.fleet_is_paused = on


def in_a_paused_drop(kind=TwoDecks):
    rig = PausableRig(kind).pick("A").at_the_chute()
    assert rig.begin_drop("A") and rig.agv.lift
    rig.pause()
    return rig


def fail(rig):
    rig.agv.mark(rig.agv.lift[0], "FAILED")
    rig.agv.lift = None


def take_it_away(rig):
    rig.agv.cancel()
    rig.agv.mode = "MANUAL"
    rig.run(1)
    rig.agv.at += 2
    rig.run(5)
    rig.agv.mode = "AUTOMATIC"


@pytest.mark.parametrize("mishap", [fail, take_it_away, AgvRig.restart])
def test_a_lift_that_has_stopped_is_ordered_again_only_after_the_resume(mishap):
    rig = in_a_paused_drop()
    orders = len(rig.agv.orders)
    mishap(rig)
    rig.run(100)
    assert len(rig.agv.orders) == orders and rig.state.halted
    rig.pause(on=False)
    assert rig.is_delivered("A", 20) or rig.at_the_chute().deliver("A")
    assert rig.left.in_the_chute == ["A"]


def test_so_is_one_of_a_vehicle_that_has_no_sensor_to_wait_for():
    rig = PausableRig(variant(settings=(), uses="front", loads=habits.NoSensor.loads, has_sensor=False))
    rig.vehicle.drive(rig.wired.floor.ejects[0])
    rig.run(5)
    rig.vehicle.reject("")
    rig.run(0.5)
    rig.pause()
    orders = len(rig.agv.orders)
    fail(rig)
    rig.run(30)
    assert len(rig.agv.orders) == orders


@pytest.mark.parametrize("restarts", [False, True])
def test_a_lift_that_is_running_ends(restarts):
    rig = in_a_paused_drop()
    if restarts:
        rig.agv.end_lift(rig.agv.lift[0])
        rig.restart()
    assert rig.is_delivered("A", 10)


def paused_in_its_turn_to_the_chute(monkeypatch, has_a_sensor):
    """The chute has ordered the unloading, and the vehicle has yet to be told to drop."""
    with_pilots(monkeypatch)
    context, orders = AgvSite.context, StandingOrders()
    monkeypatch.setattr(AgvSite, "context", lambda *more: replace(context(*more), orders=orders))
    site = AgvSite(monkeypatch, having() if has_a_sensor else having(habits.NoSensor))
    site.wired.pilot.on_plan(site.floor, {site.floor.cell_of(EJECT): pi / 2})
    site.submit("P")
    site.run(100, until=lambda: site.hardware[EJECT].driver._end.orders and 0.3 < site.agv.theta < 1.2)
    assert site.places["P"] == 0 and not site.agv.lift
    orders.has_a_pause = orders.fleet_is_paused = True
    site.run(5)
    return site, orders


@pytest.mark.parametrize("has_a_sensor", [True, False])
@pytest.mark.parametrize("for_s", [2, 40])
def test_a_drop_that_a_pause_has_held_back_is_not_made_at_a_drained_chute(monkeypatch, for_s, has_a_sensor):
    """Bug 4491. After the longer time, the chute has called the unloading off."""
    site, orders = paused_in_its_turn_to_the_chute(monkeypatch, has_a_sensor)
    site.ask(HOME, "drain_chute", EJECT, True)
    site.run(20)
    orders.has_a_pause = orders.fleet_is_paused = False
    assert site.follow("P", for_s=for_s) == ["picked_up"] and site.places["P"] == 0
    assert bool(site.hardware[EJECT].driver._end.orders) == (for_s == 2)
    site.ask(HOME, "drain_chute", EJECT, False)
    assert site.follow("P") == ["delivered"]


@pytest.mark.parametrize("has_a_sensor", [True, False])
def test_it_is_made_at_once_at_a_chute_that_is_still_open(monkeypatch, has_a_sensor):
    site, orders = paused_in_its_turn_to_the_chute(monkeypatch, has_a_sensor)
    orders.has_a_pause = orders.fleet_is_paused = False
    assert site.follow("P", for_s=15) == ["delivered"]
