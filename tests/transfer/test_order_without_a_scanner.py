from skerry.model.node_names import Kind
from skerry.model.ports import Label
from tests.runtime.test_sqlite_disk import FillingDisk
from tests.transfer.scripted_vehicles import Vehicles


def test_the_head_is_the_parcel_that_was_admitted_first_though_its_row_is_the_later():
    """Rows can be committed in any order. Neither a new label, a call-off nor a restart moves a parcel."""
    link, disk = Vehicles(), FillingDisk()
    belt = link.belt(disk)
    belt.admit(Label("z", Kind.INDUCT, Kind.EJECT), serial=2)
    belt.admit(Label("a", Kind.INDUCT, Kind.EJECT), serial=1)
    belt.admit(head := Label("z", Kind.INDUCT, Kind.EJECT + 1))
    assert link.hand_over(belt, "z", 0)
    link.belt(disk).call_off("z")
    assert link.belt(disk).head() == head
