"""An eject station's entries from before a robot's word ceased to account for a permit."""

from msgspec import msgpack

from skerry.eject.receipt_store import ReceiptEntry
from skerry.migration.old_disk import OldDisk
from skerry.migration.sightings_of_parcels import drop_sightings_of_parcels
from skerry.model.ports import Label
from tests.induct.fake_site import EJECT, HOME

LABEL = Label("p#1@0/0442027aa95b", HOME, EJECT)
KEY = f"{HOME}/{LABEL.task}"
OLD = [LABEL, 3, False, True, False, [[7, 2]], [5, 6], 3, 1800000013.5]


def migrated(node, entry):
    disk = OldDisk(node, "state", {KEY: msgpack.encode(entry), "lives": msgpack.encode([5, 6])})
    drop_sightings_of_parcels(disk)
    return disk.entries


def test_a_receipt_keeps_all_but_the_sighting():
    entries = migrated(EJECT, OLD)
    assert entries.keys() == {KEY}
    expected = ReceiptEntry(LABEL, 3, committed=True, unused=((7, 2),), taken_at=1800000013.5)
    assert msgpack.decode(entries[KEY], type=ReceiptEntry) == expected


def test_so_does_one_from_before_receipts_had_times():
    expected = ReceiptEntry(LABEL, 3, committed=True, unused=((7, 2),))
    assert msgpack.decode(migrated(EJECT, OLD[:7])[KEY], type=ReceiptEntry) == expected


def test_an_induct_stations_rows_are_left_alone_though_their_keys_look_alike():
    assert migrated(HOME, OLD)[KEY] == msgpack.encode(OLD)
