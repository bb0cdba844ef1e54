"""A belt remembers the parcels that it has diverted, as it does those that it has handed over."""

from unittest.mock import Mock

import pytest

from skerry.model.node_names import Kind
from skerry.model.ports import Label
from skerry.runtime.assembly import Assembly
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


def assembled_belt(monkeypatch, link, file, conveyor, syncs):
    monkeypatch.setattr("skerry.runtime.assembly.InductNode", lambda _, __, belt, *___: Mock(belt=belt))
    assembly = Mock(context=link.context(Kind.INDUCT), _computer=Mock(disk=FillingDisk()))
    assembly._unpacked.terms = None
    monkeypatch.setattr("skerry.runtime.assembly.PlanAcceptor", Mock())
    node, _ = Assembly.induct(
        assembly, Mock(), link, Mock(), conveyor, file, lambda _, work, done: syncs.append((work, done))
    )
    return node.belt


def test_a_diversion_is_remembered_after_a_power_cut_in_the_sync_of_the_belts_file(monkeypatch):
    """Bug 801."""
    link, file, conveyor, syncs = Vehicles(), FillingDisk(), Mock(wraps=BareStand()), []
    belt = assembled_belt(monkeypatch, link, file, conveyor, syncs)
    belt.admit(PARCEL)
    belt.divert(PARCEL.task)
    while not conveyor.divert.called:
        work, done = syncs.pop(0)
        done(work())
    assert link.belt(file).has_diverted(PARCEL.task)


def test_all_diversions_of_the_last_sync_are_made_after_a_power_cut_and_no_earlier_one(monkeypatch):
    link, file, conveyor, syncs = Vehicles(), FillingDisk(), Mock(wraps=BareStand()), []
    belt = assembled_belt(monkeypatch, link, file, conveyor, syncs)
    for task in "abcd":
        belt.admit(Label(task, Kind.INDUCT, Kind.EJECT))
    belt.divert("a")
    for work, done in syncs:
        done(work())
    syncs.clear()
    for task in "bcd":
        belt.divert(task)
    syncs[0][1](syncs[0][0]())
    syncs[1][0]()
    assert [call.args[0] for call in conveyor.divert.call_args_list] == ["a", "b"]
    conveyor.reset_mock()
    link.belt(file, conveyor)
    assert [call.args[0] for call in conveyor.divert.call_args_list] == ["b", "c", "d"]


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
