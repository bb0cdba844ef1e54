# 09. One read error sets a sound file aside

## How it showed
One read failed with EIO while the only station of a site started. It set its file aside as corrupt, said `serving`, and answered 404 for a saved task.

## Cause
SQLite reports some failed reads as damage. Other failures to open the file were taken for bad input, and systemd never restarts a node after that exit status, 2. And nothing told the station's logic that its empty disk had replaced a full one.

## Fix
A file is set aside only if every byte of it and its log can be read, and it then shows the same damage again. Any other failure exits with 3, except for a wrong path or permission. So does a failed `load`, which robots and eject stations took for an empty disk.
The file is renamed before its log, since without the log it might pass for sound.

A station's empty file beside one that was set aside gets the entry `disk/lost`, in its first commit. If that station then has to found its ledger anew, it marks a gap in the same write as its first epoch. So it says `lost`, through restarts, until an operator accepts the loss.

## Test
Five tests in `tests/runtime/test_sqlite_disk.py`, `test_a_corrupt_disk_is_a_loss_only_where_no_mirror_has_the_tasks` in `tests/induct/test_ledger.py`, and with real processes `test_a_lone_station_says_that_its_corrupt_file_has_lost_tasks`.
That last one fails without the fix, as do those for a passing error and for a lack of descriptors.
With strace, each of the 15 reads of an opening was also made to fail: once, from then on, and at every second read. In all 45 runs the next start found every entry.

## Cost
One new key on the disk. A disk with a sector that can never be read is no longer set aside: the node keeps exiting with 3 until the disk is replaced. A second copy on a locked file exits with 3, not 2.

## What was tried and failed
Nothing failed. A lone station whose file was removed by hand, with no corrupt one beside it, still can't tell that from a first start.

## Attempt to break it
Single bytes of the log were changed, and the file was cut to nothing. Neither is noticed: see [113](113-a-damaged-log-loses-tasks-unnoticed.md).
