# 411. Pruning shut out the tasks of a fork

## How it showed
It was found by reading, during the fix of [376](376-a-second-write-off-hides-a-fork.md). If the cut of [263](263-a-new-disk-works-with-the-written-off.md) outlasted `retention_s`, a task from behind it could be dropped without a word.

## Cause
Both sides number their tasks on from the same epoch. The near side's horizon passed the far task's serial, so it looked like one that had been pruned.

## Fix
The horizon doesn't count for a row that a fork has written in a later epoch. It gets a new serial, and its digest is kept, so that it is taken only once.

## Test
`test_a_task_is_taken_back_once_though_this_side_has_pruned_later_numbers` in `tests/ledger/test_forks.py`, which fails without the fix.

## Cost
A station that keeps running through the heal brings its rows along by itself. If such a task is pruned before any written-off station has offered it, it comes back once.
