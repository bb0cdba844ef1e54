"""The steps that turn what version 0.2.0 stored about forks into volumes (`ledger/volumes.py`).

That version let any survivors of a write-off continue a ledger, and noted each time on an `abandoned/` page.
A station that found itself on the losing side of a fork kept those rows under `aside/` until they were taken.
"""

from typing import Any

from msgspec import msgpack

from skerry.migration.old_disk import LEDGER_METADATA, LEDGER_ROWS, OldDisk

_SERIAL, _SALT = 2, 3  # places in a row
_EPOCH, _WRITE_OFFS = 2, 4  # and on an `abandoned/` page
_HEADER_FIELDS = 7
_BALLOTS_A_VOLUME = 1 << 48
_ALL_COMMITTED = 2**63 - 1


def abandonments_open_volumes(disk: OldDisk) -> None:
    """Each counts as a seal, so that the written-off stations can still give back what they hold."""
    for key, metadata in _ledgers(disk):
        rows = disk.read(f"{key}abandoned/\\d+")
        pages = sorted((msgpack.decode(row[_SALT]) for _, row in rows), key=lambda page: page[1])
        volume = sealed = 0
        for page in pages:
            volume, sealed = max(volume + 1, page[_WRITE_OFFS]), volume + 1
        if pages:
            header = (metadata["head"] + [0] * _HEADER_FIELDS)[:_HEADER_FIELDS]
            metadata["head"] = [*header, pages[-1][_EPOCH], pages[-1][_WRITE_OFFS], sealed]
            for ballot in (metadata["generation"][0], metadata["installed"], metadata["promised"]):
                ballot[0] += volume * _BALLOTS_A_VOLUME
            disk.write(key, metadata)


def stored_tasks_count_as_saved(disk: OldDisk) -> None:
    """Those versions did not note how far a ledger was committed, and took back any task on a disk."""
    highest: dict[str, int] = {}
    for key, row in disk.read(LEDGER_ROWS):
        if isinstance(row, list) and len(row) > _SERIAL:
            ledger = key.partition("/")[0] + "/"
            highest[ledger] = max(highest.get(ledger, 0), row[_SERIAL])
    for key, metadata in _ledgers(disk):
        if key in highest:
            disk.write(key, metadata | {"committed_upto": highest[key]})


def rows_set_aside_become_closed_copies(disk: OldDisk) -> None:
    """Their generation was not stored, so they are no part of any quorum. All of them were to be taken."""
    for key, row in disk.read(r"aside/\d+/[\d.]+/.+"):
        _, owner, lineage, task = key.split("/", 3)
        ballot_number = int(lineage.partition(".")[0])
        copy = f"closed/{owner}/{ballot_number}/"
        status: list[object] = [None, [ballot_number, 0], [0, 0], False, [0, 0], {}, 0, _ALL_COMMITTED]
        disk.write(copy, {"header": [], "status": status})
        disk.write(copy + task, row)
        del disk.entries[key]


def _ledgers(disk: OldDisk) -> list[tuple[str, dict[str, Any]]]:
    return [(key, one) for key, one in disk.read(LEDGER_METADATA) if isinstance(one, dict)]
