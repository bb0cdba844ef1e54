"""A deck's file once had the fields of its one parcel beside those of the vehicle."""

from skerry.migration.old_disk import OldDisk

_OF_THE_PARCEL = ("label", "load_id", "has_vanished", "was_shown", "was_missed", "needs_showing", "doubt")


def put_the_parcel_on_the_first_position(disk: OldDisk) -> None:
    for key, deck in disk.read("deck") if disk.holds == "deck" else ():
        if isinstance(deck, dict):
            position = {field: deck.pop(field) for field in _OF_THE_PARCEL if field in deck}
            disk.write(key, {"positions": [position], **deck})
