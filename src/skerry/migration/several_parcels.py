"""A robot's disk once had the token and chute of one parcel. It now has a record for each that is aboard."""

from skerry.migration.old_disk import OldDisk
from skerry.model.node_names import Kind, kind_of

_OF_THE_PARCEL = ("task", "token", "loading", "has_other_chutes", "chute", "chutes", "needs_charge")


def pocket_lists_its_parcels(disk: OldDisk) -> None:
    if disk.holds != "state" or kind_of(disk.node) is not Kind.ROBOT:
        return
    for key, entry in disk.read("pocket"):
        if isinstance(entry, dict) and "task" in entry:
            parcel = {name: entry.pop(name) for name in _OF_THE_PARCEL if name in entry}
            disk.write(key, entry | {"parcels": [parcel]})
