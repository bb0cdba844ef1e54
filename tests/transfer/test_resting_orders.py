"""A station sleeps through a lift that goes well, and must lose no evidence by that."""

from types import SimpleNamespace

import pytest

from skerry.model.ports import Transfer
from skerry.runtime.drivers.threaded import ThreadedHardware
from skerry.transfer.hardware import STALE_S
from skerry.transfer.interlock import Ended, Go, seal
from tests.runtime.transfer_site import Memory
from tests.transfer.scripted_vehicles import EJECT, HANDLING_S, Vehicles
from tests.transfer.test_stations import P, Sensing, lifting


class ThreadedBelt:
    """A loading whose vehicle has just said `Begun`, at a belt whose driver counts its calls to wake."""

    def __init__(self):
        self.link, self.wakes = Vehicles(), 0
        self.driver = SimpleNamespace(is_waiting=lambda task: True, has_passed=lambda task: False)
        self.hardware = ThreadedHardware(self.driver, "belt", self.wake, lambda: self.link.now)
        self.belt = belt = self.link.belt(Memory(), self.hardware)
        belt.admit(P)
        self.hardware.take_a_turn()
        assert self.link.hand_over(belt, "P", 0)
        self.hardware.take_a_turn()
        belt.result("P")
        self.link.wait(belt, 0.01)
        self.link.deliver(belt)
        self.link.sent.clear()
        self.wakes = 0

    def wake(self):
        self.wakes += 1


def test_an_end_that_was_lost_is_asked_for_as_soon_as_the_lift_should_be_over():
    link, belt = lifting()
    link.deliver(belt)
    link.has_lifted = True
    assert HANDLING_S < belt.quiet_until("P") < HANDLING_S + 0.15
    link.wait(belt, belt.quiet_until("P"))
    assert belt.result("P") is Transfer.IN_DOUBT
    link.deliver(belt)
    assert belt.result("P") is Transfer.MOVED


def test_a_vehicle_that_was_not_asked_does_not_count_as_silent_when_something_passes_a_chutes_sensor():
    link = Vehicles()
    chute = link.chute(gate := Sensing())
    assert not chute.take("P", 0)
    link.deliver(chute)
    assert chute.take("P", 0)
    link.deliver(chute)
    link.wait(chute, chute.quiet_until("P"))
    gate.passed.add("P")
    for _ in range(10):  # every answer is lost
        assert chute.result("P") is Transfer.IN_DOUBT
        link.wait(chute, 0.25)
    link.wait(chute, 1.0)
    assert chute.result("P") is Transfer.MOVED


@pytest.mark.parametrize("has_begun", [False, True])
def test_a_count_delivers_nothing_while_the_vehicles_last_word_is_that_the_parcel_has_not_moved(has_begun):
    """Bug 4714. Its hold has lapsed before the drop, or it says so in the very instant of its `Begun`."""
    link = Vehicles()
    chute = link.chute(gate := Sensing())
    assert not chute.take("P", 0)
    link.deliver(chute)
    assert chute.take("P", 0)
    link.has_lapsed = not has_begun
    link.deliver(chute)
    link.has_lapsed = True
    if has_begun:
        assert chute.on_signal(seal(Ended(link.sent[-1].nonce, False), link.context(0), EJECT), link.now)
    gate.passed.add("P")
    for _ in range(80):  # the vehicle says no more
        assert chute.result("P") is not Transfer.MOVED
        link.wait(chute, 0.25)
    link.has_lifted = True
    link.deliver(chute)
    assert chute.result("P") is Transfer.MOVED


@pytest.mark.parametrize(
    "change", [{"is_waiting": False}, {"is_waiting": None}, {"has_passed": True}, {"has_passed": None}]
)
def test_every_change_of_a_sensor_wakes_the_station(change):
    site = ThreadedBelt()
    site.hardware.take_a_turn()
    assert site.wakes == 0
    vars(site.driver).update({name: lambda task, shown=shown: shown for name, shown in change.items()})
    site.hardware.take_a_turn()
    assert site.wakes == 1


def test_the_vehicle_is_told_at_once_that_the_belts_driver_fails():
    site = ThreadedBelt()
    site.driver.has_passed = lambda task: 1 / 0
    site.hardware.take_a_turn()
    site.belt.result("P")
    assert (site.wakes, [(type(go), go.is_unread) for go in site.link.sent]) == (1, [(Go, True)])


def test_and_that_it_hangs_as_soon_as_its_reading_is_stale():
    site = ThreadedBelt()
    assert site.belt.quiet_until("P") == pytest.approx(STALE_S)
    site.link.wait(site.belt, STALE_S - site.link.now + 1e-6)
    site.belt.result("P")
    assert [go.is_unread for go in site.link.sent] == [True]
