# 555. A station that is restored during a growth brings a pruned task back (open)

## How it shows
It was found while fixing [442](442-tasks-from-before-a-growth.md), and shows without that fix too. A lone station is backed up while a task is open. The task ends and is pruned, and the site grows while its first chute is off.
The station is restored before its move has ended. The task reads as open again, with no parcel on the belt. The station says `lost`.

## Cause
A restored station may have served under its old plan, so its rows are kept. The grown ledger can't tell one that it has pruned from one that was saved after the restoration, since both are below its horizon.

## Fix
None. Losing a saved task would be worse.

## Test
`test_a_task_that_was_pruned_since_the_backup_does_not_come_back` in `tests/site_plan/test_held_growth.py`, which is expected to fail.

## Cost
None.

## What was tried and failed
The restored rows below the grown ledger's horizon were left out. That passed this test, and lost the task that the restored station had saved under its old plan, so it was undone.
`test_the_grown_ledgers_pruning_shuts_out_no_task_of_the_restored_one` holds that story.
