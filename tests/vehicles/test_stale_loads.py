"""A load shows a delivery only by a state that the vehicle has made after standing at the chute."""

from math import inf

import pytest

from tests.vehicles import habits
from tests.vehicles.habits import having
from tests.vehicles.test_habits_on_a_site import site_with
from tests.vehicles.virtual_agv import Agv


class IsSlowToMissItsLoad(Agv):
    settings = (("load_sensor", True),)
    fell_at = -inf

    def loads(self):
        return [{}] if self.now < self.fell_at + 2.5 else super().loads()


def at_the_chute(monkeypatch, *more):
    """The robot has just heard of its arrival."""
    site = site_with(monkeypatch, having(IsSlowToMissItsLoad, *more), "P", settings={})
    chute = next(cell for cell, name in site.floor.places().items() if name == "eject-0")
    site.run(200, lambda: site.agv.aboard and site.agv.is_idle and site.vehicles[0].cell == chute)
    site.run(0.2)
    assert site.places["P"] == 0
    return site


@pytest.mark.parametrize("more", [(), (habits.IgnoresRequests,)])
@pytest.mark.parametrize("has_fallen", [True, False])
def test_silence_is_no_reading(monkeypatch, more, has_fallen):
    """Bug 1654."""
    site = at_the_chute(monkeypatch, *more)
    if has_fallen:
        site.agv.aboard, site.agv.fell_at, site.places["P"] = 0, site.now - 1, "floor"
    site.wired.is_up = False
    site.run(3.5)
    site.wired.is_up = True
    assert site.follow("P", for_s=500) == ["carrier_lost" if has_fallen else "delivered"]


def test_nor_is_an_early_state_that_comes_late(monkeypatch):
    """Bug 1654."""
    site = at_the_chute(monkeypatch)
    site.agv.aboard, site.agv.fell_at, site.places["P"] = 0, site.now - 1, "floor"
    site.wired.delay_s = 3.0
    site.agv.say()
    site.run(5)
    site.wired.delay_s = 0.0
    assert site.follow("P", for_s=500) == ["carrier_lost"]


def test_the_reading_is_asked_for_as_soon_as_it_counts(monkeypatch):
    site = at_the_chute(monkeypatch)
    site.run(3.3)
    assert site.agv.lift
