# 165. An older release's sound file is set aside

## How it showed
A file as 17072dd writes it lay beside an earlier count file, as after a disk is replaced during a downgrade, or an old backup is restored. It was set aside as corrupt, with all its entries.

## Cause
That release numbers no commit and leaves the count file alone, so its file seemed to hold none of the commits.

## Fix
The count proves nothing of a file that has entries and no number. Such a file is numbered when it is opened, on from the count. The number is copied from the log into the file at once, so that a lost log is still noticed.

## Test
`test_a_file_that_an_older_release_made_beside_a_count_file_is_sound` and `test_a_log_that_is_lost_soon_after_an_upgrade_hides_no_loss` in `tests/runtime/test_sqlite_disk.py`. The second holds what the fix must not break.

## Cost
One checkpoint at each start.

## What was tried and failed
Nothing.

## Attempt to break it
Run on real files: a new one, an older release's with and without a count file, and one that went through a downgrade and an upgrade. Each was reopened as after a kill, whole, without its count file and without its log. No sound file was set aside.
One loss stayed hidden, if the disk was full at the upgrade. That is [bug 175](175-a-file-that-could-not-be-numbered.md), which is fixed.
