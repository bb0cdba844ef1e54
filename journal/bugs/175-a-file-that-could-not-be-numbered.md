# 175. A file that could not be numbered passes for an older release's

## How it showed
An older release's file was opened on a full disk. Once there was room it took a commit, and then lost its log. It opened as sound, without that commit.

## Cause
A file was numbered only as it was opened, and a failure was ignored. Its number was then in its log alone.

## Fix
No change is committed until the number is in the file itself. If that fails at the start, each commit tries it again first.

## Test
`test_nor_does_it_if_the_disk_was_full_at_the_upgrade` in `tests/runtime/test_sqlite_disk.py`, which now fills the disk in earnest, and fails without the fix.

## Cost
A node that starts on a full disk commits nothing until there is room for a checkpoint.

## What was tried and failed
Nothing.
