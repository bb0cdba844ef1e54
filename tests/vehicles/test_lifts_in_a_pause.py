"""In a pause a lift that is running may finish, and no order starts a vehicle. This is bug 4036."""

import pytest

from skerry.model.standing_orders import StandingOrders
from tests.vehicles import habits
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
