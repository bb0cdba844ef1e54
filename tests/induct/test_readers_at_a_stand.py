"""On a real site, a blind stand needs a vehicle that reads barcodes, or a risk that was accepted."""

import pytest
from msgspec.structs import replace

from skerry.model.equipment import Equipment
from skerry.model.real_hardware import Real
from skerry.model.task_id import BARCODE_CHARS
from skerry.model.tasks import BARE, StatusCode, TaskRequest
from tests.induct.fake_site import EJECT, OTHER_EJECT
from tests.induct.fakes import HOME
from tests.runtime import transfer_site


class Vehicle(transfer_site.Vehicle):
    barcode_chars = 0

    def pursue(self, aim, now):
        return replace(super().pursue(aim, now), barcode_chars=self.barcode_chars)


class RealStand(transfer_site.Site):
    """A pick gets the first barcode of `line`."""

    def __init__(self, monkeypatch, **equipment):
        self.line = []
        monkeypatch.setattr(transfer_site, "Vehicle", Vehicle)
        super().__init__(monkeypatch, equipment=Equipment(belt="fifo", **equipment), late=[0, 1])

    def start(self, node):
        super().start(node)
        if node == HOME:
            hardware = self.nodes[HOME]._context.hardware
            hardware.real, hardware.is_filled_by_hand = Real.VEHICLES, True

    def presented_to(self, robot, belt):
        return self.line.pop(0)

    def put_on(self, parcel, eject=EJECT, **more):
        self.line.append(parcel)
        return self.ask(HOME, "submit", TaskRequest(parcel, eject), **more)


@pytest.mark.parametrize("barcode_chars", [0, 3], ids=["no reader", "it cuts the barcode short"])
def test_a_vehicle_that_cannot_identify_the_parcel_gets_none_and_is_named(monkeypatch, barcode_chars):
    site = RealStand(monkeypatch)
    site.vehicles[0].barcode_chars = barcode_chars
    site.put_on("P-100")
    site.start(0)
    assert (site.follow("P-100", for_s=30), site.line) == (["waiting"], ["P-100"])
    fault = site.get(HOME, "health").fault
    assert "robot-0" in fault and fault.endswith("`skerry plan apply --accept blind-stand`")
    assert site.nodes[HOME]._handover.needs_another_robot(0)

    site.crash(0)
    site.vehicles[1].barcode_chars = BARCODE_CHARS
    site.start(1)
    assert (site.follow("P-100"), site.get(HOME, "health").fault) == (["delivered"], "")


@pytest.mark.parametrize("barcode_chars", [0, BARCODE_CHARS])
def test_parcels_that_were_swapped_do_not_read_delivered(monkeypatch, barcode_chars):
    """Bug 2303."""
    site = RealStand(monkeypatch)
    site.vehicles[0].barcode_chars = barcode_chars
    site.put_on("A")
    site.put_on("B", OTHER_EJECT)
    site.line.reverse()
    site.start(0)
    assert site.follow(*"AB", for_s=60) == ["unconfirmed" if barcode_chars else "waiting", "waiting"]


def test_under_the_risk_any_vehicle_is_loaded_but_only_with_a_parcel_that_was_placed(monkeypatch):
    """Bug 4004. Plain curl needs no stamp to correct its submission, and a repeat finds the task."""
    site = RealStand(monkeypatch, blind_stands=True)
    refusal = site.ask(HOME, "submit", TaskRequest("P", EJECT), stamp=BARE)
    assert (refusal.code, refusal.detail[:16]) == (StatusCode.INVALID, "placed: required")
    assert site.put_on("P", stamp=BARE, placed=True).code is StatusCode.SAVED
    assert site.submit("P") is StatusCode.OK
    site.start(0)
    assert (site.follow("P"), site.get(HOME, "health").fault) == (["delivered"], "")


def test_a_site_at_level_1_goes_on_loading_through_its_upgrade(monkeypatch):
    site = RealStand(monkeypatch)
    site.plan.protocol_level = 1
    assert site.put_on("P").code is StatusCode.SAVED
    site.start(0)
    assert site.follow("P") == ["delivered"]
