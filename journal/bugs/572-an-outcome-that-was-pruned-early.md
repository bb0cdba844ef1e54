# 572. A mirror with no read quorum can tell an outcome that was pruned early

## How it showed
It is what the fix of [bug 571](571-a-mirror-told-a-pruned-task-s-outcome.md) leaves. A mirror is cut from all other replicas. The ledger fills, so the station prunes an outcome before `retention_s` has passed, and then saves a task with the same barcode and attempt. The mirror tells the former task's outcome.

## Cause
With no quorum, a replica goes by the outcome's age. It can't know that the ledger has filled or that the retention was lowered, nor that its clock is behind. The same holds for an old copy of a station that a spare has replaced.

## Why it is open
The mirror sees just what it would see if the other replicas were dead, and promise 1 says that it then tells the final outcomes that it has. Only an outcome of the last minute is certain not to have been pruned, so a rule that is always right would give up nearly all of that promise.
A read that names the task's `uid` would be right in both cases, but the API has none.

## Test
`test_one_that_is_cut_from_all_tells_no_outcome_that_was_pruned_early` in `tests/induct/test_pruning_at_mirrors.py`, which is expected to fail.

## Later

[Tombstones](../105-tombstones.md) mended it, but for what that entry says is left.
