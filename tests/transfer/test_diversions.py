"""A belt remembers the parcels that it has diverted, as it does those that it has handed over."""

from unittest.mock import Mock

import pytest

from skerry.model.node_names import Kind
from skerry.model.ports import Label
from skerry.runtime.drivers.bare_stand import BareStand
from tests.runtime.test_sqlite_disk import FillingDisk
from tests.transfer.scripted_vehicles import Vehicles

PARCEL = Label("parcel", Kind.INDUCT, Kind.EJECT)


@pytest.mark.parametrize("restarts", [False, True])
def test_a_diverted_parcel_is_never_admitted_again(restarts):
    link, disk = Vehicles(), FillingDisk()
    belt = link.belt(disk)
    belt.admit(PARCEL)
    belt.divert(PARCEL.task)
    belt = link.belt(disk) if restarts else belt
    belt.admit(PARCEL)
    assert (belt.scan(), belt.has_diverted("parcel"), belt.has_handed_over("parcel")) == ([], True, False)
    assert not link.hand_over(belt, PARCEL.task, 0)


def test_a_diversion_that_a_crash_cut_short_is_made_at_the_next_start():
    link, disk, conveyor = Vehicles(), FillingDisk(), Mock(wraps=BareStand())
    belt = link.belt(disk, conveyor)
    belt.admit(PARCEL)
    conveyor.divert.side_effect = [SystemExit, None]
    with pytest.raises(SystemExit):
        belt.divert(PARCEL.task)
    assert link.belt(disk, conveyor).scan() == []
    assert conveyor.divert.call_count == 2


def test_diversions_are_bounded_and_make_it_forget_no_handover(monkeypatch):
    monkeypatch.setattr("skerry.transfer.belt._REMEMBERED", 4)
    link, disk = Vehicles(), FillingDisk()
    belt = link.belt(disk)
    belt.admit(PARCEL)
    assert link.hand_over(belt, PARCEL.task, 0)
    for task in "0123456789":
        belt.admit(Label(task, Kind.INDUCT, Kind.EJECT))
        belt.divert(task)
    assert set(disk.table) == {PARCEL.task, *"6789"}
