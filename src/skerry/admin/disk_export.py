"""Reads every task on an induct station's disk, for a person who has to settle what no ledger can.

It works on a copy of the files, so it changes nothing, and it reads the disks of earlier releases too.
"""

import shutil
import sqlite3
from collections.abc import Iterator, Mapping
from contextlib import closing, suppress
from pathlib import Path
from tempfile import TemporaryDirectory

from msgspec import Struct

from skerry.ledger.closed_copies import closed_copies_in
from skerry.ledger.state_transfer import Snapshot
from skerry.ledger.storage import owners_in, read_ledger
from skerry.ledger.volumes import as_sealed
from skerry.model.errors import BadInput, RunFailed
from skerry.model.ledger_rows import OutcomeKind
from skerry.model.node_names import NOBODY, NodeId, name_of
from skerry.model.task_id import parse_task
from skerry.model.tasks import State
from skerry.net.wire.replication import Ballot
from skerry.runtime.drivers.sqlite_disk import SqliteDisk
from skerry.site_plan.labelled_disk import entries_as_labelled


class ExportedTask(Struct, frozen=True):
    induct: str
    volume: int
    id: str
    attempt: int
    eject: str
    state: State
    reason: str | None
    robot: str | None
    certain: bool  # the disk shows that the task was saved, and that any outcome of it was committed
    uid: str


def exported_tasks(path: Path) -> list[ExportedTask]:
    """A task is listed once for each volume that has it."""
    stored, tasks = _entries_of(path), dict[tuple[int, str], ExportedTask]()
    if not (owners := sorted(owner for owner in owners_in(stored) if f"{owner}/" in stored)):
        raise BadInput(f"{path} holds no ledger: expected the NAME.db of an induct station")
    for owner in owners:
        copies = [
            (one.status.installed, one.status.committed_upto, one.state)
            for one in closed_copies_in(stored, owner)
        ]
        if (live := read_ledger(stored, owner)) is None:
            raise BadInput(
                f"{path}: the ledger of {name_of(owner)} can't be read. Try another replica's disk"
            )
        metadata, rows = live
        copies.append((metadata.installed, metadata.committed_upto, Snapshot(metadata.header, rows)))
        for copy in copies:
            tasks |= {(task.volume, task.uid): task for task in _tasks_in(owner, *copy)}
    return list(tasks.values())


def _tasks_in(
    owner: NodeId, installed: Ballot, committed_upto: int, state: Snapshot
) -> Iterator[ExportedTask]:
    for row in sorted(state.rows.values(), key=lambda row: row.serial):
        if row.end.kind is OutcomeKind.SUPERSEDED or (parts := parse_task(row.task)) is None:
            continue
        known = as_sealed(row, committed_upto, 0.0)
        yield ExportedTask(
            name_of(owner),
            installed.volume,
            parts.barcode,
            parts.attempt,
            name_of(row.eject),
            (State.PICKED_UP if row.picked else State.WAITING) if row.open else row.end.kind.state,
            None if row.open else row.end.kind.reason,
            None if row.carrier == NOBODY else name_of(row.carrier),
            known is not None and (row.open or known.end == row.end),
            row.task,
        )


def _entries_of(path: Path) -> Mapping[str, bytes]:
    with TemporaryDirectory() as folder:
        copy = Path(folder) / "disk"
        try:
            shutil.copyfile(path, copy)
            for suffix in ("-wal", "-count"):
                with suppress(FileNotFoundError):
                    shutil.copyfile(f"{path}{suffix}", f"{copy}{suffix}")
            with closing(SqliteDisk(copy)) as disk:
                if not disk.follows_corrupt_file:
                    return entries_as_labelled(disk)
        except (OSError, sqlite3.Error, RunFailed) as error:
            raise BadInput(f"{path}: {error}") from None
    raise BadInput(
        f"{path} is damaged, or is no disk of a Skerry node. If its node is running, stop that first"
    )
