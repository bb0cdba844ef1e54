"""The one migration, which brings a disk of an earlier release up to date as it opens.

It is a list of *steps*. A step changes a copy of the disk's entries in memory, and does no I/O. The disk's
label counts the steps that it has had (`site_plan/labelled_disk.py`), and the new count is committed together
with all that the steps changed. So after a crash a disk is either untouched or wholly migrated, and no step
runs twice. Code outside this package sees only today's entries.

A step is needed only where a new field's default would be wrong for old data. An earlier release refuses a
disk that has had one, so a step comes only with a new format, never with a protocol level. It keeps
three rules:

- It goes at the end of `STEPS`, and is never moved or deleted, since disks remember only the count.
- It reads entries as plain MessagePack, or through types of its own. Today's types will change, and it can't.
- The replicas of a ledger migrate separately, and each may hold an earlier or a later state. So it changes a
  ledger only in ways that a join keeps, and that are right whichever of those states it finds.
"""

from collections.abc import Callable, Mapping

from skerry.migration import forked_ledgers, from_0_1
from skerry.migration.deck_positions import put_the_parcel_on_the_first_position
from skerry.migration.old_disk import OldDisk
from skerry.migration.several_parcels import pocket_lists_its_parcels
from skerry.migration.sightings_of_parcels import drop_sightings_of_parcels
from skerry.model.node_names import NodeId

STEPS: tuple[Callable[[OldDisk], None], ...] = (
    from_0_1.rows_that_named_no_carrier_first,
    from_0_1.belt_entries_without_serials,
    from_0_1.unsealed_ballots,
    drop_sightings_of_parcels,
    forked_ledgers.abandonments_open_volumes,
    forked_ledgers.stored_tasks_count_as_saved,
    forked_ledgers.rows_set_aside_become_closed_copies,
    put_the_parcel_on_the_first_position,
    pocket_lists_its_parcels,
)


def migrate(
    stored: Mapping[str, bytes], node: NodeId, holds: str, done: int, state: Mapping[str, bytes] | None = None
) -> dict[str, bytes | None]:
    """What the steps after the first `done` change, in the form that `Disk.commit` takes."""
    disk = OldDisk(node, holds, dict(stored), state or {})
    for step in STEPS[done:]:
        step(disk)
    changed = {key: value for key, value in disk.entries.items() if stored.get(key) != value}
    return dict.fromkeys(stored.keys() - disk.entries.keys()) | changed
