"""A stand-in may try a belt's controller out, but only while that one's sensor bears it out."""

import pytest

from skerry.model.real_hardware import Hardware, Real
from skerry.model.vehicle_faults import VehicleFault
from tests.transfer.tracking_site import EVERY_SENSOR, TrackingSite


class ControllerSite(TrackingSite):
    follows_the_stand_in = True

    def __init__(self, monkeypatch, sensors=EVERY_SENSOR):
        super().__init__(monkeypatch, sensors, settings={})

    def context(self, node):
        context = super().context(node)
        context.hardware = self.kept.setdefault(node, Hardware(Real.STATIONS, is_stand_in=node == 0))
        return context

    @property
    def kept(self):
        return vars(self).setdefault("_kept", {})

    @property
    def presented(self):
        return super().presented if self.follows_the_stand_in else None

    @presented.setter
    def presented(self, _):
        """As in its base class."""


def test_a_model_of_a_controller_goes_on_loading_it(monkeypatch):
    site = ControllerSite(monkeypatch)
    site.submit("P")
    site.submit("Q")
    assert site.follow(*"PQ") == ["delivered"] * 2


@pytest.mark.parametrize("sensors", [EVERY_SENSOR, ()])
def test_a_real_belt_refuses_it_after_one_pick_of_nothing_or_at_once_without_a_sensor(monkeypatch, sensors):
    site = ControllerSite(monkeypatch, sensors)
    site.follows_the_stand_in = False
    site.submit("P")
    site.run(2)
    site.submit("Q")
    assert site.follow(*"PQ", for_s=60) == ["waiting"] * 2 and site.places["P"] == "stand"
    assert site.vehicles[0].driver.fault() is VehicleFault.STAND_IN
