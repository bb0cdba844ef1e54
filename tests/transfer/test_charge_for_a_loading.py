"""Bug 1311: a vehicle comes back for a loading only if its battery will last for the errand."""

import pytest
from msgspec.structs import replace

from skerry.floors.floor import parse_floor
from skerry.model.equipment import BatteryModel, Equipment
from skerry.transfer.interlock import HOLD_S, Go
from tests.runtime import test_vehicle_on_chassis
from tests.runtime.test_vehicle_on_chassis import EJECT, LABEL, LOAD, Rig
from tests.runtime.transfer_site import Memory

FLOOR = parse_floor("type octile\nheight 1\nwidth 43\nmap\nE" + "." * 39 + "SSC")


@pytest.mark.parametrize(("charge", "comes_back"), [(0.25, False), (0.8, True)])
def test_the_guard_holds_for_a_vehicle_that_is_called_back(monkeypatch, charge, comes_back):
    monkeypatch.setattr(test_vehicle_on_chassis, "FLOOR", FLOOR)
    rig = Rig(Memory())
    rig.context.equipment = Equipment(battery=BatteryModel(run_s=150.0))
    go = Go(b"go", rig.ask(LOAD).hold, LABEL, "P")
    rig.run(HOLD_S + 1)
    rig.vehicle.drive(FLOOR.cell_of(EJECT))
    rig.run(25)
    end = rig.vehicle.end
    end.pose = replace(end.pose, charge=charge)
    answer = rig.tell(replace(go, ticket=rig.tell(go).ticket))
    assert (end.hold is not None, answer.will_come) == (comes_back, True)
