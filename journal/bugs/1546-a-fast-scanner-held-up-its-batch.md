# 1546. A scanner that was ahead held up its batch

## How it showed
The tester of the answers put a `scanned_at` that was over 30 s ahead into a batch. All tasks behind it were refused.

## Cause
The fix of [1204](1204-a-fresh-scan-is-called-too-old.md) committed the lead first, so the task lost its turn.

## Fix
The lead is written together with its task.

## Test
`test_nor_does_it_hold_up_the_rest_of_its_batch`.

## Cost
None.
