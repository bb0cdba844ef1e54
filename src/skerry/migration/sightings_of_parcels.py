"""An eject station once stored a robot's word that it still had its parcel. No outcome rests on that now."""

from skerry.migration.old_disk import OldDisk
from skerry.model.node_names import Kind, kind_of


def drop_sightings_of_parcels(disk: OldDisk) -> None:
    if disk.holds != "state" or kind_of(disk.node) is not Kind.EJECT:
        return
    disk.entries.pop("lives", None)  # the incarnations that such a word could account for
    for key, entry in disk.read(r"\d+/.+"):
        if isinstance(entry, list):
            disk.write(key, entry[:6] + entry[8:])
