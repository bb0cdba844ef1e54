"""The steps for what version 0.1.0 stored. Version 0.2.0 left all of that as it found it."""

from collections.abc import Iterator
from typing import Any

from skerry.migration.old_disk import LEDGER_METADATA, LEDGER_ROWS, OldDisk
from skerry.model.node_names import NOBODY

# Places in a row, in a ledger's header, and in an entry of a belt.
_SERIAL, _PICKED, _CARRIER, _CARRIER_STATUS, _PERMITS, _END, _NAMES_CARRIER_FIRST = 2, 6, 7, 9, 10, 12, 20
_DOUBT_EPOCH = 2
_HANDOVER, _BELT_SERIAL = 1, 4

_OPEN = 0
_EPOCH_SHIFT = 32


def rows_that_named_no_carrier_first(disk: OldDisk) -> None:
    """Version 0.1.0 loaded a parcel before its row named the carrier. Version 0.2.0 flagged its own rows.

    So an open row without that flag may hide a pickup, which is what a ledger's `doubt_epoch` says of the
    rows up to it. And a finished one showed its carrier at the eject station if it listed any permit.
    """
    doubted: dict[str, int] = {}
    for key, row in _lists(disk, f"(aside/)?{LEDGER_ROWS}", longer_than=_END):
        if row[_NAMES_CARRIER_FIRST:] != [True]:
            if row[_END][0] != _OPEN:
                row[_CARRIER_STATUS][2] |= bool(row[_PERMITS])
            elif not row[_PICKED] and row[_CARRIER] == NOBODY:
                ledger = key.partition("/")[0] + "/"
                doubted[ledger] = max(doubted.get(ledger, 0), row[_SERIAL] >> _EPOCH_SHIFT)
        disk.write(key, row[:_NAMES_CARRIER_FIRST])
    for key, metadata in disk.read(LEDGER_METADATA):
        if key in doubted:
            metadata["head"][_DOUBT_EPOCH] = max(metadata["head"][_DOUBT_EPOCH], doubted[key])
            disk.write(key, metadata)


def belt_entries_without_serials(disk: OldDisk) -> None:
    """A waiting parcel gets the serial of its row, by which a lost row is later told from a pruned one."""
    if disk.holds == "belt":
        ledger = OldDisk(disk.node, "state", dict(disk.state))
        rows = _lists(ledger, f"{disk.node}/.+", longer_than=_SERIAL)
        serials = {key.partition("/")[2]: row[_SERIAL] for key, row in rows}
        for task, entry in _lists(disk, "(?!site/label$).+", longer_than=_HANDOVER):
            entry += [NOBODY, None, 0][len(entry) - 2 :]  # the robot, the hold and the serial
            if task in serials and not entry[_HANDOVER] and not entry[_BELT_SERIAL]:
                entry[_BELT_SERIAL] = serials[task]
                disk.write(task, entry)


def unsealed_ballots(disk: OldDisk) -> None:
    """They can no longer be passed on. Each was for a plan that has been published, or has been abandoned."""
    for key in ("site/promised", "site/accepted"):
        if not disk.entries.get(key, b"").startswith(b"skerry plan vote\n"):
            disk.entries.pop(key, None)


def _lists(disk: OldDisk, keys: str, longer_than: int) -> Iterator[tuple[str, list[Any]]]:
    return ((key, one) for key, one in disk.read(keys) if isinstance(one, list) and len(one) > longer_than)
