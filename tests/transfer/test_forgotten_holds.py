"""Bug 1142: a robot loses its files between its hold and its lift, at a belt that sees the parcel wait."""

import pytest

from skerry.model.task_id import barcode_of
from skerry.runtime.drivers.bare_stand import BareStand
from skerry.transfer.hardware import Monitor
from tests.induct.fakes import HOME
from tests.runtime.transfer_site import Site


class SeeingStand(BareStand, Monitor):
    def __init__(self, places):
        self.places = places

    def has_passed(self, task):
        return not self.is_waiting(task)

    def is_waiting(self, task):
        return self.places[barcode_of(task)] == "stand"


class SeeingSite(Site):
    def stand(self, station):
        return SeeingStand(self.places) if station == HOME else BareStand()


@pytest.mark.parametrize("sensor", [True, False])
@pytest.mark.parametrize("station_too", [True, False])
@pytest.mark.parametrize("moment", ["before Go", "Begun"])
def test_the_robot_still_picks_the_parcel(monkeypatch, moment, station_too, sensor):
    site = SeeingSite(monkeypatch, robots=1, sensor=sensor, give_up_s=270.0)

    def strike(site):
        site.swap(0, site.vehicles[0].memory, 0)
        if station_too:
            site.kill(HOME, for_s=2)

    site.once(HOME, moment, strike)
    site.submit("P")
    assert site.follow("P", for_s=90) == ["delivered"]
