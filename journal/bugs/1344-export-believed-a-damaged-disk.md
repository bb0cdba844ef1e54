# 1344. `skerry export` printed a damaged disk as sound

## How it showed
The tester of the operator's tools flipped a bit in a dead station's log. The export lacked six tasks, and showed six delivered ones as waiting.

## Cause
A file that holds fewer commits than its count file says is corrupt. The export worked on a copy without that file.

## Fix
It copies the count file too, and so refuses such a disk.

## Test
`test_a_disk_that_has_lost_commits_is_not_exported` in `tests/runtime/test_troubled_files.py`, which was seen to fail without the fix.

## Cost
Nothing: one more small file is copied.

## What was tried and failed
Nothing failed.
