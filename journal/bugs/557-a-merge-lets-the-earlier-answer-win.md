# 557. The join of a grown ledger and a restored one let the earlier answer win

## How it showed
A tester found it on real processes, in the fix of [442](442-tasks-from-before-a-growth.md). A lone station grew while its first chute was off, was restored with its old plan file, and served until the added stations returned.
A parcel that had been submitted again then read `cancelled`, and was never fetched. A delivered one named the wrong chute. A priority and a drain were undone.

## Cause
Each side counted its serials and versions on from the backup, and the join took the higher count. That is not the later change.

## Fix
The fix of 442 was undone.

## Test
`test_a_task_that_is_submitted_again_to_the_restored_station_is_not_cancelled_by_its_earlier_self` and the next two in `tests/site_plan/test_held_growth.py`, seen to fail with that fix in. The tester's script was run again.

## Cost
Bug 442 is open again.

## What was tried and failed
No repair was built. Whatever the restored side has changed would have to win, but a row doesn't show whether a change is from before the backup or after the restoration.
