# 376. A second write-off hid a fork

## How it showed
In the story of [263](263-a-new-disk-works-with-the-written-off.md), a tester also wrote off the station with the new disk, since the other two were waiting for it. After the heal its task read 404, though four running stations held it.

## Cause
The header noted only the latest abandonment, and the far side had parted at the one before.

## Fix
Each abandonment is a page in the new generation's initial state, and an offer is judged against all of them. The header's field is gone.
The page says whether the owner was still in service. If so, it may have saved tasks on both sides, so a task of this side stands, and digests keep a pruned task from coming again ([285](285-a-whole-ledger-says-lost.md)).
Once that owner is retired, its open tasks are taken too, and the ledger doesn't say `lost`.

## Test
`test_what_the_new_disk_saved_is_taken_back_though_its_station_is_written_off_too` in `tests/ledger/test_forks.py`, whose cases with one further write-off fail without the fix. The next test and `test_two_write_offs_without_a_fork_mark_no_ledger` guard against taking too much.
On real processes the tester's story now reads `cancelled` (one run).

## Cost
One row that is never pruned for each abandonment. An open row that is taken may never have been saved, as in [150](150-a-refused-task-is-taken-back.md).
