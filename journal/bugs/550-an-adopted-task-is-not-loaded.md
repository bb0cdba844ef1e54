# 550. After a fork, a waiting task can end `unconfirmed` with its parcel on the belt (open)

## How it showed
It was found while fixing [540](540-a-fork-loses-a-waiting-tasks-terms.md), and is older than that fix. The story is the same, but the winning side's ledger has pruned a task. The waiting task ends `unconfirmed` when its first robot comes.

## Cause
An old belt file may list a parcel that was carried so long ago that its row has been pruned. So a ledger that has pruned rows starts no loading of a parcel that it has adopted (`HandoverControl._has_committed_carrier`).

## Fix
None.

## Test
`test_a_waiting_task_of_the_losing_side_is_picked_up_though_the_ledger_has_pruned_others` in `tests/ledger/test_set_aside_rows.py`, which is expected to fail.

## Cost
None.

## What was tried and failed
A task whose row had been set aside did not count as adopted, and the test passed. That was undone on reading: if the disk and the belt file are both restored from the losing side, the row and the list are equally old, and a carried parcel could be ordered again. That is worse than `unconfirmed`.
